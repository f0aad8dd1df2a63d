/** @file The row of thumbnails. Only those in view exist, so its cost does not depend on the deck's length. */

import { createElement, findElement } from "../dom.js";
import { reconcileMap } from "../reconcile.js";
import { PageImages } from "./page-images.js";

const THUMBNAIL_WIDTH_PX = 320;
const CACHED_THUMBNAIL_COUNT = 200;

export class Thumbnails {
  #position;
  #scroller = findElement("#thumbnails");
  #track = findElement("#thumbnail-track");
  #images;
  /** @type {Map<number, HTMLButtonElement>} */
  #buttons = new Map();
  /** The deck and the page that were last scrolled into view. */
  #centeredKey = "";

  /**
   * @param {import("./deck.js").DeckPosition} position
   * @param {() => void} requestRender
   */
  constructor(position, requestRender) {
    this.#position = position;
    this.#images = new PageImages({
      width: THUMBNAIL_WIDTH_PX,
      capacity: CACHED_THUMBNAIL_COUNT,
      onLoad: requestRender,
    });
    this.#scroller.onscroll = requestRender;
    this.#scroller.addEventListener("wheel", ({ deltaY }) => this.#scroller.scrollBy(deltaY, 0), { passive: true });
  }

  /** @param {DeckState | null} deck Null hides the thumbnails. */
  render(deck) {
    const [scroller, { page: currentPage }] = [this.#scroller, this.#position];
    scroller.hidden = !deck;
    if (!deck) {
      this.#centeredKey = "";
      return;
    }
    this.#track.style.setProperty("--page-count", String(deck.page_count));
    const pitch = this.#track.offsetWidth / deck.page_count;
    if (pitch === 0) return;
    if (this.#centeredKey !== `${deck.id}/${currentPage}`) {
      this.#centeredKey = `${deck.id}/${currentPage}`;
      scroller.scrollLeft = (currentPage - 0.5) * pitch - scroller.clientWidth / 2;
    }
    const firstPage = Math.floor(scroller.scrollLeft / pitch) + 1;
    const length = Math.min(Math.ceil(scroller.clientWidth / pitch) + 1, deck.page_count - firstPage + 1);
    const pages = Array.from({ length }, (_, offset) => firstPage + offset);
    this.#images.requestPages(deck, pages);
    reconcileMap(
      this.#buttons,
      pages,
      (page) => this.#createButton(page),
      (button) => button.remove(),
    );
    for (const [page, button] of this.#buttons) {
      const image = this.#images.getImage(page);
      button.ariaCurrent = page === currentPage ? "page" : null;
      button.classList.toggle("failed", image === null);
      if (button.firstChild !== (image ?? null)) button.replaceChildren(...(image ? [image] : []));
    }
  }

  /** @param {number} page */
  #createButton(page) {
    // The keys that turn pages reach every page, so Tab skips these buttons.
    const button = createElement("button", { ariaLabel: `Show slide ${page}`, tabIndex: -1 });
    button.dataset.page = String(page);
    button.style.setProperty("--page", String(page));
    button.onclick = () => {
      // The row stays still under the pointer.
      this.#centeredKey = this.#centeredKey.replace(/\d+$/, String(page));
      return this.#position.turnTo(page);
    };
    return this.#track.appendChild(button);
  }
}
