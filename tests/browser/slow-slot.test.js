/** @file A browser's microphone on a slot whose capacity collapses and returns. */

import { createSocket } from "node:dgram";
import { after, before, describe, it } from "node:test";

import { clickButton, launchBrowser, openConsole, waitUntil } from "./support/browser.js";
import { Network } from "./support/network.js";

const RTP_PORT = 5100;
const RTP_HEADER_BYTES = 12;
const SLOT_COUNT = 4;
const PORTS_PER_SLOT = 6;
/** One second of sound. */
const FRAME_COUNT = 100;

describe("a slot that falls to 220 kbit/s", () => {
  let network, browser, speaker, sockets;
  const frameSizes = [];

  const waitForRate = (rateKbps) =>
    waitUntil(`a second of Opus at ${rateKbps} kbit/s`, () => {
      const sizes = frameSizes.slice(-FRAME_COUNT);
      return sizes.length === FRAME_COUNT && sizes.every((size) => size === (rateKbps * 10) / 8);
    });

  before(async () => {
    network = await Network.start("clear");
    speaker = await network.startStation("Namur", { "audio-input": "generated" });
    await network.startStation("Mons", { "rtp-output": `${network.host}:${RTP_PORT}` });
    sockets = Array.from({ length: SLOT_COUNT }, (_, slot) =>
      createSocket("udp4", (packet) => frameSizes.push(packet.length - RTP_HEADER_BYTES)).bind(
        RTP_PORT + PORTS_PER_SLOT * slot,
        network.host,
      ),
    );
    browser = await launchBrowser(network);
  });
  after(async () => {
    sockets?.forEach((socket) => socket.close());
    network.stop();
    await browser?.close();
  });

  it("lowers the microphone's rate until the capacity returns", async () => {
    const page = await openConsole(browser, speaker.url);
    await page.evaluate(() => localStorage.setItem("device.audio", "default"));
    await clickButton(page, "Request floor");
    await waitUntil("the browser's microphone", async () =>
      (await speaker.getState()).own.captured_media.includes("audio"),
    );
    await waitForRate(64);
    network.injectFault("rate", speaker, 6, 220);
    await waitForRate(24);
    await waitForRate(64);
  });
});
