/** @file Asks for the repeat time, and hands files to the station one at a time. */

import { sendLongCommand, uploadFile } from "../api.js";
import { createElement, findElement, formatCount } from "../dom.js";
import { showNotice } from "../notices.js";
import { formatSize } from "./format.js";

/** The station's limit. */
const MAX_FILE_BYTES = 4 * 2 ** 30;

/**
 * @typedef {object} Upload A file on its way from this page to its station.
 * @property {string} id
 * @property {File} file
 * @property {number} sentBytes
 * @property {AbortController} controller
 */

/** @param {File} file */
const describeFile = ({ name, size }) => ({ name, detail: formatSize(size) });

export class FileSender {
  /** @type {Upload[]} */
  uploads = [];
  #uploadCount = 0;
  #previousUpload = Promise.resolve();
  #dialog = findElement("#send-dialog", HTMLDialogElement);

  constructor() {
    addEventListener("beforeunload", (event) => this.uploads.length > 0 && event.preventDefault());
  }

  /** Whether a dropped file is one to send. Otherwise it is a deck or a clip to present. */
  get takesDrops() {
    return this.#dialog.open || !findElement("#files-panel").hidden;
  }

  /** @param {File[]} files */
  async sendFiles(files) {
    const largeFile = files.find(({ size }) => size > MAX_FILE_BYTES);
    if (largeFile) throw new Error(`${largeFile.name} is larger than the limit of ${formatSize(MAX_FILE_BYTES)}.`);
    const options = files.length > 0 && (await this.#confirmSending(files.map(describeFile)));
    if (!options) return;
    for (const file of files) {
      const upload = { id: `upload-${this.#uploadCount++}`, file, sentBytes: 0, controller: new AbortController() };
      const removeUpload = () => (this.uploads = this.uploads.filter((other) => other !== upload));
      const query = new URLSearchParams({ name: file.name });
      if (options.repeat_s !== undefined) query.set("repeat_s", String(options.repeat_s));
      const { signal } = upload.controller;
      signal.onabort = removeUpload;
      this.uploads.push(upload);
      this.#previousUpload = this.#previousUpload
        .then(() => uploadFile(`files?${query}`, file, signal, (sentBytes) => (upload.sentBytes = sentBytes)))
        .catch((error) => void (signal.aborted || showNotice(`${file.name} was not sent. ${error.message}`)))
        .finally(removeUpload);
    }
  }

  /** @param {RecordedSeminar} seminar Its video is ready. */
  async sendVideo({ id, video }) {
    const options = await this.#confirmSending([{ name: video.name ?? "", detail: formatSize(video.size_bytes ?? 0) }]);
    if (!options) return;
    showNotice("Preparing the video for sending…", "info");
    await sendLongCommand("POST", `recordings/${id}/send`, options);
    if (findElement("#files-panel").hidden) findElement('[aria-controls="files-panel"]').click();
  }

  /** @param {DeckState} deck */
  confirmHandout({ name, page_count: pageCount }) {
    const detail = `${formatCount(pageCount, "slide")}, including any that you have not shown`;
    return this.#confirmSending([{ name, detail }]);
  }

  /**
   * Resolves to the user's choice, or to null if they cancel or a later drop replaces the question.
   * @param {{name: string, detail: string}[]} files
   * @returns {Promise<{repeat_s?: number} | null>}
   */
  #confirmSending(files) {
    const items = files.map(({ name, detail }) =>
      createElement("li", {}, createElement("bdi", {}, name), ` (${detail})`),
    );
    findElement("#files-to-send").replaceChildren(...items);
    this.#dialog.onclose?.(new Event("close"));
    this.#dialog.showModal();
    return new Promise((resolve) => {
      this.#dialog.onclose = () => {
        const { value } = findElement("#repeat-time", HTMLSelectElement);
        resolve(this.#dialog.returnValue !== "send" ? null : value ? { repeat_s: Number(value) } : {});
        this.#dialog.returnValue = "";
      };
    });
  }
}
