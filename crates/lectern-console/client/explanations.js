/** @file The sentences that explain the floor status, an empty stage, a frozen picture and a question's status. */

import { getSelection } from "./capture/selection.js";
import {
  getLinkSilence,
  getOutageDuration,
  getSourceSilence,
  getStallDuration,
  hasSignal,
  isSignalLost,
  LIVE_TIMEOUT_MS,
  SIGNAL_TIMEOUT_MS,
} from "./freshness.js";
import { formatDuration } from "./dom.js";

/** @import { Session, Speaker } from "./session.js" */

const MAX_QUEUE_LENGTH = 150;
/** No fade lasts this long, so the stage invites a new seminar again. */
const MAX_FADE_DURATION_MS = 3_600_000;

const WAIT_REASONS = {
  listening: "Listening for a free slot…",
  claiming: "Claiming a slot…",
  all_slots_held: "All four slots are held. Your request stays open.",
  no_echo: "Waiting for this station's echo…",
};

/** @param {Session} session */
function explainOnAir({ state: { own, presenter }, speakers, presenterCandidates }) {
  const isMuted = !own.requested_media?.includes("audio");
  const isOtherScreenShown = speakers.some(
    ({ isPresenter, isOwn, sources }) => isPresenter && !isOwn && sources.includes("screen"),
  );
  const isScreenSent = isOtherScreenShown && own.requested_media?.includes("screen");
  const screenWarning = isScreenSent ? "Every campus can open your screen now. " : "";
  let role = "";
  if (own.presenter === "waiting") {
    role = presenter ? `${screenWarning}Waiting for ${presenter} to hand over.` : "Taking the presenter role…";
  } else if (presenterCandidates.length > 0) {
    role = `${presenterCandidates[0].name} asks to present.`;
  } else if (isScreenSent) {
    role = `${screenWarning}It replaces that of ${presenter} after a hand-over.`;
  } else if (!isMuted) {
    role = own.presenter === "presenting" ? "You are the presenter." : "Every campus can hear you.";
  }
  if (own.screen_sound_muted)
    return `Your microphone is off, and so is any sound of your screen until you press Mic. ${role}`;
  return isMuted ? `Your microphone is off. ${role}` : role;
}

/**
 * Returns what is wrong with a station that is on air, if anything is.
 * @param {Session} session
 */
function findOnAirWarning(session) {
  const { own, problems } = session.state;
  const stillSent = own.requested_media?.includes("audio") ? "Campuses may still hear you" : "You are still on air";
  // Pointing needs the picture, and of the station's screens only a deck is shown without its echo.
  const screenSent = own.screen?.page
    ? "Screen and pointer are sent, but no"
    : own.screen
      ? "Your screen is sent, but no"
      : "";
  if (own.blind) return `No echo. ${stillSent}. ${screenSent ? `${screenSent} camera` : "No camera is sent"}.`;
  if (isSignalLost(session)) return `No echo. ${stillSent}.`;
  const problem = problems.find(({ kind }) => own.requested_media?.some((medium) => kind === `${medium}_input`));
  return problem && `Check the ${problem.kind.replace("_", " ")}: ${problem.message}`;
}

/**
 * @param {Session} session
 * @param {string} pendingChanges Says what applies when the station is back.
 * @returns {{level: string, phase: string, detail: string}}
 */
export function explainFloor(session, pendingChanges = "") {
  const { own, slots, problems } = session.state;
  if (!session.isConnected) {
    const warning = session.isFloorRequested ? " It may still be on air." : "";
    return {
      level: "bad",
      phase: "Disconnected",
      detail: pendingChanges || `The station is not responding.${warning}`,
    };
  }
  if (!own.can_transmit) return { level: "idle", phase: "Receive-only", detail: "This station has no uplink." };
  if (!session.isFloorRequested) {
    const heldCount = slots.filter((slot) => slot.state === "held").length;
    const channel = heldCount > 0 ? `${heldCount} of ${slots.length} slots in use.` : "No station is heard.";
    const microphone = getSelection("audio") === "off" ? " Your microphone stays muted." : "";
    return { level: "idle", phase: "Not on air", detail: channel + microphone };
  }
  if (own.floor === "on_air") {
    const warning = findOnAirWarning(session);
    return { level: warning ? "warning" : "live", phase: "On air", detail: warning ?? explainOnAir(session) };
  }
  const freeCount = slots.filter((slot) => slot.state !== "held").length;
  if (own.wait_reason === "all_slots_held" && session.state.link.slots.some((slot) => slot.is_kept))
    return {
      level: "warning",
      phase: "Waiting",
      detail: "The last slot is kept for the presenter, whose signal was lost. Your request stays open.",
    };
  if (session.state.slot_reserved && freeCount === 1 && !own.called && own.wait_reason !== "claiming")
    return {
      level: "warning",
      phase: "Waiting",
      detail: "The last slot is kept free for questions. Your request stays open.",
    };
  const detail = problems.some(({ kind }) => kind === "no_echo")
    ? "No echo is heard. Check the uplink and the downlink."
    : WAIT_REASONS[own.wait_reason ?? "listening"];
  return { level: "warning", phase: "Waiting", detail };
}

