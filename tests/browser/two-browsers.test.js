/** @file A laptop and the hall's computer on one console, while the laptop's connection drops. */

import assert from "node:assert/strict";
import { readdirSync, rmSync } from "node:fs";
import { after, afterEach, before, beforeEach, describe, it } from "node:test";

import {
  advanceWallClock,
  clickButton,
  launchBrowser,
  openConsole,
  openSlides,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
} from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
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

  /** Shares the laptop's screen, disconnects it, and lets it return to a station that restarted after `choose`. */
  async function restartWhileDisconnected(choose) {
    await clickButton(laptop, "Share");
    await campus.waitForMedia("audio,screen");
    await waitForText(laptop, "#floor-phase", "On air");
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 2);
    await campus.station.sendRequest("POST", "floor", { media: ["audio", "screen"] });
    const restoreConnections = relay.dropConnections();
    await waitForCaptures("");
    await choose();
    await campus.station.restart("SIGTERM");
    return restoreConnections;
  }

  it("do not return after a restart if the hall replaced and muted them before it", async () => {
    const restoreConnections = await restartWhileDisconnected(async () => {
      await openSlides(hall, [9]);
      await campus.waitForMedia("screen");
      for (const expected of ["audio,screen", "screen"]) {
        await clickButton(hall, "Mic");
        await campus.waitForMedia(expected);
      }
      await hall.close();
    });
    restoreConnections();
    await campus.waitForState(({ own }) => own.floor === "on_air");
    const { requested_media: media, captured_media: capturedMedia } = await campus.getOwnStatus();
    assert.deepEqual([media, capturedMedia], [[], []]);
    await waitForMicrophoneEnd();
  });

  it("do not request the floor again after a restart if it was released before it", async () => {
    const restoreConnections = await restartWhileDisconnected(() => campus.station.sendRequest("DELETE", "floor"));
    restoreConnections();
    await waitForText(laptop, "#floor-lost", "You are off air");
    await waitForMicrophoneEnd();
    const { requested_media: media, captured_media: capturedMedia } = await campus.getOwnStatus();
    assert.deepEqual([media, capturedMedia], [null, []]);
  });

  it("do not return into a request that was muted after the restart", async () => {
    const restoreConnections = await restartWhileDisconnected(() => {});
    await hall.close();
    await campus.station.sendRequest("POST", "floor", { media: ["audio"] });
    await campus.station.sendRequest("PATCH", "floor", { remove: ["audio"] });
    restoreConnections();
    await campus.waitForState(({ own }) => own.requested_media.includes("screen"));
    await waitForMicrophoneEnd();
    assert.deepEqual((await campus.getOwnStatus()).requested_media, ["screen"]);
    assert.equal(await laptop.evaluate(() => localStorage.getItem("source.audio")), "off");
  });

  it("do not request the floor again if it was released after the restart", async () => {
    const restoreConnections = await restartWhileDisconnected(() => {});
    await campus.station.sendRequest("POST", "floor", { media: [] });
    await campus.station.sendRequest("DELETE", "floor");
    restoreConnections();
    await waitForText(laptop, "#floor-lost", "You are off air");
    assert.equal((await campus.getOwnStatus()).requested_media, null);
  });

  it("known issue: the laptop takes the presenter role again that was given up before a restart", async () => {
    await campus.takePresenterRole();
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.isPresenter);
    const restoreConnections = await restartWhileDisconnected(() => campus.station.sendRequest("DELETE", "presenter"));
    restoreConnections();
    await campus.waitForMedia("audio,screen");
    const { presenter } = await campus
      .waitForState(({ own }) => own.floor === "on_air")
      .then(() => campus.getOwnStatus());
    assert.throws(() => assert.equal(presenter, "idle"), assert.AssertionError);
  });

  it("do not take the air from the room's microphone after a restart without the stored choices", async () => {
    const hallRelay = await startRelay(campus.station.url);
    await hall.close();
    hall = await openConsole(browser, hallRelay.url, VIEWPORT);
    let restoreHall;
    const restoreLaptop = await restartWhileDisconnected(async () => {
      await hall.locator('#microphone[aria-pressed="false"]').waitFor();
      await clickButton(hall, "Mic");
      await campus.waitForMedia("audio");
      await hall.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.join() === "audio");
      restoreHall = hallRelay.dropConnections();
    });
    await campus.station.stop();
    for (const name of readdirSync(network.directory).filter((name) => name.startsWith("station-"))) {
      rmSync(`${network.directory}/${name}/sources`, { force: true });
    }
    await campus.station.start();
    restoreLaptop();
    await campus.waitForMedia("audio,screen");
    await waitForCaptures("audio,screen");
    restoreHall();
    await waitForCaptures("screen");
    await campus.waitForMedia("audio,screen");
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

  it("stay off air if the laptop reads the states from before a restart two minutes late", async () => {
    await waitForText(laptop, "#floor-phase", "On air");
    const resumeStates = relay.stallSockets("/api/events");
    await waitForInputToSettle();
    await campus.station.stop();
    await waitForInputToSettle();
    await advanceWallClock(laptop, 120_000);
    resumeStates();
    await campus.station.start();
    await waitForText(laptop, "#floor-lost", "You are off air");
    assert.equal((await campus.getOwnStatus()).requested_media, null);
  });

  for (const action of ["mute", "release"]) {
    it(`do not take the hall off the air when the laptop learns late of a countdown to ${action}`, async (context) => {
      const presenter = new Campus(await network.startStation(`Chair ${action}`, { "audio-input": "generated" }));
      context.after(() => presenter.station.stop("SIGTERM"));
      await presenter.takePresenterRole();
      await campus.station.sendRequest("POST", "floor", { media: ["audio"] });
      await campus.waitForState(({ own }) => own.floor === "on_air");
      const { grant } = await campus.getOwnStatus();
      const slotIndex = Number.parseInt(grant);
      await presenter.waitForState(({ slots }) => slots[slotIndex].grant === grant && slots[slotIndex].sources?.length);
      await presenter.station.sendRequest("PUT", `slots/${slotIndex}/request`, { action });
      await laptop.locator("#countdown").waitFor();
      const restoreConnections = relay.dropConnections();
      await campus.waitForState(({ own }) => own.countdown.status === "complied" && own.captured_media.length === 0);
      await campus.station.sendRequest("POST", "floor", { media: ["audio"] });
      restoreConnections();
      await waitForMicrophoneEnd();
      await waitForText(laptop, "#floor-phase", "On air");
      await waitForInputToSettle();
      assert.deepEqual((await campus.getOwnStatus()).requested_media, ["audio"]);
    });
  }

  it("do not make the laptop an owner of a request that began during its outage", async () => {
    await waitForText(laptop, "#floor-phase", "On air");
    const restoreConnections = relay.dropConnections();
    await campus.waitForState(({ own }) => own.requested_media === null);
    await campus.station.sendRequest("POST", "floor", { media: ["audio"] });
    restoreConnections();
    await laptop.waitForFunction(() => sessionStorage.getItem("floor.request") === "null");
    await campus.station.restart();
    await waitForText(laptop, "#floor-lost", "You are off air");
    assert.equal((await campus.getOwnStatus()).requested_media, null);
  });

  it("return after a reload of a page that stored no request number, as that of 0.4.0", async () => {
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 1);
    await campus.station.sendRequest("POST", "floor", { media: ["audio"] });
    await laptop.goto(`${relay.url}/logo.svg`);
    await waitForCaptures("");
    await laptop.evaluate(() => {
      const request = JSON.parse(sessionStorage.getItem("floor.request"));
      sessionStorage.setItem("floor.request", JSON.stringify({ ...request, requestNumber: undefined }));
    });
    await laptop.goto(relay.url);
    await waitForCaptures("audio");
  });

  it("do not join a later request when a tab that left before its grant is opened again", async () => {
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 1);
    await laptop.goto(`${relay.url}/logo.svg`);
    await laptop.evaluate(() => {
      const request = JSON.parse(sessionStorage.getItem("floor.request"));
      sessionStorage.setItem("floor.request", JSON.stringify({ ...request, grant: null }));
    });
    await campus.waitForState(({ own }) => own.requested_media === null);
    await campus.station.sendRequest("POST", "floor", { media: [] });
    await laptop.goto(relay.url);
    await laptop.waitForFunction(() => sessionStorage.getItem("floor.request") === "null");
    const { requested_media: media, captured_media: capturedMedia } = await campus.getOwnStatus();
    assert.deepEqual([media, capturedMedia], [[], []]);
  });

  it("add no slides to a later request when they end off air", async () => {
    await openSlides(laptop, [5]);
    await laptop.locator('#screen img[alt="Slide 1"]').waitFor();
    await laptop.evaluate(async () => {
      const stream = await navigator.mediaDevices.getDisplayMedia();
      [window.sharedTrack] = stream.getTracks();
      navigator.mediaDevices.getDisplayMedia = async () => stream;
    });
    await clickButton(laptop, "Share");
    await waitForCaptures("audio,screen");
    const restoreConnections = relay.dropConnections();
    await campus.waitForState(({ own }) => own.requested_media === null);
    restoreConnections();
    await waitForCaptures("audio,screen");
    await waitForText(laptop, "#floor-lost", "You are off air");
    await campus.station.sendRequest("POST", "floor", { media: [] });
    await laptop.locator("#floor-lost").waitFor({ state: "hidden" });
    await laptop.evaluate(() => window.sharedTrack.dispatchEvent(new Event("ended")));
    await campus.waitForState(({ own }) => !own.captured_media.includes("screen"));
    await waitForInputToSettle();
    assert.deepEqual((await campus.getOwnStatus()).requested_media, []);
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
