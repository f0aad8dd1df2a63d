/**
 * @file The last choice for each source, shared by all tabs and kept across reloads and restarts.
 *
 * It decides only what the next floor request sends. During a request, the station's
 * `own.requested_media` is the one record of what is switched on, and this choice follows it.
 */

/** @typedef {"off" | "station" | "browser" | "deck"} Selection Muted, the station's own input, a capture, or uploaded slides. */

/**
 * @param {MediaKind} kind
 * @returns {Selection}
 */
export function getSelection(kind) {
  return /** @type {Selection | null} */ (localStorage.getItem(`source.${kind}`)) ?? "station";
}

/**
 * @param {MediaKind} kind
 * @param {Selection} selection
 */
export function saveSelection(kind, selection) {
  localStorage.setItem(`source.${kind}`, selection);
}

const SCREEN_SOUND_KEY = "source.screen_sound_muted";

/** Whether clips and tabs stay silent in the next floor request. The station forgets that at a release. */
export const isScreenSoundMuted = () =>
  getSelection("audio") === "off" && localStorage.getItem(SCREEN_SOUND_KEY) === "true";

/** @param {boolean} isMutedOnAir Whether the station mutes the screen's sound, or is told to. Only the microphone ends the mute. */
export function followScreenSoundMute(isMutedOnAir) {
  localStorage.setItem(SCREEN_SOUND_KEY, String(isMutedOnAir || isScreenSoundMuted()));
}
