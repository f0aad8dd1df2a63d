/** @file The floor request of this tab, and its recovery after a reload or a restart of the station. */

import { sendCommand } from "../api.js";
import { isSameDeck } from "../deck/deck.js";
import { showNotice } from "../notices.js";
import { requestPresenter } from "../seminar/seminar-choice.js";
import {
  applyMissedChoices,
  applyMissedMutes,
  canRepeatAutomatically,
  describeRequest,
  loadRequest,
  recordRelease,
  storeRequest,
  watchReleases,
} from "./saved-request.js";
import { getSelection, isScreenSoundMuted, saveSelection } from "./selection.js";
import { MEDIA_KINDS } from "./sources.js";
import { endOtherCapture } from "./upload-socket.js";
import { sendWithdrawal } from "./withdrawal.js";

/** @import { SavedRequest } from "./saved-request.js" */

/** A repeated request waits this long for its captures and its deck. Later ones add themselves. */
const SOURCE_TIMEOUT_MS = 300;
/** A restarted station with a slow disk has reopened its deck by then. */
const DECK_TIMEOUT_MS = 10_000;
/** After a longer outage, other users may have taken the request over. */
const LATE_RELEASE_LIMIT_MS = 60_000;

export class FloorRequest {
  /** Whether the request ended although the user did not release it. */
  isLost = false;
  #session;
  #sources;
  /**
   * The station's request as this tab last saw it.
   * @type {SavedRequest | null}
   */
  #saved = null;
  /**
   * Identifies the unfinished repetition of `#saved`. A later one, or a release, cancels it.
   * @type {symbol | null}
   */
  #repetition = null;
  /**
   * The focus areas of the repeated request, until their picture is on air again.
   * @type {SavedRequest["focus"]}
   */
  #pendingFocus = null;
  #wasRequested = false;
  /**
   * The request that this tab has repeated without a click, while the station may yet hear of an end that it missed.
   * @type {SavedRequest | null}
   */
  #provisional = null;

  /**
   * @param {import("../session.js").Session} session
   * @param {import("./sources.js").Sources} sources
   */
  constructor(session, sources) {
    this.#session = session;
    this.#sources = sources;
    watchReleases(() => this.followRelease());
  }

