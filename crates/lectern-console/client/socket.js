/** @file A WebSocket to the station that reconnects until it is closed. */

const RETRY_DELAY_MS = 250;
const REFUSAL_RETRY_DELAY_MS = 3000;
/** A request that was sent during an outage of the network is answered late or never. */
const PROBE_TIMEOUT_MS = 4000;
const UNAUTHORIZED_STATUS = 401;
/** The station has given a capture's source to another client, from which a new connection would take it back. */
const REPLACED_CLOSE_CODE = 4001;

/**
 * Tells the other threads and tabs that the station is back. A hidden tab's timers fire only once a second, but not
 * those of its workers.
 */
const returnChannel = new BroadcastChannel("station.returned");

/** @param {number} delayMs Another thread that finds the station back ends the wait earlier. */
function waitForRetry(delayMs) {
  const controller = new AbortController();
  return new Promise((resolve) => {
    setTimeout(resolve, delayMs);
    returnChannel.addEventListener("message", resolve, { signal: controller.signal });
  }).finally(() => controller.abort());
}

const probeStation = () => fetch("/api/viewers", { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) }).catch(() => null);

export class ReconnectingSocket {
  #path;
  #handlers;
  /** @type {WebSocket | null} */
  #socket = null;
  #isClosed = false;
  #hasMessage = false;

  /**
   * @param {string | (() => string)} path The path after `/api/`, or a function that returns it for each connection.
   * @param {{onMessage: (data: any) => void, onOpen?: () => void, onDisconnect?: () => void,
   *   onRefusal?: (reason: string | null) => void, onReplaced?: () => void, onClose?: () => void}} handlers
   *   A socket with `onRefusal` is the one that counts as a viewer, and waits while the station is full.
   */
  constructor(path, handlers) {
    this.#path = path;
    this.#handlers = handlers;
    this.#connect();
  }

  get isOpen() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  /** Whether the current connection is open and has delivered a message. */
  get isReceiving() {
    return this.isOpen && this.#hasMessage;
  }

  /** @param {Uint8Array | string} message Dropped if the connection is down. */
  send(message) {
    if (this.isOpen) this.#socket?.send(message);
  }

  /**
   * Discards the connection with all its queued messages, and opens a new one.
   * @param {boolean} isLost Whether the station ended a working connection.
   */
  reconnect(isLost = false) {
    if (!this.#socket) return;
    this.#disconnect();
    this.#handlers.onDisconnect?.();
    this.#retry(isLost);
  }

  /**
   * Replaces a connection that stays silent although the station answers. The station
   * ends a connection during an outage of the network, which a page that only receives never learns.
   * @param {() => boolean} isSilent
   */
  async replaceIfSilent(isSilent) {
    const socket = this.#socket;
    while (socket && socket === this.#socket && isSilent()) {
      const response = await probeStation();
      await waitForRetry(RETRY_DELAY_MS);
      if (response && socket === this.#socket && isSilent()) this.reconnect();
    }
  }

  /**
   * @param {number} [code]
   * @returns {Promise<unknown>} Resolves once the station has closed its side.
   */
  close(code) {
    this.#isClosed = true;
    this.#handlers.onClose?.();
    return this.#disconnect(code);
  }

  #connect() {
    const path = typeof this.#path === "string" ? this.#path : this.#path();
    const socket = new WebSocket(`${location.origin.replace("http", "ws")}/api/${path}`);
    const startTime = performance.now();
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.#handlers.onOpen?.();
    this.#hasMessage = false;
    socket.onmessage = (event) => {
      this.#hasMessage = true;
      this.#handlers.onMessage(event.data);
    };
    socket.onclose = ({ code }) => {
      if (code !== REPLACED_CLOSE_CODE) return this.reconnect(performance.now() - startTime > RETRY_DELAY_MS);
      this.#socket = null;
      this.#handlers.onReplaced?.();
    };
    this.#socket = socket;
  }

  /** @param {number} [code] */
  async #disconnect(code) {
    const socket = this.#socket;
    if (!socket) return;
    this.#socket = socket.onopen = socket.onmessage = null;
    socket.close(code);
    await new Promise((resolve) => (socket.onclose = resolve));
  }

  /**
   * Probes with HTTP first, because Chromium delays WebSockets by up to 5 s after many failures.
   * @param {boolean} wasDown
   */
  async #retry(wasDown) {
    for (let delayMs = RETRY_DELAY_MS; ;) {
      await waitForRetry(delayMs);
      const response = await probeStation();
      const refusal = this.#handlers.onRefusal && response ? await explainRefusal(response) : null;
      if (this.#isClosed) return;
      this.#handlers.onRefusal?.(refusal);
      if (response?.ok && wasDown) returnChannel.postMessage(null);
      if (response?.ok && !refusal) return this.#connect();
      wasDown = !response?.ok;
      delayMs = refusal || response?.status === UNAUTHORIZED_STATUS ? REFUSAL_RETRY_DELAY_MS : RETRY_DELAY_MS;
    }
  }
}

/** @param {Response} response The answer to `GET /api/viewers`. */
async function explainRefusal(response) {
  const { is_full, limit, error } = await response.json().catch(() => ({}));
  if (response.status === UNAUTHORIZED_STATUS) {
    const isUserRefused = error?.startsWith("the user ");
    return isUserRefused ? `The station refused: ${error}.` : "The station's token has changed. Open its new link.";
  }
  return is_full ? `The station is full, with ${limit} viewers. This page joins by itself when one leaves.` : null;
}
