/**
 * @file Switches this station's sources on and off.
 *
 * Each command adds or removes the one source that the user switched, so that no tab can undo a mute.
 */

import { CLIENT_ID, RefusalError, sendCommand } from "../api.js";
import { uploadDeck } from "../deck/deck.js";
import { showNotice } from "../notices.js";
import { Capture } from "./capture.js";
import { openClip } from "./clip.js";
import { closeInput, getSelectedDevice, openInput, SOURCE_NAMES, STATION_INPUT } from "./devices.js";
import { getSelection, saveSelection, selectDeck } from "./selection.js";

/** @type {MediaKind[]} */
export const MEDIA_KINDS = ["audio", "video", "screen"];
const HTTP_CONFLICT = 409;
/** The presenter may still see motion this long after it has ended. */
const MOTION_ECHO_MS = 1000;

export class Sources {
  /** Whether this tab is an owner of the floor request, which the state may not show yet. */
  isFloorExpected = false;
  #session;
  /** @type {Map<MediaKind, Capture>} */
  #captures = new Map();
  /**
   * Identifies the unfinished start of each source. A later start or a stop cancels it.
   * @type {Map<MediaKind, symbol>}
   */
  #starts = new Map();
  /** Resolves when the station has withdrawn every closed capture. */
  #withdrawals = Promise.resolve();
  #previousMedia;
  /**
   * When each capture reconnected, until a later state shows whether the floor request lacks it.
   * @type {Map<MediaKind, number>}
   */
  #reconnectionTimes = new Map();
  /** Whether the shared screen interrupted the deck, which then returns when the sharing ends. */
  #isDeckInterrupted = false;
  /**
   * The player of the captured screen, if that is a video file.
   * @type {HTMLVideoElement | undefined}
   */
  #clipPlayer;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    this.#previousMedia = session.state.own.requested_media;
  }

  /** @param {MediaKind} kind */
  isEnabled(kind) {
    const media = this.#session.state.own.requested_media;
    return this.isStarting(kind) || (media ?? this.listReadyMedia()).includes(kind);
  }

  /** @param {MediaKind} kind */
  isStarting(kind) {
    return this.#starts.has(kind);
  }

  /** The kinds that this tab captures or is starting. */
  get capturedKinds() {
    return MEDIA_KINDS.filter((kind) => this.#captures.has(kind) || this.isStarting(kind));
  }

  /** @returns {"station" | "slides" | "display" | "clip" | null} */
  get screenMode() {
    if (!this.isEnabled("screen")) return null;
    if (this.#captures.has("screen")) return this.#clipPlayer ? "clip" : "display";
    if (this.#session.state.deck?.is_uploaded) return this.isDeckShown ? "slides" : null;
    return this.isStarting("screen") ? null : "station";
  }

  /** Whether the station's deck is its screen, now or with the next floor request. */
  get isDeckShown() {
    const { deck, own } = this.#session.state;
    const isScreen = (own.requested_media ?? this.listReadyMedia()).includes("screen");
    return isScreen && deck !== null && !deck.is_replaced_by_capture;
  }

  /** Whether this tab captures a screen or a clip. */
  get isSharing() {
    return this.#captures.has("screen");
  }

  /** Whether the deck returns when the sharing ends. */
  get isDeckInterrupted() {
    return this.isSharing && this.#isDeckInterrupted;
  }

  get clipPlayer() {
    return this.isSharing ? this.#clipPlayer : undefined;
  }

  /** Whether the station is connected to every source that this tab supplies. */
  get areCapturesOpen() {
    return this.capturedKinds.every((kind) => this.#captures.get(kind)?.isOpen);
  }

  /**
   * Returns a value that changes with the picture on this station's screen, but not with its grant.
   * @param {number | null | undefined} page The deck's page.
   */
  identifyPicture(page) {
    const capture = this.#captures.get("screen");
    if (capture) return `capture ${capture.changeTime}`;
    // Only the station knows whether its screen input has changed.
    return page ? `page ${page}` : `input ${this.#session.state.process_id}`;
  }

  get isScreenMoving() {
    return performance.now() - (this.#captures.get("screen")?.motionTime ?? -Infinity) < MOTION_ECHO_MS;
  }

  get cameraTrack() {
    return this.#captures.get("video")?.track ?? null;
  }

  /**
   * Returns the sources of a new floor request. A capture counts only once it is open, or the
   * station would send its configured input instead.
   */
  listReadyMedia() {
    const { own, deck } = this.#session.state;
    return MEDIA_KINDS.filter((kind) => {
      if (getSelection(kind) === "off") return false;
      // Slides that an earlier lecturer left on the station do not go on air with a question.
      if (kind === "screen" && deck?.is_uploaded && !this.#captures.has(kind)) return getSelection(kind) === "deck";
      const isStationInput = getSelection(kind) === "station" && getSelectedDevice(kind, own) === STATION_INPUT;
      return this.#captures.get(kind)?.isOpen ?? isStationInput;
    });
  }

  /** Follows the changes that other tabs and clients make. */
  update() {
    this.#captures.get("video")?.setVideoRate(this.#session.state.own.media_rates.video_kbps);
    const media = this.#session.state.own.requested_media;
    // After a reconnection, a missing capture was withdrawn by the station, and adds itself again.
    const previousMedia = this.#session.isFirstState ? media : this.#previousMedia;
    this.#previousMedia = media;
    for (const kind of MEDIA_KINDS) {
      if (!media) {
        if (getSelection(kind) === "off") this.#closeCapture(kind);
      } else if (media.includes(kind) && !previousMedia?.includes(kind)) {
        if (getSelection(kind) === "off") saveSelection(kind, this.#captures.has(kind) ? "browser" : "station");
      } else if (!media.includes(kind) && previousMedia?.includes(kind)) {
        this.#followRemoval(kind).catch(console.debug);
      }
    }
    if (media) this.#addReconnectedCaptures(media);
  }

  /** @param {MediaKind[]} media The sources of the floor request. */
  #addReconnectedCaptures(media) {
    for (const [kind, time] of this.#reconnectionTimes) {
      if (time > this.#session.updateTime) continue;
      this.#reconnectionTimes.delete(kind);
      const isSelected = this.#captures.get(kind)?.isOpen && getSelection(kind) !== "off";
      if (this.isFloorExpected && isSelected && !media.includes(kind)) this.sendChange({ add: [kind] });
    }
  }

  /**
   * Switches a source on, or changes its device.
   * @param {MediaKind} kind
   * @param {string} deviceId
   */
  enable(kind, deviceId = getSelectedDevice(kind, this.#session.state.own)) {
    return this.#startSource(kind, async (isCancelled) => {
      if (deviceId === STATION_INPUT) {
        saveSelection(kind, "station");
        // The deck closes first, or it would be on air after the capture.
        if (kind === "screen") await sendCommand("DELETE", "deck");
        if (!isCancelled()) this.#closeCapture(kind, true);
        await this.#withdrawals;
        return true;
      }
      return this.#sendInput(kind, await openInput(kind, deviceId), isCancelled());
    });
  }

  /** @param {File} file A video that becomes the screen, with its sound. */
  playClip(file) {
    return this.#startSource("screen", async (isCancelled) =>
      this.#sendInput("screen", await openClip(file), isCancelled()),
    );
  }

  /**
   * Returns whether `input` became the source of `kind`.
   * @param {MediaKind} kind
   * @param {import("./devices.js").Input | null} input
   * @param {boolean} isCancelled
   */
  #sendInput(kind, input, isCancelled) {
    if (!input || isCancelled) {
      if (input) closeInput(input);
      return false;
    }
    if (kind === "screen") {
      this.#clipPlayer = input.player;
      if (!this.#captures.has(kind)) this.#isDeckInterrupted = this.isDeckShown && this.#session.isFloorRequested;
    }
    input.track.onended = () => (kind === "screen" ? this.stopSharing() : this.disable(kind));
    this.#openCapture(kind).sendInput(input);
    return true;
  }

  /** @param {MediaKind} kind */
  disable(kind) {
    saveSelection(kind, "off");
    this.#starts.delete(kind);
    this.#closeCapture(kind);
    return this.sendChange({ remove: [kind] });
  }

  /** @param {MediaKind} kind */
  toggle(kind) {
    return this.isEnabled(kind) ? this.disable(kind) : this.enable(kind);
  }

  /** Stops this computer's devices, which does not count as muting them. */
  closeCaptures() {
    this.#starts.clear();
    if (getSelection("screen") === "deck") saveSelection("screen", "browser");
    for (const kind of MEDIA_KINDS) this.#closeCapture(kind);
  }

  /** Ends the sharing of a screen, and returns to the slides that it interrupted. */
  stopSharing() {
    return this.isDeckInterrupted && this.#session.state.deck ? this.showDeck() : this.disable("screen");
  }

  /**
   * Makes the station's deck the screen. A failed upload changes nothing.
   * @param {File[]} [files] They replace the deck.
   */
  showDeck(files) {
    return this.#startSource("screen", async (isCancelled) => {
      const deck = files && (await uploadDeck(files));
      // The floor request that follows needs the deck, which the pushed state may not have yet.
      if (deck && deck.id !== this.#session.state.deck?.id) this.#session.state.deck = deck;
      if (isCancelled()) return false;
      selectDeck(this.#session.state.deck);
      this.#closeCapture("screen", true);
      await this.#withdrawals;
      return true;
    });
  }

  /**
   * Returns whether the source started.
   * @param {MediaKind} kind
   * @param {(isCancelled: () => boolean) => Promise<boolean>} startInput Resolves to false if there is no input.
   */
  async #startSource(kind, startInput) {
    const start = Symbol(kind);
    const isCancelled = () => this.#starts.get(kind) !== start;
    this.#starts.set(kind, start);
    try {
      if (!(await startInput(isCancelled))) return false;
      await this.#captures.get(kind)?.firstOpen;
      if (!isCancelled()) await this.sendChange({ add: [kind] });
      return !isCancelled();
    } finally {
      if (!isCancelled()) this.#starts.delete(kind);
    }
  }

  /**
   * Switches off a source that has left the floor request.
   * @param {MediaKind} kind
   */
  async #followRemoval(kind) {
    if (this.isStarting(kind)) return;
    // The pushed state can be older than this tab's last command.
    const { requested_media: media } = /** @type {OwnStatus} */ (await sendCommand("GET", "floor"));
    if (!media || media.includes(kind) || this.isStarting(kind)) return;
    if (this.#captures.has(kind)) showNotice(`Another tab or client switched the ${SOURCE_NAMES[kind]} off.`, "info");
    saveSelection(kind, "off");
    this.#closeCapture(kind);
  }

  /**
   * Changes the sources of the floor request, and returns whether there is one. A tab that
   * adds a source becomes an owner of the request, so that closing another tab does not end it.
   * @param {{add?: MediaKind[], remove?: MediaKind[]}} change
   */
  async sendChange(change) {
    if (!this.isFloorExpected && !this.#session.isFloorRequested) return false;
    const wasFloorExpected = this.isFloorExpected;
    try {
      await sendCommand("PATCH", change.add ? `floor?client_id=${CLIENT_ID}` : "floor", change);
      if (change.add && !wasFloorExpected) this.isFloorExpected = true;
      return true;
    } catch (error) {
      if (!(error instanceof RefusalError && error.status === HTTP_CONFLICT)) throw error;
      return false;
    }
  }

  /** @param {MediaKind} kind */
  #openCapture(kind) {
    /** @type {Capture} */
    const capture =
      this.#captures.get(kind) ??
      new Capture(kind, this.#session.state.own.media_rates.video_kbps, {
        onReconnect: () => this.#reconnectionTimes.set(kind, performance.now()),
        // An uploaded deck takes the screen over from this capture just before the capture is closed.
        onError: (message) =>
          (kind === "screen" && this.isStarting(kind) && capture.isOpen) ||
          showNotice(`The ${SOURCE_NAMES[kind]} is not being sent: ${message}.`),
      });
    this.#captures.set(kind, capture);
    saveSelection(kind, "browser");
    return capture;
  }

  /**
   * @param {MediaKind} kind
   * @param {boolean} keepsSource Whether the station's deck or input continues the source without a gap.
   */
  #closeCapture(kind, keepsSource = false) {
    const withdrawal = this.#captures.get(kind)?.close(keepsSource);
    if (!withdrawal) return;
    this.#captures.delete(kind);
    this.#withdrawals = this.#withdrawals.then(() => withdrawal);
  }
}
