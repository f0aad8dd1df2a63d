/** @file Refusals, access control and the view controls of the console. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { clickButton, launchBrowser, openConsole, waitForText, waitUntil } from "./support/browser.js";
import { Network } from "./support/network.js";

describe("the console's controls", () => {
  let network, station, browser, page;
  const speakerStations = [];

  const waitForMedia = (expected) =>
    waitUntil(
      `the requested media are [${expected}]`,
      async () => (await station.getState()).own.requested_media?.join() === expected,
    );

  before(async () => {
    network = await Network.start();
    for (const name of ["Namur", "Liège", "Arlon", "Huy"]) {
      speakerStations.push(await network.startStation(name, { "audio-input": "generated" }));
      await speakerStations.at(-1).sendRequest("POST", "floor");
    }
    station = await network.startStation("Mons", { "audio-input": "generated" });
    browser = await launchBrowser(network);
    page = await openConsole(browser, station.url, undefined, true);
    await page.locator(".speaker").nth(3).waitFor();
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("mixes four speakers after the click that the browser requires", async () => {
    await page.evaluate(() => window.suspendAudio());
    await clickButton(page, "Click to hear the seminar");
    for (const name of ["Namur", "Liège", "Arlon", "Huy"]) await waitForText(page, ".speaking", name);
    await page.waitForFunction((time) => window.countAudibleMilliseconds(time) > 100, Date.now());
    assert.ok(await page.evaluate(() => window.readOutputLevels(0).every(({ level }) => level <= 1)));
  });

  it("switches the sound off and enters full screen from the keyboard", async () => {
    await page.keyboard.press("a");
    await page.waitForFunction(() => {
      const levels = window.readOutputLevels(Date.now() - 1000);
      return levels.length > 500 && levels.every(({ level }) => level === 0);
    });
    await page.keyboard.press("f");
    await page.waitForFunction(() => document.fullscreenElement);
    await page.keyboard.press("f");
    await page.waitForFunction(() => !document.fullscreenElement);
  });

  it("keeps every control inside the window at each size", async () => {
    for (const [width, height] of [
      [390, 800],
      [660, 370],
      [1120, 630],
      [1920, 1080],
      [1366, 768],
    ]) {
      await page.setViewportSize({ width, height });
      for (const element of await page.locator("button:visible, .speaker").all()) {
        const box = await element.boundingBox();
        assert.ok(
          box.x >= 0 && box.y >= 0 && box.x + box.width <= width && box.y + box.height <= height,
          `${await element.textContent()} at ${width}x${height}`,
        );
      }
    }
  });

  it("names a slide file that it cannot show, and stays off the air", async () => {
    const selectFile = (name, mimeType) =>
      page.locator("#slide-files").setInputFiles({ name, mimeType, buffer: Buffer.from("text") });
    await selectFile("talk.pdf", "application/pdf");
    await waitForText(page, "#messages", /talk.pdf.*not a PDF file/);
    await selectFile("truncated.png", "image/png");
    await waitForText(page, "#messages", "truncated.png");
    assert.equal((await station.getState()).own.floor, "idle");
  });

  it("says while a question is typed that it is too long, in characters, and keeps it", async () => {
    await page.keyboard.press("q");
    await page.keyboard.insertText("é".repeat(260));
    await waitForText(page, "#question-form", "Too long by 10 characters");
    await page.keyboard.press("Enter");
    assert.equal(await page.locator("#question-text").inputValue(), "é".repeat(260));
    assert.deepEqual((await station.getState()).own.questions, []);
  });

  it("gives a page from another origin no access", async () => {
    const server = createServer((_request, response) => response.end("<!doctype html>"))
      .listen(0, network.host)
      .unref();
    await once(server, "listening");
    const otherPage = await browser.newPage();
    await otherPage.goto(`http://${network.host}:${server.address().port}`);
    const outcomes = await otherPage.evaluate(async (url) => {
      await fetch(`${url}/api/floor`, { method: "POST", mode: "no-cors", body: "{}" }).catch(() => {});
      const socket = new WebSocket(`${url}/api/events`);
      const isSocketOpen = new Promise(
        (resolve) => (socket.onopen = socket.onerror = ({ type }) => resolve(type === "open")),
      );
      const frame = document.body.appendChild(Object.assign(document.createElement("iframe"), { src: url }));
      await new Promise((resolve) => (frame.onload = resolve));
      return [await isSocketOpen, await fetch(`${url}/api/state`).then(Boolean, () => false)];
    }, station.url);
    assert.deepEqual(outcomes, [false, false]);
    assert.equal(await otherPage.frameLocator("iframe").locator("#floor").count(), 0);
    assert.equal((await station.getState()).own.floor, "idle");
    await otherPage.close();
  });

  it("accepts a token from a link, hides it, and remembers it across a reload", async () => {
    const tokenFile = join(network.directory, "token");
    writeFileSync(tokenFile, "0123456789abcdef\r\n");
    const { url } = await network.startStation("Dinant", { "console-token-file": tokenFile });
    const tokenPage = await openConsole(browser, `${url}/?token=0123456789abcdef`);
    assert.equal(tokenPage.url(), `${url}/`);
    await tokenPage.reload();
    await tokenPage.locator("h1").click();
    await tokenPage.locator(".speaking").first().waitFor();
    await tokenPage.close();
  });

  it("shows no presentation tools in a browser that cannot play the seminar", async () => {
    const unsupportedPage = await browser.newPage();
    await unsupportedPage.addInitScript(() => delete window.VideoDecoder);
    await unsupportedPage.goto(station.url);
    await waitForText(unsupportedPage, "#placeholder-title", "cannot play the seminar");
    assert.equal(await unsupportedPage.locator("#stage-tools :visible").count(), 0);
    await unsupportedPage.close();
  });

  it("says that all four slots are held, then that no echo is heard, and then goes on air", async () => {
    await clickButton(page, "Request floor");
    await waitForText(page, "#floor-detail", "All four slots are held");
    network.injectFault("cut", station, 8, "up");
    await speakerStations[0].sendRequest("DELETE", "floor");
    await waitForText(page, "#floor-detail", "No echo is heard");
    await waitForText(page, "#floor-phase", /^On air/);
  });

  it("does not put the room's microphone on air when the tab that replaced it closes", async () => {
    await clickButton(page, "Devices");
    const socket = page.waitForEvent("websocket", (candidate) => candidate.url().includes("capture"));
    await page.locator("#audio-device").selectOption({ label: "This computer's default" });
    await (await socket).waitForEvent("framereceived");
    await waitForMedia("audio");
    await page.close();
    await waitForMedia("");
  });
});
