/** @file The files that this station is sending, is receiving and has received. */

import { sendCommand, sendLongCommand } from "../api.js";
import { findElement, renderRows, setText } from "../dom.js";
import { showNotice } from "../notices.js";
import { formatLength, formatSize } from "./format.js";
import { ReceivedFiles } from "./received-files.js";

/**
 * @typedef {object} Transfer
 * @property {string} id
 * @property {string} name
 * @property {string} status
 * @property {number | null} fraction The progress, or null if it has ended.
 * @property {boolean} [isFailed]
 * @property {() => unknown} [cancel]
 */

/**
 * @param {number} byteCount
 * @param {number} totalCount
 */
const formatProgress = (byteCount, totalCount) => `${formatSize(byteCount)} of ${formatSize(totalCount)}`;

/**
 * @param {import("./file-sender.js").Upload} upload
 * @returns {Transfer}
 */
function describeUpload({ id, file: { name, size }, sentBytes, controller }) {
  const status = `Copying to the station: ${formatProgress(sentBytes, size)}`;
  return { id, name, status, fraction: sentBytes / (size || 1), cancel: () => controller.abort() };
}

/** @param {import("../session.js").Session} session */
function explainWait({ state, isFloorRequested }) {
  const takenCount = state.slots.filter((slot) => slot.state === "held").length + Number(state.slot_reserved);
  const isSending = state.files.outgoing.some((file) => ["sending", "repeating"].includes(file.state));
  return !isFloorRequested && !isSending && takenCount + 1 >= state.slots.length
    ? "Waiting, because a file never takes the last free slot. Request the floor to send it in your own slot"
    : "Waiting for room on the channel";
}

/**
 * @param {OutgoingFile} file
 * @param {string} waitExplanation
 * @returns {Transfer}
 */
function describeOutgoingFile({ id, name, size_bytes, sent_bytes, state, repeat_left_s, error }, waitExplanation) {
  const progress = formatProgress(sent_bytes, size_bytes);
  const status = {
    waiting: `${sent_bytes < size_bytes ? progress : "Sent once"}. ${waitExplanation}`,
    sending: `Sending: ${progress}`,
    repeating: `Sent once. Repeating for ${formatLength(1000 * (repeat_left_s ?? 0))} more, for campuses that lost some`,
    finished: "Sent. Campuses cannot confirm that it arrived",
    failed: `Failed: ${error}`,
  }[state];
  const fraction = state === "finished" || state === "failed" ? null : sent_bytes / (size_bytes || 1);
  const cancel = () => sendCommand("DELETE", `files/outgoing/${id}`);
  return { id, name, status, fraction, isFailed: state === "failed", cancel };
}

/**
 * @param {IncomingFile} file
 * @returns {Transfer}
 */
function describeIncomingFile({ id, name, size_bytes, received_bytes, state, error }) {
  const progress = formatProgress(received_bytes, size_bytes);
  const status = {
    receiving: progress,
    interrupted: `Not on air now. ${progress} are kept until it is sent again`,
    verifying: "Verifying",
    refused: `Not stored: ${error}`,
  }[state];
  const isFailed = state === "refused";
  return { id, name, status, fraction: isFailed ? null : received_bytes / (size_bytes || 1), isFailed };
}

/**
 * @param {HTMLElement} row
 * @param {Transfer} transfer
 */
function renderTransfer(row, { name, status, fraction, isFailed = false, cancel }) {
  setText(findElement("bdi", HTMLElement, row), name);
  setText(findElement("small", HTMLElement, row), status);
  row.classList.toggle("failed", isFailed);
  const progress = findElement("progress", HTMLProgressElement, row);
  Object.assign(progress, { hidden: fraction === null, value: fraction ?? 0, ariaLabel: name });
  const button = findElement("button", HTMLButtonElement, row);
  Object.assign(button, { hidden: !cancel, onclick: cancel });
  setText(button, fraction === null ? "Remove" : "Cancel");
}

