/** @file No slip of a finger goes on air, goes off air, unmutes or discards. */

import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  clickSettled,
  dragMouse,
  holdNextRequest,
  launchBrowser,
  moveMouse,
  waitForScreenSample,
  waitForText,
} from "./support/browser.js";
import { Campus, pressTwice, stopClockAt, typeText, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";

const PHONE = { viewport: { width: 390, height: 844 }, hasTouch: true };
const LEASE_TIMEOUT_MS = 7000;

describe("a slip of a finger", () => {
  let network, browser, lecturer, guest, student;

  async function assertStillPresenting() {
    await waitForInputToSettle();
    const { floor, presenter, requested_media: media, questions } = await lecturer.getOwnStatus();
    assert.deepEqual([floor, presenter, media, questions], ["on_air", "presenting", ["audio", "screen"], []]);
  }

  const waitForLabels = (expected) =>
    lecturer.waitForState(({ focus }) => focus.areas.map(({ label }) => label).join() === expected);

  async function saveDescription(page, text) {
    if (await page.locator("#session-panel").isHidden()) await clickButton(page, "Session");
    await clickButton(page, "Edit description");
    await page.locator("#description-text").fill(text);
    await clickButton(page, "Save");
  }

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    const inputs = { "audio-input": "generated", "screen-input": "generated" };
    lecturer = new Campus(await network.startStation("Namur"), browser);
    guest = new Campus(await network.startStation("Liège", inputs), browser);
    student = new Campus(await network.startStation("Mons", { "audio-input": "generated" }), browser);
    await guest.station.sendRequest("POST", "floor");
    await guest.waitForState(({ own }) => own.floor === "on_air");
  });
  afterEach(async () => {
    const errors = [lecturer, student].flatMap(({ page }) => page?.errors ?? []);
    await Promise.all([lecturer.closeConsole(), student.closeConsole()]);
    await student.station.sendRequest("DELETE", "floor");
    assert.deepEqual(errors, []);
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("types a label straight after the drag, and still changes the slide by key", async () => {
    const page = await lecturer.presentSlides();
    await dragMouse(page, [0.1, 0.1], [0.3, 0.3]);
    await typeText(page, "Theorem Rate\n");
    await assertStillPresenting();
    await waitForLabels("Theorem Rate");
    await dragMouse(page, [0.5, 0.5], [0.7, 0.7]);
    await page.keyboard.press("Space");
    await waitForText(page, "#slide-position", "Slide 2");
  });

  it("types a label after a drag by touch", async () => {
    const page = await lecturer.presentSlides(PHONE);
    const { x, y } = await page.locator("#screen").boundingBox();
    const devTools = await page.context().newCDPSession(page);
    for (const [type, offsets] of Object.entries({ touchStart: [20], touchMove: [90], touchEnd: [] })) {
      const touchPoints = offsets.map((offset) => ({ x: x + offset, y: y + offset }));
      await devTools.send("Input.dispatchTouchEvent", { type, touchPoints });
    }
    await page.locator("#focus-label:focus").waitFor();
    await page.keyboard.type("Slope\n");
    await waitForLabels("Slope");
  });

  it("runs no shortcut for words typed outside a text field", async () => {
    const page = await lecturer.presentSlides();
    for (const text of ["Rate", "oh", "mmh so"]) {
      await page.locator("h1").click();
      await typeText(page, text);
      await assertStillPresenting();
    }
    await waitForText(page, "#messages", "Typing was ignored");
  });

  it("known issue: a word that is typed at under two letters a second runs the shortcut of its first", async () => {
    const page = await lecturer.presentSlides();
    await page.keyboard.press("m");
    await waitForInputToSettle();
    await typeText(page, "ean");
    await assert.rejects(assertStillPresenting, ({ actual }) => actual[2].join() === "screen");
  });

  it("gives each of several areas its own label", async () => {
    const page = await lecturer.presentSlides();
    await dragMouse(page, [0.1, 0.1], [0.3, 0.3]);
    await dragMouse(page, [0.5, 0.5], [0.7, 0.7]);
    for (const label of ["Second", "First"]) {
      await page.locator("#focus-label").fill(label);
      await page.keyboard.press("Enter");
    }
    await waitForLabels("First,Second");
    // A click selects an area, and the next drag saves a label that lacks its Enter.
    await dragMouse(page, [0.6, 0.6], [0.6, 0.6]);
    await page.keyboard.type(" one");
    await dragMouse(page, [0.8, 0.1], [0.9, 0.2]);
    await waitForLabels("First,Second one,");
  });

  it("keeps every area and label when a request is slow and the state is late", async () => {
    const page = await lecturer.presentSlides();
    let stateGate = Promise.resolve();
    await page.routeWebSocket(/events/, (socket) =>
      socket.connectToServer().onMessage((message) => stateGate.then(() => socket.send(message))),
    );
    await page.reload();
    await page.locator("#screen.editable").waitFor();
    let releaseState;
    stateGate = new Promise((resolve) => (releaseState = resolve));
    const releaseRequest = await holdNextRequest(page, "/api/focus");
    await dragMouse(page, [0.1, 0.1], [0.3, 0.3]);
    await page.keyboard.type("First\n");
    await waitForInputToSettle();
    await releaseRequest();
    await waitForInputToSettle();
    await waitForLabels("First");
    await dragMouse(page, [0.5, 0.5], [0.7, 0.7]);
    await page.keyboard.type("Second\n");
    releaseState();
    await waitForLabels("First,Second");
  });

  it("keeps a drag that starts before a new slide is on air, and refuses one that ends before then", async () => {
    const page = await lecturer.presentSlides();
    const { code: firstCode } = await page.evaluate(() => window.screenSamples.at(-1));
    const releaseTurn = await holdNextRequest(page, "/api/deck/page");
    await page.keyboard.press("PageDown");
    await page.locator('#screen img[alt="Slide 2"]').waitFor();
    await dragMouse(page, [0.5, 0.5], [0.7, 0.7]);
    await moveMouse(page, 0.1, 0.1);
    await page.mouse.down();
    await waitForText(page, "#messages", "Mark the area again");
    await releaseTurn();
    await waitForScreenSample(page, 0, ({ code }) => code === firstCode + 1);
    await waitForInputToSettle();
    await moveMouse(page, 0.3, 0.3);
    await page.mouse.up();
    await page.keyboard.type("Early\n");
    await waitForLabels("Early");
  });

  it("does not press the focused button with the Enter that ends a sentence or a slide number", async () => {
    const page = await lecturer.presentSlides(PHONE);
    for (const text of ["why not\n", "2\n"]) {
      await page.locator("#floor").focus();
      await typeText(page, text);
      await assertStillPresenting();
    }
  });

  it("uploads no deck when an image of the page is dragged", async () => {
    const page = await lecturer.presentSlides();
    const uploads = [];
    page.on("request", (request) => request.url().endsWith("/api/deck") && uploads.push(request.url()));
    await page.evaluate(() => window.addEventListener("dragenter", () => (window.hasDragStarted = true)));
    await page.locator("header img").dragTo(page.locator("#stage"));
    await waitForInputToSettle();
    assert.deepEqual([uploads, await page.evaluate(() => window.hasDragStarted)], [[], undefined]);
  });

  it("keeps the presenter role while cancelling a request to mute by keyboard", async () => {
    const page = await lecturer.presentSlides();
    const tile = page.locator(".speaker", { hasText: "Liège" });
    await tile.locator(".ask-mute").press("Enter");
    await tile.locator(".cancel-request").waitFor();
    await page.keyboard.press("Tab");
    await page.keyboard.press("Enter");
    await assertStillPresenting();
    await tile.locator(".ask-mute").waitFor();
  });

  it("changes the slide with Space, whichever button was used last", async () => {
    const page = await lecturer.presentSlides();
    await page.keyboard.press("Space");
    await waitForText(page, "#slide-position", "Slide 2");
    await page.locator("#floor").focus();
    await page.keyboard.press("Space");
    await waitForText(page, "#slide-position", "Slide 3");
    await clickButton(page, "Camera");
    await lecturer.waitForMedia("audio,video,screen");
    await clickButton(page, "Camera");
    await waitForInputToSettle();
    await page.keyboard.press("Enter");
    await assertStillPresenting();
  });

  it("switches between screens with Enter and Tab, and stays off the air", async () => {
    await lecturer.presentSlides();
    const page = await student.openConsole();
    const findShowButton = (name) => page.locator(".speaker", { hasText: name }).locator(".show-screen");
    await findShowButton("Liège").waitFor();
    await findShowButton("Liège").press("Enter");
    for (const name of ["Namur", "Liège"]) {
      await findShowButton(name).waitFor();
      await page.keyboard.press("Tab");
      await page.keyboard.press("Enter");
      await waitForInputToSettle();
      assert.equal((await student.getOwnStatus()).floor, "idle");
      assert.ok(await findShowButton(name).isHidden());
    }
  });

  it("keeps the presenter role while switching between screens by keyboard", async () => {
    await student.station.sendRequest("POST", "floor");
    const page = await lecturer.presentSlides();
    await page.locator(".hand-over:visible").nth(1).waitFor();
    await page.locator(".show-screen:visible").press("Enter");
    for (const name of ["Namur", "Liège"]) {
      await page.keyboard.press("Tab");
      await page.keyboard.press("Enter");
      await assertStillPresenting();
      await waitForText(page, "#stage-speaker", name);
    }
  });

  it("stays off the air after a double tap on the sound prompt of a phone", async () => {
    const page = await student.openConsole(PHONE);
    await page.locator(".speaker").first().waitFor();
    await page.waitForFunction(() => window.suspendAudio?.());
    await page.locator("#enable-sound").waitFor();
    const [prompt, footer] = [
      await page.locator("#enable-sound").boundingBox(),
      await page.locator("footer").boundingBox(),
    ];
    await pressTwice(page.locator("#enable-sound"), "touch");
    assert.equal((await student.getOwnStatus()).floor, "idle");
    assert.ok(prompt.y + prompt.height <= footer.y, "the prompt covers the toolbar");
  });

  it("mutes once for a double tap, and for a held key", async () => {
    const page = await lecturer.presentSlides(PHONE);
    await pressTwice(page.locator("#microphone"), "touch");
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["screen"]);
    await page.locator("#camera").focus();
    for (let count = 0; count < 4; count++) {
      await page.keyboard.down("Enter");
      await sleep(300);
    }
    await page.keyboard.up("Enter");
    await lecturer.waitForMedia("video,screen");
  });

  it("stays muted when another tab changes the slide", async () => {
    const page = await lecturer.presentSlides();
    const secondTab = await lecturer.openTab();
    await clickButton(secondTab, "Mic");
    await lecturer.waitForMedia("screen");
    await page.keyboard.press("PageDown");
    await waitForInputToSettle();
    assert.deepEqual((await lecturer.getOwnStatus()).requested_media, ["screen"]);
    assert.equal(await page.locator("#microphone").getAttribute("aria-pressed"), "false");
    assert.ok(await page.evaluate(() => window.openedTracks.every((track) => track.readyState === "ended")));
  });

  it("stays on air from a new tab when the lease of a closed one expires", async () => {
    await lecturer.station.sendRequest("DELETE", "floor");
    await lecturer.presentSlides();
    const closeTime = Date.now();
    await lecturer.presentSlides();
    await sleep(closeTime + LEASE_TIMEOUT_MS - Date.now());
    await assertStillPresenting();
  });

  it("closes one question for a double click, and keeps it readable", async () => {
    const page = await lecturer.presentSlides();
    for (const text of ["First?", "Second?"]) await guest.station.sendRequest("POST", "questions", { text });
    await page.keyboard.press("q");
    await waitForText(page, "#questions li", "Second?");
    await pressTwice(page.locator("#questions button").first());
    assert.deepEqual(
      (await lecturer.station.getState()).questions.map(({ text }) => text),
      ["Second?"],
    );
    await waitForText(page, "#closed-questions", "First?");
  });

  it("raises one hand for a double click", async () => {
    const page = await student.openConsole();
    await page.locator("#hand").dblclick();
    await waitForInputToSettle();
    const { questions } = await student.getOwnStatus();
    for (const { id } of questions) await student.station.sendRequest("DELETE", `questions/${id}`);
    assert.deepEqual(
      questions.map(({ status }) => status !== "dismissed"),
      [true],
    );
  });

  it("ignores a click on a button that has just moved under the mouse", async () => {
    const page = await lecturer.presentSlides();
    await lecturer.clearQueue();
    for (const text of ["Withdrawn?", "Next?"]) await guest.station.sendRequest("POST", "questions", { text });
    await page.keyboard.press("q");
    await waitForText(page, "#questions li", "Next?");
    await page.locator("#questions button").first().hover();
    await waitForInputToSettle();
    const [{ id }] = (await lecturer.station.getState()).questions;
    await guest.station.sendRequest("DELETE", `questions/${id}`);
    await stopClockAt(page, "#questions li", 1);
    await page.mouse.down();
    await page.mouse.up();
    await waitForInputToSettle();
    assert.equal((await lecturer.station.getState()).questions.length, 1);
  });

  it("stays off the air when a call appears under a finger", async () => {
    await lecturer.presentSlides();
    await lecturer.clearQueue();
    const page = await student.openConsole(PHONE);
    await student.station.sendRequest("POST", "questions", { text: "" });
    await lecturer.waitForState(({ questions }) => questions.length > 0);
    const [{ id }] = (await lecturer.station.getState()).questions;
    const appearance = stopClockAt(page, "#call:not([hidden])", 1);
    await lecturer.station.sendRequest("PUT", "call", { question: id });
    await appearance;
    await page.locator("#accept-call").tap();
    await waitForInputToSettle();
    await lecturer.clearQueue();
    assert.equal((await student.getOwnStatus()).floor, "idle");
  });

  it("gives the slot back if the microphone cannot be used and nothing else is sent", async () => {
    await lecturer.station.sendRequest("DELETE", "floor");
    const page = await lecturer.openConsole();
    await page.evaluate(() => {
      navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotFoundError"));
    });
    await clickButton(page, "Request floor");
    await waitForText(page, "#messages", "none is connected");
    await lecturer.waitForState(({ own }) => own.floor === "idle");
    assert.deepEqual(page.errors.splice(0), ["Cannot use the microphone: none is connected."]);
  });

  it("keeps the slot if the microphone's prompt is dismissed while the station's input speaks", async () => {
    const page = await student.openConsole();
    await page.evaluate(() => {
      localStorage.setItem("device.audio", "default");
      const createPrompt = (_, reject) =>
        (window.dismissPrompt = () => reject(new DOMException("", "NotAllowedError")));
      navigator.mediaDevices.getUserMedia = () => new Promise(createPrompt);
    });
    await clickButton(page, "Request floor");
    await student.waitForMedia("");
    await student.station.sendRequest("PATCH", "floor", { add: ["audio"] });
    await page.waitForFunction(() => JSON.parse(sessionStorage.getItem("floor.request"))?.media.includes("audio"));
    await page.evaluate(() => window.dismissPrompt());
    await waitForInputToSettle();
    assert.deepEqual((await student.getOwnStatus()).requested_media, ["audio"]);
    assert.equal(page.errors.splice(0).length, 1);
  });

  it("shows a description that is saved while another station presents, and forgets a cancelled draft", async () => {
    await saveDescription(await lecturer.presentSlides(), "Erasure codes");
    const page = await student.openConsole();
    await waitForText(page, "h1", "Erasure codes");
    await saveDescription(page, "My talk");
    await waitForText(page, "#session-panel", /My talk\s*Namur is presenting/);
    await clickButton(page, "Edit description");
    await page.locator("#description-text").fill("Draft");
    await clickButton(page, "Cancel");
    await clickButton(page, "Edit description");
    assert.equal(await page.locator("#description-text").inputValue(), "My talk");
    await page.keyboard.press("Escape");
    await clickButton(page, "Discard");
    await student.waitForState(({ own }) => own.description === "");
  });

  it("stays muted after a reload and a restart", async () => {
    const page = await student.openConsole();
    await clickButton(page, "Request floor");
    await student.waitForMedia("audio");
    await clickButton(page, "Mic");
    await student.waitForMedia("");
    await page.reload();
    await page.locator("footer:not([inert])").waitFor();
    await student.station.restart();
    await student.waitForState(({ own }) => own.floor !== "idle");
    await waitForInputToSettle();
    assert.deepEqual((await student.getOwnStatus()).requested_media, []);
  });

  it("keeps the title after a restart", async () => {
    const page = await lecturer.presentSlides();
    await saveDescription(page, "Rain fades\nWeek 4");
    await waitForText(page, "h1", "Rain fades");
    await lecturer.station.restart();
    await lecturer.waitForState(({ own }) => own.presenter === "presenting");
    const { grant } = await lecturer.getOwnStatus();
    await guest.waitForState(({ slots }) =>
      slots.some((slot) => slot.grant === grant && slot.description === "Rain fades\nWeek 4"),
    );
  });

  it("keeps the title when the presenter hands over and leaves", async () => {
    const page = await lecturer.presentSlides();
    await saveDescription(page, "Slot grants");
    await guest.waitForState(({ slots }) => slots.some(({ description }) => description === "Slot grants"));
    await clickSettled(page.locator(".speaker", { hasText: "Liège" }).locator(".hand-over"));
    await guest.waitForState(({ own }) => own.presenter === "presenting");
    await clickButton(page, "Release floor");
    await student.waitForState(({ slots }) => slots.every(({ holder }) => holder !== "Namur"));
    await student.station.restart();
    await waitForText(await student.openConsole(), "h1", "Slot grants");
  });

  it("does not save an inherited title as the station's description after a restart", async () => {
    await guest.station.sendRequest("DELETE", "presenter");
    await lecturer.station.sendRequest("PUT", "description", { text: "" });
    const page = await lecturer.presentSlides();
    await waitForText(page, "h1", "Slot grants");
    await lecturer.station.restart();
    await lecturer.waitForState(({ own }) => own.presenter === "presenting");
    await waitForInputToSettle();
    assert.equal((await lecturer.getOwnStatus()).description, "");
  });
});
