/**
 * @file A hall of students on a station that has two cores, in a seminar of four speakers.
 *
 * `lectern load` provides the viewers, which watch a film and a camera at their full rates. Two browsers join
 * them and watch the presenter, whose pictures carry the time. The hall's station records, and sends its
 * operator's microphone.
 */

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { clickButton, getMedian, launchBrowser, openConsole, waitUntil } from "./support/browser.js";
import { openFirefoxPage, openStudentPage, startClassroomStation } from "./support/classroom.js";
import { launchFirefox } from "./support/firefox.js";
import { listAllowedCores, PRIORITY_WRAPPER } from "./support/host.js";
import { LECTERN_PATH, Network } from "./support/network.js";
import { CORE_COUNT, reserveCores } from "./support/runner.js";
import { assertOnTime } from "./support/stalls.js";

/**
 * The viewers, the browsers and the other speakers need about ten cores. A smaller host gets a smaller hall,
 * which watches small pictures of the presenter, with generated microphones and without Firefox.
 */
const IS_FULL_SIZE = CORE_COUNT >= 12;
reserveCores(16);
const VIEWER_COUNT = IS_FULL_SIZE ? 500 : 25;
/** Of each of three types: stalled, slow and reconnecting. */
const FAULTY_COUNT = IS_FULL_SIZE ? 20 : 1;
const DURATION_S = 8;
const AUDIO_FRAMES_PER_S = 100;
const MAX_EXTRA_AUDIO_AGE_MS = 20;
const MAX_MEMORY_MIB = 256;
const MAX_SCREEN_AGE_MS = 2000;
/** The playout delay, the sound system's latency and the lip-sync limit. */
const MAX_CAMERA_AGE_MS = 400 + 60 + 90;

const readProcessFile = (station, name) => readFileSync(`/proc/${station.process.pid}/${name}`, "utf8");

function readCpuTimeS(station) {
  const [userTicks, systemTicks] = readProcessFile(station, "stat").split(" ").slice(13, 15).map(Number);
  return (userTicks + systemTicks) / 100;
}

/** Gives `station` two cores. On a large host, all other processes of the test then avoid them. */
function reserveTwoCores(station) {
  const cores = listAllowedCores();
  const setCores = ({ pid }, selected) => execFileSync("taskset", ["-acp", selected.join(), String(pid)]);
  setCores(station.process, cores.slice(-2));
  if (IS_FULL_SIZE) setCores(process, cores.slice(0, -2));
}

