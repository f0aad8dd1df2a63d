/** @file The seminars that this station has recorded, and their videos. */

import { RefusalError, sendLongCommand } from "../api.js";
import { createElement, findElement, formatCount, renderList, renderRows, setText } from "../dom.js";
import { formatDate, formatLength, formatSize } from "../files/format.js";
import { showNotice } from "../notices.js";
import { VideoPlayer } from "./video-player.js";

const POLL_INTERVAL_MS = 1000;

/** @param {RecordedSeminar} seminar */
const getTitle = ({ title }) => title || "Untitled seminar";

/** @param {RecordedSeminar} seminar */
function describeLosses({ lost_ms, outage_count, cut_off, missing_sound_ms, missing_picture_bytes }) {
  const cost = lost_ms > 0 ? formatLength(lost_ms) : "part of a speaker's turn";
  const outages = outage_count > 0 ? `${formatCount(outage_count, "outage")} cost ${cost}. ` : "";
  const parts = [
    missing_sound_ms > 0 ? `${missing_sound_ms < 1000 ? "under 1 s" : formatLength(missing_sound_ms)} of sound` : "",
    missing_picture_bytes > 0 ? `${formatSize(missing_picture_bytes)} of moving pictures` : "",
  ].filter(Boolean);
  const gaps = parts.length > 0 ? `It lacks ${parts.join(" and ")}. ` : "";
  return outages + gaps + (cut_off ? "The recording breaks off, so its end may be missing." : "");
}

/** @param {RecordedSeminar} seminar */
function describeVideo({ recording, video }) {
  if (recording && video.state !== "exporting") return "Being recorded. A video can be made when it has ended.";
  return {
    missing: "",
    outdated: "More was recorded after its video was made.",
    exporting: `Making the video: ${Math.floor(100 * (video.progress ?? 0))}%`,
    failed: `No video was made: ${video.error}.`,
    ready: `Video of ${formatSize(video.size_bytes ?? 0)}${video.warnings?.length ? ", with parts missing" : ""}`,
  }[video.state];
}

/** @param {RecordingList} listing */
function describeQuota({ quota_mib }) {
  if (quota_mib === null) return "";
  return `Above ${formatSize(quota_mib * 2 ** 20)}, the oldest seminar that is not pinned is deleted.`;
}

export class RecordingsPanel {
  #session;
  #sender;
  #player;
  #panel = findElement("#recordings-panel");
  /** @type {RecordedSeminar[]} */
  #seminars = [];
  /** @type {string[]} */
  #warnings = [];
  #hasQuota = false;
  #summary = "Reading the recordings…";
  /** Infinite while a request is pending, which the first one may be for minutes. */
  #nextPollTime = 0;

  /** @param {import("../main.js").App} app */
  constructor({ session, fileSender, audio }) {
    this.#session = session;
    this.#sender = fileSender;
    this.#player = new VideoPlayer(audio);
  }

  render() {
    const isExporting = this.#seminars.some(({ video }) => video.state === "exporting");
    if ((!this.#panel.hidden || isExporting) && performance.now() >= this.#nextPollTime) this.#pollSeminars();
    if (this.#panel.hidden) return;
    setText("#recordings-summary", this.#summary);
    renderRows("#seminars", "#seminar-template", this.#seminars, (row, seminar) => this.#renderRow(row, seminar));
    findElement("#skipped-recordings").hidden = this.#warnings.length === 0;
    renderList("#recording-warnings", this.#warnings, (warning) => createElement("li", {}, warning));
  }

  /**
   * @param {HTMLElement} row
   * @param {RecordedSeminar} seminar
   */
  #renderRow(row, seminar) {
    const { id, video, recording } = seminar;
    const findPart = (/** @type {string} */ selector) => findElement(selector, HTMLElement, row);
    setText(findPart("h3"), getTitle(seminar));
    setText(findPart(".time"), `${formatDate(seminar.time_s)} · ${formatLength(seminar.duration_ms)}`);
    setText(findPart(".speakers"), seminar.speakers.join(", "));
    setText(findPart(".losses"), describeLosses(seminar));
    setText(findPart(".video-status"), describeVideo(seminar));
    row.classList.toggle("failed", video.state === "failed");
    const [isExporting, isReady] = [video.state === "exporting", video.state === "ready"];
    const isComplete = isReady && !video.warnings?.length;
    const runCommand =
      (/** @type {string} */ method, action = "export") =>
      async () => {
        await sendLongCommand(method, `recordings/${id}/${action}`);
        if (this.#nextPollTime !== Infinity) this.#nextPollTime = 0;
      };
    const properties = {
      progress: { hidden: !isExporting, value: video.progress ?? 0 },
      ".export": { hidden: isExporting || isComplete || recording, onclick: runCommand("POST") },
      ".cancel": { hidden: !isExporting, onclick: runCommand("DELETE") },
      ".play": { hidden: !isReady, onclick: () => this.#player.open(id, getTitle(seminar)) },
      ".download": { hidden: !isReady, href: video.url ?? "" },
      ".pin": {
        hidden: !this.#hasQuota,
        ariaPressed: String(seminar.pinned),
        onclick: runCommand(seminar.pinned ? "DELETE" : "PUT", "pin"),
      },
      ".send": {
        hidden: !isReady || !this.#session.state.own.can_transmit,
        onclick: () => this.#sender.sendVideo(seminar),
      },
    };
    for (const [selector, values] of Object.entries(properties)) Object.assign(findPart(selector), values);
  }

  async #pollSeminars() {
    this.#nextPollTime = Infinity;
    try {
      const listing = /** @type {RecordingList} */ (await sendLongCommand("GET", "recordings"));
      this.#announceResult(listing.seminars);
      [this.#seminars, this.#warnings] = [listing.seminars, listing.warnings];
      this.#hasQuota = listing.quota_mib !== null;
      this.#summary = listing.seminars.length > 0 ? describeQuota(listing) : "No seminar has been recorded yet.";
    } catch (error) {
      if (error instanceof RefusalError) [this.#seminars, this.#warnings] = [[], []];
      this.#summary = error instanceof RefusalError ? `${error.reason}.` : "The station is not responding.";
    }
    this.#nextPollTime = performance.now() + POLL_INTERVAL_MS;
  }

  /** @param {RecordedSeminar[]} seminars The list that replaces the current one. */
  #announceResult(seminars) {
    const exportedId = this.#seminars.find(({ video }) => video.state === "exporting")?.id;
    const seminar = seminars.find(({ id }) => id === exportedId);
    if (seminar?.video.state === "ready") showNotice(`The video of ${getTitle(seminar)} is ready.`, "info");
    if (seminar?.video.state === "failed" && this.#panel.hidden) showNotice(describeVideo(seminar));
  }
}
