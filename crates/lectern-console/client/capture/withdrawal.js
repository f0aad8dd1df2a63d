/** @file Delivers a mute or a release after an outage, since the station's own inputs stay on air without it. */

import { RefusalError, sendCommand } from "../api.js";

const RETRY_DELAY_MS = 200;

/**
 * Sends a command to `/api/floor`. If the station does not answer, it rejects, and repeats the command once the
 * station is back with the same floor request.
 * @param {import("../session.js").Session} session
 * @param {"PATCH" | "DELETE"} method
 * @param {object} body
 * @param {(own: OwnStatus) => boolean} isCurrent Whether no later choice has replaced the command.
 */
export function sendWithdrawal(session, method, body, isCurrent) {
  const { process_id: processId, own } = session.state;
  const repeatCommand = async () => {
    // The pushed state can be from a backlog.
    const state = /** @type {StationState} */ (await sendCommand("GET", "state"));
    const isSameRequest = state.process_id === processId && state.own.request_number === own.request_number;
    if (isSameRequest && isCurrent(state.own)) await sendCommand(method, "floor", body);
  };
  const scheduleRetry = (/** @type {unknown} */ error) => {
    if (error instanceof RefusalError) return;
    setTimeout(
      () => (session.isConnected ? repeatCommand().catch(scheduleRetry) : scheduleRetry(error)),
      RETRY_DELAY_MS,
    );
  };
  const command = sendCommand(method, "floor", body);
  if (session.isFloorRequested) command.catch(scheduleRetry);
  return command;
}
