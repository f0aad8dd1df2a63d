/** @file The floor request of this tab, and its recovery after a reload or a restart of the station. */

import { CLIENT_ID, sendCommand } from "../api.js";
import { showNotice } from "../notices.js";
import { getSelection, saveSelection } from "./selection.js";
import { MEDIA_KINDS } from "./sources.js";

/** Holds a `SavedRequest` while this tab has a floor request, so that a reload can resume it. */
const STORAGE_KEY = "floor.request";

/** @typedef {{captured: MediaKind[], grant: string | null, isPresenter: boolean}} SavedRequest */

export class FloorRequest {
  /** Whether the request ended although the user did not release it. */
  isLost = false;
  #session;
  #sources;
  /** @type {MediaKind[] | null} */
  #previousMedia = null;
  /** Whether the last request included the presenter role. */
  #wasPresenter = false;

  /**
   * @param {import("../session.js").Session} session
   * @param {import("./sources.js").Sources} sources
   */
  constructor(session, sources) {
    this.#session = session;
    this.#sources = sources;
  }

  /** Follows the changes that other clients or a restart of the station make to the request. */
  update() {
    const { requested_media: media, presenter } = this.#session.state.own;
    const previousMedia = this.#previousMedia;
    const sources = this.#sources;
    this.#previousMedia = media;
    if (media) {
      // A request that appears while this tab's is lost belongs to another client.
      if (this.isLost) this.#forgetRequest();
      this.#wasPresenter = presenter !== "idle";
      if (sources.isFloorExpected) this.#saveRequest();
    } else if (previousMedia && (sources.isFloorExpected || this.#session.isFirstState)) {
      this.isLost = true;
      // Going on air again must not add a source that the lost request lacked.
      for (const kind of MEDIA_KINDS) {
        if (!previousMedia.includes(kind) && !sources.capturedKinds.includes(kind)) saveSelection(kind, "off");
      }
    }
  }

  /**
   * Requests the floor, and then starts the microphone unless it is muted. Its permission prompt may stay open.
   * @param {boolean} isPresenter Whether to request the presenter role too.
   */
  async request(isPresenter) {
    const sources = this.#sources;
    if (!this.#session.isFloorRequested) {
      const media = sources.listReadyMedia();
      const needsMicrophone = getSelection("audio") !== "off" && !sources.isEnabled("audio");
      // A start that is in progress can be cancelled, so a mute during the request takes effect.
      const floorRequest = this.#sendRequest(media);
      if (needsMicrophone) this.#startMicrophone(isPresenter);
      await floorRequest;
    }
    if (isPresenter) await sendCommand("POST", "presenter");
  }

  /** Repeats the lost request. */
  requestAgain() {
    return this.request(this.#wasPresenter);
  }

  /** Closes the captures last, so that other tabs do not take their withdrawal for a mute. */
  release() {
    this.#forgetRequest();
    return sendCommand("DELETE", "floor").finally(() => this.#sources.closeCaptures());
  }

  /** After a reload, takes over the request of the previous page before its lease expires. */
  async resumeAfterReload() {
    /** @type {SavedRequest | null} */
    const saved = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null");
    if (!saved) return;
    const { requested_media: media, grant } = this.#session.state.own;
    this.#wasPresenter = saved.isPresenter;
    if (media && saved.grant && saved.grant !== grant) return this.#forgetRequest();
    if (saved.captured.includes("screen")) showNotice("The reload stopped your screen. Share it again.");
    this.isLost = !media;
    if (!media) return;
    await Promise.all([
      this.#sendRequest(media.filter((kind) => !saved.captured.includes(kind))),
      ...saved.captured.filter((kind) => kind !== "screen").map((kind) => this.#sources.enable(kind)),
    ]);
  }

  /**
   * Cancels the request if the microphone fails and the slot would carry nothing.
   * @param {boolean} isPresenter
   */
  async #startMicrophone(isPresenter) {
    try {
      await this.#sources.enable("audio");
    } catch (error) {
      if (!isPresenter && !this.#sources.isEnabled("video") && !this.#sources.isEnabled("screen")) {
        showNotice("There is nothing to send, so the floor request was cancelled.", "info");
        await this.release();
      }
      throw error;
    }
  }

  /** @param {MediaKind[]} media */
  async #sendRequest(media) {
    this.isLost = false;
    this.#sources.isFloorExpected = true;
    await sendCommand("POST", `floor?client_id=${CLIENT_ID}`, { media });
    if (this.#sources.isFloorExpected) this.#saveRequest();
  }

  #saveRequest() {
    /** @type {SavedRequest} */
    const request = {
      captured: this.#sources.capturedKinds,
      grant: this.#session.state.own.grant,
      isPresenter: this.#wasPresenter,
    };
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(request));
  }

  #forgetRequest() {
    this.isLost = this.#sources.isFloorExpected = false;
    sessionStorage.removeItem(STORAGE_KEY);
  }
}
