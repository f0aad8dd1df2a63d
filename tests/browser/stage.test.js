/** @file Changes of the presenter's screen beside another speaker's, pointing without an echo, and muted speakers. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  dragMouse,
  launchBrowser,
  moveMouse,
  recordTexts,
  tapSettled,
  waitForScreenSample,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { openStudentPage, startClassroomStation } from "./support/classroom.js";
import { Network } from "./support/network.js";

/** The fake microphone sounds once in this time. */
const TONE_PERIOD_MS = 2000;

describe("a presenter beside a second speaker with a screen", () => {
  let network, browser, lecturer, viewer, guest, page, clipPath;

  const waitForSlide = (number) => waitForScreenSample(viewer.page, Date.now(), ({ code }) => code === number);

  async function openClip() {
    await page.locator("#clip-file").setInputFiles(clipPath);
    // The clip is black, so its barcode is 0.
    await waitForSlide(0);
  }

  async function assertPointerArrives(x) {
    await moveMouse(page, x, 0.3);
    const readPosition = (pointer) => (pointer.hidden ? NaN : Number.parseFloat(pointer.style.left) / 100);
    for (const target of [viewer.page, page]) {
      await waitUntil(
        `the pointer is at ${x}`,
        async () => Math.abs((await target.locator("#pointer").evaluate(readPosition)) - x) < 0.01,
      );
    }
  }

  async function assertMutesOnlyNamur(listener, pressButton) {
    const waitForSound = () =>
      listener.waitForFunction((time) => window.countAudibleMilliseconds(time) > 100, Date.now(), { polling: 250 });
    await waitForSound();
    await pressButton();
    await waitForInputToSettle();
    const startTime = Date.now();
    await sleep(TONE_PERIOD_MS);
    assert.equal(await listener.evaluate((time) => window.countAudibleMilliseconds(time), startTime), 0);
    await guest.sendRequest("PATCH", "floor", { add: ["audio"] });
    await waitForSound();
    await guest.sendRequest("PATCH", "floor", { remove: ["audio"] });
    await pressButton();
    await waitForSound();
  }

  before(async () => {
    network = await Network.start("clear");
    clipPath = join(network.directory, "clip.mp4");
    execFileSync("ffmpeg", [
      "-v",
      "error",
      "-f",
      "lavfi",
      "-i",
      "color=s=320x180:d=3",
      "-pix_fmt",
      "yuv420p",
      clipPath,
    ]);
    browser = await launchBrowser(network);
    lecturer = new Campus(await network.startStation("Namur"), browser);
    viewer = new Campus(await startClassroomStation(network, "Mons"), browser);
    guest = await network.startStation("Liège", { "screen-input": "generated", "audio-input": "generated" });
    await guest.sendRequest("PUT", "screen", { screen: "static" });
    await guest.sendRequest("POST", "floor", { media: ["screen"] });
    page = await lecturer.presentSlides();
    await viewer.openConsole();
    await waitForSlide(1);
  });
  afterEach(() => assert.deepEqual([...page.errors.splice(0), ...viewer.page.errors.splice(0)], []));
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("points at a clip, and marks an area without starting it", async () => {
    await openClip();
    await assertPointerArrives(0.25);
    await dragMouse(page, [0.2, 0.2], [0.4, 0.4]);
    await viewer.page.locator("#focus-areas > div").waitFor();
    assert.ok(await page.locator("#clip-player").evaluate((player) => player.paused));
  });

  it("returns to the slides at the end of a clip or a share, with nothing else in between", async () => {
    const readCaptions = await recordTexts(viewer.page, "#stage-caption");
    await page.keyboard.press("Enter");
    await waitForInputToSettle();
    await page.keyboard.press("Space");
    await waitForSlide(1);
    await clickButton(page, "Share");
    await waitForScreenSample(viewer.page, Date.now(), ({ age }) => age < 5000);
    await clickButton(page, "Share");
    await waitForSlide(1);
    assert.deepEqual(await readCaptions(), ["Screen of Namur "]);
  });

  it("returns to the slides after a reload during a clip", async () => {
    const readSpeakers = await recordTexts(viewer.page, "#stage-speaker");
    await openClip();
    await page.reload();
    await waitForText(page, "#messages", "The reload stopped your clip. Your slides return.");
    await waitForSlide(1);
    await lecturer.waitForMedia("audio,screen");
    assert.deepEqual(await readSpeakers(), ["Namur"]);
  });

  it("is muted by one console, which still hears the other speaker", () =>
    assertMutesOnlyNamur(viewer.page, () => clickButton(viewer.page, "Mute Namur on this page")));

  it("is muted by one student, who still hears the other speaker", async (context) => {
    const student = await openStudentPage(browser, viewer.station.classroomUrl);
    context.after(() => student.close());
    await tapSettled(student.locator("#sound:not([inert])"));
    await assertMutesOnlyNamur(student, () => tapSettled(student.getByRole("button", { name: "Mute Namur" })));
  });

  it("hears a campus that complied with Ask to mute, released, and accepts a call", async () => {
    await clickButton(viewer.page, "Request floor");
    await clickButton(page.locator(".speaker", { hasText: "Mons" }), "Ask to mute");
    await clickButton(viewer.page, "Mute now");
    await clickButton(viewer.page, "Release floor");
    await clickButton(viewer.page, "Hand");
    await page.locator('[aria-controls="questions-panel"]').click();
    await clickButton(page, "Call");
    await waitForText(viewer.page, "#call-unmutes", "switches your muted microphone on");
    await clickButton(viewer.page, "Go on air");
    await viewer.waitForMedia("audio");
    await waitForText(page, ".speaking", "Mons");
    await clickButton(viewer.page, "Release floor");
  });

  it("points and marks on every slide while its own downlink is cut", async () => {
    network.injectFault("cut", lecturer.station, 600, "down");
    await page.locator("#next-slide").click();
    await waitForSlide(2);
    await assertPointerArrives(0.4);
    await lecturer.waitForState(({ slots }) => slots.every(({ holder }) => holder !== "Liège"));
    await page.locator(".speaker", { hasText: "Liège" }).waitFor({ state: "detached" });
    await waitForText(page, "#floor-detail", "Screen and pointer are sent");
    await page.locator("#next-slide").click();
    await waitForSlide(3);
    await assertPointerArrives(0.7);
    await dragMouse(page, [0.2, 0.2], [0.4, 0.4]);
    for (const target of [viewer.page, page]) await target.locator("#focus-areas > div").waitFor();
  });
});
