/** @file The encoder commands of docs/rtp.md, from MP4 files across a clear channel to a browser. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import {
  getMedian,
  launchBrowser,
  openConsole,
  readAudioLevels,
  readScreenSamples,
  waitForScreenSample,
} from "./support/browser.js";
import { PRIORITY_WRAPPER } from "./support/host.js";
import { Network } from "./support/network.js";
import { assertOnTime } from "./support/stalls.js";

const LIP_SYNC_LIMIT_MS = 90;
/** The time in which the encoder starts and the console learns the size of its bursts. */
const WARM_UP_MS = 2000;
const DURATION_MS = 6000;
/** The tone is loud and the picture white in every odd second. The amplitude changes within 20 ms. */
const TONE = "(0.3-0.15*clip(16*sin(PI*t)\\,-1\\,1))*sin(2*PI*440*t)";
const LOUD_LEVEL = 0.3;
const QUIET_LEVEL = 0.08;

const DOCUMENTED_COMMANDS = readFileSync(new URL("../../docs/rtp.md", import.meta.url), "utf8")
  .split(/```(?:sh)?\n/)
  .filter((block) => block.includes("talk.mp4"));

/** Returns the times at which `isOn` becomes true after it was false for half a second. */
function listOnsets(samples, isOn) {
  const onTimes = samples.filter(isOn).map(({ time }) => time);
  return onTimes.filter((time, index) => time - (onTimes[index - 1] ?? samples[0].time) > 500);
}

describe("outside encoders", () => {
  let network, browser, speaker, page;

  const runFfmpeg = (options) =>
    execFileSync("ffmpeg", ["-v", "error", "-y", ...options.split(" ")], { cwd: network.directory });

  before(async () => {
    network = await Network.start("clear");
    speaker = await network.startStation("Namur", {
      "audio-input": `rtp://${network.host}:5004`,
      "video-input": `rtp://${network.host}:5006`,
      "screen-input": `rtp://${network.host}:5008`,
    });
    const listener = await network.startStation("Mons");
    browser = await launchBrowser(network);
    page = await openConsole(browser, listener.url, { width: 800, height: 450 });
    await page.addInitScript({ path: fileURLToPath(new URL("support/click-probe.js", import.meta.url)) });
    await page.reload();
    await speaker.sendRequest("POST", "floor", {});
    await speaker.sendRequest("GET", "floor?wait=grant");
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  for (const [program, sampleRate, channelCount, frameRate] of [
    ["ffmpeg", 44_100, 2, 25],
    ["ffmpeg", 16_000, 1, 30],
    ["gst-launch-1.0", 44_100, 2, 25],
  ]) {
    it(`plays ${program} from AAC at ${sampleRate} Hz with no click and in lip-sync`, async (context) => {
      const tones = new Array(channelCount).fill(TONE).join("|");
      runFfmpeg(
        `-f lavfi -i aevalsrc=${tones}:s=${sampleRate} -f lavfi -i color=black:s=640x360:r=${frameRate} ` +
          "-vf drawbox=c=white:t=fill:enable=gte(mod(t\\,2)\\,1) -t 20 -c:a aac -c:v libx264 talk.mp4",
      );
      const command = DOCUMENTED_COMMANDS.find((block) => block.startsWith(program));
      const spawnTime = Date.now();
      const encoder = spawn(
        "sh",
        ["-c", `exec ${PRIORITY_WRAPPER.join(" ")} ${command.replaceAll("127.0.0.1", network.host)}`],
        {
          cwd: network.directory,
          stdio: "ignore",
        },
      );
      context.after(() => encoder.kill("SIGKILL"));
      // The previous encoder's last samples are still playing at first.
      await page.waitForFunction((time) => window.countAudibleMilliseconds(time) > 0, spawnTime + 700, {
        polling: 100,
      });
      const startTime = Date.now() + WARM_UP_MS;
      await sleep(WARM_UP_MS + DURATION_MS);

      const { pictures, clickTimes, outputLatency } = await page.evaluate(
        (start) => ({
          pictures: window.videoSamples.filter(({ time }) => time >= start),
          clickTimes: window.clickTimes.filter((time) => time >= start),
          outputLatency: window.getOutputLatency(),
        }),
        startTime,
      );
      const levels = await readAudioLevels(page, "Output", startTime);
      const soundOnsets = listOnsets(levels, ({ level }) => level > LOUD_LEVEL);
      const offsets = listOnsets(pictures, ({ code }) => code > 0).flatMap((time) =>
        soundOnsets
          .map((onset) => Math.round(time - onset - outputLatency))
          .filter((offset) => Math.abs(offset) < 1000),
      );
      context.diagnostic(`${clickTimes.length} clicks; the picture follows the sound by ${offsets.join(", ")} ms`);
      for (const time of clickTimes) {
        const nearCount = clickTimes.filter((other) => Math.abs(other - time) < 500).length;
        await assertOnTime("audio", 10 * nearCount, `${nearCount} clicks near ${time}`, time, time + 500);
        // Only a stall before a click can have caused it.
        const recentCount = clickTimes.filter((other) => other <= time && time - other < 500).length;
        await assertOnTime("audio", 10 * recentCount, `${recentCount} clicks up to ${time}`, time, time);
      }
      const silentCount = levels.filter(({ level }, index) => level + levels[index + 1]?.level < QUIET_LEVEL).length;
      await assertOnTime("audio", silentCount, `${silentCount} ms were silent`, startTime, levels.at(-1).time);
      assert.ok(levels.length > 0.95 * DURATION_MS && offsets.length >= 2);
      assert.ok(Math.abs(getMedian(offsets)) <= LIP_SYNC_LIMIT_MS);
    });
  }

  for (const frameCount of [1, 5]) {
    it(`draws the last of ${frameCount} slides from an encoder that may reorder frames`, async () => {
      // Slide N sets the N lowest bits of the barcode. Its SPS is that of x264's defaults.
      const bitCounts = Array.from({ length: frameCount }, (_, index) => frameCount + index);
      runFfmpeg(
        `-f lavfi -i color=s=880x496:r=2,geq=lum=255*lt(X\\,20*(N+${frameCount})):cb=128:cr=128 ` +
          `-frames:v ${frameCount} -c:v libx264 slides.ts`,
      );
      const startTime = Date.now();
      runFfmpeg(`-re -i slides.ts -c copy -f rtp rtp://${network.host}:5008`);
      await waitForScreenSample(page, startTime, ({ code }) => code === 2 ** bitCounts.at(-1) - 1);
      const codes = (await readScreenSamples(page, startTime)).map(({ code }) => code ?? 0);
      assert.deepEqual(
        codes,
        codes.toSorted((first, second) => first - second),
      );
      assert.deepEqual([await page.evaluate(() => window.decoderErrors), page.errors], [[], []]);
    });
  }
});
