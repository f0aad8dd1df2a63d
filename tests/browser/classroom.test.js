/** @file The students' page on a phone, and the operator's side of it. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync, rmSync, statSync } from "node:fs";
import { get } from "node:https";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  clickButton,
  clickSettled,
  launchBrowser,
  openConsole,
  tapSettled,
  waitForText,
  waitUntil,
} from "./support/browser.js";
import { stopClockAt, waitForInputToSettle } from "./support/campus.js";
import { openFirefoxPage, openStudentPage, startClassroomStation, STUDENT_TOKEN } from "./support/classroom.js";
import { launchFirefox } from "./support/firefox.js";
import { Network } from "./support/network.js";
import { assertOnTime } from "./support/stalls.js";

const GENERATED_INPUTS = { "audio-input": "generated", "video-input": "generated" };

/** Resolves to the status code of `url`, trusting only the certificate `ca` for `servername`. */
async function getStatusCode(url, ca, servername) {
  const [response] = await once(get(url, { ca, servername, agent: false }), "response");
  return response.resume().statusCode;
}

describe("a classroom", () => {
  let network, browser, presenter, speaker, hall, operator, ada;
  const openStreams = new Set();

  before(async () => {
    network = await Network.start("clear");
    presenter = await network.startStation("Namur", { ...GENERATED_INPUTS, "screen-input": "generated" });
    speaker = await network.startStation("Arlon", GENERATED_INPUTS);
    hall = await startClassroomStation(network, "Mons", { classroom: `${network.host}:9443` });
    await presenter.sendRequest("PUT", "screen", { screen: "static" });
    await presenter.sendRequest("POST", "floor", {});
    await speaker.sendRequest("POST", "floor", { media: ["audio"] });
    await presenter.sendRequest("POST", "presenter");
    browser = await launchBrowser(network);
    operator = await openConsole(browser, hall.url);
    await clickSettled(operator.locator('[aria-controls="classroom-panel"]'));
  });
  after(async () => {
    network.stop();
    await browser?.close();
  });

  it("shows the operator a link, and a QR code of that link", async () => {
    await clickButton(operator, "Show link and QR code");
    assert.equal(await operator.locator("#classroom-link").textContent(), hall.classroomUrl);
    const path = join(network.directory, "qr.png");
    await operator.waitForFunction(() => document.querySelector("#classroom-qr").naturalWidth > 0);
    await operator.locator("#classroom-dialog").screenshot({ path });
    assert.equal(execFileSync("zbarimg", ["-q", "--raw", "--nodbus", path]).toString().trim(), hall.classroomUrl);
    await operator.keyboard.press("Escape");
  });

  it("receives the screen and only the chosen camera, fits a phone, and is silent until asked", async () => {
    await speaker.sendRequest("PATCH", "floor", { add: ["video"] });
    ada = await openStudentPage(browser, "about:blank");
    ada.on("websocket", (socket) => {
      const { pathname } = new URL(socket.url());
      if (pathname.includes("streams")) openStreams.add(pathname);
      socket.on("close", () => openStreams.delete(pathname));
    });
    await ada.goto(hall.classroomUrl);
    await ada.locator("#screen").waitFor();
    await waitForText(ada, "#speaker-buttons .speaking", "Arlon");
    await waitForText(ada, "#subtitle", "Presented by Namur");
    const grants = Object.fromEntries((await hall.getState()).slots.map(({ holder, grant }) => [holder, grant]));
    await tapSettled(ada.getByRole("button", { name: "Arlon" }));
    const expected = [`/api/streams/${grants.Arlon}/video`, `/api/streams/${grants.Namur}/screen`].sort().join();
    await waitUntil("only two pictures are received", () => [...openStreams].sort().join() === expected);
    await ada.locator("#camera-canvas").waitFor();
    assert.equal(await ada.evaluate(() => document.documentElement.scrollWidth), 390);

    assert.equal(await ada.evaluate(() => window.countAudibleMilliseconds(0)), 0);
    await tapSettled(ada.locator("#sound"));
    await ada.waitForFunction(() => window.countAudibleMilliseconds(0) > 100, null, { polling: 250 });
    // The later tests do without the cameras, which would overload a small host.
    await speaker.sendRequest("PATCH", "floor", { remove: ["video"] });
  });

  it("plays a static slide, the camera and the sound in Firefox", async (context) => {
    const firefox = await launchFirefox();
    context.after(() => firefox.close());
    const page = await openFirefoxPage(firefox, hall.classroomUrl);
    // The rows of a slide differ, unlike those of a blank canvas.
    await page.waitForFunction(
      () =>
        window.screenSamples.at(-1)?.isMixed && window.videoSamples.length > 30 && document.querySelector(".speaking"),
    );
    assert.equal(await page.evaluate(() => document.querySelector("#messages").textContent + window.decoderErrors), "");
    await presenter.sendRequest("PATCH", "floor", { remove: ["video"] });
  });

  it("sends only the questions that the operator chooses, under the student's name", async () => {
    const bob = await openStudentPage(browser, hall.classroomUrl);
    for (const [page, name] of [
      [ada, "Ada <i>"],
      [bob, "Bob"],
    ]) {
      await page.locator("aside:not([inert]) #student-name").fill(name);
      await tapSettled(page.locator("#hand"));
      await waitForText(page, "#own-questions", "Waiting for your campus");
    }
    await ada.locator("#question-text").fill("Why 400 ms?");
    await waitForInputToSettle();
    // A second Enter before the response of a slow network asks nothing.
    await ada.route("**/api/questions", (route) => waitForInputToSettle().then(() => route.continue()), { times: 1 });
    await ada.locator("#question-text").press("Enter");
    await sleep(600);
    await ada.locator("#question-text").press("Enter");
    await tapSettled(bob.locator("#hand"));
    await waitForText(operator, "#student-questions", "Why 400 ms?");
    await operator.locator("#student-questions li", { hasText: "Bob" }).waitFor({ state: "detached" });
    assert.equal(await ada.locator("#hand").getAttribute("aria-pressed"), "true");
    assert.equal((await hall.getState()).link.sent_packet_count, 0);

    for (const [text, name] of [
      ["Why 400 ms?", "Send on air"],
      ["Raised a hand", "Decline"],
    ]) {
      await clickSettled(operator.locator("#student-questions li", { hasText: text }).getByRole("button", { name }));
    }
    await waitForText(ada, "#own-questions", "The presenter has it");
    await waitForText(ada, "#own-questions", "did not send it");
    await waitForText(bob, "#questions", "Ada <i>: Why 400 ms?");
    const { questions } = await presenter.getState();
    assert.deepEqual(
      questions.map(({ asker, text }) => [asker, text]),
      [["Mons", "Ada <i>: Why 400 ms?"]],
    );
    await bob.close();
  });

  it("declines all waiting questions from a dialog that does not block the page", async () => {
    const url = Object.assign(new URL(hall.classroomUrl), { protocol: "http:", pathname: "/api/questions" });
    for (const text of ["Who?", "When?"]) {
      assert.ok((await fetch(url, { method: "POST", body: JSON.stringify({ name: "Eve", text }) })).ok);
    }
    await waitForText(operator, "#student-questions", "When?");
    await clickButton(operator, "Decline all");
    await waitForText(operator, "#decline-dialog", "Decline all 2 waiting questions?");
    await clickButton(operator, "Decline them");
    await operator.locator("#student-questions li").first().waitFor({ state: "detached" });
  });

  it("sends the students' answers as one tally when the operator says so, and shows the result", async () => {
    const bob = await openStudentPage(browser, hall.classroomUrl, {
      viewport: { width: 1366, height: 768 },
      hasTouch: true,
    });
    await bob.locator("aside:not([inert]) #student-name").hover();
    await waitForInputToSettle();
    // The poll appears under the mouse, and takes no vote from a click that was meant for the form.
    const appearance = stopClockAt(bob, "#poll-options button", 2);
    await presenter.sendRequest("POST", "polls", { question: "Is it <b>clear</b>?", options: ["Yes", "No"] });
    await appearance;
    await bob.mouse.down();
    await bob.mouse.up();
    await waitForText(bob, "#messages", "just moved");
    await bob.reload();
    for (const [page, name] of [
      [ada, "Yes"],
      [bob, "Yes"],
      [ada, "No"],
    ]) {
      await tapSettled(page.locator("#poll-options").getByRole("button", { name }));
      await page.locator("#poll-options").getByRole("button", { name, pressed: true }).waitFor();
    }
    await bob.reload();
    await bob.getByRole("button", { name: "Yes", pressed: true }).waitFor();
    await waitForText(operator, "#student-tally-status", "Answers: 2. Network addresses: 1. Not sent.");
    const { poll, own } = await hall.getState();
    assert.equal(own.answer, null);

    await clickButton(operator, "Send answers");
    await waitForText(operator, "#student-tally-status", "Counted");
    const { answers } = await presenter.sendRequest("GET", `polls/${poll.id}`);
    assert.deepEqual(answers, [{ name: "Mons", counts: [1, 1] }]);
    await clickSettled(operator.locator('[aria-controls="poll-panel"]'));
    await waitForText(operator, "#answer-status", "The 2 votes of your class");
    assert.ok(await operator.locator("#poll-options").isHidden());
    await clickSettled(operator.locator('[aria-controls="classroom-panel"]'));
    await presenter.sendRequest("PUT", `polls/${poll.id}/phase`, { phase: "published" });
    await waitForText(bob, "#poll-result", "Yes1No1");
    assert.equal(await bob.locator("#poll-question").textContent(), "Is it <b>clear</b>?");
    await bob.close();
  });

  it("delivers all audio before its deadline behind a network that stalls for 70 ms at a time", async (context) => {
    const { hostname, port, search } = new URL(hall.classroomUrl);
    const proxy = createServer({ noDelay: true }, (client) => {
      const station = connect({ host: hostname, port, noDelay: true });
      const stallTimer = setInterval(() => setTimeout(() => client.uncork(), 70) && client.cork(), 400);
      for (const socket of [client, station]) socket.on("error", () => {}).on("close", () => clearInterval(stallTimer));
      client.pipe(station);
      station.on("data", (data) => client.write(data));
    });
    await once(proxy.listen(0, hostname), "listening");
    const page = await openStudentPage(browser, `https://${hostname}:${proxy.address().port}/logo.svg${search}`);
    context.after(() => page.close().then(() => proxy.close()));
    await page.waitForLoadState();
    const frames = await page.evaluate(async () => {
      const { openAudioSocket } = await import("/media/frame-socket.js");
      const values = [];
      openAudioSocket((_, { captureTime }) => values.push([captureTime + 400 - performance.now(), Date.now()]));
      await new Promise((resolve) => setTimeout(resolve, 3000));
      return values;
    });
    const leads = frames.map(([lead]) => lead);
    context.diagnostic(`the smallest lead is ${Math.min(...leads).toFixed(1)} ms`);
    assert.ok(leads.length > 400);
    for (const [lead, time] of frames)
      await assertOnTime("audio", -lead, `a frame had a lead of ${lead} ms`, time, time);
  });

  it("pages back through a deck on a phone, but not ahead of the lecturer", async () => {
    const printer = await browser.newPage();
    const pages = ["red", "lime", "blue"].map((color) => `<div style="height: 540px; background: ${color}"></div>`);
    await printer.setContent(`<body style="margin: 0">${pages.join("")}`);
    const body = await printer.pdf({ width: "960px", height: "540px", printBackground: true });
    await printer.close();
    assert.ok((await fetch(`${presenter.url}/api/deck`, { method: "PUT", body })).ok);
    const waitForColor = (selector, channel) =>
      ada.waitForFunction(
        ([query, index]) =>
          document
            .querySelector(query)
            ?.getContext("2d")
            .getImageData(99, 99, 1, 1)
            .data.findIndex((value) => value > 200) === index,
        [selector, channel],
        { polling: 250 },
      );
    await waitForText(ada, "#history-position", "Slide 1 of 3");
    await presenter.sendRequest("PUT", "deck/page", { page: 2 });
    await waitForColor("#screen-canvas", 1);
    await waitForText(ada, "#history-position", "Slide 2 of 3");

    await ada.keyboard.press("ArrowLeft");
    await waitForColor('canvas[aria-label="Slide 1"]', 0);
    const slot = Number.parseInt((await presenter.getState()).own.grant);
    assert.equal(await ada.evaluate(async (path) => (await fetch(path)).status, `/api/slots/${slot}/pages/3`), 404);
    await tapSettled(ada.getByRole("button", { name: "Return to live" }));
    await ada.locator('canvas[aria-label="Slide 1"]').waitFor({ state: "detached" });
  });

  it("keeps its certificate across a restart, and the page returns and reports a question that was lost with the disk", async () => {
    const path = join(network.directory, "classroom-certificate.pem");
    assert.equal(statSync(path).mode & 0o777, 0o600);
    const certificate = new X509Certificate(readFileSync(path)).toString();
    await ada.locator("#question-text").fill("Is this kept?");
    await ada.locator("#question-text").press("Enter");
    await waitForText(ada, "#own-questions", "Is this kept?");
    // A running station could write the file again.
    await hall.stop();
    for (const name of readdirSync(network.directory).filter((name) => name.startsWith("station-"))) {
      rmSync(join(network.directory, name, "classroom"), { force: true });
    }
    await hall.start();
    assert.equal(await getStatusCode(hall.classroomUrl, certificate), 200);
    await waitForText(ada, "#messages", "The station restarted");
    const restartTime = Date.now();
    await ada.waitForFunction((time) => window.countAudibleMilliseconds(time) > 100, restartTime, { polling: 250 });
    await ada.locator("#screen:not(.frozen)").waitFor();
    assert.deepEqual([...ada.errors, ...operator.errors], []);
  });

  it("tells a student past the limit that the station is full, and admits the student later", async (context) => {
    const small = await startClassroomStation(network, "Dinant", {}, ["prlimit", "--nofile=320"]);
    const { student_limit } = await small.sendRequest("GET", "classroom");
    const crowd = await openStudentPage(browser, small.classroomUrl.replace("/?", "/logo.svg?"));
    await crowd.waitForLoadState();
    await crowd.evaluate((length) => {
      window.sockets = Array.from({ length }, () => new WebSocket(`wss://${location.host}/api/events`));
    }, student_limit);
    await waitUntil(
      "the hall is full",
      async () => (await small.sendRequest("GET", "classroom")).student_count === student_limit,
    );
    const page = await openStudentPage(browser, small.classroomUrl);
    context.after(() => page.close());
    await waitForText(page, "#placeholder", `The station is full, with ${student_limit} viewers`);
    await crowd.close();
    await page.locator("#screen").waitFor();
  });

  it("serves the campus's certificate, and refuses settings that cannot work", async () => {
    const [keyFile, certificateFile] = ["campus.key", "campus.crt"].map((name) => join(network.directory, name));
    const host = "lectern.campus.example";
    const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=campus -addext subjectAltName=DNS:${host}`;
    execFileSync("openssl", [...request.split(" "), "-keyout", keyFile, "-out", certificateFile], { stdio: "ignore" });
    const options = {
      "classroom-host": host,
      "classroom-certificate-file": certificateFile,
      "classroom-private-key-file": keyFile,
    };
    const { classroomUrl } = await startClassroomStation(network, "Huy", options);
    assert.match(classroomUrl, new RegExp(`^https://${host}:\\d+/\\?token=`));
    assert.ok(classroomUrl.endsWith(STUDENT_TOKEN));
    assert.equal(
      await getStatusCode(classroomUrl.replace(host, network.host), readFileSync(certificateFile), host),
      200,
    );

    const getPath = (name) => join(network.directory, name);
    for (const [changes, message] of [
      [{ "classroom-token-file": null }, /requires a token/],
      [{ "console-token-file": getPath("classroom.token") }, /must differ/],
      [{ "classroom-host": null }, /--classroom-host/],
      [{ "classroom-host": "https://hall" }, /no scheme/],
      [{ "classroom-private-key-file": null }, /private key/],
      [{ "classroom-private-key-file": getPath("classroom-certificate.pem") }, /does not fit/],
      [{ "classroom-certificate-file": keyFile }, /holds no certificate/],
    ]) {
      await assert.rejects(startClassroomStation(network, "Huy", { ...options, ...changes }), message);
    }
  });
});
