/** @file The floor button and the controls of this station's sources. */

import { sendCommand } from "../api.js";
import { DEFAULT_DEVICE, STATION_INPUT } from "../capture/devices.js";
import { SlideDeck } from "../capture/slide-deck.js";
import { findElement, setPressed, setText } from "./dom.js";
import { explainFloor } from "./explanations.js";

export class SpeakerTools {
  #session;
  #sources;
  #floor;

  /** @param {import("../main.js").App} app */
  constructor({ session, sources, floor }) {
    this.#session = session;
    this.#sources = sources;
    this.#floor = floor;
    const fileInput = findElement("#slide-files", HTMLInputElement);
    findElement("#floor").onclick = () => (session.isFloorRequested ? floor.release() : floor.request(false));
    findElement("#resume-floor").onclick = () => floor.requestAgain();
    findElement("#leave-floor").onclick = () => floor.release();
    findElement("#microphone").onclick = () => sources.toggle("audio");
    findElement("#camera").onclick = () => sources.toggle("video");
    findElement("#present").onclick = () =>
      session.state.own.presenter === "idle" ? floor.request(true) : sendCommand("DELETE", "presenter");
    findElement("#previous-slide").onclick = () => sources.changeSlide(-1);
    findElement("#next-slide").onclick = () => sources.changeSlide(1);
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
      if (files.length > 0) this.#presentScreen(sources.openDeck(new SlideDeck(files)));
    };
  }

  render() {
    const { isFloorRequested, state } = this.#session;
    const sources = this.#sources;
    const { level, phase, detail } = explainFloor(this.#session);
    findElement("#floor-lost").hidden = !this.#floor.isLost;
    findElement("#resume-floor").hidden = !this.#session.isConnected;
    findElement("#floor-phase").dataset.level = level;
    setText("#floor-phase", phase);
    const isMicrophonePending = level === "live" && sources.isStarting("audio");
    setText("#floor-detail", isMicrophonePending ? "Starting the microphone. Allow it if the browser asks." : detail);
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

  /**
   * Requests the floor once the screen has started, and the presenter role if nobody holds it.
   * @param {Promise<boolean>} screenStart
   */
  async #presentScreen(screenStart) {
    if (!(await screenStart)) return;
    // The next key belongs to the presentation, and not to the button that would end it.
    findElement("#stage").focus();
    await this.#floor.request(this.#session.state.presenter === null);
  }
}
