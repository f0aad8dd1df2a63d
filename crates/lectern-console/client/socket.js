/** @file A WebSocket to the station that reconnects until it is closed. */

const RETRY_DELAY_MS = 250;
const REFUSAL_RETRY_DELAY_MS = 3000;
const UNAUTHORIZED_STATUS = 401;

export class ReconnectingSocket {
  #path;
  #handlers;
  /** @type {WebSocket | null} */
  #socket = null;
  #isClosed = false;

  /**
   * @param {string} path The path after `/api/`.
   * @param {{onMessage: (data: any) => void, onOpen?: () => void, onRefusal?: (reason: string | null) => void}} handlers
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

  /** @param {Uint8Array} message Dropped if the connection is down. */
  send(message) {
    if (this.isOpen) this.#socket?.send(message);
  }

  /** Discards the connection with all its queued messages, and opens a new one. */
  reconnect() {
    if (!this.#socket) return;
    this.#disconnect();
    this.#retry();
  }

  /** @returns {Promise<unknown>} Resolves once the station has closed its side. */
  close() {
    this.#isClosed = true;
    return this.#disconnect();
  }

  #connect() {
    const socket = new WebSocket(`${location.origin.replace("http", "ws")}/api/${this.#path}`);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.#handlers.onOpen?.();
    socket.onmessage = (event) => this.#handlers.onMessage(event.data);
    socket.onclose = () => this.reconnect();
    this.#socket = socket;
  }

  async #disconnect() {
    const socket = this.#socket;
    if (!socket) return;
    this.#socket = socket.onopen = socket.onmessage = null;
    socket.close();
    await new Promise((resolve) => (socket.onclose = resolve));
  }

  /** Probes with HTTP first, because Chromium delays WebSockets by up to 5 s after many failures. */
  async #retry() {
    for (let delayMs = RETRY_DELAY_MS; ;) {
      await new Promise((resolve) => setTimeout(resolve, delayMs));
      const response = await fetch("/api/viewers").catch(() => null);
      const refusal = this.#handlers.onRefusal && response ? await explainRefusal(response) : null;
      if (this.#isClosed) return;
      this.#handlers.onRefusal?.(refusal);
      if (response?.ok && !refusal) return this.#connect();
      delayMs = refusal || response?.status === UNAUTHORIZED_STATUS ? REFUSAL_RETRY_DELAY_MS : RETRY_DELAY_MS;
    }
  }
}

/** @param {Response} response The answer to `GET /api/viewers`. */
async function explainRefusal(response) {
  if (response.status === UNAUTHORIZED_STATUS) return "The station's token has changed. Open its new link.";
  const { is_full, limit } = await response.json().catch(() => ({}));
  return is_full ? `The station is full, with ${limit} viewers. This page joins by itself when one leaves.` : null;
}
