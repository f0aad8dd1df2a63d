/** @file The heading, the panel switches, sound and full screen. */

import { findElement, setPressed, setText } from "./dom.js";

/** In full screen, the header and the toolbar disappear after this long without input. */
const IDLE_TIMEOUT_MS = 3000;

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
      document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen();
    for (const type of ["pointermove", "pointerdown", "focusin"]) {
      addEventListener(type, () => (this.#inputTime = performance.now()));
    }
    for (const element of document.querySelectorAll("[inert]")) element.removeAttribute("inert");
  }

  render() {
    const { state, speakers, description, isFloorRequested } = this.#session;
    const title = description.split("\n", 1)[0].slice(0, 200) || (speakers.length > 0 ? "Live seminar" : "Lectern");
    setText("#title", title);
    setText("title", `${isFloorRequested && state.own.floor === "on_air" ? "On air · " : ""}${title} · ${state.name}`);
    setText("#subtitle", state.presenter === null ? "No presenter" : `Presented by ${state.presenter}`);
    setText("#station-name", state.name);
    setPressed("#sound", !this.#audio.isMuted && !this.#audio.isBlocked);
    setPressed("#fullscreen", document.fullscreenElement !== null);
    const hasAudio = speakers.some(({ isOwn, sources }) => !isOwn && sources.includes("audio"));
    findElement("#enable-sound").hidden = !(this.#audio.isBlocked && hasAudio);
    const isIdle = performance.now() - this.#inputTime > IDLE_TIMEOUT_MS;
    document.body.classList.toggle("idle", isIdle);
    document.body.classList.toggle("on-air", isFloorRequested && state.own.grant !== null);
  }

  /** @param {HTMLButtonElement | null} selectedButton */
  #openPanel(selectedButton) {
    for (const button of this.#panelButtons) {
      const panel = findElement(`#${button.getAttribute("aria-controls")}`);
      panel.hidden = button !== selectedButton;
      button.ariaExpanded = String(!panel.hidden);
      if (!panel.hidden) panel.querySelector("input")?.focus();
    }
  }
}
