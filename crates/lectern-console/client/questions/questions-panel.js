/** @file The question queue, the question form and the raised hand. */

import { sendCommand } from "../api.js";
import { createElement, findElement, formatCount, insertChildAt, renderList, setPressed, setText } from "../dom.js";
import { limitText } from "../input/text-limit.js";
import { showNotice } from "../notices.js";
import { reconcileMap } from "../reconcile.js";
import { createItem, isOwnQuestion, QueueRow } from "./queue-row.js";

const MAX_QUESTION_BYTES = 500;
const MAX_CLOSED_COUNT = 20;

/** @param {Question} question */
const dismissQuestion = (question) => sendCommand("DELETE", `questions/${question.id}`);

/**
 * Dismisses only the questions that the user saw, and none that arrive meanwhile.
 * @param {Question[]} questions
 */
const clearQuestions = (questions) => sendCommand("DELETE", "questions", { ids: questions.map(({ id }) => id) });

/** @param {Question} question */
const isHand = (question) => question.text === "";

/**
 * A restored question differs from its original only in the first four digits of its ID.
 * @param {string} id
 */
const getOriginalId = (id) => id.slice(4);

export class QuestionsPanel {
  #session;
  #classroom;
  #input = findElement("#question-text", HTMLInputElement);
  #setInputText = limitText(this.#input, MAX_QUESTION_BYTES);
  /** @type {Map<string, QueueRow>} */
  #rows = new Map();
  /**
   * The questions of this station that have a reply, from the first render on.
   * @type {string[] | null}
   */
  #replyIds = null;
  /**
   * The questions that this page closed, oldest first. They stay readable in case that was a mistake.
   * @type {Question[]}
   */
  #closedQuestions = [];
  /**
   * The seminar of those questions.
   * @type {string | null}
   */
  #seminarId = null;
  #isHandChanging = false;

  /**
   * @param {import("../session.js").Session} session
   * @param {import("../moderation/classroom-panel.js").ClassroomPanel} classroom
   */
  constructor(session, classroom) {
    this.#classroom = classroom;
    this.#session = session;
    findElement("#question-form").onsubmit = (event) => {
      event.preventDefault();
      this.#askQuestion();
    };
    findElement("#hand").onclick = () => this.#toggleHand();
    findElement("#undo-dismissal").onclick = () => sendCommand("POST", "questions/undo");
    findElement("#lower-hands").onclick = () => clearQuestions(session.state.questions.filter(isHand));
    findElement("#clear-queue").onclick = () => clearQuestions(session.state.questions);
  }

