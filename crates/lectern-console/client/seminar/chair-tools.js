/** @file The reserved slot, the end of the seminar, and what the presenter is told about its requests. */

import { sendCommand } from "../api.js";
import { findElement, setPressed, setText } from "../dom.js";
import { showNotice } from "../notices.js";

export class ChairTools {
  #session;
  /**
   * The countdown and status of each slot at the last render.
   * @type {string[]}
   */
  #countdownKeys = [];

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#reserve-slot").onclick = () =>
      sendCommand(session.state.slot_reserved ? "DELETE" : "PUT", "reserved-slot");
    findElement("#end-seminar").onclick = () => findElement("#end-dialog", HTMLDialogElement).showModal();
    findElement("#confirm-end").onclick = () => sendCommand("PUT", "seminar/end");
    findElement("#start-seminar").onclick = () => sendCommand("DELETE", "seminar/end");
  }

  render() {
    const { state, speakers, isPresenting, isConnected } = this.#session;
    findElement("#reserve-slot").hidden = !isPresenting;
    setPressed("#reserve-slot", state.slot_reserved);
    findElement("#end-seminar").hidden = !isPresenting || state.seminar_ended;
    findElement("#start-seminar").hidden = !isPresenting;
    // Without a speaker the stage itself says so.
    findElement("#seminar-ended").hidden = !state.seminar_ended || !speakers.some(({ hasTile }) => hasTile);
    setText("#still-on-air", isPresenting ? "You are on air until you release the floor." : "");
    // A station that only sends a question holds the fourth slot too briefly to count.
    const speakerCount = speakers.filter(({ hasTile, isHeard }) => hasTile && isHeard).length;
    findElement("#questions-wait").hidden = !isConnected || speakerCount < state.slots.length;
    this.#announceOutcomes();
  }

  #announceOutcomes() {
    const { state, isPresenting } = this.#session;
    const keys = state.slots.map(({ countdown }) => `${countdown?.id} ${countdown?.status}`);
    for (const [index, { countdown, holder, grant }] of state.slots.entries()) {
      if (!isPresenting || !countdown || grant === state.own.grant || keys[index] === this.#countdownKeys[index])
        continue;
      const action = countdown.action === "mute" ? "mute" : "release the floor";
      if (countdown.status === "declined") showNotice(`${holder} declined to ${action}.`, "info");
      if (countdown.status === "no_console") {
        const reason = countdown.cause === "idle" ? "sends nothing, but has" : "has";
        showNotice(`${holder} ${reason} no console open to show the countdown, so it will not ${action}.`, "info");
      }
    }
    this.#countdownKeys = keys;
  }
}
