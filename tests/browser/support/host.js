/** @file The cores and the priority that the tests may use. */

import { readFileSync } from "node:fs";

import { CORE_COUNT } from "./runner.js";

/** A small host gets smaller pictures, because it runs the browsers and stations that in service have a computer each. */
export const IS_SMALL_HOST = CORE_COUNT < 8;

/** Returns the indices of the cores on which this process may run. */
export function listAllowedCores() {
  const ranges = /Cpus_allowed_list:\s*(.*)/.exec(readFileSync("/proc/self/status", "utf8"))[1].split(",");
  return ranges.flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
}

/**
 * Precedes a real-time command, so that browsers on the same cores do not delay it. Linux divides the CPU between
 * sessions first, and each browser has its own. Ctrl-C does not reach a new session, so the command dies with its parent.
 */
export const PRIORITY_WRAPPER = [
  ...["setpriv", "--pdeathsig=KILL", "setsid"],
  ...(process.getuid() === 0 ? ["nice", "-n", "-10"] : []),
];
