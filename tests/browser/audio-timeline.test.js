/** @file The console's audio scheduling in virtual time. Units are 48 kHz samples. */

import assert from "node:assert/strict";
import { it } from "node:test";

import { createConcealmentPacket, getSampleCount } from "../../crates/lectern-console/client/audio/opus.js";
import { SourceTimeline } from "../../crates/lectern-console/client/audio/timeline.js";

const FRAME_LENGTH = 480;
const LEAD = 1200;

/** Schedules frames whose timestamps wrap, and returns the largest discontinuity and lateness after the first second. */
function scheduleFrames(frameCount, getTarget) {
  const timeline = new SourceTimeline();
  let previousPosition;
  const result = { maxDiscontinuity: 0, maxLateness: -Infinity };
  for (let index = 0; index < frameCount; index++) {
    const timestamp = ((index - 500) * FRAME_LENGTH) >>> 0;
    const target = Math.round(getTarget(index));
    const position = timeline.findPosition(timestamp, target, target - LEAD);
    timeline.addFrame(timestamp, position, FRAME_LENGTH);
    if (index > 100) {
      result.maxDiscontinuity = Math.max(result.maxDiscontinuity, Math.abs(position - previousPosition - FRAME_LENGTH));
      result.maxLateness = Math.max(result.maxLateness, position - target);
    }
    previousPosition = position;
  }
  return result;
}

for (const driftPpm of [-200, 200]) {
  it(`absorbs ${driftPpm} ppm of drift for two hours, one sample at a time`, () => {
    const { maxDiscontinuity, maxLateness } = scheduleFrames(
      720_000,
      (index) => index * FRAME_LENGTH * (1 + driftPpm / 1e6),
    );
    assert.equal(maxDiscontinuity, 1);
    assert.ok(maxLateness <= 2);
  });
}

it("plays frames that were captured in pairs without gaps", () => {
  assert.ok(scheduleFrames(5000, (index) => (index & ~1) * FRAME_LENGTH).maxDiscontinuity <= 1);
});

it("drops a frame whose deadline has passed", () => {
  assert.equal(new SourceTimeline().findPosition(0, 10_000, 10_200), null);
});

it("conceals each lost frame once, for at most 120 ms", () => {
  const timeline = new SourceTimeline();
  timeline.addFrame(0, 0, FRAME_LENGTH);
  assert.deepEqual([...timeline.takeConcealmentPositions(1000, FRAME_LENGTH)], [480, 960]);
  assert.equal([...timeline.takeConcealmentPositions(48_000, FRAME_LENGTH)].length, 10);
});

it("reads the duration of SILK, hybrid and CELT packets", () => {
  const packets = [[3 << 3], [(13 << 3) | 1], [30 << 3], [(31 << 3) | 3, 0x83]];
  assert.deepEqual(packets.map(getSampleCount), [2880, 1920, 480, 2880]);
  assert.deepEqual(packets.map(createConcealmentPacket).map(getSampleCount), [2880, 960, 480, 960]);
});
