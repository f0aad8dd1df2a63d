/** @file Matches the pictures that a page drew with those of their source, by barcode. */

/** No picture takes longer, and a camera's barcodes repeat only after that. */
const MAX_DELAY_MS = 5000;

/** Returns the value that `fraction` of `values` do not exceed. */
export const getPercentile = (values, fraction) =>
  values.toSorted((first, second) => first - second)[Math.ceil(fraction * values.length) - 1];

/** Returns the median and the 99th percentile, rounded. */
export const summarizeValues = (values) => [0.5, 0.99].map((fraction) => Math.round(getPercentile(values, fraction)));

/**
 * @param {{time: number, code: number}[]} sources
 * @param {{time: number, code: number, arrivalTime: number, decodeTime: number, ageMs: number}[]} draws
 */
export function summarizePictures(sources, draws, { startTime, endTime }) {
  const firstDraws = new Map();
  for (const draw of draws) {
    const source = sources.findLast(({ time, code }) => code === draw.code && time < draw.arrivalTime);
    // A later picture with the same barcode only refines the first.
    if (source && draw.time - source.time < MAX_DELAY_MS && !firstDraws.has(source)) firstDraws.set(source, draw);
  }
  const measured = sources.filter(({ time }) => time >= startTime && time < endTime);
  const pairs = measured.filter((source) => firstDraws.has(source)).map((source) => [source, firstDraws.get(source)]);
  const summarizeStage = (getDuration) => summarizeValues(pairs.map((pair) => getDuration(...pair)));
  const measureWait = (source) =>
    (firstDraws.get(sources.find((other) => other.time >= source.time && firstDraws.has(other)))?.time ?? Infinity) -
    source.time;
  return {
    delay_ms: summarizeStage((source, draw) => draw.time - source.time),
    // Until that picture or a newer one is drawn.
    delay_with_freezes_ms: summarizeValues(measured.map(measureWait)),
    undrawn_percent: Number((100 - (100 * pairs.length) / measured.length).toFixed(2)),
    stages_ms: {
      // It includes the way from the receiving station to its page, which the two clocks do not tell apart.
      capture_and_upload: summarizeStage((source, draw) => draw.arrivalTime - draw.ageMs - source.time),
      between_stations: summarizeStage((_, draw) => draw.ageMs),
      decode: summarizeStage((_, draw) => draw.decodeTime - draw.arrivalTime),
      wait_and_draw: summarizeStage((_, draw) => draw.time - draw.decodeTime),
    },
  };
}
