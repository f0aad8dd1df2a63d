/** @file Teaching from a PDF, checked at another station's canvas. */

import assert from "node:assert/strict";
import { readFileSync, symlinkSync, unlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import {
  clickButton,
  getMedian,
  launchBrowser,
  openConsole,
  openSlideFiles,
  readScreenSamples,
  tapSettled,
  waitForScreenSample,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { openStudentPage, startClassroomStation } from "./support/classroom.js";
import { Network } from "./support/network.js";

const PAGE_COUNT = 24;
const CHANNEL_DELAY_MS = 270;
/** For two browsers, two stations and the bus on a host that may have two cores. */
const MAX_MEDIAN_DELAY_MS = CHANNEL_DELAY_MS + 180;

/** Prints a PDF whose pages have dense text, and their number as the probe's barcode. */
async function printDeck(page, path) {
  await page.evaluate((pageCount) => {
    document.body.style.margin = "0";
    for (let number = 1; number <= pageCount; number++) {
      const section = document.body.appendChild(document.createElement("div"));
      section.style.cssText = "position: relative; width: 960px; height: 540px; overflow: hidden; break-after: page";
      const image = Object.assign(new window.Image(), { src: `data:image/png;base64,${window.renderSlide(number)}` });
      image.style.cssText = "width: 100%; height: 100%";
      const text = document.createElement("p");
      text.style.cssText = "position: absolute; top: 12%; height: 33%; overflow: hidden; font: 13px serif";
      text.textContent = Array.from({ length: 300 }, (_, index) =>
        Math.sin(index * number)
          .toString(36)
          .slice(3, 10),
      ).join(" ");
      section.append(image, text);
    }
    return Promise.all([...document.images].map((image) => image.decode()));
  }, PAGE_COUNT);
  await page.pdf({ path, width: "960px", height: "540px" });
}

describe("a PDF deck", () => {
  let network, browser, lecturerStation, viewerStation, lecturer, viewer, deckPath;

  const waitForPage = (page) => waitForScreenSample(viewer, Date.now(), ({ code }) => code === page);
  const waitForOwnPage = (page) => lecturer.locator(`#screen img[alt="Slide ${page}"]`).waitFor();

  before(async () => {
    network = await Network.start("clear");
    lecturerStation = await network.startStation("Namur", {}, ["env", `PATH=${network.directory}:${process.env.PATH}`]);
    viewerStation = await startClassroomStation(network, "Mons");
    browser = await launchBrowser(network);
    deckPath = join(network.directory, "Week 3.pdf");
    const printer = await browser.newPage();
    await printer.addScriptTag({ path: fileURLToPath(new URL("support/picture-probe.js", import.meta.url)) });
    await printDeck(printer, deckPath);
    await printer.close();
    [lecturer, viewer] = await Promise.all(
      [lecturerStation, viewerStation].map(({ url }) => openConsole(browser, url)),
    );
  });
  afterEach(() => assert.deepEqual([...lecturer.errors.splice(0), ...viewer.errors.splice(0)], []));
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("goes on air when it is dropped, with thumbnails and the next page", async () => {
    const dataTransfer = await lecturer.evaluateHandle(
      (base64) => {
        const transfer = new window.DataTransfer();
        const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
        transfer.items.add(new File([bytes], "Week 3.pdf", { type: "application/pdf" }));
        return transfer;
      },
      readFileSync(deckPath, "base64"),
    );
    await lecturer.dispatchEvent("#stage", "drop", { dataTransfer });
    await lecturer.locator('#thumbnails img[alt="Slide 5"]').waitFor();
    await waitForPage(1);
    await lecturer.locator('#next-page img[alt="Slide 2"]').waitFor();
    await waitForText(viewer, "#subtitle", "Presented by Namur");
  });

  it("shows no page to a viewer before the lecturer does", async () => {
    const { slots } = await viewerStation.getState();
    const slot = slots.findIndex(({ holder }) => holder === "Namur");
    const readStatus = async (path) => (await fetch(`${viewerStation.url}/api/${path}`)).status;
    const paths = [`slots/${slot}/pages/1`, `slots/${slot}/pages/2`, "deck/pages/2"];
    assert.deepEqual(await Promise.all(paths.map(readStatus)), [200, 404, 409]);
  });

  it("takes little more than the channel's delay from a key press to a pixel at another station", async (context) => {
    await lecturer.evaluate(() => window.addEventListener("keydown", () => (window.keyTime = Date.now()), true));
    const readPreparedCount = async () => (await lecturerStation.getState()).deck.prepared_page_count;
    await waitUntil("every page is encoded", async () => (await readPreparedCount()) === PAGE_COUNT);
    const delays = [];
    for (let page = 2; page <= 12; page++) {
      await sleep(400);
      await lecturer.keyboard.press("Space");
      const keyTime = await lecturer.evaluate(() => window.keyTime);
      delays.push((await waitForScreenSample(viewer, keyTime, ({ code }) => code === page)).time - keyTime);
    }
    context.diagnostic(`key press to pixel: median ${getMedian(delays)} ms, all ${delays}`);
    assert.ok(Math.min(...delays) >= CHANNEL_DELAY_MS - 2 && getMedian(delays) < MAX_MEDIAN_DELAY_MS, `${delays}`);
  });

  it("turns with the arrows, Home, End, a page number, a clicker, a thumbnail and ten quick presses", async () => {
    for (const [keys, page] of [
      [["End"], PAGE_COUNT],
      [["ArrowRight", "ArrowLeft"], PAGE_COUNT - 1],
      [["Home"], 1],
      [["1", "7", "Enter"], 17],
      [["PageUp"], 16],
      [["3", "Escape", "PageDown"], 17],
      [Array(10).fill("ArrowUp"), 7],
    ]) {
      for (const key of keys) await lecturer.keyboard.press(key);
      await Promise.all([waitForPage(page), waitForOwnPage(page)]);
    }
    await lecturer.keyboard.type("99\n");
    await waitForText(lecturer, "#messages", "There is no slide 99");
    await clickButton(lecturer, "Show slide 9");
    await waitForPage(9);
  });

  it("lets a viewer go back, keeps that page while the lecturer goes on, and returns to live", async () => {
    await viewer.evaluate(() => (window.videoSamples = []));
    await viewer.keyboard.press("ArrowLeft");
    await viewer.locator('#screen canvas[aria-label="Slide 8"]').waitFor();
    assert.deepEqual(await viewer.evaluate(() => window.videoSamples.map(({ code }) => code)), [8]);
    await lecturer.keyboard.press("Space");
    await waitForPage(10);
    await waitForText(viewer, "#history-position", "Not live: slide 8");
    await clickButton(viewer, "Return to live");
    await waitForText(viewer, "#history-position", /^Slide 10 of 24/);
    await viewer.locator('#screen canvas[aria-label="Slide 8"]').waitFor({ state: "detached" });
  });

  it("lets a student who has just arrived go back on a phone", async () => {
    const student = await openStudentPage(browser, viewerStation.classroomUrl);
    await waitForScreenSample(student, 0, ({ code }) => code === 10);
    await tapSettled(student.getByRole("button", { name: "Back" }));
    await student.locator('#screen canvas[aria-label="Slide 9"]').waitFor();
    await tapSettled(student.getByRole("button", { name: "Return to live" }));
    await student.locator('#screen canvas[aria-label="Slide 9"]').waitFor({ state: "detached" });
    assert.deepEqual(student.errors, []);
    await student.close();
  });

  it("shows the lecturer its own page while no echo arrives", async () => {
    const readSilence = async () => (await lecturerStation.getState()).link.silence_ms;
    network.injectFault("cut", lecturerStation, 4, "down");
    await waitUntil("no echo arrives", async () => (await readSilence()) > 1300);
    await lecturer.keyboard.press("Space");
    await Promise.all([waitForOwnPage(11), waitForPage(11)]);
    assert.ok((await readSilence()) > 1300);
    assert.ok(await lecturer.locator("#frozen-banner").isHidden());
    await waitUntil("the echo returns", async () => (await readSilence()) < 100);
  });

  it("refuses a PowerPoint file and a truncated PDF, and stays on air", async () => {
    const startTime = Date.now();
    for (const [name, data, message] of [
      ["talk.pptx", "PK\x03\x04 slides", "export the slides as PDF"],
      ["talk.pdf", readFileSync(deckPath).subarray(0, 20_000), "the PDF is damaged"],
    ]) {
      writeFileSync(join(network.directory, name), data);
      await openSlideFiles(lecturer, join(network.directory, name));
      await waitForText(lecturer, "#messages", message);
      assert.match(lecturer.errors.splice(0).join(), new RegExp(message));
    }
    await sleep(2 * CHANNEL_DELAY_MS);
    assert.deepEqual(new Set((await readScreenSamples(viewer, startTime)).map(({ code }) => code)), new Set([11]));
  });

  it("returns to its page after a spell of screen sharing", async () => {
    await clickButton(lecturer, "Share");
    await waitForScreenSample(viewer, Date.now(), ({ code }) => code > PAGE_COUNT);
    await waitForText(lecturer, "#paused-deck", "Week 3.pdf, slide 11 of 24");
    await clickButton(lecturer, "Share");
    await Promise.all([waitForPage(11), waitForOwnPage(11)]);
  });

  it("does not go on air again with a later floor request, until it is shown", async () => {
    await clickButton(lecturer, "Release floor");
    await waitForText(lecturer, "#paused-deck", "slide 11");
    await clickButton(lecturer, "Request floor");
    await waitForText(lecturer, "#floor-phase", /^On air/);
    assert.deepEqual((await lecturerStation.getState()).own.requested_media, ["audio"]);
    await clickButton(lecturer, "Show slides");
    await waitForPage(11);
  });

  it("shows the lecturer the placeholder that is on air until a slow page is ready", async () => {
    const rendererPath = join(network.directory, "pdftoppm");
    symlinkSync(fileURLToPath(new URL("../fixtures/slow-pdftoppm", import.meta.url)), rendererPath);
    await openSlideFiles(lecturer, deckPath);
    await waitForOwnPage(1);
    await lecturer.keyboard.type("3\n");
    const placeholder = lecturer.getByRole("img", { name: "Slide 3 is not ready yet" });
    await placeholder.waitFor();
    unlinkSync(rendererPath);
    await Promise.all([waitForPage(3), waitForOwnPage(3)]);
    assert.equal(await placeholder.count(), 0);
  });
});
