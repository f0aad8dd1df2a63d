/** @file A recording speaker's console during its own outage, and after its lesson. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { clickButton, launchBrowser, waitForText } from "./support/browser.js";
import { Campus } from "./support/campus.js";
import { Network } from "./support/network.js";

describe("the repair that a speaker's station sends", () => {
  let network, browser, lecturer, guest;

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    const startCampus = async (name) => {
      const options = { record: join(network.directory, name), "audio-input": "generated" };
      return new Campus(await network.startStation(name, options), browser);
    };
    [lecturer, guest] = [await startCampus("Namur"), await startCampus("Mons")];
    await lecturer.takePresenterRole();
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("says that an outage is kept, and delivers it after a missed request only on a click", async () => {
    const page = await guest.openConsole();
    await guest.station.sendRequest("POST", "floor");
    await lecturer.waitForState(({ slots }) => slots.some(({ holder }) => holder === "Mons"));
    const slotIndex = (await lecturer.station.getState()).slots.findIndex(({ holder }) => holder === "Mons");
    network.injectFault("cut", guest.station, 9, "both");
    await lecturer.station.sendRequest("PUT", `slots/${slotIndex}/request`, { action: "mute" });
    await waitForText(page, "#kept-lesson", "Your link is out");
    assert.ok(await page.getByRole("button", { name: "Discard what is kept so far" }).isVisible());
    await waitForText(page, "#kept-lesson", "Deliver what you said");
    await lecturer.waitForState(({ lesson }) => lesson.missing_bytes.base > 50_000);
    await clickButton(page, "Deliver");
    await lecturer.waitForState(({ lesson }) => lesson.missing_bytes.base === 0);
    await page.locator("#kept-lesson").waitFor({ state: "hidden" });
    await guest.station.sendRequest("DELETE", "floor");
    await guest.closeConsole();
  });

  it("says that a guest is still recorded after an outage has cost its slot", async () => {
    const page = await guest.openConsole();
    await guest.station.sendRequest("POST", "floor");
    await guest.waitForState(({ own }) => own.floor === "on_air");
    network.injectFault("cut", guest.station, 14, "up");
    await waitForText(page, "body", "No echo is heard. Check the uplink");
    await waitForText(page, "#kept-lesson", "Your link is out");
    assert.match(await page.textContent("#lesson-status"), /You are being recorded/);
    await guest.waitForState(({ own, lesson }) => own.floor === "on_air" && !lesson.repair.is_keeping);
    await guest.station.sendRequest("DELETE", "floor");
    await guest.closeConsole();
  });

  it("says that the last presenter still sends the lesson, and stops on a click", async () => {
    const page = await lecturer.openConsole();
    assert.ok(await page.locator("#owed-repair").isHidden());
    await lecturer.station.sendRequest("DELETE", "floor");
    await waitForText(page, "#owed-repair", "this station sends the lesson");
    await guest.waitForState(({ slots }) => slots.some((slot) => slot.holder === "Namur" && slot.sending_file));
    await clickButton(page, "Stop sending");
    await guest.waitForState(({ slots }) => slots.every(({ holder }) => holder !== "Namur"));
    await page.locator("#owed-repair").waitFor({ state: "hidden" });
  });
});
