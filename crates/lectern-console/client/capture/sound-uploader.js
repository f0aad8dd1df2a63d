/** @file Sends the sound of a shared screen to the station, which mixes it with the microphone. */

import { RAW_FORMATS, RAW_HEADER_BYTES } from "./upload-socket.js";

/** Sound that has waited for longer than this many blocks of 10 ms would be too late to play. */
const MAX_PENDING_COUNT = 150;

/**
 * @param {MessagePort} port Supplies blocks of mono samples at 48 kHz.
 * @param {import("./upload-socket.js").UploadSocket} socket
 */
export function uploadSound(port, socket) {
  let sampleCount = 0;
  port.onmessage = (/** @type {MessageEvent<Float32Array>} */ { data }) => {
    const message = new Uint8Array(RAW_HEADER_BYTES + data.byteLength);
    new DataView(message.buffer).setUint32(0, sampleCount);
    message.set([0, RAW_FORMATS.sound], 4);
    message.set(new Uint8Array(data.buffer), RAW_HEADER_BYTES);
    sampleCount += data.length;
    if (socket.hasCapacity(MAX_PENDING_COUNT, "sound")) socket.sendMessage(message, "sound");
  };
}
