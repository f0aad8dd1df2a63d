/**
 * @file Through a seeded sequence of changes, a second station gets only the chosen pictures and sounds.
 *
 * Each screen has a barcode of its own, and each sound a frequency. `SOURCE_SEED` and `STEP_COUNT` select other sequences.
 */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, beforeEach, describe, it } from "node:test";

import {
  clickButton,
  clickSettled,
  createSlideFile,
  launchBrowser,
  readScreenSamples,
  waitForScreenSample,
  waitUntil,
} from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { Network } from "./support/network.js";

const SMALL_WINDOW = { viewport: { width: 1100, height: 650 } };
const [CLIP_CODE, FIRST_ROOM_CODE, FIRST_DECK_CODE] = [900, 901, 100];
const FREQUENCIES_HZ = { clip: 440, microphone: 1000, studio: 2300 };
/** Exceeds the pause between two tones of the microphone. */
const SILENCE_DURATION_MS = 1300;

const readCode = ({ code }) => (code > 1e12 ? "share" : code);

/** What the lecturer has chosen. */
class Model {
  /** The code of the screen, that of the uploaded deck, and that of the screen which a capture covers. */
  screen = null;
  deck = null;
  covered = null;
  room = FIRST_ROOM_CODE;
  device = "microphone";
  isMuted = false;
  isClipMuted = false;

  get isCapture() {
    return ["share", CLIP_CODE].includes(this.screen);
  }

  get sounds() {
    const isClipAudible = this.screen === CLIP_CODE && !this.isClipMuted;
    return [!this.isMuted && this.device, isClipAudible && "clip"].filter(Boolean);
  }
}

