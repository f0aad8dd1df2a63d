/** @file The station's state, and the list of speakers derived from it. */

import { CLIENT_ID } from "./api.js";
import { showPlaceholder } from "./dom.js";
import { reconnectFrameSockets } from "./media/frame-socket.js";
import { ReconnectingSocket } from "./socket.js";

/** The station sends its state five times a second. */
const CONNECTION_TIMEOUT_MS = 1500;
/** Ages must keep growing on the page while the station sends nothing. */
const RENDER_INTERVAL_MS = 100;
/**
 * The numbers of renders without a state after which the picture connections are replaced, and then all others. They
 * are no times, because a stall of this thread is no outage.
 */
const PICTURE_TIMEOUT_COUNT = 10;
const STATE_TIMEOUT_COUNT = 30;
/** The same for a connection that has not delivered its first state. */
const CONNECT_TIMEOUT_COUNT = 4 * STATE_TIMEOUT_COUNT;
/** How long a speaker stays visible, marked as frozen, once the state of its slot is unknown. */
const SPEAKER_RETENTION_MS = 5000;
/** A station that only sends a question is heard for less than this. */
const QUESTION_GRANT_MS = 3000;
/** A restart and a new claim take longer than this. */
const MIN_RESTART_MS = 1000;
const POLL_INTERVAL_MS = 20;
/** After this long without a state, those of as long again may have waited in the connection of a suspended page. */
const SUSPENSION_GAP_MS = 5000;

/**
 * @typedef {object} Speaker
 * @property {number} slot
 * @property {string} grant
 * @property {string} name
 * @property {MediaKind[]} sources
 * @property {Partial<Record<MediaKind, number>>} sourceStartTimes When each of `sources` was first listed.
 * @property {string} description
 * @property {boolean} isOwn Whether this station holds or held the grant.
 * @property {boolean} isPresenter
 * @property {boolean} isHeard Whether the slot is known to be held now.
 * @property {boolean} hasTile Whether it has sent a source, or has held its slot for longer than a question takes.
 * @property {number} joinTime When the grant first appeared.
 * @property {number} heldTime When the slot was last known to be held.
 * @property {number} heardTime When the holder was last heard.
 */

/**
 * Returns whether `speaker` is the station of `earlier`, which has restarted and won another slot.
 * @param {Speaker} speaker
 * @param {Speaker} earlier
 */
function isSuccessor(speaker, earlier) {
  const isLater = speaker.joinTime > earlier.joinTime && speaker.joinTime - earlier.heardTime > MIN_RESTART_MS;
  return isLater && speaker.name === earlier.name && speaker.hasTile;
}

export class Session {
  /** Complete from the first change notification on. */
  state = /** @type {StationState} */ ({});
  /** When `state` arrived, on the `performance.now()` clock. */
  updateTime = -Infinity;
  /** The same on the wall clock, which also runs across a reload or a suspension. A backlog does not advance it. */
  updateWallTime = 0;
  #messageWallTime = 0;
  #backlogEndTime = -Infinity;
  /** @type {Speaker[]} */
  speakers = [];
  /** The number of connections so far. The station may have restarted before each. */
  connectionCount = 0;
  /** Whether the newest connection is still open. `isConnected` outlasts it while the state is recent. */
  isSocketOpen = false;
  /** The number of outages that may have ended an idle connection unnoticed. */
  timeoutCount = 0;
  /** The number of states received on the current connection. */
  #stateCount = 0;
  /**
   * Why the station refuses this page, which keeps trying.
   * @type {string | null}
   */
  refusal = null;
  #completeState;
  /** The echo of a grant keeps arriving after its release, and after a restart of the station. */
  #ownGrants = new Set();
  #updates = new EventTarget();

  /** @param {(state: any) => StationState} completeState Adds the fields that the station does not send. */
  constructor(completeState = (state) => state) {
    this.#completeState = completeState;
  }

