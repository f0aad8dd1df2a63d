/** @file Sends captured frames to the station, which answers each of them. */

import { ReconnectingSocket } from "../socket.js";

export class UploadSocket {
  /** Whether the station lacks earlier frames. The encoder resets it. */
  needsKeyframe = true;
  /** Whether nothing has been sent on the current connection. */
  isNewConnection = true;
  /** Called whenever the station can accept another frame. */
  onReady = () => {};
  /** The number of frames that the station has not answered yet. */
  #pendingCount = 0;
  #socket;

  /**
   * @param {MediaKind} kind
   * @param {{onOpen: () => void, onError: (message: string) => void}} handlers
   */
  constructor(kind, { onOpen, onError }) {
    this.#socket = new ReconnectingSocket(`capture/${kind}`, {
      onOpen: () => {
        this.#pendingCount = 0;
        this.needsKeyframe = this.isNewConnection = true;
        onOpen();
        this.onReady();
      },
      onMessage: (message) => {
        const reply = JSON.parse(message);
        this.#pendingCount--;
        this.needsKeyframe ||= reply.needs_keyframe;
        if (reply.error) onError(reply.error);
        this.onReady();
      },
    });
  }

  /** @param {number} maxPendingCount */
  hasCapacity(maxPendingCount) {
    return this.#socket.isOpen && this.#pendingCount < maxPendingCount;
  }

  /** @param {Uint8Array} message */
  sendMessage(message) {
    this.#pendingCount++;
    this.isNewConnection = false;
    this.#socket.send(message);
  }

  /**
   * @param {EncodedAudioChunk | EncodedVideoChunk} chunk
   * @param {number} rtpTimestamp Wraps at 32 bits.
   */
  sendChunk(chunk, rtpTimestamp) {
    const message = new Uint8Array(4 + chunk.byteLength);
    new DataView(message.buffer).setUint32(0, Math.round(rtpTimestamp));
    chunk.copyTo(message.subarray(4));
    this.sendMessage(message);
  }

  close() {
    return this.#socket.close();
  }
}

/**
 * Returns the current time as a media timestamp, so that timestamps advance across a mute.
 * @param {number} clockRateKhz
 */
export function readMediaClock(clockRateKhz) {
  return (performance.timeOrigin + performance.now()) * clockRateKhz;
}
