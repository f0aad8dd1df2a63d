/** @file What a tab remembers of its floor request, so that it can repeat it after a reload or a restart. */

import { CLIENT_ID } from "../api.js";
import { followScreenSoundMute, getSelection, saveSelection } from "./selection.js";
import { MEDIA_KINDS } from "./sources.js";

/** Holds a `SavedRequest` while this tab has a floor request. */
const REQUEST_KEY = "floor.request";
/** Holds the time of the user's last release in any tab. */
const RELEASE_TIME_KEY = "floor.release_time";
/** Holds the name of the lock that this tab's page holds. A duplicate of the tab copies it. */
const LOCK_NAME_KEY = "floor.lock";
/** The page before a reload has released its lock by then. */
const LOCK_TIMEOUT_MS = 1000;
/** After a longer outage, the user may no longer expect to be heard. */
const AUTOMATIC_REPEAT_LIMIT_MS = 60_000;

/**
 * @typedef {object} SavedRequest
 * @property {string} processId The station's process that had the request.
 * @property {number} time When the station last reported it, on the wall clock. It is 0 once the station has ended it.
 * @property {number | null} requestNumber Its number in that process. It is 0 once it has ended, and null while it is unknown.
 * @property {string | null} grant
 * @property {number} choiceRevision The revision of the users' choices that it describes.
 * @property {MediaKind[]} media
 * @property {MediaKind[]} foreign The sources that another browser captured, in whose place the station would send its input.
 * @property {MediaKind[]} captured The sources that this tab supplied.
 * @property {boolean} isClip
 * @property {boolean} isPresenter
 * @property {boolean} precedesEnd Whether it was seen during a seminar, so that an end comes after the user's choice.
 * @property {boolean} isSeminarEnded Whether the seminar ended during it. Taking the role would start another.
 * @property {string[]} endingGrants The former presenters whose ends were known during it, and so cancel nothing.
 * @property {boolean} isScreenSoundMuted
 * @property {number} [screenContentId] The station's own screen content, if that was on air.
 * @property {DeckState | null} deck The slides that were shown, or that a shared screen had interrupted.
 * @property {boolean} [isPageOutdated] Whether a user has turned the page of `deck` since.
 * @property {{picture: string, areas: FocusArea[]} | null} focus
 */

/**
 * @param {import("../session.js").Session} session
 * @param {import("./sources.js").Sources} sources
 * @param {SavedRequest | null} previousRequest The previous description of the same request.
 * @returns {SavedRequest}
 */
export function describeRequest({ state, updateWallTime }, sources, previousRequest) {
  const { own, focus } = state;
  // A restarted station shows an earlier end only once it has the presenter's summary, which also lists `sources`.
  const isPresenterKnown =
    own.presenter !== "idle" || state.slots.some((slot) => slot.grant === state.presenter_grant && slot.sources);
  const isSeminarRunning = !state.seminar_ended && (previousRequest?.precedesEnd !== false || isPresenterKnown);
  const precedesEnd = isSeminarRunning || Boolean(previousRequest?.precedesEnd);
  const hasFocus = focus.areas.length > 0 && focus.grant === own.grant && focus.scene === own.screen?.scene;
  const isOwnScreenSent =
    own.requested_media?.includes("screen") && !own.captured_media.includes("screen") && !state.deck?.is_uploaded;
  return {
    processId: state.process_id,
    time: updateWallTime,
    requestNumber: own.request_number,
    grant: own.grant,
    choiceRevision: own.choices.revision,
    media: own.requested_media ?? [],
    foreign: own.captured_media.filter((kind) => getSelection(kind) !== "browser"),
    captured: sources.capturedKinds.filter((kind) => kind !== "screen" || sources.isSharing),
    isClip: sources.screenMode === "clip",
    isPresenter: own.presenter !== "idle",
    precedesEnd,
    isSeminarEnded: state.seminar_ended && (precedesEnd || own.presenter !== "idle"),
    endingGrants: [...new Set([...(previousRequest?.endingGrants ?? []), ...state.ending_grants])],
    isScreenSoundMuted: own.screen_sound_muted,
    screenContentId: isOwnScreenSent ? own.screen_content_id : undefined,
    deck: sources.isDeckShown || sources.isDeckInterrupted ? state.deck : null,
    focus: hasFocus ? { picture: sources.identifyPicture(own.screen?.page), areas: focus.areas } : null,
  };
}

/**
 * Switches off the sources that users switched off after the state that `request` describes.
 * @param {SavedRequest} request
 * @param {StationState} state
 */
export function applyMissedMutes({ choiceRevision }, { own }) {
  for (const [index, kind] of MEDIA_KINDS.entries()) {
    if (own.choices.removal_revisions[index] > choiceRevision) saveSelection(kind, "off");
  }
  if (own.choices.screen_sound_muted && own.choices.revision > choiceRevision) followScreenSoundMute(true);
}

