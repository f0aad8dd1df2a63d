/** @file A clip and a shared tab with their sound, from one browser's console to another's. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  getMedian,
  launchBrowser,
  openConsole,
  readAudioLevels,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { waitForInputToSettle } from "./support/campus.js";
import { IS_SMALL_HOST } from "./support/host.js";
import { Network } from "./support/network.js";
import { assertOnTime } from "./support/stalls.js";

const FRAME_RATE = 25;
const MIN_FRAME_RATE = 24;
const LIP_SYNC_LIMIT_MS = 90;
/** The clip beeps for the first 200 ms of each second, more quietly than the microphone's tone of 0.5. */
const BEEP_LEVEL = 0.2;
const CLIP_SIZE = process.env.LECTERN_CLIP_SIZE ?? (IS_SMALL_HOST ? "352x198" : "1280x720");
const VIEWPORT = { width: 900, height: 500 };

/** Writes a film whose barcodes hold its frame number, counted from 1. */
function writeClip(path) {
  const barcode = "color=s=44x1:r=25,format=gray,geq='255*mod(floor((N+1)/pow(2,X)),2)'";
  const [width, height] = CLIP_SIZE.split("x");
  const graph = [
    `${barcode},scale=${width}:${Math.round(height / 20) * 2}:flags=neighbor,split=3[top][middle][bottom]`,
    `testsrc2=s=${CLIP_SIZE}:r=${FRAME_RATE}[film]`,
    "[film][top]overlay[first];[first][middle]overlay=y=H/2[second];[second][bottom]overlay=y=H-h",
    `aevalsrc='${BEEP_LEVEL}*sin(2*PI*440*t)*lt(mod(t,1),0.2)':s=44100`,
  ];
  const options = "-t 25 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -c:a aac".split(" ");
  execFileSync("ffmpeg", ["-v", "error", "-filter_complex", graph.join(";"), ...options, path]);
}

