/** @file Shows errors and announcements to the user. */

import { createElement, findElement } from "./dom.js";

const DISPLAY_DURATION_MS = 8000;

/** @type {WeakMap<Element, ReturnType<typeof setTimeout>>} */
const removalTimers = new WeakMap();

/**
 * Shows `message`, or keeps it for longer if it is still shown.
 * @param {string} message
 * @param {"error" | "info"} level
 */
export function showNotice(message, level = "error") {
  const notice =
    findNotice(message) ?? findElement("#messages").appendChild(createElement("p", { className: level }, message));
  clearTimeout(removalTimers.get(notice));
  removalTimers.set(
    notice,
    setTimeout(() => notice.remove(), DISPLAY_DURATION_MS),
  );
}

/** @param {string} message A notice that is no longer true. */
export function withdrawNotice(message) {
  findNotice(message)?.remove();
}

/** @param {string} message */
function findNotice(message) {
  return [...findElement("#messages").children].find((notice) => notice.textContent === message);
}

/** Shows every failure that no caller handles, so that event handlers need no error handling. */
export function showUnhandledErrors() {
  addEventListener("error", (event) => showNotice(event.error?.message ?? event.message));
  addEventListener("unhandledrejection", (event) => showNotice(event.reason?.message ?? String(event.reason)));
}
