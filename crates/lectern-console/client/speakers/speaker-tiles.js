/** @file One tile per speaker, with video, name and status. */

import { sendCommand } from "../api.js";
import { findElement, insertChildAt, setText } from "../dom.js";
import { explainCountdown, isCountdownOpen } from "../explanations.js";
import { showNotice } from "../notices.js";
import { reconcileMap } from "../reconcile.js";
import { CameraPicture } from "./camera-picture.js";
import { createMuteButton, renderMuteButton } from "./mute-button.js";

/** @import { Speaker } from "../session.js" */
/** @import { App } from "../main.js" */

class SpeakerTile {
  element = document.importNode(
    findElement("li", HTMLLIElement, findElement("#speaker-template", HTMLTemplateElement).content),
    true,
  );
  #app;
  picture;
  /** It comes last, so that Tab reaches Show screen first. */
  #muteButton = this.element.appendChild(createMuteButton());
  #preview = findElement("video", HTMLVideoElement, this.element);
  /** @type {MediaStreamTrack | null} */
  #previewTrack = null;
  #isHandingOver = false;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    this.picture = new CameraPicture(this.element, app.session, app.audio);
  }

  /** @param {Speaker} speaker */
  render(speaker) {
    const { audio, stage } = this.#app;
    this.#renderVideo(speaker);
    this.element.classList.toggle("on-stage", speaker.grant === stage.speaker?.grant);
    this.element.classList.toggle("speaking", audio.isSpeaking(speaker.grant));
    setText(this.#findPart(".name"), speaker.name);
    setText(this.#findPart(".role"), speaker.isOwn ? "You" : speaker.isPresenter ? "Presenter" : "");
    findElement(".muted", SVGElement, this.element).toggleAttribute("hidden", speaker.sources.includes("audio"));
    Object.assign(this.#findPart(".show-screen"), {
      hidden: !speaker.sources.includes("screen") || speaker.grant === stage.speaker?.grant,
      onclick: () => {
        // Tab then reaches the button that switches back, and not one that hands the role over.
        this.element.parentElement?.querySelector(/** @type {"li"} */ (".on-stage"))?.focus();
        stage.selection.pinnedGrant = speaker.grant;
      },
    });
    this.#renderHandOver(speaker);
    renderMuteButton(this.#muteButton, speaker, audio);
    this.#renderRequests(speaker);
  }

  close() {
    this.picture.close();
    this.element.remove();
  }

  /** @param {Speaker} speaker */
  #renderHandOver(speaker) {
    const [{ session }, button] = [this.#app, this.#findPart(".hand-over")];
    const handOver = session.state.own.hand_over;
    const status = handOver?.grant === speaker.grant ? handOver.status : null;
    if (this.#isHandingOver && status === "refused" && session.isPresenting) {
      showNotice(`${speaker.name} did not answer, so you are still the presenter. Try again.`);
    }
    this.#isHandingOver = status === "pending";
    setText(button, this.#isHandingOver ? "Handing over…" : "Make presenter");
    button.classList.toggle("primary", session.presenterCandidates.includes(speaker));
    Object.assign(button, {
      hidden: !session.isPresenting || speaker.isOwn || !speaker.isHeard,
      onclick: () => sendCommand("DELETE", "presenter", { to_slot: speaker.slot }),
    });
  }

  /**
   * Shows the presenter's buttons for asking this speaker to mute or release, and the response.
   * @param {Speaker} speaker
   */
  #renderRequests({ slot, sources, isOwn, isHeard }) {
    const { state, isPresenting } = this.#app.session;
    const { countdown } = state.slots[slot];
    const canAsk = isPresenting && !isOwn && isHeard;
    const status = canAsk && countdown ? explainCountdown(countdown) : "";
    setText(this.#findPart(".request-status"), status);
    this.#findPart(".request-status").hidden = status === "";
    this.#findPart(".requests").hidden = !canAsk;
    const isAsked = isCountdownOpen(countdown) && countdown?.cause === "presenter";
    this.#findPart(".requests span").hidden = isAsked;
    for (const action of ["mute", "release"]) {
      Object.assign(this.#findPart(`.ask-${action}`), {
        hidden: isAsked || (action === "mute" && !sources.includes("audio")),
        onclick: () => sendCommand("PUT", `slots/${slot}/request`, { action }),
      });
    }
    Object.assign(this.#findPart(".cancel-request"), {
      hidden: !isAsked,
      onclick: () => sendCommand("DELETE", `slots/${slot}/request`),
    });
  }

  /** @param {string} selector */
  #findPart(selector) {
    return findElement(selector, HTMLElement, this.element);
  }

  /**
   * Shows this tab's own camera directly, because its echo lags by the channel delay.
   * @param {Speaker} speaker
   */
  #renderVideo(speaker) {
    const { sources } = this.#app;
    const track = speaker.isOwn ? sources.cameraTrack : null;
    if (track !== this.#previewTrack) this.#preview.srcObject = track && new MediaStream([track]);
    this.#previewTrack = track;
    this.picture.render(speaker, !track);
    // Moving a tile in the document pauses its video.
    if (track && this.#preview.paused) this.#preview.play().catch(console.debug);
    this.#preview.hidden = !track;
  }
}

export class SpeakerTiles {
  #app;
  /** @type {Map<string, SpeakerTile>} */
  #tiles = new Map();

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
  }

  /** @param {string} grant */
  getVideoAge(grant) {
    return this.#tiles.get(grant)?.picture.getAge() ?? null;
  }

  render() {
    const speakers = this.#app.session.rankedSpeakers.filter(({ hasTile }) => hasTile);
    const list = findElement("#speakers");
    const createTile = () => new SpeakerTile(this.#app);
    const grants = speakers.map(({ grant }) => grant);
    reconcileMap(this.#tiles, grants, createTile, (tile) => tile.close());
    for (const [index, speaker] of speakers.entries()) {
      const tile = /** @type {SpeakerTile} */ (this.#tiles.get(speaker.grant));
      insertChildAt(list, tile.element, index);
      tile.render(speaker);
    }
    list.dataset.count = String(speakers.length);
  }
}
