/** @file The station's state, and the list of speakers derived from it. */

import { CLIENT_ID } from "./api.js";
import { ReconnectingSocket } from "./socket.js";

/** The station sends its state five times a second. */
const CONNECTION_TIMEOUT_MS = 1500;
/** How long a speaker stays visible, marked as frozen, once the state of its slot is unknown. */
const SPEAKER_RETENTION_MS = 5000;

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
 * @property {number} joinTime When the grant first appeared.
 * @property {number} heldTime When the slot was last known to be held.
 * @property {number} heardTime When the holder was last heard.
 */

export class Session {
  /** Complete from the first change notification on. */
  state = /** @type {StationState} */ ({});
  /** When `state` arrived, on the `performance.now()` clock. */
  updateTime = -Infinity;
  /** @type {Speaker[]} */
  speakers = [];
  /** The number of states received on the current connection. */
  #stateCount = 0;

  /** @param {() => void} onChange */
  connect(onChange) {
    new ReconnectingSocket(`events?client_id=${CLIENT_ID}`, {
      onOpen: () => (this.#stateCount = 0),
      onMessage: (changedFields) => {
        this.#stateCount++;
        this.state = { ...this.state, ...JSON.parse(changedFields) };
        this.updateTime = performance.now();
        this.speakers = this.state.slots.flatMap((slot, index) => this.#deriveSpeaker(slot, index) ?? []);
        onChange();
      },
    });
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

  /** The presenter's session description, or else the title that it inherited, or else another speaker's. */
  get description() {
    const speaker = this.rankedSpeakers.find(({ description }) => description);
    return (!speaker?.isPresenter && this.state.title) || (speaker?.description ?? "");
  }

  /**
   * @param {SlotState} slot
   * @param {number} index
   * @returns {Speaker | null}
   */
  #deriveSpeaker(slot, index) {
    const previous = this.speakers.find((speaker) => speaker.slot === index);
    if (slot.grant === null) {
      const isRetained =
        slot.state === "unknown" && previous && this.updateTime - previous.heldTime < SPEAKER_RETENTION_MS;
      return isRetained
        ? { ...previous, isHeard: false, isPresenter: previous.isPresenter && this.state.presenter === null }
        : null;
    }
    const known = previous?.grant === slot.grant ? previous : undefined;
    const sources = slot.sources ?? known?.sources ?? [];
    const startTimes = sources.map((kind) => [kind, known?.sourceStartTimes[kind] ?? this.updateTime]);
    return {
      slot: index,
      grant: slot.grant,
      name: slot.holder ?? "",
      sources,
      sourceStartTimes: Object.fromEntries(startTimes),
      description: slot.description ?? known?.description ?? "",
      // The echo of a released grant keeps arriving for one channel delay.
      isOwn: slot.grant === this.state.own.grant || Boolean(known?.isOwn),
      isPresenter: slot.grant === this.state.presenter_grant,
      isHeard: true,
      joinTime: known?.joinTime ?? this.updateTime,
      heldTime: this.updateTime,
      heardTime: this.updateTime - (slot.silence_ms ?? 0),
    };
  }
}
