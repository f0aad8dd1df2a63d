/** @file The sources that this station sends, and the floor request that carries them. */

import { CLIENT_ID, RefusalError, sendCommand } from "../api.js";
import { showNotice } from "../notices.js";
import { Capture } from "./capture.js";
import { getSelectedDevice, openTrack, SOURCE_NAMES, STATION_INPUT } from "./devices.js";

/** Holds the sources of a floor request that this tab made, so that a reload can resume it. */
const STORAGE_KEY = "floor.media";
const HTTP_CONFLICT = 409;
/** The presenter may still see motion this long after it has ended. */
const MOTION_ECHO_MS = 1000;

export class Sources {
  /** @type {import("./slide-deck.js").SlideDeck | null} */
  deck = null;
  /** Whether the floor request ended although the user did not release it. */
  isFloorLost = false;
  #session;
  /** @type {Map<MediaKind, Capture>} */
  #captures = new Map();
  /**
   * The kinds that are switched on and come from the station's own inputs.
   * @type {Set<MediaKind>}
   */
  #stationInputs;
  /** Whether the user switched the microphone off. Otherwise a floor request switches it on. */
  #isMuted = false;
  #previousMediaJson = "null";
  /**
   * The newest change of each source. A source's changes run one at a time.
   * @type {Map<MediaKind, Promise<void>>}
   */
  #pendingChanges = new Map();

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    const { own } = session.state;
    this.#session = session;
    this.#stationInputs = new Set(
      own.configured_inputs.filter((kind) => getSelectedDevice(kind, own) === STATION_INPUT),
    );
  }

  /** @param {MediaKind} kind */
  isEnabled(kind) {
    return this.#captures.has(kind) || this.#stationInputs.has(kind);
  }

  /** @returns {"station" | "slides" | "display" | null} */
  get screenMode() {
    if (this.#captures.has("screen")) return this.deck ? "slides" : "display";
    return this.#stationInputs.has("screen") ? "station" : null;
  }

  get isScreenMoving() {
    return performance.now() - (this.#captures.get("screen")?.motionTime ?? -Infinity) < MOTION_ECHO_MS;
  }

  get cameraTrack() {
    return this.#captures.get("video")?.track ?? null;
  }

  /** Follows the changes that other clients or a restart of the station make to the floor request. */
  update() {
    const { requested_media: media } = this.#session.state.own;
    if (media && JSON.stringify(media) !== this.#previousMediaJson && this.#pendingChanges.size === 0) {
      this.#stationInputs = new Set(media.filter((kind) => !this.#captures.has(kind)));
    }
    if (media && this.isFloorLost) {
      // Another client has requested the floor.
      this.isFloorLost = false;
      sessionStorage.removeItem(STORAGE_KEY);
    } else if (!media && this.#previousMediaJson !== "null") {
      this.isFloorLost = sessionStorage.getItem(STORAGE_KEY) !== null || this.#session.isFirstState;
    }
    this.#previousMediaJson = JSON.stringify(media);
  }

  /**
   * Switches a source on, or changes its device.
   * @param {MediaKind} kind
   * @param {string} deviceId
   */
  enable(kind, deviceId = getSelectedDevice(kind, this.#session.state.own)) {
    return this.#changeSource(kind, async () => {
      if (deviceId === STATION_INPUT) {
        await this.#closeCapture(kind);
        this.#stationInputs.add(kind);
        return;
      }
      const track = await openTrack(kind, deviceId);
      if (!track) return;
      if (kind === "screen") this.deck = null;
      track.onended = () => this.disable(kind);
      this.#openCapture(kind).sendTrack(track);
    });
  }

  /** @param {MediaKind} kind */
  disable(kind) {
    return this.#changeSource(kind, async () => {
      this.#stationInputs.delete(kind);
      await this.#closeCapture(kind);
    });
  }

  /** @param {"audio" | "video"} kind */
  toggle(kind) {
    if (kind === "audio") this.#isMuted = this.isEnabled(kind);
    return this.isEnabled(kind) ? this.disable(kind) : this.enable(kind);
  }

  /** @param {import("./slide-deck.js").SlideDeck} deck Its current slide becomes the screen. */
  showSlide(deck) {
    const { index } = deck;
    return this.#changeSource("screen", async () => {
      if (deck.index !== index) return;
      const picture = await deck.decodeSlide();
      this.#openCapture("screen").sendSlide(picture);
      this.deck = deck;
    });
  }

  /** Requests the floor without waiting for the microphone, whose permission prompt may stay open. */
  async requestFloor() {
    await this.#sendFloorRequest();
    if (!this.#isMuted && !this.isEnabled("audio")) this.enable("audio");
  }

  async releaseFloor() {
    this.isFloorLost = false;
    sessionStorage.removeItem(STORAGE_KEY);
    await Promise.all([
      sendCommand("DELETE", "floor"),
      ...[...this.#captures.keys()].map((kind) => this.disable(kind)),
    ]);
  }

  /** After a reload, takes over the floor request of the previous page before its lease expires. */
  async resumeFloorRequest() {
    /** @type {{captured: MediaKind[]} | null} */
    const saved = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null");
    sessionStorage.removeItem(STORAGE_KEY);
    if (!saved || !this.#session.isFloorRequested) return;
    this.update();
    for (const kind of saved.captured) this.#stationInputs.delete(kind);
    await this.#sendFloorRequest();
    if (saved.captured.includes("screen"))
      showNotice("The reload stopped your screen. Share it or open your slides again.");
    await Promise.all(saved.captured.filter((kind) => kind !== "screen").map((kind) => this.enable(kind)));
  }

  #sendFloorRequest() {
    this.isFloorLost = false;
    this.#saveFloorRequest();
    return sendCommand("POST", `floor?client_id=${CLIENT_ID}`, { media: this.#listMedia() });
  }

  #saveFloorRequest() {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ captured: [...this.#captures.keys()] }));
  }

  /** A capture counts only once it is open, or the station would send its configured input instead. */
  #listMedia() {
    return [
      ...this.#stationInputs,
      ...[...this.#captures].filter(([, capture]) => capture.isOpen).map(([kind]) => kind),
    ];
  }

  /** Updates the sources of the floor request. The station answers 409 if there is none. */
  async #announceMedia() {
    if (sessionStorage.getItem(STORAGE_KEY)) this.#saveFloorRequest();
    else if (!this.#session.isFloorRequested) return;
    await sendCommand("PATCH", "floor", { media: this.#listMedia() }).catch((error) => {
      if (!(error instanceof RefusalError && error.status === HTTP_CONFLICT)) throw error;
    });
  }

  /**
   * @param {MediaKind} kind
   * @param {() => Promise<void>} applyChange
   */
  #changeSource(kind, applyChange) {
    const change = (this.#pendingChanges.get(kind) ?? Promise.resolve())
      .then(applyChange, applyChange)
      .then(() => this.#announceMedia())
      .finally(() => this.#pendingChanges.get(kind) === change && this.#pendingChanges.delete(kind));
    this.#pendingChanges.set(kind, change);
    return change;
  }

  /** @param {MediaKind} kind */
  #openCapture(kind) {
    const capture =
      this.#captures.get(kind) ??
      new Capture(kind, this.#session.state.own.media_rates.video_kbps, {
        onOpen: () => this.#announceMedia(),
        onError: (message) => showNotice(`The ${SOURCE_NAMES[kind]} is not being sent: ${message}.`),
      });
    this.#captures.set(kind, capture);
    this.#stationInputs.delete(kind);
    return capture;
  }

  /** @param {MediaKind} kind */
  async #closeCapture(kind) {
    const capture = this.#captures.get(kind);
    this.#captures.delete(kind);
    if (kind === "screen") this.deck = null;
    await capture?.close();
  }
}
