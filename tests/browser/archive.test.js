/** @file Files and past seminars, in the console and in the students' page. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { cpSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import {
  clickButton,
  EXPORT_TIMEOUT_MS,
  launchBrowser,
  openConsole,
  openSlides,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { openStudentPage, startClassroomStation } from "./support/classroom.js";
import { Network } from "./support/network.js";

const PAGE_NAME = "<img src=x onerror=alert(1)> 100% #1 ü.html";
const PAGE_CONTENT = "<script>document.title = 'ran'</script>";
const VIDEO_NAME = "2027-01-08T18-03-38Z.mp4";
const SMALL_WINDOW = { width: 900, height: 600 };

/** Resolves to the content of the download that `link` starts. */
async function downloadFile(link) {
  const [download] = await Promise.all([link.page().waitForEvent("download"), link.press("Enter")]);
  return readFileSync(await download.path());
}

const findLink = (page, name) => page.getByRole("link", { name, exact: true });

describe("files and recordings", () => {
  let network, browser, senderStation, sender, receiver, student;

  before(async () => {
    network = await Network.start("clear");
    const record = join(network.directory, "recordings");
    cpSync(new URL("../fixtures/0.2.0/recordings", import.meta.url), record, { recursive: true });
    senderStation = await network.startStation("Namur", { record });
    const hall = await startClassroomStation(network, "Mons", { "files-directory": join(network.directory, "files") });
    browser = await launchBrowser(network);
    sender = await openConsole(browser, senderStation.url, SMALL_WINDOW);
    receiver = await openConsole(browser, hall.url, SMALL_WINDOW);
    student = await openStudentPage(browser, hall.classroomUrl);
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("makes the video of a seminar of 0.2.0, plays it by chapters and sends it to every campus", async () => {
    await receiver.keyboard.press("Shift+A");
    await waitForText(receiver, "#recordings-summary", "--record");
    await sender.keyboard.press("Shift+A");
    await waitForText(sender, "#seminars", "station0, station2");
    await clickButton(sender, "Make video");
    await sender.getByRole("button", { name: "Play" }).waitFor({ timeout: EXPORT_TIMEOUT_MS });
    await clickButton(sender, "Play");
    await sender.waitForFunction(() => document.querySelector("#player-video").currentTime > 0);
    await sender.locator("#player-video").evaluate((video) => video.pause());
    await sender.selectOption("#player-chapter", { index: 0 });
    await sender.getByRole("button", { name: "Next chapter" }).press("Enter");
    const { video } = await senderStation.sendRequest("GET", "recordings/2027-01-08T18-03-38Z");
    await sender.waitForFunction((expectedMs) => {
      const { seeking, currentTime, videoWidth } = document.querySelector("#player-video");
      return !seeking && Math.round(1000 * currentTime) === expectedMs && videoWidth === 1920;
    }, video.chapters[1].start_ms);
    assert.equal(await sender.locator("#player-marks .chapter").count(), 3);
    await sender.keyboard.press("Escape");

    const content = await downloadFile(findLink(sender, "Download"));
    assert.equal(content.length, video.size_bytes);
    await clickButton(sender, "Send to all");
    await clickButton(sender, "Send");
    await waitForText(sender, "#outgoing-files", VIDEO_NAME);
    await waitForText(receiver, "#new-file-count", "1");
    assert.ok(content.equals(await downloadFile(findLink(student, VIDEO_NAME))));
    await clickButton(sender, "Cancel");
    await sender.locator("#outgoing-files li").waitFor({ state: "detached" });
  });

  it("shows the progress of a chosen file at both ends until it is cancelled", async () => {
    await receiver.keyboard.press("Shift+F");
    const [chooser] = await Promise.all([sender.waitForEvent("filechooser"), clickButton(sender, "Choose files")]);
    await chooser.setFiles({ name: "large.bin", mimeType: "application/zip", buffer: randomBytes(30_000_000) });
    await clickButton(sender, "Send");
    await waitForText(sender, "#outgoing-files", /Sending: .* of 30 MB/);
    await waitForText(receiver, "#incoming-files", /large\.bin[^]* of 30 MB/);
    assert.equal(await receiver.locator("#main").getAttribute("data-layout"), "empty", "the sender is no speaker");
    await clickButton(sender, "Cancel");
    await waitForText(receiver, "#incoming-files", "Not on air now");
    assert.equal(await findLink(student, "large.bin").count(), 0);
  });

  it("sends a file that is dropped while Files is open, and never shows it as a page", async () => {
    const dataTransfer = await sender.evaluateHandle(
      ([name, content]) => {
        const transfer = new window.DataTransfer();
        transfer.items.add(new File([content], name, { type: "text/html" }));
        return transfer;
      },
      [PAGE_NAME, PAGE_CONTENT],
    );
    await sender.dispatchEvent("#stage", "drop", { dataTransfer });
    await sender.selectOption("#repeat-time", "1 hour");
    await clickButton(sender, "Send");
    await waitForText(sender, "#outgoing-files", /Repeating for (59 min|1 h)/);
    assert.equal((await senderStation.getState()).own.floor, "idle");
    for (const page of [receiver, student]) {
      const link = findLink(page, PAGE_NAME);
      await link.waitFor();
      // That attribute would save any response, and fails on a new connection with a self-signed certificate.
      assert.equal(await link.getAttribute("download"), null);
      assert.equal(String(await downloadFile(link)), PAGE_CONTENT);
    }
  });

  it("hands out the open deck once the user confirms", async () => {
    await clickButton(sender, "Files");
    await openSlides(sender, [1, 2]);
    await waitUntil("the deck is on air", async () => (await senderStation.getState()).own.floor === "on_air");
    const { outgoing } = (await senderStation.getState()).files;
    await clickButton(sender, "Hand out");
    await waitForText(sender, "#send-dialog[open]", "2 slides, including any that you have not shown");
    await clickButton(sender.locator("#send-dialog"), "Cancel");
    await clickButton(sender, "Hand out");
    assert.equal((await senderStation.getState()).files.outgoing.length, outgoing.length);
    await clickButton(sender.locator("#send-dialog"), "Send");
    const content = await downloadFile(findLink(student, "2 images.zip"));
    assert.ok(["PK", "Slide 1.png", "Slide 2.png"].every((text) => content.includes(text)));
  });

  it("continues a transfer after a restart of the station", async () => {
    await senderStation.restart();
    await waitUntil("the new process repeats the file", async () =>
      (await senderStation.getState()).files.outgoing.some((file) => file.state === "repeating"),
    );
    await sender.keyboard.press("Shift+F");
    await waitForText(sender, "#outgoing-files", /ü\.html[^]*Repeating/);
    assert.equal(await sender.locator("#outgoing-files .failed").count(), 0);
    assert.deepEqual([sender.errors, receiver.errors, student.errors], [[], [], []]);
  });
});
