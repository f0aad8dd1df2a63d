/** @file The current poll: a student's answer, and the result once the presenter publishes it. */

import { sendCommand } from "../api.js";
import { createElement, findElement, renderList, setText } from "../dom.js";
import { renderResult } from "../polls/poll-result.js";

const REFRESH_INTERVAL_MS = 2000;
const STATUS_TEXTS = {
  sending: "Your campus is sending your answer…",
  counted: "✓ Your answer is counted.",
  missed: "Your answer did not arrive in time.",
  stored: "Your campus has your answer, and must send it again.",
};

/** @typedef {{option: number | null, status: AnswerStatus | null, counted_option?: number | null}} Vote */

/**
 * @param {Poll} poll
 * @param {Vote} vote
 * @param {boolean} canTransmit Whether the campus has an uplink.
 */
function describeVote({ phase, result, options }, { option, status, counted_option: countedOption }, canTransmit) {
  const isOpen = phase === "open";
  const prefix = isOpen ? "" : result ? "The answers of all campuses. " : "The poll is closed. ";
  if (!canTransmit && result) return "The answers of the other campuses. This campus only receives.";
  if (!canTransmit) {
    const answer = option === null ? "Answers count" : "✓ Your answer counts";
    return `${prefix}${answer} in this hall only, because this campus cannot send.`;
  }
  if (option === null) return prefix.trim() || "Your campus sends only the totals.";
  const isEarlierCounted = typeof countedOption === "number" && status !== "counted";
  if (!isOpen && isEarlierCounted) return `${prefix}✓ Your earlier answer is counted: ${options[countedOption]}.`;
  if (status) return prefix + STATUS_TEXTS[status];
  return isOpen ? "Your campus has your answer, and has not sent it yet." : `${prefix}Your answer was not sent.`;
}

export class PollView {
  #session;
  #pollId = "";
  /** @type {Vote} */
  #vote = { option: null, status: null };
  #connectionCount = 0;
  #refreshTime = -Infinity;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
  }

  render() {
    const { poll, can_transmit: canTransmit = false } = this.#session.state;
    findElement("#poll").hidden = !poll;
    if (!poll) return;
    this.#refreshVote(poll.id).catch(console.debug);
    const chosenOption = this.#vote.option;
    const isOpen = poll.phase === "open";
    setText("#poll-question", poll.question || (poll.kind === "roll_call" ? "Roll call" : "Poll"));
    setText("#poll-status", describeVote(poll, this.#vote, canTransmit));
    renderList("#poll-options", poll.result ? [] : [...poll.options.entries()], ([option, text]) =>
      createElement("button", { dir: "auto", onclick: () => this.#sendAnswer(option) }, text),
    );
    for (const [option, button] of findElement("#poll-options").querySelectorAll("button").entries()) {
      Object.assign(button, { disabled: !isOpen, ariaPressed: String(option === chosenOption) });
    }
    renderResult("#poll-result", poll.options, poll.result?.counts ?? []);
  }

  /**
   * Loads the vote for a new poll or connection, and then follows its delivery.
   * @param {string} pollId
   */
  async #refreshVote(pollId) {
    const { connectionCount, isConnected } = this.#session;
    const isDue = isConnected && this.#vote.option !== null && performance.now() >= this.#refreshTime;
    if (pollId !== this.#pollId) this.#vote = { option: null, status: null };
    else if (!isDue && connectionCount === this.#connectionCount) return;
    [this.#pollId, this.#connectionCount, this.#refreshTime] = [pollId, connectionCount, Infinity];
    const response = sendCommand("GET", `polls/${pollId}/answer`);
    const vote = await response.finally(() => (this.#refreshTime = performance.now() + REFRESH_INTERVAL_MS));
    if (pollId === this.#pollId) this.#vote = /** @type {Vote} */ (vote);
  }

  /** @param {number} option */
  async #sendAnswer(option) {
    const pollId = this.#pollId;
    await sendCommand("PUT", `polls/${pollId}/answer`, { option });
    if (pollId === this.#pollId && option !== this.#vote.option) this.#vote = { option, status: null };
  }
}
