/** @file The floor button and the controls of this station's sources. */

import { sendCommand } from "../api.js";
import { DEFAULT_DEVICE, STATION_INPUT } from "../capture/devices.js";
import { SlideDeck } from "../capture/slide-deck.js";
import { findElement, setPressed, setText } from "./dom.js";
import { explainFloor } from "./explanations.js";

export class SpeakerTools {
  #session;
  #sources;
  /** Whether the last floor request included the presenter role. */
  #wasPresenter = false;

  /** @param {import("../main.js").App} app */
  constructor({ session, sources }) {
    this.#session = session;
    this.#sources = sources;
    const fileInput = findElement("#slide-files", HTMLInputElement);
    findElement("#floor").onclick = () => (session.isFloorRequested ? sources.releaseFloor() : sources.requestFloor());
    findElement("#resume-floor").onclick = () =>
      this.#wasPresenter ? this.#requestPresenter() : sources.requestFloor();
    findElement("#leave-floor").onclick = () => sources.releaseFloor();
    findElement("#microphone").onclick = () => sources.toggle("audio");
    findElement("#camera").onclick = () => sources.toggle("video");
    findElement("#present").onclick = () =>
      session.state.own.presenter === "idle" ? this.#requestPresenter() : sendCommand("DELETE", "presenter");
    findElement("#previous-slide").onclick = () => this.#changeSlide(-1);
    findElement("#next-slide").onclick = () => this.#changeSlide(1);
    const screenActions = {
      display: () => this.#presentScreen(sources.enable("screen", DEFAULT_DEVICE)),
      station: () => sources.enable("screen", STATION_INPUT),
      slides: () => fileInput.click(),
    };
    for (const [mode, startScreen] of Object.entries(screenActions)) {
      findElement(`#share-${mode}`).onclick = () =>
        sources.screenMode === mode ? sources.disable("screen") : startScreen();
    }
    fileInput.onchange = () => {
      const files = [...(fileInput.files ?? [])];
      fileInput.value = "";
      this.#presentScreen(sources.showSlide(new SlideDeck(files)));
    };
  }

  render() {
    const { isFloorRequested, state } = this.#session;
    const sources = this.#sources;
    const { level, phase, detail } = explainFloor(this.#session);
    if (isFloorRequested) this.#wasPresenter = state.own.presenter !== "idle";
    findElement("#floor-lost").hidden = !sources.isFloorLost;
    findElement("#resume-floor").hidden = !this.#session.isConnected;
    findElement("#floor-phase").dataset.level = level;
    setText("#floor-phase", phase);
    setText("#floor-detail", detail);
    setText("#floor-label", !isFloorRequested ? "Request floor" : state.own.grant ? "Release floor" : "Cancel request");
    findElement("#floor").className = !isFloorRequested ? "primary" : state.own.grant ? "danger" : "";
    findElement("#speaker-tools").hidden = findElement("#open-devices").hidden = !state.own.can_transmit;
    setPressed("#microphone", sources.isEnabled("audio"));
    setPressed("#camera", sources.isEnabled("video"));
    setPressed("#present", state.own.presenter !== "idle");
    for (const mode of ["display", "station", "slides"]) setPressed(`#share-${mode}`, sources.screenMode === mode);
    findElement("#share-station").hidden =
      !state.own.configured_inputs.includes("screen") && sources.screenMode !== "station";
    findElement("#slide-tools").hidden = !sources.deck;
    if (sources.deck) setText("#slide-position", `Slide ${sources.deck.index + 1} of ${sources.deck.files.length}`);
  }

  async #requestPresenter() {
    if (!this.#session.isFloorRequested) await this.#sources.requestFloor();
    await sendCommand("POST", "presenter");
  }

  /**
   * Requests the floor once the screen has started, and the presenter role if nobody holds it.
   * @param {Promise<void>} screenStart
   */
  async #presentScreen(screenStart) {
    await screenStart;
    if (this.#sources.screenMode !== "display" && this.#sources.screenMode !== "slides") return;
    if (this.#session.state.presenter === null) await this.#requestPresenter();
    else if (!this.#session.isFloorRequested) await this.#sources.requestFloor();
  }

  /** @param {number} offset */
  #changeSlide(offset) {
    const { deck } = this.#sources;
    if (deck?.moveBy(offset)) this.#sources.showSlide(deck);
  }
}
