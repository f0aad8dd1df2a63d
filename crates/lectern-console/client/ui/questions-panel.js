/** @file The question queue, the question form and the raised hand. */

import { sendCommand } from "../api.js";
import { limitText } from "../input/text-limit.js";
import { reconcileMap } from "../reconcile.js";
import { createElement, findElement, insertChildAt, renderList, setPressed, setText } from "./dom.js";
import { explainQuestion } from "./explanations.js";

const MAX_QUESTION_BYTES = 500;
const MAX_CLOSED_COUNT = 20;

/** @param {Question} question */
const dismissQuestion = (question) => sendCommand("DELETE", `questions/${question.id}`);

/**
 * @param {Question} question
 * @param {HTMLElement[]} controls Follow the name of the asker.
 */
function createItem({ asker, text }, ...controls) {
  return createElement(
    "li",
    {},
    createElement("div", {}, createElement("bdi", {}, asker), ...controls),
    createElement("p", { dir: "auto", className: text ? "" : "raised-hand" }, text || "Raised a hand"),
  );
}

export class QuestionsPanel {
  #session;
  #input = findElement("#question-text", HTMLInputElement);
  #setInputText = limitText(this.#input, MAX_QUESTION_BYTES);
  /** @type {Map<string, HTMLLIElement>} */
  #items = new Map();
  /**
   * The questions that this page closed, oldest first. They stay readable in case that was a mistake.
   * @type {Question[]}
   */
  #closedQuestions = [];
  #isHandChanging = false;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#question-form").onsubmit = (event) => {
      event.preventDefault();
      this.#askQuestion();
    };
    findElement("#hand").onclick = () => this.#toggleHand();
  }

  render() {
    const { state, isPresenting } = this.#session;
    const openQuestions = this.#listOpenQuestions();
    this.#renderOpenQuestions(openQuestions);
    const knownQuestions = indexById([...state.own.questions, ...this.#closedQuestions]);
    const closedQuestions = [...knownQuestions.values()].filter(({ id }) => !openQuestions.has(id)).reverse();
    renderList("#closed-questions", closedQuestions, (question) =>
      createItem(question, createElement("span", {}, "Closed")),
    );
    findElement("#no-questions").hidden = openQuestions.size > 0;
    // A draft stays visible if the presenter role arrives while it is being typed.
    findElement("#question-form").hidden = !state.own.can_transmit || (isPresenting && this.#input.value === "");
    findElement("#question-count").hidden = state.questions.length === 0;
    setText("#question-count", String(state.questions.length));
    setPressed("#hand", this.#findRaisedHand() !== undefined);
  }

  /** Returns the queue, followed by this station's questions that have not arrived, by ID. */
  #listOpenQuestions() {
    const { questions, own } = this.#session.state;
    const queue = indexById(questions);
    return indexById([
      ...questions,
      ...own.questions.filter(({ id, status }) => status === "sending" || queue.has(id)),
    ]);
  }

  /** @param {Map<string, Question>} questions */
  #renderOpenQuestions(questions) {
    const createOpenItem = (/** @type {string} */ id) => {
      const question = /** @type {Question} */ (questions.get(id));
      const button = createElement("button", { onclick: () => this.#closeQuestion(question) });
      return createItem(question, createElement("span", {}), button);
    };
    reconcileMap(this.#items, [...questions.keys()], createOpenItem, (item) => item.remove());
    const list = findElement("#questions");
    for (const [index, question] of [...questions.values()].entries()) {
      const item = /** @type {HTMLLIElement} */ (this.#items.get(question.id));
      const isNew = !item.isConnected;
      insertChildAt(list, item, index);
      this.#renderStatus(item, question);
      if (isNew && question.status === "sending") item.scrollIntoView({ block: "nearest" });
    }
  }

  /**
   * A restarted station recognizes its earlier questions only by its name.
   * @param {Question} question
   */
  #isOwn(question) {
    return question.asker === this.#session.state.name;
  }

  /**
   * @param {HTMLLIElement} item
   * @param {Question} question
   */
  #renderStatus(item, question) {
    const { state, isPresenting } = this.#session;
    const isOwn = this.#isOwn(question) && state.own.can_transmit;
    item.className = question.status;
    setText(findElement("span", HTMLElement, item), isOwn ? explainQuestion(this.#session, question) : "");
    const button = findElement("button", HTMLElement, item);
    button.hidden = question.status === "dismissed" || !(isPresenting || isOwn);
    setText(button, isPresenting ? "Done" : "Withdraw");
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
    return [...this.#listOpenQuestions().values()].find(
      (question) => this.#isOwn(question) && question.text === "" && question.status !== "dismissed",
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