  /** Follows the changes that other clients or a restart of the station make to the request. */
  update() {
    const { state, isFloorRequested, isFirstState } = this.#session;
    const [saved, wasRequested] = [this.#saved, this.#wasRequested];
    this.#wasRequested = isFloorRequested;
    if (saved && isFirstState) applyMissedMutes(saved, state);
    if (saved && saved.processId !== state.process_id) {
      this.#followRestart(saved, this.#sources.isFloorExpected);
    } else if (isFloorRequested && !this.#repetition) {
      // A request that follows this tab's belongs to another client, even if the tab missed the end of its own.
      const { request_number: requestNumber, grant } = state.own;
      if (this.isLost || (saved?.requestNumber ?? requestNumber) !== requestNumber) this.#forgetRequest();
      // Focus areas end with their grant, as when the station was paused.
      if (saved && saved.grant !== grant && this.#sources.isFloorExpected) this.#pendingFocus = saved.focus;
      this.#restoreFocus();
      this.#saveRequest();
      if (this.#provisional) this.#cancelAfterMissedEnd(this.#provisional);
    } else if (saved && wasRequested && !isFloorRequested) {
      if (this.#sources.isFloorExpected || isFirstState) this.#followEnd(saved);
      else this.#forgetRequest();
      // A client has released the floor while this tab was connected.
      if (!isFirstState && !state.is_stopping && this.isLost) this.#sources.closeCaptures();
    }
  }

  /**
   * Requests the floor, and then starts the microphone unless it is muted. Its permission prompt may stay open.
   * @param {boolean} isPresenter Whether to request the presenter role too.
   */
  async request(isPresenter) {
    const sources = this.#sources;
    if (!this.#session.isFloorRequested) {
      // Another browser's capture would go on air in place of the input or the deck that this one chose.
      const isForeign = (/** @type {MediaKind} */ kind) =>
        this.#session.state.own.captured_media.includes(kind) && !sources.capturedKinds.includes(kind);
      const foreignKinds = sources.listReadyMedia().filter(isForeign);
      if (foreignKinds.length > 0) await Promise.all(foreignKinds.map(endOtherCapture));
      const media = sources.listReadyMedia();
      const needsMicrophone = getSelection("audio") !== "off" && !sources.isEnabled("audio");
      this.#forgetRequest();
      sources.isFloorExpected = true;
      // A start that is in progress can be cancelled, so a mute during the request takes effect.
      const floorRequest = sources.sendSources("POST", { media, mute_screen_sound: isScreenSoundMuted() });
      if (needsMicrophone) this.#startMicrophone(isPresenter);
      await floorRequest;
    }
    if (isPresenter) await requestPresenter();
  }

  /** Repeats the lost request. */
  async requestAgain() {
    const saved = this.#saved;
    if (!saved) return;
    // The tab that captured the microphone may be gone.
    const captured = [
      ...saved.captured,
      ...saved.media.filter((kind) => kind === "audio" && !saved.foreign.includes(kind)),
    ];
    const isPresenter = saved.isPresenter && !saved.isSeminarEnded;
    const precedesEnd = !this.#session.state.seminar_ended;
    await this.#repeatRequest({ ...saved, captured, isPresenter, precedesEnd, time: Date.now() });
  }

  /** Closes the captures last, so that other tabs do not take their withdrawal for a mute. */
  release() {
    this.#forgetRequest();
    recordRelease();
    const [wasPresenter, time] = [this.#session.state.own.presenter !== "idle", Date.now()];
    const isCurrent = (/** @type {OwnStatus} */ { presenter }) =>
      !this.#sources.isFloorExpected &&
      (wasPresenter || presenter === "idle") &&
      Date.now() - time < LATE_RELEASE_LIMIT_MS;
    return sendWithdrawal(this.#session, "floor", {}, isCurrent).finally(() => this.#sources.closeCaptures());
  }

  /** Ends this tab's part in a request that another tab or a countdown has released. */
  followRelease() {
    this.#forgetRequest();
    this.#sources.closeCaptures();
  }

  /** After a reload, takes over the request of the previous page before its lease expires. */
  async resumeAfterReload() {
    const saved = loadRequest();
    if (!saved) return;
    const { isFloorRequested, state } = this.#session;
    const isRestarted = saved.processId !== state.process_id;
    const { request_number: requestNumber } = state.own;
    const isOtherRequest =
      (saved.requestNumber ?? requestNumber) !== requestNumber || (saved.grant && saved.grant !== state.own.grant);
    if (!isRestarted && isFloorRequested && isOtherRequest) return this.#forgetRequest();
    if (saved.captured.includes("screen") && getSelection("screen") === "browser") {
      const sharing = saved.isClip ? "clip" : "screen";
      const hasDeck = isSameDeck(saved.deck, state.deck);
      const remedy = hasDeck ? "Your slides return." : saved.isClip ? "Open it again." : "Share it again.";
      showNotice(`The reload stopped your ${sharing}. ${remedy}`);
    }
    if (isRestarted || !isFloorRequested) applyMissedMutes(saved, state);
    if (isRestarted) await this.#followRestart(saved, true);
    else if (isFloorRequested) await this.#takeOverRequest(saved);
    else this.#followEnd(saved);
  }

  /** @param {SavedRequest} saved The request of the previous page, which the station still has. */
  #takeOverRequest(saved) {
    const [{ captured, deck }, sources] = [saved, this.#sources];
    this.#saved = describeRequest(this.#session, sources, saved);
    sources.isFloorExpected = true;
    const media = this.#session.state.own.requested_media?.filter((kind) => !captured.includes(kind));
    const restartSource = (/** @type {MediaKind} */ kind) =>
      kind === "screen" ? deck && sources.resumeDeck(deck) : sources.enable(kind);
    return Promise.all([
      sources.sendSources("POST", { media }),
      ...captured.filter((kind) => getSelection(kind) !== "off").map(restartSource),
    ]);
  }

  /**
   * @param {SavedRequest} earlierRequest The request of an earlier process of the station.
   * @param {boolean} isOwner Whether this tab made it.
   */
  async #followRestart(earlierRequest, isOwner) {
    const saved = applyMissedChoices(earlierRequest, this.#session.state, this.#sources.replacedKinds);
    const contentId = this.#session.state.own.screen_content_id;
    // A restart replaces what `PUT /api/screen` chose with `--screen-input`.
    if ((saved.screenContentId ?? contentId) !== contentId && getSelection("screen") === "station") {
      saveSelection("screen", "off");
      showNotice("The station no longer has the screen that was on air, so Room stays off.");
    }
    if (isOwner && canRepeatAutomatically(saved)) {
      showNotice("The station restarted. This page has requested the floor again.", "info");
      const { isFloorRequested, state } = this.#session;
      this.#provisional = saved.precedesEnd && !isFloorRequested && !state.seminar_ended ? saved : null;
      await this.#repeatRequest(saved);
    } else if (this.#session.isFloorRequested) {
      this.followRelease();
    } else {
      this.#markLost(saved);
    }
  }

  /**
   * A restarted station hears of another campus's end only after its first state, but before it wins a slot.
   * @param {SavedRequest} saved
   */
  #cancelAfterMissedEnd({ endingGrants }) {
    const { state, speakers } = this.#session;
    // Without another speaker, the end may come from an old disk.
    const isEndShown = state.seminar_ended && speakers.some(({ isOwn }) => !isOwn);
    const isEndNew = state.ending_grants.some((grant) => !endingGrants.includes(grant));
    // A station that has kept the role has missed no presenter.
    const isEndHeard = (isEndShown || isEndNew) && !this.#session.isPresenting;
    if (isEndHeard || state.own.floor === "on_air") this.#provisional = null;
    if (isEndHeard) sendCommand("DELETE", "floor");
  }

  /** @param {SavedRequest} saved The station has ended it. Only the user repeats it, unless that was a shutdown. */
  #followEnd(saved) {
    this.#markLost(this.#session.state.is_stopping ? saved : { ...saved, time: 0 });
  }

  /** @param {SavedRequest} saved */
  #markLost(saved) {
    [this.isLost, this.#repetition, this.#sources.isDeckChosen, this.#provisional] = [true, null, false, null];
    this.#saved = { ...saved, processId: this.#session.state.process_id, requestNumber: 0 };
    if (loadRequest()) storeRequest(this.#saved);
    this.#deselectAbsentSources(saved);
  }

  /** @param {SavedRequest} saved Going on air again must not add a source that it lacked. */
  #deselectAbsentSources({ media, captured }) {
    const kinds = [...media, ...captured, ...this.#sources.capturedKinds];
    for (const kind of MEDIA_KINDS) if (!kinds.includes(kind)) saveSelection(kind, "off");
  }

  /** @param {SavedRequest} saved Its sources return unless the user has switched them off since. */
  async #repeatRequest(saved) {
    const [session, sources, repetition] = [this.#session, this.#sources, Symbol()];
    const isCancelled = () => this.#repetition !== repetition;
    [this.isLost, this.#repetition, this.#pendingFocus] = [false, repetition, saved.focus];
    this.#saved = { ...saved, processId: session.state.process_id, requestNumber: null };
    sources.isFloorExpected = true;
    this.#deselectAbsentSources(saved);
    for (const kind of saved.captured) {
      const isRunning = [...sources.capturedKinds, ...sources.listReadyMedia()].includes(kind);
      if (kind !== "screen" && !isRunning && getSelection(kind) !== "off") sources.enable(kind);
    }
    if (saved.deck && !sources.isSharing && getSelection("screen") !== "off") sources.selectDeck(saved.deck);
    const isForeign = (/** @type {MediaKind} */ kind) =>
      saved.foreign.includes(kind) && !sources.capturedKinds.includes(kind);
    const isDeckReady = () => !saved.deck || isSameDeck(saved.deck, session.state.deck);
    try {
      await session.waitUntil(() => isDeckReady() && sources.areCapturesOpen, SOURCE_TIMEOUT_MS);
      const isDeckLate = !isDeckReady();
      if (!isDeckLate) await this.#restorePage(saved);
      // Each tab that owned the request adds its own sources.
      await navigator.locks.request("floor.request", async () => {
        // Without its deck, the station would send its screen input.
        const isReady = (/** @type {MediaKind} */ kind) => kind !== "screen" || !isDeckLate || sources.isSharing;
        const listMedia = () => sources.listReadyMedia().filter((kind) => isReady(kind) && !isForeign(kind));
        // A station that restarts without its disk lets any capture resume, even one that this tab's input or deck had replaced.
        const { requested_media: requestedMedia, captured_media: capturedMedia } = session.state.own;
        const mayBeCaptured = (/** @type {MediaKind} */ kind) =>
          !sources.capturedKinds.includes(kind) && (capturedMedia.includes(kind) || !requestedMedia?.includes(kind));
        if (!isCancelled()) await Promise.all(listMedia().filter(mayBeCaptured).map(endOtherCapture));
        // Another computer may make the request at the same time.
        const body = { add: listMedia(), mute_screen_sound: saved.isScreenSoundMuted || isScreenSoundMuted() };
        if (!isCancelled()) await sources.sendSources("POST", body);
      });
      if (saved.isPresenter && !isCancelled()) await sendCommand("POST", "presenter");
      if (isDeckLate && (await session.waitUntil(isDeckReady, DECK_TIMEOUT_MS))) {
        await this.#restorePage(saved);
        if (!isCancelled() && !isForeign("screen") && sources.listReadyMedia().includes("screen"))
          await sources.sendChange({ add: ["screen"] });
      } else if (isDeckLate) {
        sources.isDeckChosen = false;
        showNotice("The station no longer has your slides. Open them again.");
      }
      const isListed = () => session.isFloorRequested && (!saved.isPresenter || session.state.own.presenter !== "idle");
      await session.waitUntil(isListed, SOURCE_TIMEOUT_MS);
    } catch (error) {
      if (!isCancelled()) this.#markLost(saved);
      throw error;
    } finally {
      if (!isCancelled()) this.#repetition = null;
    }
  }

  /** @param {SavedRequest} saved The station may have crashed before it stored the last turn. */
  async #restorePage({ deck, isPageOutdated }) {
    const { page, page_count: pageCount = 0 } = this.#session.state.deck ?? {};
    if (deck && !isPageOutdated && !deck.is_advancing && deck.page !== page && deck.page <= pageCount) {
      await sendCommand("PUT", "deck/page", { page: deck.page });
    }
  }

  /** Sends the pending focus areas once their picture is on air, and drops them if it changes first. */
  #restoreFocus() {
    const [{ own, deck }, focus] = [this.#session.state, this.#pendingFocus];
    if (!focus || focus.picture !== this.#sources.identifyPicture(deck?.page) || own.presenter === "idle") {
      this.#pendingFocus = null;
    } else if (own.presenter === "presenting" && own.screen?.page === (this.#sources.isDeckShown ? deck?.page : null)) {
      this.#pendingFocus = null;
      sendCommand("PUT", "focus", { areas: focus.areas, scene: own.screen?.scene });
    }
  }

  #saveRequest() {
    const request = describeRequest(this.#session, this.#sources, this.#saved);
    this.#saved = { ...request, focus: this.#pendingFocus ?? request.focus };
    if (this.#sources.isFloorExpected) storeRequest(this.#saved);
  }

  /**
   * Cancels the request if the microphone fails and the slot would carry nothing.
   * @param {boolean} isPresenter
   */
  async #startMicrophone(isPresenter) {
    try {
      await this.#sources.enable("audio");
    } catch (error) {
      const isUsed =
        isPresenter ||
        this.#session.state.own.presenter !== "idle" ||
        MEDIA_KINDS.some((kind) => this.#sources.isEnabled(kind));
      if (this.#sources.isFloorExpected && !isUsed) {
        showNotice("There is nothing to send, so the floor request was cancelled.", "info");
        await this.release();
      }
      throw error;
    }
  }

  #forgetRequest() {
    this.isLost = this.#sources.isFloorExpected = false;
    this.#saved = this.#repetition = this.#pendingFocus = this.#provisional = null;
    storeRequest(null);
  }
}
