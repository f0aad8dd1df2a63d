/**
 * @file Posts the samples of a microphone, a clip or a tab to the page in mono blocks of 10 ms at 48 kHz.
 *
 * Web Audio's own mix cancels stereo in opposite phase, and keeps only the first of 3, 5, 7 or 8 channels.
 */

const BLOCK_LENGTH = 480;
/** The energies are averaged over about 0.3 s, in quanta of 128 samples. */
const ENERGY_DECAY = 0.99;
/** The right channel is inverted once the sum of left and right is 10 dB under their difference. */
const INVERSION_RATIO = 0.1;
const [CENTER_INDEX, SUBWOOFER_INDEX] = [2, 3];
const SURROUND_GAIN = 0.35;

class MicrophoneProcessor extends AudioWorkletProcessor {
  #block = new Float32Array(BLOCK_LENGTH);
  #sampleCount = 0;
  #sumEnergy = 0;
  #differenceEnergy = 0;
  #isInverted = false;

  /** @param {Float32Array[][]} inputs */
  process([channels]) {
    if (channels.length === 0) return true;
    if (channels.length > 1) this.#updatePolarity(channels[0], channels[1]);
    for (let index = 0; index < channels[0].length; index++) {
      let sample = 0;
      for (let channelIndex = 0; channelIndex < channels.length; channelIndex++) {
        sample += this.#getGain(channelIndex, channels.length) * channels[channelIndex][index];
      }
      this.#block[this.#sampleCount++ % BLOCK_LENGTH] = sample;
      if (this.#sampleCount % BLOCK_LENGTH === 0) this.port.postMessage(this.#block);
    }
    return true;
  }

  /**
   * @param {number} channelIndex
   * @param {number} channelCount
   */
  #getGain(channelIndex, channelCount) {
    if (channelCount === 1 || channelIndex === CENTER_INDEX) return 1;
    if (channelIndex < CENTER_INDEX) return channelIndex === 1 && this.#isInverted ? -0.5 : 0.5;
    return channelIndex === SUBWOOFER_INDEX && channelCount >= 6 ? 0 : SURROUND_GAIN;
  }

  /**
   * @param {Float32Array} left
   * @param {Float32Array} right
   */
  #updatePolarity(left, right) {
    this.#sumEnergy *= ENERGY_DECAY;
    this.#differenceEnergy *= ENERGY_DECAY;
    for (let index = 0; index < left.length; index++) {
      this.#sumEnergy += (left[index] + right[index]) ** 2;
      this.#differenceEnergy += (left[index] - right[index]) ** 2;
    }
    this.#isInverted = this.#sumEnergy < (this.#isInverted ? 1 : INVERSION_RATIO) * this.#differenceEnergy;
  }
}

registerProcessor("microphone", MicrophoneProcessor);