describe("a seeded sequence of changes", () => {
  let network, browser, viewer, encoder;

  const getPath = (name) => join(network.directory, name);
  const writeSlide = async (name, code) =>
    writeFileSync(getPath(name), (await createSlideFile(viewer.page, code)).buffer);
  const listSounds = (startTime) => viewer.page.evaluate((time) => window.listTones(time), startTime);

  /** Replaces the studio's encoder by one whose screen has `code`. */
  async function startEncoder(url, code) {
    await writeSlide(`${code}.png`, code);
    if (encoder?.kill("SIGKILL")) await once(encoder, "exit");
    const options = `-re -f lavfi -i aevalsrc=0.4*sin(2*PI*${FREQUENCIES_HZ.studio}*t):s=48000 -s 352x198 -pix_fmt yuv420p
      -c:v libx264 -tune zerolatency -threads 1 -g 10 -c:a aac -pes_payload_size 0 -f mpegts ${url}?pkt_size=1316`;
    const picture = ["-re", "-loop", "1", "-framerate", "10", "-i", getPath(`${code}.png`)];
    encoder = spawn("ffmpeg", [...picture, ...options.split(/\s+/)], { stdio: "ignore" });
  }

  /** Returns the changes by name. One that is not possible returns a falsy value. */
  function defineSteps(model, lecturer, page, secondTab, studioUrl) {
    let deckCode = FIRST_DECK_CODE;
    const press = (tab, selector, change) =>
      clickSettled(tab.locator(selector)).then(() => Object.assign(model, change));
    const startCapture = async (screen, start) => {
      Object.assign(model, { screen, covered: model.isCapture ? model.covered : model.screen });
      await start();
    };
    const playClip = async () => {
      const previousPlayers = await page.locator("#clip-player").elementHandles();
      await page.locator("#clip-file").setInputFiles(getPath("clip.mp4"));
      for (const player of previousPlayers) await player.waitForElementState("hidden");
      await page.locator("#clip-player").evaluate((player) => Object.assign(player, { loop: true }).play());
      model.isClipMuted = false;
    };
    const selectDevice = async (device) => {
      await clickButton(page, "Devices");
      await page.locator("#audio-device").selectOption(device === "studio" ? "station" : "default");
      await clickSettled(page.locator("#devices-dialog button"));
      model.device = device;
    };
    const restartEncoder = () => {
      if (model.screen === model.room) model.screen++;
      return startEncoder(studioUrl, ++model.room);
    };
    const isDeckHidden = () => model.deck && model.screen !== model.deck;
    return {
      upload: async () => {
        await secondTab.locator("#slide-files").setInputFiles(await createSlideFile(secondTab, ++deckCode));
        Object.assign(model, { screen: deckCode, deck: deckCode });
      },
      clip: () => startCapture(CLIP_CODE, playClip),
      share: () => model.screen !== "share" && startCapture("share", () => clickButton(page, "Share")),
      stop: () =>
        model.isCapture &&
        press(page, model.screen === "share" ? "#share-display" : "#share-clip", {
          // Only a deck returns by itself.
          screen: studioUrl && model.covered !== model.deck ? null : model.covered,
        }),
      room: () => model.screen !== model.room && press(secondTab, "#share-station", { screen: model.room, deck: null }),
      close: () => isDeckHidden() && press(secondTab, "#close-deck", { deck: null, covered: null }),
      show: () => isDeckHidden() && press(secondTab, "#resume-deck", { screen: model.deck }),
      release: async () => {
        // Only Room stays selected for the next request.
        await press(secondTab, "#floor", { screen: model.screen === model.room ? model.room : null });
        await lecturer.waitForState(({ own }) => own.requested_media === null);
        await clickButton(page, "Request floor");
      },
      restart: () => lecturer.station.restart(),
      mute: () => press(model.isMuted ? page : secondTab, "#microphone", { isMuted: !model.isMuted }),
      "mute clip": () =>
        model.screen === CLIP_CODE &&
        page.locator("#clip-player").evaluate(
          (player, muted) => {
            player.muted = muted;
          },
          (model.isClipMuted = !model.isClipMuted),
        ),
      device: () => studioUrl && selectDevice(model.device === "studio" ? "microphone" : "studio"),
      encoder: () => studioUrl && restartEncoder(),
    };
  }

  /** Waits until the viewer gets all that `model` has chosen, and for some time no other sound. */
  async function waitForChoice(model, lecturer) {
    await lecturer.waitForState(({ own }) => own.floor === "on_air" && Boolean(own.screen) === (model.screen !== null));
    await waitForScreenSample(viewer.page, Date.now(), (sample) => readCode(sample) === model.screen);
    await waitForInputToSettle();
    await waitUntil(`only [${model.sounds}] is heard`, async () => {
      const sounds = await listSounds(Date.now() - SILENCE_DURATION_MS);
      return sounds.sort().join() === model.sounds.sort().join();
    });
  }

  /** With `studioUrl`, the room's screen and microphone are that input. Otherwise its screen is a deck. */
  async function runSequence(context, studioUrl, defaultSeed, defaultStepCount) {
    let seed = Number(process.env.SOURCE_SEED ?? defaultSeed);
    const drawFraction = () => (seed = (seed * 48_271) % 2_147_483_647) / 2_147_483_647;
    const model = new Model();
    const inputs = { "screen-input": studioUrl ?? getPath("room"), "audio-input": studioUrl };
    const lecturer = new Campus(await network.startStation("Namur", inputs), browser);
    if (studioUrl) await startEncoder(studioUrl, model.room);
    const page = await lecturer.presentSlides(SMALL_WINDOW);
    await page.evaluate(() => Object.assign(window.sharedWindow, { width: 352, height: 200 }));
    const secondTab = await lecturer.openTab();
    Object.assign(model, { screen: 1, deck: 1, device: studioUrl ? "studio" : "microphone" });
    await waitForChoice(model, lecturer);
    await viewer.page.evaluate(() => (window.screenSamples = []));

    const steps = defineSteps(model, lecturer, page, secondTab, studioUrl);
    const history = [];
    for (let startTime = Date.now(); history.length < Number(process.env.STEP_COUNT ?? defaultStepCount);) {
      const [previousScreen, previousSounds] = [model.screen, model.sounds];
      // The changes that have run least are tried first, so that a short sequence has each of them.
      const getRank = (name) => history.filter((entry) => entry === name).length + drawFraction();
      const ranks = new Map(Object.keys(steps).map((name) => [name, getRank(name)]));
      const names = [...ranks.keys()].sort((first, second) => ranks.get(first) - ranks.get(second));
      let step;
      const name = names.find((candidate) => (step = steps[candidate]()));
      history.push(name);
      context.diagnostic(`step ${history.length}: ${name}`);
      await step;
      await waitForChoice(model, lecturer);
      const endTime = Date.now();
      const [samples, sounds] = [await readScreenSamples(viewer.page, startTime), await listSounds(startTime)];
      const codes = samples.map(readCode);
      const laterCodes = codes.slice(codes.indexOf(model.screen));
      assert.deepEqual(
        {
          unexpectedCodes: codes.filter((code) => ![previousScreen, model.screen, null].includes(code)),
          returnedCodes: model.screen === null ? [] : laterCodes.filter((code) => ![model.screen, null].includes(code)),
          lastCode: codes.at(-1),
          hasMixedPicture: samples.some(({ isMixed }) => isMixed),
          unexpectedSounds: sounds.filter((sound) => ![...previousSounds, ...model.sounds].includes(sound)),
        },
        {
          unexpectedCodes: [],
          returnedCodes: [],
          lastCode: model.screen,
          hasMixedPicture: false,
          unexpectedSounds: [],
        },
      );
      startTime = endTime;
    }
    assert.deepEqual([...page.errors, ...secondTab.errors, ...viewer.page.errors], []);
  }

  beforeEach(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    viewer = new Campus(await network.startStation("Mons"), browser);
    await viewer.openConsole(SMALL_WINDOW);
    await viewer.page.evaluate((frequencies) => window.recordTones(frequencies), FREQUENCIES_HZ);
    mkdirSync(getPath("room"));
    await writeSlide("room/1.png", FIRST_ROOM_CODE);
    await writeSlide("clip.png", CLIP_CODE);
    const options = `-f lavfi -i aevalsrc=0.4*sin(2*PI*${FREQUENCIES_HZ.clip}*t) -t 20 -s 352x198 -pix_fmt yuv420p`;
    const picture = ["-loop", "1", "-r", "2", "-i", getPath("clip.png")];
    execFileSync("ffmpeg", ["-v", "error", ...picture, ...options.split(" "), getPath("clip.mp4")]);
  });
  afterEach(async () => {
    encoder?.kill("SIGKILL");
    encoder = undefined;
    network.stop();
    await browser?.close();
  });

  it("sends only what is chosen beside a room's deck", (context) => runSequence(context, null, 158, 14));

  it("sends only what is chosen beside a studio", (context) =>
    runSequence(context, `udp://${network.host}:6000`, 28, 16));
});
