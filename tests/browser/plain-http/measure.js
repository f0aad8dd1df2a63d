/**
 * @file Measures how old media is when it plays through Media Source Extensions, the only way to
 * decode H.264 and Opus on a plain HTTP page. Usage: node measure.js [PROFILE]
 */

import { readFileSync } from "node:fs";

import { launchBrowser } from "../support/browser.js";
import { launchFirefox } from "../support/firefox.js";
import { Network } from "../support/network.js";

const DURATION_MS = 26_000;
const SIZES = { audio: [0, 0], video: [1280, 720], screen: [1920, 1080] };

const network = await Network.start(process.argv[2] ?? "rain");
const inputs = Object.fromEntries(Object.keys(SIZES).map((kind) => [`${kind}-input`, "generated"]));
const speaker = await network.startStation("Namur", inputs);
const listener = await network.startStation("Mons");
await speaker.sendRequest("PUT", "screen", { screen: "slides", slide_s: 3 });
await speaker.sendRequest("POST", "floor", {});
const { grant } = await speaker.sendRequest("GET", "floor?wait=grant");

const browsers = {
  Chromium: await launchBrowser(network),
  Firefox: await launchFirefox(),
};
const measureBrowser = async ([name, browser]) => {
  const page = await browser.newPage();
  await page.goto(`${listener.url}/metrics`);
  await page.evaluate("document.body.replaceChildren()");
  await page.evaluate(readFileSync(new URL("page.js", import.meta.url), "utf8"));
  const measureKind = async ([kind, size]) => {
    const call = `measureAges(...${JSON.stringify([grant, kind, size, DURATION_MS])})`;
    const { ages, stallCount, error } = await page.evaluate(call);
    const sorted = ages.map((age) => Math.round(age ?? Infinity)).sort((first, second) => first - second);
    const summary = `${sorted.length} frames, median ${sorted[sorted.length >> 1]} ms, maximum ${sorted.at(-1)} ms`;
    console.log(`${name} ${kind}: ${summary}, ${stallCount} stalls ${error ?? ""}`);
  };
  await Promise.all(Object.entries(SIZES).map(measureKind));
  await browser.close();
};
await Promise.all(Object.entries(browsers).map(measureBrowser));
network.stop();
