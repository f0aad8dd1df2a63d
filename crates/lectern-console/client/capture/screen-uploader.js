/** @file Sends the newest screen picture to the station as pixels, and detects scene changes. */

import { fitSize } from "./scaling.js";

export const SCREEN_FORMAT = { width: 1920, height: 1080, frameRate: 10 };
const HEADER_BYTES = 8;
/** A mouse cursor or a clock changes a smaller share of the pixels; a new line of text, a larger one. */
const SCENE_CHANGE_RATIO = 0.001;
/** Changes that follow each other this closely are motion, such as a film or scrolling. */
const MOTION_INTERVAL_MS = 500;

/**
 * Returns whether the sizes differ, or more than `maxRatio` of the pixels do.
 * @param {ImageData} image
 * @param {ImageData | null} reference
 * @param {number} maxRatio
 */
function isDifferent(image, reference, maxRatio) {
  if (image.width !== reference?.width || image.height !== reference.height) return true;
  const pixels = new Uint32Array(image.data.buffer);
  const referencePixels = new Uint32Array(reference.data.buffer);
  let remainingCount = Math.floor(pixels.length * maxRatio);
  for (let index = 0; index < pixels.length; index++) {
    if (pixels[index] !== referencePixels[index] && --remainingCount < 0) return true;
  }
  return false;
}

export class ScreenUploader {
  isClosed = false;
  #socket;
  #context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext("2d", { alpha: false, willReadFrequently: true })
  );
  /** @type {VideoFrame | null} */
  #newest = null;
  #isNewestSent = false;
  /** @type {ImageData | null} */
  #sentImage = null;
  /**
   * The image after the last change that exceeded `SCENE_CHANGE_RATIO`.
   * @type {ImageData | null}
   */
  #changedImage = null;
  #changeTime = -Infinity;

  /** @param {import("./upload-socket.js").UploadSocket} socket */
  constructor(socket) {
    this.#socket = socket;
    socket.onReady = () => this.#sendNewestPicture();
  }

  /**
   * Replaces any picture that has not been sent yet.
   * @param {VideoFrame} picture
   */
  encode(picture) {
    this.#newest?.close();
    this.#newest = picture;
    this.#isNewestSent = false;
    this.#sendNewestPicture();
  }

  close() {
    this.#newest?.close();
    this.#newest = null;
  }

  #sendNewestPicture() {
    if (this.#socket.isNewConnection) [this.#isNewestSent, this.#sentImage] = [false, null];
    if (!this.#newest || this.#isNewestSent || !this.#socket.hasCapacity(1)) return;
    this.#isNewestSent = true;
    const image = this.#readPixels(this.#newest);
    if (!isDifferent(image, this.#sentImage, 0)) return;
    const isSceneChange = this.#detectSceneChange(image);
    this.#sentImage = image;

    const message = new Uint8Array(HEADER_BYTES + image.data.length);
    const header = new DataView(message.buffer);
    header.setUint16(0, image.width);
    header.setUint16(2, image.height);
    header.setUint8(4, Number(isSceneChange));
    message.set(image.data, HEADER_BYTES);
    this.#socket.sendMessage(message);
  }

  /**
   * Motion stays in one scene, or no pointer could arrive in time for the scene that it names.
   * @param {ImageData} image
   */
  #detectSceneChange(image) {
    if (!isDifferent(image, this.#changedImage, SCENE_CHANGE_RATIO)) return false;
    const isMotion = performance.now() - this.#changeTime < MOTION_INTERVAL_MS;
    this.#changedImage = image;
    this.#changeTime = performance.now();
    if (isMotion) postMessage({ type: "motion" });
    return !isMotion;
  }

  /** @param {VideoFrame} picture Transparent parts become white. */
  #readPixels(picture) {
    const context = this.#context;
    const { width, height } = fitSize(picture, SCREEN_FORMAT.width, SCREEN_FORMAT.height);
    Object.assign(context.canvas, { width, height });
    context.fillStyle = "white";
    context.fillRect(0, 0, width, height);
    context.imageSmoothingQuality = "high";
    // Stretching an odd side by one pixel would blur the whole picture.
    context.imageSmoothingEnabled = Math.abs(width - picture.displayWidth) > 1;
    context.drawImage(picture, 0, 0, width, height);
    return context.getImageData(0, 0, width, height);
  }
}
