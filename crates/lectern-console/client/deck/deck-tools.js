/** @file The presenter's view of the station's deck: its controls, its own page and the next one. */

import { findElement, setPressed, setText } from "../dom.js";
import { showNotice } from "../notices.js";
import { DeckPosition, isGuestDeck, setGuestDeck } from "./deck.js";
import { PageImages } from "./page-images.js";
import { drawPlaceholder } from "./placeholder.js";
import { Thumbnails } from "./thumbnails.js";

/** An unfinished page number is dropped after this long, so that the keys turn pages again. */
const PAGE_NUMBER_TIMEOUT_MS = 4000;
const CACHED_PAGE_COUNT = 6;

export class DeckTools {
  #session;
  #sources;
  #stage;
  #position;
  #thumbnails;
  #images = new PageImages({ capacity: CACHED_PAGE_COUNT, onLoad: () => this.render() });
  #numberField = findElement("#page-number", HTMLInputElement);
  #numberTimer = 0;
  /** @type {import("../stage/stage.js").OwnPage | null} */
  #placeholder = null;
  /** Full screen is often on a projector, where the audience must not see the coming pages. */
  #hasThumbnails = { window: true, fullscreen: false };
  /** @type {Set<string>} */
  #reportedProblems = new Set();
  /** Whether the user has gone back in the slides of another speaker, who is still on the stage. */
  #isBrowsing = false;

  /** @param {import("../main.js").App} app */
  constructor({ session, sources, stage }) {
    this.#session = session;
    this.#sources = sources;
    this.#stage = stage;
    const position = new DeckPosition(session);
    this.#position = position;
    this.#thumbnails = new Thumbnails(position, () => this.render());
    findElement("#first-slide").onclick = () => position.turnTo(1);
    findElement("#previous-slide").onclick = () => position.turnTo(position.page - 1);
    findElement("#next-slide").onclick = () => position.turnTo(position.page + 1);
    findElement("#last-slide").onclick = () => position.turnTo(session.state.deck?.page_count ?? 1);
    findElement("#show-thumbnails").onclick = () => {
      this.#hasThumbnails[this.#viewMode] = !this.#hasThumbnails[this.#viewMode];
    };
    this.#installNumberField();
  }

  get #viewMode() {
    return document.fullscreenElement ? "fullscreen" : "window";
  }

  render() {
    const { deck } = this.#session.state;
    const { page } = this.#position;
    // The keys of a station that only listens belong to the speaker's slides.
    const isListening = !this.#session.isFloorRequested && this.#stage.speaker?.isOwn === false;
    const shownDeck = this.#sources.isDeckShown && !isListening ? deck : null;
    const hasThumbnails = shownDeck !== null && this.#hasThumbnails[this.#viewMode];
    findElement("#slide-tools").hidden = !shownDeck;
    // A key that is meant for another speaker's slides must not broadcast a page of this deck.
    const isOtherSpeaker = (this.#stage.speaker ?? this.#stage.selection.awaitedSpeaker)?.isOwn === false;
    this.#isBrowsing =
      isOtherSpeaker && (this.#isBrowsing || document.querySelector("#history-tools.not-live") !== null);
    if (this.#session.isPresenting) setGuestDeck(false);
    const ignoresKeys = this.#isBrowsing || (isOtherSpeaker && !this.#session.isPresenting && !isGuestDeck());
    for (const control of document.querySelectorAll("#slide-tools > :not(#show-thumbnails)")) {
      control.toggleAttribute("data-ignores-keys", ignoresKeys);
    }
    findElement("#paused-deck").hidden = !deck?.is_uploaded || shownDeck !== null;
    setText("#paused-deck-name", deck ? `${deck.name}, slide ${page} of ${deck.page_count}` : "");
    setText("#slide-position", deck ? `Slide ${page} of ${deck.page_count}` : "");
    setPressed("#show-thumbnails", hasThumbnails);
    if (shownDeck) this.#images.requestPages(shownDeck, [page, page + 1, page - 1, page + 2]);
    this.#thumbnails.render(hasThumbnails ? shownDeck : null);
    this.#renderOwnPage(shownDeck, page);
    this.#renderNextPage(hasThumbnails ? shownDeck : null, page + 1);
    for (const problem of deck?.problems ?? []) {
      const key = `${deck?.id} ${problem}`;
      if (!this.#reportedProblems.has(key)) showNotice(`${deck?.name}: ${problem}.`);
      this.#reportedProblems.add(key);
    }
  }

  /**
   * Shows the page at once, and whether or not its echo arrives.
   * @param {DeckState | null} deck
   * @param {number} page
   */
  #renderOwnPage(deck, page) {
    const isOnAir = deck !== null && this.#session.state.own.floor === "on_air";
    const image = isOnAir ? this.#images.getImage(page) : null;
    const placeholderPage = (isOnAir && deck.placeholder_page) || undefined;
    if (placeholderPage !== this.#placeholder?.page) {
      this.#placeholder = placeholderPage ? { image: drawPlaceholder(placeholderPage), page: placeholderPage } : null;
      this.#stage.setOwnPage(this.#placeholder);
    }
    // The previous page stays until the image has loaded.
    if (image !== undefined && !this.#placeholder) this.#stage.setOwnPage(image && { image, page });
  }

  /**
   * @param {DeckState | null} deck
   * @param {number} page
   */
  #renderNextPage(deck, page) {
    const [figure, frame] = [findElement("#next-page"), findElement("#next-page-frame")];
    figure.hidden = !deck;
    const image = this.#images.getImage(page);
    // After a turn back, the stage shows this image until the earlier page has loaded.
    const freeImage = deck && image && !image.closest("#screen") ? image : null;
    if (frame.firstChild !== freeImage) frame.replaceChildren(...(freeImage ? [freeImage] : []));
    setText("#next-page-caption", deck && page > deck.page_count ? "This is the last slide" : `Next: slide ${page}`);
  }

  /** A digit moves the focus here, as `input/shortcuts.js` arranges, and Enter turns to the number. */
  #installNumberField() {
    const field = this.#numberField;
    const leaveField = () => document.activeElement === field && findElement("#stage").focus();
    field.onfocus = field.oninput = () => {
      clearTimeout(this.#numberTimer);
      this.#numberTimer = setTimeout(leaveField, PAGE_NUMBER_TIMEOUT_MS);
    };
    field.onblur = () => (field.value = "");
    field.onkeydown = async ({ key }) => {
      if (key !== "Enter") return;
      const [text, pageCount] = [field.value.trim(), this.#session.state.deck?.page_count ?? 0];
      leaveField();
      if (/^\d+$/.test(text) && Number(text) >= 1 && Number(text) <= pageCount) {
        const turn = this.#position.turnTo(Number(text));
        this.render();
        await turn;
      } else if (text) {
        showNotice(`There is no slide ${text}. The slides are numbered 1 to ${pageCount}.`, "info");
      }
    };
  }
}
