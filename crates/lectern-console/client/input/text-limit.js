/** @file Shows the station's limits on text, which count UTF-8 bytes, in characters while the user types. */

import { createElement } from "../dom.js";

/**
 * Makes `field` invalid while its text exceeds `maxBytes`, and states the excess after the field.
 * @param {HTMLInputElement | HTMLTextAreaElement} field
 * @param {number} maxBytes
 * @returns {(text: string) => void} Sets the text of the field, and checks it.
 */
export function limitText(field, maxBytes) {
  const warning = createElement("small", { className: "text-limit", role: "alert" });
  field.after(warning);
  const checkLength = () => {
    const text = field.value.trim();
    const { read } = new TextEncoder().encodeInto(text, new Uint8Array(maxBytes));
    const excessCount = [...text.slice(read)].length;
    const message = excessCount > 0 ? `Too long by ${excessCount} character${excessCount > 1 ? "s" : ""}.` : "";
    warning.textContent = message;
    field.setCustomValidity(message);
  };
  field.addEventListener("input", checkLength);
  return (text) => {
    field.value = text;
    checkLength();
  };
}
