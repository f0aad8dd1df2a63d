/** @file Decides whether this page takes pictures as they were received, or asks the station for H.264. */

import { AV1_CONFIG, canDecode } from "./support.js";

/** After this many AV1 chains in a row have failed or fallen behind, the page uses H.264 until it is reloaded. */
const MAX_FAILURE_COUNT = 3;
/** Only a loopback address is a secure context without TLS. Transcoding would slow that computer further. */
const IS_STATION_LOCAL = location.protocol === "http:";

const isAv1Supported = canDecode(AV1_CONFIG);
let hasAv1Failed = false;

/** @returns {Promise<"received" | "h264">} */
export async function chooseCodec() {
  return (await isAv1Supported) && !hasAv1Failed ? "received" : "h264";
}

/** Detects a browser that claims to support AV1, but fails on one stream or is too slow for it. */
export class Av1Monitor {
  #failureCount = 0;

  /**
   * Returns whether the stream must be opened again, as H.264.
   * @param {boolean} isBehind Whether the decoder lags at the end of a chain.
   */
  recordChainEnd(isBehind) {
    if (isBehind && !IS_STATION_LOCAL) return this.recordFailure();
    this.#failureCount = 0;
    return false;
  }

  /** Returns whether the stream must be opened again, as H.264. */
  recordFailure() {
    hasAv1Failed ||= ++this.#failureCount >= MAX_FAILURE_COUNT;
    return hasAv1Failed;
  }
}
