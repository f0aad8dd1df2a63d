/**
 * @file The rule against unintended clicks, for every button and every input device.
 *
 * A click is dropped if it is the second half of a double activation, or if its button arrived
 * under the pointer too recently for the user to have aimed at it. A button whose repeated
 * activation is harmless, such as the next slide, opts out of the first check with `data-repeatable`.
 */

import { showNotice } from "../notices.js";

/** The usual double-click interval, which also exceeds a user's reaction time. */
const GUARD_INTERVAL_MS = 500;
/** The two taps of a double tap land within this distance. */
const DOUBLE_TAP_RADIUS_PX = 24;

/** @typedef {{x: number, y: number}} Point */

/**
 * The layouts of the last `GUARD_INTERVAL_MS`, each with the mouse position at its time.
 * @type {{time: number, mouse: Point | null, boxes: Map<Element, DOMRect>}[]}
 */
let layouts = [];
/** @type {Point | null} */
let mouse = null;
/**
 * The last accepted click. A dropped repetition renews its time. `point` is null for a key.
 * @type {{time: number, button: Element | null, point: Point | null}}
 */
let previousClick = { time: -Infinity, button: null, point: null };

/**
 * @param {Point | null} first
 * @param {Point} second
 */
const getDistance = (first, second) => (first ? Math.hypot(first.x - second.x, first.y - second.y) : Infinity);

/**
 * @param {DOMRect | undefined} box
 * @param {Point} point
 */
const containsPoint = (box, { x, y }) => box && box.left <= x && x < box.right && box.top <= y && y < box.bottom;

/** Records the position of every button. Runs after every render. */
export function recordLayout() {
  const time = performance.now();
  const buttons = [...document.querySelectorAll("button")];
  const boxes = new Map(buttons.map((button) => [button, button.getBoundingClientRect()]));
  layouts = [...layouts.filter((layout) => time - layout.time < GUARD_INTERVAL_MS), { time, mouse, boxes }];
}

/** For a movement of the buttons that the user expects. */
export function clearLayouts() {
  layouts = [];
}

/**
 * Returns whether another button, or the pointer itself, was at `point` shortly before `button` was.
 * @param {Element} button
 * @param {Point} point
 */
function hasArrivedUnderPointer(button, point) {
  // A dialog covers the other buttons by design, and only the user opens it.
  if (button.closest("dialog")) return false;
  // A finger's earlier position is unknown, and a prompt appears without any action of the user.
  const isTappedPrompt = mouse === null && button.closest("#notices") !== null;
  return layouts.some(
    ({ mouse, boxes }) =>
      !containsPoint(boxes.get(button), point) &&
      (isTappedPrompt || getDistance(mouse, point) < 2 || [...boxes.values()].some((box) => containsPoint(box, point))),
  );
}

/**
 * @param {MouseEvent} event
 * @param {Element} button
 * @param {Point | null} point
 */
function isRepetition(event, button, point) {
  const isSameButton = button === previousClick.button;
  if (isSameButton && button.hasAttribute("data-repeatable")) return false;
  const isRecent = event.timeStamp - previousClick.time < GUARD_INTERVAL_MS || event.detail > 1;
  return (
    isRecent && (isSameButton || (point !== null && getDistance(previousClick.point, point) < DOUBLE_TAP_RADIUS_PX))
  );
}

/** @param {MouseEvent} event */
function filterClick(event) {
  if (event.target instanceof HTMLInputElement) return;
  const button = /** @type {Element} */ (event.target).closest("button");
  const point = event.detail > 0 ? { x: event.clientX, y: event.clientY } : null;
  if (button && isRepetition(event, button, point)) {
    previousClick.time = event.timeStamp;
  } else if (button && point && hasArrivedUnderPointer(button, point)) {
    showNotice("That button had just moved, so the click was ignored.", "info");
  } else {
    previousClick = { time: event.timeStamp, button, point };
    return;
  }
  event.preventDefault();
  event.stopPropagation();
}

export function installActivationGuard() {
  addEventListener("click", filterClick, true);
  for (const type of /** @type {const} */ (["pointermove", "pointerdown"])) {
    addEventListener(type, ({ clientX: x, clientY: y, pointerType }) => {
      mouse = pointerType === "mouse" ? { x, y } : null;
    });
  }
  for (const type of ["resize", "wheel", "touchmove"]) addEventListener(type, clearLayouts);
  // A dragged image of the page would be dropped as a file, and so become the deck.
  addEventListener("dragstart", (event) => event.target instanceof HTMLImageElement && event.preventDefault());
  addEventListener(
    "keydown",
    (event) => {
      const isActivationKey = event.key === "Enter" || event.key === " ";
      if (event.repeat && isActivationKey && event.target instanceof HTMLButtonElement) event.preventDefault();
    },
    true,
  );
}
