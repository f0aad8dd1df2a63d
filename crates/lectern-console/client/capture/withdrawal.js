/** @file Delivers a mute or a release after an outage, since the station's own inputs stay on air without it. */

import { RefusalError, sendCommand } from "../api.js";

const RETRY_DELAY_MS = 200;

/**
 * The failed commands. They are judged by one state, because each of them is a choice that would cancel the others.
 * @type {((state: StationState) => void)[]}
 */
const repetitions = [];

/** @param {StationState} state Returns a value that changes with the request and with each choice of a user. */
const identifyChoices = ({ process_id: processId, own, deck }) =>
  [processId, own.request_number, own.choices.revision, deck?.id].join();

/** @param {import("../session.js").Session} session */
function scheduleRepetitions(session) {
  setTimeout(async () => {
    // The pushed state can be from a backlog.
    const state = session.isConnected && (await sendCommand("GET", "state").catch(() => null));
    if (!state) return scheduleRepetitions(session);
    for (const repeatCommand of repetitions.splice(0)) repeatCommand(/** @type {StationState} */ (state));
  }, RETRY_DELAY_MS);
}

/**
 * Sends a command to `/api/floor`. If the station does not answer, it rejects, and repeats the command once the
 * station is back with the same floor request, unless a user has chosen anything since.
 * @param {import("../session.js").Session} session
 * @param {"PATCH" | "DELETE"} method
 * @param {object} body
 * @param {(own: OwnStatus) => boolean} isCurrent Whether the command still applies in other respects.
 */
export function sendWithdrawal(session, method, body, isCurrent) {
  const choices = identifyChoices(session.state);
  const repeatCommand = (/** @type {StationState} */ state) => {
    if (identifyChoices(state) === choices && isCurrent(state.own))
      sendCommand(method, "floor", body).catch(recordFailure);
  };
  const recordFailure = (/** @type {unknown} */ error) => {
    if (!(error instanceof RefusalError) && repetitions.push(repeatCommand) === 1) scheduleRepetitions(session);
  };
  const command = sendCommand(method, "floor", body);
  if (session.isFloorRequested) command.catch(recordFailure);
  return command;
}
