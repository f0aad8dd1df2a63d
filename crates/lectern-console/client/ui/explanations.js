/** @file The sentences that explain the floor status, an empty stage and a frozen picture. */

/** @import { Session, Speaker } from "../session.js" */

/** Holders announce themselves four times a second, so a longer silence is an outage. */
const SIGNAL_TIMEOUT_MS = 500;

const WAIT_REASONS = {
  listening: "Listening for a free slot…",
  claiming: "Claiming a slot…",
  all_slots_held: "All four slots are held. Your request stays open.",
  no_echo: "Waiting for this station's echo…",
};

/** @param {Session} session */
export function hasSignal({ state }) {
  return (state.link.silence_ms ?? Infinity) < SIGNAL_TIMEOUT_MS;
}

/** @param {Session} session */
function explainOnAir({ state: { own, presenter }, speakers }) {
  if (own.presenter === "waiting") {
    return presenter ? `Waiting for ${presenter} to hand over.` : "Taking the presenter role…";
  }
  if (!own.requested_media?.includes("audio")) return "Your microphone is off.";
  const isOtherScreenShown = speakers.some(
    ({ isPresenter, isOwn, sources }) => isPresenter && !isOwn && sources.includes("screen"),
  );
  if (isOtherScreenShown && own.requested_media.includes("screen"))
    return `Your screen is shown once ${presenter} hands over.`;
  return own.presenter === "presenting" ? "You are the presenter." : "Every campus can hear you.";
}

/**
 * @param {Session} session
 * @returns {{level: string, phase: string, detail: string}}
 */
export function explainFloor(session) {
  const { own, slots, problems } = session.state;
  if (!session.isConnected) return { level: "bad", phase: "Disconnected", detail: "The station is not responding." };
  if (!own.can_transmit) return { level: "idle", phase: "Receive-only", detail: "This station has no uplink." };
  if (!session.isFloorRequested) {
    const heldCount = slots.filter((slot) => slot.state === "held").length;
    const detail = heldCount > 0 ? `${heldCount} of ${slots.length} slots in use.` : "No station is heard.";
    return { level: "idle", phase: "Not on air", detail };
  }
  const inputProblem = problems.find(({ kind }) => own.requested_media?.some((medium) => kind === `${medium}_input`));
  if (own.floor === "on_air" && inputProblem) {
    const detail = `Check the ${inputProblem.kind.replace("_", " ")}: ${inputProblem.message}`;
    return { level: "warning", phase: "On air", detail };
  }
  if (own.floor === "on_air") return { level: "live", phase: "On air", detail: explainOnAir(session) };
  const isSuspended = own.floor === "suspended";
  const detail = problems.some(({ kind }) => kind === "no_echo")
    ? "No echo is heard. Check the uplink and the downlink."
    : WAIT_REASONS[isSuspended ? "no_echo" : (own.wait_reason ?? "listening")];
  return { level: "warning", phase: isSuspended ? "Suspended" : "Waiting", detail };
}

/**
 * @param {Session} session
 * @param {Speaker} speaker
 */
export function explainFreeze(session, speaker) {
  if (!session.isConnected) return "the station is not responding";
  if (!hasSignal(session)) return "no signal is arriving from the satellite";
  if (session.state.slots[speaker.slot].screen_stalled) return `the screen encoder of ${speaker.name} has stopped`;
  const silences = session.state.link.slots[speaker.slot].source_silence_ms;
  const isSending = silences.some((silence) => silence !== null && silence < SIGNAL_TIMEOUT_MS);
  return speaker.isHeard && isSending ? "waiting for a complete picture" : `no signal from ${speaker.name}`;
}

/**
 * Returns the heading and the text of a stage without a picture.
 * @param {Session} session
 * @param {Speaker | undefined} speaker The speaker whose screen is selected.
 */
export function explainEmptyStage(session, speaker) {
  const { own, problems } = session.state;
  if (!session.isConnected)
    return ["The station is not responding", "This page reconnects by itself when the station is back."];
  if (speaker)
    return [`Receiving the screen of ${speaker.name}…`, "It appears as soon as a whole picture has arrived."];
  const problem = problems.find(({ kind }) => kind !== "nothing_arriving");
  if (problem) return ["The station reports a problem", problem.message];
  if (session.isFloorRequested)
    return ["Going on air…", "Winning a slot takes several seconds when nobody else is on air."];
  const invitation = own.can_transmit ? " To start one, request the floor or open your slides." : "";
  return [
    "No seminar is being received",
    `Nobody is on air, or the signal is lost. A seminar appears here by itself.${invitation}`,
  ];
}
