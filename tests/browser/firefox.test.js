/** @file Firefox ESR, which has no MediaStreamTrackProcessor, as a speaker. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

import { launchBrowser, openConsole, waitForScreenSample, waitForText } from "./support/browser.js";
import { launchFirefox } from "./support/firefox.js";
import { Network } from "./support/network.js";

test("Firefox sends its microphone, its camera and a rotated clip", async (context) => {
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

  // Upright, the clip's barcodes hold its frame number from 1. It is stored upside down.
  const [storedPath, clipPath] = ["stored.mp4", "clip.mp4"].map((name) => join(network.directory, name));
  const graph =
    "color=s=44x1:r=25:d=20,format=gray,geq='255*mod(floor((N+1)/pow(2,X)),2)',scale=352:200:flags=neighbor,hflip";
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", graph, "-pix_fmt", "yuv420p", storedPath]);
  execFileSync("ffmpeg", ["-v", "error", "-i", storedPath, "-c", "copy", "-metadata:s:v", "rotate=180", clipPath]);
  await (await speaker.$("#clip-file")).uploadFile(clipPath);
  await waitForScreenSample(viewer, 0, ({ code }) => code === 1);
  await speaker.$eval("#clip-player", (player) => player.play());
  await waitForScreenSample(viewer, 0, ({ code }) => code > 100 && code <= 500);
  const codeCount = await viewer.evaluate(() => new Set(window.screenSamples.map(({ code }) => code)).size);
  assert.ok(codeCount > 25, `the viewer saw ${codeCount} of the first 100 pictures`);

  // Over white, the transparent columns of this clip are the barcode of 1365.
  const transparentPath = join(network.directory, "clip.webm");
  const transparentGraph =
    "color=s=352x200:d=1,format=rgba,geq=r=0:g=0:b=0:a='255*(gt(X,87)+lt(X,88)*mod(floor(X/8),2))',format=yuva420p";
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", transparentGraph, "-c:v", "libvpx-vp9", transparentPath]);
  await (await speaker.$("#clip-file")).uploadFile(transparentPath);
  await waitForScreenSample(viewer, Date.now(), ({ code }) => code === 1365);
  assert.equal(await speaker.$eval("#messages", (list) => list.textContent), "");
});
