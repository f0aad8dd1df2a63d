/** @file Reads the raw frames of a track, also in browsers that have no `MediaStreamTrackProcessor`. */

import { SAMPLE_RATE } from "../audio/timeline.js";

/** The frames that may wait for the capture worker. Later ones are dropped. */
const MAX_QUEUED_COUNT = 10;
const DEFAULT_FRAME_RATE = 30;
const AUDIO_START_TIMEOUT_MS = 5000;

/**
 * @callback FrameSource
 * @param {MediaStreamTrack} track
 * @param {(frame: AudioData | VideoFrame) => void} onFrame
 * @param {AbortSignal} signal Stops the source.
 * @param {(error: Error) => void} onError
 * @returns {Promise<void>}
 */

/**
 * Returns a port that posts the samples of `track` as mono blocks of 10 ms at 48 kHz.
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal Stops the samples. The result is null if it does so first.
 * @param {(error: Error) => void} onError
 */
export async function openSamplePort(track, signal, onError) {
  const context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: 0 });
  signal.addEventListener("abort", () => context.close());
  await context.audioWorklet.addModule(new URL("microphone-worklet.js", import.meta.url));
  if (signal.aborted) return null;
  const node = new AudioWorkletNode(context, "microphone", { numberOfOutputs: 0 });
  context.createMediaStreamSource(new MediaStream([track])).connect(node);
  setTimeout(() => {
    if (context.state === "suspended")
      onError(new Error("the browser has no sound device, or blocks sound on this page"));
  }, AUDIO_START_TIMEOUT_MS);
  return node.port;
}

/** @type {FrameSource} */
async function readSamples(track, onFrame, signal, onError) {
  const port = await openSamplePort(track, signal, onError);
  if (!port) return;
  let sampleCount = 0;
  port.onmessage = (/** @type {MessageEvent<Float32Array<ArrayBuffer>>} */ { data }) => {
    const timestamp = Math.round((sampleCount * 1e6) / SAMPLE_RATE);
    sampleCount += data.length;
    const layout = { sampleRate: SAMPLE_RATE, numberOfChannels: 1, numberOfFrames: data.length };
    onFrame(new AudioData({ ...layout, format: "f32-planar", timestamp, data }));
  };
}

/**
 * Samples on a timer, because frame callbacks stop while the tab is hidden behind a shared window.
 * @type {FrameSource}
 */
async function readPictures(track, onFrame, signal) {
  const video = Object.assign(document.createElement("video"), { srcObject: new MediaStream([track]), muted: true });
  await video.play();
  if (signal.aborted) return;
  const timer = setInterval(
    () => onFrame(new VideoFrame(video, { timestamp: Math.round(performance.now() * 1000) })),
    1000 / (track.getSettings().frameRate || DEFAULT_FRAME_RATE),
  );
  signal.addEventListener("abort", () => clearInterval(timer));
}

/**
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal Must be aborted when the track is stopped.
 * @returns {ReadableStream<AudioData | VideoFrame>}
 */
export function readTrack(track, signal) {
  if (typeof MediaStreamTrackProcessor !== "undefined") {
    return new MediaStreamTrackProcessor({ track: /** @type {MediaStreamVideoTrack} */ (track) }).readable;
  }
  const readFrames = track.kind === "audio" ? readSamples : readPictures;
  /** @type {UnderlyingDefaultSource<AudioData | VideoFrame>} */
  const source = {
    start(controller) {
      /** @param {AudioData | VideoFrame} frame */
      const enqueueFrame = (frame) => (controller.desiredSize ? controller.enqueue(frame) : frame.close());
      const failStream = (/** @type {Error} */ error) => controller.error(error);
      readFrames(track, enqueueFrame, signal, failStream).catch(failStream);
    },
  };
  return new ReadableStream(source, { highWaterMark: MAX_QUEUED_COUNT });
}
