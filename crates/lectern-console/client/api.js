/** @file Commands to the station. They are sent one at a time, so that they apply in order. */

import { showNotice } from "./notices.js";

const REQUEST_TIMEOUT_MS = 5000;
const UNSTORED_NOTICE = "That took effect, but the station's disk has not stored it. A restart would lose it.";

/** Identifies this page load, so that the station can release its floor request when it ends. */
export const CLIENT_ID = crypto.getRandomValues(new BigUint64Array(1))[0].toString(16);

/** A command that the station refused. */
export class RefusalError extends Error {
  /**
   * @param {string} reason The station's own words.
   * @param {number} status The HTTP status code.
   */
  constructor(reason, status) {
    super(`The station refused: ${reason}.`);
    this.reason = reason;
    this.status = status;
  }
}

/** A request that the station did not answer. */
export class OutageError extends Error {
  /** @param {unknown} [cause] */
  constructor(cause) {
    super("The station is not responding.", { cause });
  }
}

/**
 * The last command of each queue. A mute or a release must not wait behind a command that waits for the disk.
 * @type {Record<"floor" | "other", Promise<unknown>>}
 */
const previousCommands = { floor: Promise.resolve(), other: Promise.resolve() };

/**
 * Sends a command after all earlier ones of its queue have finished.
 * @param {string} method
 * @param {string} path The path after `/api/`.
 * @param {object} [body]
 * @returns {Promise<unknown>} Resolves to the response. Rejects with a message for the user.
 */
export async function sendCommand(method, path, body = {}) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const options = { ...encodeCommand(method, body), signal };
  const queue = /^(floor|presenter)/.test(path) ? "floor" : "other";
  const command = previousCommands[queue].then(() => sendRequest(path, options));
  previousCommands[queue] = command.catch(() => {});
  // That marks `command` as handled. The caller gets another promise, whose unhandled rejection is shown.
  return await command;
}

/**
 * Sends a command that waits for the station's disk. It has no timeout, and commands do not wait for it.
 * @param {string} method
 * @param {string} path The path after `/api/`.
 * @param {object} [body]
 */
export function sendLongCommand(method, path, body = {}) {
  return sendRequest(path, encodeCommand(method, body));
}

/**
 * @param {string} method
 * @param {object} body
 */
const encodeCommand = (method, body) => ({ method, body: method === "GET" ? null : JSON.stringify(body) });

/**
 * Uploads files. It has no timeout, and commands do not wait for it.
 * @param {string} method
 * @param {string} path The path after `/api/`.
 * @param {FormData} body
 * @param {AbortSignal} signal
 */
export function sendFiles(method, path, body, signal) {
  return sendRequest(path, { method, body, signal });
}

/**
 * Uploads one file as the body of a POST request. Only `XMLHttpRequest` reports an upload's progress.
 * @param {string} path The path after `/api/`.
 * @param {File} file
 * @param {AbortSignal} signal
 * @param {(sentBytes: number) => void} onProgress
 */
export async function uploadFile(path, file, signal, onProgress) {
  signal.throwIfAborted();
  const request = new XMLHttpRequest();
  request.open("POST", `/api/${path}`);
  request.responseType = "json";
  request.upload.onprogress = ({ loaded }) => onProgress(loaded);
  signal.addEventListener("abort", () => request.abort());
  await new Promise((resolve) => Object.assign(request, { onloadend: resolve }).send(file));
  if (request.status === 0) throw new Error("It cannot be read, or the station ended the connection.");
  if (request.status !== 200) throw new RefusalError(request.response?.error, request.status);
}

/** @param {unknown} cause */
const throwOutageError = (cause) => Promise.reject(new OutageError(cause));

/**
 * Like `fetch`, but it rejects with an `OutageError`.
 * @param {string} path The path after `/api/`.
 * @param {RequestInit} [options]
 */
export const fetchResource = (path, options) => fetch(`/api/${path}`, options).catch(throwOutageError);

/**
 * @param {string} path
 * @param {RequestInit} options
 * @returns {Promise<unknown>}
 */
async function sendRequest(path, options) {
  const response = await fetchResource(path, options);
  // A proxy in front of a stopped station answers with a page of its own.
  const result = await response.json().catch(throwOutageError);
  if (!response.ok) throw new RefusalError(result.error, response.status);
  if (result?.is_stored === false) showNotice(UNSTORED_NOTICE);
  return result;
}
