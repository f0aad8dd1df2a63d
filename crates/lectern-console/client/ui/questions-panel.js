/** @file The question queue, the question form and the raised hand. */

import { sendCommand } from "../api.js";
import { reconcileMap } from "../reconcile.js";
import { createElement, findElement, setPressed, setText } from "./dom.js";

const STATUS_LABELS = { sending: "Sending…", queued: "✓ Arrived", dismissed: "Closed" };

/** @param {Question} question */
const dismissQuestion = (question) => sendCommand("DELETE", `questions/${question.id}`);

/** @param {Question} question */
function createItem(question) {
  const dismissButton = createElement("button", { onclick: () => dismissQuestion(question) });
  return createElement(
    "li",
    {},
    createElement("div", {}, createElement("bdi", {}, question.asker), createElement("span", {}), dismissButton),
    createElement(
      "p",
      { dir: "auto", className: question.text ? "" : "raised-hand" },
      question.text || "Raised a hand",
    ),
  );
}

export class QuestionsPanel {
  #session;
  /** @type {Map<string, HTMLLIElement>} */
  #items = new Map();

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#question-form").onsubmit = (event) => {
      event.preventDefault();
      this.#askQuestion();
    };
    findElement("#hand").onclick = () => {
      const hand = this.#findRaisedHand();
      return hand ? dismissQuestion(hand) : sendCommand("POST", "questions", { text: "" });
    };
  }

  render() {
    const { questions, own } = this.#session.state;
    const questionsById = Object.fromEntries(
      [...questions, ...own.questions].map((question) => [question.id, question]),
    );
    const ids = Object.keys(questionsById);
    reconcileMap(
      this.#items,
      ids,
      (id) => createItem(questionsById[id]),
      (item) => item.remove(),
    );
    const list = findElement("#questions");
    for (const [index, id] of ids.entries()) {
      const item = /** @type {HTMLLIElement} */ (this.#items.get(id));
      if (list.children.item(index) !== item) list.insertBefore(item, list.children.item(index));
      this.#renderStatus(item, questionsById[id]);
    }
    findElement("#no-questions").hidden = ids.length > 0;
    findElement("#question-form").hidden = !own.can_transmit || this.#session.isPresenting;
    findElement("#question-count").hidden = questions.length === 0;
    setText("#question-count", String(questions.length));
    setPressed("#hand", this.#findRaisedHand() !== undefined);
  }

  /**
   * @param {HTMLLIElement} item
   * @param {Question} question
   */
  #renderStatus(item, question) {
    const { state, isPresenting } = this.#session;
    const isOwn = state.own.questions.includes(question);
    const needsPresenter = question.status === "sending" && state.presenter === null;
    item.className = question.status;
    setText(
      findElement("span", HTMLElement, item),
      !isOwn ? "" : needsPresenter ? "Waiting for a presenter" : STATUS_LABELS[question.status],
    );
    const button = findElement("button", HTMLElement, item);
    button.hidden = question.status === "dismissed" || !(isPresenting || isOwn);
    setText(button, isPresenting ? "Done" : "Withdraw");
  }

  /** Clears the input at once, which prevents a double submission, and restores it after a refusal. */
  async #askQuestion() {
    const input = findElement("#question-text", HTMLInputElement);
    const text = input.value.trim();
    input.value = "";
    try {
      if (text) await sendCommand("POST", "questions", { text });
    } catch (error) {
      input.value ||= text;
      throw error;
    }
  }

  #findRaisedHand() {
    return this.#session.state.own.questions.find(({ text, status }) => text === "" && status !== "dismissed");
  }
}