export class FilesPanel {
  #session;
  #sender;
  #receivedFiles = new ReceivedFiles();
  #unseenCount = 0;
  #isPreparingDeck = false;
  /**
   * The station's transfers at the previous render.
   * @type {OutgoingFile[]}
   */
  #previousFiles = [];
  /**
   * The transfers that a restart of the station ended. They stay listed until the user removes them.
   * @type {Transfer[]}
   */
  #lostTransfers = [];
  /**
   * The deck that was handed out last, and its transfer.
   * @type {{deckId: string, fileId: string} | null}
   */
  #handout = null;
  #handoutButtons = [...document.querySelectorAll(/** @type {"button"} */ (".hand-out"))];

  /** @param {import("../main.js").App} app */
  constructor({ session, fileSender }) {
    this.#session = session;
    this.#sender = fileSender;
    const input = findElement("#send-files", HTMLInputElement);
    findElement("#choose-files").onclick = () => input.click();
    input.onchange = () => {
      const files = [...(input.files ?? [])];
      input.value = "";
      return fileSender.sendFiles(files);
    };
    for (const button of this.#handoutButtons) button.onclick = () => this.#handOutDeck();
  }

  render() {
    const { files, own, deck } = this.#session.state;
    const isOpen = !findElement("#files-panel").hidden;
    const newCount = this.#receivedFiles.render(files.received);
    this.#unseenCount = isOpen ? 0 : this.#unseenCount + newCount;
    findElement("#new-file-count").hidden = this.#unseenCount === 0;
    setText("#new-file-count", String(this.#unseenCount));
    findElement("#send-tools").hidden = !own.can_transmit;

    this.#updateLostTransfers();
    const waitExplanation = explainWait(this.#session);
    const outgoing = [
      ...this.#lostTransfers,
      ...files.outgoing.map((file) => describeOutgoingFile(file, waitExplanation)),
      ...this.#sender.uploads.map(describeUpload),
    ];
    const handout = this.#handout?.deckId === deck?.id ? this.#handout : null;
    const isHandingOut = outgoing.some(({ id, fraction }) => id === handout?.fileId && fraction !== null);
    for (const button of this.#handoutButtons) {
      button.hidden = !deck;
      button.disabled = this.#isPreparingDeck || isHandingOut;
    }
    if (!isOpen) return;
    renderRows("#outgoing-files", "#transfer-template", outgoing, renderTransfer);
    renderRows("#incoming-files", "#transfer-template", files.incoming.map(describeIncomingFile), renderTransfer);
    findElement("#incoming-heading").hidden = files.incoming.length === 0;
    const usage = `${formatProgress(files.used_bytes, files.quota_bytes)} used.`;
    const summary = files.received.length > 0 ? usage : "No file has been received yet.";
    setText(
      "#files-summary",
      files.storing ? summary : "This station stores no files. Start it with --files-directory.",
    );
  }

  #updateLostTransfers() {
    const { state, isFirstState } = this.#session;
    const isAbsent = (/** @type {{id: string}} */ { id }) => !state.files.outgoing.some((file) => file.id === id);
    const lostFiles = isFirstState ? this.#previousFiles.filter(isAbsent) : [];
    this.#previousFiles = state.files.outgoing.filter((file) => !["finished", "failed"].includes(file.state));
    this.#lostTransfers = this.#lostTransfers.filter(isAbsent);
    for (const { id, name } of lostFiles) {
      const status = "Not finished, because the station restarted. Send it again";
      const cancel = () => (this.#lostTransfers = this.#lostTransfers.filter((transfer) => transfer.id !== id));
      this.#lostTransfers.push({ id, name, status, fraction: null, isFailed: true, cancel });
      this.#unseenCount++;
      showNotice(`${name}: ${status}.`);
    }
  }

  async #handOutDeck() {
    const { deck } = this.#session.state;
    const options = deck && (await this.#sender.confirmHandout(deck));
    if (!options) return;
    this.#isPreparingDeck = true;
    const request = sendLongCommand("POST", "deck/send", { ...options, deck_id: deck.id });
    const file = /** @type {OutgoingFile} */ (await request.finally(() => (this.#isPreparingDeck = false)));
    this.#handout = { deckId: deck.id, fileId: file.id };
    showNotice(`Sending ${file.name} to every campus. Files shows its progress, and can cancel it.`, "info");
  }
}
