/**
 * @file Switches this station's sources on and off.
 *
 * Each command adds or removes the one source that the user switched, so that no tab can undo a mute.
 */

import { CLIENT_ID, OutageError, RefusalError, sendCommand } from "../api.js";
import { isSameDeck, uploadDeck } from "../deck/deck.js";
import { showNotice } from "../notices.js";
import { Capture, createOutageError } from "./capture.js";
import { openClip } from "./clip.js";
import { closeInput, getSelectedDevice, openInput, SOURCE_NAMES, STATION_INPUT } from "./devices.js";
import { followScreenSoundMute, getSelection, saveSelection } from "./selection.js";
import { endOtherCapture } from "./upload-socket.js";
import { isWithdrawalPending, sendWithdrawal } from "./withdrawal.js";

/** @type {MediaKind[]} */
export const MEDIA_KINDS = ["audio", "video", "screen"];
const HTTP_CONFLICT = 409;
/** The presenter may still see motion this long after it has ended. */
const MOTION_ECHO_MS = 1000;
const STATE_TIMEOUT_MS = 2000;

export class Sources {
  /** Whether this tab is an owner of the floor request, which the state may not show yet. */
  isFloorExpected = false;
  /** Whether this tab has chosen the uploaded deck for a floor request that it is about to make. */
  isDeckChosen = false;
  /**
   * The kinds whose newest capture in this tab was replaced by another source.
   * @type {Set<MediaKind>}
   */
  replacedKinds = new Set();
  #session;
  /** @type {Map<MediaKind, Capture>} */
  #captures = new Map();
  /**
   * Identifies the unfinished start of each source. A later start or a stop cancels it.
   * @type {Map<MediaKind, AbortController>}
   */
  #starts = new Map();
  /**
   * The signal of the newest start that uploads a deck.
   * @type {AbortSignal | undefined}
   */
  #uploadSignal;
  /**
   * The signal of the newest start that opens the browser's screen picker.
   * @type {AbortSignal | undefined}
   */
  #pickerSignal;
  /** Resolves when the station has withdrawn every closed capture. */
  #withdrawals = Promise.resolve();
  #previousMedia;
  /**
   * When the state last listed a capture of each kind.
   * @type {Map<MediaKind, number>}
   */
  #captureTimes = new Map();
  /**
   * When each capture reconnected, until a later state shows whether the floor request lacks it.
   * @type {Map<MediaKind, number>}
   */
  #reconnectionTimes = new Map();
  /**
   * The deck that the shared screen interrupted, which returns when the sharing ends.
   * @type {DeckState | null}
   */
  #interruptedDeck = null;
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
    if (isWithdrawalPending(kind) || isWithdrawalPending("floor")) return false;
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
    return this.isStarting("screen") || this.#session.state.own.captured_media.includes("screen") ? null : "station";
  }

  /** Whether the station's deck is its screen, now or with the next floor request. */
  get isDeckShown() {
    const { deck, own } = this.#session.state;
    const isScreen = (own.requested_media ?? this.listReadyMedia()).includes("screen");
    return isScreen && deck !== null && !deck.is_replaced_by_capture && !this.isSharing;
  }

  /** Whether this tab captures a screen or a clip. */
  get isSharing() {
    return this.#captures.has("screen");
  }

  /** Whether the deck returns when the sharing ends. */
  get isDeckInterrupted() {
    return this.isSharing && isSameDeck(this.#interruptedDeck, this.#session.state.deck);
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
      if (kind === "screen" && deck?.is_uploaded && !this.#captures.has(kind)) return this.isDeckChosen;
      const isStationInput = getSelection(kind) === "station" && getSelectedDevice(kind, own) === STATION_INPUT;
      return this.#captures.get(kind)?.isOpen ?? isStationInput;
    });
  }

  /**
   * Returns the rate of the browser's encoder for `kind`. The station encodes the screen.
   * @param {MediaKind} kind
   */
  #getRateKbps(kind) {
    const rates = this.#session.state.own.media_rates;
    return kind === "audio" ? rates.audio_kbps : rates.video_kbps;
  }

  /** Follows the changes that other tabs and clients make. */
  update() {
    for (const [kind, capture] of this.#captures) capture.setRate(this.#getRateKbps(kind));
    const { requested_media: media, captured_media: capturedMedia } = this.#session.state.own;
    if (media?.includes("screen")) this.isDeckChosen = false;
    for (const kind of capturedMedia) this.#captureTimes.set(kind, this.#session.updateTime);
    for (const [kind, capture] of this.#captures) {
      capture.checkConnection(capturedMedia.includes(kind), this.#session.updateTime);
    }
    // After a reconnection, a missing capture was withdrawn by the station, and adds itself again.
    const previousMedia = this.#session.isFirstState ? media : this.#previousMedia;
    this.#previousMedia = media;
    for (const kind of MEDIA_KINDS) {
      if (!media) {
        if (getSelection(kind) === "off") this.#closeCapture(kind);
      } else if (media.includes(kind) && !previousMedia?.includes(kind)) {
        // The capture of another browser says nothing about this one's choice.
        if (getSelection(kind) !== "off" || capturedMedia.includes(kind)) continue;
        saveSelection(kind, kind === "screen" && this.#session.state.deck?.is_uploaded ? "deck" : "station");
      } else if (!media.includes(kind) && previousMedia?.includes(kind)) {
        this.#followRemoval(kind).catch(console.debug);
      }
    }
    if (media) this.#addReconnectedCaptures(media);
    if (media) this.#finishInterruption(media);
    followScreenSoundMute(this.#session.state.own.screen_sound_muted);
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
   * Forgets the interrupted deck once the station has no capture, and adds it if the station missed its return.
   * @param {MediaKind[]} media The sources of the floor request.
   */
  #finishInterruption(media) {
    const { own, deck } = this.#session.state;
    const isCaptured = this.capturedKinds.includes("screen") || own.captured_media.includes("screen");
    if (isCaptured || !isSameDeck(this.#interruptedDeck, deck)) return;
    this.#interruptedDeck = null;
    const isSelected = ["deck", "station"].includes(getSelection("screen"));
    if (this.isFloorExpected && isSelected && !media.includes("screen")) this.resumeDeck(deck);
  }

  /**
   * Switches a source on, or changes its device.
   * @param {MediaKind} kind
   * @param {string} deviceId
   */
  enable(kind, deviceId = getSelectedDevice(kind, this.#session.state.own)) {
    return this.#startSource(kind, async (signal) => {
      if (deviceId === STATION_INPUT) {
        // The choice would cancel a mute that waits for the station, and so apply later.
        await this.#waitForStation(kind);
        if (signal.aborted) return false;
        saveSelection(kind, "station");
        // The deck closes first, or it would be on air after the capture.
        if (kind === "screen") await sendCommand("DELETE", "deck");
        if (!signal.aborted) await this.#endCapture(kind);
        return true;
      }
      if (kind === "screen") this.#pickerSignal = signal;
      return this.#sendInput(kind, await openInput(kind, deviceId), signal);
    });
  }

  /** @param {File} file A video that becomes the screen, with its sound. */
  playClip(file) {
    return this.#startSource("screen", async (signal) => this.#sendInput("screen", await openClip(file), signal));
  }

  /** @param {MediaKind} kind The source that stays off if the station is down. */
  async #waitForStation(kind) {
    // The newest state is overdue after a stall of this thread too.
    const isReachable = () => this.#session.isConnected && this.#session.isSocketOpen;
    if (!(await this.#session.waitUntil(isReachable, STATE_TIMEOUT_MS))) throw createOutageError(kind);
  }

  /**
   * Returns whether `input` became the source of `kind`.
   * @param {MediaKind} kind
   * @param {import("./devices.js").Input | null} input
   * @param {AbortSignal} signal
   */
  async #sendInput(kind, input, signal) {
    if (!input) return false;
    await this.#waitForStation(kind).catch((error) => {
      closeInput(input);
      throw error;
    });
    if (signal.aborted) {
      closeInput(input);
      return false;
    }
    if (kind === "screen") {
      this.#clipPlayer = input.player;
      const isDeckOnAir = this.isDeckShown && this.#session.isFloorRequested;
      if (!this.isSharing) this.#interruptedDeck = isDeckOnAir ? this.#session.state.deck : null;
    }
    input.track.onended = () => (kind === "screen" ? this.#followScreenEnd() : this.#stopSource(kind));
    const [previousSelection, capture] = [getSelection(kind), this.#openCapture(kind)];
    capture.sendInput(input);
    await capture.firstOpen.catch((error) => {
      if (this.#captures.get(kind) === capture) {
        this.#closeCapture(kind);
        saveSelection(kind, previousSelection);
      }
      throw error;
    });
    return true;
  }

  /**
   * @param {MediaKind} kind
   * @param {boolean} mutesScreenSound Whether the sound of a clip or a tab leaves the air too, until Mic is pressed.
   */
  disable(kind, mutesScreenSound = false) {
    saveSelection(kind, "off");
    if (mutesScreenSound) followScreenSoundMute(true);
    return this.#stopSource(kind, mutesScreenSound);
  }

  /** @param {MediaKind} kind A source that the station has already taken off the air. */
  followMute(kind) {
    saveSelection(kind, "off");
    this.#cancelStart(kind);
    this.#closeCapture(kind);
  }

  /**
   * Takes a source off the air without saving a mute. A device also ends when its tab is closed.
   * @param {MediaKind} kind
   * @param {boolean} mutesScreenSound
   */
  #stopSource(kind, mutesScreenSound = false) {
    this.#cancelStart(kind);
    this.#closeCapture(kind);
    const isCurrent = () => getSelection(kind) === "off";
    return this.sendChange({ remove: [kind], mute_screen_sound: mutesScreenSound }, isCurrent);
  }

  /** @param {MediaKind} kind */
  toggle(kind) {
    return this.isEnabled(kind) ? this.disable(kind) : this.enable(kind);
  }

  /** Stops this computer's devices, which does not count as muting them. */
  closeCaptures() {
    [this.isDeckChosen, this.#interruptedDeck] = [false, null];
    for (const kind of MEDIA_KINDS) {
      this.#cancelStart(kind);
      this.#closeCapture(kind);
    }
  }

  /** Ends the sharing of a screen, and returns to the slides that it interrupted. */
  stopSharing() {
    const deck = this.#findReturningDeck();
    if (!deck) return this.disable("screen");
    return this.resumeDeck(deck).catch((error) => {
      if (!(error instanceof OutageError)) throw error;
      showNotice("Your slides return as soon as the station is back.", "info");
    });
  }

  #findReturningDeck() {
    const media = this.#session.state.own.requested_media;
    // The request that had the slides has ended, and this one belongs to another client.
    const isOtherRequest = media && !media.includes("screen") && !this.isFloorExpected;
    return this.isDeckInterrupted && !isOtherRequest ? this.#interruptedDeck : null;
  }

  /** @param {DeckState | null} deck */
  async #isDeckOpen(deck) {
    // The pushed state can be older than a close.
    const openDeck = await sendCommand("GET", "deck").catch(() => this.#session.state.deck);
    return isSameDeck(deck, /** @type {DeckState | null} */ (openDeck));
  }

  /**
   * The end of a clip is no choice of the user, so it cancels neither an upload of slides nor an open picker.
   * @returns {Promise<unknown>}
   */
  async #followScreenEnd() {
    const isUploading = this.#uploadSignal && this.#uploadSignal === this.#starts.get("screen")?.signal;
    if (isUploading) return this.#closeCapture("screen");
    const player = this.clipPlayer;
    if (!player) return this.stopSharing();
    const isPicking = () => this.isStarting("screen") && this.#pickerSignal === this.#starts.get("screen")?.signal;
    await this.#session.waitUntil(() => !this.isStarting("screen") || isPicking(), Infinity);
    if (this.clipPlayer !== player) return;
    if (!isPicking()) return this.stopSharing();
    // `stopSharing` would cancel the picker, which may stay open for any time.
    const deck = this.#findReturningDeck();
    const isDeckOpen = deck !== null && (await this.#isDeckOpen(deck));
    if (this.clipPlayer !== player) return;
    if (!isPicking()) return this.#followScreenEnd();
    if (isDeckOpen) this.selectDeck(deck);
    else saveSelection("screen", "off");
    this.#closeCapture("screen", isDeckOpen);
  }

  /** @param {DeckState | null} deck Becomes the choice for the screen. */
  selectDeck(deck) {
    this.isDeckChosen = Boolean(deck?.is_uploaded);
    saveSelection("screen", this.isDeckChosen ? "deck" : "station");
  }

  /**
   * Makes `deck` the screen again. If it has been closed, the screen goes off, because the station would send its input.
   * @param {DeckState | null} deck
   */
  resumeDeck(deck) {
    return this.#startSource("screen", async (signal) => {
      const isDeckOpen = await this.#isDeckOpen(deck);
      if (signal.aborted) return false;
      if (!isDeckOpen) {
        await this.disable("screen");
        return false;
      }
      this.selectDeck(deck);
      await this.#endCapture("screen");
      return true;
    });
  }

  /**
   * Makes `files` the station's deck and its screen. A failed upload changes nothing.
   * @param {File[]} files
   */
  openDeck(files) {
    return this.#startSource("screen", async (signal) => {
      this.#uploadSignal = signal;
      const deck = await uploadDeck(files, signal).catch((error) => (signal.aborted ? null : Promise.reject(error)));
      if (!deck || signal.aborted) return false;
      // The floor request that follows needs the deck, which the pushed state may not have yet.
      if (deck.id !== this.#session.state.deck?.id) this.#session.state.deck = deck;
      this.selectDeck(deck);
      this.#closeCapture("screen", true);
      await this.#withdrawals;
      return true;
    });
  }

  /**
   * Returns whether the source started.
   * @param {MediaKind} kind
   * @param {(signal: AbortSignal) => Promise<boolean>} startInput Resolves to false if there is no input.
   */
  async #startSource(kind, startInput) {
    this.#cancelStart(kind);
    const start = new AbortController();
    const { signal } = start;
    this.#starts.set(kind, start);
    try {
      if (!(await startInput(signal))) return false;
      if (!signal.aborted) await this.sendChange({ add: [kind] });
      return !signal.aborted;
    } catch (error) {
      // The permission prompt of a cancelled start stays open, and may be dismissed at any later time.
      if (signal.aborted) return false;
      throw error;
    } finally {
      if (!signal.aborted) this.#starts.delete(kind);
    }
  }

  /** @param {MediaKind} kind */
  #cancelStart(kind) {
    this.#starts.get(kind)?.abort();
    this.#starts.delete(kind);
  }

  /**
   * Switches off a source that has left the floor request.
   * @param {MediaKind} kind
   */
  async #followRemoval(kind) {
    const wasCaptured = this.#session.updateTime - (this.#captureTimes.get(kind) ?? -Infinity) < STATE_TIMEOUT_MS;
    // Only the tab of a capture knows whether its end is a mute or a reload.
    if (this.isStarting(kind) || (wasCaptured && !this.#captures.has(kind))) return;
    // The pushed state can be older than this tab's last command.
    const { requested_media: media, choices } = /** @type {OwnStatus} */ (await sendCommand("GET", "floor"));
    if (!media || media.includes(kind) || this.isStarting(kind)) return;
    // A capture that has only lost its connection adds itself again.
    if (this.#captures.has(kind) && choices.removal_revisions[MEDIA_KINDS.indexOf(kind)] === 0) return;
    if (this.#captures.has(kind)) showNotice(`Another tab or client switched the ${SOURCE_NAMES[kind]} off.`, "info");
    saveSelection(kind, "off");
    this.#closeCapture(kind);
  }

  /**
   * Changes the sources of the floor request, and returns whether there is one. A tab that
   * adds a source becomes an owner of the request, so that closing another tab does not end it.
   * @param {{add?: MediaKind[], remove?: [MediaKind], mute_screen_sound?: boolean}} change
   * @param {(own: OwnStatus) => boolean} isCurrent Whether a removal that an outage has delayed still applies.
   */
  async sendChange(change, isCurrent = () => false) {
    if (!this.isFloorExpected && !this.#session.isFloorRequested) return false;
    const wasFloorExpected = this.isFloorExpected;
    try {
      if (change.add) await this.sendSources("PATCH", change);
      else if (change.remove) await sendWithdrawal(this.#session, change.remove[0], change, isCurrent);
      else await sendCommand("PATCH", "floor", change);
      if (change.add && !wasFloorExpected) this.isFloorExpected = true;
      return true;
    } catch (error) {
      if (!(error instanceof RefusalError && error.status === HTTP_CONFLICT)) throw error;
      return false;
    }
  }

  /**
   * Makes or extends the floor request as an owner. A connection can be dead without this tab knowing, so the
   * station leaves out the captures that it lacks, and they add themselves when they have reconnected.
   * @param {"POST" | "PATCH"} method
   * @param {object} body
   */
  sendSources(method, body) {
    return sendCommand(method, `floor?client_id=${CLIENT_ID}`, { ...body, captured: [...this.#captures.keys()] });
  }

  /** @param {MediaKind} kind */
  #openCapture(kind) {
    /** @type {Capture} */
    const capture =
      this.#captures.get(kind) ??
      new Capture(kind, this.#getRateKbps(kind), {
        onReconnect: () => this.#reconnectionTimes.set(kind, performance.now()),
        onReplaced: () => {
          // This tab's own upload replaces its capture too.
          if (!this.isStarting(kind))
            showNotice(`Another source has replaced this tab's ${SOURCE_NAMES[kind]}.`, "info");
          this.replacedKinds.add(kind);
          this.#closeCapture(kind);
        },
        onError: (message) =>
          (kind === "screen" && this.isStarting(kind) && capture.isOpen) ||
          showNotice(`The ${SOURCE_NAMES[kind]} is not being sent: ${message}.`),
      });
    this.#captures.set(kind, capture);
    this.replacedKinds.delete(kind);
    saveSelection(kind, "browser");
    return capture;
  }

  /**
   * Ends the capture of any tab, so that the station's deck or input continues the source without a gap.
   * @param {MediaKind} kind
   */
  async #endCapture(kind) {
    const isOtherCapture = !this.#captures.has(kind) && this.#session.state.own.captured_media.includes(kind);
    this.#closeCapture(kind, true);
    await Promise.all([this.#withdrawals, isOtherCapture && endOtherCapture(kind)]);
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
