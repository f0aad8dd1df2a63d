/** @file Times a tone from one browser's microphone to another browser's output, across the bus in rain. */

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { clickButton, getMedian, launchBrowser, openConsole, readAudioLevels } from "./support/browser.js";
import { IS_SMALL_HOST } from "./support/host.js";
import { Network } from "./support/network.js";
import { assertOnTime } from "./support/stalls.js";

const PLAYOUT_DELAY_MS = 400;
/** What the browsers may add to the playout delay, up to the listener's mixer. */
const MAX_BROWSER_DELAY_MS = 40;
/** The station hands audio over this early, so that its own stall costs no sound. */
const BUFFER_RANGE_MS = [80, 120];
const MAX_CONCEALMENT_MS = 120;
const LIP_SYNC_LIMIT_MS = 90;
/** A microphone delivers a block when its first sample is this old. */
const CAPTURE_BLOCK_MS = 10;
const AUDIBLE_LEVEL = 0.1;
/** Includes the previous two tones, so that the onset of the last one is known. */
const LOOK_BACK_MS = 5000;
const CAMERA_SIZE = IS_SMALL_HOST ? { width: 320, height: 180 } : { width: 640, height: 360 };
const DURATION_MS = Number(process.env.LECTERN_AUDIO_TEST_S ?? 14) * 1000;

const listAudibleTimes = (levels) => levels.filter(({ level }) => level > AUDIBLE_LEVEL).map(({ time }) => time);
const listOnsets = (levels) => listAudibleTimes(levels).filter((time, index, times) => time - times[index - 1] > 800);

