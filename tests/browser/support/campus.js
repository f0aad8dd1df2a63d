/** @file A station with one browser profile, and steps that several tests of the controls share. */

import { setTimeout as sleep } from "node:timers/promises";

import {
  clickSettled,
  openConsole,
  openSlides,
  SETTLE_DURATION_MS,
  waitForStablePosition,
  waitForScreenSample,
  waitForText,
  waitUntil,
} from "./browser.js";

const KEY_INTERVAL_MS = 80;
const DOUBLE_PRESS_INTERVAL_MS = 150;

/** Waits for as long as an unintended action would need to reach the station. */
export const waitForInputToSettle = () => sleep(SETTLE_DURATION_MS);

/**
 * Types at a constant rate. `keyboard.type` waits for the page after each key, so on a busy host its
 * pauses would end the word.
 */
export async function typeText(page, text) {
  const presses = [];
  for (const key of text) {
    presses.push(page.keyboard.press(key));
    await sleep(KEY_INTERVAL_MS);
  }
  await Promise.all(presses);
}

/** Stops the page's clock once `selector` matches `count` elements, so that the next input follows at once. */
export function stopClockAt(page, selector, count) {
  return page.waitForFunction(
    ([query, expectedCount]) => {
      const time = performance.now();
      return document.querySelectorAll(query).length === expectedCount && Boolean((performance.now = () => time));
    },
    [selector, count],
  );
}

/** Presses the center of `locator` twice, as a mouse or a finger does, whatever is there the second time. */
export async function pressTwice(locator, device = "mouse") {
  await waitForStablePosition(locator);
  const { x, y, width, height } = await locator.boundingBox();
  const devTools = await locator.page().context().newCDPSession(locator.page());
  const startTime = Date.now();
  for (const index of [0, 1]) {
    const point = { x: x + width / 2 + index, y: y + height / 2 };
    // As from a real device, an event has the time of the press, however late a busy host delivers it.
    const timestamp = (startTime + index * DOUBLE_PRESS_INTERVAL_MS) / 1000;
    if (device === "mouse") {
      for (const type of ["mouseMoved", "mousePressed", "mouseReleased"]) {
        await devTools.send("Input.dispatchMouseEvent", { type, ...point, button: "left", clickCount: 1, timestamp });
      }
    } else {
      await devTools.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [point], timestamp });
      await devTools.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
    }
    await sleep(DOUBLE_PRESS_INTERVAL_MS);
  }
  await waitForInputToSettle();
}

export class Campus {
  #browser;
  #context;
  #deckCount = 0;

  constructor(station, browser) {
    this.station = station;
    this.#browser = browser;
  }

  /** Opens a console in a new profile, and closes the previous profile's tabs. */
  async openConsole(contextOptions = {}) {
    await this.closeConsole();
    this.#context = await this.#browser.newContext({ viewport: { width: 1366, height: 768 }, ...contextOptions });
    this.page = await this.openTab();
    return this.page;
  }

  openTab() {
    return openConsole(this.#context, this.station.url);
  }

  async closeConsole() {
    await this.#context?.close();
    this.page = this.#context = undefined;
  }

  async getOwnStatus() {
    return (await this.station.getState()).own;
  }

  waitForState(predicate) {
    return waitUntil(String(predicate), async () => predicate(await this.station.getState()));
  }

  waitForMedia(expected) {
    const readMedia = async () => (await this.getOwnStatus()).requested_media?.join();
    return waitUntil(`the requested media are [${expected}]`, async () => (await readMedia()) === expected);
  }

  /** Presents the first of three slides with the microphone on, from a new console. */
  async presentSlides(contextOptions) {
    const page = await this.openConsole(contextOptions);
    // An earlier console's deck may be on air, so each deck has barcodes of its own.
    const firstCode = 3 * this.#deckCount++ + 1;
    await openSlides(page, [firstCode, firstCode + 1, firstCode + 2]);
    await waitForScreenSample(page, 0, ({ code }) => code === firstCode);
    await page.locator('#screen.editable:not(.awaiting-page) img[alt="Slide 1"]').waitFor();
    const microphone = page.locator("#microphone");
    if ((await microphone.getAttribute("aria-pressed")) === "false") await clickSettled(microphone);
    await this.waitForMedia("audio,screen");
    await waitForText(page, "#floor-detail", "You are the presenter");
    return page;
  }

  /** Goes on air as the presenter with the station's own inputs. */
  async takePresenterRole() {
    if (!(await this.getOwnStatus()).requested_media) await this.station.sendRequest("POST", "floor");
    await this.station.sendRequest("POST", "presenter");
    await this.waitForState(({ own }) => own.presenter === "presenting");
  }

  /** Dismisses every question as the presenter. */
  async clearQueue() {
    for (const { id } of (await this.station.getState()).questions) {
      await this.station.sendRequest("DELETE", `questions/${id}`);
    }
  }
}
