/** @file What students and their operator are told about votes, questions, the title and the end. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { clickButton, clickSettled, launchBrowser, tapSettled, waitForText } from "./support/browser.js";
import { Campus, waitForInputToSettle } from "./support/campus.js";
import { openStudentPage, startClassroomStation } from "./support/classroom.js";
import { assertFailedCommandsAreShown } from "./support/failed-commands.js";
import { Network } from "./support/network.js";

const openPanel = (page, name) => clickSettled(page.locator(`[aria-controls="${name}-panel"]`));

describe("the status that a classroom shows", () => {
  let network, browser, lecturer, hall, operator, ada, bob;

  async function castVote(page, name) {
    await tapSettled(page.locator("#poll-options").getByRole("button", { name }));
    await waitForText(page, "#poll-status", "has not sent it yet");
  }

  async function askQuestion(page, text) {
    await page.locator("#question-text").fill(text);
    await tapSettled(page.getByRole("button", { name: "Ask" }));
    await waitForText(page, "#own-questions", text);
  }

  const sendOnAir = () => clickButton(operator, "Send on air");
  const waitForTally = (expected) =>
    lecturer.waitForState(({ poll_records }) => poll_records.at(-1)?.tally.counts.join() === expected);

  before(async () => {
    network = await Network.start("clear");
    browser = await launchBrowser(network);
    const options = { "audio-input": "generated" };
    const stateDirectory = join(network.directory, "lecturer");
    lecturer = new Campus(
      await network.startStation("Namur", { ...options, "state-directory": stateDirectory }),
      browser,
    );
    hall = new Campus(
      await startClassroomStation(network, "Mons", { ...options, classroom: `${network.host}:9443` }),
      browser,
    );
    const role = lecturer.takePresenterRole();
    operator = await hall.openConsole();
    [ada, bob] = await Promise.all(
      ["Ada", "Bob"].map(async (name) => {
        const page = await openStudentPage(browser, hall.station.classroomUrl);
        await page.locator("aside:not([inert]) #student-name").fill(name);
        return page;
      }),
    );
    await role;
    await lecturer.waitForState(({ seminar_id: id }) => id !== null);
    cpSync(stateDirectory, join(network.directory, "backup"), { recursive: true });
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("does not show a waiting campus's title as the presenter's", async () => {
    await hall.station.sendRequest("PUT", "description", { text: "The next talk" });
    for (const path of ["floor", "presenter"]) await hall.station.sendRequest("POST", path);
    await lecturer.waitForState(({ slots }) => slots.some(({ description }) => description === "The next talk"));
    await waitForInputToSettle();
    await waitForText(ada, "#subtitle", "Presented by Namur");
    for (const page of [ada, operator]) assert.equal(await page.locator("h1").textContent(), "Live seminar");
    await hall.station.sendRequest("DELETE", "floor");
  });

  it("sends a student's hand as one that the presenter can call on", async () => {
    await openPanel(operator, "classroom");
    await tapSettled(bob.locator("#hand"));
    await sendOnAir();
    const page = await lecturer.openConsole();
    if (await page.locator("#questions-panel").isHidden()) await openPanel(page, "questions");
    await clickSettled(page.locator("#hands li", { hasText: "Mons" }).getByRole("button", { name: "Call" }));
    await waitForText(bob, "#own-questions", "The presenter calls on you");
    await waitForText(operator, "#call", "The student is Bob");
    await clickButton(operator, "Lower hand");
    await waitForText(bob, "#own-questions", "Closed");
    await lecturer.closeConsole();
  });

  it("follows a student's question through an undo, and shows its reply", async () => {
    await askQuestion(ada, "Why 400 ms?");
    await sendOnAir();
    await waitForText(ada, "#own-questions", "The presenter has it");
    await lecturer.station.sendRequest("DELETE", "questions");
    await waitForText(ada, "#own-questions", "Closed");
    await lecturer.station.sendRequest("POST", "questions/undo");
    await waitForText(ada, "#own-questions", "The presenter has it");
    const [{ id }] = (await lecturer.station.getState()).questions;
    await lecturer.station.sendRequest("POST", `questions/${id}/reply`, { text: "It leaves <b>130</b> for repair." });
    await waitForText(ada, "#own-questions", "AnsweredIt leaves <b>130</b> for repair.");
  });

  it("tells the operator and the student that the operator's own answer sends no vote", async () => {
    await lecturer.station.sendRequest("POST", "polls", { question: "Clear?", options: ["Yes", "No"] });
    await castVote(ada, "Yes");
    await openPanel(operator, "poll");
    await clickSettled(operator.locator("#poll-options").getByRole("button", { name: "No" }));
    await waitForText(operator, "#answer-status", "Only one vote of your campus is counted");
    await waitForText(operator, "#unsent-votes", "Not sent yet: 1 student's vote");
    assert.match(await ada.locator("#poll-status").textContent(), /has not sent it yet/);
    await clickButton(operator, "Send the students' votes");
    await waitForText(ada, "#poll-status", "Your answer is counted");
    await waitForTally("1,0");
  });

  it("shows a receive-only hall the options and its students' totals, and offers nothing that it cannot send", async () => {
    const receiveOnly = { uplink: null, "uplink-source": null };
    const [room, classroom] = [
      new Campus(await network.startStation("Huy", receiveOnly), browser),
      new Campus(await startClassroomStation(network, "Spa", receiveOnly), browser),
    ];
    const [student] = await Promise.all([
      openStudentPage(browser, classroom.station.classroomUrl),
      ...[room, classroom].map((campus) => campus.openConsole()),
    ]);
    await room.page.locator("#poll-options button:disabled", { hasText: "Yes" }).waitFor();
    await tapSettled(student.locator("#poll-options").getByRole("button", { name: "No" }));
    await waitForText(student, "#poll-status", "Your answer counts in this hall only");
    await waitForText(classroom.page, "#hall-tally:visible", "Yes0No1");
    assert.ok(await classroom.page.locator("#unsent-votes").isHidden());
    assert.ok(await student.locator("#question-form").isHidden());
    const postQuestion = async () => (await fetch("/api/questions", { method: "POST", body: "{}" })).status;
    assert.equal(await student.evaluate(postQuestion), 409);
    await Promise.all([student.close(), room.closeConsole(), classroom.closeConsole()]);
  });

  it("keeps votes and questions through a restart of the campus", async () => {
    await openPanel(operator, "classroom");
    await askQuestion(ada, "Is this kept?");
    await hall.station.restart();
    await hall.waitForState(({ presenter }) => presenter !== null);
    await castVote(bob, "No");
    await waitForText(operator, "#student-tally-status", "Answers: 2.");
    await clickButton(operator, "Send answers");
    await waitForTally("1,1");
    await sendOnAir();
    await waitForText(ada, "#own-questions", "Is this kept?✓ The presenter has it");
  });

  it("offers to send again what a presenter with an old disk lacks, and transmits nothing until then", async () => {
    await hall.station.restart();
    lecturer.station.process.kill("SIGTERM");
    await once(lecturer.station.process, "exit");
    rmSync(join(network.directory, "lecturer"), { recursive: true });
    renameSync(join(network.directory, "backup"), join(network.directory, "lecturer"));
    await lecturer.station.start();
    await lecturer.takePresenterRole();
    await waitForText(ada, "#own-questions", "send it again");
    await waitForText(ada, "#poll-status", "must send it again");
    await openPanel(operator, "questions");
    await waitForText(operator, "#typed-questions", "The presenter lacks it");
    assert.equal((await hall.station.getState()).link.sent_packet_count, 0);
    await clickButton(operator, "Send again");
    await waitForTally("1,1");
    await lecturer.waitForState(({ questions }) => questions.map(({ text }) => text).join() === "Ada: Is this kept?");
  });

  it("tells a student whose changed vote was not sent that the earlier one counts", async () => {
    const pollPath = `polls/${(await lecturer.station.getState()).poll.id}/phase`;
    await lecturer.station.sendRequest("PUT", pollPath, { phase: "closed" });
    await lecturer.station.sendRequest("POST", "polls", { question: "Which?", options: ["Alpha", "Beta"] });
    await castVote(ada, "Beta");
    const { poll_id: pollId, counts } = (await hall.station.sendRequest("GET", "classroom")).answers;
    await hall.station.sendRequest("PUT", `polls/${pollId}/answer`, { counts });
    await waitForText(ada, "#poll-status", "Your answer is counted");
    await castVote(ada, "Alpha");
    const { poll } = await lecturer.station.getState();
    await lecturer.station.sendRequest("PUT", `polls/${poll.id}/phase`, { phase: "published" });
    await waitForText(ada, "#poll-status", "Your earlier answer is counted: Beta");
  });

  it("reports no restart when a student withdraws a question in another tab", async () => {
    await askQuestion(bob, "Twice?");
    const { id } = (await hall.station.sendRequest("GET", "classroom")).questions.at(-1);
    await bob.evaluate((path) => fetch(path, { method: "DELETE" }), `/api/questions/${id}`);
    await bob.locator("#own-questions li", { hasText: "Twice?" }).waitFor({ state: "detached" });
    assert.doesNotMatch(await bob.locator("#messages").textContent(), /restarted/);
  });

  it("lists a question after the request for the list has failed", async () => {
    const page = await openStudentPage(browser, hall.station.classroomUrl);
    await page.locator("aside:not([inert]) #student-name").fill("Cy");
    await waitForInputToSettle();
    await page.route("**/api/questions", (route) =>
      route.request().method() === "GET" ? route.abort() : route.continue(),
    );
    await Promise.all([page.waitForEvent("requestfailed"), tapSettled(page.locator("#hand"))]);
    await page.unroute("**/api/questions");
    await tapSettled(page.locator("#own-questions").getByRole("button", { name: "Withdraw" }));
    await page.locator("#own-questions li").waitFor({ state: "detached" });
    await page.close();
  });

  it("tells a called student of a campus that is on air, and keeps the hand from the operator's button", async () => {
    await hall.station.sendRequest("POST", "floor");
    await hall.waitForState(({ own }) => own.floor === "on_air");
    await tapSettled(bob.locator("#hand"));
    await waitForText(bob, "#own-questions", "You raised a handWaiting");
    const { id: inboxId } = (await hall.station.sendRequest("GET", "classroom")).questions.at(-1);
    await hall.station.sendRequest("POST", `classroom/questions/${inboxId}`);
    await waitForText(bob, "#own-questions", "You raised a hand✓ The presenter has it");
    await operator.locator('#hand[aria-pressed="false"]').waitFor({ state: "attached" });
    const { id } = (await lecturer.station.getState()).questions.find(({ text }) => text === "");
    await lecturer.station.sendRequest("PUT", "call", { question: id });
    await waitForText(operator, "#messages", "The presenter calls on your student Bob");
    await hall.waitForState(({ questions }) => questions.every((question) => question.id !== id));
    await waitForText(bob, "#own-questions", "The presenter calls on you");
    await hall.station.sendRequest("DELETE", "floor");
  });

  it("shows a message for every command that fails, at the presenter, the campus and a student", async () => {
    await lecturer.station.sendRequest("POST", "polls", { question: "Again?", options: ["Yes", "No"] });
    await castVote(ada, "Yes");
    await askQuestion(ada, "Waiting?");
    await operator.locator("#student-questions li", { hasText: "Waiting?" }).waitFor({ state: "attached" });
    const presenter = await lecturer.openConsole();
    await openPanel(presenter, "questions");
    await clickButton(presenter.locator("#typed-questions li").first(), "Reply");
    await presenter.keyboard.type("  ");
    await presenter.keyboard.press("Enter");
    await waitForText(presenter, "#messages", "the reply is empty");
    assert.deepEqual(presenter.errors.splice(0), ["The station refused: the reply is empty."]);
    // These open devices, or apply after an outage.
    const exclusions =
      "#floor, #leave-floor, #comply, #microphone, #camera, [id^=share-], #resume-deck, [id$=fullscreen]";
    const labels = [];
    for (const page of [presenter, operator, ada])
      labels.push(...(await assertFailedCommandsAreShown(page, exclusions)));
    for (const label of ["confirm-end", "roll-call", "Make presenter", "Send on air", "Yes", "Withdraw"])
      assert.ok(labels.includes(label), `${label} is not among ${labels}`);
    await lecturer.closeConsole();
    await ada.locator("#question-text").fill("");
  });

  it("tells students of the end while the lecturer stays on air, and keeps no question for the next", async () => {
    await askQuestion(bob, "Too late?");
    await lecturer.station.sendRequest("PUT", "seminar/end");
    await bob.getByText("The seminar has ended.").waitFor();
    assert.ok(await bob.locator("#question-form").isHidden());
    await waitForText(bob, "#own-questions", "Too late?Closed");
    const postQuestion = async () => (await fetch("/api/questions", { method: "POST", body: '{"text":"?"}' })).status;
    assert.equal(await bob.evaluate(postQuestion), 409);
    await lecturer.station.sendRequest("DELETE", "seminar/end");
    await bob.locator("#question-form").waitFor();
    await bob.locator("#own-questions li").first().waitFor({ state: "detached" });
    await operator.locator("#closed-questions li").first().waitFor({ state: "detached" });
    assert.deepEqual((await hall.station.sendRequest("GET", "classroom")).questions, []);
    assert.deepEqual([...ada.errors, ...bob.errors, ...operator.errors], []);
  });
});
