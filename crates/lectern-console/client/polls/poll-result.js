/** @file The votes for each option of a poll, as bars. */

import { createElement, renderList } from "../dom.js";

/**
 * @param {string} selector A list with the class `poll-result`.
 * @param {string[]} options
 * @param {number[]} counts
 */
export function renderResult(selector, options, counts) {
  const total = counts.reduce((sum, count) => sum + count, 0);
  const rows = counts.map((count, index) => ({ text: options[index], count, total }));
  renderList(selector, rows, ({ text, count }) => {
    const row = createElement("li", {}, createElement("bdi", {}, text), createElement("strong", {}, String(count)));
    row.style.setProperty("--share", `${(100 * count) / Math.max(1, total)}%`);
    return row;
  });
}
