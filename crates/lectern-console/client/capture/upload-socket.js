/** @file Sends captured frames to the station, which answers each of them. */

import { ReconnectingSocket } from "../socket.js";

export const RAW_HEADER_BYTES = 8;
/** The formats that the header of a raw message can name. */
export const RAW_FORMATS = { RGBA: 0, I420: 1, NV12: 2, sound: 3 };
const KEEP_SOURCE_CLOSE_CODE = 4000;

/** Each worker has one capture. */
const CAPTURE_ID = crypto.getRandomValues(new Uint32Array(2)).join("-");

/** Whether a connection of this capture has been open. The station refuses a later one that would undo a choice. */
let wasConnected = false;

/** @typedef {"frame" | "sound"} MessageType */

export class UploadSocket {
  /** Whether the station lacks earlier frames. The encoder resets it. */
  needsKeyframe = true;
  /** Whether the station lacks the newest picture. The uploader resets it. */
  isNewConnection = true;
  /** Called whenever the station can accept another frame. */
  onReady = () => {};
  /**
   * The messages that the station has not answered yet, oldest first.
   * @type {MessageType[]}
   */
  #pendingTypes = [];
  /** Whether the station has yet to confirm that the capture may resume. */
  #isResuming = false;
  #socket;

  /**
   * @param {string} path The part of the URL after `capture/`, with a query.
   * @param {{onOpen: () => void, onDisconnect: () => void, onError: (message: string) => void,
   *   onMotion: () => void, onReplaced: () => void}} handlers
   */
  constructor(path, { onOpen, onDisconnect, onError, onMotion, onReplaced }) {
    const buildPath = () => {
      this.#isResuming = wasConnected;
      return `capture/${path}&capture_id=${CAPTURE_ID}&is_resumed=${wasConnected}`;
    };
    const startConnection = () => {
      [this.#pendingTypes, this.#isResuming, wasConnected] = [[], false, true];
      this.needsKeyframe = this.isNewConnection = true;
      onOpen();
      this.onReady();
    };
    this.#socket = new ReconnectingSocket(buildPath, {
      onOpen: () => this.#isResuming || startConnection(),
      onDisconnect,
      onReplaced,
      onMessage: (message) => {
        if (this.#isResuming) return startConnection();
        const reply = JSON.parse(message);
        this.#pendingTypes.shift();
        if (reply.has_motion) onMotion();
        this.needsKeyframe ||= reply.needs_keyframe;
        if (reply.error) onError(reply.error);
        this.onReady();
      },
    });
  }

  /**
   * @param {number} maxPendingCount
   * @param {MessageType} type
   */
  hasCapacity(maxPendingCount, type = "frame") {
    return (
      this.#socket.isOpen &&
      !this.#isResuming &&
      this.#pendingTypes.filter((pending) => pending === type).length < maxPendingCount
    );
  }

  /**
   * @param {Uint8Array} message
   * @param {MessageType} type
   */
  sendMessage(message, type = "frame") {
    if (this.#isResuming) return;
    this.#pendingTypes.push(type);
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

  /** Tells the station that the page runs, since a still screen sends no picture. */
  sendHeartbeat() {
    this.#socket.send("heartbeat");
  }

  reconnect() {
    this.#socket.reconnect();
  }

  /** @param {boolean} keepsSource Whether the station's deck or input continues the source. */
  close(keepsSource = false) {
    return this.#socket.close(keepsSource ? KEEP_SOURCE_CLOSE_CODE : undefined);
  }
}

/**
 * Returns the current time as a media timestamp, so that timestamps advance across a mute.
 * @param {number} clockRateKhz
 */
export function readMediaClock(clockRateKhz) {
  return (performance.timeOrigin + performance.now()) * clockRateKhz;
}

/**
 * Ends the capture of another tab or client, so that the station's deck or input continues its source.
 * @param {MediaKind} kind
 */
export async function endOtherCapture(kind) {
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}/api/capture/${kind}`);
  socket.onopen = () => socket.close(KEEP_SOURCE_CLOSE_CODE);
  await new Promise((resolve) => (socket.onclose = resolve));
}
