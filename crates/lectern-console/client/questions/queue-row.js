/** @file One row of the queue: a raised hand, or a question with the presenter's reply form. */

import { sendCommand } from "../api.js";
import { createElement, findElement, setText } from "../dom.js";
import { explainQuestion } from "../explanations.js";
import { limitText } from "../input/text-limit.js";

/** @import { Session } from "../session.js" */

const MAX_REPLY_BYTES = 500;

/**
 * @param {{asker: string, text: string}} question
 * @param {HTMLElement[]} controls Follow the name of the asker.
 */
export function createItem({ asker, text }, ...controls) {
  return createElement(
    "li",
    {},
    createElement("div", {}, createElement("bdi", { title: asker }, asker), ...controls),
    createElement("p", { dir: "auto", className: text ? "" : "raised-hand" }, text || "Raised a hand"),
  );
}

/**
 * A restarted station recognizes its earlier questions only by its name.
 * @param {Session} session
 * @param {Question} question
 */
export const isOwnQuestion = ({ state }, question) => question.asker === state.name;

export class QueueRow {
  element;
  #session;
  #question;
  #status = createElement("span", {});
  #closeButton;
  #responseButton;
  #resendButton;
  /** @type {HTMLFormElement | null} */
  #replyForm = null;

  /**
   * @param {Session} session
   * @param {Question} question
   * @param {() => void} closeQuestion
   */
  constructor(session, question, closeQuestion) {
    this.#session = session;
    this.#question = question;
    this.#closeButton = createElement("button", { onclick: closeQuestion });
    this.#responseButton = createElement("button", {
      onclick: () => (question.text ? this.#toggleReplyForm() : this.#toggleCall()),
    });
    const resendQuestion = () => sendCommand("POST", "questions", { text: question.text });
    this.#resendButton = createElement("button", { onclick: resendQuestion }, "Send again");
    this.element = createItem(question, this.#status, this.#closeButton, this.#responseButton, this.#resendButton);
  }

  /** @param {Question} question */
  render(question) {
    const { state, isPresenting } = this.#session;
    const isOwn = isOwnQuestion(this.#session, question) && state.own.can_transmit;
    const isCalled = state.called_question === question.id;
    this.element.className = `${question.status} ${isCalled ? "called" : ""}`;
    const ownStatus = isOwn && !isPresenting ? explainQuestion(this.#session, question) : "";
    setText(this.#status, isCalled && !isPresenting ? "Called" : ownStatus);
    this.#closeButton.hidden = question.status === "dismissed" || !(isPresenting || isOwn);
    setText(this.#closeButton, isPresenting ? "Done" : "Withdraw");
    this.#resendButton.hidden = question.status !== "stored" || !isOwn;
    this.#responseButton.hidden = !isPresenting;
    setText(this.#responseButton, question.text ? "Reply" : isCalled ? "Cancel" : "Call");
    if (this.#replyForm) this.#replyForm.hidden = !isPresenting;
  }

  #toggleCall() {
    const { id } = this.#question;
    if (this.#session.state.called_question === id) return sendCommand("DELETE", "call");
    return sendCommand("PUT", "call", { question: id });
  }

  #toggleReplyForm() {
    if (this.#replyForm) {
      this.#replyForm.remove();
      this.#replyForm = null;
      return;
    }
    const form = document.importNode(
      findElement("form", HTMLFormElement, findElement("#reply-template", HTMLTemplateElement).content),
      true,
    );
    const input = findElement("input", HTMLInputElement, form);
    limitText(input, MAX_REPLY_BYTES);
    form.onsubmit = (event) => {
      event.preventDefault();
      sendCommand("POST", `questions/${this.#question.id}/reply`, { text: input.value.trim() });
    };
    this.#replyForm = this.element.appendChild(form);
    input.focus();
  }
}
