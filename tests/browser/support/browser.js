/** @file Headless Chromium with fake capture devices, and helpers that act on a console as a user would. */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

/** The timeout of steps whose duration no promise bounds. */
const STEP_TIMEOUT_MS = Number(process.env.STEP_TIMEOUT_MS ?? 30_000);

/** An export gets only the processor time that nothing else needs. */
export const EXPORT_TIMEOUT_MS = 600_000;

/** Exceeds the console's intervals for a double click, for a moved button and for a shortcut to take effect. */
export const SETTLE_DURATION_MS = 900;

/** Writes the fake microphone's signal: one second of a 1 kHz tone and one second of silence. */
function writeToneFile(path) {
  const samples = Int16Array.from({ length: 96_000 }, (_, index) =>
    index < 48_000 ? 16_384 * Math.sin((2 * Math.PI * index) / 48) : 0,
  );
  const encodeWords = (...words) => Buffer.from(Uint32Array.from(words).buffer);
  const monoPcmFormat = encodeWords(16, 0x1_0001, 48_000, 96_000, 0x10_0002);
  const parts = [
    "RIFF",
    encodeWords(36 + samples.byteLength),
    "WAVEfmt ",
    monoPcmFormat,
    "data",
    encodeWords(samples.byteLength),
    samples.buffer,
  ];
  writeFileSync(path, Buffer.concat(parts.map((part) => Buffer.from(part))));
}

/** With `sharedTabTitle`, the screen picker selects that tab, and permissions must be granted to the context. */
export function launchBrowser(network, sharedTabTitle) {
  const toneFile = join(network.directory, "tone.wav");
  writeToneFile(toneFile);
  return chromium.launch({
    executablePath: execSync("command -v chromium || command -v chromium-browser || command -v google-chrome")
      .toString()
      .trim(),
    ignoreDefaultArgs: sharedTabTitle ? ["--mute-audio"] : [],
    args: [
      "--disable-gpu",
      "--use-fake-device-for-media-stream=fps=30,device-count=3",
      sharedTabTitle ? `--auto-select-tab-capture-source-by-title=${sharedTabTitle}` : "--use-fake-ui-for-media-stream",
      `--use-file-for-fake-audio-capture=${toneFile}`,
      "--autoplay-policy=no-user-gesture-required",
    ],
  });
}

/**
 * Playwright copies every WebSocket message of a worker to this process in Base64, which limits a capture to a few
 * pictures a second. It has no option for that, so this uses its internals.
 */
export function stopInspectingWorkers(page) {
  page._connection.toImpl(page).delegate._networkManager.addSession = async () => {};
}

/**
 * Opens a console with the probes installed. `page.errors` collects its uncaught errors. The page reports the
 * WebSockets of its workers only with `inspectsWorkers`.
 */
export async function openConsole(browser, url, viewport = { width: 1366, height: 768 }, inspectsWorkers = false) {
  const page = await browser.newPage({ viewport });
  page.setDefaultTimeout(STEP_TIMEOUT_MS);
  if (!inspectsWorkers) stopInspectingWorkers(page);
  page.errors = [];
  page.on("pageerror", (error) => page.errors.push(error.message));
  for (const name of ["picture-probe.js", "audio-probe.js"]) {
    await page.addInitScript({ path: fileURLToPath(new URL(name, import.meta.url)) });
  }
  await page.goto(url);
  await page.locator("footer:not([inert])").waitFor();
  return page;
}

/** Returns the first truthy result of `poll`. */
export async function waitUntil(description, poll, timeoutMs = STEP_TIMEOUT_MS) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const result = await poll();
    if (result) return result;
    assert.ok(Date.now() < deadline, `timeout after ${timeoutMs} ms: ${description}`);
    await sleep(50);
  }
}

export function waitForText(page, selector, text) {
  return page.locator(selector).filter({ hasText: text }).first().waitFor();
}

/** Returns `locator` once its element has stopped moving, because the console ignores an earlier click. */
export async function waitForStablePosition(locator) {
  const isStable = async (element, durationMs) => {
    const readBox = () => JSON.stringify(element.getBoundingClientRect());
    const [box, endTime] = [readBox(), Date.now() + durationMs];
    while (Date.now() < endTime) {
      await new Promise((resolve) => setTimeout(resolve, 50));
      if (readBox() !== box) return false;
    }
    return element.checkVisibility();
  };
  await waitUntil(`${locator} is stable`, () => locator.evaluate(isStable, SETTLE_DURATION_MS));
  return locator;
}

