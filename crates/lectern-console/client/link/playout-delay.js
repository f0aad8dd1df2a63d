/** @file This station's playout delay: its selector, and the offer of a longer one while much sound is lost. */

import { sendCommand } from "../api.js";
import { createElement, findElement, formatDuration, formatPercent, renderList, setText } from "../dom.js";
import { AudioLossWindow } from "./audio-loss.js";

export const DEFAULT_DELAY_MS = 400;
/** Senders repair their audio for this long. */
const STORM_DELAY_MS = 1000;
const SELECTABLE_DELAYS_MS = [DEFAULT_DELAY_MS, 700, STORM_DELAY_MS];
const DISMISSAL_DURATION_MS = 15 * 60_000;

/** @param {number} delayMs */
const sendDelay = (delayMs) => sendCommand("PUT", "playout-delay", { playout_delay_ms: delayMs });

export class PlayoutDelay {
  #session;
  #loss = new AudioLossWindow();
  #selector = findElement("#playout-delay", HTMLSelectElement);
  #shownDelayMs = NaN;
  #dismissalTime = -Infinity;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    this.#selector.onchange = () =>
      sendDelay(Number(this.#selector.value)).catch((error) => {
        this.#shownDelayMs = NaN;
        throw error;
      });
    findElement("#accept-delay").onclick = () => sendDelay(STORM_DELAY_MS);
    findElement("#decline-delay").onclick = () => (this.#dismissalTime = performance.now());
  }

  render() {
    const session = this.#session;
    const { playout_delay_ms: delayMs } = session.state.own;
    if (delayMs !== this.#shownDelayMs) this.#renderSelector(delayMs);
    const speakers = session.speakers.filter(({ isOwn, sources }) => !isOwn && sources.includes("audio"));
    this.#loss.update(
      performance.now(),
      session.state.audio_loss,
      speakers.length,
      `${session.state.process_id} ${delayMs}`,
    );
    const { ratio, sustainedRatio, isSevere } = this.#loss;
    setText("#audio-lost", formatPercent(ratio));
    const isDismissed = performance.now() - this.#dismissalTime < DISMISSAL_DURATION_MS;
    const isUseful = isSevere && delayMs < STORM_DELAY_MS && speakers.length > 0 && session.isConnected;
    findElement("#delay-offer").hidden = !isUseful || isDismissed;
    setText("#delay-offer-loss", `${Math.round(sustainedRatio * 100)}%`);
    setText("#delay-cost", `${((STORM_DELAY_MS - delayMs) / 1000).toFixed(1)} s`);
  }

  /** @param {number} delayMs */
  #renderSelector(delayMs) {
    const delays = [...new Set([...SELECTABLE_DELAYS_MS, delayMs])].sort((first, second) => first - second);
    renderList("#playout-delay", delays, (value) =>
      createElement("option", { value: String(value) }, formatDuration(value)),
    );
    this.#selector.value = String(delayMs);
    this.#shownDelayMs = delayMs;
  }
}
