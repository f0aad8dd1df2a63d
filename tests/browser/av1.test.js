/** @file Pages play AV1, follow changes of codec, and ask for H.264 if they cannot. */

import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";

import { launchBrowser, openConsole, waitUntil } from "./support/browser.js";
import { openFirefoxPage, openStudentPage, startClassroomStation } from "./support/classroom.js";
import { launchFirefox } from "./support/firefox.js";
import { Network } from "./support/network.js";

/** Runs in the page. Logs the codec and the width of each decoded picture, and emulates a `fault` of the AV1 decoder. */
function instrumentDecoders(fault) {
  window.pictureLog = [];
  window.VideoDecoder = class extends window.VideoDecoder {
    static async isConfigSupported(config) {
      return fault === "missing" && config.codec.startsWith("av01")
        ? { supported: false }
        : super.isConfigSupported(config);
    }

    constructor({ output, error }) {
      const handlePicture = (picture) => {
        window.pictureLog.push(`${this.codec} ${picture.displayWidth}`);
        if (fault === "slow" && this.codec === "av01")
          setTimeout(() => (this.state === "closed" ? picture.close() : output(picture)), 700);
        else output(picture);
      };
      super({ output: handlePicture, error });
    }

    configure(config) {
      [this.codec] = config.codec.split(".");
      super.configure(fault === "broken" && this.codec === "av01" ? { codec: "av01.9" } : config);
    }
  };
}

describe("AV1 on air", () => {
  let network, browser, speaker, hall;
  /** Each screen has a width of its own. */
  let width = 480;

  /** Shows the generated `screen`, and waits until each of `pages` has drawn it from pictures of `codec`. */
  async function showScreen(pages, screen, codec) {
    width += 16;
    await speaker.sendRequest("PUT", "screen", { screen, size: `${width}x360` });
    const minCount = screen === "static" ? 1 : 20;
    for (const page of pages) {
      await waitUntil(`${screen} is decoded as ${codec}`, async () => {
        const [log, canvasWidth] = await page.evaluate(() => [
          window.pictureLog,
          document.querySelector("#screen-canvas")?.width,
        ]);
        return canvasWidth === width && log.filter((entry) => entry === `${codec} ${width}`).length >= minCount;
      });
    }
  }

  before(async () => {
    network = await Network.start("clear");
    speaker = await network.startStation("Namur", { codec: "av1", "screen-input": "generated" });
    hall = await startClassroomStation(network, "Mons");
    browser = await launchBrowser(network);
    await speaker.sendRequest("POST", "floor");
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("is played between H.264 slides by the console, and by students in Chromium and Firefox", async (context) => {
    const firefox = await launchFirefox();
    context.after(() => firefox.close());
    const pages = [await openConsole(browser, hall.url), await openStudentPage(browser, hall.classroomUrl)];
    for (const page of pages) await page.addInitScript(instrumentDecoders);
    pages.push(await openFirefoxPage(firefox, hall.classroomUrl));
    await pages[2].evaluateOnNewDocument(instrumentDecoders);
    for (const page of pages) await page.reload();
    for (let round = 0; round < 2; round++) {
      await showScreen(pages, "motion", "av01");
      await showScreen(pages, "static", "avc1");
    }
    for (const page of pages) {
      assert.deepEqual(await page.evaluate(() => window.decoderErrors), []);
      await page.close();
    }
  });

  for (const fault of ["missing", "broken", "slow"]) {
    it(`reaches a phone whose AV1 decoder is ${fault} as H.264`, async () => {
      const page = await openStudentPage(browser, hall.classroomUrl);
      await page.addInitScript(instrumentDecoders, fault);
      await page.reload();
      for (const screen of ["motion", "static", "motion"]) await showScreen([page], screen, "avc1");
      assert.deepEqual(page.errors, []);
      await page.close();
    });
  }
});