export const clickSettled = async (locator) => (await waitForStablePosition(locator)).click();
export const tapSettled = async (locator) => (await waitForStablePosition(locator)).tap();

export function clickButton(page, name) {
  return clickSettled(page.getByRole("button", { name, exact: true }));
}

/** Returns the `{time, level}` since `startTime` of the page's "Microphone" or "Output". */
export async function readAudioLevels(page, source, startTime) {
  // Playwright's own serialization of so many objects blocks the page for up to a second.
  const encodeLevels = ([name, time]) => JSON.stringify(window[name](time));
  return JSON.parse(await page.evaluate(encodeLevels, [`read${source}Levels`, startTime]));
}

/** Returns the states of the screen canvas and its overlay that the page recorded since `startTime`. */
export function readScreenSamples(page, startTime) {
  return page.evaluate((time) => window.screenSamples.filter((sample) => sample.time >= time), startTime);
}

/** Returns the first sample since `startTime` that satisfies `predicate`. */
export function waitForScreenSample(page, startTime, predicate) {
  let unreadTime = startTime;
  return waitUntil(String(predicate), async () => {
    const samples = await readScreenSamples(page, unreadTime);
    unreadTime = samples.at(-1)?.time ?? unreadTime;
    return samples.find(predicate);
  });
}

/** Returns a PNG file whose barcode is `code`. */
export async function createSlideFile(page, code) {
  const image = await page.evaluate((number) => window.renderSlide(number), code);
  return { name: `${code}.png`, mimeType: "image/png", buffer: Buffer.from(image, "base64") };
}

/** Selects one image per slide number, named "Slide N.png", whose barcode is that number. */
export async function openSlides(page, slideNumbers) {
  const images = await page.evaluate((numbers) => numbers.map(window.renderSlide), slideNumbers);
  const files = images.map((image, index) => ({
    name: `Slide ${slideNumbers[index]}.png`,
    mimeType: "image/png",
    buffer: Buffer.from(image, "base64"),
  }));
  await openSlideFiles(page, files);
}

/** Opens `files` with the Slides button, and waits until they are the station's deck. */
export async function openSlideFiles(page, files) {
  const response = page.waitForResponse((response) => response.url().endsWith("/api/deck"));
  // While the station shows a deck, as for an earlier test's console, the button would stop it.
  if ((await page.locator("#share-slides").getAttribute("aria-pressed")) === "true") {
    await page.locator("#slide-files").setInputFiles(files);
  } else {
    const [chooser] = await Promise.all([page.waitForEvent("filechooser"), clickButton(page, "Slides")]);
    await chooser.setFiles(files);
  }
  await response;
}

/**
 * Delays the page's next request for `path` until the returned function is called. A request that follows
 * `page.route` at once can miss its handler.
 */
export async function holdNextRequest(page, path) {
  const gate = await page.evaluateHandle((heldPath) => {
    const [{ fetch }, handle] = [window, {}];
    const release = new Promise((resolve) => (handle.open = resolve));
    window.fetch = async (url, options) => {
      if (url === heldPath) {
        window.fetch = fetch;
        await release;
      }
      return fetch(url, options);
    };
    return handle;
  }, path);
  return () => gate.evaluate(({ open }) => open());
}

/** Moves the mouse to fractions of the shared screen's width and height. */
export async function moveMouse(page, x, y) {
  const box = await page.locator("#screen").boundingBox();
  await page.mouse.move(box.x + x * box.width, box.y + y * box.height);
}

export async function dragMouse(page, start, end) {
  await moveMouse(page, ...start);
  await page.mouse.down();
  await moveMouse(page, ...end);
  await page.mouse.up();
}

export function getMedian(values) {
  return values.toSorted((first, second) => first - second)[values.length >> 1];
}

/** Moves the page's wall clock ahead, also after a reload. */
export async function advanceWallClock(page, stepMs) {
  const stepClock = (durationMs) => {
    const { now } = Date;
    Date.now = () => now() + durationMs;
  };
  await page.addInitScript(stepClock, stepMs);
  await page.evaluate(stepClock, stepMs);
}

/** Records every text that the element at `selector` has from now on. Returns a function that lists them. */
export async function recordTexts(page, selector) {
  const texts = await page.evaluateHandle((query) => {
    const values = new Set();
    const observer = new MutationObserver(() => values.add(document.querySelector(query)?.textContent));
    observer.observe(document.body, { subtree: true, childList: true, attributes: true });
    return values;
  }, selector);
  return () => texts.evaluate((values) => [...values].filter(Boolean));
}
