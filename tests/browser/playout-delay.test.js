/** @file An operator changes its station's playout delay during a seminar. */

import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { AudioLossWindow } from "../../crates/lectern-console/client/link/audio-loss.js";
import {
  clickButton,
  getMedian,
  launchBrowser,
  openConsole,
  readAudioLevels,
  tapSettled,
  waitForText,
} from "./support/browser.js";
import { openStudentPage, startClassroomStation } from "./support/classroom.js";
import { Network } from "./support/network.js";
import { assertOnTime } from "./support/stalls.js";

const LIP_SYNC_LIMIT_MS = 90;
/** Covers the capture, the encoder and the output of a browser. */
const MAX_EXTRA_DELAY_MS = 200;
/** Includes two starts of the fake microphone's tone. */
const MEASUREMENT_MS = 4600;

/** Returns the times at which the tone starts. */
function listOnsets(levels) {
  const times = levels.filter(({ level }) => level > 0.2).map(({ time }) => time);
  return times.filter((time, index) => time - (times[index - 1] ?? levels[0].time) > 500);
}

describe("the measurement of audio loss", () => {
  /** Returns whether 60 s with a gap of `frameCount` frames every `intervalS` ever count as severe. */
  function isEverSevere(frameCount, intervalS, lateShare = 0.9) {
    const loss = new AudioLossWindow();
    return Array.from({ length: 60 }).some((_, second) => {
      const gapCount = Math.floor(second / intervalS);
      const lostCount = gapCount * frameCount;
      loss.update(
        1000 * second,
        {
          gap_count: gapCount,
          lost_frame_count: lostCount,
          late_frame_count: lateShare * lostCount,
          played_frame_count: 100 * second - lostCount,
        },
        1,
        "",
      );
      return loss.isSevere;
    });
  }

  it("is severe in a storm, but not in rain or after a single long fade", () => {
    assert.deepEqual([isEverSevere(25, 3), isEverSevere(7, 5), isEverSevere(120, 40)], [true, false, false]);
  });

  /** Returns the window after each second in which `countLostFrames` tells how many of the 100 frames a fade cost. */
  function listWindows(durationS, countLostFrames) {
    const loss = new AudioLossWindow();
    const counts = {
      gap_count: 0,
      lost_frame_count: 0,
      late_frame_count: 0,
      outage_frame_count: 0,
      played_frame_count: 0,
    };
    return Array.from({ length: durationS }, (_, second) => {
      const lostCount = countLostFrames(second);
      if (lostCount !== null) {
        counts.gap_count += Number(lostCount > 0);
        counts.late_frame_count = counts.lost_frame_count += lostCount;
        counts.played_frame_count += 100 - lostCount;
      }
      loss.update(1000 * second, { ...counts }, 1, "");
      return { ...loss };
    });
  }

  it("is not severe after the first fades of a seminar in rain", () => {
    for (const startS of [0, 100]) {
      const windows = listWindows(startS + 60, (second) => (second < startS ? null : second < startS + 6 ? 12 : 0));
      assert.ok(!windows.some(({ isSevere }) => isSevere));
    }
  });

  it("ends when a storm gives way to rain that costs 2%", () => {
    const windows = listWindows(180, (second) => (second % 3 > 0 ? 0 : second < 60 ? 27 : 6));
    assert.deepEqual([windows[60].isSevere, windows[120].isSevere], [true, false]);
  });

  it("is not severe if the lost audio never arrives, because a longer delay would not help", () => {
    assert.equal(isEverSevere(25, 3, 0.2), false);
  });
});

describe("the mixer", () => {
  it("never plays samples of a longer delay after the newer samples of a shorter one", async () => {
    let Mixer;
    globalThis.AudioWorkletProcessor = class {
      port = {};
    };
    globalThis.registerProcessor = (_, processor) => (Mixer = processor);
    await import("../../crates/lectern-console/client/audio/mixer-worklet.js");
    const [mixer, port] = [new Mixer(), { postMessage() {} }];
    mixer.port.onmessage({ data: port });
    for (const position of [28_800, 480])
      port.onmessage({ data: { slot: 0, position, samples: new Float32Array(480).fill(0.5) } });
    const output = new Float32Array(30_000);
    mixer.process([], [[output]]);
    assert.deepEqual([output.findIndex(Boolean), output.findLastIndex(Boolean)], [480, 959]);
  });
});

