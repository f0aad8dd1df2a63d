/**
 * @file Runs the browser test files that the arguments name, or all of them.
 *
 * The tests measure real time, so files run side by side only on disjoint sets of cores. A file named
 * `*-load.test.js` runs alone on all cores.
 */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

import { listAllowedCores } from "./support/host.js";

/** Leaves each file enough idle cores for its full-size pictures. */
const MIN_CORES_PER_FILE = 10;

const failedPaths = [];

/** Runs the files of `queue` in sequence on `cores`, and prints each one's output when it ends. */
async function runQueue(queue, cores) {
  for (let path; (path = queue.shift());) {
    const child = spawn("taskset", ["-c", cores.join(), process.execPath, "--test", "--test-reporter=spec", path]);
    const chunks = [];
    for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => chunks.push(chunk));
    const [exitCode] = await once(child, "close");
    console.log(`${path} on cores ${cores}\n${Buffer.concat(chunks)}`);
    if (exitCode !== 0) failedPaths.push(path);
  }
}

const directory = fileURLToPath(new URL(".", import.meta.url));
const listTestFiles = () =>
  readdirSync(directory)
    .filter((name) => name.endsWith(".test.js"))
    .map((name) => join(directory, name));

const paths = process.argv.length > 2 ? process.argv.slice(2) : listTestFiles();
// Long files usually take longest, so they start first.
paths.sort((first, second) => statSync(second).size - statSync(first).size);
const loadQueue = paths.filter((path) => path.endsWith("-load.test.js"));
const sharedQueue = paths.filter((path) => !loadQueue.includes(path));

const cores = listAllowedCores();
const setCount = Math.max(1, Math.floor(cores.length / MIN_CORES_PER_FILE));
const coreSets = Array.from({ length: setCount }, (_, setIndex) =>
  cores.filter((_, index) => Math.floor((index * setCount) / cores.length) === setIndex),
);
await runQueue(loadQueue, cores);
await Promise.all(coreSets.map((coreSet) => runQueue(sharedQueue, coreSet)));

console.log(`${paths.length - failedPaths.length} of ${paths.length} browser test files passed`);
for (const path of failedPaths) console.error(`FAILED: ${path}`);
process.exitCode = failedPaths.length > 0 ? 1 : 0;
