/** @file Encodes and uploads one captured source. It keeps running while the tab is hidden. */

import { CameraEncoder } from "./camera-encoder.js";
import { MicrophoneEncoder } from "./microphone-encoder.js";
import { PictureUploader } from "./picture-uploader.js";
import { uploadSound } from "./sound-uploader.js";
import { UploadSocket } from "./upload-socket.js";

/**
 * @typedef {object} Encoder
 * @property {boolean} isClosed
 * @property {(input: any) => void} encode Takes ownership of `input`.
 * @property {() => void} close
 */

/**
 * @typedef {{type: "open", kind: MediaKind, rateKbps: number}
 *   | {type: "heartbeat" | "reconnect"}
 *   | {type: "rate", rateKbps: number}
 *   | {type: "stream", stream: ReadableStream<AudioData | VideoFrame>}
 *   | {type: "picture", picture: VideoFrame}
 *   | {type: "sound", port: MessagePort}
 *   | {type: "close", keepsSource: boolean}} CaptureRequest
 */

/** The station marks a screen as stopped after a second without a heartbeat or a picture. */
const HEARTBEAT_INTERVAL_MS = 200;

/** @type {UploadSocket} */
let socket;
let rateKbps = 0;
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

/**
 * Replaces the connection and the encoder. The station's camera encoder loses less in fades, but its input takes
 * 330 Mbit/s, so the browser encodes the camera if the connection cannot keep up.
 * @param {MediaKind} kind
 * @param {boolean} isRaw
 */
function openSocket(kind, isRaw) {
  const previousSocket = socket;
  /** @type {UploadSocket} */
  const newSocket = new UploadSocket(`${kind}?is_raw=${isRaw}&has_heartbeats=${kind === "screen"}`, {
    onOpen: () => {
      // Closing it earlier would withdraw the source.
      previousSocket?.close();
      // The station measures the connection's delay on it, so it precedes the first picture.
      if (kind === "screen") newSocket.sendHeartbeat();
      postMessage({ type: "opened" });
    },
    onError: (message) => socket === newSocket && postMessage({ type: "error", message }),
    onDisconnect: () => socket === newSocket && postMessage({ type: "disconnected" }),
    onReplaced: () => socket === newSocket && postMessage({ type: "replaced" }),
    onMotion: () => postMessage({ type: "motion" }),
  });
  socket = newSocket;
  encoder?.close();
  encoder = undefined;
  createEncoder = () => {
    const onOverload = () => kind === "video" && openSocket(kind, false);
    if (isRaw) return new PictureUploader(socket, kind, onOverload, () => postMessage({ type: "changed" }));
    return kind === "audio" ? new MicrophoneEncoder(socket, rateKbps) : new CameraEncoder(socket, rateKbps);
  };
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

/** Each heartbeat passes the main thread, which reads the pictures of a clip, and in Firefox those of any screen. */
function requestHeartbeat() {
  setTimeout(() => postMessage({ type: "heartbeat" }), HEARTBEAT_INTERVAL_MS);
}

onmessage = async (/** @type {MessageEvent<CaptureRequest>} */ { data: request }) => {
  switch (request.type) {
    case "open":
      rateKbps = request.rateKbps;
      openSocket(request.kind, request.kind !== "audio");
      if (request.kind === "screen") requestHeartbeat();
      break;
    case "heartbeat":
      socket.sendHeartbeat();
      requestHeartbeat();
      break;
    case "reconnect":
      socket.reconnect();
      break;
    case "rate":
      rateKbps = request.rateKbps;
      if (encoder instanceof CameraEncoder || encoder instanceof MicrophoneEncoder) encoder.setRate(rateKbps);
      break;
    case "stream":
      await encodeStream(request.stream);
      break;
    case "picture":
      currentStream = null;
      getEncoder().encode(request.picture);
      break;
    case "sound":
      uploadSound(request.port, socket);
      break;
    case "close":
      await socket.close(request.keepsSource);
      postMessage({ type: "closed" });
  }
};

onunhandledrejection = (event) => postMessage({ type: "error", message: String(event.reason) });
