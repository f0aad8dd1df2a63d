/** @file A laptop and the hall's computer on one console, while the laptop's connection drops. */

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, it } from "node:test";

import {
  clickButton,
  launchBrowser,
  openConsole,
  openSlides,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
} from "./support/browser.js";
import { Campus } from "./support/campus.js";
import { Network } from "./support/network.js";
import { startRelay } from "./support/relay.js";

const VIEWPORT = { width: 1100, height: 650 };

describe("the captures of a laptop", () => {
  let network, browser, campus, relay, laptop, hall;

  const waitForCaptures = (expected) => campus.waitForState(({ own }) => own.captured_media.join() === expected);
  const waitForMicrophoneEnd = () =>
    laptop.waitForFunction(() => window.openedTracks.every((track) => track.readyState === "ended"));

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    campus = new Campus(await network.startStation("Namur", { "audio-input": "generated" }), browser);
  });
  beforeEach(async () => {
    relay = await startRelay(campus.station.url);
    [laptop, hall] = await Promise.all([relay, campus.station].map(({ url }) => openConsole(browser, url, VIEWPORT)));
    await laptop.evaluate(() => {
      localStorage.setItem("device.audio", "default");
      Object.assign(window.sharedWindow, { width: 352, height: 200 });
    });
    await clickButton(laptop, "Request floor");
    await waitForCaptures("audio");
    await campus.waitForMedia("audio");
  });
  afterEach(async () => {
    await Promise.all([laptop.close(), hall.close()]);
    for (const path of ["deck", "floor"]) await campus.station.sendRequest("DELETE", path);
    await waitForCaptures("");
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("return after an outage, but not in place of the hall's slides or after its mute", async () => {
    await clickButton(laptop, "Share");
    await campus.waitForMedia("audio,screen");
    // This request has no lease, so that it outlasts an outage of any length.
    await campus.station.sendRequest("POST", "floor", { media: ["audio", "screen"] });
    let restoreConnections = relay.dropConnections();
    await campus.waitForMedia("");
    restoreConnections();
    await waitForCaptures("audio,screen");
    await campus.waitForMedia("audio,screen");

    restoreConnections = relay.dropConnections();
    await campus.waitForMedia("");
    await openSlides(hall, [7]);
    const { time } = await waitForScreenSample(hall, 0, ({ code }) => code === 7);
    for (const expected of ["audio,screen", "screen"]) {
      await clickButton(hall, "Mic");
      await campus.waitForMedia(expected);
    }
    restoreConnections();
    await waitForMicrophoneEnd();
    await laptop.locator('#share-display[aria-pressed="false"]').waitFor();
    const { requested_media: media, captured_media: capturedMedia } = await campus.getOwnStatus();
    assert.deepEqual([media, capturedMedia], [["screen"], []]);
    assert.ok((await readScreenSamples(hall, time)).every(({ code }) => [7, null].includes(code)));
  });

  it("are not replaced by the room's microphone when the hall repeats the request after a restart", async () => {
    await openSlides(hall, [8]);
    await waitForScreenSample(hall, 0, ({ code }) => code === 8);
    await campus.station.stop();
    relay.dropConnections();
    await campus.station.start();
    await campus.waitForState(({ own }) => own.screen?.page === 1);
    assert.deepEqual((await campus.getOwnStatus()).requested_media, ["screen"]);
    assert.notEqual(await hall.evaluate(() => localStorage.getItem("source.audio")), "off");
  });

  it("are not replaced by the room's microphone while their connection is dead and looks open", async () => {
    await waitForText(laptop, "#floor-phase", "On air");
    relay.stallSockets("/api/capture");
    await campus.station.restart();
    await campus.waitForState(({ own }) => {
      if (own.requested_media?.includes("audio")) assert.deepEqual(own.captured_media, ["audio"]);
      return own.requested_media?.includes("audio");
    });
  });

  it("do not go on air with the hall's request after their own has ended", async () => {
    const restoreConnections = relay.dropConnections();
    await campus.waitForState(({ own }) => own.requested_media === null);
    restoreConnections();
    await waitForCaptures("audio");
    await waitForText(laptop, "#floor-lost", "You are off air");
    await hall.evaluate(() => localStorage.setItem("source.audio", "station"));
    await clickButton(hall, "Request floor");
    await campus.waitForMedia("audio");
    assert.deepEqual((await campus.getOwnStatus()).captured_media, []);
    await waitForMicrophoneEnd();
  });
});
