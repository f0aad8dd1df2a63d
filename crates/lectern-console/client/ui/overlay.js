/** @file Draws the presenter's pointer and focus areas. */

import { createElement, findElement, renderList } from "./dom.js";

/** @typedef {{grant: string, scene: number}} DrawnScene The scene of the frame on the canvas. */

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
export function getVisibleAreas({ focus }, drawn) {
  return focus.grant === drawn?.grant && focus.scene === drawn.scene ? focus.areas : [];
}

/**
 * Must run in the same task as every change of the canvas, so that no paint separates the two.
 * @param {StationState} state
 * @param {DrawnScene | null} drawn
 */
export function renderOverlay(state, drawn) {
  const { pointer, focus } = state;
  const pointerElement = findElement("#pointer");
  pointerElement.hidden = !(focus.grant === drawn?.grant && pointer?.scene === drawn.scene);
  if (pointer) positionElement(pointerElement, pointer);
  renderList("#focus-areas", getVisibleAreas(state, drawn), (area) => {
    const element = createElement("div", { className: "focus-area" });
    // Labels point away from the nearest edges, so that they stay on the screen.
    element.classList.toggle("near-top", area.y < 0.08);
    element.classList.toggle("near-right", area.x > 0.6);
    if (area.label) element.append(createElement("bdi", {}, area.label));
    positionElement(element, area);
    return element;
  });
}
