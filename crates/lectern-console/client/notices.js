/** @file Shows errors and announcements to the user. */

import { createElement, findElement } from "./dom.js";

const DISPLAY_DURATION_MS = 8000;

/**
 * @param {string} message
 * @param {"error" | "info"} level
 */
export function showNotice(message, level = "error") {
  const list = findElement("#messages");
  if ([...list.children].some((notice) => notice.textContent === message)) return;
  const notice = list.appendChild(createElement("p", { className: level }, message));
  setTimeout(() => notice.remove(), DISPLAY_DURATION_MS);
}

/** Shows every failure that no caller handles, so that event handlers need no error handling. */
export function showUnhandledErrors() {
  addEventListener("error", (event) => showNotice(event.error?.message ?? event.message));
  addEventListener("unhandledrejection", (event) => showNotice(event.reason?.message ?? String(event.reason)));
}
