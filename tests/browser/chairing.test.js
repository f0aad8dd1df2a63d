/** @file A lecturer chairs a class: the queue, a call, a poll, requests to speakers and the end. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, before, describe, it } from "node:test";

import { clickButton, clickSettled, launchBrowser, waitForText, waitUntil } from "./support/browser.js";
import { Campus } from "./support/campus.js";
import { Network } from "./support/network.js";

/** A spreadsheet would compute it, and a page would run it. */
const FORMULA_NAME = '=1+1, "<b>"';

const findButton = (root, name) => root.getByRole("button", { name, exact: true });
const findTile = (page, name) => page.locator(".speaker", { hasText: name });

/** Returns the microphone's state at the end of the task in which the page receives the first state without audio. */
function readMicrophoneAtMute(page) {
  return page.evaluate(async () => {
    const { parse } = JSON;
    await new Promise((resolve) => {
      JSON.parse = (text) => {
        const value = parse(text);
        if (value?.own?.requested_media?.length === 0) resolve();
        return value;
      };
    });
    JSON.parse = parse;
    return {
      pressed: document.querySelector("#microphone").ariaPressed,
      isCapturing: window.openedTracks.some((track) => track.readyState !== "ended"),
    };
  });
}

describe("chairing a class", () => {
  let network, browser, lecturer, student, panelist, unattended, fourth;

  before(async () => {
    network = await Network.start("rain");
    browser = await launchBrowser(network);
    const startCampus = async (name, options) => new Campus(await network.startStation(name, options), browser);
    const audio = { "audio-input": "generated" };
    lecturer = await startCampus("Namur", audio);
    student = await startCampus(FORMULA_NAME);
    panelist = await startCampus("Liège", audio);
    unattended = await startCampus("Mons", audio);
    fourth = await startCampus("Arlon", audio);
    await lecturer.takePresenterRole();
    await Promise.all([lecturer, student, panelist].map((campus) => campus.openConsole()));
  });

  afterEach(() => {
    for (const { page } of [lecturer, student, panelist]) assert.deepEqual(page.errors, []);
  });

  after(async () => {
    await browser?.close();
    network?.stop();
  });

  it("keeps hands apart, and replies, clears and undoes", async () => {
    const { page } = lecturer;
    for (const text of ["Why 400 ms?", "What is a fade?"])
      await student.station.sendRequest("POST", "questions", { text });
    await clickButton(student.page, "Hand");
    await page.keyboard.press("q");
    await waitForText(page, "#hands li", FORMULA_NAME);
    await waitForText(page, "#typed-heading", "2 questions");

    await clickSettled(findButton(page.locator("#typed-questions li", { hasText: "fade" }), "Reply"));
    await page.keyboard.type("Rain <i>between</i> dish and satellite.");
    await page.keyboard.press("Enter");
    await waitForText(student.page, "#messages", "The presenter replied: Rain <i>between</i> dish");
    await student.page.keyboard.press("q");
    await waitForText(student.page, "#closed-questions li", /Answered.*What is a fade\?Rain/);

    await clickSettled(findButton(page, "Clear all"));
    await waitForText(student.page, "#closed-questions li", /Closed.*Why 400 ms/);
    await clickSettled(findButton(page, "Undo"));
    await waitForText(student.page, "#typed-questions li", /Arrived.*Why 400 ms/);
    assert.equal(await student.page.locator("#closed-questions li").count(), 1);
  });

  it("counts a poll, shows its result and saves it with names as text", async () => {
    const { page } = lecturer;
    await page.keyboard.press("p");
    await clickSettled(findButton(page, "New poll"));
    await page.fill("#poll-question-text", "Which code?");
    await page.fill("#poll-options-text", "Only one");
    await clickButton(page, "Open poll");
    await waitForText(page, "#poll-error", "at least two options");
    await page.fill("#poll-options-text", "Block\r\n\n Sliding window \n");
    await clickSettled(findButton(page, "Open poll"));

    await Promise.all([student, panelist].map((campus) => clickSettled(findButton(campus.page, "Block"))));
    await waitForText(page, "#poll-tally li", "Block2");
    await clickSettled(findButton(student.page, "Sliding window"));
    await waitForText(page, "#poll-tally li", "Sliding window1");
    await waitForText(student.page, "#answer-status", "counted");
    await waitForText(page, "#poll-stations", "Liège");
    assert.ok(await student.page.locator("#poll-tally").isHidden());

    await clickSettled(findButton(page, "Show result to all"));
    await waitForText(panelist.page, "#poll-tally", "Block1Sliding window1");
    const [download] = await Promise.all([page.waitForEvent("download"), clickSettled(page.locator("#save-poll"))]);
    assert.deepEqual(readFileSync(await download.path(), "utf8").split("\r\n"), [
      '\ufeff"Station","Question","Block","Sliding window"',
      `"'=1+1, ""<b>""","Which code?",0,1`,
      '"Liège","Which code?",1,0',
      "",
    ]);

    await clickSettled(findButton(page, "Roll call"));
    await clickSettled(findButton(panelist.page, "Present").and(panelist.page.locator("#poll-options button")));
    await waitForText(page, "#poll-status", "1 campus answered");
    await waitForText(page, "#poll-records", "Which code?: 2 campuses");
  });

  it("calls on a hand, whose campus goes on air with one click", async () => {
    await lecturer.page.keyboard.press("q");
    await clickSettled(findButton(lecturer.page, "Call"));
    await waitForText(student.page, "#call", "Namur calls on you");
    assert.equal((await student.getOwnStatus()).requested_media, null);
    await clickSettled(findButton(student.page, "Go on air"));
    await student.waitForMedia("audio");
    await lecturer.waitForState(({ questions, called_question: id }) => id === null && questions.length === 1);
  });

  it("says that questions must wait while four slots are held", async () => {
    for (const campus of [panelist, unattended]) await campus.station.sendRequest("POST", "floor");
    for (const { page } of [lecturer, student]) await waitForText(page, "#questions-wait", "questions must wait");
    await clickSettled(findButton(lecturer.page, "Keep a slot free"));
    const state = await fourth
      .waitForState(({ slot_reserved: isReserved }) => isReserved)
      .then(fourth.station.getState);
    assert.ok(state.slots.every((slot) => slot.state === "held"));
    await clickSettled(findButton(lecturer.page, "Keep a slot free"));
  });

  it("does not count down behind an element in full screen, such as a clip's player", async () => {
    const { grant } = await panelist.getOwnStatus();
    await panelist.page.locator("#stage").evaluate((stage) => {
      return stage.appendChild(document.createElement("video")).requestFullscreen();
    });
    await lecturer.station.sendRequest("PUT", `slots/${Number.parseInt(grant)}/request`, { action: "release" });
    await panelist.waitForState(({ own }) => own.countdown?.status === "no_console");
    await lecturer.station.sendRequest("DELETE", `slots/${Number.parseInt(grant)}/request`);
    await panelist.page.locator("#countdown").waitFor({ state: "hidden" });
    await panelist.page.evaluate(async () => {
      const player = document.fullscreenElement;
      await document.exitFullscreen();
      player.remove();
    });
  });

  it("counts down at a console, and tells the presenter of a refusal or a missing console", async () => {
    const { page } = lecturer;
    await clickSettled(findButton(findTile(page, "Liège"), "Ask to release"));
    await clickSettled(findButton(panelist.page, "Stay on air"));
    await waitForText(page, "#messages", "Liège declined to release the floor");

    await clickSettled(findButton(findTile(page, "Mons"), "Ask to release"));
    await waitForText(findTile(page, "Mons"), ".request-status", "No console");
    await clickSettled(findButton(findTile(page, "Liège"), "Ask to release"));
    await clickSettled(findButton(findTile(page, FORMULA_NAME), "Ask to mute"));
    await waitForText(student.page, "#countdown", /Namur asks you to mute.*1\d s/s);
    const startTime = Date.now();
    const [microphone] = await Promise.all([readMicrophoneAtMute(student.page), student.waitForMedia("")]);
    assert.ok(Date.now() - startTime > 12_000);
    assert.deepEqual(microphone, { pressed: "false", isCapturing: false });
    await waitUntil("the panelist is off air", async () => (await panelist.getOwnStatus()).floor === "idle");
    await page.locator("#questions-wait").waitFor({ state: "hidden" });
    assert.ok(await panelist.page.locator("#floor-lost").isHidden());
    assert.equal((await unattended.getOwnStatus()).floor, "on_air");
  });

  it("ends the seminar for every campus, and keeps the results", async () => {
    const { page } = lecturer;
    await page.keyboard.press("i");
    await clickSettled(findButton(page, "End seminar"));
    await clickSettled(findButton(page, "End for everyone"));
    await waitForText(panelist.page, "#seminar-ended", "The seminar has ended");
    await panelist.waitForState(({ questions, poll }) => questions.length === 0 && poll === null);
    for (const { station } of [student, unattended, lecturer]) await station.sendRequest("DELETE", "floor");
    await waitForText(panelist.page, "#placeholder-title", "The seminar has ended");
    await page.keyboard.press("p");
    await waitForText(page, "#poll-records", "Roll call: 1 campus");
  });
});
