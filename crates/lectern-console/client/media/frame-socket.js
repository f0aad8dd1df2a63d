/** @file Receives the encoded frames of one source, and converts their times to this thread's clock. */

import { ReconnectingSocket } from "../socket.js";

const HEADER_BYTES = 23;
const KEYFRAME_FLAG = 1;
const SUPERSEDED_FLAG = 2;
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
 * @property {Uint8Array} data
 */

/**
 * Opens a source. Every connection starts with the current reference chain.
 * @param {string} grant
 * @param {MediaKind} kind
 * @param {(frame: Frame) => void} onFrame
 */
export function openFrameSocket(grant, kind, onFrame) {
  // The smallest difference between arrival and send time is the offset between the two clocks.
  let clockOffset = Infinity;
  let previousArrivalTime = 0;
  const socket = new ReconnectingSocket(`streams/${grant}/${kind}`, {
    onOpen: () => (clockOffset = Infinity),
    onMessage: (/** @type {ArrayBuffer} */ message) => {
      const header = new DataView(message);
      const now = performance.now();
      const transitTime = now - Number(header.getBigInt64(0)) / 1000;
      clockOffset = Math.min(transitTime, clockOffset + (now - previousArrivalTime) * MAX_CLOCK_DRIFT);
      previousArrivalTime = now;
      if (transitTime - clockOffset > MAX_BACKLOG_MS) {
        socket.reconnect();
        return;
      }
      onFrame({
        captureTime: Number(header.getBigInt64(8)) / 1000 + clockOffset,
        rtpTimestamp: header.getUint32(16),
        scene: header.getUint16(20),
        isKeyframe: Boolean(header.getUint8(22) & KEYFRAME_FLAG),
        isSuperseded: Boolean(header.getUint8(22) & SUPERSEDED_FLAG),
        data: new Uint8Array(message, HEADER_BYTES),
      });
    },
  });
  return socket;
}
