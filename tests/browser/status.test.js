/** @file The console says what is true, where the user is looking. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { clickButton, clickSettled, dragMouse, launchBrowser, waitForText, waitUntil } from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";

/** Returns the text of every control and name that is cut off, outside the window or over a face. */
function listLayoutFaults(page) {
  return page.evaluate(() => {
    const findVisible = (selector) => [...document.querySelectorAll(selector)].filter((node) => node.checkVisibility());
    const faces = findVisible(".avatar").map((element) => element.getBoundingClientRect());
    const isFaulty = (element) => {
      const { left, right, top, bottom, width, height } = element.getBoundingClientRect();
      const isOutside = left < 0 || top < 0 || right > window.innerWidth || bottom > window.innerHeight;
      const isCovered = !element.contains(document.elementFromPoint(left + width / 2, top + height / 2));
      const isOverFace = faces.some(
        (face) => left < face.right && face.left < right && top < face.bottom && face.top < bottom,
      );
      return isOutside || isCovered || isOverFace || element.scrollWidth > element.clientWidth + 1;
    };
    return findVisible("button, input, output, .name")
      .filter(isFaulty)
      .map((node) => node.textContent.trim() || node.id);
  });
}

describe("the status that a console shows", () => {
  let network, browser, lecturer, guest, speaker, fourth, student;

  const askQuestion = async (page, text) => {
    if (await page.locator("#questions-panel").isHidden()) await page.keyboard.press("q");
    await page.locator("#question-text").fill(text);
    await page.keyboard.press("Enter");
  };

  async function enterFullscreen(page) {
    await page.keyboard.press("f");
    await page.waitForFunction(() => document.fullscreenElement);
  }

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    const startCampus = async (name, options) => new Campus(await network.startStation(name, options), browser);
    lecturer = await startCampus("Namur");
    guest = await startCampus("Liège", { "audio-input": "generated", "screen-input": "generated" });
    speaker = await startCampus("Arlon", { "audio-input": `rtp://${network.host}:6000` });
    fourth = await startCampus("Tournai", { "audio-input": "generated" });
    student = await startCampus("Mons");
    await guest.station.sendRequest("POST", "floor");
    await guest.waitForState(({ own }) => own.floor === "on_air");
  });
  afterEach(async () => {
    const errors = [lecturer, guest, student].flatMap(({ page }) => page?.errors ?? []);
    await Promise.all([lecturer, guest, student].map((campus) => campus.closeConsole()));
    await Promise.all([speaker, fourth, student].map(({ station }) => station.sendRequest("DELETE", "floor")));
    assert.deepEqual(errors, []);
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("marks a speaker without a camera whose encoder has stopped", async (context) => {
    const options = `-re -f lavfi -i sine=r=48000 -c:a libopus -f rtp rtp://${network.host}:6000`;
    const ffmpeg = spawn("ffmpeg", options.split(" "), { stdio: "ignore" });
    context.after(() => ffmpeg.kill("SIGKILL"));
    await speaker.station.sendRequest("POST", "floor");
    const page = await student.openConsole();
    await waitForText(page, ".speaking:not(.frozen)", "Arlon");
    ffmpeg.kill("SIGKILL");
    await waitForText(page, ".frozen", /No sound for.*Arlon/s);
  });

  it("keeps names whole and controls usable in full screen and on a phone", async () => {
    await Promise.all([speaker, fourth].map(({ station }) => station.sendRequest("POST", "floor")));
    const [presenter, viewer] = [await lecturer.presentSlides(), await student.openConsole()];
    await dragMouse(presenter, [0.1, 0.1], [0.3, 0.3]);
    for (const page of [presenter, viewer]) {
      await page.locator(".speaker").nth(3).waitFor();
      for (const [width, height] of [
        [1366, 768],
        [390, 844],
        [1024, 768],
      ]) {
        await page.setViewportSize({ width, height });
        assert.deepEqual(await listLayoutFaults(page), [], `at ${width}x${height}`);
      }
      await clickButton(page, "Full screen");
      await page.waitForFunction(() => document.fullscreenElement);
      assert.deepEqual(await listLayoutFaults(page), [], "in full screen");
    }
  });

  it("says on a phone that an earlier slide is not live", async () => {
    const presenter = await lecturer.presentSlides();
    const page = await student.openConsole({ viewport: { width: 390, height: 844 } });
    await presenter.keyboard.press("PageDown");
    await page.locator("#history-tools button:enabled", { hasText: "Back" }).waitFor();
    await page.keyboard.press("ArrowLeft");
    await waitForText(page, "#history-position", "Not live: slide 1");
  });

  it("says why a question and its withdrawal wait while four slots are held", async () => {
    await lecturer.presentSlides();
    const page = await student.openConsole();
    await askQuestion(page, "Early?");
    await waitForText(page, "#questions li", /Arrived.*Early/);
    await Promise.all([speaker, fourth].map(({ station }) => station.sendRequest("POST", "floor")));
    await student.waitForState(({ slots }) => slots.every(({ holder }) => holder && holder !== "Mons"));
    await clickButton(page, "Withdraw");
    await askQuestion(page, "Late?");
    await waitForText(page, "#questions li", /Withdrawing: waiting for a free slot.*Early/);
    await waitForText(page, "#questions li", /Waiting for a free slot.*Late/);
    await fourth.station.sendRequest("DELETE", "floor");
    await waitForText(page, "#closed-questions li", /Closed.*Early/);
  });

  it("shows a new question after a dozen closed ones", async () => {
    for (let count = 0; count < 12; count++) {
      await student.station.sendRequest("POST", "questions", { text: `Closed ${count}` });
      const { id } = (await student.getOwnStatus()).questions.at(-1);
      await student.station.sendRequest("DELETE", `questions/${id}`);
    }
    const page = await student.openConsole();
    await askQuestion(page, "Newest?");
    const item = await page.locator("#questions li", { hasText: "Newest?" }).boundingBox();
    const panel = await page.locator("#questions-panel .scroller").boundingBox();
    assert.ok(item.y >= panel.y && item.y + item.height <= panel.y + panel.height);
  });

  it("can withdraw a question that was asked before a restart", async () => {
    await lecturer.presentSlides();
    await student.station.sendRequest("POST", "questions", { text: "Before?" });
    await student.waitForState(({ own }) => own.questions.at(-1).status === "queued");
    await student.station.restart();
    const page = await student.openConsole();
    await page.keyboard.press("q");
    await clickSettled(page.locator("#questions li", { hasText: /Arrived.*Before/ }).getByText("Withdraw"));
    await lecturer.waitForState(({ questions }) => questions.every(({ text }) => text !== "Before?"));
  });

  it("tells the presenter who asks to present", async (context) => {
    const page = await lecturer.presentSlides();
    await clickButton(await guest.openConsole(), "Present");
    context.after(() => guest.station.sendRequest("DELETE", "presenter"));
    await waitForText(page, "#messages", "Liège asks to present");
    await waitForText(page, "#floor-detail", "Liège asks to present");
  });

  it("closes the questions with Q in full screen, where Esc first leaves the field", async () => {
    const page = await student.openConsole();
    await page.evaluate(() => (navigator.keyboard.lock = async (keys) => (window.lockedKeys = keys)));
    await enterFullscreen(page);
    await waitForInputToSettle();
    for (const key of ["q", "q", "Escape"]) await page.keyboard.press(key);
    assert.equal(await page.locator("#question-text").inputValue(), "");
    await page.locator("#questions-panel").waitFor({ state: "hidden" });
    // Synthetic keys bypass the browser's own handling of Esc, which the lock disables.
    assert.deepEqual(await page.evaluate(() => [window.lockedKeys, Boolean(document.fullscreenElement)]), [
      ["Escape"],
      true,
    ]);
    await page.keyboard.type("qquoi");
    assert.equal(await page.locator("#question-text").inputValue(), "quoi");
    for (let count = 0; count < 3; count++) await page.keyboard.press("Escape");
    await page.waitForFunction(() => !document.fullscreenElement);
  });

  it("shows that the sound is muted while the toolbars are hidden", async () => {
    const page = await student.openConsole();
    await enterFullscreen(page);
    await page.locator("body.idle").waitFor();
    await page.keyboard.press("a");
    await page.locator("main").getByText("Sound is muted").waitFor();
  });

  it("lets the age of the last packet grow while the station is paused", async () => {
    const page = await student.openConsole();
    await page.keyboard.press("l");
    student.station.process.kill("SIGSTOP");
    await waitForText(page, "#last-packet", /\d s ago/).finally(() => student.station.process.kill("SIGCONT"));
  });

  it("names whose screen is on the stage, and announces a change", async () => {
    await lecturer.presentSlides();
    const page = await student.openConsole();
    await waitForText(page, "#stage-caption:visible", "Screen of Namur");
    await lecturer.station.sendRequest("DELETE", "floor");
    await waitForText(page, "#messages", "Now showing the screen of Liège");
    await waitForText(page, "#stage-caption:visible", "Screen of Liège (not the presenter)");
  });

  it("marks a cut presenter within 2.5 s, and announces its loss", async () => {
    await lecturer.presentSlides();
    const page = await student.openConsole();
    await waitForText(page, ".speaker:not(.frozen)", "Namur");
    network.injectFault("cut", lecturer.station, 12, "up");
    const findMarkedTile = () => page.locator(".frozen", { hasText: /No signal for.*Namur/s }).count();
    await waitUntil("the tile is marked", findMarkedTile, 2500);
    await waitForText(page, "#messages", "The signal from Namur was lost");
  });

  it("tells a console that opens in a long fade, and a speaker in it, what has happened", async () => {
    await lecturer.station.sendRequest("DELETE", "floor");
    for (const { station } of [student, guest]) network.injectFault("cut", station, 600, "down");
    await student.waitForState(({ slots }) => slots.every(({ holder }) => holder === null));
    await sleep(1000);
    const page = await student.openConsole();
    await waitForText(page, "#placeholder", /The signal was lost \d.* s ago/);
    assert.doesNotMatch(await page.locator("#placeholder").textContent(), /To start one/);
    await waitForText(await guest.openConsole(), "#floor-status", /On air\s+No echo. Campuses may still hear you/);
  });
});
