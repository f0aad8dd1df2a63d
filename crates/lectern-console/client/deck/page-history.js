/** @file Lets a viewer go back through the pages that a speaker has shown, and return to live. */

import { fetchResource, OutageError } from "../api.js";
import { createElement, findElement, setText } from "../dom.js";
import { H264_CONFIG } from "../media/support.js";

/**
 * @param {ArrayBuffer} keyframe
 * @returns {Promise<HTMLCanvasElement>}
 */
async function decodePage(keyframe) {
  const canvas = createElement("canvas", { role: "img" });
  const drawPicture = (/** @type {VideoFrame} */ picture) => {
    Object.assign(canvas, { width: picture.displayWidth, height: picture.displayHeight });
    canvas.getContext("2d", { alpha: false })?.drawImage(picture, 0, 0);
    picture.close();
  };
  // A failure also rejects `flush`, and closes the decoder.
  const decoder = new VideoDecoder({ output: drawPicture, error: () => {} });
  decoder.configure(H264_CONFIG);
  decoder.decode(new EncodedVideoChunk({ type: "key", timestamp: 0, data: keyframe }));
  await decoder.flush();
  decoder.close();
  return canvas;
}

/**
 * @param {string} label
 * @param {string} title
 * @param {string} shortcuts
 * @param {() => unknown} onclick
 */
function createButton(label, title, shortcuts, onclick) {
  const button = createElement("button", { title, ariaKeyShortcuts: shortcuts, onclick }, label);
  button.toggleAttribute("data-repeatable");
  return button;
}

export class PageHistory {
  /**
   * The picture of the selected page.
   * @type {HTMLCanvasElement | null}
   */
  #canvas = null;
  /** The deck of that page, which may return after a restart of its speaker's station. */
  #deckId = NaN;
  /**
   * The last seminar that the station named.
   * @type {string | null}
   */
  #seminarId = null;
  #onChange;
  /** @type {ShownDeck | null} */
  #deck = null;
  #slot = 0;
  /**
   * The page that the user selected, or null for live.
   * @type {number | null}
   */
  #page = null;
  #position = createElement("output", { id: "history-position" });
  #backButton = createButton("‹ Back", "Go back a slide, only for you", "ArrowLeft PageUp", () => this.#moveBy(-1));
  #forwardButton = createButton("Forward ›", "Go forward again", "ArrowRight PageDown", () => this.#moveBy(1));
  #liveButton = createButton("Return to live", "Return to the live screen", "End", () => this.#showPage(null));
  #tools = createElement("span", { id: "history-tools", hidden: true });

  /** @param {() => void} onChange Called when `canvas` has changed. */
  constructor(onChange) {
    this.#onChange = onChange;
    this.#liveButton.className = "primary";
    // The buttons that are always there come last, so that they never move.
    this.#tools.append(this.#liveButton, this.#position, this.#backButton, this.#forwardButton);
    findElement("#stage").append(this.#tools);
  }

  /** The page that covers the live picture, while its deck is on the stage. */
  get canvas() {
    return this.#deck && this.#canvas;
  }

  /**
   * @param {StationState} state
   * @param {import("../session.js").Speaker | undefined} speaker The speaker on the stage.
   */
  render(state, speaker) {
    const deck = speaker && !speaker.isOwn ? state.shown_decks[speaker.slot] : null;
    if (deck && deck.id !== this.#deckId) [this.#page, this.#canvas, this.#deckId] = [null, null, deck.id];
    // The next seminar starts live, even with the same deck.
    const seminarId = state.seminar_id ?? this.#seminarId;
    if (this.#seminarId !== null && seminarId !== this.#seminarId) this.#page = this.#canvas = null;
    this.#seminarId = seminarId;
    [this.#deck, this.#slot] = [deck, speaker?.slot ?? 0];
    this.#renderTools();
  }

  #renderTools() {
    const [deck, page] = [this.#deck, this.#page];
    this.#tools.hidden = !deck;
    this.#tools.classList.toggle("not-live", page !== null);
    this.#liveButton.hidden = page === null;
    this.#backButton.disabled = this.#findNeighbor(-1) === undefined;
    this.#forwardButton.disabled = this.#findNeighbor(1) === undefined;
    const shownPage = page ?? deck?.page;
    const position = shownPage ? `Slide ${shownPage} of ${deck?.page_count}` : "";
    setText(this.#position, page === null ? position : `Not live: ${position.toLowerCase()}`);
  }

  /**
   * Returns the nearest page in `direction` that has been shown, or null if that is the live screen.
   * @param {1 | -1} direction
   */
  #findNeighbor(direction) {
    if (!this.#deck) return undefined;
    const { shown_pages: pages, page: livePage } = this.#deck;
    // A shared screen comes after all pages.
    const currentPage = this.#page ?? livePage ?? Infinity;
    const page =
      direction < 0 ? pages.findLast((page) => page < currentPage) : pages.find((page) => page > currentPage);
    const isLive = page === undefined ? direction > 0 && livePage === null && this.#page !== null : page === livePage;
    return isLive ? null : page;
  }

  /** @param {1 | -1} direction */
  #moveBy(direction) {
    const page = this.#findNeighbor(direction);
    return page === undefined ? undefined : this.#showPage(page);
  }

  /** @param {number | null} page */
  async #showPage(page) {
    this.#page = page;
    this.#renderTools();
    let canvas = null;
    try {
      const response = page === null ? null : await fetchResource(`slots/${this.#slot}/pages/${page}`);
      if (response && !response.ok) throw new Error((await response.json()).error);
      canvas = response && (await decodePage(await response.arrayBuffer()));
      canvas?.setAttribute("aria-label", `Slide ${page}`);
    } catch (cause) {
      if (this.#page === page) this.#showPage(null);
      if (cause instanceof OutageError) throw cause;
      throw new Error(`Slide ${page} is no longer available.`, { cause });
    }
    if (this.#page !== page) return;
    this.#canvas = canvas;
    this.#onChange();
  }
}
