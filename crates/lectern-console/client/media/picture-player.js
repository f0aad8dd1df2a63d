/** @file Decodes one video or screen source onto a canvas. */

import { Av1Monitor, chooseCodec } from "./codec-choice.js";
import { openFrameSocket } from "./frame-socket.js";
import { PictureQueue } from "./picture-queue.js";
import { AV1_CONFIG, H264_CONFIG } from "./support.js";

/** @import { Frame } from "./frame-socket.js" */

/** A decoder that is this far behind skips to the next keyframe. */
const MAX_DECODE_LAG_MS = 300;

/**
 * A decoder keeps the newest pictures of a stream that may reorder them, until further frames
 * arrive. It is flushed once none has arrived for this long.
 */
const FLUSH_DELAY_MS = 250;

export class PicturePlayer {
  #grant;
  #kind;
  #queue;
  #getDelay;
  /** @type {import("../socket.js").ReconnectingSocket | null} */
  #socket = null;
  /** @type {VideoDecoder | null} */
  #decoder = null;
  #isDecodingAv1 = false;
  #av1Monitor = new Av1Monitor();
  #isClosed = false;
  /**
   * The frames inside the decoder, by chunk timestamp.
   * @type {Map<number, {frame: Frame, submitTime: number}>}
   */
  #pendingFrames = new Map();
  #chunkCount = 0;
  /** The capture times of the last two pictures, oldest first. */
  #captureTimes = [-Infinity, -Infinity];
  /**
   * The frames since the newest keyframe. A flushed decoder needs them again.
   * @type {Frame[]}
   */
  #chain = [];
  #isFlushed = false;
  #flushTimer = 0;
  /**
   * The newest frame that a flush brought out early. B-frames that precede it must not follow it.
   * @type {Frame | null}
   */
  #flushedFrame = null;
  /** The last time at which the decoder had output the station's newest frame. */
  #upToDateTime = performance.now();

