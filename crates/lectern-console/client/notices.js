/** @file Shows errors and announcements to the user. */

import { createElement, findElement } from "./dom.js";

const DISPLAY_DURATION_MS = 8000;

/**
 * @param {string} message
 * @param {"error" | "info"} level
 */
export function showNotice(message, level = "error") {
  if (findNotice(message)) return;
  const notice = findElement("#messages").appendChild(createElement("p", { className: level }, message));
  setTimeout(() => notice.remove(), DISPLAY_DURATION_MS);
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
