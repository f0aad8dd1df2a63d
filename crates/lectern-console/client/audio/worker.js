/** @file Receives, decodes and schedules all audio, so that a busy main thread cannot delay it. */

import { openAudioSocket, reconnectFrameSockets } from "../media/frame-socket.js";
import { reconcileMap } from "../reconcile.js";
import { SourcePlayer } from "./source-player.js";
import { SAMPLES_PER_MS } from "./timeline.js";

/** About 170 ms of render quanta: the mapping recovers that soon after the output stalls. */
const CLOCK_HISTORY_LENGTH = 64;
/** An output that has rendered nothing for this long is not running. */
const RENDER_TIMEOUT_MS = 200;
/** Concealment must reach the mixer before the sound system requests its next 10 ms. */
const CONCEALMENT_LEAD = 12 * SAMPLES_PER_MS;
const REPORT_INTERVAL_MS = 200;
/** Audio is still due for the playout delay and this margin after a speaker has left. */
const CLOSE_MARGIN_MS = 100;

/** @type {Map<string, SourcePlayer>} */
const players = new Map();
/**
 * The players of `players`, and those of the speakers that have just left.
 * @type {Map<string, SourcePlayer>}
 */
const openPlayers = new Map();
/** @type {MessagePort} */
let mixerPort;
/** The time from capture to rendering. */
let timeoutCount = 0;
let delayMs = 0;
let renderTime = -Infinity;
/**
 * Recent estimates of the `performance.now()` value at output position 0.
 * @type {number[]}
 */
let clockOrigins = [];

/** @type {import("./source-player.js").Mixer} */
const mixer = {
  locateFrame(captureTime) {
    const now = performance.now();
    if (now - renderTime > RENDER_TIMEOUT_MS) return null;
    const origin = Math.min(...clockOrigins);
    return {
      targetPosition: Math.round((captureTime + delayMs - origin) * SAMPLES_PER_MS),
      renderPosition: Math.round((now - origin) * SAMPLES_PER_MS),
    };
  },
  writeSamples: (slot, position, samples) => mixerPort.postMessage({ slot, position, samples }, [samples.buffer]),
};

/** @param {number} position The first output position that has not been rendered. */
function handleRenderProgress(position) {
  const now = performance.now();
  if (now - renderTime > RENDER_TIMEOUT_MS) clockOrigins = [];
  renderTime = now;
  if (clockOrigins.push(now - position / SAMPLES_PER_MS) > CLOCK_HISTORY_LENGTH) clockOrigins.shift();
  for (const player of openPlayers.values()) player.concealUntil(position + CONCEALMENT_LEAD);
}

/** @param {string} grant */
function openPlayer(grant) {
  const player = new SourcePlayer(grant, mixer);
  openPlayers.set(grant, player);
  return player;
}

/** @param {SourcePlayer} player */
function closePlayerLater(player) {
  setTimeout(() => {
    player.close();
    if (openPlayers.get(player.grant) === player) openPlayers.delete(player.grant);
  }, delayMs + CLOSE_MARGIN_MS);
}

function sendReports() {
  const reports = new Map();
  for (const [grant, player] of players) {
    reports.set(grant, { peakLevel: player.peakLevel, bufferMs: player.bufferMs, ...player.counts });
    player.peakLevel = 0;
  }
  postMessage(reports);
}

onmessage = (
  /** @type {MessageEvent<MessagePort | {grants: string[], mutedGrants: string[], delayMs: number, timeoutCount: number}>} */ {
    data,
  },
) => {
  if (data instanceof MessagePort) {
    mixerPort = data;
    mixerPort.onmessage = (event) => handleRenderProgress(event.data);
    return;
  }
  delayMs = data.delayMs;
  if (timeoutCount !== data.timeoutCount) reconnectFrameSockets();
  timeoutCount = data.timeoutCount;
  reconcileMap(players, data.grants, openPlayer, closePlayerLater);
  for (const [grant, player] of players) player.isAudible = !data.mutedGrants.includes(grant);
};

openAudioSocket((grant, frame) => openPlayers.get(grant)?.playFrame(frame));
setInterval(sendReports, REPORT_INTERVAL_MS);
