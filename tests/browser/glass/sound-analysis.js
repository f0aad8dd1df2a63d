/**
 * @file Finds each 10 ms of a source's noise in a page's output, by correlation.
 *
 * A block that is found has a delay. One that is not was lost, whether it was concealed, skipped or late.
 */

const SAMPLES_PER_MS = 48;
/** The analysis runs on a band's complex envelope at 8 kHz, whose correlation does not depend on the carrier's phase. */
const DECIMATION = 6;
const POINTS_PER_MS = SAMPLES_PER_MS / DECIMATION;
const FILTER_RADIUS = 96;
export const BLOCK_MS = 10;
const BLOCK_LENGTH = BLOCK_MS * POINTS_PER_MS;
/** Unrelated noise reaches this in one of 50,000 blocks. */
const MIN_CORRELATION = 0.6;
/** A player that slews its delay moves by less than this between two blocks. */
const TRACKING_RADIUS = 2;
/** A search of all delays needs a longer window to exclude a chance match. */
const SEARCH_LENGTH = 3 * BLOCK_LENGTH;
const DELAY_RANGE_MS = [250, 1300];

/**
 * @typedef {object} Sound
 * @property {Int16Array} samples At 48 kHz.
 * @property {(position: number) => number} getTime When a sample was captured or played.
 */

/** Returns the complex envelope of `samples` within a band. */
function demodulateBand(samples, { low, high }) {
  const [center, cutoff] = [(high + low) / 2, (high - low) / 2].map((hertz) => (2 * Math.PI * hertz) / 48_000);
  const offsets = Array.from({ length: 2 * FILTER_RADIUS + 1 }, (_, index) => index - FILTER_RADIUS);
  const getWeight = (offset) =>
    (Math.sin(cutoff * offset) / offset || cutoff) * (1 + Math.cos((Math.PI * offset) / FILTER_RADIUS));
  const [real, imaginary] = [Math.cos, Math.sin].map((getCarrier) => {
    const taps = Float32Array.from(offsets, (offset) => getWeight(offset) * getCarrier(center * offset));
    return Float32Array.from({ length: samples.length / DECIMATION }, (_, point) => {
      const start = point * DECIMATION - FILTER_RADIUS;
      let sum = 0;
      if (start < 0 || start + taps.length > samples.length) return sum;
      for (let index = 0; index < taps.length; index++) sum += taps[index] * samples[start + index];
      return sum;
    });
  });
  return { real, imaginary };
}

/** Returns the lag from `minLag` to `maxLag` at which `output` best matches `source` from `start`, or null. */
function findLag(source, output, start, length, minLag, maxLag) {
  let [bestLag, bestCorrelation] = [null, MIN_CORRELATION];
  for (let lag = Math.max(minLag, -start); lag <= Math.min(maxLag, output.real.length - start - length); lag++) {
    let [real, imaginary, sourceEnergy, outputEnergy] = [0, 0, 0, 0];
    for (let index = start; index < start + length; index++) {
      const sourceReal = source.real[index];
      const sourceImaginary = source.imaginary[index];
      const outputReal = output.real[index + lag];
      const outputImaginary = output.imaginary[index + lag];
      real += sourceReal * outputReal + sourceImaginary * outputImaginary;
      imaginary += sourceReal * outputImaginary - sourceImaginary * outputReal;
      sourceEnergy += sourceReal ** 2 + sourceImaginary ** 2;
      outputEnergy += outputReal ** 2 + outputImaginary ** 2;
    }
    const correlation = Math.hypot(real, imaginary) / Math.sqrt(sourceEnergy * outputEnergy);
    if (correlation > bestCorrelation) [bestLag, bestCorrelation] = [lag, correlation];
  }
  return bestLag;
}

/**
 * Returns the capture time of each block of `source` from `startTime` to `endTime`, and its delay, or null if it is lost.
 * @param {Sound} source
 * @param {Sound} output
 */
export function traceSound(source, output, band, { startTime, endTime }) {
  const envelopes = [source, output].map(({ samples }) => demodulateBand(samples, band));
  const blocks = [];
  let [lag, outputPoint] = [null, 0];
  for (let start = 0; start + SEARCH_LENGTH <= envelopes[0].real.length; start += BLOCK_LENGTH) {
    const time = source.getTime(start * DECIMATION);
    if (time < startTime || time >= endTime) continue;
    while (outputPoint < envelopes[1].real.length && output.getTime(outputPoint * DECIMATION) < time)
      outputPoint += POINTS_PER_MS;
    const trackLag = (center) =>
      center === null
        ? null
        : findLag(...envelopes, start, BLOCK_LENGTH, center - TRACKING_RADIUS, center + TRACKING_RADIUS);
    const lagRange = DELAY_RANGE_MS.map((delayMs) => outputPoint - start + delayMs * POINTS_PER_MS);
    const foundLag = trackLag(lag) ?? trackLag(findLag(...envelopes, start, SEARCH_LENGTH, ...lagRange));
    lag = foundLag ?? lag;
    blocks.push({ time, delayMs: foundLag === null ? null : output.getTime((start + foundLag) * DECIMATION) - time });
  }
  return blocks;
}

/**
 * Returns a `getTime` for samples that were timed at intervals, with errors.
 * @param {{position: number, time: number}[]} marks In order.
 * @param {(origins: number[]) => number} selectOrigin Chooses among the times of sample 0 that neighboring marks imply.
 */
export function interpolateTimes(marks, selectOrigin) {
  const NEIGHBOR_COUNT = 10;
  const origins = marks.map(({ position, time }) => time - position / SAMPLES_PER_MS);
  const filtered = origins.map((_, index) =>
    selectOrigin(origins.slice(Math.max(0, index - NEIGHBOR_COUNT), index + NEIGHBOR_COUNT)),
  );
  let index = 0;
  return (position) => {
    while (index > 0 && marks[index].position > position) index--;
    while (marks[index + 1]?.position <= position) index++;
    return filtered[index] + position / SAMPLES_PER_MS;
  };
}
