/** @file The large screen, or an explanation of why there is none. */

import { PageHistory } from "../deck/page-history.js";
import { findElement, formatDuration, setText, showPlaceholder } from "../dom.js";
import { explainEmptyStage, explainFreeze } from "../explanations.js";
import { PicturePlayer } from "../media/picture-player.js";
import { positionLabels, renderOverlay } from "./overlay.js";
import { ScreenSelection } from "./screen-selection.js";

/**
 * The banner must appear before a picture is two seconds old. The known age can be too low by the
 * time that the next picture spends in the sender's capture and encoder.
 */
const FROZEN_SCREEN_AGE_MS = 1200;
/** A speaker that is unheard for longer than a fade is marked without waiting for that age. */
const FROZEN_SILENCE_MS = 600;
/** The end of an outage can be reported before its first frame arrives on the other socket. */
const BANNER_HOLD_MS = 500;
/** Frames that are captured this often are drawn evenly and with their sound, and all others at once. */
const MAX_FILM_INTERVAL_MS = 70;
/** A film is drawn this much before its sound. Viewers notice a picture that trails far sooner than one that leads. */
const FILM_LEAD_MS = 20;

/** @typedef {{image: HTMLImageElement | HTMLCanvasElement, page: number}} OwnPage */

export class Stage {
  selection = new ScreenSelection();
  /**
   * The player of this tab's clip, which covers every other picture.
   * @type {HTMLVideoElement | undefined}
   */
  clipPlayer;
  #session;
  #audio;
  #screen = findElement("#screen");
  #canvas = findElement("#screen-canvas", HTMLCanvasElement);
  #history = new PageHistory(() => this.#renderPicture());
  /** @type {OwnPage | null} */
  #ownPage = null;
  /**
   * The own clip, the own page or the earlier page that is shown in place of the canvas.
   * @type {HTMLImageElement | HTMLVideoElement | HTMLCanvasElement | null}
   */
  #cover = null;
  /** @type {PicturePlayer | undefined} */
  #player;
  /** The last time at which the drawn picture was known to be on the sender's screen. */
  #confirmedTime = -Infinity;
  /** When a frame was last found frozen, and the capture time of that frame. */
  #lastFreeze = { time: -Infinity, captureTime: NaN };

