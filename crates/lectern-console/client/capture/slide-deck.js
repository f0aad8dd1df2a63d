/** @file A set of slide images that the user selected. */

import { reconcileMap } from "../reconcile.js";

const NATURAL_ORDER = new Intl.Collator("en", { numeric: true });

export class SlideDeck {
  index = 0;
  /**
   * The current slide and its neighbors, decoded ahead, by index. Null marks an invalid image.
   * @type {Map<number, Promise<ImageBitmap | null>>}
   */
  #bitmaps = new Map();

  /** @param {File[]} files */
  constructor(files) {
    this.files = files.filter((file) => file.type.startsWith("image/") && !file.name.startsWith("."));
    this.files.sort((first, second) => NATURAL_ORDER.compare(first.name, second.name));
    if (this.files.length === 0) {
      throw new Error("None of these files is an image. Export the slides as PNG or JPEG files and select them all.");
    }
  }

  /**
   * Moves by `offset` slides, and returns whether such a slide exists.
   * @param {number} offset
   */
  moveBy(offset) {
    const isInRange = this.index + offset in this.files;
    if (isInRange) this.index += offset;
    return isInRange;
  }

  async decodeSlide() {
    const { files, index } = this;
    reconcileMap(
      this.#bitmaps,
      [index, index + 1, index - 1].filter((neighbor) => neighbor in files),
      (neighbor) => createImageBitmap(files[neighbor]).catch(() => null),
      async (bitmap) => (await bitmap)?.close(),
    );
    const bitmap = await this.#bitmaps.get(index);
    if (!bitmap) throw new Error(`Cannot decode the image "${files[index].name}". The screen is unchanged.`);
    return new VideoFrame(bitmap, { timestamp: 0 });
  }
}
