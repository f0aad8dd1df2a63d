/** @file Decodes one speaker's audio and conceals its losses. Runs in the audio worker. */

import { openFrameSocket } from "../media/frame-socket.js";
import { createConcealmentPacket, getSampleCount } from "./opus.js";
import { SAMPLE_RATE, SAMPLES_PER_MS, SourceTimeline } from "./timeline.js";

/** A shorter gap between two frames comes from drift correction, not from loss. */
const MIN_GAP = SAMPLES_PER_MS;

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
  #slot;
  #mixer;
  #socket;
  #timeline = new SourceTimeline();
  /** @type {AudioDecoder | null} */
  #decoder = null;
  /**
   * The positions of the packets inside the decoder.
   * @type {number[]}
   */
  #pendingPositions = [];
  #concealmentPacket = Uint8Array.of(0);

  /**
   * @param {string} grant Starts with the slot index.
   * @param {Mixer} mixer
   */
  constructor(grant, mixer) {
    this.#slot = Number.parseInt(grant);
    this.#mixer = mixer;
    this.#socket = openFrameSocket(grant, "audio", (frame) => this.#playFrame(frame));
  }

  /** @param {number} position Concealment fills the timeline up to here. */
  concealUntil(position) {
    const sampleCount = getSampleCount(this.#concealmentPacket);
    for (const start of this.#timeline.takeConcealmentPositions(position, sampleCount)) {
      this.#decodePacket(this.#concealmentPacket, start);
      this.counts.concealed++;
    }
  }

  close() {
    this.#socket.close();
    if (this.#decoder?.state === "configured") this.#decoder.close();
  }

  /** @param {import("../media/frame-socket.js").Frame} frame */
  #playFrame({ captureTime, rtpTimestamp, data }) {
    const location = this.#mixer.locateFrame(captureTime);
    if (!location) return;
    const position = this.#timeline.findPosition(rtpTimestamp, location.targetPosition, location.renderPosition);
    if (position === null) return;
    this.concealUntil(position - MIN_GAP);
    this.#timeline.addFrame(rtpTimestamp, position, getSampleCount(data));
    this.#concealmentPacket = createConcealmentPacket(data);
    this.#decodePacket(data, position);
    this.counts.played++;
    this.bufferMs = (position - location.renderPosition) / SAMPLES_PER_MS;
  }

  /**
   * Decodes a packet, with a new decoder if the previous one failed or was reclaimed.
   * @param {Uint8Array} data
   * @param {number} position
   */
  #decodePacket(data, position) {
    if (this.#decoder?.state !== "configured") {
      this.#pendingPositions = [];
      this.#decoder = new AudioDecoder({ output: (audio) => this.#writeAudio(audio), error: console.warn });
      this.#decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 });
    }
    this.#pendingPositions.push(position);
    const timestamp = (position / SAMPLES_PER_MS) * 1000;
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
  }

  /** @param {AudioData} audio */
  #writeAudio(audio) {
    // The last sample is repeated. It fills the gap when drift correction delays the next frame.
    const samples = new Float32Array(audio.numberOfFrames + 1);
    audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    audio.close();
    samples[samples.length - 1] = samples[samples.length - 2];
    this.peakLevel = samples.reduce((peak, sample) => Math.max(peak, Math.abs(sample)), this.peakLevel);
    const position = this.#pendingPositions.shift() ?? 0;
    if (this.isAudible) this.#mixer.writeSamples(this.#slot, position, samples);
  }
}
