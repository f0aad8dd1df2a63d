/** @file The console says who is recorded, what a recording lacks, and how far its repair is. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { clickButton, launchBrowser, openConsole, waitForText } from "./support/browser.js";
import { Network } from "./support/network.js";

const WINDOW = { width: 1280, height: 720 };

describe("the lesson's status", () => {
  let network, browser;

  async function startPresenter(name, options) {
    const station = await network.startStation(name, { "audio-input": "generated", ...options });
    const page = await openConsole(browser, station.url, WINDOW);
    await station.sendRequest("POST", "floor");
    await station.sendRequest("POST", "presenter");
    return { station, page };
  }

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("tells a presenter without --record that nothing is repaired, and a late campus what it lacks", async () => {
    const presenter = await startPresenter("Namur");
    await waitForText(presenter.page, "#lesson-status", "no --record");
    assert.doesNotMatch(await presenter.page.textContent("#lesson-status"), /being recorded/);
    await sleep(4000);
    const campus = await network.startStation("Mons", {
      record: join(network.directory, "Mons"),
      "record-quota-mib": 954,
    });
    const page = await openConsole(browser, campus.url, WINDOW);
    await waitForText(page, "#lesson-status", "The recording lacks sound and slides, and nobody sends repair");
    await page.keyboard.press("Shift+A");
    await waitForText(page, "#seminars .losses", "s of sound");
    await waitForText(page, "#recordings-summary", "Above 1.0 GB");
    await clickButton(page, "Pin");
    await page.getByRole("button", { name: "Pin", pressed: true }).waitFor();
    assert.equal((await campus.sendRequest("GET", "recordings")).seminars[0].pinned, true);
    await Promise.all([presenter.station.stop("SIGTERM"), campus.stop("SIGTERM")]);
  });

  it("tells a guest that the presenter records it", async () => {
    const presenter = await startPresenter("Arlon", { record: join(network.directory, "Arlon") });
    await waitForText(presenter.page, "#lesson-status", "You are being recorded");
    assert.doesNotMatch(await presenter.page.textContent("#lesson-status"), /--record/);
    const guest = await network.startStation("Liège", { "audio-input": "generated" });
    const page = await openConsole(browser, guest.url, WINDOW);
    assert.equal(await page.textContent("#lesson-status"), "");
    await guest.sendRequest("POST", "floor");
    await waitForText(page, "#lesson-status", "You are being recorded");
  });
});
