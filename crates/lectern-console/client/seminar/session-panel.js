/** @file The session description and the slot table. */

import { sendCommand } from "../api.js";
import { createElement, findElement, formatDuration, renderList, setText } from "../dom.js";
import { getOutageDuration } from "../freshness.js";
import { limitText } from "../input/text-limit.js";

const MAX_DESCRIPTION_BYTES = 65_536;
/** Holds the description that a user saved at this station, for a station that restarts without its disk. */
const STORAGE_KEY = "description";
/** Holds the ID of the station's process that had that description. */
const PROCESS_ID_KEY = "description.process_id";
/** Holds the `description_revision` of that description. */
const REVISION_KEY = "description.revision";

/** @param {string} text */
const sendDescription = (text) => sendCommand("PUT", "description", { text });

export class SessionPanel {
  #session;
  #dialog = findElement("#description-dialog", HTMLDialogElement);
  #input = findElement("#description-text", HTMLTextAreaElement);
  #setInputText = limitText(this.#input, MAX_DESCRIPTION_BYTES);
  #backupText = sessionStorage.getItem(STORAGE_KEY) ?? "";
  #backupUpdateTime = -Infinity;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#edit-description").onclick = () => {
      this.#setInputText(session.state.own.description || session.description);
      setText("#description-error", "");
      this.#dialog.showModal();
    };
    findElement("#save-description").onclick = (event) => {
      event.preventDefault();
      if (!this.#input.reportValidity()) return;
      sendDescription(this.#input.value.trim()).then(
        () => this.#dialog.close(),
        (error) => setText("#description-error", error.message),
      );
    };
    findElement("#discard-description").onclick = () => sendDescription("");
  }

  render() {
    const session = this.#session;
    const { description, state, isPresenting } = session;
    this.#updateBackup();
    const condition =
      state.presenter === null || isPresenting
        ? "It is announced while this station is on air."
        : `${state.presenter} is presenting. It replaces the title only when this station becomes the presenter.`;
    setText("#description-condition", condition);
    setText("#description", description || "No description has been announced.");
    findElement("#edit-description").hidden = !state.own.can_transmit;
    findElement("#saved-description").hidden = ["", description].includes(state.own.description);
    setText("#saved-description-text", state.own.description);
    setText("#saved-description-condition", condition);
    const slotLabels = state.slots.map((slot) => {
      const speaker = session.speakers.find(({ grant }) => grant === slot.grant);
      const outageMs = speaker ? getOutageDuration(session, speaker) : null;
      const name = slot.holder ?? (slot.state === "free" ? "Free" : "Unknown");
      if (slot.sending_file) return [slot.state, name, ", sending a file or repair"];
      return [slot.state, name, outageMs === null ? "" : `, no signal for ${formatDuration(outageMs)}`];
    });
    renderList("#slots", slotLabels, ([className, name, outage]) =>
      createElement("li", { className }, createElement("bdi", {}, name), outage),
    );
  }

  /** Gives a restarted station its description back, which transmits nothing by itself. */
  #updateBackup() {
    const { state, isFirstState, updateTime } = this.#session;
    if (updateTime === this.#backupUpdateTime) return;
    this.#backupUpdateTime = updateTime;
    const text = state.own.description;
    // The same process lacks the description only if a user has discarded it.
    const isRestarted = isFirstState && sessionStorage.getItem(PROCESS_ID_KEY) !== state.process_id;
    const revision = state.own.choices.description_revision;
    const backupRevision = Number(sessionStorage.getItem(REVISION_KEY));
    if (isRestarted && !text && this.#backupText && revision <= backupRevision) {
      sendDescription(this.#backupText);
    } else if (
      text !== this.#backupText ||
      revision !== backupRevision ||
      sessionStorage.getItem(PROCESS_ID_KEY) !== state.process_id
    ) {
      sessionStorage.setItem(REVISION_KEY, String(revision));
      this.#backupText = text;
      sessionStorage.setItem(STORAGE_KEY, text);
      sessionStorage.setItem(PROCESS_ID_KEY, state.process_id);
    }
  }
}