  /**
   * Connects, and keeps the page rendered from the first state on.
   * @param {(session: Session) => () => void} startViews Returns the function that renders the views.
   */
  start(startViews) {
    /** @type {(() => void) | undefined} */
    let renderViews;
    const renderPage = () => renderViews?.();
    let silentCount = 0;
    setInterval(async () => {
      renderPage();
      if (++silentCount === PICTURE_TIMEOUT_COUNT) reconnectFrameSockets();
      if (silentCount === STATE_TIMEOUT_COUNT) this.timeoutCount++;
      if (silentCount % (socket.isReceiving ? STATE_TIMEOUT_COUNT : CONNECT_TIMEOUT_COUNT) !== 0) return;
      await socket.replaceIfSilent(() => silentCount >= STATE_TIMEOUT_COUNT);
    }, RENDER_INTERVAL_MS);
    for (const type of ["visibilitychange", "click"]) document.addEventListener(type, renderPage);
    const socket = new ReconnectingSocket(`events?client_id=${CLIENT_ID}`, {
      onOpen: () => {
        this.#stateCount = 0;
        this.connectionCount++;
        this.isSocketOpen = true;
      },
      onDisconnect: () => (this.isSocketOpen = false),
      onRefusal: (refusal) => {
        this.refusal = refusal;
        if (refusal && !renderViews) showPlaceholder("You are not connected", refusal);
      },
      onMessage: (changedFields) => {
        silentCount = 0;
        this.#stateCount++;
        this.state = this.#completeState({ ...this.state, ...JSON.parse(changedFields) });
        this.updateTime = performance.now();
        this.#recordWallTime();
        this.#ownGrants.add(this.state.own.grant);
        const speakers = this.state.slots.flatMap((slot, index) => this.#deriveSpeaker(slot, index) ?? []);
        this.speakers = speakers.filter((speaker) => !speakers.some((other) => isSuccessor(other, speaker)));
        renderViews ??= startViews(this);
        renderViews();
        this.#updates.dispatchEvent(new Event("update"));
      },
    });
  }

  /**
   * Resolves to whether `isMet` became true within `timeoutMs`.
   * @param {() => boolean} isMet
   * @param {number} timeoutMs
   */
  async waitUntil(isMet, timeoutMs) {
    const deadline = performance.now() + timeoutMs;
    while (!isMet() && performance.now() < deadline) {
      // States keep arriving while the timers of a hidden tab are throttled.
      await new Promise((resolve) => {
        setTimeout(resolve, POLL_INTERVAL_MS);
        this.#updates.addEventListener("update", resolve, { once: true });
      });
    }
    return isMet();
  }

  get isConnected() {
    return performance.now() - this.updateTime < CONNECTION_TIMEOUT_MS;
  }

  /** Whether `state` is the first of a new connection, so that it may come from a restarted station. */
  get isFirstState() {
    return this.#stateCount === 1;
  }

  get isFloorRequested() {
    return this.state.own.requested_media !== null;
  }

  get isPresenting() {
    return this.state.own.presenter === "presenting";
  }

  /** The speakers with the presenter first. */
  get rankedSpeakers() {
    return this.speakers.toSorted((first, second) => Number(second.isPresenter) - Number(first.isPresenter));
  }

  /** The speakers that are waiting for this station to hand the presenter role over. */
  get presenterCandidates() {
    if (!this.isPresenting) return [];
    return this.speakers.filter(({ slot, isOwn }) => !isOwn && this.state.slots[slot].presenter_requested);
  }

  /** The presenter's session description or inherited title. Only without a presenter does another speaker's count. */
  get description() {
    const { title, presenter, own } = this.state;
    if (this.isPresenting) return own.description || title;
    const speaker = this.rankedSpeakers.find(({ description, isPresenter }) => description || isPresenter);
    if (speaker?.isPresenter) return speaker.description || title;
    return title || (presenter === null ? (speaker?.description ?? "") : "");
  }

  get title() {
    return this.description.split("\n", 1)[0].slice(0, 200) || (this.speakers.length > 0 ? "Live seminar" : "Lectern");
  }

  #recordWallTime() {
    const wallTime = Date.now();
    if (this.isFirstState) this.#backlogEndTime = -Infinity;
    else if (wallTime - this.#messageWallTime > SUSPENSION_GAP_MS)
      this.#backlogEndTime = this.updateTime + SUSPENSION_GAP_MS;
    this.#messageWallTime = wallTime;
    if (this.updateTime >= this.#backlogEndTime) this.updateWallTime = wallTime;
  }

  /**
   * @param {SlotState} slot
   * @param {number} index
   * @returns {Speaker | null}
   */
  #deriveSpeaker(slot, index) {
    if (slot.sending_file) return null;
    const previous = this.speakers.find((speaker) => speaker.slot === index);
    if (slot.grant === null) {
      const isLost = slot.state === "unknown" && !this.state.link.slots[index].was_released;
      const isRetained = isLost && previous && this.updateTime - previous.heldTime < SPEAKER_RETENTION_MS;
      return isRetained
        ? { ...previous, isHeard: false, isPresenter: previous.isPresenter && this.state.presenter === null }
        : null;
    }
    const known = previous?.grant === slot.grant ? previous : undefined;
    const sources = slot.sources ?? known?.sources ?? [];
    const startTimes = sources.map((kind) => [kind, known?.sourceStartTimes[kind] ?? this.updateTime]);
    const joinTime = known?.joinTime ?? this.updateTime;
    const heardTime = this.updateTime - (slot.silence_ms ?? 0);
    return {
      slot: index,
      grant: slot.grant,
      name: slot.holder ?? "",
      sources,
      sourceStartTimes: Object.fromEntries(startTimes),
      description: slot.description ?? known?.description ?? "",
      isOwn: this.#ownGrants.has(slot.grant),
      isPresenter: slot.grant === this.state.presenter_grant,
      isHeard: true,
      hasTile: known?.hasTile || sources.length > 0 || heardTime - joinTime > QUESTION_GRANT_MS,
      joinTime,
      heldTime: this.updateTime,
      heardTime,
    };
  }
}
