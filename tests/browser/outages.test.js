/** @file What a console shows after an outage has ended. */

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { launchBrowser, waitForText, waitUntil } from "./support/browser.js";
import { Campus } from "./support/campus.js";
import { Network } from "./support/network.js";

describe("a console after an outage", () => {
  let network, browser, listener, page;
  const speakers = [];

  const startSpeaker = async (name) => {
    const station = await network.startStation(name, { "audio-input": "generated" });
    speakers.push(station);
    await station.sendRequest("POST", "floor");
    return station;
  };
  const findTile = (name) => page.locator(".speaker", { hasText: name });

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    listener = new Campus(await network.startStation("Namur"), browser);
    page = await listener.openConsole();
    await startSpeaker("Arlon");
    await waitForText(page, ".speaker:not(.frozen)", "Arlon");
  });

  after(async () => {
    await browser?.close();
    network?.stop();
  });

  it("counts a cut downlink in the lost sound, and charts each of its seconds", async () => {
    await sleep(7000);
    network.injectFault("cut", listener.station, 20, "down");
    await sleep(24_000);
    const lostPercent = parseFloat(await page.locator("#audio-lost").textContent());
    assert.ok(lostPercent > 60 && lostPercent < 75, `${lostPercent}% of the sound lost`);
    const fullBarCount = (await page.locator("#loss-bars").getAttribute("d")).split("v-1h").length - 1;
    assert.ok(fullBarCount >= 18 && fullBarCount <= 20, `${fullBarCount} s of total loss`);
  });

  it("removes the tile of a speaker that releases a slot which another one had lost", async () => {
    for (const name of ["Dinant", "Huy", "Mons"]) await startSpeaker(name);
    await listener.waitForState(({ slots }) => slots.every(({ state }) => state === "held"));
    await speakers[0].stop();
    const successor = await startSpeaker("Spa");
    await waitForText(page, ".speaker:not(.frozen)", "Spa");
    await successor.sendRequest("DELETE", "floor");
    await waitUntil("the tile is removed", async () => (await findTile("Spa").count()) === 0, 2500);
    await sleep(5000);
    assert.doesNotMatch(await page.locator("#messages").textContent(), /Spa/);
    assert.deepEqual(page.errors, []);
  });

  it("tells a waiting speaker that the last slot is kept, and gives it back to the presenter", async () => {
    const presenter = speakers.at(-1);
    await presenter.sendRequest("POST", "floor");
    await presenter.sendRequest("POST", "presenter");
    await listener.waitForState((state) => state.presenter === "Spa");
    await listener.station.sendRequest("POST", "floor");
    network.injectFault("cut", presenter, 12, "both");
    await waitForText(page, "#floor-status", "The last slot is kept for the presenter");
    await listener.waitForState((state) => state.presenter === "Spa");
    assert.equal((await listener.getOwnStatus()).floor, "waiting");
  });
});
