/** @file Two stations on a bus, with a speaker's browser at one and a viewer's browser at the other. */

import { execSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

import { clickButton, stopInspectingWorkers, tapSettled, waitForText } from "../support/browser.js";
import { PHONE, startClassroomStation } from "../support/classroom.js";
import { FILM_FRAME_RATE, playFilm, runSlideShow, writeSharedPage } from "./content.js";

const FULL_SIZE = { width: 1920, height: 1080 };
const WINDOW_SIZE = { width: 1000, height: 600 };

/** Each browser has its own processes, as on separate computers. */
async function launchProfile(profileOptions, extraArguments = []) {
  const browser = await chromium.launch({
    executablePath: execSync("command -v chromium || command -v chromium-browser").toString().trim(),
    ignoreDefaultArgs: ["--mute-audio"],
    args: ["--disable-gpu", "--autoplay-policy=no-user-gesture-required", ...extraArguments],
  });
  const profile = await browser.newContext({ bypassCSP: true, ignoreHTTPSErrors: true, ...profileOptions });
  await profile.addInitScript({ path: fileURLToPath(new URL("probe.js", import.meta.url)) });
  return profile;
}

async function openPage(profile, url) {
  const page = await profile.newPage();
  stopInspectingWorkers(page);
  page.on("pageerror", (error) => console.error(`${url}: ${error.message}`));
  await page.goto(url);
  return page;
}

/** Starts the screen of `scenario`, and returns the page that records its source. */
async function startScreen(speaker, scenario, directory, film) {
  let page = speaker;
  if (scenario === "clip") {
    await speaker.locator("#clip-file").setInputFiles(film.path);
    await speaker.locator("#clip-player").waitFor();
  } else {
    const element =
      scenario === "film"
        ? `<video src="file://${film.path}"></video>`
        : '<canvas width="1920" height="1080"></canvas>';
    page = await openPage(speaker.context(), `file://${writeSharedPage(directory, element)}`);
    await speaker.bringToFront();
    await clickButton(speaker, "Share");
  }
  await waitForText(speaker, "#floor-detail", "You are the presenter");
  await page.evaluate(scenario === "slides" ? runSlideShow : playFilm, FILM_FRAME_RATE);
  return page;
}

/** Puts the sources of `scenario` on air. `deviceFiles` and `film` are from `content.js`. */
export async function startSeminar(network, { scenario, page: pageName }, deviceFiles, film) {
  const isTabShared = scenario === "slides" || scenario === "film";
  const speakerStation = await network.startStation("Namur");
  const viewerStation = await (pageName === "student"
    ? startClassroomStation(network, "Mons")
    : network.startStation("Mons"));
  const profiles = await Promise.all([
    // A shared tab has the size of its window.
    launchProfile({ viewport: isTabShared ? FULL_SIZE : WINDOW_SIZE, permissions: ["microphone", "camera"] }, [
      "--use-fake-device-for-media-stream",
      `--use-file-for-fake-audio-capture=${deviceFiles.microphone}`,
      `--use-file-for-fake-video-capture=${deviceFiles.camera}`,
      "--auto-select-tab-capture-source-by-title=Shared",
    ]),
    launchProfile(pageName === "student" ? PHONE : { viewport: WINDOW_SIZE }),
  ]);
  const speaker = await openPage(profiles[0], speakerStation.url);
  const viewer = await openPage(profiles[1], viewerStation.classroomUrl ?? viewerStation.url);
  await clickButton(speaker, "Request floor");
  if (pageName === "student") await tapSettled(viewer.locator("#sound:not([inert])"));
  if (scenario !== "stall") await clickButton(speaker, "Camera");
  await waitForText(speaker, "#floor-phase", /^On air/);
  // A hidden console does not decode its own echo, for which a speaker has a computer of its own.
  await speaker.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  const hasScreen = isTabShared || scenario === "clip";
  const screenPage = hasScreen ? await startScreen(speaker, scenario, network.directory, film) : null;
  const close = () => Promise.all(profiles.map((profile) => profile.browser().close()));
  return { speaker, viewer, screenPage, viewerStation, close };
}

/** Stops `station` for each of `durationsMs` in turn until `endTime`, and returns when. */
export async function stallRepeatedly(station, durationsMs, endTime) {
  const stalls = [];
  while (Date.now() < endTime - 1000) {
    const stall = { time: Date.now(), durationMs: durationsMs[stalls.length % durationsMs.length] };
    station.process.kill("SIGSTOP");
    await sleep(stall.durationMs);
    station.process.kill("SIGCONT");
    stalls.push(stall);
    await sleep(1003);
  }
  return stalls;
}