  /**
   * @param {import("../session.js").Session} session
   * @param {import("../audio/output.js").AudioOutput} audio
   */
  constructor(session, audio) {
    this.#audio = audio;
    this.#session = session;
    new ResizeObserver(positionLabels).observe(this.#screen);
    addEventListener("keydown", (event) => {
      const isControl = /** @type {Element} */ (event.target).closest("button, input, textarea, select, video, dialog");
      if (event.key !== " " || !this.clipPlayer || isControl || event.defaultPrevented) return;
      event.preventDefault();
      if (!event.repeat) this.clipPlayer[this.clipPlayer.paused ? "play" : "pause"]();
    });
  }

  get speaker() {
    return this.selection.speaker;
  }

  /**
   * The scene of the live picture. That of an own page or clip is the one being sent, which needs no echo.
   * @returns {import("./overlay.js").DrawnScene | null}
   */
  get drawnScene() {
    const { grant, screen } = this.#session.state.own;
    if (this.hasOwnPage || this.clipPlayer) return grant && screen ? { grant, scene: screen.scene } : null;
    const frame = this.#player?.drawnFrame;
    return frame && this.speaker ? { grant: this.speaker.grant, scene: frame.scene } : null;
  }

  /** Returns the milliseconds since the drawn picture was last known to be on the sender's screen. */
  getAge() {
    if (!this.#player?.drawnFrame) return null;
    const now = performance.now();
    // After an outage, a reference chain arrives in a burst, and `screen_age_ms` confirms only its last frame.
    const isRecovering = now - this.#lastFreeze.time < BANNER_HOLD_MS;
    const confirmedTime = Math.min(this.#confirmedTime, isRecovering ? this.#player.getNextCaptureTime() : Infinity);
    return now - Math.max(this.#player.drawnFrame.captureTime, confirmedTime);
  }

  /** @param {OwnPage | null} ownPage Stands for this station's screen, whether or not its echo arrives. */
  setOwnPage(ownPage) {
    const isChanged = ownPage?.image !== this.#ownPage?.image;
    this.#ownPage = ownPage;
    if (isChanged) this.render();
  }

  /** Whether the station's own page is shown in place of its echo. */
  get hasOwnPage() {
    return this.#visibleOwnPage !== null;
  }

  get #visibleOwnPage() {
    return !this.clipPlayer && (!this.speaker || this.speaker.isOwn) ? this.#ownPage : null;
  }

  render() {
    const session = this.#session;
    this.#selectSpeaker();
    const { speaker } = this;
    const reportedAge = speaker && session.state.link.slots[speaker.slot].screen_age_ms;
    if (speaker && session.state.slots[speaker.slot].screen_stalled) {
      this.#confirmedTime = -Infinity;
    } else if (typeof reportedAge === "number" && speaker?.isHeard && this.#player) {
      this.#confirmedTime = Math.min(session.updateTime, performance.now() - this.#player.getLag()) - reportedAge;
    }
    // The caption and the earlier slides of a covered screen would pass for those of the clip.
    const shownSpeaker = this.clipPlayer && !speaker?.isOwn ? undefined : speaker;
    const { awaitedSpeaker } = this.selection;
    this.#history.render(session.state, shownSpeaker);
    const hasScreen = speaker || awaitedSpeaker || this.clipPlayer || this.#visibleOwnPage;
    findElement("#main").dataset.layout = hasScreen ? "screen" : session.speakers.length > 0 ? "speakers" : "empty";
    const [title, text] = awaitedSpeaker
      ? [`The screen of ${awaitedSpeaker.name} has stopped`, ""]
      : explainEmptyStage(session, speaker);
    showPlaceholder(title, text);
    findElement("#stage-caption").hidden = !shownSpeaker;
    setText("#stage-speaker", speaker?.name ?? "");
    setText("#stage-role", speaker?.isOwn ? "(you)" : speaker?.isPresenter ? "" : "(not the presenter)");
    this.#renderPicture();
  }

  #selectSpeaker() {
    const previousGrant = this.speaker?.grant;
    this.selection.update(this.#session);
    const { speaker } = this;
    if (speaker?.grant !== previousGrant) {
      this.#player?.close();
      this.#player =
        speaker &&
        new PicturePlayer(speaker.grant, "screen", this.#canvas, {
          getDelay: (interval) => (interval < MAX_FILM_INTERVAL_MS ? this.#audio.totalDelayMs - FILM_LEAD_MS : 0),
          onDraw: () => this.#renderPicture(),
        });
      this.#confirmedTime = -Infinity;
    }
  }

  /** Returns the milliseconds since the speaker's last media packet that this page knows of. */
  #getSilence() {
    const { state, updateTime } = this.#session;
    const silences = this.speaker ? state.link.slots[this.speaker.slot].source_silence_ms : [];
    return Math.min(...silences.map((silence) => silence ?? Infinity)) + performance.now() - updateTime;
  }

  #renderPicture() {
    const age = this.getAge();
    // The station of a stopped source may still refine its last picture, in frames with new capture times.
    const isStalled = this.speaker && this.#session.state.slots[this.speaker.slot].screen_stalled;
    const isStale =
      age !== null &&
      (isStalled || age > FROZEN_SCREEN_AGE_MS || Math.min(age, this.#getSilence()) > FROZEN_SILENCE_MS);
    const captureTime = this.#player?.drawnFrame?.captureTime ?? NaN;
    if (isStale) this.#lastFreeze = { time: performance.now(), captureTime };
    const cover = this.#renderCover();
    const isFrozen =
      !cover &&
      this.#lastFreeze.captureTime === captureTime &&
      performance.now() - this.#lastFreeze.time < BANNER_HOLD_MS;
    this.#screen.hidden = age === null && !cover;
    this.#screen.classList.toggle("frozen", isFrozen);
    this.#screen.style.setProperty("--aspect-ratio", String(getAspectRatio(cover ?? this.#canvas)));
    findElement("#placeholder").hidden = !this.#screen.hidden;
    findElement("#frozen-banner").hidden = !isFrozen;
    if (isFrozen && this.speaker) {
      setText(
        "#frozen-banner",
        `Not live. This picture is ${formatDuration(age)} old: ${explainFreeze(this.#session, this.speaker)}.`,
      );
    }
    renderOverlay(this.#session.state, this.isCoverDifferent() ? null : this.drawnScene);
  }

  #renderCover() {
    const cover = this.clipPlayer ?? this.#visibleOwnPage?.image ?? this.#history.canvas;
    if (cover !== this.#cover) {
      if (this.#cover?.parentNode === this.#screen) this.#cover.remove();
      if (cover) this.#canvas.after(cover);
      this.#cover = cover;
    }
    return cover;
  }

  /** Returns whether the cover shows another page than `drawnScene`, to which the pointer and the focus refer. */
  isCoverDifferent() {
    const ownPage = this.#visibleOwnPage;
    if (ownPage) return ownPage.page !== this.#session.state.own.screen?.page;
    return this.#cover instanceof HTMLCanvasElement;
  }
}

/** @param {HTMLImageElement | HTMLVideoElement | HTMLCanvasElement} picture */
function getAspectRatio(picture) {
  if (picture instanceof HTMLImageElement) return picture.naturalWidth / picture.naturalHeight;
  if (picture instanceof HTMLVideoElement) return picture.videoWidth / picture.videoHeight;
  return picture.width / picture.height;
}
