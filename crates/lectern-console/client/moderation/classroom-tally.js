/** @file The students' answers to the open poll, which the operator sends as one tally. */

import { sendCommand } from "../api.js";
import { findElement, formatCount, setText } from "../dom.js";
import { countVotes } from "../explanations.js";
import { renderResult } from "../polls/poll-result.js";

const DELIVERY_TEXTS = {
  sending: "Sending…",
  counted: "✓ Counted.",
  missed: "The poll closed before they arrived.",
  stored: "The presenter lacks them.",
};

const sendVotes = () => sendCommand("POST", "classroom/answers");

/**
 * Renders the tally, and in the Poll panel its unsent votes or, at a receive-only station, all of it.
 * Returns whether the operator should send it.
 * @param {StationState} state
 * @param {ClassroomStatus["answers"]} answers
 */
export function renderTally({ poll, own }, answers) {
  const isShown = poll !== null && poll.id === answers?.poll_id;
  const unsentCount = isShown && own.can_transmit ? answers.unsent_count : 0;
  const isOpen = poll?.phase === "open";
  const canSend = isOpen && unsentCount > 0 && own.can_transmit;
  findElement("#student-answers").hidden = !isShown;
  findElement("#hall-answers").hidden = !isShown || own.can_transmit;
  findElement("#unsent-votes").hidden = unsentCount === 0;
  Object.assign(findElement("#send-unsent-votes"), { hidden: !canSend, onclick: sendVotes });
  if (!isShown) return false;
  const voteCount = countVotes(answers);
  const sentCount = countVotes(own.answer);
  // The station has lost its disk, and with it the students' votes that the presenter has counted.
  const warning =
    canSend && sentCount > voteCount
      ? ` Sending replaces the ${sentCount} votes that your campus sent before, so ask everyone to vote again first.`
      : "";
  const votes = formatCount(unsentCount, "student's vote", "students' votes");
  const closedText = `The poll closed without ${formatCount(unsentCount, "new or changed vote", "new or changed votes")}.`;
  setText("#unsent-votes", isOpen ? `Not sent yet: ${votes}.${warning}` : closedText);
  for (const selector of ["#student-tally", "#hall-tally"]) renderResult(selector, poll.options, answers.counts);
  const delivery = unsentCount > 0 ? "Not sent." : voteCount > 0 && own.answer ? DELIVERY_TEXTS[own.answer.status] : "";
  const summary = `Answers: ${voteCount}. Network addresses: ${answers.address_count}.`;
  setText("#student-tally-status", `${summary} ${delivery}${warning}`);
  const isDue = canSend || (own.answer?.status === "stored" && voteCount > 0 && unsentCount === 0);
  Object.assign(findElement("#send-tally"), {
    hidden: !(isOpen || isDue) || !own.can_transmit,
    disabled: !isDue,
    onclick: sendVotes,
  });
  return isDue;
}
