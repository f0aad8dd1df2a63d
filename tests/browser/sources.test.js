/** @file Only what a user chose goes on air, and the console says what is on air. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, it } from "node:test";

import {
  clickButton,
  clickSettled,
  createSlideFile,
  dragMouse,
  holdNextRequest,
  launchBrowser,
  openConsole,
  openSlides,
  readScreenSamples,
  waitForScreenSample,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";

const SMALL_WINDOW = { viewport: { width: 1100, height: 650 } };
const [ROOM_CODE, CLIP_CODE] = [900, 901];
const isShare = (code) => code > 1e12;

describe("the choice of sources", () => {
  let network, browser, lecturer, viewer, clipPath;

  const waitForCode = (predicate) => waitForScreenSample(viewer.page, Date.now(), ({ code }) => predicate(code));
  const waitForSources = (expected) =>
    viewer.waitForState(({ slots }) => slots.find(({ holder }) => holder === "Namur")?.sources?.join() === expected);
  const isPressed = async (page, selector) => (await page.locator(selector).getAttribute("aria-pressed")) === "true";
  const isAudible = () => viewer.page.evaluate(() => window.countAudibleMilliseconds(Date.now() - 500) > 0);

  /** Presents three slides, from a console whose shared window is small. */
  async function presentSlides() {
    const page = await lecturer.presentSlides(SMALL_WINDOW);
    await page.evaluate(() => Object.assign(window.sharedWindow, { width: 352, height: 200 }));
    return page;
  }

  async function openClip(page, path = clipPath) {
    await page.locator("#clip-file").setInputFiles(path);
    await waitForCode((code) => code === CLIP_CODE);
  }

  async function muteMicrophone(page) {
    await clickButton(page, "Mic");
    await lecturer.waitForMedia("screen");
  }

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    viewer = new Campus(await network.startStation("Mons", { "screen-input": "generated" }), browser);
    await viewer.station.sendRequest("PUT", "screen", { screen: "static", size: "320x180" });
    await viewer.openConsole(SMALL_WINDOW);
    const [roomPath, stillPath] = ["room", "clip.png"].map((name) => join(network.directory, name));
    mkdirSync(roomPath);
    for (const [path, code] of [
      [join(roomPath, "1.png"), ROOM_CODE],
      [stillPath, CLIP_CODE],
    ]) {
      writeFileSync(path, await viewer.page.evaluate((number) => window.renderSlide(number), code), "base64");
    }
    clipPath = join(network.directory, "clip.mp4");
    const options = "-f lavfi -i aevalsrc=0.4*sin(2*PI*440*t) -t 40 -s 352x198 -pix_fmt yuv420p -movflags faststart";
    execFileSync("ffmpeg", ["-v", "error", "-loop", "1", "-r", "2", "-i", stillPath, ...options.split(" "), clipPath]);
    lecturer = new Campus(await network.startStation("Namur", { "screen-input": roomPath }), browser);
  });
  afterEach(async () => {
    const errors = [lecturer, viewer].flatMap(({ page }) => page?.errors.splice(0) ?? []);
    await lecturer.closeConsole();
    if (lecturer.station.process.signalCode) await lecturer.station.start();
    await lecturer.station.sendRequest("DELETE", "deck");
    for (const { station } of [lecturer, viewer]) await station.sendRequest("DELETE", "floor");
    await viewer.waitForState(({ slots }) => slots.every(({ state }) => state !== "held"));
    assert.deepEqual(errors, []);
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("keeps the room's deck off air when the slides are closed under a clip", async () => {
    const page = await presentSlides();
    for (const stopClip of [() => clickButton(page, "Clip"), () => page.reload()]) {
      const startTime = Date.now();
      await openSlides(page, [1]);
      await openClip(page);
      await clickButton(page, "Close slides");
      await lecturer.waitForState(({ deck }) => deck?.name === "room");
      await waitForInputToSettle();
      await stopClip();
      await waitForInputToSettle();
      await waitForInputToSettle();
      assert.ok((await readScreenSamples(viewer.page, startTime)).every(({ code }) => code !== ROOM_CODE));
      await waitForSources("audio");
    }
  });

  it("stops a share that another tab replaces, so that a restart does not bring it back", async () => {
    const page = await presentSlides();
    const secondTab = await lecturer.openTab();
    for (const showSlides of [() => clickButton(secondTab, "Show slides"), () => openSlides(secondTab, [50])]) {
      await clickButton(page, "Share");
      await waitForCode(isShare);
      await showSlides();
      await waitForCode((code) => code !== null && !isShare(code));
      await waitUntil("Share is off", async () => !(await isPressed(page, "#share-display")));
    }
    await lecturer.station.restart();
    await lecturer.waitForState(({ own }) => own.screen?.page === 1);
  });

  it("keeps a clip on air that is opened during a slow upload", async () => {
    const page = await presentSlides();
    const releaseUpload = await holdNextRequest(page, "/api/deck");
    await page.locator("#slide-files").setInputFiles(join(network.directory, "room", "1.png"));
    await waitForText(page, "#messages", "Opening the slides");
    await openClip(page);
    await releaseUpload();
    await waitForInputToSettle();
    assert.equal((await lecturer.station.getState()).deck.is_replaced_by_capture, true);
  });

  it("opens slides whose upload outlasts a clip", async () => {
    const page = await presentSlides();
    await openClip(page);
    const releaseUpload = await holdNextRequest(page, "/api/deck");
    await page.locator("#slide-files").setInputFiles(await createSlideFile(page, 60));
    await waitForText(page, "#messages", "Opening the slides");
    await page.locator("#clip-player").dispatchEvent("ended");
    await page.locator("#clip-player").waitFor({ state: "detached" });
    await releaseUpload();
    await waitForCode((code) => code === 60);
  });

  it("returns to the slides at the end of a clip, and shares a screen that is picked after it", async () => {
    const page = await presentSlides();
    await openClip(page);
    await page.evaluate(() => {
      const { getDisplayMedia } = navigator.mediaDevices;
      navigator.mediaDevices.getDisplayMedia = () =>
        new Promise((resolve) => (window.pickScreen = resolve)).then(getDisplayMedia);
    });
    await clickButton(page, "Share");
    await page.waitForFunction(() => "pickScreen" in window);
    await page.locator("#clip-player").dispatchEvent("ended");
    await lecturer.waitForState(({ own }) => own.screen?.page === 1);
    await page.evaluate(() => window.pickScreen());
    await waitForCode(isShare);
  });

  it("leaves the slides of a closed tab off air with the next request", async () => {
    const page = await presentSlides();
    // Chromium sometimes ends a tab's devices before the tab, which is no mute.
    await page.evaluate(() => window.openedTracks.forEach((track) => track.dispatchEvent(new Event("ended"))));
    await lecturer.waitForMedia("screen");
    await page.close();
    await lecturer.station.sendRequest("DELETE", "floor");
    const nextTab = await lecturer.openTab();
    await clickButton(nextTab, "Request floor");
    await lecturer.waitForState(({ own }) => own.requested_media?.includes("audio"));
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["audio"]);
  });

  it("does not go on air again with another upload of the same name", async () => {
    const page = await presentSlides();
    await lecturer.station.sendRequest("DELETE", "floor");
    await waitForText(page, "#floor-lost", "You are off air");
    const form = new FormData();
    for (const code of [71, 72, 73]) {
      const { name, buffer } = await createSlideFile(page, code);
      form.append("file", new Blob([buffer]), name);
    }
    const deck = await (await fetch(`${lecturer.station.url}/api/deck`, { method: "PUT", body: form })).json();
    assert.equal(deck.name, "3 images");
    await clickButton(page, "Go on air again");
    await lecturer.waitForState(({ own }) => own.presenter === "presenting");
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["audio"]);
  });

  it("starts a clip with Space after any click, and silences it with its player", async () => {
    const page = await presentSlides();
    await openClip(page);
    await muteMicrophone(page);
    await page.keyboard.press("Space");
    await page.waitForFunction(() => document.querySelector("#clip-player").currentTime > 1.5);
    await waitUntil("the clip is audible", isAudible);
    await page.locator("#clip-player").evaluate((player) => (player.muted = true));
    await waitUntil("the clip is silent", async () => !(await isAudible()), 10_000);
  });

  it("takes a clip's sound off air for a request to mute, also across a restart and a release, and says what is sent", async () => {
    await viewer.takePresenterRole();
    const page = await lecturer.openConsole(SMALL_WINDOW);
    await waitForText(page, "#stage-speaker", "Mons");
    await page.locator("#clip-file").setInputFiles(clipPath);
    await waitForSources("audio,screen");
    await waitForText(page, "#floor-detail", "Every campus can open your screen now");
    const slot = Number.parseInt((await lecturer.getOwnStatus()).grant);
    await viewer.station.sendRequest("PUT", `slots/${slot}/request`, { action: "mute" });
    await clickButton(page, "Mute now");
    await waitForSources("screen");
    await page.locator("#countdown").waitFor({ state: "hidden" });
    await waitForText(page, "#floor-detail", "and so is any sound of your screen");
    await lecturer.station.restart();
    await lecturer.waitForState(({ own }) => own.requested_media?.join() === "screen" && own.screen_sound_muted);
    await clickButton(page, "Release floor");
    await lecturer.waitForState(({ own }) => own.requested_media === null);
    await waitForText(page, "#floor-label", "Request floor");
    await page.locator("#clip-file").setInputFiles(clipPath);
    await lecturer.waitForMedia("screen");
    assert.ok((await lecturer.getOwnStatus()).screen_sound_muted);
    await clickButton(page, "Mic");
    await waitForSources("audio,screen");
  });

  it("keeps a clip silent after a restart although the station never received Mute now", async () => {
    await viewer.takePresenterRole();
    const page = await lecturer.openConsole(SMALL_WINDOW);
    await waitForText(page, "#stage-speaker", "Mons");
    await page.locator("#clip-file").setInputFiles(clipPath);
    await waitForSources("audio,screen");
    await page.route("**/api/floor", (route) => route.abort());
    const slot = Number.parseInt((await lecturer.getOwnStatus()).grant);
    await viewer.station.sendRequest("PUT", `slots/${slot}/request`, { action: "mute" });
    await Promise.all([page.waitForEvent("requestfailed"), clickButton(page, "Mute now")]);
    await lecturer.station.restart("SIGTERM");
    await lecturer.waitForMedia("screen");
    assert.ok((await lecturer.getOwnStatus()).screen_sound_muted);
    assert.ok(page.errors.splice(0).every((message) => /not responding/.test(message)));
  });

  it("says that a mute and a release apply when the station is back, and refuses to undo them", async () => {
    const page = await presentSlides();
    await lecturer.station.stop();
    await clickButton(page, "Mic");
    await waitForText(page, "#messages .info", "Your microphone goes off as soon as the station is back");
    await waitForText(page, "#floor-detail", "Your microphone goes off");
    assert.equal(await isPressed(page, "#microphone"), false);
    await clickButton(page, "Mic");
    await waitForText(page, "#messages", "so the microphone stays off");
    assert.match(page.errors.splice(0).join(), /^[^.]*so the microphone stays off[^,]*$/);
    await lecturer.station.start();
    await lecturer.waitForMedia("screen");
    await waitForText(page, "#floor-label", "Release floor");
    await lecturer.station.stop();
    await clickButton(page, "Release floor");
    await waitForText(page, "#messages .info", "You go off air as soon as the station is back");
    await lecturer.station.start();
    await waitForText(page, "#floor-phase", "Not on air");
    await waitForInputToSettle();
    assert.equal((await lecturer.getOwnStatus()).requested_media, null);
  });

  it("brings the slides back after a clip that ends while the station is down", async () => {
    const page = await presentSlides();
    await openClip(page);
    await lecturer.station.stop();
    await page.locator("#clip-player").evaluate((player) => {
      player.currentTime = player.duration - 0.2;
      return player.play();
    });
    await page.locator("#clip-player").waitFor({ state: "detached" });
    await waitForText(page, "#floor-phase", "Disconnected");
    await lecturer.station.start();
    await lecturer.waitForState(({ own }) => own.screen?.page === 1);
    await lecturer.waitForMedia("audio,screen");
  });

  it("refuses a source that is started while the station is down, and brings the slides back", async () => {
    const page = await presentSlides();
    await lecturer.station.stop();
    await page.locator("#clip-file").setInputFiles(clipPath);
    await waitForText(page, "#messages", "so the screen stays off");
    await waitForText(page, "#floor-phase", "Disconnected");
    await clickButton(page, "Camera");
    await waitForText(page, "#messages", "so the camera stays off");
    await lecturer.station.start();
    await lecturer.waitForState(({ own }) => own.screen?.page === 1);
    await lecturer.waitForMedia("audio,screen");
    assert.deepEqual([await isPressed(page, "#share-clip"), await isPressed(page, "#camera")], [false, false]);
    assert.ok(page.errors.splice(0).every((message) => /not responding|worklet/.test(message)));
  });

  it("keeps the room's deck off air after a restart if the API had replaced it", async () => {
    await lecturer.station.sendRequest("PUT", "screen", { screen: clipPath });
    const page = await lecturer.openConsole(SMALL_WINDOW);
    await clickButton(page, "Request floor");
    await page.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.length === 2);
    await lecturer.station.restart();
    await lecturer.waitForState(({ own }) => own.requested_media?.includes("audio"));
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["audio"]);
  });

  it("changes nothing for a duplicate of the tab", async () => {
    const page = await presentSlides();
    await openClip(page);
    const [duplicate] = await Promise.all([page.waitForEvent("popup"), page.evaluate(() => void window.open("/"))]);
    await duplicate.locator("footer:not([inert])").waitFor();
    await waitForInputToSettle();
    await duplicate.close();
    await waitForInputToSettle();
    const { own, deck } = await lecturer.station.getState();
    assert.deepEqual([own.requested_media, deck.is_replaced_by_capture], [["audio", "screen"], true]);
  });

  it("keeps the devices through a reload beside a second tab, and closes them at that tab's release", async () => {
    const page = await presentSlides();
    const secondTab = await lecturer.openTab();
    // The second tab sees the microphone leave the request before the page is back.
    await page.goto("about:blank");
    await lecturer.waitForMedia("screen");
    await waitForInputToSettle();
    await page.goto(lecturer.station.url);
    await lecturer.waitForMedia("audio,screen");
    await clickButton(secondTab, "Release floor");
    await page.waitForFunction(() => window.openedTracks.every((track) => track.readyState === "ended"));
  });

  it("does not switch Room on because another browser shares its screen", async () => {
    const page = await lecturer.openConsole(SMALL_WINDOW);
    await clickButton(page, "Room");
    const laptop = await openConsole(browser, lecturer.station.url);
    await clickButton(laptop, "Share");
    await waitForCode(isShare);
    await clickButton(laptop, "Release floor");
    await clickButton(page, "Request floor");
    await lecturer.waitForState(({ own }) => own.requested_media?.includes("audio"));
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["audio"]);
    await laptop.close();
  });

  it("reads a clip while the page's timers are throttled, as those of a hidden tab are", async () => {
    const page = await presentSlides();
    await page.evaluate(() => (window.setInterval = () => 0));
    await openClip(page);
  });

  it("marks a clip whose page hangs while its sound goes on", async () => {
    const page = await presentSlides();
    await openClip(page);
    await page.locator("#clip-player").evaluate((player) => player.play());
    await Promise.all([
      page.evaluate(() => {
        for (const endTime = Date.now() + 4000; Date.now() < endTime;);
      }),
      waitForText(viewer.page, "#frozen-banner", "the screen encoder of Namur has stopped"),
    ]);
    await viewer.page.locator("#frozen-banner").waitFor({ state: "hidden" });
  });

  it("returns to the slides when a clip is truncated", async () => {
    const page = await presentSlides();
    const path = join(network.directory, "truncated.mp4");
    const data = readFileSync(clipPath);
    writeFileSync(path, data.subarray(0, data.length / 3));
    await openClip(page, path);
    await page.locator("#clip-player").evaluate((player) => Object.assign(player, { playbackRate: 8 }).play());
    await waitForText(page, "#messages", "The rest of truncated.mp4 cannot be played");
    await lecturer.waitForState(({ own }) => own.screen?.page === 1);
  });

  it("sends no label that Esc cancels, and keeps the area through a pause of the station", async () => {
    const page = await presentSlides();
    await dragMouse(page, [0.1, 0.1], [0.3, 0.3]);
    await page.keyboard.type("oops");
    await page.keyboard.press("Escape");
    await waitForInputToSettle();
    await viewer.waitForState(({ focus }) => focus.areas.length === 1);
    assert.ok(!(await viewer.station.getState()).focus.areas[0].label);
    const { grant } = await lecturer.getOwnStatus();
    lecturer.station.process.kill("SIGSTOP");
    await viewer.waitForState(({ slots }) => slots.every(({ state }) => state !== "held"));
    lecturer.station.process.kill("SIGCONT");
    await viewer.waitForState(({ focus }) => focus.grant !== grant && focus.areas.length === 1);
  });

  it("keeps a viewer on an earlier slide while the lecturer passes it and restarts", async () => {
    const page = await presentSlides();
    const turnPage = async (key, number) => {
      await page.keyboard.press(key);
      await viewer.waitForState(({ shown_decks: decks }) => decks.some((deck) => deck?.page === number));
      await waitForInputToSettle();
    };
    await waitForText(viewer.page, "#history-position", "Slide 1 of 3");
    await turnPage("PageDown", 2);
    await viewer.page.keyboard.press("ArrowLeft");
    await turnPage("PageUp", 1);
    await lecturer.station.restart();
    await lecturer.waitForState(({ own }) => own.screen?.page === 1);
    await turnPage("End", 3);
    assert.equal(await viewer.page.locator("#history-position").textContent(), "Not live: slide 1 of 3");
  });

  it("gives the keys of a listening station to the speaker's slides, and not to its own deck", async () => {
    await viewer.station.sendRequest("POST", "floor");
    const page = await openConsole(browser, lecturer.station.url);
    await waitForText(page, "#stage-speaker", "Mons");
    await waitForInputToSettle();
    assert.ok(await page.locator("#slide-tools").isHidden());
    await page.close();
  });

  it("turns no page of its own deck with a key after a hand-over, until it opens slides again", async () => {
    await viewer.station.sendRequest("DELETE", "presenter");
    const page = await presentSlides();
    await lecturer.station.sendRequest("DELETE", "presenter");
    await viewer.takePresenterRole();
    await waitForText(page, "#stage-speaker", "Mons");
    await waitForInputToSettle();
    await page.locator("#microphone").focus();
    for (const keys of [["Space"], ["End"], ["2", "Enter"]]) {
      for (const key of keys) await page.keyboard.press(key);
      await waitForInputToSettle();
      await page.locator("#stage").focus();
      const { deck, own } = await lecturer.station.getState();
      assert.deepEqual([deck.page, own.requested_media], [1, ["audio", "screen"]], keys.join());
    }
    await page.keyboard.press("t");
    await page.locator("#thumbnails").waitFor({ state: "hidden" });
    await openSlides(page, [80, 81]);
    await waitForText(page, "#slide-position", "Slide 1 of 2");
    await page.locator("#next-slide:not([data-ignores-keys])").waitFor();
    await page.keyboard.press("PageDown");
    await lecturer.waitForState(({ deck }) => deck.page === 2);
  });

  it("keeps the presenter's own slide on its stage when another screen is heard first", async () => {
    const page = await presentSlides();
    const speaker = await page.evaluate(async () => {
      const { ScreenSelection } = await import("/stage/screen-selection.js");
      const [selection, state] = [new ScreenSelection(), await (await fetch("/api/state")).json()];
      selection.update({ state, speakers: [{ grant: "other", sources: ["screen"] }] });
      return selection.speaker;
    });
    assert.equal(speaker, undefined);
  });

  it("does not ask for the presenter role with slides that are opened without reception", async () => {
    await viewer.takePresenterRole();
    const page = await lecturer.openConsole(SMALL_WINDOW);
    await clickButton(page, "Request floor");
    await waitForText(page, "#floor-phase", "On air");
    network.injectFault("cut", lecturer.station, 12, "down");
    await lecturer.waitForState(({ presenter }) => presenter === null);
    await waitForInputToSettle();
    await page.locator("#slide-files").setInputFiles(join(network.directory, "room", "1.png"));
    await lecturer.waitForState(({ deck }) => deck.is_uploaded);
    await waitForInputToSettle();
    assert.equal((await lecturer.getOwnStatus()).presenter, "idle");
    await lecturer.waitForState(({ presenter }) => presenter === "Mons");
  });

  it("turns no page of its own deck with a key after going back in another speaker's slides", async () => {
    await viewer.station.sendRequest("DELETE", "presenter");
    const page = await presentSlides();
    await openSlides(viewer.page, [70, 71]);
    await clickSettled(page.locator(".speaker", { hasText: "Mons" }).locator(".show-screen"));
    await waitForText(page, "#history-position", "Slide 1 of 2");
    await viewer.station.sendRequest("PUT", "deck/page", { page: 2 });
    await waitForText(page, "#history-position", "Slide 2 of 2");
    await clickSettled(page.getByRole("button", { name: "Back" }));
    await waitForText(page, "#history-position", "Not live");
    for (const key of ["ArrowRight", "End"]) {
      await page.keyboard.press(key);
      await waitForInputToSettle();
    }
    assert.equal((await lecturer.station.getState()).deck.page, 1);
  });

  /** Returns the lecturer's own status once it is final, after a restart during which the viewer ended the seminar. */
  async function restartAfterRemoteEnd(leaveSeminar) {
    const page = await presentSlides();
    await lecturer.station.stop("SIGTERM");
    await viewer.takePresenterRole();
    await viewer.station.sendRequest("PUT", "seminar/end");
    await leaveSeminar();
    await lecturer.station.start();
    const { process_id: processId } = await lecturer.station.getState();
    await page.waitForFunction((id) => JSON.parse(sessionStorage.getItem("floor.request")).processId === id, processId);
    await waitForInputToSettle();
    await lecturer.waitForState(({ own }) => own.floor === "idle" || own.presenter === "presenting");
    return lecturer.getOwnStatus();
  }

  it("stays off air after a restart if another campus has ended the seminar and given up the role", async () => {
    const own = await restartAfterRemoteEnd(async () => {
      await viewer.station.sendRequest("DELETE", "presenter");
      // The restarted station must not hear a summary of that presenter.
      await viewer.waitForState(({ presenter }) => presenter === null);
      await waitForInputToSettle();
    });
    assert.equal(own.requested_media, null);
    await waitForText(lecturer.page, "#floor-lost", "You are off air");

    // That end is known to the next request, even if an outage hides it before the next restart.
    await clickButton(lecturer.page, "Go on air again");
    await lecturer.waitForState(({ own, seminar_ended: isEnded }) => own.floor === "on_air" && isEnded);
    await lecturer.page.locator("#present").click();
    await waitForText(lecturer.page, "#floor-detail", "You are the presenter");
    network.injectFault("cut", lecturer.station, 8, "down");
    await lecturer.waitForState(({ slots }) => slots.every(({ holder }) => holder !== "Mons"));
    await waitForInputToSettle();
    await lecturer.station.restart("SIGTERM");
    await lecturer.waitForState(({ own }) => own.presenter === "presenting");
  });

  it("known issue: goes on air after a restart although another campus ended the seminar and fell silent", async () => {
    const { requested_media: media } = await restartAfterRemoteEnd(async () => {
      await viewer.station.sendRequest("DELETE", "floor");
      await viewer.waitForState(({ link }) => link.silence_ms > 2000);
    });
    assert.throws(() => assert.equal(media, null), assert.AssertionError);
  });

  it("does not reopen an ended seminar after a restart", async () => {
    const page = await presentSlides();
    await lecturer.station.sendRequest("PUT", "seminar/end");
    await page.locator("#seminar-ended").waitFor();
    await lecturer.station.restart();
    await waitForText(page, "#floor-lost", "You are off air");
    assert.equal((await lecturer.getOwnStatus()).requested_media, null);
  });
});
