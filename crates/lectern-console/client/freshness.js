/** @file Decides what is live. Every view takes its ages and outages from here. */

/** @import { Session, Speaker } from "./session.js" */

/** The station sends its state five times a second. A later state is overdue. */
const STATE_INTERVAL_MS = 250;
/** Holders announce themselves four times a second, so a longer silence of the link is an outage. */
export const SIGNAL_TIMEOUT_MS = 500;
/** The station's own definition of a live holder. A fade and its repair take less. */
export const LIVE_TIMEOUT_MS = 1000;
/** Exceeds the gaps of discontinuous Opus transmission, and the start of an encoder. */
const SOURCE_TIMEOUT_MS = 1500;
/** The indices of `source_silence_ms`. */
const SOURCE_INDICES = { audio: 0, video: 1, screen: 2 };

/**
 * Returns an age that the station reported, increased by the time that its next state is overdue.
 * @param {Session} session
 * @param {number | null} reportedMs
 */
export function getCurrentAge({ updateTime }, reportedMs) {
  return reportedMs === null ? null : reportedMs + Math.max(0, performance.now() - updateTime - STATE_INTERVAL_MS);
}

/**
 * Returns the milliseconds since the last packet of any station, or null if there was none.
 * @param {Session} session
 */
export function getLinkSilence(session) {
  return getCurrentAge(session, session.state.link.silence_ms);
}

/** @param {Session} session */
export function hasSignal(session) {
  return (getLinkSilence(session) ?? Infinity) < SIGNAL_TIMEOUT_MS;
}

/**
 * Returns whether reception stopped while a station was on air, and not after a release.
 * @param {Session} session
 */
export function isSignalLost(session) {
  return session.state.link.was_slot_held && (getLinkSilence(session) ?? 0) >= LIVE_TIMEOUT_MS;
}

/**
 * Returns the milliseconds since `speaker` was last heard, or null while it is live.
 * @param {Session} session
 * @param {Speaker} speaker
 */
export function getOutageDuration(session, speaker) {
  const silenceMs = getCurrentAge(session, session.updateTime - speaker.heardTime) ?? 0;
  return silenceMs < LIVE_TIMEOUT_MS ? null : silenceMs;
}

/**
 * Returns the milliseconds since the last packet of a source, or null if there was none.
 * @param {Session} session
 * @param {Speaker} speaker
 * @param {MediaKind} kind
 */
export function getSourceSilence(session, speaker, kind) {
  return getCurrentAge(session, session.state.link.slots[speaker.slot].source_silence_ms[SOURCE_INDICES[kind]]);
}

/**
 * Returns for how many milliseconds `speaker` has listed a source without sending it, or null if it is live or off.
 * @param {Session} session
 * @param {Speaker} speaker
 * @param {"audio" | "video"} kind
 */
export function getStallDuration(session, speaker, kind) {
  const listedMs = performance.now() - (speaker.sourceStartTimes[kind] ?? Infinity);
  const stallMs = Math.min(listedMs, getSourceSilence(session, speaker, kind) ?? Infinity);
  return stallMs < SOURCE_TIMEOUT_MS ? null : stallMs;
}
