/** @file An open bug: a stall of the host makes frames late. `tests/support/known_failure.rs` does the same for the Rust tests. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { dirname, join } from "node:path";

import { LECTERN_PATH } from "./network.js";

/** A stall delays the frames that were captured up to this long before it. */
const LOOK_BACK_MS = 500;

const monitor = spawn(join(dirname(LECTERN_PATH), "examples/stall_monitor"), { stdio: ["pipe", "pipe", "inherit"] });
for (const handle of [monitor, monitor.stdin, monitor.stdout]) handle.unref();

/**
 * Fails with `failure` if `excessMs` is positive, unless the host stalled a core for half that time from `startTime` to `endTime`.
 * It is half, because a frame passes several threads, each of which can stall on its own core.
 */
export async function assertNoExcess(excessMs, failure, startTime, endTime = Date.now()) {
  if (excessMs <= 0) return;
  monitor.stdout.ref();
  monitor.stdin.write(`${Math.floor(startTime - LOOK_BACK_MS)} ${Math.ceil(endTime)}\n`);
  const stalledMs = Number(await once(monitor.stdout, "data"));
  monitor.stdout.unref();
  assert.ok(stalledMs >= excessMs / 2, `${failure}, and the host stalled for ${stalledMs} ms`);
  console.log(`KNOWN FAILURE in a stall of ${stalledMs} ms: ${failure}`);
}
