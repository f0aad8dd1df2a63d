/** @file Offers to start a seminar, or to continue an unended one, while none is on air. */

import { sendCommand } from "../api.js";
import { createElement, findElement, formatDuration } from "../dom.js";

const REFRESH_INTERVAL_MS = 5000;

/** @typedef {{id: string, title: string, off_air_s: number, is_default: boolean}} KnownSeminar */

/**
 * What the user has selected for the next presenter role: "new" or an ID. Null leaves it to the station.
 * @type {string | null}
 */
let selection = null;

/** Requests the presenter role in the seminar that the user has selected. */
export function requestPresenter() {
  return sendCommand("POST", "presenter", selection === null ? {} : { seminar: selection });
}

export class SeminarChoice {
  #session;
  #label = findElement("#seminar-choice");
  #select = findElement("#seminar-select", HTMLSelectElement);
  #isOffered = false;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    this.#select.onchange = () => (selection = this.#select.value);
    setInterval(() => this.#loadSeminars(), REFRESH_INTERVAL_MS);
  }

  render() {
    const { state, isConnected } = this.#session;
    const isRunning = state.seminar_on_air && !state.seminar_ended;
    const isOffered = isConnected && state.own.can_transmit && state.own.presenter === "idle" && !isRunning;
    if (isRunning) selection = null;
    if (isOffered === this.#isOffered) return;
    this.#isOffered = isOffered;
    this.#label.hidden = true;
    this.#loadSeminars();
  }

  async #loadSeminars() {
    if (!this.#isOffered || document.activeElement === this.#select) return;
    // The stage already explains a station that does not respond.
    const response = await sendCommand("GET", "seminars").catch(() => null);
    const seminars = /** @type {{seminars: KnownSeminar[]} | null} */ (response)?.seminars ?? [];
    this.#label.hidden = !this.#isOffered || seminars.length === 0;
    const options = seminars.map(({ id, title, off_air_s: offAirS }) => {
      const text = `Continue ${title ? `“${title}”` : "the seminar"}, off air for ${formatDuration(offAirS * 1000)}`;
      return createElement("option", { value: id }, text);
    });
    this.#select.replaceChildren(createElement("option", { value: "new" }, "Start a new seminar"), ...options);
    if (selection !== "new" && !seminars.some(({ id }) => id === selection)) selection = null;
    this.#select.value = selection ?? seminars.find((seminar) => seminar.is_default)?.id ?? "new";
  }
}
