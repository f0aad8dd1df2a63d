/** @file A shared window whose pixels carry their drawing time, checked at another browser's canvas in rain. */

import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  dragMouse,
  getMedian,
  launchBrowser,
  moveMouse,
  openConsole,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
} from "./support/browser.js";
import { IS_SMALL_HOST } from "./support/host.js";
import { Network } from "./support/network.js";

const MAX_AGE_MS = 2000;
const MAX_RECOVERY_MS = 3000;
const WINDOW_SIZE = IS_SMALL_HOST ? { width: 640, height: 360 } : { width: 1280, height: 720 };

describe("a shared screen in rain", () => {
  let network, senderStation, viewerStation, senderBrowser, viewerBrowser, sender, viewer;

  const changeWindow = (settings) =>
    sender.evaluate((changes) => Object.assign(window.sharedWindow, changes), settings);

  async function assertFreshness(context, durationMs) {
    const startTime = Date.now();
    await sleep(durationMs);
    const ages = (await readScreenSamples(viewer, startTime)).map(({ age }) => age);
    context.diagnostic(`age at the canvas: median ${getMedian(ages)} ms, maximum ${Math.max(...ages)} ms`);
    assert.ok(
      ages.length > 10 && Math.max(...ages) < MAX_AGE_MS,
      `the oldest of ${ages.length} samples was ${Math.max(...ages)} ms old`,
    );
  }

  async function assertRecovery(faultEndTime) {
    const { time } = await waitForScreenSample(
      viewer,
      faultEndTime,
      ({ age, isMarkedFrozen }) => age < MAX_AGE_MS && !isMarkedFrozen,
    );
    assert.ok(time - faultEndTime < MAX_RECOVERY_MS, `recovery took ${time - faultEndTime} ms`);
  }

  /** Checks that no frame drawn since `startTime` was already stale, which replaying a backlog would cause. */
  async function assertNoBacklog(startTime) {
    const samples = await readScreenSamples(viewer, 0);
    const drawnFrames = samples.filter(
      ({ time, code }, index) => time >= startTime && code !== samples[index - 1].code,
    );
    assert.deepEqual(
      drawnFrames.filter(({ age }) => age >= MAX_AGE_MS),
      [],
    );
  }

  async function assertStaleFramesAreMarked(startTime) {
    const staleSamples = (await readScreenSamples(viewer, startTime)).filter(
      ({ age, code }) => code && age > MAX_AGE_MS,
    );
    assert.ok(staleSamples.length > 0);
    assert.deepEqual(
      staleSamples.filter(({ isMarkedFrozen }) => !isMarkedFrozen),
      [],
    );
  }

  before(async () => {
    network = await Network.start();
    senderStation = await network.startStation("Namur");
    viewerStation = await network.startStation("Mons");
    [senderBrowser, viewerBrowser] = await Promise.all([launchBrowser(network), launchBrowser(network)]);
    sender = await openConsole(senderBrowser, senderStation.url, WINDOW_SIZE);
    viewer = await openConsole(viewerBrowser, viewerStation.url, WINDOW_SIZE);
    await changeWindow(WINDOW_SIZE);
    await clickButton(sender, "Share");
    await waitForScreenSample(viewer, 0, ({ age }) => age < MAX_AGE_MS);
  });
  afterEach(async () => {
    assert.deepEqual([...sender.errors.splice(0), ...viewer.errors.splice(0)], []);
    assert.deepEqual(await viewer.evaluate(() => window.decoderErrors.splice(0)), []);
    assert.deepEqual(await viewer.evaluate(() => window.screenSamples.filter(({ isMixed }) => isMixed)), []);
  });
  after(async () => {
    network.stop();
    await Promise.all([senderBrowser?.close(), viewerBrowser?.close()]);
  });

  it("is always under 2 s old", (context) => assertFreshness(context, 6000));

  it("is always under 2 s old when the content is noise", async (context) => {
    await changeWindow({ isNoise: true });
    await assertFreshness(context, 8000).finally(() => changeWindow({ isNoise: false }));
  });

  it("shows the pointer over moving content", async (context) => {
    await moveMouse(sender, 0.5, 0.3);
    const { time } = await waitForScreenSample(viewer, Date.now() + 1500, ({ hasPointer }) => hasPointer);
    await sleep(2000);
    await sender.mouse.move(0, 0);
    const samples = await readScreenSamples(viewer, time);
    const pointerCount = samples.filter(({ hasPointer }) => hasPointer).length;
    context.diagnostic(`the pointer was drawn in ${pointerCount} of ${samples.length} samples`);
    assert.ok(pointerCount > samples.length / 2);
  });

  it("refuses a focus area over moving content", async () => {
    await dragMouse(sender, [0.2, 0.2], [0.4, 0.4]);
    await waitForText(sender, "#messages", "needs a still picture");
    assert.deepEqual((await senderStation.getState()).focus.areas, []);
  });

  it("stays whole and in proportion from 1920x1080 to 801x1003 and back, once in a fade", async () => {
    const startTime = Date.now();
    const hasProportion = (sample, width, height) => Math.abs(sample.aspectRatio / (width / height) - 1) < 0.005;
    await changeWindow({ width: 1920, height: 1080 });
    for (const [width, height] of [
      [801, 1003],
      [1920, 1080],
    ]) {
      await sleep(1000);
      await changeWindow({ width, height });
      const resizeTime = Date.now();
      if (width === 801) network.injectFault("fade", senderStation, 0.2, "up");
      const sample = await waitForScreenSample(viewer, resizeTime, ({ code }) => code > resizeTime);
      assert.ok(
        hasProportion(sample, width, height),
        `the aspect ratio of ${width}x${height} is ${sample.aspectRatio}`,
      );
    }
    await changeWindow(WINDOW_SIZE);
    const samples = await readScreenSamples(viewer, startTime);
    assert.deepEqual(
      samples.filter((sample) => !hasProportion(sample, 16, 9) && !hasProportion(sample, 801, 1003)),
      [],
    );
  });

  it("explains a frozen picture during a cut, and recovers", async () => {
    const startTime = Date.now();
    network.injectFault("cut", viewerStation, 4, "down");
    await waitForText(viewer, "#frozen-banner", "no signal is arriving");
    await assertRecovery(startTime + 4000);
    await assertStaleFramesAreMarked(startTime);
    await viewer.keyboard.press("l");
    await waitForText(viewer, "#fades", "the last");
    await waitForText(viewer, "#source-ages", /Namur.*\d+ ms/);
  });

  it("recovers when the browser reclaims the decoder", async () => {
    await viewer.evaluate(() => window.reclaimDecoders());
    const reclaimTime = Date.now();
    const { time } = await waitForScreenSample(viewer, reclaimTime, ({ code }) => code > reclaimTime);
    assert.ok(time - reclaimTime < MAX_RECOVERY_MS, `recovery took ${time - reclaimTime} ms`);
  });

  it("decodes nothing in a hidden tab, and returns with no backlog", async () => {
    // A headless page is always visible, so the test supplies the Page Visibility API's signals.
    const setHidden = (value) =>
      viewer.evaluate((isHidden) => {
        Object.defineProperty(document, "hidden", { value: isHidden, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
        return Date.now();
      }, value);
    await setHidden(true);
    await sleep(4000);
    assert.equal(await viewer.evaluate(() => window.countOpenDecoders()), 0);
    const returnTime = await setHidden(false);
    await assertRecovery(returnTime);
    await assertNoBacklog(returnTime);
  });

  it("discards the frames that queued while the page was suspended", async () => {
    const devTools = await viewer.context().newCDPSession(viewer);
    await devTools.send("Debugger.enable");
    await devTools.send("Debugger.pause");
    await sleep(4000);
    const resumeTime = Date.now();
    await devTools.send("Debugger.disable");
    await assertRecovery(resumeTime);
    const staleSamples = (await readScreenSamples(viewer, resumeTime)).filter(({ age }) => age >= MAX_AGE_MS);
    assert.deepEqual(
      staleSamples.filter(({ code }) => code > resumeTime - 4000),
      [],
    );
  });

  it("explains a crash of its station, and recovers after the restart without a reload", async () => {
    const killTime = Date.now();
    viewerStation.process.kill("SIGKILL");
    await waitForText(viewer, "#frozen-banner", "the station is not responding");
    await sleep(1000);
    await viewerStation.start();
    await assertRecovery(Date.now());
    await assertStaleFramesAreMarked(killTime);
  });
});