describe("a film with its sound", () => {
  let network, senderStation, senderBrowser, viewerBrowser, sender, viewer, clipPath;

  const readLevels = (startTime) => readAudioLevels(viewer, "Output", startTime);
  const hasLevel = (levels, min, max) => levels.filter(({ level }) => level > min && level < max).length > 100;

  async function openClip(path) {
    const [chooser] = await Promise.all([sender.waitForEvent("filechooser"), clickButton(sender, "Clip")]);
    await chooser.setFiles(path);
  }

  async function assertFilmPlaysInSync(context) {
    await waitForScreenSample(viewer, Date.now(), ({ code }) => code > 2 * FRAME_RATE && code < 4 * FRAME_RATE);
    const startTime = Date.now();
    await sleep(5000);
    const samples = (await readScreenSamples(viewer, startTime)).filter(
      ({ code }, index, all) => index > 0 && code !== all[index - 1].code,
    );
    const frameRate = (1000 * (samples.length - 1)) / (samples.at(-1).time - samples[0].time);
    const levels = await readLevels(startTime);
    const audibleTimes = levels.filter(({ level }) => level > BEEP_LEVEL / 2).map(({ time }) => time);
    const outputLatency = await viewer.evaluate(() => window.getOutputLatency());
    const offsets = audibleTimes
      .filter((time, index) => time - audibleTimes[index - 1] > 500)
      .map((time) => {
        const sample = samples.findLast((candidate) => candidate.time <= time) ?? samples[0];
        const position = (1000 * (sample.code - 1)) / FRAME_RATE + time + outputLatency - sample.time;
        return Math.round(500 - ((position + 500) % 1000));
      });
    context.diagnostic(`${frameRate.toFixed(1)} frames/s at the canvas; the picture trails by ${offsets} ms`);
    await assertOnTime("video", (5000 * (MIN_FRAME_RATE - frameRate)) / FRAME_RATE, `${frameRate} frames/s`, startTime);
    assert.ok(offsets.length >= 4 && Math.abs(getMedian(offsets)) <= LIP_SYNC_LIMIT_MS);
    assert.ok(!hasLevel(levels, 2 * BEEP_LEVEL, Infinity), "the muted microphone is audible");
  }

  before(async () => {
    network = await Network.start("clear");
    clipPath = join(network.directory, "clip.mp4");
    writeClip(clipPath);
    senderStation = await network.startStation("Namur");
    const viewerStation = await network.startStation("Mons");
    [senderBrowser, viewerBrowser] = await Promise.all([launchBrowser(network, "Cinema"), launchBrowser(network)]);
    const profile = await senderBrowser.newContext({ viewport: VIEWPORT, permissions: ["microphone"] });
    sender = await openConsole(profile, senderStation.url);
    viewer = await openConsole(viewerBrowser, viewerStation.url, VIEWPORT);
  });
  afterEach(() => assert.deepEqual([...sender.errors.splice(0), ...viewer.errors.splice(0)], []));
  after(async () => {
    network.stop();
    await Promise.all([senderBrowser?.close(), viewerBrowser?.close()]);
  });

  it("refuses a file that is no video", async () => {
    const path = join(network.directory, "notes.mp4");
    writeFileSync(path, "notes");
    await openClip(path);
    await waitForText(sender, "#messages", "cannot play notes.mp4");
    assert.equal(sender.errors.splice(0).length, 1);
    await waitForInputToSettle();
    assert.equal((await senderStation.getState()).own.requested_media, null);
  });

  it("plays a clip in sync while the microphone is muted", async (context) => {
    await openClip(clipPath);
    await waitForScreenSample(viewer, 0, ({ code }) => code === 1);
    await clickButton(sender, "Mic");
    await sender.locator("#clip-player").press("Space");
    await assertFilmPlaysInSync(context);
  });

  it("mixes the lecturer's voice with the clip, and stops sharing at its end", async () => {
    await clickButton(sender, "Mic");
    const startTime = Date.now();
    await waitUntil("the sum is audible", async () => hasLevel(await readLevels(startTime), 0.6, Infinity));
    await sender.locator("#clip-player").evaluate((player) => (player.currentTime = player.duration - 1));
    await sender.locator("#clip-player").waitFor({ state: "detached" });
    await waitUntil(
      "the screen is off",
      async () => `${(await senderStation.getState()).own.requested_media}` === "audio",
    );
  });

  it("shares another tab with its sound", async (context) => {
    const pagePath = join(network.directory, "cinema.html");
    const style = "position: fixed; inset: 0; width: 100%; height: 100%; object-fit: fill";
    writeFileSync(pagePath, `<title>Cinema</title><video src="clip.mp4" style="${style}"></video>`);
    const tab = await sender.context().newPage();
    const [width, height] = CLIP_SIZE.split("x").map(Number);
    await tab.setViewportSize({ width, height });
    await tab.goto(`file://${pagePath}`);
    await sender.bringToFront();
    // The probe's stand-in hides the browser's own method.
    await sender.evaluate(() => delete navigator.mediaDevices.getDisplayMedia);
    await clickButton(sender, "Mic");
    await waitUntil(
      "the microphone is off",
      async () => (await senderStation.getState()).own.requested_media.length === 0,
    );
    await clickButton(sender, "Share");
    await waitForScreenSample(viewer, Date.now(), ({ code }) => code === 1);
    await tab.evaluate(() => document.querySelector("video").play());
    await assertFilmPlaysInSync(context);
  });

  it("sends a clip whose stereo is in opposite phase", async () => {
    await sender.evaluate(() => localStorage.setItem("source.audio", "off"));
    const path = join(network.directory, "opposite.mp4");
    // This level exceeds that of the shared tab.
    const graph = "color=s=320x200;aevalsrc='0.8*sin(2*PI*440*t)|-0.8*sin(2*PI*440*t)':s=48000";
    execFileSync("ffmpeg", ["-v", "error", "-filter_complex", graph, "-t", "40", path]);
    await sender.locator("#clip-file").setInputFiles(path);
    await sender.locator("#clip-player").evaluate((player) => player.play());
    const startTime = Date.now();
    await waitUntil("the clip is audible", async () => hasLevel(await readLevels(startTime), 0.6, Infinity));
  });

  it("sends a mirrored clip as its player shows it", async () => {
    const path = join(network.directory, "mirrored.mp4");
    const graph =
      "color=s=44x1:d=1,format=gray,geq='255*mod(floor(1234/pow(2,X)),2)',scale=704:400:flags=neighbor,setsar=1,format=rgb24,hflip";
    execFileSync("ffmpeg", [
      "-v",
      "error",
      "-f",
      "lavfi",
      "-i",
      graph,
      ..."-pix_fmt yuv420p -colorspace bt709 -color_primaries bt709 -color_trc bt709".split(" "),
      path,
    ]);
    const data = readFileSync(path);
    const matrixOffset = data.indexOf("tkhd", data.lastIndexOf("moov")) + 44;
    data.writeInt32BE(-1 << 16, matrixOffset);
    data.writeInt32BE(704 << 16, matrixOffset + 24);
    writeFileSync(path, data);
    await sender.locator("#clip-file").setInputFiles(path);
    await waitForScreenSample(viewer, Date.now(), ({ code }) => code === 1234);
  });
});
