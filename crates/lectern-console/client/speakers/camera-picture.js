/** @file A speaker's camera or initial, marked whenever it is not live. */

import { findElement, setText } from "../dom.js";
import { explainTile } from "../explanations.js";
import { PicturePlayer } from "../media/picture-player.js";

/** @import { Session, Speaker } from "../session.js" */

export class CameraPicture {
  #element;
  #session;
  #audio;
  #canvas;
  /** @type {{grant: string, player: PicturePlayer} | null} */
  #stream = null;

  /**
   * @param {HTMLElement} element Contains a canvas, an `.avatar` and a `.frozen-label`.
   * @param {Session} session
   * @param {import("../audio/output.js").AudioOutput} audio
   */
  constructor(element, session, audio) {
    this.#element = element;
    this.#session = session;
    this.#audio = audio;
    this.#canvas = findElement("canvas", HTMLCanvasElement, element);
  }

  /** Returns the milliseconds since the drawn video frame was captured. */
  getAge() {
    const frame = this.#stream?.player.drawnFrame;
    return frame ? performance.now() - frame.captureTime : null;
  }

  /**
   * @param {Speaker | undefined} speaker
   * @param {boolean} isReceived Whether to receive the speaker's video.
   */
  render(speaker, isReceived = true) {
    const grant = isReceived && speaker?.sources.includes("video") ? speaker.grant : undefined;
    if (grant !== this.#stream?.grant) this.close();
    const getDelay = () => this.#audio.totalDelayMs;
    if (grant) this.#stream ??= { grant, player: new PicturePlayer(grant, "video", this.#canvas, { getDelay }) };
    const age = this.getAge();
    const warning = speaker ? explainTile(this.#session, speaker, age === null ? null : age - getDelay()) : "";
    const label = findElement(".frozen-label", HTMLElement, this.#element);
    setText(label, warning);
    label.hidden = warning === "";
    this.#canvas.hidden = age === null;
    this.#element.classList.toggle("frozen", warning !== "");
    setText(findElement(".avatar", HTMLElement, this.#element), [...(speaker?.name ?? "")].at(0)?.toUpperCase() ?? "");
  }

  close() {
    this.#stream?.player.close();
    this.#stream = null;
  }
}
