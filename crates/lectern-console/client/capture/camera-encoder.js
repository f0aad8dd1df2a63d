/** @file Encodes a camera as H.264 within the slot's video rate. */

import { fitSize } from "./scaling.js";
import { readMediaClock } from "./upload-socket.js";

export const CAMERA_FORMAT = { width: 1280, height: 720, frameRate: 30 };
const CLOCK_RATE_KHZ = 90;
/** Leaves a margin below the station's limit of one second. */
const KEYFRAME_INTERVAL_MS = 850;
/** The encoder's share of the video rate. The remainder absorbs its overshoot. */
const TARGET_RATE_RATIO = 0.92;
/** Pictures are skipped while the output is this far ahead of the video rate. */
const MAX_BURST_MS = 300;
const MAX_PENDING_COUNT = 6;
const MAX_ENCODE_QUEUE_SIZE = 2;

export class CameraEncoder {
  #socket;
  #rateKbps;
  #encoder;
  #size = { width: 0, height: 0 };
  #keyframeTime = -Infinity;
  /** When everything encoded so far would have been sent at the video rate. */
  #drainTime = 0;
  /** @type {number | undefined} */
  #timestampOffset;

  /**
   * @param {import("./upload-socket.js").UploadSocket} socket
   * @param {number} rateKbps
   */
  constructor(socket, rateKbps) {
    this.#socket = socket;
    this.#rateKbps = rateKbps;
    this.#encoder = new VideoEncoder({
      output: (chunk) => this.#sendChunk(chunk),
      error: (error) => reportError(error),
    });
  }

  get isClosed() {
    return this.#encoder.state === "closed";
  }

  /** @param {VideoFrame} picture */
  encode(picture) {
    const now = performance.now();
    const hasCapacity =
      this.#socket.hasCapacity(MAX_PENDING_COUNT) &&
      this.#encoder.encodeQueueSize < MAX_ENCODE_QUEUE_SIZE &&
      this.#drainTime - now < MAX_BURST_MS;
    if (hasCapacity) {
      this.#configureSize(fitSize(picture, CAMERA_FORMAT.width, CAMERA_FORMAT.height));
      const keyFrame = this.#socket.needsKeyframe || now - this.#keyframeTime >= KEYFRAME_INTERVAL_MS;
      if (keyFrame) this.#keyframeTime = now;
      this.#socket.needsKeyframe = false;
      this.#encoder.encode(picture, { keyFrame });
    }
    picture.close();
  }

  /**
   * Reconfigures the encoder for `rateKbps` at the next picture.
   * @param {number} rateKbps
   */
  setRate(rateKbps) {
    this.#rateKbps = rateKbps;
    this.#size = { width: 0, height: 0 };
  }

  close() {
    if (!this.isClosed) this.#encoder.close();
  }

  /** @param {{width: number, height: number}} size */
  #configureSize(size) {
    if (size.width === this.#size.width && size.height === this.#size.height) return;
    this.#size = size;
    this.#keyframeTime = -Infinity;
    this.#encoder.configure({
      ...size,
      codec: "avc1.42e01f",
      avc: { format: "annexb" },
      bitrate: Math.round(this.#rateKbps * 1000 * TARGET_RATE_RATIO),
      bitrateMode: "constant",
      framerate: CAMERA_FORMAT.frameRate,
      latencyMode: "realtime",
    });
  }

  /** @param {EncodedVideoChunk} chunk */
  #sendChunk(chunk) {
    const timestamp = (chunk.timestamp / 1000) * CLOCK_RATE_KHZ;
    this.#timestampOffset ??= readMediaClock(CLOCK_RATE_KHZ) - timestamp;
    this.#drainTime = Math.max(this.#drainTime, performance.now()) + (chunk.byteLength * 8) / this.#rateKbps;
    this.#socket.sendChunk(chunk, timestamp + this.#timestampOffset);
  }
}
