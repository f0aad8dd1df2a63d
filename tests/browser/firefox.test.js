/** @file Firefox ESR, which has no MediaStreamTrackProcessor, as a speaker. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { launchBrowser, openConsole, waitForText } from "./support/browser.js";
import { launchFirefox } from "./support/firefox.js";
import { Network } from "./support/network.js";

test("Firefox sends its microphone and its camera", async (context) => {
  const network = await Network.start("clear");
  context.after(() => network.stop());
  const [speakerStation, viewerStation] = [await network.startStation("Namur"), await network.startStation("Mons")];
  const speakerBrowser = await launchFirefox();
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
