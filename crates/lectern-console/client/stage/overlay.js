/** @file Draws the presenter's pointer and focus areas. */

import { createElement, findElement, renderList } from "../dom.js";
import { layOutLabels } from "./label-layout.js";

/** @typedef {{grant: string, scene: number}} DrawnScene The scene of the frame on the canvas. */

/** Moves each label to a free position beside its area. It depends on the size of the screen. */
export function positionLabels() {
  const container = findElement("#focus-areas");
  const screen = container.getBoundingClientRect();
  const readBox = (/** @type {Element} */ element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return { x: x - screen.x, y: y - screen.y, width, height };
  };
  const labels = [...container.querySelectorAll("bdi")].map((element) => {
    const parent = /** @type {HTMLElement} */ (element.parentElement);
    return { element, area: readBox(parent), size: readBox(element), borderWidth: parent.clientLeft };
  });
  // A large label has the fewest free positions, so it chooses first.
  labels.sort((first, second) => second.size.height - first.size.height);
  for (const [index, { x, y }] of layOutLabels(labels, [...container.children].map(readBox), screen).entries()) {
    const { element, area, borderWidth } = labels[index];
    Object.assign(element.style, { left: `${x - area.x - borderWidth}px`, top: `${y - area.y - borderWidth}px` });
  }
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
  const isChanged = renderList("#focus-areas", getVisibleAreas(state, drawn), (area) => {
    const element = createElement("div", { className: "focus-area" });
    if (area.label) element.append(createElement("bdi", {}, area.label));
    positionElement(element, area);
    return element;
  });
  if (isChanged) positionLabels();
}
