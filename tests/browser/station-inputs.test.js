/** @file The browser decodes what a station's own encoders and an external encoder send, through rain. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { after, before, describe, it } from "node:test";

import { launchBrowser, openConsole } from "./support/browser.js";
import { Network } from "./support/network.js";

describe("a station's own inputs", () => {
  let network, viewerStation, browser, page;

  before(async () => {
    network = await Network.start();
    viewerStation = await network.startStation("Mons");
    browser = await launchBrowser(network);
    page = await openConsole(browser, viewerStation.url);
    await viewerStation.sendRequest("POST", "floor");
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("draws RTP video with B-frames in presentation order", async (context) => {
    const input = `rtp://${network.host}:6000`;
    const station = await network.startStation("Liège", { "video-input": input });
    const frameIndexBarcode = "color=s=352x64:r=15,geq=lum='255*mod(floor(N/pow(2,floor(X/8))),2)':cb=128:cr=128";
    const options = `-re -f lavfi -i ${frameIndexBarcode} -c:v libx264 -threads 1 -x264-params keyint=12:bframes=2:b-adapt=0:rc-lookahead=0:scenecut=0 -f rtp`;
    const ffmpeg = spawn("ffmpeg", [...options.split(" "), input], { stdio: "ignore" });
    context.after(() => ffmpeg.kill("SIGKILL"));
    await station.sendRequest("POST", "floor");
    await page.waitForFunction(() => window.videoSamples.length >= 60);
    const indices = await page.evaluate(() => window.videoSamples.map(({ code }) => code));
    await station.sendRequest("DELETE", "floor");
    assert.deepEqual(
      indices,
      indices.toSorted((first, second) => first - second),
    );
    assert.equal(new Set(indices.map((index) => index % 3)).size, 3, `B-frames are missing from ${indices}`);
  });

  it("decodes generated video and slides across a fade without a decoder error", async () => {
    const station = await network.startStation("Namur", { "video-input": "generated", "screen-input": "generated" });
    await station.sendRequest("PUT", "screen", { slide_s: 2 });
    await station.sendRequest("POST", "floor");
    await page.locator("#screen-canvas").waitFor();
    await page.locator(".speaker", { hasText: "Namur" }).locator("canvas").waitFor();
    network.injectFault("fade", viewerStation, 0.4, "down");
    await page.waitForFunction((time) => window.videoSamples.at(-1).time > time + 4000, Date.now());
    assert.deepEqual([...page.errors, ...(await page.evaluate(() => window.decoderErrors))], []);
    assert.deepEqual(
      await page.locator("#screen-canvas").evaluate(({ width, height }) => [width, height]),
      [1920, 1080],
    );
  });
});