describe("audio in rain", () => {
  let network, listenerStation, speakerBrowser, listenerBrowser, speaker, listener;

  const readLevels = (startTime) =>
    Promise.all([
      readAudioLevels(speaker, "Microphone", startTime - LOOK_BACK_MS),
      readAudioLevels(listener, "Output", startTime),
    ]);

  /** Suspends processes from the middle of a tone until the following silence, in which queued audio would stand out. */
  async function assertPauseQueuesNothing(processIds, durationMs) {
    const [microphone] = await readLevels(Date.now());
    await sleep(2000 - ((Date.now() - listOnsets(microphone).at(-1) + 1100) % 2000));
    for (const id of processIds) process.kill(id, "SIGSTOP");
    await sleep(durationMs);
    for (const id of processIds) process.kill(id, "SIGCONT");
    // The sound system and the mixer still hold the samples that were being handed over.
    const checkStartTime = Date.now() + 150;
    await listener.waitForFunction((time) => window.countAudibleMilliseconds(time) > 600, checkStartTime, {
      polling: 250,
    });
    const [spokenTimes, heardTimes] = (await readLevels(checkStartTime)).map(listAudibleTimes);
    const maxDelay = PLAYOUT_DELAY_MS + MAX_BROWSER_DELAY_MS + MAX_CONCEALMENT_MS;
    const lateTimes = heardTimes.filter(
      (heardTime) => heardTime - spokenTimes.findLast((time) => time < heardTime - 270) > maxDelay,
    );
    assert.equal(lateTimes.length, 0, `${lateTimes.length} ms of audio played more than ${maxDelay} ms after capture`);
  }

  before(async () => {
    network = await Network.start();
    const speakerStation = await network.startStation("Namur");
    listenerStation = await network.startStation("Mons", { "clock-drift-ppm": 200 });
    [speakerBrowser, listenerBrowser] = await Promise.all([launchBrowser(network), launchBrowser(network)]);
    speaker = await openConsole(speakerBrowser, speakerStation.url, { width: 800, height: 450 });
    listener = await openConsole(listenerBrowser, listenerStation.url, { width: 800, height: 450 });
    await speaker.evaluate((size) => (window.cameraSettings = size), CAMERA_SIZE);
    await clickButton(speaker, "Camera");
    await clickButton(speaker, "Request floor");
    await listener.waitForFunction(() => window.countAudibleMilliseconds(0) > 0, null, { polling: 250 });
  });
  after(async () => {
    network.stop();
    await Promise.all([speakerBrowser?.close(), listenerBrowser?.close()]);
  });

  it("plays within the playout delay and the console's buffer, in lip-sync", async (context) => {
    const startTime = Date.now();
    const [bufferSizes, sampleTimes] = [[], []];
    while (Date.now() - startTime < DURATION_MS) {
      await sleep(1000);
      bufferSizes.push(Number.parseInt(await listener.locator("#audio-buffer").textContent()));
      sampleTimes.push(Date.now());
    }
    const [microphone, output] = await readLevels(startTime);
    const spokenOnsets = listOnsets(microphone);
    const heardOnsets = listOnsets(output);
    const delays = heardOnsets.map((heardTime) => heardTime - spokenOnsets.findLast((time) => time < heardTime));
    const renderDelay = getMedian(delays);
    const mouthToEarDelay = CAPTURE_BLOCK_MS + renderDelay + (await listener.evaluate(() => window.getOutputLatency()));
    const videoDelay = getMedian(
      await listener.evaluate(() => window.videoSamples.map(({ time, code }) => time - code)),
    );
    const audibleTimes = listAudibleTimes(output).filter((time) => time >= heardOnsets[0] && time < heardOnsets.at(-1));
    const audiblePercent = audibleTimes.length / (heardOnsets.length - 1) / 10;
    context.diagnostic(`microphone to mixer output, per tone: ${delays.join(", ")} ms`);
    context.diagnostic(
      `mouth to ear ${mouthToEarDelay} ms, camera to canvas ${videoDelay} ms, ${audiblePercent.toFixed(1)}% audible`,
    );
    context.diagnostic(`console buffer: median ${getMedian(bufferSizes)} ms, maximum ${Math.max(...bufferSizes)} ms`);
    assert.ok(renderDelay > 270 && renderDelay <= PLAYOUT_DELAY_MS + MAX_BROWSER_DELAY_MS);
    const [minBufferMs, maxBufferMs] = BUFFER_RANGE_MS;
    await assertOnTime("audio", minBufferMs - Math.max(...bufferSizes), `the buffer held ${bufferSizes} ms`, startTime);
    for (const [index, sizeMs] of bufferSizes.entries()) {
      const time = sampleTimes[index];
      await assertOnTime("audio", sizeMs - maxBufferMs, `the buffer held ${sizeMs} ms`, time - 2000, time);
    }
    assert.ok(Math.abs(videoDelay - mouthToEarDelay) <= LIP_SYNC_LIMIT_MS);
  });

  it("conceals a fade", async () => {
    network.injectFault("fade", listenerStation, 0.4, "down");
    await listener.waitForFunction(() => Number.parseFloat(document.querySelector("#audio-concealed").textContent) > 0);
  });

  it("drops the audio that queued while the browser was suspended", async () => {
    const devTools = await listenerBrowser.newBrowserCDPSession();
    const { processInfo } = await devTools.send("SystemInfo.getProcessInfo");
    await assertPauseQueuesNothing(
      processInfo.filter(({ type }) => type === "renderer").map(({ id }) => id),
      700,
    );
  });

  it("drops the audio that queued while the station was suspended", () =>
    assertPauseQueuesNothing([listenerStation.process.pid], 2700));

  it("keeps a camera that shows noise within the video rate", async (context) => {
    await speaker.evaluate(() => (window.cameraSettings.isNoise = true));
    await sleep(1500);
    const { grant } = (await listenerStation.getState()).slots.find(({ holder }) => holder);
    const rateKbps = await listener.evaluate(async (grantId) => {
      const { openFrameSocket } = await import("/media/frame-socket.js");
      const startTime = performance.now();
      let byteCount = 0;
      openFrameSocket(
        grantId,
        "video",
        ({ captureTime, data }) => (byteCount += captureTime > startTime ? data.length : 0),
      );
      await new Promise((resolve) => setTimeout(resolve, 6000));
      return (byteCount * 8) / (performance.now() - startTime);
    }, grant);
    context.diagnostic(`video rate ${Math.round(rateKbps)} kbit/s`);
    assert.ok(rateKbps > 100 && rateKbps < 1575);
    assert.equal(await speaker.locator("#messages").textContent(), "");
    assert.deepEqual([...speaker.errors, ...listener.errors], []);
  });
});
