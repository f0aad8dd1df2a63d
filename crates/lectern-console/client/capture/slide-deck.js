/** @file A set of slide images that the user selected. */

const NATURAL_ORDER = new Intl.Collator("en", { numeric: true });

export class SlideDeck {
  index = 0;

  /** @param {File[]} files */
  constructor(files) {
    this.files = files.filter((file) => file.type.startsWith("image/"));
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
    const file = this.files[this.index];
    const bitmap = await createImageBitmap(file).catch((cause) => {
      throw new Error(`Cannot decode the image "${file.name}". The previous picture stays on the screen.`, { cause });
    });
    const picture = new VideoFrame(bitmap, { timestamp: 0 });
    bitmap.close();
    return picture;
  }
}
