/** @file Sends the newest picture of a screen or a camera to the station as pixels. */

import { CAMERA_FORMAT } from "./camera-encoder.js";
import { fitSize } from "./scaling.js";
import { RAW_FORMATS, RAW_HEADER_BYTES } from "./upload-socket.js";

export const SCREEN_FORMAT = { width: 1920, height: 1080, frameRate: 30 };
/** The station converts one picture while the next is on its way. */
const MAX_PENDING_COUNT = 2;
/** Half a second without a picture sent, at 30 a second. */
const MAX_OVERLOAD_SCORE = 30;
/** @type {Record<string, number | undefined>} */
const MATRIX_CODES = { bt709: 0, bt470bg: 1, smpte170m: 1 };

/**
 * @param {Uint8Array} first
 * @param {Uint8Array | null} second
 */
function isEqual(first, second) {
  if (first.length !== second?.length) return false;
  const [firstWords, secondWords] = [first, second].map(({ buffer }) => new Uint16Array(buffer));
  for (let index = 0; index < firstWords.length; index++) {
    if (firstWords[index] !== secondWords[index]) return false;
  }
  return true;
}

/**
 * @param {{width: number, height: number}} size
 * @param {number} byteCount
 * @param {number} format
 * @param {number} matrix
 */
function createMessage({ width, height }, byteCount, format, matrix) {
  const message = new Uint8Array(RAW_HEADER_BYTES + byteCount);
  message.set([width >> 8, width, height >> 8, height, 0, format, matrix]);
  return message;
}

export class PictureUploader {
  isClosed = false;
  #socket;
  #isScreen;
  #onOverload;
  #onScreenChange;
  /** Rises by 2 for each skipped picture, and falls by 1 for each other. */
  #overloadScore = 0;
  #context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext("2d", { alpha: false, willReadFrequently: true })
  );
  /** @type {VideoFrame | null} */
  #newest = null;
  #isNewestSent = false;
  #isReading = false;
  /** @type {Uint8Array | null} */
  #sentMessage = null;
  /** Whether `#sentMessage` went to an earlier connection. */
  #needsRepeat = false;

  /**
   * @param {import("./upload-socket.js").UploadSocket} socket
   * @param {MediaKind} kind
   * @param {() => void} onOverload Called while more than a third of the pictures are skipped.
   * @param {() => void} onScreenChange Called for each picture of a screen that differs from the previous one.
   */
  constructor(socket, kind, onOverload, onScreenChange) {
    this.#onScreenChange = onScreenChange;
    this.#onOverload = onOverload;
    this.#socket = socket;
    this.#isScreen = kind === "screen";
    socket.onReady = () => this.#sendNewestPicture();
  }

  /**
   * Replaces any picture that has not been sent yet.
   * @param {VideoFrame} picture
   */
  encode(picture) {
    const isSkipping = this.#newest && !this.#isNewestSent && this.#socket.hasCapacity(Infinity);
    this.#overloadScore = Math.max(0, this.#overloadScore + (isSkipping ? 2 : -1));
    this.#newest?.close();
    this.#newest = picture;
    this.#isNewestSent = false;
    if (this.#overloadScore > MAX_OVERLOAD_SCORE) this.#onOverload();
    this.#sendNewestPicture();
  }

  close() {
    this.#newest?.close();
    this.#newest = null;
  }

  async #sendNewestPicture() {
    if (this.#isReading) return;
    if (this.#socket.isNewConnection) [this.#isNewestSent, this.#needsRepeat] = [false, true];
    this.#socket.isNewConnection = false;
    if (!this.#newest || this.#isNewestSent || !this.#socket.hasCapacity(MAX_PENDING_COUNT)) return;
    this.#isNewestSent = this.#isReading = true;
    const picture = this.#newest.clone();
    try {
      const message = await this.#readPicture(picture);
      const isUnchanged = this.#isScreen && isEqual(message, this.#sentMessage);
      if (this.#isScreen && !isUnchanged) this.#onScreenChange();
      if (this.#newest && (!isUnchanged || this.#needsRepeat)) {
        [this.#sentMessage, this.#needsRepeat] = [message, false];
        this.#socket.sendMessage(message);
      }
    } finally {
      picture.close();
      this.#isReading = false;
    }
    this.#sendNewestPicture();
  }

  /**
   * Copies the planes of a picture that needs no conversion, which are 3/8 of its size in RGBA.
   * @param {VideoFrame} picture
   */
  async #readPicture(picture) {
    const bounds = this.#isScreen ? SCREEN_FORMAT : CAMERA_FORMAT;
    const size = fitSize(picture, bounds.width, bounds.height);
    const { format, colorSpace, visibleRect } = picture;
    const matrix = colorSpace.fullRange ? undefined : MATRIX_CODES[colorSpace.matrix ?? "smpte170m"];
    const isUnscaled = size.width === visibleRect?.width && size.height === visibleRect.height;
    const isRotated = ("rotation" in picture && picture.rotation !== 0) || ("flip" in picture && picture.flip);
    if ((format === "I420" || format === "NV12") && matrix !== undefined && isUnscaled && !isRotated) {
      const message = createMessage(size, picture.allocationSize(), RAW_FORMATS[format], matrix);
      await picture.copyTo(message.subarray(RAW_HEADER_BYTES));
      return message;
    }
    const { data } = this.#drawPicture(picture, size);
    const message = createMessage(size, data.length, RAW_FORMATS.RGBA, 0);
    message.set(data, RAW_HEADER_BYTES);
    return message;
  }

  /**
   * @param {VideoFrame} picture Transparent parts become white.
   * @param {{width: number, height: number}} size
   */
  #drawPicture(picture, { width, height }) {
    const context = this.#context;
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
