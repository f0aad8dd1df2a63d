/** @file A real bus and real stations on a private loopback address. */

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

import { IS_SMALL_HOST, PRIORITY_WRAPPER } from "./host.js";
import { reserveCores } from "./runner.js";

/** The cores for a bus, its stations and their browsers, unless the test file has reserved more. */
const MIN_CORE_COUNT = 4;

export const LECTERN_PATH =
  process.env.LECTERN ?? fileURLToPath(new URL("../../../target/release/lectern", import.meta.url));

export class Network {
  directory = mkdtempSync(join(tmpdir(), "lectern-browser-"));
  host = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
  #keyFile = join(this.directory, "network.key");
  #processes = [];
  #bus;
  #stationCount = 0;

  static async start(profile = "rain", busOptions = {}) {
    reserveCores(MIN_CORE_COUNT);
    const network = new Network();
    process.once("exit", () => network.stop());
    execFileSync(LECTERN_PATH, ["keygen", network.#keyFile]);
    network.#bus = await network.#spawnLectern("bus", {
      profile,
      uplink: `${network.host}:7000`,
      downlink: `${network.host}:7100`,
      "station-count": 8,
      ...busOptions,
    });
    return network;
  }

  /** `wrapper` is a command that runs the station, such as `prlimit`. */
  async startStation(name, options = {}, wrapper = []) {
    const index = this.#stationCount++;
    const station = {
      index,
      url: `http://${this.host}:${9100 + index}`,
      start: async () => {
        station.process = await this.#spawnLectern(
          "station",
          {
            name,
            "key-file": this.#keyFile,
            uplink: `${this.host}:7000`,
            downlink: `${this.host}:${7100 + index}`,
            "uplink-source": `${this.host}:${8100 + index}`,
            console: `${this.host}:${9100 + index}`,
            "state-directory": this.directory,
            "generated-video-size": IS_SMALL_HOST ? "640x360" : null,
            ...options,
          },
          wrapper,
        );
      },
      stop: async (signal = "SIGKILL") => {
        station.process.kill(signal);
        await once(station.process, "exit");
      },
      restart: async (signal) => {
        await station.stop(signal);
        await station.start();
      },
      getState: () => station.sendRequest("GET", "state"),
      sendRequest: async (method, path, body) => {
        const response = await fetch(`${station.url}/api/${path}`, { method, body: JSON.stringify(body) });
        if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
        return response.json();
      },
    };
    await station.start();
    return station;
  }

  /** Applies a `cut` or `fade` to a direction, or a `loss` with a percentage. */
  injectFault(fault, station, durationS, parameter) {
    this.#bus.stdin.write(`${fault} ${station.index} ${durationS} ${parameter}\n`);
  }

  stop() {
    for (const child of this.#processes) child.kill("SIGKILL");
    rmSync(this.directory, { recursive: true, force: true });
  }

  /** Resolves when the process has printed its first line, by which time its sockets are bound. */
  async #spawnLectern(subcommand, options, wrapper = []) {
    const argumentList = Object.entries(options).flatMap(([name, value]) =>
      value === null ? [] : [`--${name}=${value}`],
    );
    const [program, ...programArguments] = [...PRIORITY_WRAPPER, ...wrapper, LECTERN_PATH, subcommand, ...argumentList];
    const child = spawn(program, programArguments);
    this.#processes.push(child);
    let errorOutput = "";
    child.stderr.on("data", (data) => (errorOutput += data));
    await Promise.race([once(child.stdout, "data"), once(child, "close")]);
    if (child.exitCode !== null) throw new Error(`lectern ${subcommand} exited: ${errorOutput}`);
    return child;
  }
}
