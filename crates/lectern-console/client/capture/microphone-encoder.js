/** @file Encodes a microphone as 10 ms Opus frames at the rate that the slot allows. */

import { SAMPLES_PER_MS } from "../audio/timeline.js";
import { readMediaClock } from "./upload-socket.js";

const FRAME_DURATION_MS = 10;
/** More than 100 ms of unanswered audio would be too late to play. */
const MAX_PENDING_COUNT = 10;

export class MicrophoneEncoder {
  #encoder;
  #rateKbps;
  #configuredKbps = 0;
  #rtpTimestamp = readMediaClock(SAMPLES_PER_MS);

  /**
   * @param {import("./upload-socket.js").UploadSocket} socket
   * @param {number} rateKbps
   */
  constructor(socket, rateKbps) {
    this.#rateKbps = rateKbps;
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

  /**
   * Reconfigures the encoder for `rateKbps` at the next samples.
   * @param {number} rateKbps
   */
  setRate(rateKbps) {
    this.#rateKbps = rateKbps;
  }

  /** @param {AudioData} audio */
  encode(audio) {
    if (this.#configuredKbps !== this.#rateKbps) {
      this.#configuredKbps = this.#rateKbps;
      this.#encoder.configure({
        codec: "opus",
        sampleRate: audio.sampleRate,
        numberOfChannels: audio.numberOfChannels,
        bitrate: this.#rateKbps * 1000,
        bitrateMode: "constant",
        // At this rate Opus never uses its speech mode, for which it would otherwise look 4 ms further ahead.
        opus: /** @type {OpusEncoderConfig} */ ({ frameDuration: FRAME_DURATION_MS * 1000, application: "lowdelay" }),
      });
    }
    this.#encoder.encode(audio);
    audio.close();
  }

  close() {
    if (!this.isClosed) this.#encoder.close();
  }
}
