/** @file What a test file tells the test runner. `lab/lectern-test-runner` defines the messages. */

import { appendFileSync } from "node:fs";
import { availableParallelism } from "node:os";

const MESSAGE_PATH = process.env.LECTERN_TEST_MESSAGE_FILE;

/** The largest number of cores that a test file can reserve. */
export const CORE_COUNT = Number(process.env.LECTERN_TEST_CORE_COUNT ?? availableParallelism());

function sendMessage(message) {
  appendFileSync(MESSAGE_PATH, `${JSON.stringify(message)}\n`);
}

/**
 * Gives this test file `coreCount` cores, or all cores of a smaller host. Call it before any other work: if the runner
 * gave the process fewer, it exits here and is started again with enough.
 */
export function reserveCores(coreCount) {
  if (!MESSAGE_PATH) return;
  sendMessage({ core_count: coreCount });
  if (availableParallelism() < Math.min(coreCount, CORE_COUNT)) process.exit(1);
}

/** Marks this test file as invalid. It continues, and still fails if a later assertion does. */
export function reportInvalid(reason) {
  console.log(`INVALID: ${reason}`);
  if (MESSAGE_PATH) sendMessage({ invalid: reason });
}
