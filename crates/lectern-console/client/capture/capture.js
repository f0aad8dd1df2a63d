/** @file The main thread's handle on one capture worker. */

import { closeInput, SOURCE_NAMES } from "./devices.js";
import { openSamplePort, readTrack } from "./track-reader.js";

const CLOSE_TIMEOUT_MS = 2000;
/** A first connection takes the source from any other client, so it must not come long after the user's choice. */
const FIRST_OPEN_TIMEOUT_MS = 5000;
/** Exceeds the age of a state that was on its way when the capture connected. */
const UNLISTED_TIMEOUT_MS = 1000;

/** @param {MediaKind} kind */
export const createOutageError = (kind) =>
  new Error(`The station is not responding, so the ${SOURCE_NAMES[kind]} stays off. Try again when it is back.`);

export class Capture {
  /** Whether the station has replaced its configured input with this capture. */
  isOpen = false;
  /** @type {MediaStreamTrack | null} */
  track = null;
  /** When a shared screen last showed motion. */
  motionTime = -Infinity;
  /** When a shared screen last changed. */
  changeTime = performance.now();
  /** Resolves when `isOpen` first becomes true. Rejects if the station does not serve the worker or connect in time. */
  firstOpen;
  /** Since when the station's state has lacked this capture although it is open. */
  #unlistedTime = Infinity;
  #rateKbps;
  #onError;
  #trackController = new AbortController();
  #worker = new Worker(new URL("worker.js", import.meta.url), { type: "module" });

  /**
   * @param {MediaKind} kind
   * @param {number} rateKbps
   * @param {{onReconnect: () => void, onReplaced: () => void, onError: (message: string) => void}} handlers
   */
  constructor(kind, rateKbps, { onReconnect, onReplaced, onError }) {
    let wasOpen = false;
    let [resolveFirstOpen, rejectFirstOpen] = [() => {}, () => {}];
    this.firstOpen = new Promise((resolve, reject) => {
      resolveFirstOpen = () => resolve(null);
      rejectFirstOpen = () => reject(createOutageError(kind));
    });
    setTimeout(rejectFirstOpen, FIRST_OPEN_TIMEOUT_MS);
    this.#worker.onmessage = ({ data }) => {
      if (data.type === "error") onError(data.message);
      if (data.type === "heartbeat") this.#sendRequest({ type: "heartbeat" });
      if (data.type === "motion") this.motionTime = performance.now();
      if (data.type === "changed") this.changeTime = performance.now();
      if (data.type === "replaced") onReplaced();
      if (data.type === "disconnected") this.isOpen = false;
      if (data.type === "opened") {
        if (wasOpen) onReconnect();
        this.isOpen = wasOpen = true;
        this.#unlistedTime = Infinity;
        resolveFirstOpen();
      }
    };
    this.#worker.onerror = (event) => {
      event.preventDefault();
      if (event.message) onError(event.message);
      else rejectFirstOpen();
    };
    this.#onError = onError;
    this.#rateKbps = rateKbps;
    this.#sendRequest({ type: "open", kind, rateKbps });
  }

  /**
   * Replaces a connection that the station has ended during an outage, which TCP reports only after its backoff.
   * @param {boolean} isListed Whether the station's state has a capture of this kind.
   * @param {number} stateTime When that state arrived.
   */
  checkConnection(isListed, stateTime) {
    this.#unlistedTime = isListed || !this.isOpen ? Infinity : Math.min(this.#unlistedTime, stateTime);
    if (stateTime - this.#unlistedTime < UNLISTED_TIMEOUT_MS) return;
    this.isOpen = false;
    this.#sendRequest({ type: "reconnect" });
  }

  /**
   * Follows a change of the slot's capacity.
   * @param {number} rateKbps
   */
  setRate(rateKbps) {
    if (rateKbps !== this.#rateKbps) this.#sendRequest({ type: "rate", rateKbps });
    this.#rateKbps = rateKbps;
  }

  /** @param {import("./devices.js").Input} input Replaces the previous input. */
  sendInput(input) {
    this.#replaceTrack(input.track);
    const { signal } = this.#trackController;
    signal.addEventListener("abort", () => closeInput(input));
    if (input.readPictures) {
      input.readPictures((picture) => this.#sendRequest({ type: "picture", picture }, [picture]), signal);
    } else {
      const stream = readTrack(input.track, signal);
      this.#sendRequest({ type: "stream", stream }, [stream]);
    }
    if (!input.soundTrack) return;
    const reportFailure = (/** @type {Error} */ error) => this.#onError(error.message);
    openSamplePort(input.soundTrack, signal, reportFailure)
      .then((port) => port && this.#sendRequest({ type: "sound", port }, [port]))
      .catch(reportFailure);
  }

  /**
   * Stops the device at once, and resolves when the station has closed the capture.
   * @param {boolean} keepsSource Whether the source stays in the floor request.
   */
  async close(keepsSource) {
    this.#replaceTrack(null);
    this.#sendRequest({ type: "close", keepsSource });
    await new Promise((resolve) => {
      this.#worker.onmessage = ({ data }) => data.type === "closed" && resolve(null);
      setTimeout(resolve, CLOSE_TIMEOUT_MS);
    });
    this.#worker.terminate();
  }

  /** @param {MediaStreamTrack | null} track */
  #replaceTrack(track) {
    this.#trackController.abort();
    this.#trackController = new AbortController();
    this.track = track;
  }

  /**
   * @param {import("./worker.js").CaptureRequest} request
   * @param {Transferable[]} transfer
   */
  #sendRequest(request, transfer = []) {
    this.#worker.postMessage(request, transfer);
  }
}
