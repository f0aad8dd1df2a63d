/** @file A station with a classroom, and its students' pages. */

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

export const STUDENT_TOKEN = "token+of/the=students";
export const PHONE = { viewport: { width: 390, height: 844 }, hasTouch: true };

/** Starts a station whose `classroomUrl` is the link that its console shows. */
export async function startClassroomStation(network, name, options = {}, wrapper = []) {
  const tokenFile = join(network.directory, "classroom.token");
  writeFileSync(tokenFile, `${STUDENT_TOKEN}\r\n`);
  const station = await network.startStation(
    name,
    {
      classroom: `${network.host}:0`,
      "classroom-token-file": tokenFile,
      ...options,
    },
    wrapper,
  );
  [station.classroomUrl] = (await station.sendRequest("GET", "classroom")).links;
  return station;
}

const getProbePath = (name) => fileURLToPath(new URL(`${name}-probe.js`, import.meta.url));

/** Opens `url` in a new Chromium profile that accepts the certificate. `page.errors` collects uncaught errors. */
export async function openStudentPage(browser, url, options = PHONE) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, ...options });
  page.errors = [];
  page.on("pageerror", (error) => page.errors.push(error.message));
  for (const name of ["picture", "audio"]) await page.addInitScript({ path: getProbePath(name) });
  await page.goto(url, { waitUntil: "commit" });
  return page;
}

/** Opens `url` in Firefox at the size of a phone, with the picture probe. */
export async function openFirefoxPage(browser, url) {
  const page = await browser.newPage();
  await page.setViewport(PHONE.viewport);
  await page.evaluateOnNewDocument(readFileSync(getProbePath("picture"), "utf8"));
  await page.goto(url);
  return page;
}
