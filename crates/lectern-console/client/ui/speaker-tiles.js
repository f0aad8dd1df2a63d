/** @file One tile per speaker, with video, name and status. */

import { sendCommand } from "../api.js";
import { PicturePlayer } from "../media/picture-player.js";
import { reconcileMap } from "../reconcile.js";
import { findElement, insertChildAt, setText } from "./dom.js";
import { explainTile } from "./explanations.js";

/** @import { Speaker } from "../session.js" */
/** @import { App } from "../main.js" */

/** A station that only sends a question holds its slot for less than this, and gets no tile. */
const QUESTION_GRANT_MS = 3000;
const SPEAKING_PEAK_LEVEL = 0.04;

class SpeakerTile {
  element = document.importNode(
    findElement("li", HTMLLIElement, findElement("#speaker-template", HTMLTemplateElement).content),
    true,
  );
  #app;
  #canvas = findElement("canvas", HTMLCanvasElement, this.element);
  #preview = findElement("video", HTMLVideoElement, this.element);
  /** @type {MediaStreamTrack | null} */
  #previewTrack = null;
  /** @type {PicturePlayer | null} */
  #player = null;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
  }

  /** Returns the milliseconds since the drawn video frame was captured. */
  getAge() {
    const frame = this.#player?.drawnFrame;
    return frame ? performance.now() - frame.captureTime : null;
  }

  /** @param {Speaker} speaker */
  render(speaker) {
    const { session, audio, stage } = this.#app;
    this.#renderVideo(speaker);
    this.#renderFreshness(speaker);
    this.element.classList.toggle("on-stage", speaker.grant === stage.speaker?.grant);
    this.element.classList.toggle("speaking", (audio.reports.get(speaker.grant)?.peakLevel ?? 0) > SPEAKING_PEAK_LEVEL);
    setText(this.#findPart(".avatar"), [...speaker.name].at(0)?.toUpperCase() ?? "");
    setText(this.#findPart(".name"), speaker.name);
    setText(this.#findPart(".role"), speaker.isOwn ? "You" : speaker.isPresenter ? "Presenter" : "");
    findElement(".muted", SVGElement, this.element).toggleAttribute("hidden", speaker.sources.includes("audio"));
    Object.assign(this.#findPart(".show-screen"), {
      hidden: !speaker.sources.includes("screen") || speaker.grant === stage.speaker?.grant,
      onclick: () => {
        // Tab then reaches the button that switches back, and not one that hands the role over.
        this.element.parentElement?.querySelector(/** @type {"li"} */ (".on-stage"))?.focus();
        stage.pinnedGrant = speaker.grant;
      },
    });
    this.#findPart(".hand-over").classList.toggle("primary", session.presenterCandidates.includes(speaker));
    Object.assign(this.#findPart(".hand-over"), {
      hidden: !session.isPresenting || speaker.isOwn || !speaker.isHeard,
      onclick: () => sendCommand("DELETE", "presenter", { to_slot: speaker.slot }),
    });
  }

  close() {
    this.#player?.close();
    this.element.remove();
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
    const { sources, audio } = this.#app;
    const track = speaker.isOwn ? sources.cameraTrack : null;
    if (track !== this.#previewTrack) this.#preview.srcObject = track && new MediaStream([track]);
    this.#previewTrack = track;
    if (speaker.sources.includes("video") && !track) {
      this.#player ??= new PicturePlayer(speaker.grant, "video", this.#canvas, { getDelay: () => audio.totalDelayMs });
    } else {
      this.#player?.close();
      this.#player = null;
    }
    // Moving a tile in the document pauses its video.
    if (track && this.#preview.paused) this.#preview.play().catch(console.debug);
    this.#preview.hidden = !track;
    this.#canvas.hidden = this.getAge() === null;
  }

  /** @param {Speaker} speaker */
  #renderFreshness(speaker) {
    const { session, audio } = this.#app;
    const age = this.getAge();
    const label = explainTile(session, speaker, age === null ? null : age - audio.totalDelayMs);
    this.element.classList.toggle("frozen", label !== "");
    this.#findPart(".frozen-label").hidden = label === "";
    setText(this.#findPart(".frozen-label"), label);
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
    return this.#tiles.get(grant)?.getAge() ?? null;
  }

  render() {
    const speakers = this.#app.session.rankedSpeakers.filter(
      ({ grant, sources, joinTime }) =>
        this.#tiles.has(grant) || sources.length > 0 || performance.now() - joinTime > QUESTION_GRANT_MS,
    );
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
