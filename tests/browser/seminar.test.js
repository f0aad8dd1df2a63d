/** @file One seminar between two browsers, across the bus in rain. Each step builds on the previous one. */

import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  dragMouse,
  launchBrowser,
  moveMouse,
  openConsole,
  openSlides,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { Network } from "./support/network.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const STUDENT_NAME = `Liège ${MARKUP}`;

/** Returns the center of an element as percentages of the shared screen. */
async function getCenterPercent(page, selector) {
  const [screen, box] = await Promise.all(["#screen", selector].map((target) => page.locator(target).boundingBox()));
  if (!box) return null;
  const fractions = [
    (box.x + box.width / 2 - screen.x) / screen.width,
    (box.y + box.height / 2 - screen.y) / screen.height,
  ];
  return fractions.map((fraction) => Math.round(fraction * 100)).join();
}

function waitForAudio(page, startTime) {
  return page.waitForFunction((time) => window.countAudibleMilliseconds(time) > 300, startTime, { polling: 250 });
}

describe("a seminar in rain", () => {
  let network, lecturerStation, studentStation, lecturerBrowser, studentBrowser, lecturer, student;

  before(async () => {
    network = await Network.start();
    lecturerStation = await network.startStation("Namur");
    studentStation = await network.startStation(STUDENT_NAME);
    [lecturerBrowser, studentBrowser] = await Promise.all([launchBrowser(network), launchBrowser(network)]);
    lecturer = await openConsole(lecturerBrowser, lecturerStation.url);
    student = await openConsole(studentBrowser, studentStation.url);
  });
  afterEach(() => assert.deepEqual([...lecturer.errors.splice(0), ...student.errors.splice(0)], []));
  after(async () => {
    network.stop();
    await Promise.all([lecturerBrowser?.close(), studentBrowser?.close()]);
  });

  it("explains the empty stage", () => waitForText(student, "#placeholder", "No seminar is being received"));

  it("carries the lecturer's microphone and camera, and never plays the own echo", async () => {
    await clickButton(lecturer, "Request floor");
    await waitForText(lecturer, "#floor-phase", /Waiting|On air/);
    await clickButton(lecturer, "Camera");
    await waitForText(lecturer, "#floor-phase", /^On air/);
    await waitForText(student, ".speaker", "Namur");
    await waitForAudio(student, 0);
    await student.waitForFunction(() => window.videoSamples.length > 30);
    await waitForText(lecturer, ".speaking", "Namur");
    assert.equal(await lecturer.evaluate(() => window.countAudibleMilliseconds(0)), 0);
  });

  it("switches to another camera without leaving the air", async () => {
    await clickButton(lecturer, "Devices");
    await lecturer.locator("#video-device").selectOption({ label: "fake_device_2" });
    await clickButton(lecturer, "Done");
    await lecturer.waitForFunction(() => window.openedTracks.at(-1).label === "fake_device_2");
    await student.waitForFunction((time) => window.videoSamples.at(-1).time > time + 1500, Date.now());
  });

  it("mutes from the keyboard and releases the devices", async () => {
    await lecturer.keyboard.press("m");
    await lecturer.keyboard.press("v");
    await student.getByRole("img", { name: "Muted" }).waitFor();
    await student.locator(".speaker canvas").waitFor({ state: "hidden" });
    assert.ok(await lecturer.evaluate(() => window.openedTracks.every((track) => track.readyState === "ended")));
    await lecturer.keyboard.press("m");
    await waitForAudio(student, Date.now() + 500);
  });

  it("shows the title and the description as text", async () => {
    await clickButton(lecturer, "Session");
    await clickButton(lecturer, "Edit description");
    await lecturer.locator("#description-text").fill(`Erasure codes ${MARKUP}\nWeek 3 ${MARKUP}`);
    await clickButton(lecturer, "Save");
    await waitForText(student, "h1", `Erasure codes ${MARKUP}`);
    await student.keyboard.press("i");
    await waitForText(student, "#description", `Week 3 ${MARKUP}`);
  });

  it("shows slide images in natural order and makes the lecturer the presenter", async () => {
    await openSlides(lecturer, [10, 2, 1]);
    await waitForText(student, "#subtitle", "Presented by Namur");
    await waitForScreenSample(student, 0, ({ code }) => code === 1);
    for (const [key, expectedCode] of [
      ["PageDown", 2],
      ["ArrowRight", 10],
      ["ArrowLeft", 2],
    ]) {
      const startTime = Date.now();
      await lecturer.keyboard.press(key);
      const { time } = await waitForScreenSample(student, startTime, ({ code }) => code === expectedCode);
      assert.ok(time - startTime < 2000, `slide ${expectedCode} took ${time - startTime} ms`);
    }
  });

  it("keeps a static slide marked as live", async () => {
    const startTime = Date.now();
    await sleep(2500);
    const samples = await readScreenSamples(student, startTime);
    assert.ok(samples.length > 0 && samples.every(({ code, isMarkedFrozen }) => code === 2 && !isMarkedFrozen));
  });

  it("draws no pointer or focus over the wrong slide when the slide changes 50 ms later in a fade", async () => {
    for (const [key, oldCode, newCode] of [
      ["ArrowRight", 2, 10],
      ["ArrowLeft", 10, 2],
    ]) {
      await waitForScreenSample(lecturer, Date.now(), ({ code }) => code === oldCode);
      const startTime = Date.now();
      await dragMouse(lecturer, [0.1, 0.2], [0.3, 0.4]);
      network.injectFault("fade", studentStation, 0.2, "down");
      await sleep(50);
      await lecturer.mouse.move(0, 0);
      await lecturer.keyboard.press(key);
      await waitForScreenSample(student, startTime + 1500, ({ code }) => code === newCode);
      const samples = await readScreenSamples(student, startTime);
      assert.deepEqual(
        samples.filter(
          ({ code, hasPointer, focusAreaCount }) => code !== oldCode && (hasPointer || focusAreaCount > 0),
        ),
        [],
      );
    }
  });

  it("holds back a pointer and focus that arrive before their slide", async () => {
    const scene = ((await lecturerStation.getState()).focus.scene + 2) % 65_536;
    const startTime = Date.now();
    await lecturerStation.sendRequest("PUT", "pointer", { x: 0.5, y: 0.5, scene });
    await lecturerStation.sendRequest("PUT", "focus", { areas: [{ x: 0, y: 0, width: 1, height: 1 }], scene });
    await waitUntil("the focus arrives", async () => (await studentStation.getState()).focus.scene === scene);
    await lecturer.keyboard.press("ArrowRight");
    const sample = await waitForScreenSample(
      student,
      startTime,
      ({ hasPointer, focusAreaCount }) => hasPointer || focusAreaCount > 0,
    );
    assert.equal(sample.code, 10);
    await clickButton(lecturer, "Clear focus");
    await student.locator("#focus-areas > *").waitFor({ state: "detached" });
  });

  it("shows the pointer and a labelled focus area where the lecturer put them", async () => {
    await dragMouse(lecturer, [0.6, 0.4], [0.2, 0.2]);
    await lecturer.locator("#focus-label").fill(MARKUP);
    await lecturer.keyboard.press("Enter");
    await waitForText(student, "#focus-areas > *", MARKUP);
    assert.equal(await getCenterPercent(student, "#focus-areas > *"), "40,30");
    await moveMouse(lecturer, 0.8, 0.7);
    await waitUntil(
      "the pointer follows the mouse",
      async () => (await getCenterPercent(student, "#pointer")) === "80,70",
    );
    await lecturer.keyboard.press("Shift+ArrowLeft");
    await waitUntil(
      "the pointer follows the keys",
      async () => (await getCenterPercent(student, "#pointer")) === "78,70",
    );
  });

  it("delivers a question and a raised hand, and tells the asker", async () => {
    await student.keyboard.press("q");
    await student.keyboard.insertText(`Why GF(256)? ${MARKUP}`);
    await student.keyboard.press("Enter");
    await clickButton(student, "Hand");
    await lecturer.keyboard.press("q");
    await waitForText(lecturer, "#questions li", `Why GF(256)? ${MARKUP}`);
    await waitForText(lecturer, "#questions li", "Raised a hand");
    await waitForText(lecturer, "#questions li", STUDENT_NAME);
    await waitForText(student, "#questions li", /Arrived.*Raised a hand/);
    await clickButton(student, "Hand");
    await waitForText(lecturer, "#question-count", "1");
    assert.equal(await lecturer.locator(":is(main, h1) img:not([src^='/api/deck/'])").count(), 0);
  });

  it("shows everything to a late, receive-only station", async () => {
    const station = await network.startStation("Arlon", { uplink: null, "uplink-source": null });
    const page = await openConsole(studentBrowser, station.url);
    const loadTime = Date.now();
    const { time } = await waitForScreenSample(
      page,
      0,
      ({ code, focusAreaCount }) => code === 10 && focusAreaCount === 1,
    );
    assert.ok(time - loadTime < 3000, `the slide took ${time - loadTime} ms`);
    await waitForAudio(page, 0);
    await waitForText(page, "h1", "Erasure codes");
    await waitForText(page, "#question-count", "1");
    await waitForText(page, "#floor-status", "Receive-only");
    await page.close();
  });

  it("restores the slide after a viewer's reload", async () => {
    await student.reload();
    const loadTime = Date.now();
    const { time } = await waitForScreenSample(
      student,
      0,
      ({ code, focusAreaCount }) => code === 10 && focusAreaCount === 1,
    );
    assert.ok(time - loadTime < 3000, `the slide took ${time - loadTime} ms`);
  });

  it("keeps the grant, the role, the slide and the microphone after the lecturer's reload", async () => {
    const { grant } = (await lecturerStation.getState()).own;
    await lecturer.reload();
    await waitForText(lecturer, "#slide-position", "Slide 3 of 3");
    await waitForAudio(student, Date.now() + 8000);
    const { own } = await lecturerStation.getState();
    assert.deepEqual([own.grant, own.presenter], [grant, "presenting"]);
    await waitForScreenSample(student, Date.now(), ({ code, isMarkedFrozen }) => code === 10 && !isMarkedFrozen);
  });

  it("hands the role over with the question queue, and without the old focus", async () => {
    await openSlides(student, [7]);
    await clickButton(lecturer, "Make presenter");
    await waitForText(lecturer, "#subtitle", `Presented by ${STUDENT_NAME}`);
    const sample = await waitForScreenSample(lecturer, Date.now(), ({ code }) => code === 7);
    assert.deepEqual([sample.hasPointer, sample.focusAreaCount], [false, 0]);
    await student.keyboard.press("q");
    await waitForText(student, "#questions li", "Why GF(256)?");
    await waitForText(lecturer, "#question-count", "1");
    await clickButton(student, "Done");
    await lecturer.locator("#question-count").waitFor({ state: "hidden" });
  });

  it("frees the slot of a closed tab within 10 s", async () => {
    await student.close();
    const countHolders = async () => (await lecturerStation.getState()).slots.filter(({ holder }) => holder).length;
    assert.equal(await countHolders(), 2);
    await waitUntil("the slot is released", async () => (await countHolders()) === 1, 10_000);
  });

  it("returns to the empty stage and stops the devices after a release", async () => {
    await clickButton(lecturer, "Release floor");
    await waitForText(lecturer, "#placeholder", "The seminar is off air");
    assert.ok(await lecturer.evaluate(() => window.openedTracks.every((track) => track.readyState === "ended")));
  });
});
