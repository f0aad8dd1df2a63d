/** @file The students' answers to the open poll, which the operator sends as one tally. */

import { sendCommand } from "../api.js";
import { findElement, setText } from "../dom.js";
import { countVotes } from "../explanations.js";
import { renderResult } from "../polls/poll-result.js";

const DELIVERY_TEXTS = { sending: "Sending…", counted: "✓ Counted.", missed: "The poll closed before they arrived." };

/**
 * Renders the tally, and returns whether it differs from the answer that this station sent.
 * @param {StationState} state
 * @param {ClassroomStatus["answers"]} answers
 */
export function renderTally({ poll, own }, answers) {
  const isShown = poll !== null && poll.id === answers?.poll_id;
  findElement("#student-answers").hidden = !isShown;
  if (!isShown) return false;
  const { counts, address_count } = answers;
  const voteCount = countVotes(answers);
  const isSent = String(own.answer?.counts) === String(counts);
  const isUnsent = poll.phase === "open" && voteCount > 0 && !isSent && own.can_transmit;
  renderResult("#student-tally", poll.options, counts);
  const delivery = isSent && own.answer ? DELIVERY_TEXTS[own.answer.status] : voteCount > 0 ? "Not sent." : "";
  setText("#student-tally-status", `Answers: ${voteCount}. Network addresses: ${address_count}. ${delivery}`);
  Object.assign(findElement("#send-tally"), {
    hidden: poll.phase !== "open" || !own.can_transmit,
    disabled: !isUnsent,
    onclick: () => sendCommand("PUT", `polls/${poll.id}/answer`, { counts }),
  });
  return isUnsent;
}
