/** @file A student's questions and hand, and the queue that is on air. */

import { sendCommand } from "../api.js";
import { createElement, findElement, renderList, setPressed } from "../dom.js";
import { limitText } from "../input/text-limit.js";
import { showNotice } from "../notices.js";

const MAX_NAME_BYTES = 64;
const MAX_TEXT_BYTES = 400;
const NAME_STORAGE_KEY = "lectern-student-name";
const POLL_INTERVAL_MS = 1500;
const STATUS_TEXTS = {
  waiting: "Waiting for your campus to send it",
  declined: "Your campus did not send it",
  sending: "Your campus is sending it…",
  queued: "✓ The presenter has it",
  dismissed: "Closed",
  stored: "Waiting for your campus to send it again",
};

/** @param {StudentQuestion} question */
const isOpen = ({ status }) => status !== "declined" && status !== "dismissed";

/**
 * The presenter can undo a dismissal, so only a declined question never changes again.
 * @param {StudentQuestion} question
 */
const canChange = ({ status }) => status !== "declined";

/**
 * @param {StudentQuestion} question
 * @param {boolean} hasPresenter
 */
function describeStatus({ status, called, reply }, hasPresenter) {
  if (status === "sending" && !hasPresenter) return "Waiting for the next presenter";
  if (called) return "The presenter calls on you";
  return reply && status === "dismissed" ? "Answered" : STATUS_TEXTS[status];
}

export class QuestionsView {
  #session;
  #nameInput = findElement("#student-name", HTMLInputElement);
  #textInput = findElement("#question-text", HTMLInputElement);
  #setText = limitText(this.#textInput, MAX_TEXT_BYTES);
  /** @type {StudentQuestion[]} */
  #questions = [];
  #isChanging = false;
  /** Whether a request has failed since `#questions` were loaded, so that the station may have others. */
  #isOutdated = false;
  /** @type {string | null} */
  #seminarId = null;
  /** The connection during which `#questions` were loaded. */
  #connectionCount = 0;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    limitText(this.#nameInput, MAX_NAME_BYTES)(localStorage.getItem(NAME_STORAGE_KEY) ?? "");
    findElement("#question-form").onsubmit = (event) => {
      event.preventDefault();
      this.#runExclusively(() => this.#askQuestion());
    };
    findElement("#hand").onclick = () => this.#runExclusively(() => this.#toggleHand());
    // A failed poll needs no notice, because the stage reports a station that does not respond.
    const pollQuestions = () => this.#loadQuestions().catch(() => (this.#isOutdated = true));
    const needsPoll = () => this.#isOutdated || this.#questions.some(canChange);
    setInterval(() => session.isConnected && needsPoll() && pollQuestions(), POLL_INTERVAL_MS);
    pollQuestions();
  }

  render() {
    const hasPresenter = this.#session.state.presenter !== null;
    const { questions, replies, seminar_ended: isEnded, can_transmit: canTransmit } = this.#session.state;
    // The station lists a student's questions only in their own seminar.
    const seminarId = this.#session.state.seminar_id;
    if (seminarId !== this.#seminarId) [this.#seminarId, this.#isOutdated] = [seminarId, true];
    const rows = this.#questions.map((question) => ({ question, status: describeStatus(question, hasPresenter) }));
    renderList("#own-questions", rows.toReversed(), ({ question, status }) =>
      createElement(
        "li",
        {},
        createElement("p", { dir: "auto" }, question.text || "You raised a hand"),
        createElement("small", {}, status),
        ...(question.reply ? [createElement("p", { dir: "auto", className: "reply" }, question.reply)] : []),
        createElement("button", { onclick: () => this.#withdraw(question) }, isOpen(question) ? "Withdraw" : "Remove"),
      ),
    );
    setPressed("#hand", this.#findHand() !== undefined);
    findElement("#seminar-end").hidden = !isEnded;
    findElement("#question-form").hidden = isEnded || !canTransmit;
    findElement("#receive-only").hidden = isEnded || Boolean(canTransmit);
    findElement("#answered").hidden = replies.length === 0;
    renderList("#replies", replies.toReversed(), ({ question, text }) =>
      createElement(
        "li",
        {},
        createElement("small", { dir: "auto" }, question),
        createElement("p", { dir: "auto" }, text),
      ),
    );
    findElement("#queue").hidden = questions.length === 0;
    renderList("#questions", questions, ({ asker, text }) =>
      createElement(
        "li",
        {},
        createElement("small", { dir: "auto" }, asker),
        createElement("p", { dir: "auto" }, text || "Raised a hand"),
      ),
    );
  }

  /**
   * Ignores presses while a slow network has not delivered the response, each of which would ask again.
   * @param {() => Promise<void>} action
   */
  async #runExclusively(action) {
    if (this.#isChanging) return;
    this.#isChanging = true;
    try {
      await action();
    } catch (error) {
      this.#isOutdated = true;
      throw error;
    } finally {
      this.#isChanging = false;
    }
  }

  #findHand() {
    return this.#questions.find((question) => question.text === "" && isOpen(question));
  }

  /** Says so if the station has lost an undelivered question with its disk, and offers its text again. */
  async #loadQuestions() {
    const { questions } = /** @type {{questions: StudentQuestion[]}} */ (await sendCommand("GET", "questions"));
    const unsent = this.#questions.filter((known) => isOpen(known) && known.status !== "queued");
    const lost = unsent.filter((known) => !questions.some(({ id }) => id === known.id));
    // Without a new connection, the student has withdrawn it in another tab.
    const { connectionCount, isConnected, isSocketOpen } = this.#session;
    const isReconnected = this.#connectionCount !== connectionCount || !isConnected || !isSocketOpen;
    [this.#questions, this.#connectionCount, this.#isOutdated] = [questions, connectionCount, false];
    if (lost.length === 0 || !isReconnected) return;
    showNotice("The station restarted and no longer has your question. Please ask again.");
    if (this.#textInput.value === "") this.#setText(lost.find(({ text }) => text)?.text ?? "");
  }

  /** @param {string} text */
  async #submitQuestion(text) {
    localStorage.setItem(NAME_STORAGE_KEY, this.#nameInput.value);
    await sendCommand("POST", "questions", { name: this.#nameInput.value, text });
    await this.#loadQuestions();
  }

  async #askQuestion() {
    const { value } = this.#textInput;
    if (value.trim() !== "") await this.#submitQuestion(value);
    else showNotice("Type a question first.", "info");
    if (this.#textInput.value === value) this.#setText("");
  }

  async #toggleHand() {
    const hand = this.#findHand();
    if (hand) await this.#withdraw(hand);
    else if (this.#nameInput.reportValidity()) await this.#submitQuestion("");
  }

  /** @param {StudentQuestion} question */
  async #withdraw({ id }) {
    await sendCommand("DELETE", `questions/${id}`).catch((error) => {
      if (error.status !== 404) throw error;
    });
    this.#questions = this.#questions.filter((question) => question.id !== id);
  }
}
