/** @file A lecturer's station restarts under an open console. */

import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  advanceWallClock,
  clickButton,
  dragMouse,
  launchBrowser,
  recordTexts,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";

const SMALL_WINDOW = { viewport: { width: 1000, height: 600 } };

describe("a restart of the lecturer's station", () => {
  let network, browser, lecturer, viewer, page, readNotices;

  /** Waits until the viewer hears the lecturer's new process as the presenter, with `sources`. */
  async function waitForReturn(sources) {
    await lecturer.waitForState(({ own }) => own.presenter === "presenting");
    const { grant } = await lecturer.getOwnStatus();
    await viewer.waitForState(({ slots, presenter_grant: presenterGrant }) => {
      const slot = slots[Number.parseInt(grant)];
      return presenterGrant === grant && slot.silence_ms < 100 && slot.sources?.join() === sources;
    });
  }

  async function assertEarlierSlidesRemain() {
    await waitForText(viewer.page, "#history-position", "Slide 3 of 3");
    await waitForInputToSettle();
    await viewer.page.getByRole("button", { name: "Back" }).click();
    await viewer.page.locator('canvas[aria-label="Slide 2"]').waitFor();
    await clickButton(viewer.page, "Return to live");
  }

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    lecturer = new Campus(await network.startStation("Namur"), browser);
    viewer = new Campus(await network.startStation("Mons", { "audio-input": "generated" }), browser);
    await viewer.openConsole(SMALL_WINDOW);
    readNotices = await recordTexts(viewer.page, "body:has(#screen:not([hidden], .frozen)) #messages");
    page = await lecturer.presentSlides(SMALL_WINDOW);
    const useSmallCamera = () => (window.cameraSettings = { width: 320, height: 180 });
    await Promise.all([page.addInitScript(useSmallCamera), page.evaluate(useSmallCamera)]);
    await clickButton(page, "Camera");
    for (const number of [2, 3]) {
      await page.keyboard.press("PageDown");
      await waitForText(viewer.page, "#history-position", `Slide ${number} of 3`);
    }
    await dragMouse(page, [0.2, 0.2], [0.4, 0.4]);
    await page.locator("#focus-label").fill("Lemma");
    await page.keyboard.press("Enter");
    await waitForText(viewer.page, "#focus-areas bdi", "Lemma");
  });
  afterEach(() => assert.deepEqual([...page.errors.splice(0), ...viewer.page.errors.splice(0)], []));
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("brings the role, the sources, the slides and the focus back without a click", async (context) => {
    await viewer.page.evaluate(async () => {
      const { openAudioSocket } = await import("/media/frame-socket.js");
      window.captureTimes = [];
      openAudioSocket((_, { captureTime }) => window.captureTimes.push(captureTime));
    });
    await viewer.page.waitForFunction(() => window.captureTimes.length > 0);
    const killTime = Date.now();
    const isFloorRequest = (request) => request.method() === "POST" && request.url().includes("/floor");
    await Promise.all([page.waitForRequest(isFloorRequest), lecturer.station.restart()]);
    context.diagnostic(`the console asked again ${Date.now() - killTime} ms after the kill`);
    await waitForReturn("audio,video,screen");
    await assertEarlierSlidesRemain();
    await lecturer.waitForState(({ focus }) => focus.areas[0]?.label === "Lemma");
    await waitForText(viewer.page, "#focus-areas bdi", "Lemma");
    await waitForText(viewer.page, ".speaking", "Namur");
    const times = await viewer.page.evaluate(() => window.captureTimes);
    const gapMs = Math.max(...times.slice(1).map((time, index) => time - times[index]));
    context.diagnostic(`the viewer missed ${Math.round(gapMs)} ms of sound`);
    assert.ok(gapMs <= 2000);
    assert.ok(await page.locator("#floor-lost").isHidden());
  });

  it("starts the next seminar live at a viewer who had gone back", async () => {
    await clickButton(viewer.page, "‹ Back");
    await viewer.page.locator('canvas[aria-label="Slide 2"]').waitFor();
    await lecturer.station.sendRequest("PUT", "seminar/end");
    await waitForText(viewer.page, "#seminar-ended:visible", "The seminar has ended");
    await lecturer.station.sendRequest("DELETE", "seminar/end");
    await viewer.page.locator('canvas[aria-label="Slide 2"]').waitFor({ state: "detached" });
    await waitForText(viewer.page, "#history-position", /^Slide 3 of 3/);
  });

  it("announces a longer loss while it lasts, and keeps the slides under a new grant", async () => {
    const { grant } = await lecturer.getOwnStatus();
    await lecturer.station.stop();
    await waitForText(viewer.page, "#messages", "The signal from Namur was lost");
    await sleep(1000);
    await lecturer.station.start();
    await waitForReturn("audio,video,screen");
    assert.notEqual((await lecturer.getOwnStatus()).grant, grant);
    await assertEarlierSlidesRemain();
    await waitForText(viewer.page, "#focus-areas bdi", "Lemma");
    assert.equal(await viewer.page.locator(".speaker").count(), 1);
    assert.deepEqual(await readNotices(), []);
  });

  it("brings the camera back after a reload while the station is down", async () => {
    await lecturer.station.stop();
    await assert.rejects(page.reload());
    await lecturer.station.start();
    await waitUntil("the console loads", () => page.goto(lecturer.station.url).catch(() => null));
    await waitForReturn("audio,video,screen");
  });

  it("returns after a shutdown, and adds no source that was off", async () => {
    await clickButton(page, "Mic");
    await lecturer.waitForMedia("video,screen");
    await lecturer.station.restart("SIGTERM");
    await waitForReturn("video,screen");
    await assertEarlierSlidesRemain();
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["video", "screen"]);
  });

  it("tells the other consoles that the presenter was lost and that no slot is free", async () => {
    const rivals = [viewer.station];
    for (const name of ["Arlon", "Dinant", "Huy"])
      rivals.push(await network.startStation(name, { "audio-input": "generated" }));
    // No slot is kept for a presenter that was alone on air, because its silence looks like a cut downlink.
    await lecturer.station.stop();
    await viewer.waitForState(({ lost_presenter }) => lost_presenter === "Namur");
    for (const station of rivals) await station.sendRequest("POST", "floor");
    await viewer.waitForState(({ slots }) => slots.every(({ state }) => state === "held"));
    const warning = "The presenter, Namur, was lost, and no slot is free for its return. Release the floor";
    await waitForText(viewer.page, "#presenter-lost", warning);
    await viewer.page.reload();
    await waitForText(viewer.page, "#presenter-lost", warning);
    await clickButton(viewer.page, "Release floor");
    await viewer.page.locator("#presenter-lost").waitFor({ state: "hidden" });
  });

  it("asks first after 60 s, also in a reloaded page, and then restores the same sources", async () => {
    await advanceWallClock(page, 60_000);
    await page.goto("about:blank");
    await lecturer.station.start();
    await page.goto(lecturer.station.url);
    await waitForText(page, "#floor-lost", "You are off air");
    await waitForInputToSettle();
    assert.equal((await lecturer.getOwnStatus()).requested_media, null);
    await clickButton(page, "Go on air again");
    await waitForReturn("video,screen");
    await waitForText(viewer.page, "#subtitle", "Presented by Namur");
  });

  it("does not undo a release that preceded the restart", async () => {
    await lecturer.station.sendRequest("DELETE", "floor");
    await waitForText(page, "#floor-lost", "You are off air");
    await Promise.all([
      page.waitForEvent("websocket", (socket) => socket.url().includes("/events")),
      lecturer.station.restart(),
    ]);
    await waitForInputToSettle();
    assert.equal((await lecturer.getOwnStatus()).requested_media, null);
  });
});
