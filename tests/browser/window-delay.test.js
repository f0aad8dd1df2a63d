/**
 * @file Times slides from their drawing in a shared window to the canvases of other browsers, in rain.
 *
 * `LECTERN_SEEDS` lists bus seeds, each of which gets its own network, and `LECTERN_WINDOW_TEST_S` sets the duration.
 * `LECTERN_SENDER_CORES` has one `taskset` list for each seed's sending station.
 */

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { clickButton, launchBrowser, openConsole, readScreenSamples, waitForScreenSample } from "./support/browser.js";
import { IS_SMALL_HOST } from "./support/host.js";
import { Network } from "./support/network.js";

const SEEDS = (process.env.LECTERN_SEEDS ?? "1").split(" ");
const SENDER_CORES = process.env.LECTERN_SENDER_CORES?.split(" ");
const DURATION_MS = Number(process.env.LECTERN_WINDOW_TEST_S ?? 10) * 1000;
const IS_MEASUREMENT = SEEDS.length > 1;
const VIEWER_COUNT = IS_MEASUREMENT ? 3 : 1;
const WIDTH = IS_SMALL_HOST ? 640 : 1920;
const SLIDE_INTERVAL_MS = 2000;
const PERCENTILE = IS_MEASUREMENT ? 0.99 : 0.5;
const MAX_DELAY_MS = 650;

/** Runs in the page. Makes the shared window a deck of prose whose barcodes hold each slide's time of drawing. */
function installSlides({ width, words, intervalMs }) {
  navigator.mediaDevices.getDisplayMedia = async () => {
    const context = Object.assign(document.createElement("canvas"), { width, height: (width * 9) / 16 }).getContext(
      "2d",
    );
    const unit = width / 1920;
    window.slideTimes = [];
    const drawSlide = () => {
      context.fillStyle = "white";
      context.fillRect(0, 0, width, width);
      context.fillStyle = "#222";
      context.font = `${40 * unit}px sans-serif`;
      for (const top of [170, 240, 310, 380, 450, 520, 720, 790, 860, 930]) {
        context.fillText(`• ${words.splice(0, 10).join(" ")}`, 100 * unit, top * unit, 1720 * unit);
      }
      window.slideTimes.push(Date.now());
      window.drawBarcodes(context, window.slideTimes.at(-1));
    };
    drawSlide();
    setInterval(drawSlide, intervalMs);
    return context.canvas.captureStream();
  };
}

async function measureDelays(context, seed, senderCores) {
  const network = await Network.start("rain", { seed });
  const browser = await launchBrowser(network);
  context.after(() => browser.close().finally(() => network.stop()));
  const pages = [];
  for (let index = 0; index <= VIEWER_COUNT; index++) {
    const wrapper = index === 0 && senderCores ? ["taskset", "-c", senderCores] : [];
    const station = await network.startStation(`Campus${index}`, {}, wrapper);
    pages.push(await openConsole(browser, station.url, { width: 800, height: 450 }));
  }
  const [sender, ...viewers] = pages;
  const docs = new URL("../../docs/", import.meta.url);
  const paths = readdirSync(docs).flatMap((name) => (name.endsWith(".md") ? [new URL(name, docs)] : []));
  const words = paths
    .flatMap((path) => readFileSync(path, "utf8").match(/\b[A-Za-z]{2,}\b/g))
    .slice(1000 * (seed % 10));
  await sender.evaluate(installSlides, { width: WIDTH, words, intervalMs: SLIDE_INTERVAL_MS });
  await clickButton(sender, "Share");
  await Promise.all(viewers.map((viewer) => waitForScreenSample(viewer, 0, ({ code }) => code)));
  const startTime = Date.now() + SLIDE_INTERVAL_MS;
  await sleep(DURATION_MS);
  const slideTimes = (await sender.evaluate(() => window.slideTimes)).filter((time) => time > startTime);
  await sleep(1500);
  const delays = [];
  for (const viewer of viewers) {
    const samples = await readScreenSamples(viewer, startTime);
    delays.push(...slideTimes.map((time) => (samples.find(({ code }) => code >= time)?.time ?? Infinity) - time));
    assert.deepEqual(viewer.errors, []);
  }
  return delays;
}

test("a shared window's slides reach the canvas within 650 ms", async (context) => {
  const results = await Promise.all(SEEDS.map((seed, index) => measureDelays(context, seed, SENDER_CORES?.[index])));
  const delays = results.flat().sort((first, second) => first - second);
  const getPercentile = (fraction) => delays[Math.ceil(fraction * delays.length) - 1];
  const summary = [0.5, 0.9, 0.99, 1].map((fraction) => `p${100 * fraction} ${getPercentile(fraction)} ms`);
  context.diagnostic(`${delays.length} delays: ${summary.join(", ")}`);
  assert.ok(delays.length >= 3 && getPercentile(PERCENTILE) <= MAX_DELAY_MS);
});
