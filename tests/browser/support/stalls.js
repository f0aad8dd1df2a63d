/** @file The rule for timing violations. `tests/support/stalls.rs` defines it, and names the threads of each medium. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { dirname, join } from "node:path";

import { LECTERN_PATH } from "./network.js";
import { reportInvalid } from "./runner.js";

/** The time from a frame's capture to its playout, in which a stall delays it. */
const TRANSIT_TIME_MS = 500;

const monitor = spawn(join(dirname(LECTERN_PATH), "examples/stall_monitor"), { stdio: ["pipe", "pipe", "inherit"] });
for (const handle of [monitor, monitor.stdin, monitor.stdout]) handle.unref();

/**
 * Asserts that the frames of `medium` that played from `startTime` to `endTime` have no positive `delayMs`.
 * If the host stalled one thread on their path for that long, the test file is invalid instead.
 */
export async function assertOnTime(medium, delayMs, violation, startTime, endTime = Date.now()) {
  if (delayMs <= 0) return;
  monitor.stdout.ref();
  const times = [delayMs, startTime - TRANSIT_TIME_MS, endTime].map(Math.ceil);
  monitor.stdin.write(`${JSON.stringify([medium, ...times])}\n`);
  const [stallMs, description] = JSON.parse(await once(monitor.stdout, "data"));
  monitor.stdout.unref();
  const text = `${violation}. That takes a stall of ${Math.ceil(delayMs)} ms, and ${description}`;
  assert.ok(stallMs >= delayMs, text);
  reportInvalid(text);
}
