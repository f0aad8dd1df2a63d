/** @file What this station keeps during an outage of its uplink, and the repair that it sends after its turn. */

import { sendCommand } from "../api.js";
import { findElement, setText } from "../dom.js";

export class RepairPrompts {
  #session;
  #isRepairHidden = false;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#deliver-kept").onclick = () => sendCommand("PUT", "lesson/kept");
    findElement("#discard-kept").onclick = () => sendCommand("DELETE", "lesson/kept");
    findElement("#stop-repair").onclick = () => sendCommand("DELETE", "lesson/repair");
    findElement("#hide-repair").onclick = () => {
      this.#isRepairHidden = true;
      this.render();
    };
  }

  render() {
    const { state, isConnected, isFloorRequested } = this.#session;
    const { is_keeping: isKeeping, needs_confirmation: needsConfirmation, ...repair } = state.lesson.repair;
    findElement("#kept-lesson").hidden = !isConnected || !(isKeeping || needsConfirmation);
    findElement("#deliver-kept").hidden = isKeeping;
    setText("#kept-lesson h2", isKeeping ? "Your link is out" : "Deliver what you said while your link was out?");
    setText(
      "#kept-lesson span",
      isKeeping
        ? "This station keeps what you say and show, and delivers it to the other campuses' recordings when the link returns."
        : "The presenter may have asked you to mute or to leave during that time, so it has not been delivered.",
    );
    setText("#discard-kept", isKeeping ? "Discard what is kept so far" : "Discard");

    const isFinishing = repair.is_pending && !repair.is_repairer && !isFloorRequested && !isKeeping;
    this.#isRepairHidden &&= isFinishing;
    findElement("#owed-repair").hidden = !isConnected || !isFinishing || this.#isRepairHidden;
    const minuteCount = Math.max(1, Math.ceil((repair.owed_s ?? 0) / 60));
    setText(
      "#owed-repair span",
      `You are off air. For up to ${minuteCount} min, this station sends the lesson to campuses that missed part of it. Leave it on.`,
    );
  }
}