/**
 * Returns `earlierRequest` without what users undid while this tab was disconnected, before or after the restart.
 * @param {SavedRequest} earlierRequest
 * @param {StationState} state
 * @param {Set<MediaKind>} replacedKinds The captures of this tab that the station has refused.
 * @returns {SavedRequest}
 */
export function applyMissedChoices(earlierRequest, { own, seminar_ended: isSeminarEnded }, replacedKinds) {
  const { choices: newestChoices, earlier_choices: choices } = own;
  const newCaptures = MEDIA_KINDS.filter(
    (kind, index) =>
      own.captured_media.includes(kind) && newestChoices.capture_revisions[index] > earlierRequest.choiceRevision,
  );
  const request = {
    ...earlierRequest,
    foreign: [...earlierRequest.foreign, ...newCaptures],
    captured: earlierRequest.captured.filter((kind) => !newCaptures.includes(kind)),
    isPresenter:
      earlierRequest.isPresenter && newestChoices.presenter_release_revision <= earlierRequest.choiceRevision,
    isPageOutdated: newestChoices.page_revision > earlierRequest.choiceRevision,
  };
  const isReleased = newestChoices.release_revision > request.choiceRevision;
  // A disk that lacks choices which this tab has seen may hold the end of an earlier seminar.
  const isEndMissed = isSeminarEnded && !request.isSeminarEnded && choices.revision >= request.choiceRevision;
  if (isReleased || (isEndMissed && (earlierRequest.isPresenter || request.precedesEnd))) {
    return { ...request, time: 0, isSeminarEnded };
  }
  const { revision, media: chosenMedia, captured_media: chosenCaptures } = choices;
  if (revision <= request.choiceRevision) return request;
  if (!chosenMedia) return { ...request, time: 0 };
  for (const kind of request.media) if (!chosenMedia.includes(kind)) saveSelection(kind, "off");
  const replaced = request.captured.filter((kind) => replacedKinds.has(kind) || !chosenCaptures.includes(kind));
  const foreign = [...request.foreign, ...chosenCaptures.filter((kind) => getSelection(kind) !== "browser")];
  const isScreenReplaced =
    foreign.includes("screen") || (replaced.includes("screen") && chosenCaptures.includes("screen"));
  return {
    ...request,
    choiceRevision: revision,
    media: request.media.filter((kind) => chosenMedia.includes(kind)),
    foreign,
    captured: request.captured.filter((kind) => !replaced.includes(kind)),
    isScreenSoundMuted: choices.screen_sound_muted,
    deck: isScreenReplaced ? null : request.deck,
  };
}

/** Forgets the stored request if the page that made it is still open, as it is when its tab was duplicated. */
export async function discardCopiedRequest() {
  const lockName = sessionStorage.getItem(LOCK_NAME_KEY);
  if (lockName && loadRequest()) {
    const options = { mode: /** @type {const} */ ("shared"), signal: AbortSignal.timeout(LOCK_TIMEOUT_MS) };
    await navigator.locks.request(lockName, options, () => {}).catch(() => storeRequest(null));
  }
  sessionStorage.setItem(LOCK_NAME_KEY, CLIENT_ID);
  const controller = new AbortController();
  addEventListener("pagehide", () => controller.abort());
  navigator.locks.request(CLIENT_ID, () => new Promise((resolve) => (controller.signal.onabort = resolve)));
}

/** @returns {SavedRequest | null} */
export function loadRequest() {
  const request = JSON.parse(sessionStorage.getItem(REQUEST_KEY) ?? "null");
  // A page of an earlier version stored fewer fields.
  return request && { media: [], foreign: [], time: 0, choiceRevision: 0, requestNumber: null, ...request };
}

/** @param {SavedRequest | null} request */
export function storeRequest(request) {
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(request));
}

/** Tells the other tabs of a release, which the station misses while it is down. */
export function recordRelease() {
  localStorage.setItem(RELEASE_TIME_KEY, String(Date.now()));
}

/** @param {() => void} onRelease Called when the user releases the floor in another tab. */
export function watchReleases(onRelease) {
  addEventListener("storage", ({ key }) => key === RELEASE_TIME_KEY && onRelease());
}

/** @param {SavedRequest} request */
export function canRepeatAutomatically({ time, isSeminarEnded }) {
  const ageMs = Date.now() - time;
  const releaseTime = Number(localStorage.getItem(RELEASE_TIME_KEY));
  const isReleased = time <= releaseTime && releaseTime <= Date.now();
  return ageMs >= 0 && ageMs <= AUTOMATIC_REPEAT_LIMIT_MS && !isReleased && !isSeminarEnded;
}
