/** @file A station with one browser profile, and steps that several tests of the controls share. */

import { setTimeout as sleep } from "node:timers/promises";

import { openConsole, openSlides, waitForText, waitUntil } from "./browser.js";

/** Exceeds the console's intervals for a double click and for a shortcut to take effect. */
const SETTLE_DURATION_MS = 900;

/** Waits for as long as an unintended action would need to reach the station. */
export const waitForInputToSettle = () => sleep(SETTLE_DURATION_MS);

/** Presses the center of `locator` twice, as a mouse or a finger does, whatever is there the second time. */
export async function pressTwice(locator, device = "mouse") {
  await locator.waitFor();
  await waitForInputToSettle();
  const { x, y, width, height } = await locator.boundingBox();
  const page = locator.page();
  for (const offset of [0, 1]) {
    const point = [x + width / 2 + offset, y + height / 2];
    await (device === "mouse" ? page.mouse.click(...point) : page.touchscreen.tap(...point));
    await sleep(150);
  }
  await waitForInputToSettle();
}

export class Campus {
  #browser;
  #context;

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
    const { own, slots, shown_decks: decks } = await this.station.getState();
    const slot = slots.findIndex(({ grant }) => grant !== null && grant === own.grant);
    await openSlides(page, [1, 2, 3]);
    if (decks[slot]) {
      // An earlier console's deck is on air, and its scene is editable until the new one has been drawn.
      await this.waitForState(({ shown_decks }) => shown_decks[slot]?.id !== decks[slot].id);
      await waitForInputToSettle();
    }
    await page.locator("#screen.editable").waitFor();
    if ((await page.locator("#microphone").getAttribute("aria-pressed")) === "false") await page.click("#microphone");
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
