/** @file What the console shows before a presenter is on air, and when a fault interrupts the presenter. */

import assert from "node:assert/strict";
import { after, afterEach, before, describe, it } from "node:test";

import {
  advanceWallClock,
  clickButton,
  launchBrowser,
  openConsole,
  openSlides,
  waitForScreenSample,
  waitForStablePosition,
  waitForText,
} from "./support/browser.js";
import { Network } from "./support/network.js";

describe("an interrupted presenter", () => {
  let network, presenterStation, viewerStation, browser, presenter, viewer;

  before(async () => {
    network = await Network.start("clear");
    presenterStation = await network.startStation("Namur");
    viewerStation = await network.startStation("Mons", { "audio-input": "generated" });
    browser = await launchBrowser(network);
    viewer = await openConsole(browser, viewerStation.url);
    presenter = await openConsole(browser, presenterStation.url);
  });
  afterEach(() => assert.deepEqual([...presenter.errors.splice(0), ...viewer.errors.splice(0)], []));
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("is told that the station is going on air on a silent channel", async () => {
    await openSlides(presenter, [7]);
    await waitForText(presenter, "#placeholder-title", "Going on air");
    await waitForScreenSample(viewer, 0, ({ code }) => code === 7);
    await waitForText(viewer, "#subtitle", "Presented by Namur");
  });

  it("has labels that stay on the screen, outside their focus areas and clear of each other", async () => {
    const areas = [
      { x: 0.1, y: 0.45, width: 0.05, height: 0.1, label: "The first of two neighbors" },
      { x: 0.16, y: 0.45, width: 0.05, height: 0.1, label: "The second of two neighbors" },
      { x: 0.59, y: 0.6, width: 0.05, height: 0.1, label: "W".repeat(100) },
      { x: 0.05, y: 0.02, width: 0.4, height: 0.12, label: "Title" },
      { x: 0.65, y: 0.09, width: 0.3, height: 0.1, label: "A long label ".repeat(12) },
      { x: 0.05, y: 0.8, width: 0.4, height: 0.19, label: "Footnote" },
    ];
    await presenterStation.sendRequest("PUT", "focus", { areas });
    await waitForText(viewer, "#focus-areas bdi", "Footnote");
    const readBoxes = (selector) =>
      viewer
        .locator(selector)
        .evaluateAll((elements) => elements.map((element) => element.getBoundingClientRect().toJSON()));
    const isOverlapping = (first, second) =>
      first.left < second.right && second.left < first.right && first.top < second.bottom && second.top < first.bottom;
    for (const size of [{ width: 700, height: 900 }, { width: 1920, height: 700 }, viewer.viewportSize()]) {
      await viewer.setViewportSize(size);
      await viewer.evaluate(() => new Promise((resolve) => window.requestAnimationFrame(() => setTimeout(resolve))));
      const [[screen], boxes, labels] = await Promise.all(
        ["#screen", "#focus-areas > div", "#focus-areas bdi"].map(readBoxes),
      );
      for (const [index, label] of labels.entries()) {
        const margins = [
          label.left - screen.left,
          label.top - screen.top,
          screen.right - label.right,
          screen.bottom - label.bottom,
        ];
        assert.ok(Math.min(...margins) > -0.5, `label ${index} is cut off at a width of ${size.width}`);
        const others = [boxes[index], ...labels.slice(0, index)];
        assert.ok(
          !others.some((other) => isOverlapping(label, other)),
          `label ${index} overlaps at a width of ${size.width}`,
        );
      }
    }
  });

  it("is named as the cause of a frozen picture while another speaker is heard", async () => {
    await viewerStation.sendRequest("POST", "floor");
    await waitForText(viewer, "#floor-phase", /^On air/);
    network.injectFault("cut", presenterStation, 3, "up");
    await waitForText(viewer, "#frozen-banner:visible", "no signal from Namur");
    const getColor = (selector) =>
      viewer
        .locator(selector)
        .first()
        .evaluate((element) => window.getComputedStyle(element).backgroundColor);
    assert.notEqual(await getColor("#frozen-banner"), await getColor("#focus-areas bdi"));
    await viewer.locator("#frozen-banner").waitFor({ state: "hidden" });
  });

  it("sees a hand-over as pending, and is told when its target does not answer", async () => {
    await waitForStablePosition(presenter.getByRole("button", { name: "Make presenter" }));
    network.injectFault("cut", viewerStation, 4, "down");
    await presenter.getByRole("button", { name: "Make presenter" }).click();
    await waitForText(presenter, ".hand-over", "Handing over…");
    await waitForText(presenter, "#messages", "Mons did not answer, so you are still the presenter");
    const { own } = await presenterStation.getState();
    assert.deepEqual([own.presenter, own.hand_over.status], ["presenting", "refused"]);
    await waitForText(viewer, "#floor-detail", "Every campus can hear you");
  });

  it("sees no off-air notice when a client releases the floor that it requested", async () => {
    await viewerStation.sendRequest("DELETE", "floor");
    await waitForText(viewer, "#floor-phase", "Not on air");
    assert.ok(await viewer.locator("#floor-lost").isHidden());
    await clickButton(viewer, "Request floor");
    await clickButton(viewer, "Release floor");
    await waitForText(viewer, "#floor-phase", "Not on air");
    assert.ok(await viewer.locator("#floor-lost").isHidden());
  });

  it("keeps an off-air notice in full screen after an outage of over 60 s, and requests nothing", async () => {
    await presenter.keyboard.press("f");
    await presenter.waitForFunction(() => document.fullscreenElement);
    await presenterStation.stop();
    await waitForText(presenter, "#floor-phase", "Disconnected");
    await advanceWallClock(presenter, 60_000);
    await presenterStation.start();
    await waitForText(presenter, "#floor-lost", "You are off air");
    await presenter.waitForFunction(() => window.getComputedStyle(document.querySelector("footer")).opacity === "0");
    assert.ok(
      await presenter.locator("#floor-lost").evaluate((notice) => notice.checkVisibility({ opacityProperty: true })),
    );
    assert.equal((await presenterStation.getState()).own.requested_media, null);
  });

  it("returns with the role, the slide and the microphone after one click", async () => {
    await clickButton(presenter, "Go on air again");
    await waitForText(presenter, "#floor-detail", "You are the presenter");
    await waitForScreenSample(viewer, Date.now(), ({ code, isMarkedFrozen }) => code === 7 && !isMarkedFrozen);
    await waitForText(viewer, ".speaking", "Namur");
    assert.ok(await presenter.locator("#floor-lost").isHidden());
  });

  it("can stay off air, which switches the sources off", async () => {
    await presenterStation.sendRequest("DELETE", "floor");
    await clickButton(presenter, "Stay off air");
    await presenter.locator("#floor-lost").waitFor({ state: "hidden" });
    await presenter.locator('#microphone[aria-pressed="false"]').waitFor();
    await presenter.locator('#share-slides[aria-pressed="false"]').waitFor();
  });
});
