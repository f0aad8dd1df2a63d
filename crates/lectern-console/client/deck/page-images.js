/** @file Loads the station's previews of its own deck. */

import { createElement } from "../dom.js";

/** A preview that failed because the station was restarting is requested again after this time. */
const RETRY_DELAY_MS = 3000;

/**
 * The previews of one size. Only one loads at a time: a browser has six connections to the station,
 * and a page turn must never wait for one.
 */
export class PageImages {
  #query;
  #capacity;
  #onLoad;
  #deckId = "";
  /**
   * By page, the oldest first. A number is the time of a failure.
   * @type {Map<number, HTMLImageElement | number>}
   */
  #images = new Map();
  /** @type {number[]} */
  #neededPages = [];
  #isLoading = false;

  /**
   * @param {{width?: number, capacity: number, onLoad: () => void}} options Without `width`, previews
   *   have the size on air. `capacity` is the number of images that are kept.
   */
  constructor({ width, capacity, onLoad }) {
    this.#query = width ? `&width=${width}` : "";
    this.#capacity = capacity;
    this.#onLoad = onLoad;
  }

  /**
   * Returns the image of `page`, null if it has failed, or undefined if it has not loaded yet.
   * @param {number} page
   */
  getImage(page) {
    const image = this.#images.get(page);
    return typeof image === "number" ? null : image;
  }

  /**
   * @param {DeckState} deck
   * @param {number[]} pages The pages to load, the most urgent first.
   */
  requestPages(deck, pages) {
    if (deck.id !== this.#deckId) this.#images = new Map();
    this.#deckId = deck.id;
    this.#neededPages = pages.filter((page) => page >= 1 && page <= deck.page_count);
    for (const page of this.#images.keys()) {
      if (this.#images.size > this.#capacity && !pages.includes(page)) this.#images.delete(page);
    }
    this.#loadNextPage();
  }

  async #loadNextPage() {
    const images = this.#images;
    const page = this.#neededPages.find((page) => {
      const image = images.get(page) ?? -Infinity;
      return typeof image === "number" && performance.now() - image > RETRY_DELAY_MS;
    });
    if (page === undefined || this.#isLoading) return;
    this.#isLoading = true;
    const src = `/api/deck/pages/${page}?deck_id=${this.#deckId}${this.#query}`;
    const image = createElement("img", { src, alt: `Slide ${page}`, draggable: false });
    const result = await image.decode().then(
      () => image,
      () => performance.now(),
    );
    images.set(page, result);
    this.#isLoading = false;
    this.#onLoad();
  }
}
