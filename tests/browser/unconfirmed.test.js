/** @file What a student's page says of a question that is not stored, or that no presenter can receive. */

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { launchBrowser, tapSettled, waitForText } from "./support/browser.js";
import { openStudentPage, startClassroomStation } from "./support/classroom.js";
import { Network } from "./support/network.js";

describe("a classroom with a failed disk and no presenter", () => {
  let network, browser, hall, student;

  before(async () => {
    network = await Network.start("clear");
    const stateDirectory = join(network.directory, "state");
    writeFileSync(stateDirectory, "not a directory");
    hall = await startClassroomStation(network, "Mons", { "state-directory": stateDirectory });
    browser = await launchBrowser(network);
    student = await openStudentPage(browser, hall.classroomUrl);
    await waitForText(student, "body", "Mons");
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("tells a student that a restart would lose the question", async () => {
    await student.locator("#student-name").fill("Ada");
    await student.locator("#question-text").fill("Why?");
    await tapSettled(student.getByRole("button", { name: "Ask" }));
    await waitForText(student, "#messages", "has not stored it");
  });

  it("says that the sent question waits for the next presenter", async () => {
    const [{ id }] = (await hall.sendRequest("GET", "classroom")).questions;
    await hall.sendRequest("POST", `classroom/questions/${id}`);
    await waitForText(student, "body", "Waiting for the next presenter");
  });
});
