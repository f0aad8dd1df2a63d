/** @file Plays the video of a past seminar, with its chapters and outages along a timeline. */

import { sendLongCommand } from "../api.js";
import { createElement, findElement, setText } from "../dom.js";
import { formatLength, formatPosition } from "../files/format.js";

/** @param {Outage} outage */
function describeOutage({ speaker, duration_ms }) {
  return `${formatLength(duration_ms)} ${speaker === null ? "" : `of ${speaker} `}lost`;
}

export class VideoPlayer {
  #dialog = findElement("#player-dialog", HTMLDialogElement);
  #video = findElement("#player-video", HTMLVideoElement);
  #position = findElement("#player-position", HTMLInputElement);
  #chapterSelect = findElement("#player-chapter", HTMLSelectElement);
  /** @type {Chapter[]} */
  #chapters = [];

  /** @param {import("../audio/output.js").AudioOutput} liveAudio Is silent while a recording plays. */
  constructor(liveAudio) {
    const video = this.#video;
    video.onplay = video.onpause = video.onemptied = () => (liveAudio.isSuppressed = !video.paused);
    video.ontimeupdate = () => this.#renderPosition();
    video.onerror = () =>
      setText("#player-error", "The video cannot be played here. If it is still listed, download it for VLC.");
    this.#position.oninput = () => this.#seekTo(1000 * this.#position.valueAsNumber);
    this.#chapterSelect.onchange = () => this.#seekToChapter(0);
    findElement("#previous-chapter").onclick = () => this.#seekToChapter(-1);
    findElement("#next-chapter").onclick = () => this.#seekToChapter(1);
    this.#dialog.onclose = () => {
      video.removeAttribute("src");
      video.load();
    };
  }

  /**
   * @param {string} id The ID of a seminar.
   * @param {string} title
   */
  async open(id, title) {
    const { video, outages = [] } = /** @type {RecordedSeminar} */ (await sendLongCommand("GET", `recordings/${id}`));
    const { url, duration_ms: durationMs = 1, chapters = [], warnings = [] } = video;
    if (!url) throw new Error("The seminar has changed, so its video must be made again.");
    this.#chapters = chapters;
    setText("#player-title", title);
    setText("#player-error", warnings.length > 0 ? `The recording is damaged: ${warnings.join("; ")}.` : "");
    this.#position.max = String(Math.ceil(durationMs / 1000));
    const options = chapters.map(({ title, start_ms }) => new Option(`${title} · ${formatPosition(start_ms)}`));
    this.#chapterSelect.replaceChildren(...options);
    findElement("#player-chapters").hidden = chapters.length === 0;
    this.#renderMarks(outages, 1000 * Number(this.#position.max));
    this.#video.src = url;
    this.#renderPosition();
    this.#dialog.showModal();
  }

  /**
   * @param {Outage[]} outages
   * @param {number} durationMs The length of the timeline.
   */
  #renderMarks(outages, durationMs) {
    const createMark = (/** @type {string} */ className, /** @type {number} */ startMs, endMs = startMs) => {
      const mark = createElement("i", { className });
      mark.style.left = `${(100 * startMs) / durationMs}%`;
      mark.style.width = `${(100 * (endMs - startMs)) / durationMs}%`;
      return mark;
    };
    findElement("#player-marks").replaceChildren(
      ...this.#chapters.map(({ start_ms }) => createMark("chapter", start_ms)),
      ...outages.map(({ speaker, video_start_ms, video_end_ms }) =>
        createMark(speaker === null ? "outage" : "outage partial", video_start_ms, video_end_ms),
      ),
    );
    const buttons = outages.map((outage) => {
      const label = `${formatPosition(outage.video_start_ms)} · ${describeOutage(outage)}`;
      const className = outage.speaker === null ? "outage" : "outage partial";
      return createElement("button", { className, onclick: () => this.#seekTo(outage.video_start_ms) }, label);
    });
    findElement("#player-outages").replaceChildren(...buttons);
  }

  #renderPosition() {
    const positionMs = Math.round(1000 * this.#video.currentTime);
    this.#position.valueAsNumber = positionMs / 1000;
    this.#position.ariaValueText = formatPosition(positionMs);
    const index = this.#chapters.findLastIndex(({ start_ms }) => start_ms <= positionMs);
    // An assignment would move the highlight of an open list.
    if (this.#chapterSelect.selectedIndex !== index) this.#chapterSelect.selectedIndex = index;
  }

  /** @param {number} offset From the selected chapter. */
  #seekToChapter(offset) {
    const chapter = this.#chapters[Math.max(this.#chapterSelect.selectedIndex + offset, 0)];
    if (chapter) this.#seekTo(chapter.start_ms);
  }

  /** @param {number} positionMs */
  #seekTo(positionMs) {
    this.#video.currentTime = positionMs / 1000;
    this.#renderPosition();
  }
}