  render() {
    const { state, isPresenting } = this.#session;
    const openQuestions = this.#listOpenQuestions();
    const isOtherSeminar = this.#seminarId !== null && this.#seminarId !== state.seminar_id;
    if (state.seminar_ended || isOtherSeminar) this.#closedQuestions = [];
    this.#seminarId = state.seminar_id;
    this.#renderOpenQuestions(openQuestions);
    this.#renderClosedQuestions(openQuestions);
    this.#announceReplies();
    findElement("#no-questions").hidden = openQuestions.size > 0;
    // A draft stays visible if the presenter role arrives while it is being typed.
    findElement("#question-form").hidden =
      !state.own.can_transmit ||
      ((isPresenting || (state.seminar_ended && state.presenter !== null)) && this.#input.value === "");
    findElement("#question-count").hidden = state.questions.length === 0;
    setText("#question-count", String(state.questions.length));
    setPressed("#hand", this.#findRaisedHand() !== undefined);
    findElement("#questions-panel").classList.toggle("chairing", isPresenting);
    findElement("#queue-tools").hidden = !isPresenting;
    findElement("#undo-dismissal", HTMLButtonElement).disabled = state.own.undo_question_count === 0;
    findElement("#lower-hands", HTMLButtonElement).disabled = !state.questions.some(isHand);
    findElement("#clear-queue", HTMLButtonElement).disabled = state.questions.length === 0;
  }

  /** Returns the queue, followed by this station's questions that have not arrived, by ID. */
  #listOpenQuestions() {
    const { questions, own } = this.#session.state;
    const queue = indexById(questions);
    return indexById([
      ...questions,
      ...own.questions.filter(({ id, status }) => status === "sending" || status === "stored" || queue.has(id)),
    ]);
  }

  /** @param {Map<string, Question>} questions */
  #renderOpenQuestions(questions) {
    const createRow = (/** @type {string} */ id) => {
      const question = /** @type {Question} */ (questions.get(id));
      return new QueueRow(this.#session, question, () => this.#closeQuestion(question));
    };
    reconcileMap(this.#rows, [...questions.keys()], createRow, (row) => row.element.remove());
    const entries = [...questions.values()];
    this.#renderRows("#hands", "#hands-heading", "raised hand", entries.filter(isHand));
    this.#renderRows(
      "#typed-questions",
      "#typed-heading",
      "question",
      entries.filter((entry) => !isHand(entry)),
    );
  }

  /**
   * @param {string} listSelector
   * @param {string} headingSelector
   * @param {string} noun
   * @param {Question[]} questions
   */
  #renderRows(listSelector, headingSelector, noun, questions) {
    const [list, heading] = [findElement(listSelector), findElement(headingSelector)];
    list.hidden = heading.hidden = questions.length === 0;
    setText(heading, formatCount(questions.length, noun));
    for (const [index, question] of questions.entries()) {
      const row = /** @type {QueueRow} */ (this.#rows.get(question.id));
      const isNew = !row.element.isConnected;
      insertChildAt(list, row.element, index);
      row.render(question);
      if (isNew && question.status === "sending") row.element.scrollIntoView({ block: "nearest" });
    }
  }

  /**
   * Lists the replies, and then the other closed questions that this page knows, each newest first.
   * @param {Map<string, Question>} openQuestions
   */
  #renderClosedQuestions(openQuestions) {
    const { own, replies, seminar_ended: isEnded } = this.#session.state;
    const ownQuestions = isEnded ? [] : own.questions;
    const listedIds = new Set([...openQuestions.keys(), ...replies.map(({ id }) => id)].map(getOriginalId));
    const known = new Map([...ownQuestions, ...this.#closedQuestions].map((entry) => [getOriginalId(entry.id), entry]));
    const entries = [
      ...[...known].filter(([id]) => !listedIds.has(id)).map(([, { asker, text }]) => ({ asker, text, reply: "" })),
      ...replies.map(({ asker, question, text }) => ({ asker, text: question, reply: text })),
    ];
    renderList("#closed-questions", entries.reverse(), (entry) => {
      const item = createItem(entry, createElement("span", {}, entry.reply ? "Answered" : "Closed"));
      if (entry.reply) item.append(createElement("p", { dir: "auto", className: "reply" }, entry.reply));
      return item;
    });
  }

  /** Shows a reply to this station's question at once, since a long queue hides the list of replies. */
  #announceReplies() {
    const { replies, name } = this.#session.state;
    const ownReplies = replies.filter(({ asker }) => asker === name);
    for (const { id, text } of ownReplies) {
      if (this.#replyIds?.includes(id) === false) showNotice(`The presenter replied: ${text}`, "info");
    }
    this.#replyIds = ownReplies.map(({ id }) => id);
  }

  /** @param {Question} question */
  async #closeQuestion(question) {
    await dismissQuestion(question);
    this.#closedQuestions = [...this.#closedQuestions, question].slice(-MAX_CLOSED_COUNT);
  }

  /** Clears the input at once, which prevents a double submission, and restores it after a refusal. */
  async #askQuestion() {
    const text = this.#input.value.trim();
    this.#setInputText("");
    try {
      if (text) await sendCommand("POST", "questions", { text });
      else showNotice("Type a question first.", "info");
    } catch (error) {
      if (this.#input.value === "") this.#setInputText(text);
      throw error;
    }
  }

  /** Ignores presses while a slow station has not answered, each of which would raise another hand. */
  async #toggleHand() {
    if (this.#isHandChanging) return;
    this.#isHandChanging = true;
    const hand = this.#findRaisedHand();
    const command = hand ? dismissQuestion(hand) : sendCommand("POST", "questions", { text: "" });
    await command.finally(() => (this.#isHandChanging = false));
  }

  #findRaisedHand() {
    const studentIds = this.#classroom.sentQuestionIds.map(getOriginalId);
    const questions = [...this.#listOpenQuestions().values()];
    return questions
      .filter(({ id }) => !studentIds.includes(getOriginalId(id)))
      .find(
        (question) => isOwnQuestion(this.#session, question) && isHand(question) && question.status !== "dismissed",
      );
  }
}

/**
 * A later entry replaces an earlier one with the same ID, at the earlier index.
 * @param {Question[]} questions
 */
function indexById(questions) {
  return new Map(questions.map((question) => [question.id, question]));
}