describe(`a hall of ${VIEWER_COUNT} students`, () => {
  let network, browsers, hall, single, full, remote, cpuCores, canvases, loadSpan;

  async function runLoad(link, viewerCount, durationS, faultyCount = 0) {
    const options = [`--viewer-count=${viewerCount}`, `--duration-s=${durationS}`, `--faulty-count=${faultyCount}`];
    const certificate = `--certificate-file=${join(network.directory, "classroom-certificate.pem")}`;
    const speaker = `--speaker=${IS_FULL_SIZE ? "Arlon" : "Namur"}`;
    const [program, ...argumentList] = [
      ...PRIORITY_WRAPPER,
      LECTERN_PATH,
      "load",
      link,
      certificate,
      speaker,
      ...options,
    ];
    return JSON.parse((await promisify(execFile)(program, argumentList)).stdout);
  }

  before(async () => {
    network = await Network.start("clear");
    const inputs = { "audio-input": "generated", "video-input": "generated", "screen-input": "generated" };
    hall = await startClassroomStation(network, "Mons", {
      record: join(network.directory, "recordings"),
      "audio-input": IS_FULL_SIZE ? null : "generated",
    });
    reserveTwoCores(hall);
    const presenterStation = await network.startStation("Namur", { "audio-input": IS_FULL_SIZE ? null : "generated" });
    const filmStation = await network.startStation("Arlon", inputs);
    await filmStation.sendRequest("PUT", "screen", { screen: "motion" });
    await filmStation.sendRequest("POST", "floor", IS_FULL_SIZE ? {} : { media: ["audio"] });
    await (await network.startStation("Dinant", inputs)).sendRequest("POST", "floor", { media: ["audio"] });
    // Pages of one browser share its compositor, and would delay each other.
    const launchers = [launchBrowser, launchBrowser, ...(IS_FULL_SIZE ? [launchBrowser, launchFirefox] : [])];
    browsers = await Promise.all(launchers.map((launch) => launch(network)));
    const [speakerBrowser, chromium, operatorBrowser, firefox] = browsers;
    const presenter = await openConsole(speakerBrowser, presenterStation.url, { width: 800, height: 450 });
    await presenter.evaluate(
      (scale) => {
        window.cameraSettings = { width: 320 * scale, height: 180 * scale };
        Object.assign(window.sharedWindow, { width: 640 * scale, height: 360 * scale });
      },
      IS_FULL_SIZE ? 2 : 1,
    );
    if (IS_FULL_SIZE)
      await clickButton(await openConsole(operatorBrowser, hall.url, { width: 800, height: 450 }), "Request floor");
    else await hall.sendRequest("POST", "floor", {});
    for (const name of ["Camera", "Share"]) await clickButton(presenter, name);
    // Nothing is measured at the presenter's loudspeaker, and playing four speakers takes a quarter of a small host.
    if (!IS_FULL_SIZE) await presenter.evaluate(() => window.suspendAudio());
    await waitUntil("four speakers are heard", async () => {
      const { slots, presenter: name } = await hall.getState();
      const sourceCount = slots.find(({ holder }) => holder === "Namur")?.sources?.length;
      return name === "Namur" && sourceCount === 3 && slots.every(({ sources }) => sources?.includes("audio"));
    });
    const pages = {
      Chromium: await openStudentPage(chromium, hall.classroomUrl),
      ...(firefox && { Firefox: await openFirefoxPage(firefox, hall.classroomUrl) }),
    };

    single = await runLoad(hall.classroomUrl, 1, 3);
    const load = runLoad(hall.classroomUrl, VIEWER_COUNT, DURATION_S, FAULTY_COUNT);
    const startTime = Date.now();
    const countStudents = async () => (await hall.sendRequest("GET", "classroom")).student_count;
    await Promise.race([load, waitUntil("the hall is full", async () => (await countStudents()) >= VIEWER_COUNT)]);
    const loads = Promise.all([load, runLoad(presenterStation.url, 1, DURATION_S)]);
    const startCpuTimeS = readCpuTimeS(hall);
    await sleep(DURATION_S * 1000);
    cpuCores = (readCpuTimeS(hall) - startCpuTimeS) / DURATION_S;
    [full, remote] = await loads;
    loadSpan = [startTime, Date.now()];
    const readSamples = (time) => ({
      screen: window.screenSamples.filter((sample) => sample.time >= time),
      camera: window.videoSamples.filter((sample) => sample.time >= time),
      errors: window.decoderErrors,
    });
    const readCanvas = async ([name, page]) => ({ name, ...(await page.evaluate(readSamples, startTime)) });
    canvases = await Promise.all(Object.entries(pages).map(readCanvas));
  });
  after(async () => {
    network.stop();
    await Promise.all(browsers?.map((browser) => browser.close()) ?? []);
  });

  it("gives every viewer every frame, beside stalled, slow and reconnecting ones", async (context) => {
    context.diagnostic(JSON.stringify(full));
    for (const kind of ["audio", "screen", "video"]) assert.equal(full[kind].missed_frame_count, 0, kind);
    const shortfallMs = 1000 * (0.95 * DURATION_S - full.audio.frame_count / 4 / AUDIO_FRAMES_PER_S);
    await assertOnTime("audio", shortfallMs, `a viewer got ${full.audio.frame_count} audio frames`, ...loadSpan);
    assert.ok(full.screen.frame_count >= DURATION_S && full.video.frame_count >= 15 * DURATION_S);
  });

  it("delivers audio almost as early as to a single viewer, within the memory limit", async (context) => {
    const memoryMib = Number(/VmHWM:\s*(\d+)/.exec(readProcessFile(hall, "status"))[1]) / 1024;
    context.diagnostic(
      `audio age p99 ${full.audio.age_p99_ms} ms, against ${single.audio.age_p99_ms} ms for one viewer`,
    );
    context.diagnostic(`the station used ${cpuCores.toFixed(2)} cores and at most ${Math.round(memoryMib)} MiB`);
    const extraAgeMs = full.audio.age_p99_ms - single.audio.age_p99_ms;
    // A stall reaches the 99th percentile only if it delays 1% of the frames.
    const excessMs = extraAgeMs <= MAX_EXTRA_AUDIO_AGE_MS ? 0 : extraAgeMs + 10 * DURATION_S;
    await assertOnTime("audio", excessMs, `the audio is ${extraAgeMs} ms older`, ...loadSpan);
    assert.ok(memoryMib <= MAX_MEMORY_MIB);
  });

  it(`shows a whole, current screen and camera in Chromium${IS_FULL_SIZE ? " and Firefox" : ""}`, (context) => {
    for (const { name, screen, camera, errors } of canvases) {
      const screenAge = Math.max(...screen.map(({ age }) => age ?? Infinity));
      const cameraAge = getMedian(camera.map(({ time, code }) => time - code));
      context.diagnostic(
        `${name}: oldest screen ${screenAge} ms, ${camera.length} camera frames of median age ${cameraAge} ms`,
      );
      assert.ok(screen.length > 0 && screenAge < MAX_SCREEN_AGE_MS, `the screen is stale in ${name}`);
      assert.ok(!screen.some(({ isMixed }) => isMixed), `the screen is torn in ${name}`);
      assert.ok(camera.length >= 10 * DURATION_S && cameraAge < MAX_CAMERA_AGE_MS, `the camera lags in ${name}`);
      assert.deepEqual(errors, []);
    }
  });

  it("leaves what the station sends and records untouched", async (context) => {
    const { recording, local_drop_count } = await hall.sendRequest("GET", "status");
    const slot = Number.parseInt((await hall.getState()).own.grant);
    const heardCount = remote.audio.frame_counts_by_slot[slot];
    context.diagnostic(`another campus heard ${heardCount} of the hall's ${AUDIO_FRAMES_PER_S * DURATION_S} frames`);
    const shortfallMs = 1000 * (0.995 * DURATION_S - heardCount / AUDIO_FRAMES_PER_S);
    await assertOnTime("audio", shortfallMs, `another campus heard ${heardCount} frames`, ...loadSpan);
    assert.ok(recording.written_bytes > 0);
    assert.deepEqual([recording.dropped_frame_count, local_drop_count], [0, 0]);
  });
});
