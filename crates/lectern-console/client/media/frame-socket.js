/** @file Receives the encoded frames of the sources, and converts their times to this thread's clock. */

import { ReconnectingSocket } from "../socket.js";

const HEADER_BYTES = 23;
/** A slot index and a 64-bit nonce precede each frame of `/api/audio`. */
const GRANT_BYTES = 9;
const KEYFRAME_FLAG = 1;
const SUPERSEDED_FLAG = 2;
const AV1_FLAG = 4;
/** The largest rate difference between the station's clock and the browser's that is followed. */
const MAX_CLOCK_DRIFT = 0.001;
/** A connection whose messages are this late is replaced, which discards its backlog. */
const MAX_BACKLOG_MS = 1000;

/**
 * @typedef {object} Frame
 * @property {number} captureTime On this thread's `performance.now()` clock.
 * @property {number} rtpTimestamp
 * @property {number} scene
 * @property {boolean} isKeyframe
 * @property {boolean} isSuperseded Whether the frame is only a reference for a newer one.
 * @property {"h264" | "av1"} codec The codec of a picture. It may change at any keyframe.
 * @property {Uint8Array} data
 */

/**
 * The sockets of this thread that have not been closed.
 * @type {Set<ReconnectingSocket>}
 */
const sockets = new Set();

/** Replaces this thread's connections, which TCP resumes late or never after an outage of the network. */
export function reconnectFrameSockets() {
  for (const socket of sockets) socket.reconnect();
}

/**
 * Opens a source. Every connection starts with the current reference chain.
 * @param {string} grant
 * @param {MediaKind} kind
 * @param {(frame: Frame) => void} onFrame
 * @param {"received" | "h264"} codec With `h264`, the station transcodes AV1.
 */
export function openFrameSocket(grant, kind, onFrame, codec = "received") {
  return openSocket(`streams/${grant}/${kind}?codec=${codec}`, 0, onFrame);
}

/**
 * Opens the audio of every speaker.
 * @param {(grant: string, frame: Frame) => void} onFrame
 */
export function openAudioSocket(onFrame) {
  return openSocket("audio", GRANT_BYTES, (frame, prefix) =>
    onFrame(`${prefix.getUint8(0)}-${prefix.getBigUint64(1).toString(16).padStart(16, "0")}`, frame),
  );
}

/**
 * @param {string} path
 * @param {number} prefixLength The number of bytes before each frame's header.
 * @param {(frame: Frame, prefix: DataView) => void} onFrame
 */
function openSocket(path, prefixLength, onFrame) {
  // The smallest difference between arrival and send time is the offset between the two clocks.
  let clockOffset = Infinity;
  let previousArrivalTime = 0;
  const socket = new ReconnectingSocket(path, {
    onOpen: () => (clockOffset = Infinity),
    onClose: () => sockets.delete(socket),
    onMessage: (/** @type {ArrayBuffer} */ message) => {
      const header = new DataView(message, prefixLength);
      const now = performance.now();
      const transitTime = now - Number(header.getBigInt64(0)) / 1000;
      clockOffset = Math.min(transitTime, clockOffset + (now - previousArrivalTime) * MAX_CLOCK_DRIFT);
      previousArrivalTime = now;
      if (transitTime - clockOffset > MAX_BACKLOG_MS) {
        socket.reconnect();
        return;
      }
      onFrame(
        {
          captureTime: Number(header.getBigInt64(8)) / 1000 + clockOffset,
          rtpTimestamp: header.getUint32(16),
          scene: header.getUint16(20),
          isKeyframe: Boolean(header.getUint8(22) & KEYFRAME_FLAG),
          isSuperseded: Boolean(header.getUint8(22) & SUPERSEDED_FLAG),
          codec: header.getUint8(22) & AV1_FLAG ? "av1" : "h264",
          data: new Uint8Array(message, prefixLength + HEADER_BYTES),
        },
        new DataView(message, 0, prefixLength),
      );
    },
  });
  sockets.add(socket);
  return socket;
}
