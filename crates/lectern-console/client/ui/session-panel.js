/** @file The session description and the slot table. */

import { sendCommand } from "../api.js";
import { createElement, findElement, renderList, setText } from "./dom.js";

export class SessionPanel {
  #session;
  #dialog = findElement("#description-dialog", HTMLDialogElement);
  #input = findElement("#description-text", HTMLTextAreaElement);
  /** The last description that this page saved. It is not announced until the station is on air. */
  #savedText = "";

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#edit-description").onclick = () => {
      this.#input.value ||= session.speakers.find(({ isOwn }) => isOwn)?.description || session.description;
      setText("#description-error", "");
      this.#dialog.showModal();
    };
    findElement("#save-description").onclick = (event) => {
      event.preventDefault();
      this.#saveDescription().catch((error) => setText("#description-error", error.message));
    };
  }

  render() {
    const { description, state } = this.#session;
    const placeholder = this.#savedText
      ? `To be announced when you are on air:\n${this.#savedText}`
      : "No description has been announced.";
    findElement("#edit-description").hidden = !state.own.can_transmit;
    setText("#description", description || placeholder);
    const slotLabels = state.slots.map((slot) => [
      slot.state,
      slot.holder ?? (slot.state === "free" ? "Free" : "Unknown"),
    ]);
    renderList("#slots", slotLabels, ([className, label]) =>
      createElement("li", { className }, createElement("bdi", {}, label)),
    );
  }

  async #saveDescription() {
    const text = this.#input.value.trim();
    await sendCommand("PUT", "description", { text });
    this.#savedText = text;
    this.#dialog.close();
  }
}
