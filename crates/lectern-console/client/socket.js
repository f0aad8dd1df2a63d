/** @file A WebSocket to the station that reconnects until it is closed. */

const RETRY_DELAY_MS = 250;

export class ReconnectingSocket {
  #path;
  #handlers;
  /** @type {WebSocket | null} */
  #socket = null;
  #isClosed = false;

  /**
   * @param {string} path The path after `/api/`.
   * @param {{onMessage: (data: any) => void, onOpen?: () => void}} handlers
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
    let response;
    while (!response?.ok) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      response = await fetch("/api/floor", { method: "HEAD" }).catch(() => null);
      if (this.#isClosed) return;
    }
    this.#connect();
  }
}
