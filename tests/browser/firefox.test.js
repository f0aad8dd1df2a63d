/** @file Firefox ESR, which has no MediaStreamTrackProcessor, as a speaker. */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { test } from "node:test";

// Playwright drives only its own build of Firefox.
import puppeteer from "puppeteer-core";

import { launchBrowser, openConsole, waitForText } from "./support/browser.js";
import { Network } from "./support/network.js";

test("Firefox sends its microphone and its camera", async (context) => {
  const network = await Network.start("clear");
  context.after(() => network.stop());
  const [speakerStation, viewerStation] = [await network.startStation("Namur"), await network.startStation("Mons")];
  const speakerBrowser = await puppeteer.launch({
    browser: "firefox",
    executablePath: execSync("command -v firefox-esr || command -v firefox").toString().trim(),
    extraPrefsFirefox: {
      "media.navigator.streams.fake": true,
      "media.navigator.permission.disabled": true,
      // An AudioContext needs a sound card, which a test host lacks.
      "media.cubeb.force_mock_context": true,
    },
  });
  context.after(() => speakerBrowser.close());
  const viewerBrowser = await launchBrowser(network);
  context.after(() => viewerBrowser.close());
  const viewer = await openConsole(viewerBrowser, viewerStation.url);
  const speaker = await speakerBrowser.newPage();
  await speaker.goto(speakerStation.url);
  await speaker.locator("footer:not([inert]) #floor").click();
  await speaker.locator("#camera").click();
  await waitForText(viewer, ".speaking", "Namur");
  await viewer.waitForFunction(() => window.videoSamples.length > 15);
  assert.equal(await speaker.$eval("#messages", (list) => list.textContent), "");
});
