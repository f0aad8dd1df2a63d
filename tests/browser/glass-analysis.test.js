/** @file The analysis of the benchmark in `glass/` finds known delays and losses. */

import assert from "node:assert/strict";
import { it } from "node:test";

import { BANDS } from "./glass/content.js";
import { summarizePictures } from "./glass/picture-analysis.js";
import { traceSound } from "./glass/sound-analysis.js";

const SAMPLES_PER_MS = 48;

it("finds the delay of each block of sound, and counts a repeated block as lost", () => {
  let seed = 1;
  const drawSample = () => ((seed = (seed * 48_271) % 2_147_483_647) % 20_001) - 10_000;
  const source = Int16Array.from({ length: 2000 * SAMPLES_PER_MS }, drawSample);
  const output = new Int16Array(3000 * SAMPLES_PER_MS);
  const copySound = (startMs, endMs, delayMs) =>
    output.set(source.subarray(startMs * SAMPLES_PER_MS, endMs * SAMPLES_PER_MS), (startMs + delayMs) * SAMPLES_PER_MS);
  copySound(0, 1000, 425);
  // Concealment repeats earlier sound in place of the blocks from 500 to 550 ms.
  copySound(450, 500, 475);
  copySound(1000, 2000, 470);
  const getTime = (position) => position / SAMPLES_PER_MS;
  for (const band of Object.values(BANDS)) {
    const blocks = traceSound({ samples: source, getTime }, { samples: output, getTime }, band, {
      startTime: 100,
      endTime: 1900,
    });
    const getExpectedDelay = ({ time }) => (time >= 1000 ? 470 : time >= 500 && time < 550 ? null : 425);
    assert.equal(blocks.length, 180);
    assert.deepEqual(
      blocks.map(({ delayMs }) => delayMs && Math.round(delayMs)),
      blocks.map(getExpectedDelay),
    );
  }
});

it("counts a freeze in the delay of the pictures that were never drawn", () => {
  const sources = Array.from({ length: 100 }, (_, code) => ({ code, time: 40 * code }));
  const createDraw = ({ code, time }) => ({
    code,
    time: time + 450,
    arrivalTime: time + 350,
    decodeTime: time + 360,
    ageMs: 320,
  });
  const draws = sources.filter(({ code }) => code < 50 || code >= 60).map(createDraw);
  const summary = summarizePictures(sources, draws, { startTime: 0, endTime: 4000 });
  assert.deepEqual(
    [summary.delay_ms, summary.delay_with_freezes_ms, summary.undrawn_percent],
    [[450, 450], [450, 810], 10],
  );
});
