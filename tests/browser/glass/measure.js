/**
 * @file Measures the delay and the loss from a speaker's browser to a viewer's browser at another station.
 *
 * It prints one line of JSON, in which a pair is a median and a 99th percentile. `LECTERN` names another binary.
 * docs/performance.md describes the options.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Network } from "../support/network.js";
import { BANDS, FILM_FRAME_RATE, writeDeviceFiles, writeFilm } from "./content.js";
import { getPercentile, summarizePictures, summarizeValues } from "./picture-analysis.js";
import { stallRepeatedly, startSeminar } from "./seminar.js";
import { BLOCK_MS, interpolateTimes, traceSound } from "./sound-analysis.js";

const CHOICES = { scenario: ["camera", "slides", "film", "clip", "stall"], page: ["console", "student"] };
const WARM_UP_MS = 6000;
/** The last measured picture has been drawn by then. */
const DRAIN_MS = 2000;
const STALL_DURATIONS_MS = [20, 40, 60, 80, 100, 120];

function parseOptions() {
  const defaults = {
    scenario: "camera",
    page: "console",
    profile: "rain",
    seed: "1",
    "duration-s": "60",
    "camera-file": "",
    "film-file": "",
  };
  const entries = Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }]);
  const { values } = parseArgs({ options: Object.fromEntries(entries) });
  for (const [name, choices] of Object.entries(CHOICES)) {
    if (!choices.includes(values[name]))
      throw new Error(`--${name} is ${values[name]}, but must be one of ${choices.join(", ")}`);
  }
  if (!(Number(values["duration-s"]) >= 10))
    throw new Error(`--duration-s is ${values["duration-s"]}, but must be at least 10`);
  return values;
}

const getMinimum = (values) => Math.min(...values);
const getMedian = (values) => getPercentile(values, 0.5);
const readRecords = async (page) => JSON.parse(await page.evaluate(() => JSON.stringify(window.records)));

async function readSound(page, name, selectOrigin) {
  const text = await page.evaluate((soundName) => JSON.stringify(window.exportSound(soundName)), name);
  const { times, blockLength, base64Blocks } = JSON.parse(text);
  const bytes = Buffer.concat(base64Blocks.map((block) => Buffer.from(block, "base64")));
  const marks = times.map((time, index) => ({ time, position: index * blockLength }));
  return { samples: new Int16Array(new Uint8Array(bytes).buffer), getTime: interpolateTimes(marks, selectOrigin) };
}

function summarizeSound(blocks) {
  const delays = blocks.map(({ delayMs }) => delayMs).filter((delayMs) => delayMs !== null);
  return {
    delay_ms: summarizeValues(delays),
    lost_percent: Number((100 - (100 * delays.length) / blocks.length).toFixed(2)),
  };
}

/** Returns the median milliseconds of sound that a stall of each duration cost. */
function summarizeStalls(stalls, blocks) {
  const isLostAt =
    (stall) =>
    ({ time, delayMs }) =>
      delayMs === null && Math.abs(time + 300 - stall.time) < 500;
  const measureLoss = (stall) => BLOCK_MS * blocks.filter(isLostAt(stall)).length;
  const listLosses = (durationMs) => stalls.filter((stall) => stall.durationMs === durationMs).map(measureLoss);
  return Object.fromEntries(STALL_DURATIONS_MS.map((durationMs) => [durationMs, getMedian(listLosses(durationMs))]));
}

async function analyzeSeminar({ speaker, viewer, screenPage }, film, stalls, period) {
  // The page may read a microphone's block late, but never early.
  const [microphone, output] = [
    await readSound(speaker, "microphone", getMinimum),
    await readSound(viewer, "output", getMedian),
  ];
  const voiceBlocks = traceSound(microphone, output, BANDS.voice, period);
  const result = { voice: summarizeSound(voiceBlocks) };
  if (stalls) return { ...result, lost_ms_by_stall_ms: summarizeStalls(stalls, voiceBlocks) };
  const [{ videoSource }, { videoDraws, screenDraws }] = await Promise.all([speaker, viewer].map(readRecords));
  const clockOffset = getMinimum(videoSource.map(({ time, timestampMs }) => time - timestampMs));
  const cameraPictures = videoSource.map(({ code, timestampMs }) => ({ code, time: timestampMs + clockOffset }));
  result.camera = summarizePictures(cameraPictures, videoDraws, period);
  if (!screenPage) return result;
  const { screenSource } = await readRecords(screenPage);
  result.screen = summarizePictures(screenSource, screenDraws, period);
  if (!film) return result;
  const marks = screenSource.map(({ code, time }) => ({ time, position: (48_000 * code) / FILM_FRAME_RATE }));
  const filmSound = { samples: film.samples, getTime: interpolateTimes(marks, getMedian) };
  return { ...result, film_sound: summarizeSound(traceSound(filmSound, output, BANDS.film, period)) };
}

const options = parseOptions();
const durationMs = 1000 * Number(options["duration-s"]);
const network = await Network.start(options.profile, { seed: options.seed, "station-count": 2 });
const deviceFiles = writeDeviceFiles(network.directory, options["camera-file"]);
const filmDurationS = (WARM_UP_MS + durationMs + 2 * DRAIN_MS) / 1000;
const film =
  ["film", "clip"].includes(options.scenario) && writeFilm(network.directory, options["film-file"], filmDurationS);
const seminar = await startSeminar(network, options, deviceFiles, film);
await sleep(WARM_UP_MS);
const period = { startTime: Date.now(), endTime: Date.now() + durationMs };
const stalls =
  options.scenario === "stall" && (await stallRepeatedly(seminar.viewerStation, STALL_DURATIONS_MS, period.endTime));
await sleep(period.endTime + DRAIN_MS - Date.now());
const result = await analyzeSeminar(seminar, film, stalls, period);
await seminar.close();
network.stop();
const { scenario, page, profile, seed } = options;
console.log(JSON.stringify({ scenario, page, profile, seed: Number(seed), ...result }));
