/**
 * @file Keyboard shortcuts, and the rule that typed text never runs one.
 *
 * Each button declares its keys in `aria-keyshortcuts`. While the button is visible, its keys mean
 * that button wherever the focus is, except in a text field or a dialog. A character key waits for
 * `COMMIT_DELAY_MS`, and is cancelled if it turns out to begin a word. `data-shortcut` changes that:
 * an `immediate` shortcut is harmless and does not wait, and an `isolated` one, which changes what is
 * on air, also needs that interval without another character before it. A digit that is not part of a
 * word goes to the field with `data-digits`. A control with `data-ignores-keys` has no keys.
 */

import { createElement, findElement } from "../dom.js";
import { showNotice } from "../notices.js";
import { isTextField } from "./focus.js";

/** Longer than the interval between two letters of a word. */
const COMMIT_DELAY_MS = 500;
/** Once text has been recognized, character keys stay disabled until a pause of this length. */
const TYPING_PAUSE_MS = 1500;
/** Two shortcuts may follow each other at once, such as those of the microphone and the camera. */
const MAX_SEQUENCE_LENGTH = 2;
const TYPING_NOTICE = "Typing was ignored: no text field is selected.";
const MODIFIER_KEYS = ["Shift", "Control", "Alt", "AltGraph", "Meta", "CapsLock"];
/** A presentation clicker sends these, and they have no function in a single-line field. */
const PAGE_KEYS = ["PageUp", "PageDown"];

/** @param {KeyboardEvent} event */
function getShortcut({ key, shiftKey }) {
  if (key === " ") return shiftKey ? "Shift+Space" : "Space";
  if (key.length > 1) return (shiftKey ? "Shift+" : "") + key;
  const hasCase = key.toUpperCase() !== key.toLowerCase();
  return (shiftKey && hasCase ? "Shift+" : "") + key.toUpperCase();
}

/** @param {KeyboardEvent} event */
const isCharacter = ({ key }) => key.length === 1 || key === "Dead";

/** @param {string} shortcut */
function listButtons(shortcut) {
  return [...document.querySelectorAll("button")].filter((button) =>
    button.getAttribute("aria-keyshortcuts")?.split(" ").includes(shortcut),
  );
}

/** @param {Element | null} control */
const acceptsKeys = (control) => !control?.closest("[data-ignores-keys]");

/** @param {string} shortcut */
function findButton(shortcut) {
  const buttons = listButtons(shortcut).filter(acceptsKeys);
  // Of two buttons with one key, the presenter's comes first, and it is not in the stage.
  const availableButtons = buttons.filter(isAvailable);
  return availableButtons.find((button) => !button.closest("#stage")) ?? availableButtons.at(0) ?? buttons.at(0);
}

/** @param {Element | null | undefined} control */
const isAvailable = (control) => Boolean(control && !control.closest("[hidden]"));

class ShortcutDispatcher {
  /**
   * The buttons of the character keys that followed each other within `COMMIT_DELAY_MS`.
   * @type {HTMLButtonElement[]}
   */
  #sequence = [];
  /** @type {(() => void)[]} */
  #pendingActions = [];
  #timer = 0;
  #typingEndTime = 0;
  /**
   * The shortcut that moved the focus into a text field, until the next key.
   * @type {{key: string, button: HTMLButtonElement, isRepeated: boolean} | null}
   */
  #fieldOpener = null;

