/** @file A page on another computer through outages of its network, and a sharing tab that hangs. */

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import {
  clickButton,
  launchBrowser,
  openConsole,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
} from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";
import { startRelay } from "./support/relay.js";

const SMALL_WINDOW = { viewport: { width: 1000, height: 600 } };

describe("a page's connections", () => {
  let network, browser, lecturer, page, relay, viewer;

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    lecturer = new Campus(await network.startStation("Namur"), browser);
    relay = await startRelay((await network.startStation("Mons")).url);
    viewer = await openConsole(browser, relay.url, SMALL_WINDOW.viewport);
    page = await lecturer.presentSlides(SMALL_WINDOW);
    await waitForScreenSample(viewer, 0, ({ code }) => code === 1);
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("show no old slide as live when the state resumes before the picture", async () => {
    relay.stallSockets("/api/streams");
    const resumeState = relay.stallSockets("/api/events");
    await page.keyboard.press("PageDown");
    await waitForText(viewer, "#floor-phase", "Disconnected");
    await waitForInputToSettle();
    const resumeTime = Date.now();
    resumeState();
    await waitForScreenSample(viewer, resumeTime, ({ code, isMarkedFrozen }) => code === 2 && !isMarkedFrozen);
    const samples = await readScreenSamples(viewer, resumeTime);
    assert.ok(samples.every(({ code, isMarkedFrozen }) => code !== 1 || isMarkedFrozen));
  });

  it("are replaced when they end without a word", async () => {
    for (const path of ["/api/streams", "/api/events", "/api/audio"]) relay.stallSockets(path);
    await page.keyboard.press("PageDown");
    await waitForText(viewer, "#history-position", "Slide 3 of 3");
    await waitForScreenSample(viewer, Date.now(), ({ code, isMarkedFrozen }) => code === 3 && !isMarkedFrozen);
    await viewer.waitForFunction((time) => window.countAudibleMilliseconds(time) > 0, Date.now() + 1000);
  });

  it("mark a shared screen whose tab hangs", async () => {
    await page.evaluate(() => Object.assign(window.sharedWindow, { width: 352, height: 200 }));
    await clickButton(page, "Share");
    await waitForScreenSample(viewer, Date.now(), ({ age }) => age < 2000);
    const worker = page.workers().findLast((candidate) => candidate.url().endsWith("/capture/worker.js"));
    await Promise.all([
      worker.evaluate(() => {
        for (const endTime = Date.now() + 4000; Date.now() < endTime;);
      }),
      waitForText(viewer, "#frozen-banner", "the screen encoder of Namur has stopped"),
    ]);
    await viewer.locator("#frozen-banner").waitFor({ state: "hidden" });
  });

  it("mark a shared screen that reaches its station late", async () => {
    await lecturer.closeConsole();
    const slowRelay = await startRelay(lecturer.station.url, 2500);
    const remotePage = await openConsole(browser, slowRelay.url, SMALL_WINDOW.viewport);
    await remotePage.evaluate(() => Object.assign(window.sharedWindow, { width: 352, height: 200 }));
    const startTime = Date.now();
    await clickButton(remotePage, "Share");
    await waitForScreenSample(viewer, startTime, ({ code }) => code > startTime + 5000);
    const samples = await readScreenSamples(viewer, startTime);
    const isOldAndLive = ({ code, age, isMarkedFrozen }) => code > startTime && age > 2000 && !isMarkedFrozen;
    assert.deepEqual(samples.filter(isOldAndLive), []);
  });
});
