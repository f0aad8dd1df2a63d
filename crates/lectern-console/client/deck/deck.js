/** @file The station's own deck: uploads files to it and turns its pages. */

import { sendCommand, sendFiles } from "../api.js";

/** The station's limit. A browser does not report a refusal that arrives during an upload. */
const MAX_DECK_MIB = 256;
/** The station cannot decode these, so the browser converts them if it can. */
const CONVERTED_TYPES = ["image/avif", "image/heic", "image/heif"];
/** The pushed state shows an accepted turn within this time. */
const STATE_DELAY_MS = 1000;
/** Holds whether this tab's user has chosen the deck since the station last presented. */
const GUEST_DECK_KEY = "deck.is_chosen_as_guest";

export const isGuestDeck = () => sessionStorage.getItem(GUEST_DECK_KEY) === "true";

/** @param {boolean} isChosenAsGuest */
export function setGuestDeck(isChosenAsGuest) {
  sessionStorage.setItem(GUEST_DECK_KEY, String(isChosenAsGuest));
}

/** @param {File} file */
async function convertImage(file) {
  const bitmap = CONVERTED_TYPES.includes(file.type) && (await createImageBitmap(file).catch(() => null));
  if (!bitmap) return file;
  const canvas = new OffscreenCanvas(bitmap.width, bitmap.height);
  canvas.getContext("bitmaprenderer")?.transferFromImageBitmap(bitmap);
  return new File([await canvas.convertToBlob()], `${file.name}.png`);
}

/**
 * Makes one PDF file or a set of images the station's deck. Rejects with a message for the user.
 * @param {File[]} selection Files other than images are left out of a set that has no PDF.
 * @param {AbortSignal} signal
 */
export async function uploadDeck(selection, signal) {
  const images = selection.filter(({ type, name }) => type.startsWith("image/") && !name.startsWith("."));
  const hasPdf = selection.some(({ type }) => type === "application/pdf");
  const files = hasPdf || images.length === 0 ? selection : images;
  if (files.reduce((sum, { size }) => sum + size, 0) > MAX_DECK_MIB * 2 ** 20) {
    throw new Error(`These slides are larger than the limit of ${MAX_DECK_MIB} MiB. Export a smaller PDF.`);
  }
  const form = new FormData();
  for (const file of files) form.append("file", await convertImage(file));
  return /** @type {DeckState} */ (await sendFiles("PUT", "deck", form, signal));
}

/**
 * Returns whether both are the same slides. Their `id` differs after a restart or a new export.
 * @param {DeckState | null} first
 * @param {DeckState | null} second
 */
export function isSameDeck(first, second) {
  return first !== null && first.name === second?.name && first.upload_id === second.upload_id;
}

/**
 * Returns the dropped files, and those directly inside a dropped directory.
 * @param {DataTransfer} transfer
 */
export async function listDroppedFiles({ items, files }) {
  const entry = items.length === 1 ? items[0].webkitGetAsEntry() : null;
  if (!entry?.isDirectory) return [...files];
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  /** @type {FileSystemEntry[]} */
  const entries = [];
  // Each call returns a further batch, and an empty one at the end.
  while (entries.length < entries.push(...(await new Promise((...callbacks) => reader.readEntries(...callbacks)))));
  const fileEntries = /** @type {FileSystemFileEntry[]} */ (entries.filter(({ isFile }) => isFile));
  return Promise.all(fileEntries.map((fileEntry) => new Promise((...callbacks) => fileEntry.file(...callbacks))));
}

export class DeckPosition {
  #session;
  /**
   * The newest turn of this tab, which counts until the pushed state has caught up.
   * @type {{deckId: string, page: number, expiryTime: number} | null}
   */
  #turn = null;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
  }

  /** The current page, counted from 1. */
  get page() {
    const [{ deck }, turn] = [this.#session.state, this.#turn];
    const isConfirmed = turn?.page === deck?.page && turn?.expiryTime !== Infinity;
    if (turn && (turn.deckId !== deck?.id || isConfirmed || performance.now() > turn.expiryTime)) this.#turn = null;
    return this.#turn?.page ?? deck?.page ?? 1;
  }

  /** @param {number} page Ignored if the deck has no such page. */
  async turnTo(page) {
    const { deck } = this.#session.state;
    if (!deck || page < 1 || page > deck.page_count) return;
    const turn = { deckId: deck.id, page, expiryTime: Infinity };
    this.#turn = turn;
    try {
      await sendCommand("PUT", "deck/page", { page });
      turn.expiryTime = performance.now() + STATE_DELAY_MS;
    } catch (error) {
      turn.expiryTime = 0;
      throw error;
    }
  }
}
