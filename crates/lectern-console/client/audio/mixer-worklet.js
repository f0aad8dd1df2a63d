/**
 * @file Mixes the slots on the audio thread. Samples are written at absolute output positions, so
 * late audio is dropped and can never queue.
 */

const SLOT_COUNT = 4;
/** Holds the longest Opus packet, 120 ms, and the console's buffer. */
const RING_LENGTH = 8192;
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
    for (let index = Math.max(position, this.#renderPosition); index < end; index++) {
      this.#rings[slot][index % RING_LENGTH] = samples[index - position];
    }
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