/**
 * Returns the warning that a lost presenter finds no slot, or an empty text.
 * @param {Session} session
 */
export function explainBlockedPresenter({ state: { lost_presenter: name, slots, own }, isConnected }) {
  if (!isConnected || !name || slots.some(({ state, sending_file }) => state !== "held" || sending_file)) return "";
  const remedy = own.floor === "on_air" ? "Release the floor to make room." : "A speaker must release the floor.";
  return `The presenter, ${name}, was lost, and no slot is free for its return. ${remedy}`;
}

/**
 * @param {Session} session
 * @param {Speaker} speaker
 */
export function explainFreeze(session, speaker) {
  if (session.refusal) return "the station refuses this page; reload it to see why";
  if (!session.isConnected) return "the station is not responding";
  if (!hasSignal(session)) return "no signal is arriving from the satellite";
  if (session.state.slots[speaker.slot].screen_stalled) return `the screen encoder of ${speaker.name} has stopped`;
  const isSending = speaker.sources.some(
    (kind) => (getSourceSilence(session, speaker, kind) ?? Infinity) < SIGNAL_TIMEOUT_MS,
  );
  return speaker.isHeard && isSending ? "waiting for a complete picture" : `no signal from ${speaker.name}`;
}

/**
 * Returns the warning on a speaker's tile, which is empty while all its sources are live.
 * @param {Session} session
 * @param {Speaker} speaker
 * @param {number | null} videoLagMs By how much the drawn video frame is overdue, if there is one.
 */
export function explainTile(session, speaker, videoLagMs) {
  const outageMs = getOutageDuration(session, speaker);
  if (outageMs !== null && !session.isConnected) return `Disconnected for ${formatDuration(outageMs)}`;
  if (outageMs !== null) return `No ${speaker.isOwn ? "echo" : "signal"} for ${formatDuration(outageMs)}`;
  if (session.state.slots[speaker.slot].idle) return "Idle: nothing sent for over a minute";
  const audioStallMs = getStallDuration(session, speaker, "audio");
  if (audioStallMs !== null) return `No sound for ${formatDuration(audioStallMs)}`;
  if (videoLagMs !== null && videoLagMs > LIVE_TIMEOUT_MS) return `Not live: ${formatDuration(videoLagMs)} old`;
  const videoStallMs = getStallDuration(session, speaker, "video");
  return videoStallMs === null ? "" : `No video for ${formatDuration(videoStallMs)}`;
}

/**
 * Returns the heading and the text of a stage without a picture.
 * @param {Session} session
 * @param {Speaker | undefined} speaker The speaker whose screen is selected.
 */
