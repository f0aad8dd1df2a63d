/** @file End seminar ends its recording, and what follows is another seminar. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { clickButton, EXPORT_TIMEOUT_MS, launchBrowser, waitForText, waitUntil } from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";

test("an ended seminar keeps its video while a campus speaks and another seminar starts", async (context) => {
  const network = await Network.start("clear");
  context.after(() => network.stop());
  const record = join(network.directory, "recordings");
  const station = await network.startStation("Namur", { record, "audio-input": "generated" });
  const guest = await network.startStation("Mons", { "audio-input": "generated" });
  const browser = await launchBrowser(network);
  context.after(() => browser.close());
  const lecturer = new Campus(station, browser);
  const page = await lecturer.openConsole();
  const waitForSeminars = (expected) =>
    waitUntil(`the recordings are ${expected}`, async () => {
      const { seminars } = await station.sendRequest("GET", "recordings");
      const states = seminars.map(({ title, recording, video }) => `${title}:${recording ? "recording" : video.state}`);
      return states.join() === expected;
    });

  await station.sendRequest("PUT", "description", { text: "Optics" });
  await lecturer.takePresenterRole();
  await waitForSeminars("Optics:recording");
  await page.keyboard.press("i");
  await clickButton(page, "End seminar");
  await clickButton(page, "End for everyone");
  await page.keyboard.press("Shift+A");
  await clickButton(page, "Make video");
  await page.getByRole("button", { name: "Play" }).waitFor({ timeout: EXPORT_TIMEOUT_MS });
  assert.equal((await lecturer.getOwnStatus()).floor, "on_air");

  await guest.sendRequest("POST", "floor");
  await waitForSeminars(":recording,Optics:ready");
  await guest.sendRequest("DELETE", "floor");
  await clickButton(page, "Start another seminar");
  await station.sendRequest("PUT", "description", { text: "Algebra" });
  await waitForText(page, "#seminars", "Mons, Namur");
  await station.sendRequest("DELETE", "floor");
  await waitForSeminars("Algebra:missing,Optics:ready");
  await clickButton(page, "Play");
  await page.waitForFunction(() => document.querySelector("#player-video").currentTime > 0);
  assert.deepEqual(page.errors, []);
});

test("a guest's page repeats after a restart only a request from after the end", async (context) => {
  const network = await Network.start("clear");
  context.after(() => network.stop());
  const browser = await launchBrowser(network);
  context.after(() => browser.close());
  const lecturer = new Campus(await network.startStation("Namur", { "audio-input": "generated" }));
  const guest = new Campus(await network.startStation("Mons", { "audio-input": "generated" }), browser);
  const page = await guest.openConsole();
  const waitForSavedRequest = async (isSeminarShownAsEnded) => {
    await guest.waitForState(({ own }) => own.floor === "on_air");
    await waitForText(page, "#floor-phase", "On air");
    await page.locator("#seminar-ended").waitFor({ state: isSeminarShownAsEnded ? "visible" : "hidden" });
    await page.waitForFunction((time) => JSON.parse(sessionStorage.getItem("floor.request"))?.time > time, Date.now());
  };
  const assertOffAir = async () => {
    await waitForText(page, "#floor-lost", "You are off air");
    await page.locator("#resume-floor").waitFor();
    assert.equal((await guest.getOwnStatus()).requested_media, null);
  };
  await Promise.all([lecturer.takePresenterRole(), clickButton(page, "Request floor")]);
  await waitForSavedRequest(false);

  await lecturer.station.sendRequest("PUT", "seminar/end");
  await waitForSavedRequest(true);
  await page.reload();
  await waitForSavedRequest(true);
  await guest.station.restart();
  await assertOffAir();

  await clickButton(page, "Go on air again");
  await waitForSavedRequest(true);
  // The next process shows no end until its downlink returns.
  await guest.station.stop();
  network.injectFault("cut", guest.station, 3, "down");
  await guest.station.start();
  await waitForSavedRequest(true);
  await guest.station.restart();
  await guest.waitForMedia("audio");
  await waitForSavedRequest(true);
  await lecturer.station.sendRequest("DELETE", "seminar/end");
  await waitForSavedRequest(false);

  // The station hears of this end only after the page has repeated its request.
  await guest.station.stop("SIGTERM");
  await lecturer.station.sendRequest("PUT", "seminar/end");
  network.injectFault("cut", guest.station, 2, "down");
  await guest.station.start();
  await guest.waitForState(({ seminar_ended: isEnded, own }) => isEnded && own.requested_media === null);
  await waitForInputToSettle();
  await assertOffAir();
  assert.deepEqual(page.errors, []);
});

test("a console continues a seminar that is off air, or starts one without its entries", async (context) => {
  const network = await Network.start("clear");
  context.after(() => network.stop());
  const browser = await launchBrowser(network);
  context.after(() => browser.close());
  const station = await network.startStation("Namur", { "audio-input": "generated" });
  const lecturer = new Campus(station, browser);
  const page = await lecturer.openConsole();
  const presentSeminar = async (index) => {
    await station.sendRequest("DELETE", "floor");
    await waitForText(page, "#placeholder", "The seminar is off air");
    await waitForText(page, "#seminar-select", "Continue “Optics”");
    await page.locator("#seminar-select").selectOption({ index });
    await clickButton(page, "Request floor");
    await page.locator("#present").click();
    await lecturer.waitForState(({ own, seminar_on_air: isOnAir }) => own.presenter === "presenting" && isOnAir);
    return station.getState();
  };
  await station.sendRequest("PUT", "description", { text: "Optics" });
  await station.sendRequest("POST", "floor");
  await station.sendRequest("POST", "presenter", { seminar: "new" });
  await station.sendRequest("POST", "questions", { text: "Why?" });
  await lecturer.waitForState(({ questions }) => questions.length === 1);
  const { seminar_id: firstId } = await station.getState();

  const continued = await presentSeminar(1);
  assert.deepEqual([continued.seminar_id, continued.questions.length], [firstId, 1]);
  const started = await presentSeminar(0);
  assert.notEqual(started.seminar_id, firstId);
  assert.deepEqual([started.questions, started.own.questions], [[], []]);
  assert.deepEqual(page.errors, []);
});
