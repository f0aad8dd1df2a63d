/** @file Draws decoded pictures when they are due. A slow computer skips pictures and stays current. */

/** @import { Frame } from "./frame-socket.js" */

/** Half an animation frame, so that a picture is drawn in the one that is nearest to its time. */
const DRAW_LEAD_MS = 8;

export class PictureQueue {
  /**
   * The frame on the canvas.
   * @type {Frame | null}
   */
  drawnFrame = null;
  #context;
  #onDraw;
  /** @type {{picture: VideoFrame, frame: Frame, dueTime: number}[]} */
  #entries = [];
  #animationRequest = 0;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {() => void} [onDraw]
   */
  constructor(canvas, onDraw) {
    this.#context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d", { alpha: false }));
    this.#onDraw = onDraw;
  }

  /** The frames that are decoded and not yet drawn. */
  get frames() {
    return this.#entries.map(({ frame }) => frame);
  }

  /** The time from which the canvas is out of date. */
  get oldestDueTime() {
    return this.#entries.at(0)?.dueTime ?? Infinity;
  }

  /**
   * @param {VideoFrame} picture Closed by the queue.
   * @param {Frame} frame
   * @param {number} dueTime
   */
  addPicture(picture, frame, dueTime) {
    this.#entries.push({ picture, frame, dueTime });
    // A page that is covered or scrolled out of view gets no animation frames.
    this.#skipOverduePictures();
    if (this.#animationRequest === 0) this.#animationRequest = requestAnimationFrame(this.#drawDuePicture);
  }

  /** @param {number} delayMs The pictures that wait for a longer delay are brought forward to it. */
  limitDelay(delayMs) {
    for (const entry of this.#entries) entry.dueTime = Math.min(entry.dueTime, entry.frame.captureTime + delayMs);
  }

  clear() {
    for (const { picture } of this.#entries.splice(0)) picture.close();
  }

  #skipOverduePictures() {
    while (this.#entries[1]?.dueTime <= performance.now()) {
      const [skipped] = this.#entries.splice(0, 1);
      skipped.picture.close();
      this.#entries[0].dueTime = skipped.dueTime;
    }
  }

  #drawDuePicture = () => {
    this.#skipOverduePictures();
    const entry = this.oldestDueTime <= performance.now() + DRAW_LEAD_MS ? this.#entries.shift() : undefined;
    this.#animationRequest = this.#entries.length > 0 ? requestAnimationFrame(this.#drawDuePicture) : 0;
    if (!entry) return;
    const { picture, frame } = entry;
    const { canvas } = this.#context;
    if (canvas.width !== picture.displayWidth) canvas.width = picture.displayWidth;
    if (canvas.height !== picture.displayHeight) canvas.height = picture.displayHeight;
    this.#context.drawImage(picture, 0, 0);
    picture.close();
    this.drawnFrame = frame;
    this.#onDraw?.();
  };
}
