/**
 * @file The rule for keyboard focus: a button has it only if the user moved it there by keyboard.
 *
 * A click leaves no button focused. When the focused element is hidden or removed, the nearest
 * enclosing element with a `tabindex` takes the focus, so that Tab continues in the same region.
 */

/**
 * The focused element, followed by its enclosing regions.
 * @type {HTMLElement[]}
 */
let focusPath = [];

/**
 * @param {EventTarget | null} target
 * @returns {target is HTMLInputElement | HTMLTextAreaElement}
 */
export function isTextField(target) {
  return target instanceof Element && target.matches("textarea, input:not([type]), input[type=text]");
}

/** Moves the focus to the enclosing region if its element is no longer visible. Runs after every render. */
export function restoreFocus() {
  if (focusPath.length === 0 || focusPath[0].checkVisibility()) return;
  const region = focusPath.find((element) => element.checkVisibility());
  focusPath = [];
  region?.focus({ preventScroll: true });
}

export function installFocusRule() {
  addEventListener("focusin", (event) => {
    const elements = event.composedPath().filter((node) => node instanceof HTMLElement);
    focusPath = elements.filter((element) => element === event.target || element.hasAttribute("tabindex"));
  });
  addEventListener("pointerdown", () => (focusPath = []), true);
  addEventListener(
    "click",
    (event) => {
      if (event.detail > 0) /** @type {Element} */ (event.target).closest("button")?.blur();
    },
    true,
  );
}
