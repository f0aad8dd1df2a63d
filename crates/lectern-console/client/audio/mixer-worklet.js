/**
 * @file Mixes the slots on the audio thread. Samples are written at absolute output positions, so
 * late audio is dropped and can never queue.
 */

const SLOT_COUNT = 4;
/** Holds the longest burst, the longest Opus packet and the console's buffer. */
const RING_LENGTH = 32_768;
/** Samples that do not continue the previous ones are faded in over this many samples. */
const CROSSFADE_LENGTH = 120;
/** Louder samples are compressed, so that simultaneous speakers do not clip. */
const LIMITER_THRESHOLD = 0.8;

/** @param {number} sample */
function limitSample(sample) {
  const excess = Math.abs(sample) - LIMITER_THRESHOLD;
  const headroom = 1 - LIMITER_THRESHOLD;
  return excess <= 0 ? sample : Math.sign(sample) * (LIMITER_THRESHOLD + headroom * Math.tanh(excess / headroom));
}

class MixerProcessor extends AudioWorkletProcessor {
  #rings = Array.from({ length: SLOT_COUNT }, () => new Float32Array(RING_LENGTH));
  #renderPosition = 0;
  /** The end of the samples that were last written, by slot. */
  #endPositions = new Array(SLOT_COUNT).fill(0);
  /** @type {MessagePort | null} */
  #workerPort = null;

  constructor() {
    super();
    this.port.onmessage = (/** @type {MessageEvent<MessagePort>} */ { data: port }) => {
      port.onmessage = (event) => this.#writeSamples(event.data);
      this.#workerPort = port;
    };
  }

  /** @param {{slot: number, position: number, samples: Float32Array}} chunk */
  #writeSamples({ slot, position, samples }) {
    const end = Math.min(position + samples.length, this.#renderPosition + RING_LENGTH);
    const start = Math.max(position, this.#renderPosition);
    const fadeLength = start === this.#endPositions[slot] ? 1 : CROSSFADE_LENGTH;
    const ring = this.#rings[slot];
    for (let index = start; index < end; index++) {
      const weight = Math.min(1, (index - start + 1) / fadeLength);
      ring[index % RING_LENGTH] += weight * (samples[index - position] - ring[index % RING_LENGTH]);
    }
    // After the playout delay has shrunk, older samples lie beyond these, and must not follow them.
    for (let index = Math.max(start, end); index < this.#endPositions[slot]; index++) ring[index % RING_LENGTH] = 0;
    this.#endPositions[slot] = end;
  }

  /**
   * @param {Float32Array[][]} _inputs
   * @param {Float32Array[][]} outputs
   */
  process(_inputs, [[output]]) {
    for (let index = 0; index < output.length; index++) {
      const ringIndex = this.#renderPosition++ % RING_LENGTH;
      let sum = 0;
      for (const ring of this.#rings) {
        sum += ring[ringIndex];
        ring[ringIndex] = 0;
      }
      output[index] = limitSample(sum);
    }
    this.#workerPort?.postMessage(this.#renderPosition);
    return true;
  }
}

registerProcessor("mixer", MixerProcessor);
