/** @file The one camera that a student receives, and the buttons that choose its speaker. */

import { createElement, findElement, insertChildAt, setText } from "../dom.js";
import { reconcileMap } from "../reconcile.js";
import { CameraPicture } from "../speakers/camera-picture.js";
import { createMuteButton, renderMuteButton } from "../speakers/mute-button.js";

/** @import { AudioOutput } from "../audio/output.js" */
/** @import { Session } from "../session.js" */
/** @import { Stage } from "../stage/stage.js" */

export class CameraView {
  #session;
  #audio;
  #stage;
  #picture;
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  /**
   * The speaker that the student chose in place of the presenter.
   * @type {string | null}
   */
  #pinnedGrant = null;

  /**
   * @param {Session} session
   * @param {AudioOutput} audio
   * @param {Stage} stage
   */
  constructor(session, audio, stage) {
    this.#session = session;
    this.#audio = audio;
    this.#stage = stage;
    this.#picture = new CameraPicture(findElement("#camera"), session, audio);
  }

  render() {
    const speakers = this.#session.rankedSpeakers.filter(({ sources }) => sources.length > 0);
    const shown =
      speakers.find(({ grant }) => grant === this.#pinnedGrant) ??
      speakers.find(({ sources }) => sources.includes("video")) ??
      speakers.at(0);
    this.#picture.render(shown);
    const grants = speakers.map(({ grant }) => grant);
    reconcileMap(
      this.#rows,
      grants,
      (grant) =>
        createElement(
          "span",
          {},
          createElement("button", { dir: "auto", onclick: () => this.#pinSpeaker(grant) }),
          createMuteButton(),
        ),
      (row) => row.remove(),
    );
    for (const [index, speaker] of speakers.entries()) {
      const row = /** @type {HTMLElement} */ (this.#rows.get(speaker.grant));
      const [button, muteButton] = row.querySelectorAll("button");
      insertChildAt(findElement("#speaker-buttons"), row, index);
      renderMuteButton(muteButton, speaker, this.#audio);
      muteButton.hidden ||= this.#audio.isMuted;
      setText(button, speaker.name);
      button.ariaPressed = String(speaker === shown);
      button.classList.toggle("speaking", this.#audio.isSpeaking(speaker.grant));
    }
  }

  /** @param {string} grant */
  #pinSpeaker(grant) {
    this.#pinnedGrant = this.#stage.selection.pinnedGrant = grant;
  }
}
