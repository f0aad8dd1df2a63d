/** @file Positions the labels of focus areas, within the screen and clear of each other. All values are in pixels. */

/** @typedef {{width: number, height: number}} Size */
/** @typedef {Size & {x: number, y: number}} Box */

const GAP_PX = 4;
/** Covering a label hides more than covering as much of an area. */
const LABEL_OVERLAP_WEIGHT = 100;
/** How many label heights a label may move away from its area. */
const MAX_ROW_COUNT = 4;

/**
 * @param {Box} first
 * @param {Box} second
 */
function measureOverlap(first, second) {
  const width = Math.min(first.x + first.width, second.x + second.width) - Math.max(first.x, second.x);
  const height = Math.min(first.y + first.height, second.y + second.height) - Math.max(first.y, second.y);
  return Math.max(width, 0) * Math.max(height, 0);
}

/**
 * Lists the boxes for a label, best first: above, below and beside its area, and then in further rows.
 * @param {Box} area
 * @param {Size} label
 * @param {Size} screen
 */
function listCandidates(area, { width, height }, screen) {
  const [right, bottom] = [area.x + area.width, area.y + area.height];
  const rows = Array.from({ length: MAX_ROW_COUNT }, (_, index) =>
    [area.y - (index + 1) * (height + GAP_PX), bottom + GAP_PX + index * (height + GAP_PX)].flatMap((y) => [
      { x: area.x, y },
      { x: right - width, y },
    ]),
  );
  const sides = [right + GAP_PX, area.x - GAP_PX - width].map((x) => ({ x, y: area.y }));
  return [...rows[0], ...sides, ...rows.slice(1).flat()].map(({ x, y }) => ({
    x: Math.max(0, Math.min(x, screen.width - width)),
    y: Math.max(0, Math.min(y, screen.height - height)),
    width,
    height,
  }));
}

/**
 * Returns the box of each label. Each takes the first candidate that covers the least of the earlier labels and the areas.
 * @param {{area: Box, size: Size}[]} labels
 * @param {Box[]} areas Includes those without a label.
 * @param {Size} screen
 */
export function layOutLabels(labels, areas, screen) {
  /** @type {Box[]} */
  const boxes = [];
  const sumOverlaps = (/** @type {Box} */ box, /** @type {Box[]} */ others) =>
    others.reduce((sum, other) => sum + measureOverlap(box, other), 0);
  for (const { area, size } of labels) {
    const candidates = listCandidates(area, size, screen);
    const costs = candidates.map((box) =>
      Math.round(LABEL_OVERLAP_WEIGHT * sumOverlaps(box, boxes) + sumOverlaps(box, areas)),
    );
    boxes.push(candidates[costs.indexOf(Math.min(...costs))]);
  }
  return boxes;
}
