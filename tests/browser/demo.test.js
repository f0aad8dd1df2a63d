/** @file The demo page: watch, speak and crash a station. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { clickButton, launchBrowser, waitForText } from "./support/browser.js";
import { LECTERN_PATH } from "./support/network.js";
import { reserveCores } from "./support/runner.js";

reserveCores(6);

test("a user speaks from one station while another crashes and recovers", async (context) => {
  const address = `127.${randomInt(1, 255)}.${randomInt(256)}.1:8700`;
  const demo = spawn(LECTERN_PATH, ["demo", "--address", address], { stdio: ["ignore", "pipe", "inherit"] });
  context.after(() => demo.kill());
  await once(demo.stdout, "data");
  const directory = mkdtempSync(join(tmpdir(), "lectern-browser-"));
  const browser = await launchBrowser({ directory });
  context.after(() => browser.close().then(() => rmSync(directory, { recursive: true })));

  const page = await browser.newPage({ viewport: { width: 1366, height: 768 } });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  const findCard = (name) => page.locator(".card").filter({ hasText: name });
  const findConsole = (name) => page.frameLocator(`iframe[title="Console of ${name}"]`);
  await page.goto(`http://${address}`);
  await waitForText(findConsole("Liège"), "header", "Presented by Namur");

  await waitForText(findConsole("Liège"), "#history-position", "of 20");
  await findConsole("Liège").getByRole("button", { name: "Never" }).waitFor();
  await waitForText(findConsole("Liège"), "footer", "3 of 4 slots");

  await clickButton(findConsole("Liège"), "Files");
  const file = { name: "notes.txt", mimeType: "text/plain", buffer: Buffer.alloc(20_000) };
  await findConsole("Liège").locator("#send-files").setInputFiles(file);
  await clickButton(findConsole("Liège"), "Send");
  await waitForText(findConsole("Liège"), "#outgoing-files", "Request the floor");

  await clickButton(findConsole("Liège"), "Request floor");
  await waitForText(findCard("Liège"), ".badge", "On air");
  await waitForText(findConsole("Liège"), "#outgoing-files", /Sending|Repeating/);
  await findCard("Tournai").locator(".select").click();
  await waitForText(findConsole("Tournai"), ".speaker", "Liège");

  await findCard("Tournai").getByRole("button", { name: "Crash" }).click();
  await waitForText(findCard("Tournai"), ".badge", "Crashed");
  await waitForText(findCard("Tournai"), ".badge", "On air");
  await waitForText(findConsole("Tournai"), "footer:not([inert]) #floor-phase", "On air");
  assert.match(await page.locator('iframe[title="Console of Liège"]').getAttribute("src"), /#muted$/);

  demo.kill("SIGINT");
  await page.getByText("The demo has stopped").waitFor();
  assert.deepEqual(errors, []);
});