  /**
   * @param {string} grant
   * @param {"video" | "screen"} kind
   * @param {HTMLCanvasElement} canvas
   * @param {{getDelay: (interval: number) => number, onDraw?: () => void}} options `getDelay` returns the
   *   milliseconds from capture to drawing, given the mean of those between the last three frames.
   */
  constructor(grant, kind, canvas, options) {
    this.#grant = grant;
    this.#kind = kind;
    this.#queue = new PictureQueue(canvas, options.onDraw);
    this.#getDelay = options.getDelay;
    document.addEventListener("visibilitychange", this.#restart);
    this.#restart();
  }

  get drawnFrame() {
    return this.#queue.drawnFrame;
  }

  /** Returns the milliseconds by which the canvas may be behind the station's output. */
  getLag() {
    const now = performance.now();
    if (this.#socket?.isReceiving && this.#decoder?.state === "configured") {
      this.#upToDateTime = this.#pendingFrames.values().next().value?.submitTime ?? now;
    }
    return now - Math.min(this.#upToDateTime, this.#queue.oldestDueTime);
  }

  /** Returns the earliest capture time after that of `drawnFrame` in the decoder or the queue, or Infinity. */
  getNextCaptureTime() {
    const frames = [...this.#queue.frames, ...Array.from(this.#pendingFrames.values(), ({ frame }) => frame)];
    const drawnCaptureTime = this.drawnFrame?.captureTime ?? -Infinity;
    return Math.min(...frames.map(({ captureTime }) => captureTime).filter((time) => time > drawnCaptureTime));
  }

  close() {
    this.#isClosed = true;
    document.removeEventListener("visibilitychange", this.#restart);
    this.#stop();
  }

  /** A hidden tab decodes nothing, so it has no backlog when it becomes visible. */
  #restart = async () => {
    this.#stop();
    const codec = await chooseCodec();
    if (document.hidden || this.#isClosed) return;
    this.#socket ??= openFrameSocket(this.#grant, this.#kind, (frame) => this.#decodeFrame(frame), codec);
  };

  #stop() {
    this.#socket?.close();
    this.#socket = null;
    this.#queue.clear();
    this.#closeDecoder();
  }

  #closeDecoder() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#decoder = null;
    this.#pendingFrames.clear();
    clearTimeout(this.#flushTimer);
  }

  /** Replaces a failed or reclaimed decoder. The new connection resends the reference chain. */
  #recover() {
    this.#closeDecoder();
    if (this.#isDecodingAv1 && this.#av1Monitor.recordFailure()) this.#restart();
    else this.#socket?.reconnect();
    this.#isDecodingAv1 = false;
  }

  /**
   * Replaces the decoder if it is behind or is for another codec than `keyframe`.
   * @param {Frame} keyframe
   */
  #prepareDecoder(keyframe) {
    const isAv1 = keyframe.codec === "av1";
    const isBehind = this.getLag() > MAX_DECODE_LAG_MS;
    if (this.#decoder && this.#isDecodingAv1) {
      // The lag also includes the drawing, which a covered page does not do.
      const isDecodingBehind = performance.now() - this.#upToDateTime > MAX_DECODE_LAG_MS;
      if (this.#av1Monitor.recordChainEnd(isDecodingBehind)) return void this.#restart();
    }
    if (this.#decoder && !isBehind && isAv1 === this.#isDecodingAv1) return;
    this.#closeDecoder();
    this.#decoder = new VideoDecoder({
      output: (picture) => this.#schedulePicture(picture),
      error: () => this.#recover(),
    });
    this.#isDecodingAv1 = isAv1;
    this.#decoder.configure(isAv1 ? AV1_CONFIG : H264_CONFIG);
  }

  /** @param {Frame} frame */
  #decodeFrame(frame) {
    if (frame.isKeyframe) this.#prepareDecoder(frame);
    if (!this.#socket) return;
    if (this.#decoder?.state !== "configured") {
      this.#recover();
      return;
    }
    if (frame.isKeyframe) [this.#chain, this.#flushedFrame] = [[], null];
    if (this.#isFlushed) for (const earlier of this.#chain) this.#submitFrame({ ...earlier, isSuperseded: true });
    this.#isFlushed = false;
    this.#chain.push({ ...frame });
    this.#submitFrame(frame);
    clearTimeout(this.#flushTimer);
    this.#flushTimer = setTimeout(() => this.#flushDecoder(), FLUSH_DELAY_MS);
  }

  #flushDecoder() {
    if (this.#pendingFrames.size === 0) return;
    this.#isFlushed = true;
    // A failure is also reported to the decoder's error callback.
    this.#decoder?.flush().catch(() => {});
  }

  /** @param {Frame} frame */
  #submitFrame(frame) {
    const timestamp = this.#chunkCount++;
    this.#pendingFrames.set(timestamp, { frame, submitTime: performance.now() });
    try {
      this.#decoder?.decode(
        new EncodedVideoChunk({ type: frame.isKeyframe ? "key" : "delta", timestamp, data: frame.data }),
      );
    } catch {
      this.#recover();
    }
  }

  /**
   * Removes and returns the frame that was submitted with `timestamp`.
   * @param {number} timestamp
   */
  #takePendingFrame(timestamp) {
    const pending = this.#pendingFrames.get(timestamp);
    if (!pending) return null;
    for (const earlier of this.#pendingFrames.keys()) {
      if (pending.frame.isKeyframe && earlier < timestamp) this.#pendingFrames.delete(earlier);
    }
    // With B-frames, pictures leave the decoder in another order than their capture times.
    const [oldest] = this.#pendingFrames.values();
    [oldest.frame.captureTime, pending.frame.captureTime] = [pending.frame.captureTime, oldest.frame.captureTime];
    oldest.submitTime = pending.submitTime;
    this.#pendingFrames.delete(timestamp);
    return pending.frame;
  }

  /** @param {VideoFrame} picture */
  #schedulePicture(picture) {
    const frame = this.#takePendingFrame(picture.timestamp);
    const isOvertaken = frame && this.#flushedFrame && ((frame.rtpTimestamp - this.#flushedFrame.rtpTimestamp) | 0) < 0;
    if (!frame || frame.isSuperseded || isOvertaken) {
      picture.close();
      return;
    }
    this.#flushedFrame = this.#isFlushed ? frame : null;
    const interval = (frame.captureTime - this.#captureTimes[0]) / this.#captureTimes.length;
    this.#captureTimes = [this.#captureTimes[1], frame.captureTime];
    const delay = this.#getDelay(interval);
    const dueTime = delay > 0 ? frame.captureTime + delay : performance.now();
    if (delay > 0) this.#queue.limitDelay(delay);
    this.#queue.addPicture(picture, frame, dueTime);
  }
}
