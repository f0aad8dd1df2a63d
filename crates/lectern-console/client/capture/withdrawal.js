/** @file Delivers a mute or a release after an outage, since the station's own inputs stay on air without it. */

import { OutageError, sendCommand } from "../api.js";
import { showNotice, withdrawNotice } from "../notices.js";
import { SOURCE_NAMES } from "./devices.js";

/** @typedef {MediaKind | "floor"} Subject What a command takes off the air. */

const RETRY_DELAY_MS = 200;

/**
 * The failed commands. They are judged by one state, because each of them is a choice that would cancel the others.
 * @type {{subject: Subject, repeatCommand: (state: StationState) => void}[]}
 */
const repetitions = [];

/** @param {StationState} state Returns a value that changes with the request and with each choice of a user. */
const identifyChoices = ({ process_id: processId, own, deck }) =>
  [processId, own.request_number, own.choices.revision, deck?.id].join();

/** @param {Subject} subject Returns whether its withdrawal waits for the station. */
export const isWithdrawalPending = (subject) => repetitions.some((repetition) => repetition.subject === subject);

/** @param {Subject} subject */
const explainWithdrawal = (subject) =>
  `${subject === "floor" ? "You go off air" : `Your ${SOURCE_NAMES[subject]} goes off`} as soon as the station is back.`;

/** Returns the sentences that say what applies when the station is back. */
export function explainPendingWithdrawals() {
  if (isWithdrawalPending("floor")) return explainWithdrawal("floor");
  return [...new Set(repetitions.map(({ subject }) => explainWithdrawal(subject)))].join(" ");
}

/** @param {import("../session.js").Session} session */
function scheduleRepetitions(session) {
  setTimeout(async () => {
    // The pushed state can be from a backlog.
    const state = session.isConnected && (await sendCommand("GET", "state").catch(() => null));
    if (!state) return scheduleRepetitions(session);
    for (const { subject, repeatCommand } of repetitions.splice(0)) {
      withdrawNotice(explainWithdrawal(subject));
      repeatCommand(/** @type {StationState} */ (state));
    }
  }, RETRY_DELAY_MS);
}

/**
 * Sends a command to `/api/floor`. If the station does not answer, it tells the user, and repeats the command once the
 * station is back with the same floor request, unless a user has chosen anything since.
 * @param {import("../session.js").Session} session
 * @param {Subject} subject
 * @param {object} body
 * @param {(own: OwnStatus) => boolean} isCurrent Whether the command still applies in other respects.
 */
export async function sendWithdrawal(session, subject, body, isCurrent) {
  const [choices, wasRequested] = [identifyChoices(session.state), session.isFloorRequested];
  const repeatCommand = (/** @type {StationState} */ state) => {
    // A refusal means that the request has ended by itself.
    if (identifyChoices(state) === choices && isCurrent(state.own)) attemptCommand().catch(console.debug);
  };
  const attemptCommand = () =>
    sendCommand(subject === "floor" ? "DELETE" : "PATCH", "floor", body).catch((error) => {
      if (!(error instanceof OutageError && wasRequested)) throw error;
      if (repetitions.push({ subject, repeatCommand }) === 1) scheduleRepetitions(session);
      showNotice(explainWithdrawal(subject), "info");
    });
  await attemptCommand();
}
