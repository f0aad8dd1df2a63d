/** @file The lecturer's copy of the placeholder that the station sends while a page renders. */

import { createElement } from "../dom.js";

/** @param {number} page */
export function drawPlaceholder(page) {
  const text = `Slide ${page} is not ready yet`;
  const canvas = createElement("canvas", { width: 1280, height: 720, role: "img", ariaLabel: text });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = "#333";
  context.fillRect(0, 0, canvas.width, canvas.height);
  Object.assign(context, { fillStyle: "white", font: "56px sans-serif", textAlign: "center", textBaseline: "middle" });
  context.fillText(text, canvas.width / 2, canvas.height / 2);
  return canvas;
}
