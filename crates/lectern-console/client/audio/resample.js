/** @file Changes the length of a frame without a discontinuity. */

/**
 * Interpolates `samples` to `length` samples that end with the same one.
 * @param {Float32Array<ArrayBuffer>} samples
 * @param {number} length
 * @param {number} previousSample The last sample of the preceding frame.
 */
export function resampleFrame(samples, length, previousSample) {
  if (length === samples.length) return samples;
  return Float32Array.from({ length }, (_, index) => {
    const position = ((index + 1) * samples.length) / length - 1;
    const upperIndex = Math.ceil(position);
    const upper = samples[Math.max(0, upperIndex)];
    return upper + ((samples[upperIndex - 1] ?? previousSample) - upper) * (upperIndex - position);
  });
}
