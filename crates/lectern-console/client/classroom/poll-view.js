/** @file The current poll: a student's answer, and the result once the presenter publishes it. */

import { sendCommand } from "../api.js";
import { createElement, findElement, renderList, setText } from "../dom.js";
import { renderResult } from "../polls/poll-result.js";

export class PollView {
  #session;
  /** @type {{pollId: string, option: number | null} | null} */
  #answer = null;
  #connectionCount = 0;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
  }

  render() {
    const { poll } = this.#session.state;
    findElement("#poll").hidden = !poll;
    if (!poll) return;
    // A restarted station has lost the answer.
    if (this.#answer?.pollId !== poll.id || this.#connectionCount !== this.#session.connectionCount)
      this.#loadAnswer(poll.id);
    const chosenOption = this.#answer?.option ?? null;
    const isOpen = poll.phase === "open";
    setText("#poll-question", poll.question || (poll.kind === "roll_call" ? "Roll call" : "Poll"));
    const hint = chosenOption === null ? "Your campus sends only the totals." : "Your campus has your answer.";
    setText("#poll-status", isOpen ? hint : poll.result ? "The answers of all campuses." : "The poll is closed.");
    renderList("#poll-options", poll.result ? [] : [...poll.options.entries()], ([option, text]) =>
      createElement("button", { dir: "auto", onclick: () => this.#sendAnswer(option) }, text),
    );
    for (const [option, button] of findElement("#poll-options").querySelectorAll("button").entries()) {
      Object.assign(button, { disabled: !isOpen, ariaPressed: String(option === chosenOption) });
    }
    renderResult("#poll-result", poll.options, poll.result?.counts ?? []);
  }

  /** @param {string} pollId */
  async #loadAnswer(pollId) {
    const answer = (this.#answer = { pollId, option: /** @type {number | null} */ (null) });
    this.#connectionCount = this.#session.connectionCount;
    const response = await sendCommand("GET", `polls/${pollId}/answer`).catch(() => ({ option: null }));
    answer.option = /** @type {{option: number | null}} */ (response).option;
  }

  /** @param {number} option */
  async #sendAnswer(option) {
    const answer = this.#answer;
    if (!answer) return;
    await sendCommand("PUT", `polls/${answer.pollId}/answer`, { option });
    answer.option = option;
  }
}
