/** @file Decodes one speaker's audio and conceals its losses. Runs in the audio worker. */

import { createConcealmentPacket, getSampleCount } from "./opus.js";
import { resampleFrame } from "./resample.js";
import { SAMPLE_RATE, SAMPLES_PER_MS, SourceTimeline } from "./timeline.js";

/** @import { Span } from "./timeline.js" */

/**
 * @typedef {object} Mixer
 * @property {(captureTime: number) => {targetPosition: number, renderPosition: number} | null} locateFrame
 *   Returns null while the output is not running.
 * @property {(slot: number, position: number, samples: Float32Array<ArrayBuffer>) => void} writeSamples
 */

export class SourcePlayer {
  /** Whether the samples go to the mixer, or are only measured. */
  isAudible = false;
  /** The largest magnitude of a sample since this field was reset. */
  peakLevel = 0;
  counts = { played: 0, concealed: 0 };
  /** The time that the newest frame spent in the console before rendering. */
  bufferMs = 0;
  grant;
  #mixer;
  #timeline = new SourceTimeline();
  /** @type {AudioDecoder | null} */
  #decoder = null;
  /**
   * The spans of the packets inside the decoder.
   * @type {Span[]}
   */
  #pendingSpans = [];
  #lastSample = 0;
  #concealmentPacket = Uint8Array.of(0);

  /**
   * @param {string} grant Starts with the slot index.
   * @param {Mixer} mixer
   */
  constructor(grant, mixer) {
    this.grant = grant;
    this.#mixer = mixer;
  }

  /** @param {number} position Concealment fills the timeline up to here. */
  concealUntil(position) {
    const sampleCount = getSampleCount(this.#concealmentPacket);
    for (const start of this.#timeline.takeConcealmentPositions(position, sampleCount)) {
      this.#decodePacket(this.#concealmentPacket, { position: start, length: sampleCount });
      this.counts.concealed++;
    }
  }

  close() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
  }

  /** @param {import("../media/frame-socket.js").Frame} frame */
  playFrame({ captureTime, rtpTimestamp, data }) {
    const location = this.#mixer.locateFrame(captureTime);
    if (!location) return;
    const frame = { rtpTimestamp, sampleCount: getSampleCount(data), captureTime: captureTime * SAMPLES_PER_MS };
    const span = this.#timeline.scheduleFrame(frame, location.targetPosition, location.renderPosition);
    if (!span) return;
    this.concealUntil(span.position);
    this.#timeline.addSpan(span);
    this.#concealmentPacket = createConcealmentPacket(data);
    this.#decodePacket(data, span);
    this.counts.played++;
    this.bufferMs = (span.position - location.renderPosition) / SAMPLES_PER_MS;
  }

  /**
   * Decodes a packet, with a new decoder if the previous one failed or was reclaimed.
   * @param {Uint8Array} data
   * @param {Span} span
   */
  #decodePacket(data, span) {
    if (this.#decoder?.state !== "configured") {
      this.#pendingSpans = [];
      this.#decoder = new AudioDecoder({ output: (audio) => this.#writeAudio(audio), error: console.warn });
      this.#decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 });
    }
    this.#pendingSpans.push(span);
    const timestamp = (span.position / SAMPLES_PER_MS) * 1000;
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
  }

  /** @param {AudioData} audio */
  #writeAudio(audio) {
    const decoded = new Float32Array(audio.numberOfFrames);
    audio.copyTo(decoded, { planeIndex: 0, format: "f32-planar" });
    audio.close();
    const span = this.#pendingSpans.shift();
    if (!span || decoded.length === 0) return;
    const samples = resampleFrame(decoded, span.length, this.#lastSample);
    this.#lastSample = decoded[decoded.length - 1];
    this.peakLevel = samples.reduce((peak, sample) => Math.max(peak, Math.abs(sample)), this.peakLevel);
    if (this.isAudible) this.#mixer.writeSamples(Number.parseInt(this.grant), span.position, samples);
  }
}
