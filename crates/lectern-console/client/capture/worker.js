/** @file Encodes and uploads one captured source. It keeps running while the tab is hidden. */

import { CameraEncoder } from "./camera-encoder.js";
import { MicrophoneEncoder } from "./microphone-encoder.js";
import { ScreenUploader } from "./screen-uploader.js";
import { UploadSocket } from "./upload-socket.js";

/**
 * @typedef {object} Encoder
 * @property {boolean} isClosed
 * @property {(input: any) => void} encode Takes ownership of `input`.
 * @property {() => void} close
 */

/**
 * @typedef {{type: "open", kind: MediaKind, videoKbps: number}
 *   | {type: "rate", videoKbps: number}
 *   | {type: "stream", stream: ReadableStream<AudioData | VideoFrame>}
 *   | {type: "close"}} CaptureRequest
 */

const ENCODER_CLASSES = { audio: MicrophoneEncoder, video: CameraEncoder, screen: ScreenUploader };

/** @type {UploadSocket} */
let socket;
let videoKbps = 0;
/** @type {() => Encoder} */
let createEncoder;
/** @type {Encoder | undefined} */
let encoder;
/** @type {ReadableStream | null} */
let currentStream = null;

/** Returns the encoder, or a new one if it failed or the browser reclaimed it. */
function getEncoder() {
  if (!encoder || encoder.isClosed) encoder = createEncoder();
  return encoder;
}

/** @param {ReadableStream<AudioData | VideoFrame>} stream Replaces the previous input. */
async function encodeStream(stream) {
  currentStream = stream;
  encoder?.close();
  encoder = undefined;
  for await (const input of stream) {
    if (currentStream === stream) getEncoder().encode(input);
    else input.close();
  }
}

onmessage = async (/** @type {MessageEvent<CaptureRequest>} */ { data: request }) => {
  switch (request.type) {
    case "open":
      socket = new UploadSocket(request.kind, {
        onOpen: () => postMessage({ type: "opened" }),
        onError: (message) => postMessage({ type: "error", message }),
      });
      videoKbps = request.videoKbps;
      createEncoder = () => new ENCODER_CLASSES[request.kind](socket, videoKbps);
      break;
    case "rate":
      videoKbps = request.videoKbps;
      if (encoder instanceof CameraEncoder) encoder.setRate(videoKbps);
      break;
    case "stream":
      await encodeStream(request.stream);
      break;
    case "close":
      await socket.close();
      postMessage({ type: "closed" });
  }
};

onunhandledrejection = (event) => postMessage({ type: "error", message: String(event.reason) });
