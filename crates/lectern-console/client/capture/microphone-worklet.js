/** @file Posts the microphone's samples to the page in blocks of 10 ms at 48 kHz. */

const BLOCK_LENGTH = 480;

class MicrophoneProcessor extends AudioWorkletProcessor {
  #block = new Float32Array(BLOCK_LENGTH);
  #sampleCount = 0;

  /** @param {Float32Array[][]} inputs */
  process([channels]) {
    for (const sample of channels[0] ?? []) {
      this.#block[this.#sampleCount++ % BLOCK_LENGTH] = sample;
      if (this.#sampleCount % BLOCK_LENGTH === 0) this.port.postMessage(this.#block);
    }
    return true;
  }
}

registerProcessor("microphone", MicrophoneProcessor);
