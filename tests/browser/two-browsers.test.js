/** @file A laptop and the hall's computer on one console, while the laptop's connection drops. */

import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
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

  const listStateFiles = (fileName) =>
    readdirSync(network.directory, { recursive: true })
      .filter((path) => path.startsWith("station-") && path.endsWith(`/${fileName}`))
      .map((path) => `${network.directory}/${path}`);
  const removeStateFiles = (fileName) => listStateFiles(fileName).forEach((path) => rmSync(path));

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
    const restoreConnections = await disconnectLaptop();
    await choose();
    await campus.station.restart("SIGTERM");
    return restoreConnections;
  }

  /** Removes the lease of the floor request, so that it outlasts the outage. Returns the function that ends that. */
  async function disconnectLaptop() {
    await campus.station.sendRequest("POST", "floor", { media: (await campus.getOwnStatus()).requested_media });
    const restoreConnections = relay.dropConnections();
    await waitForCaptures("");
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

  for (const isRestarted of [false, true]) {
    const trigger = isRestarted ? "a release and a restart" : "a release";
    it(`stay muted at Go on air again if another client muted them before ${trigger}`, async () => {
      await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 1);
      const restoreConnections = await disconnectLaptop();
      await campus.station.sendRequest("PATCH", "floor", { add: ["audio"] });
      await campus.station.sendRequest("PATCH", "floor", { remove: ["audio"], mute_screen_sound: true });
      await campus.station.sendRequest("DELETE", "floor");
      if (isRestarted) await campus.station.restart("SIGTERM");
      restoreConnections();
      await waitForMicrophoneEnd();
      await clickButton(laptop, "Go on air again");
      await campus.waitForState(({ own }) => own.requested_media);
      assert.deepEqual((await campus.getOwnStatus()).requested_media, []);
      assert.ok((await campus.getOwnStatus()).screen_sound_muted);
      assert.equal(await laptop.locator("#microphone").getAttribute("aria-pressed"), "false");
    });
  }

  it("add nothing to a request that the hall's user made after the restart", async () => {
    await openSlides(laptop, [6]);
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 2);
    const restoreConnections = await disconnectLaptop();
    await campus.station.restart("SIGTERM");
    const { process_id: processId } = await campus.station.getState();
    await hall.waitForFunction((id) => sessionStorage.getItem("description.process_id") === id, processId);
    await clickButton(hall, "Request floor");
    await campus.waitForMedia("audio");
    restoreConnections();
    await laptop.waitForFunction(() => sessionStorage.getItem("floor.request") === "null");
    await waitForMicrophoneEnd();
    assert.deepEqual((await campus.getOwnStatus()).requested_media, ["audio"]);
  });

  it("outlast a failure of their connection, but do not start after a long one", async () => {
    const interruptShare = async () => {
      await Promise.all([relay.discardAnswer("/api/capture/screen"), clickButton(laptop, "Share")]);
      return relay.dropConnections();
    };
    (await interruptShare())();
    await campus.waitForMedia("audio,screen");
    await waitForCaptures("audio,screen");
    await waitForInputToSettle();
    const isSourceChange = (response) => response.request().method() === "PATCH";
    const restoreCapture = relay.closeSockets("/api/capture/screen");
    await campus.waitForMedia("audio");
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request")).media.length === 1);
    await Promise.all([laptop.waitForResponse(isSourceChange), restoreCapture()]);
    await campus.waitForMedia("audio,screen");
    await clickButton(laptop, "Share");
    await campus.waitForMedia("audio");

    const restoreConnections = await interruptShare();
    await openSlides(hall, [2]);
    await waitForText(laptop, "#messages", "so the screen stays off");
    restoreConnections();
    await laptop.locator('#share-slides[aria-pressed="true"]').waitFor();
    await waitForInputToSettle();
    assert.equal((await campus.station.getState()).deck.is_replaced_by_capture, false);
  });

  it("deliver a mute of the room's microphone and a release after an outage, unless a user has chosen since", async () => {
    await clickButton(laptop, "Mic");
    await campus.waitForMedia("");
    await campus.station.sendRequest("POST", "floor", { media: ["audio"] });
    await laptop.locator('#microphone[aria-pressed="true"]').waitFor();
    const { station } = campus;
    const toggleMicrophone = async () => {
      for (const change of ["remove", "add"]) await station.sendRequest("PATCH", "floor", { [change]: ["audio"] });
    };
    for (const [name, choose, expected] of [
      ["Mic", toggleMicrophone, "audio"],
      ["Mic", null, ""],
      ["Release floor", () => station.sendRequest("POST", "presenter"), ""],
      ["Release floor", null, undefined],
    ]) {
      await waitForInputToSettle();
      const restoreConnections = relay.dropConnections();
      const isCommand = (request) => request.url().endsWith("/api/floor");
      await Promise.all([laptop.waitForEvent("requestfailed", isCommand), clickButton(laptop, name)]);
      await choose?.();
      // The next click must follow a state that includes this choice.
      const firstState = laptop
        .waitForEvent("websocket", (socket) => socket.url().includes("/api/events"))
        .then((socket) => socket.waitForEvent("framereceived"));
      await Promise.all([firstState, laptop.waitForResponse("**/api/state"), restoreConnections()]);
      if (choose) await waitForInputToSettle();
      await campus.waitForMedia(expected);
    }
  });

  it("do not request the floor again if a user chose to stay off air after the restart", async () => {
    const restoreConnections = await restartWhileDisconnected(() => {});
    await campus.station.sendRequest("DELETE", "floor");
    restoreConnections();
    await waitForText(laptop, "#floor-lost", "You are off air");
    assert.equal((await campus.getOwnStatus()).requested_media, null);
  });

  it("do not put the room's microphone in place of one that the hall started after the restart", async () => {
    await clickButton(laptop, "Mic");
    await campus.waitForMedia("");
    await laptop.evaluate(() => localStorage.removeItem("device.audio"));
    await clickButton(laptop, "Mic");
    await laptop.waitForFunction(() => {
      const request = JSON.parse(sessionStorage.getItem("floor.request"));
      return request?.media.length === 1 && request.captured.length + request.foreign.length === 0;
    });
    const restoreConnections = await disconnectLaptop();
    await campus.station.restart("SIGTERM");
    await campus.station.sendRequest("POST", "floor", { media: [] });
    const { process_id: processId } = await campus.station.getState();
    await hall.waitForFunction((id) => sessionStorage.getItem("description.process_id") === id, processId);
    await waitForText(hall, "#floor-phase", "On air");
    await hall.evaluate(() => localStorage.setItem("device.audio", "default"));
    await clickButton(hall, "Mic");
    await campus.waitForMedia("audio");
    await waitForCaptures("audio");
    const floorResponse = laptop.waitForResponse((response) => response.request().method() === "POST");
    restoreConnections();
    await floorResponse;
    assert.deepEqual((await campus.getOwnStatus()).captured_media, ["audio"]);
  });

  it("return to a station whose old disk holds the end of an earlier seminar", async () => {
    await campus.takePresenterRole();
    await campus.station.sendRequest("PUT", "seminar/end");
    const oldFiles = listStateFiles("seminar").map((path) => [path, readFileSync(path)]);
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.isSeminarEnded);
    await campus.station.sendRequest("DELETE", "seminar/end");
    await laptop.waitForFunction(() => !JSON.parse(sessionStorage.getItem("floor.request")).isSeminarEnded);
    await campus.station.stop("SIGTERM");
    removeStateFiles("sources");
    for (const [path, content] of oldFiles) writeFileSync(path, content);
    await campus.station.start();
    await campus.waitForState(({ own }) => own.presenter === "presenting");
  });

  for (const isRequestedAgain of [false, true]) {
    const change = isRequestedAgain ? "given up and requested again" : "given up";
    it(`return ${isRequestedAgain ? "with" : "without"} a role that was ${change} before a restart`, async () => {
      await campus.takePresenterRole();
      await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.isPresenter);
      const restoreConnections = await restartWhileDisconnected(async () => {
        await campus.station.sendRequest("DELETE", "presenter");
        if (isRequestedAgain) await campus.station.sendRequest("POST", "presenter");
      });
      restoreConnections();
      await campus.waitForMedia("audio,screen");
      if (isRequestedAgain) await campus.waitForState(({ own }) => own.presenter === "presenting");
      await waitForInputToSettle();
      assert.equal((await campus.getOwnStatus()).presenter, isRequestedAgain ? "presenting" : "idle");
    });
  }

  it("return without turning back a page that was turned before a restart", async () => {
    await openSlides(laptop, [3, 4]);
    await laptop.waitForFunction(() => {
      const request = JSON.parse(sessionStorage.getItem("floor.request"));
      return request?.media.length === 2 && request.deck?.page === 1;
    });
    const restoreConnections = await disconnectLaptop();
    await campus.station.sendRequest("PUT", "deck/page", { page: 2 });
    await campus.station.restart("SIGTERM");
    restoreConnections();
    await campus.waitForMedia("audio,screen");
    await waitForInputToSettle();
    assert.equal((await campus.station.getState()).deck.page, 2);
  });

  for (const isRestarted of [false, true]) {
    it(`return without a description that was discarded ${isRestarted ? "before a restart" : "meanwhile"}`, async () => {
      await campus.station.sendRequest("PUT", "description", { text: "Draft" });
      await laptop.waitForFunction(() => sessionStorage.getItem("description") === "Draft");
      await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 1);
      const restoreConnections = await disconnectLaptop();
      await campus.station.sendRequest("PUT", "description", { text: "" });
      if (isRestarted) await campus.station.restart("SIGTERM");
      restoreConnections();
      await campus.waitForMedia("audio");
      await waitForInputToSettle();
      assert.equal((await campus.getOwnStatus()).description, "");
    });
  }

  it("return with the description if the station lost only the file that holds it", async () => {
    await campus.station.sendRequest("PUT", "description", { text: "Kept" });
    await laptop.waitForFunction(() => sessionStorage.getItem("description") === "Kept");
    await laptop.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 1);
    await campus.station.stop("SIGTERM");
    removeStateFiles("seminar");
    await campus.station.start();
    await campus.waitForState(({ own }) => own.description === "Kept");
    await campus.waitForMedia("audio");
    await campus.station.sendRequest("PUT", "description", { text: "" });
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
    removeStateFiles("sources");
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
    // A share that is still starting would request the floor after the outage.
    const isSourceChange = (response) => response.request().method() === "PATCH";
    await Promise.all([laptop.waitForResponse(isSourceChange), clickButton(laptop, "Share")]);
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