  constructor() {
    addEventListener("keydown", (event) => this.#handleKey(event), true);
    addEventListener("pointerdown", () => this.#endTyping(), true);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const target = /** @type {HTMLElement} */ (event.target);
    const hasModifier = event.ctrlKey || event.altKey || event.metaKey;
    if (hasModifier || MODIFIER_KEYS.includes(event.key) || event.isComposing || target.closest("dialog[open]")) return;
    if (isTextField(target) && this.#handleFieldKey(event, target)) return;
    const button = findButton(getShortcut(event));
    const isTyping = performance.now() < this.#typingEndTime;
    const numberField = /** @type {HTMLElement | null} */ (document.querySelector("[data-digits]"));
    const isFieldDigit = /^\d$/.test(event.key) && acceptsKeys(numberField);
    if (isFieldDigit && !isTyping && this.#sequence.length === 0 && numberField?.checkVisibility()) {
      // The browser then types the digit into the field.
      numberField.focus();
      return;
    }
    if (event.key === "Enter" && isTyping) {
      // It ends the text, and must not activate the focused button.
      event.preventDefault();
      showNotice(TYPING_NOTICE, "info");
    }
    // Space activates a focused button when it is released, unless this event is cancelled.
    if (listButtons(getShortcut(event)).some(isAvailable) || (isCharacter(event) && isTyping)) event.preventDefault();
    if (event.repeat) return;
    if (!isCharacter(event) || (event.key === " " && !isTyping && this.#pendingActions.length === 0)) {
      if (event.key !== "Backspace") this.#endTyping();
      if (isAvailable(button)) button?.click();
    } else if (button && event.key !== " " && !isTyping && this.#canExtendSequence(button)) {
      this.#extendSequence(button, event.key);
    } else {
      if (isTyping || this.#sequence.length > 0) showNotice(TYPING_NOTICE, "info");
      [this.#sequence, this.#pendingActions] = [[], []];
      if (event.key === " ") event.preventDefault();
      else this.#typingEndTime = performance.now() + TYPING_PAUSE_MS;
    }
  }

  /**
   * Returns whether the key belongs to `field`.
   * @param {KeyboardEvent} event
   * @param {HTMLInputElement | HTMLTextAreaElement} field
   */
  #handleFieldKey(event, field) {
    const opener = this.#fieldOpener;
    this.#fieldOpener = null;
    if (opener && event.key === opener.key && !opener.isRepeated) {
      // The same key again closes the field, unless it is the first letter of a word.
      event.preventDefault();
      this.#fieldOpener = { ...opener, isRepeated: !event.repeat };
      if (!event.repeat) this.#deferAction(() => opener.button.click());
      return true;
    }
    if (opener?.isRepeated && isCharacter(event)) {
      this.#pendingActions = [];
      field.setRangeText(opener.key, field.selectionStart ?? 0, field.selectionEnd ?? 0, "end");
    }
    // A field that took the focus by itself does not swallow the keys that change the slide.
    const isUnused = field.hasAttribute("data-optional") && field.value === "";
    if (PAGE_KEYS.includes(event.key) || (isUnused && (event.key === " " || event.key.startsWith("Arrow")))) {
      this.#endTyping();
      return false;
    }
    if (isCharacter(event)) {
      // The field can disappear in the middle of a word.
      this.#typingEndTime = performance.now() + TYPING_PAUSE_MS;
    } else if (["Enter", "Escape", "Tab"].includes(event.key)) {
      this.#endTyping();
    }
    if (event.key === "Escape") {
      event.preventDefault();
      field.parentElement?.closest(/** @type {"div"} */ ("[tabindex]"))?.focus();
    }
    return true;
  }

  /** @param {HTMLButtonElement} button */
  #canExtendSequence(button) {
    const sequence = [...this.#sequence, button];
    const hasIsolated = sequence.some(({ dataset }) => dataset.shortcut === "isolated");
    return sequence.length <= (hasIsolated ? 1 : MAX_SEQUENCE_LENGTH);
  }

  /**
   * @param {HTMLButtonElement} button
   * @param {string} key
   */
  #extendSequence(button, key) {
    const activate = () => isAvailable(button) && button.click();
    const isImmediate = button.dataset.shortcut === "immediate";
    this.#sequence.push(button);
    this.#deferAction(isImmediate ? null : activate);
    if (!isImmediate) return;
    activate();
    if (isTextField(document.activeElement)) this.#fieldOpener = { key, button, isRepeated: false };
  }

  /** @param {(() => void) | null} action Runs after `COMMIT_DELAY_MS` without another key. */
  #deferAction(action) {
    if (action) this.#pendingActions.push(action);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#commitSequence(), COMMIT_DELAY_MS);
  }

  #commitSequence() {
    if (this.#fieldOpener?.isRepeated) this.#fieldOpener = null;
    this.#sequence = [];
    for (const action of this.#pendingActions.splice(0)) action();
  }

  #endTyping() {
    this.#typingEndTime = 0;
    this.#commitSequence();
    this.#fieldOpener = null;
  }
}

export function installShortcuts() {
  new ShortcutDispatcher();
}

/** Lists the shortcuts in their dialog and in each button's tooltip. */
export function renderShortcutList() {
  const rows = [];
  for (const button of document.querySelectorAll("button")) {
    const keyName = button.getAttribute("aria-keyshortcuts")?.split(" ")[0].replace("Arrow", "");
    if (!keyName) continue;
    rows.push(createElement("dt", {}, createElement("kbd", {}, keyName)), createElement("dd", {}, button.title));
    button.title += ` (${keyName})`;
  }
  findElement("#shortcuts").prepend(...rows);
  findElement("#open-shortcuts").onclick = () => findElement("#shortcuts-dialog", HTMLDialogElement).showModal();
}
