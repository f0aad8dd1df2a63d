/** @file The console's audio scheduling in virtual time. Units are 48 kHz samples. */

import assert from "node:assert/strict";
import { it } from "node:test";

import { createConcealmentPacket, getSampleCount } from "../../crates/lectern-console/client/audio/opus.js";
import { resampleFrame } from "../../crates/lectern-console/client/audio/resample.js";
import { SourceTimeline } from "../../crates/lectern-console/client/audio/timeline.js";

const FRAME_LENGTH = 480;
const SAMPLES_PER_MS = 48;
const CONCEALMENT_LEAD = 12 * SAMPLES_PER_MS;

/**
 * Plays frames that arrive `leadMs` before their deadlines, and whose timestamps wrap.
 * The result covers the frames from `firstIndex` on. Lateness is counted from a frame's deadline.
 */
function playFrames(frameCount, getTarget, { leadMs = 25, firstIndex = 100, getTimestampError = () => 0 } = {}) {
  const timeline = new SourceTimeline();
  const result = { gapCount: 0, concealedCount: 0, maxLatenessMs: -Infinity, minLatenessMs: Infinity, maxSlew: 0 };
  let endPosition;
  for (let index = 0; index < frameCount; index++) {
    const rtpTimestamp = ((index - 500) * FRAME_LENGTH + getTimestampError(index)) >>> 0;
    const target = Math.round(getTarget(index));
    const renderPosition = target - leadMs * SAMPLES_PER_MS;
    const concealed = [...timeline.takeConcealmentPositions(renderPosition + CONCEALMENT_LEAD, FRAME_LENGTH)];
    const frame = { rtpTimestamp, sampleCount: FRAME_LENGTH, captureTime: target };
    const span = timeline.scheduleFrame(frame, target, renderPosition);
    timeline.addSpan(span);
    if (index >= firstIndex) {
      const latenessMs = (span.position - target) / SAMPLES_PER_MS;
      result.gapCount += Number(span.position !== endPosition);
      result.concealedCount += concealed.length;
      result.maxLatenessMs = Math.max(result.maxLatenessMs, latenessMs);
      result.minLatenessMs = Math.min(result.minLatenessMs, latenessMs);
      result.maxSlew = Math.max(result.maxSlew, Math.abs(span.length - FRAME_LENGTH));
    }
    endPosition = span.position + span.length;
  }
  return result;
}

/** Returns the deadlines of a source that sends the frames of each block of `blockMs` at once. */
const createBursts = (blockMs) => (index) => Math.floor(((index + 1) * 10) / blockMs) * blockMs * SAMPLES_PER_MS;

function assertContinuous({ gapCount, concealedCount }) {
  assert.deepEqual({ gapCount, concealedCount }, { gapCount: 0, concealedCount: 0 });
}

for (const driftPpm of [-200, 200]) {
  it(`absorbs ${driftPpm} ppm of drift for two hours, one sample at a time`, () => {
    const result = playFrames(720_000, (index) => index * FRAME_LENGTH * (1 + driftPpm / 1e6));
    assertContinuous(result);
    assert.equal(result.maxSlew, 1);
    assert.ok(result.maxLatenessMs <= 2 / SAMPLES_PER_MS, `${result.maxLatenessMs} ms late`);
  });
}

for (const blockMs of [20, 1024 / 44.1, 1024 / 16, 4096 / 44.1, 1024 / 8, 250]) {
  it(`plays bursts of ${blockMs.toFixed(0)} ms without a gap, and starts each by its deadline`, () => {
    const result = playFrames(6000, createBursts(blockMs));
    assertContinuous(result);
    assert.ok(result.minLatenessMs <= 1 && result.maxLatenessMs <= blockMs + 1, JSON.stringify(result));
  });
}

it("plays a whole burst by its deadline if it arrives early enough", () => {
  const result = playFrames(2000, createBursts(1024 / 44.1), { leadMs: 85, firstIndex: 500 });
  assertContinuous(result);
  assert.ok(result.maxLatenessMs <= 1.5, JSON.stringify(result));
});

for (const [description, getTimestampError] of [
  ["jitter", (index) => (index * 7919) % 701],
  ["have the rate 44.1 kHz", (index) => -39 * index],
  ["restart", (index) => (index < 300 ? 0 : -123_457)],
]) {
  it(`plays without a gap if the timestamps ${description}`, () => {
    assertContinuous(playFrames(1000, (index) => index * FRAME_LENGTH, { getTimestampError }));
  });
}

for (const stallMs of [15, 100, 800]) {
  for (const isCaughtUp of [false, true]) {
    it(`is in sync again 3 s after a stall of ${stallMs} ms that is ${isCaughtUp ? "" : "not "}caught up`, () => {
      const stall = stallMs * SAMPLES_PER_MS;
      const getTarget = (index) =>
        index < 200
          ? index * FRAME_LENGTH
          : Math.max(200 * FRAME_LENGTH + stall, index * FRAME_LENGTH + (isCaughtUp ? 0 : stall));
      const result = playFrames(1000, getTarget, { firstIndex: 500 });
      assertContinuous(result);
      assert.ok(result.minLatenessMs > -10 && result.maxLatenessMs < 10, JSON.stringify(result));
      assert.ok(playFrames(1000, getTarget).gapCount <= 4);
    });
  }
}

it("leaves the positions of lost frames to concealment", () => {
  const timeline = new SourceTimeline();
  const scheduleFrame = (time) =>
    timeline.scheduleFrame({ rtpTimestamp: time, sampleCount: FRAME_LENGTH, captureTime: time }, time, time - 1200);
  timeline.addSpan(scheduleFrame(0));
  assert.deepEqual(scheduleFrame(1440), { position: 1440, length: FRAME_LENGTH });
});

it("drops a frame whose deadline has passed", () => {
  const frame = { rtpTimestamp: 0, sampleCount: FRAME_LENGTH, captureTime: 0 };
  assert.equal(new SourceTimeline().scheduleFrame(frame, 10_000, 10_200), null);
});

it("changes the length of frames without a step in the signal", () => {
  const createRamp = (start) => Float32Array.from({ length: FRAME_LENGTH }, (_, index) => start + index);
  const output = [0, ...resampleFrame(createRamp(1), 485, 0), ...resampleFrame(createRamp(481), 475, 480)];
  assert.equal(output.at(-1), 960);
  assert.ok(output.slice(1).every((sample, index) => Math.abs(sample - output[index] - 1) < 0.011));
});

it("conceals each lost frame once, for at most 120 ms", () => {
  const timeline = new SourceTimeline();
  timeline.addSpan({ position: 0, length: FRAME_LENGTH });
  assert.deepEqual([...timeline.takeConcealmentPositions(1000, FRAME_LENGTH)], [480, 960]);
  assert.equal([...timeline.takeConcealmentPositions(48_000, FRAME_LENGTH)].length, 10);
});

it("reads the duration of SILK, hybrid and CELT packets", () => {
  const packets = [[3 << 3], [(13 << 3) | 1], [30 << 3], [(31 << 3) | 3, 0x83]];
  assert.deepEqual(packets.map(getSampleCount), [2880, 1920, 480, 2880]);
  assert.deepEqual(packets.map(createConcealmentPacket).map(getSampleCount), [2880, 960, 480, 960]);
});