describe("a campus in a storm", () => {
  let network, browser, hall, speaker, operator, student;

  async function assertDelay(context, delayMs) {
    await sleep(1000);
    const startTime = Date.now();
    await sleep(MEASUREMENT_MS);
    const sentTimes = listOnsets(await readAudioLevels(speaker, "Microphone", startTime - 2000));
    for (const [name, page] of Object.entries({ operator, student })) {
      const heardTimes = listOnsets(await readAudioLevels(page, "Output", startTime));
      const soundMs =
        getMedian(heardTimes.slice(0, 2).map((time) => time - sentTimes.findLast((sent) => sent < time))) +
        (await page.evaluate(() => window.getOutputLatency()));
      const pictures = await page.evaluate(
        (start) => window.videoSamples.filter(({ time }) => time > start),
        startTime,
      );
      const cameraMs = getMedian(pictures.map(({ time, code }) => time - code));
      const summary = `${name} at ${delayMs} ms: sound after ${Math.round(soundMs)} ms, camera after ${cameraMs} ms`;
      context.diagnostic(summary);
      assert.ok(soundMs > delayMs - 50 && cameraMs - soundMs <= LIP_SYNC_LIMIT_MS, summary);
      // A stall hides the start of a tone, which is then heard later.
      const isLate = soundMs >= delayMs + MAX_EXTRA_DELAY_MS || soundMs - cameraMs > LIP_SYNC_LIMIT_MS;
      await assertOnTime("audio", isLate ? soundMs - Math.min(delayMs, cameraMs) : 0, summary, startTime - delayMs);
    }
  }

  before(async () => {
    network = await Network.start("clear");
    hall = await startClassroomStation(network, "Mons");
    browser = await launchBrowser(network);
    speaker = await openConsole(browser, (await network.startStation("Namur")).url, { width: 800, height: 450 });
    await speaker.evaluate(() => (window.cameraSettings = { width: 352, height: 198 }));
    for (const name of ["Request floor", "Camera"]) await clickButton(speaker, name);
    operator = await openConsole(browser, hall.url, { width: 1000, height: 600 });
    student = await openStudentPage(browser, hall.classroomUrl);
    await tapSettled(student.locator("#sound:not([inert])"));
    await waitForText(operator, ".speaking", "Namur");
  });
  afterEach(() =>
    assert.deepEqual(
      [speaker, operator, student].flatMap((page) => page.errors.splice(0)),
      [],
    ),
  );
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("is offered a longer delay with its cost, and keeps its own until the operator accepts", async (context) => {
    assert.ok(await operator.locator("#delay-offer").isHidden());
    const fadeTimer = setInterval(() => network.injectFault("cut", hall, 0.4, "down"), 1200);
    context.after(() => clearInterval(fadeTimer));
    await waitForText(operator, "#delay-offer", /\d+% of it is lost.*0\.6 s\s+later/s);
    const [offer, pictures] = await Promise.all(
      ["#delay-offer", "#speakers"].map((selector) => operator.locator(selector).boundingBox()),
    );
    assert.ok(offer.y >= pictures.y + pictures.height, "the offer covers the pictures");
    assert.equal((await hall.getState()).own.playout_delay_ms, 400);
    assert.ok(await speaker.locator("#delay-offer").isHidden());
  });

  it("plays sound and camera in sync at 1 s, and so do its students", async (context) => {
    await clickButton(operator, "Use a delay of 1 s");
    await operator.locator("#delay-offer").waitFor({ state: "hidden" });
    await waitForText(operator, "#link-summary", "1.0 s delay");
    await assertDelay(context, 1000);
  });

  it("returns to 400 ms at once, and has shown no earlier picture again", async (context) => {
    await operator.keyboard.press("l");
    await operator.locator("#playout-delay").selectOption("400");
    const changeTime = Date.now();
    await assertDelay(context, 400);
    for (const page of [operator, student]) {
      const pictures = await page.evaluate(() => window.videoSamples);
      assert.deepEqual(
        pictures.filter(({ code }, index) => code < pictures[index - 1]?.code),
        [],
      );
      const first = pictures.find(({ time, code }) => time > changeTime && time - code < 400 + MAX_EXTRA_DELAY_MS);
      assert.ok(first.time - changeTime < 450, `the camera followed after ${first.time - changeTime} ms`);
    }
    assert.ok(await operator.locator("#delay-offer").isHidden());
  });
});
