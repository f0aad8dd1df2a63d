/** @file Keyboard control. Each button declares its keys in `aria-keyshortcuts`. */

import { createElement, findElement } from "./dom.js";

/** @param {KeyboardEvent} event */
function getShortcut({ key, shiftKey }) {
  const hasCase = key.toUpperCase() !== key.toLowerCase();
  return (shiftKey && hasCase ? "Shift+" : "") + (key.length === 1 ? key.toUpperCase() : key);
}

export function installShortcuts() {
  /** @type {Map<string, HTMLButtonElement>} */
  const buttons = new Map();
  const rows = [];
  for (const button of document.querySelectorAll("button")) {
    const shortcuts = button.ariaKeyShortcuts?.split(" ");
    if (!shortcuts) continue;
    for (const shortcut of shortcuts) buttons.set(shortcut, button);
    const keyName = shortcuts[0].replace("Arrow", "");
    rows.push(createElement("dt", {}, createElement("kbd", {}, keyName)), createElement("dd", {}, button.title));
    button.title += ` (${keyName})`;
  }
  findElement("#shortcuts").prepend(...rows);
  findElement("#open-shortcuts").onclick = () => findElement("#shortcuts-dialog", HTMLDialogElement).showModal();

  addEventListener("keydown", (event) => {
    const target = /** @type {HTMLElement} */ (event.target);
    if (event.key === "Escape" && target.matches("input")) target.blur();
    if (event.ctrlKey || event.altKey || event.metaKey || event.repeat || target.closest("input, dialog[open]")) return;
    const button = buttons.get(getShortcut(event));
    if (button && !button.closest("[hidden]")) {
      event.preventDefault();
      button.click();
    }
  });
}
