/** @file DOM helpers. Text is only ever inserted as text nodes, never parsed as HTML. */

import { reconcileMap } from "./reconcile.js";

/**
 * Returns the element that matches `selector`.
 * @template {Element} [Type=HTMLElement]
 * @param {string} selector
 * @param {{new(): Type}} [type]
 * @param {ParentNode} root
 * @returns {Type}
 */
export function findElement(selector, type, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof (type ?? HTMLElement)))
    throw new TypeError(`no element of the expected type matches ${selector}`);
  return /** @type {Type} */ (element);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string)[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Sets the text only if it differs, which preserves selections and keeps live regions quiet.
 * @param {Element | string} target An element or a selector.
 * @param {string} text
 */
export function setText(target, text) {
  const element = typeof target === "string" ? findElement(target) : target;
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Sets the explanation on a stage without a picture.
 * @param {string} title
 * @param {string} text
 */
export function showPlaceholder(title, text) {
  setText("#placeholder-title", title);
  setText("#placeholder-text", text);
}

/**
 * @param {string} selector
 * @param {boolean} isPressed
 */
export function setPressed(selector, isPressed) {
  findElement(selector).ariaPressed = String(isPressed);
}

/**
 * Makes `child` the child of `parent` at `index`, without moving it if it already is.
 * @param {Element} parent
 * @param {Element} child
 * @param {number} index
 */
export function insertChildAt(parent, child, index) {
  if (parent.children.item(index) !== child) parent.insertBefore(child, parent.children.item(index));
}

/** @type {WeakMap<Element, string>} */
const renderedItems = new WeakMap();

/**
 * Replaces the children of the element at `selector`, unless `items` is unchanged. Returns whether it did.
 * @template Item
 * @param {string} selector
 * @param {Item[]} items
 * @param {(item: Item) => Element} renderItem
 */
export function renderList(selector, items, renderItem) {
  const list = findElement(selector);
  const json = JSON.stringify(items);
  if (renderedItems.get(list) === json) return false;
  list.replaceChildren(...items.map(renderItem));
  renderedItems.set(list, json);
  return true;
}

/** @type {WeakMap<Element, Map<string, HTMLElement>>} */
const rowsByList = new WeakMap();

/**
 * Keeps one copy of a template for each of `items` in a list, so that its buttons outlast a change of its item.
 * @template {{id: string}} Item
 * @param {string} selector
 * @param {string} templateSelector
 * @param {Item[]} items
 * @param {(row: HTMLElement, item: Item) => void} renderRow
 */
export function renderRows(selector, templateSelector, items, renderRow) {
  const [list, { content }] = [findElement(selector), findElement(templateSelector, HTMLTemplateElement)];
  const rows = rowsByList.get(list) ?? new Map();
  rowsByList.set(list, rows);
  const ids = items.map(({ id }) => id);
  const createRow = () => document.importNode(findElement("*", HTMLElement, content), true);
  reconcileMap(rows, ids, createRow, (row) => row.remove());
  for (const [index, item] of items.entries()) {
    renderRow(rows.get(item.id), item);
    insertChildAt(list, rows.get(item.id), index);
  }
}

/** @param {number | null} durationMs */
export function formatDuration(durationMs) {
  if (durationMs === null) return "–";
  if (durationMs < 1000) return `${Math.round(durationMs)} ms`;
  if (durationMs < 120_000) return `${(durationMs / 1000).toFixed(durationMs < 10_000 ? 1 : 0)} s`;
  return `${Math.round(durationMs / 60_000)} min`;
}

/**
 * @param {number} count
 * @param {string} singular
 * @param {string} plural
 */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count} ${count === 1 ? singular : plural}`;
}

/** @param {number} ratio */
export function formatPercent(ratio) {
  return Number.isNaN(ratio) ? "–" : `${(ratio * 100).toFixed(1)}%`;
}
