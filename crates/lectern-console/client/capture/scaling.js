/** @file Picture sizes that H.264 can encode. */

const MIN_SIDE = 16;

/**
 * Shrinks a picture in proportion to fit the bounds in either orientation, and rounds to even sides.
 * @param {Pick<VideoFrame, "displayWidth" | "displayHeight">} picture
 * @param {number} maxLongSide
 * @param {number} maxShortSide
 */
export function fitSize({ displayWidth, displayHeight }, maxLongSide, maxShortSide) {
  const sides = [displayWidth, displayHeight];
  const scale = Math.min(1, maxLongSide / Math.max(...sides), maxShortSide / Math.min(...sides));
  const [width, height] = sides.map((side) => Math.max(MIN_SIDE, 2 * Math.round((side * scale) / 2)));
  return { width, height };
}
