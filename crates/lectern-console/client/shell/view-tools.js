/** @file The heading, the panel switches, sound and full screen. */

import { findElement, setPressed, setText } from "../dom.js";
import { isSignalLost } from "../freshness.js";

/** In full screen, the header and the toolbar disappear after this long without input. */
const IDLE_TIMEOUT_MS = 3000;

/** Asks for the Escape key, which would otherwise leave full screen instead of a text field or a panel. */
async function enterFullscreen() {
  // Firefox implements the option, and Chromium the Keyboard Lock API.
  await document.documentElement.requestFullscreen(/** @type {FullscreenOptions} */ ({ keyboardLock: "browser" }));
  await navigator.keyboard?.lock(["Escape"]).catch(console.debug);
}

export class ViewTools {
  #session;
  #audio;
  #panelButtons = [...findElement("nav").querySelectorAll("button")];
  #inputTime = performance.now();

  /** @param {import("../main.js").App} app */
  constructor({ session, audio }) {
    this.#session = session;
    this.#audio = audio;
    for (const button of this.#panelButtons) {
      button.onclick = () => this.#openPanel(button.ariaExpanded === "true" ? null : button);
    }
    this.#openPanel(null);
    findElement("#sound").onclick = () => audio.toggleMute();
    findElement("#fullscreen").onclick = () =>
      document.fullscreenElement ? document.exitFullscreen() : enterFullscreen();
    addEventListener("keydown", (event) => this.#handleEscape(event));
    for (const type of ["pointermove", "pointerdown", "focusin"]) {
      addEventListener(type, () => (this.#inputTime = performance.now()));
    }
    for (const element of document.querySelectorAll("[inert]")) element.removeAttribute("inert");
  }

  render() {
    const { state, speakers, title, isFloorRequested } = this.#session;
    setText("#title", title);
    setText("title", `${isFloorRequested && state.own.floor === "on_air" ? "On air · " : ""}${title} · ${state.name}`);
    // A presenter that receives nothing keeps its role, although it no longer hears itself named.
    const presenter = this.#session.isPresenting ? state.name : state.presenter;
    const loss = state.lost_presenter ? `The presenter, ${state.lost_presenter}, was lost` : "No presenter";
    const absence = isSignalLost(this.#session) ? "No signal" : loss;
    setText("#subtitle", presenter === null ? absence : `Presented by ${presenter}`);
    setText("#station-name", state.name);
    setPressed("#sound", !this.#audio.isMuted && !this.#audio.isBlocked);
    setPressed("#fullscreen", document.fullscreenElement !== null);
    const hasAudio = speakers.some(({ isOwn, sources }) => !isOwn && sources.includes("audio"));
    findElement("#enable-sound").hidden = !(this.#audio.isBlocked && hasAudio);
    findElement("#sound-off").hidden = !this.#audio.isMuted;
    const isIdle = performance.now() - this.#inputTime > IDLE_TIMEOUT_MS;
    document.body.classList.toggle("idle", isIdle);
    document.body.classList.toggle("on-air", isFloorRequested && state.own.grant !== null);
  }

  /**
   * Closes the panel, or else leaves full screen, unless a text field, the pointer or a dialog used the key.
   * @param {KeyboardEvent} event
   */
  #handleEscape(event) {
    if (event.key !== "Escape" || event.defaultPrevented || event.repeat || document.querySelector("dialog[open]"))
      return;
    if (this.#panelButtons.some((button) => button.ariaExpanded === "true")) this.#openPanel(null);
    else if (document.fullscreenElement) document.exitFullscreen();
  }

  /** @param {HTMLButtonElement | null} selectedButton */
  #openPanel(selectedButton) {
    for (const button of this.#panelButtons) {
      const panel = findElement(`#${button.getAttribute("aria-controls")}`);
      panel.hidden = button !== selectedButton;
      button.ariaExpanded = String(!panel.hidden);
      if (!panel.hidden) panel.querySelector(/** @type {"input"} */ (":scope > form input"))?.focus();
    }
  }
}
