/** @file Checks that no button of a page lets its command fail in silence. */

import assert from "node:assert/strict";

/**
 * Clicks every button of `page` whose selector is not in `exclusions`, hidden ones too, while the station answers no
 * command. Each button that sends one must show a message. Returns the labels of those buttons.
 */
export async function assertFailedCommandsAreShown(page, exclusions = "#none") {
  const results = await page.evaluate(async (excludedSelector) => {
    const { fetch } = window;
    let commandCount = 0;
    window.fetch = (url, options) => {
      if ((options?.method ?? "GET") === "GET") return fetch(url, options);
      commandCount++;
      return Promise.reject(new TypeError("Failed to fetch"));
    };
    const readMessages = () => [...document.querySelectorAll("#messages p, dialog [role=alert]")];
    const entries = [];
    for (const button of document.querySelectorAll(`button:not(${excludedSelector})`)) {
      document.querySelector("#messages").replaceChildren();
      for (const element of readMessages()) element.textContent = "";
      for (const field of button.form?.querySelectorAll("input, textarea") ?? []) field.value = "Text";
      commandCount = 0;
      button.disabled = false;
      button.click();
      // A rejection is reported in a task after the one that caused it.
      for (let index = 0; index < 5; index++) await new Promise((resolve) => setTimeout(resolve));
      const message = readMessages()
        .map(({ textContent }) => textContent)
        .join("");
      if (commandCount > 0) entries.push({ label: button.id || button.textContent.trim(), message });
      for (const dialog of document.querySelectorAll("dialog[open]")) dialog.close();
    }
    window.fetch = fetch;
    return entries;
  }, exclusions);
  assert.deepEqual(
    results.filter(({ message }) => !message.includes("not responding")),
    [],
  );
  assert.deepEqual(
    page.errors.splice(0).filter((message) => !message.includes("not responding")),
    [],
  );
  return results.map(({ label }) => label);
}
