/** @file Draws the presenter's pointer and focus areas. */

import { createElement, findElement, renderList } from "../dom.js";

/** @typedef {{grant: string, scene: number}} DrawnScene The scene of the frame on the canvas. */

/** The fractions of the screen's height that a label of one line and one of several lines need. */
const MIN_LABEL_HEIGHT = 0.06;
const MAX_LABEL_HEIGHT = 0.2;

/**
 * A label is inside its area only if the area has almost the height of the screen.
 * @param {FocusArea} area
 */
function chooseLabelPosition({ y, height }) {
  const spaceBelow = 1 - y - height;
  if (Math.max(y, spaceBelow) < MIN_LABEL_HEIGHT) return "inside";
  return y >= Math.min(spaceBelow, MAX_LABEL_HEIGHT) ? "above" : "below";
}

/**
 * @param {HTMLElement} element
 * @param {ScreenPosition & {width?: number, height?: number}} bounds Fractions of the screen.
 */
export function positionElement(element, { x, y, width, height }) {
  for (const [property, fraction] of Object.entries({ left: x, top: y, width, height })) {
    if (fraction !== undefined) element.style.setProperty(property, `${fraction * 100}%`);
  }
}

/**
 * Returns the focus areas that refer to the drawn scene.
 * @param {StationState} state
 * @param {DrawnScene | null} drawn
 */
export function getVisibleAreas(state, drawn) {
  const { focus } = state.unechoed_overlay ?? state;
  return focus.grant === drawn?.grant && focus.scene === drawn.scene ? focus.areas : [];
}

/**
 * Must run in the same task as every change of the canvas, so that no paint separates the two.
 * @param {StationState} state
 * @param {DrawnScene | null} drawn
 */
export function renderOverlay(state, drawn) {
  const { pointer, focus } = state.unechoed_overlay ?? state;
  const pointerElement = findElement("#pointer");
  pointerElement.hidden = !(focus.grant === drawn?.grant && pointer?.scene === drawn.scene);
  if (pointer) positionElement(pointerElement, pointer);
  renderList("#focus-areas", getVisibleAreas(state, drawn), (area) => {
    const element = createElement("div", { className: "focus-area" });
    // Labels point away from the nearest edges, so that they stay on the screen.
    element.dataset.labelPosition = chooseLabelPosition(area);
    element.classList.toggle("near-right", area.x > 0.6);
    if (area.label) element.append(createElement("bdi", {}, area.label));
    positionElement(element, area);
    return element;
  });
}
