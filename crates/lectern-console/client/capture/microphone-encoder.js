/** @file Encodes a microphone as 10 ms Opus frames at 64 kbit/s. */

import { SAMPLES_PER_MS } from "../audio/timeline.js";
import { readMediaClock } from "./upload-socket.js";

const FRAME_DURATION_MS = 10;
/** More than 100 ms of unanswered audio would be too late to play. */
const MAX_PENDING_COUNT = 10;

export class MicrophoneEncoder {
  #encoder;
  #rtpTimestamp = readMediaClock(SAMPLES_PER_MS);

  /** @param {import("./upload-socket.js").UploadSocket} socket */
  constructor(socket) {
    this.#encoder = new AudioEncoder({
      output: (chunk) => {
        if (socket.hasCapacity(MAX_PENDING_COUNT)) socket.sendChunk(chunk, this.#rtpTimestamp);
        this.#rtpTimestamp += FRAME_DURATION_MS * SAMPLES_PER_MS;
      },
      error: (error) => reportError(error),
    });
  }

  get isClosed() {
    return this.#encoder.state === "closed";
  }

  /** @param {AudioData} audio */
  encode(audio) {
    if (this.#encoder.state === "unconfigured") {
      this.#encoder.configure({
        codec: "opus",
        sampleRate: audio.sampleRate,
        numberOfChannels: audio.numberOfChannels,
        bitrate: 64_000,
        bitrateMode: "constant",
        opus: { frameDuration: FRAME_DURATION_MS * 1000 },
      });
    }
    this.#encoder.encode(audio);
    audio.close();
  }

  close() {
    if (!this.isClosed) this.#encoder.close();
  }
}