export function explainEmptyStage(session, speaker) {
  const { own, problems } = session.state;
  if (session.refusal) return ["You are not connected", session.refusal];
  if (!session.isConnected)
    return ["The station is not responding", "This page reconnects by itself when the station is back."];
  if (speaker && (getOutageDuration(session, speaker) !== null || session.state.slots[speaker.slot].screen_stalled))
    return [`The screen of ${speaker.name} is not arriving`, `${explainFreeze(session, speaker)}.`];
  if (speaker)
    return [`Receiving the screen of ${speaker.name}…`, "It appears as soon as a whole picture has arrived."];
  if (own.floor === "on_air" && isSignalLost(session))
    return ["You are on air, but nothing is received", "Your screen and the other speakers return with the signal."];
  const problem = problems.find(({ kind }) => kind !== "nothing_arriving");
  if (problem) return ["The station reports a problem", problem.message];
  if (session.isFloorRequested)
    return ["Going on air…", "Winning a slot takes several seconds when nobody else is on air."];
  const invitation = own.can_transmit ? " To start one, request the floor or open your slides." : "";
  if (session.state.seminar_ended)
    return ["The seminar has ended", `The next one appears here by itself.${invitation}`];
  const silenceMs = getLinkSilence(session) ?? 0;
  if (isSignalLost(session) && silenceMs < MAX_FADE_DURATION_MS) {
    return [
      `The signal was lost ${formatDuration(silenceMs)} ago`,
      "A seminar was in progress. Either this campus is in a fade, or the speaker's station has failed. " +
        "The seminar returns here by itself.",
    ];
  }
  if (session.state.seminar_id !== null && !session.state.seminar_on_air && session.speakers.length === 0) {
    const text = "Nobody is on air, or no signal reaches this station. It goes on here when a speaker returns.";
    return ["The seminar is off air", own.can_transmit ? `${text} To speak, request the floor.` : text];
  }
  return [
    "No seminar is being received",
    `Nobody is on air, or no signal reaches this station. A seminar appears here by itself.${invitation}`,
  ];
}

/**
 * Returns why this station cannot deliver a question, a withdrawal or an answer now, or null if it can.
 * @param {Session} session
 */
function findDeliveryObstacle(session) {
  const { own, slots, presenter } = session.state;
  if (!session.isConnected) return "the station to respond";
  if (isSignalLost(session)) return "the signal";
  if (presenter === null) return "a presenter";
  return own.grant === null && slots.every(({ state }) => state === "held") ? "a free slot" : null;
}

/**
 * Returns the status of a question of this station that is open, or that the queue still lists.
 * @param {Session} session
 * @param {Question} question
 */
export function explainQuestion(session, { status }) {
  if (status === "queued") return "✓ Arrived";
  if (status === "stored") return "The presenter lacks it";
  const obstacle = findDeliveryObstacle(session);
  if (status === "dismissed") return obstacle ? `Withdrawing: waiting for ${obstacle}` : "Withdrawing…";
  if (session.state.questions.length >= MAX_QUEUE_LENGTH) return "Waiting for room in the queue";
  return obstacle ? `Waiting for ${obstacle}` : "Sending…";
}

/**
 * Returns the status of this station's answer to the current poll.
 * @param {Session} session
 * @param {boolean} hasUnsentVotes Whether students have votes that the answer does not include.
 */
export function explainAnswer(session, hasUnsentVotes) {
  const { own, poll } = session.state;
  const isOpen = poll?.phase === "open";
  if (!own.answer) return isOpen && !own.can_transmit ? "This station has no uplink, so it cannot answer." : "";
  const voteCount = countVotes(own.answer);
  if (own.answer.status === "counted" && voteCount > 1) return `✓ The ${voteCount} votes of your class are counted.`;
  if (own.answer.status === "counted" && hasUnsentVotes) return "Only one vote of your campus is counted.";
  if (own.answer.status === "counted")
    return `✓ Your answer is counted.${isOpen && poll.kind === "poll" ? " You can still change it." : ""}`;
  if (own.answer.status === "stored") return "This station has kept your answer, but the presenter lacks it.";
  if (own.answer.status === "missed") return "Your last answer did not arrive in time.";
  const obstacle = findDeliveryObstacle(session);
  return obstacle ? `Your answer is waiting for ${obstacle}.` : "Sending your answer…";
}

/** @param {{counts: number[]} | null} answer */
export function countVotes(answer) {
  return answer?.counts.reduce((sum, count) => sum + count, 0) ?? 0;
}

/** @param {Countdown | null} countdown */
export function isCountdownOpen(countdown) {
  return countdown !== null && countdown.status !== "declined" && countdown.status !== "complied";
}

/**
 * Returns what the presenter sees of a speaker's countdown.
 * @param {Countdown} countdown
 */
export function explainCountdown({ action, status }) {
  return {
    pending: `Asking to ${action}…`,
    running: `Counting down to ${action}`,
    no_console: `No console: will not ${action}`,
    declined: `Declined to ${action}`,
    complied: "",
  }[status];
}
