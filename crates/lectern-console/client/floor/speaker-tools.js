/** @file The floor button and the controls of this station's sources. */

import { sendCommand } from "../api.js";
import { DEFAULT_DEVICE, STATION_INPUT } from "../capture/devices.js";
import { explainPendingWithdrawals, isWithdrawalPending } from "../capture/withdrawal.js";
import { listDroppedFiles, setGuestDeck } from "../deck/deck.js";
import { findElement, setPressed, setText } from "../dom.js";
import { explainFloor } from "../explanations.js";
import { isSignalLost } from "../freshness.js";
import { showNotice, withdrawNotice } from "../notices.js";

const SLOW_UPLOAD_MS = 1000;
const SLOW_UPLOAD_NOTICE = "Opening the slides…";

export class SpeakerTools {
  #session;
  #sources;
  #floor;

  /** @param {import("../main.js").App} app */
  constructor({ session, sources, floor, fileSender }) {
    this.#session = session;
    this.#sources = sources;
    this.#floor = floor;
    const fileInput = findElement("#slide-files", HTMLInputElement);
    const clipInput = findElement("#clip-file", HTMLInputElement);
    findElement("#floor").onclick = () => (session.isFloorRequested ? floor.release() : floor.request(false));
    findElement("#resume-floor").onclick = () => floor.requestAgain();
    findElement("#leave-floor").onclick = () => floor.release();
    findElement("#microphone").onclick = () => sources.toggle("audio");
    findElement("#camera").onclick = () => sources.toggle("video");
    findElement("#present").onclick = () =>
      session.state.own.presenter === "idle" ? floor.request(true) : sendCommand("DELETE", "presenter");
    findElement("#resume-deck").onclick = () => this.#presentDeck(sources.resumeDeck(session.state.deck));
    findElement("#close-deck").onclick = () => sendCommand("DELETE", "deck");
    const screenActions = {
      display: () => this.#presentScreen(sources.enable("screen", DEFAULT_DEVICE)),
      station: () => sources.enable("screen", STATION_INPUT),
      slides: () => fileInput.click(),
      clip: () => clipInput.click(),
    };
    for (const [mode, startScreen] of Object.entries(screenActions)) {
      const stopScreen = () => (["display", "clip"].includes(mode) ? sources.stopSharing() : sources.disable("screen"));
      findElement(`#share-${mode}`).onclick = () => (sources.screenMode === mode ? stopScreen() : startScreen());
    }
    fileInput.onchange = () => {
      const files = [...(fileInput.files ?? [])];
      fileInput.value = "";
      this.#presentFiles(files);
    };
    clipInput.onchange = () => {
      const [file] = clipInput.files ?? [];
      clipInput.value = "";
      if (file) this.#presentClip(file);
    };
    this.#installDropTarget(fileSender);
  }

  render() {
    const { isFloorRequested, state } = this.#session;
    const sources = this.#sources;
    const { level, phase, detail } = explainFloor(this.#session, explainPendingWithdrawals());
    findElement("#floor-lost").hidden = !this.#floor.isLost;
    findElement("#resume-floor").hidden = !this.#session.isConnected;
    findElement("#floor-phase").dataset.level = level;
    setText("#floor-phase", phase);
    const isMicrophonePending = level === "live" && sources.isStarting("audio");
    setText("#floor-detail", isMicrophonePending ? "Starting the microphone. Allow it if the browser asks." : detail);
    const label = !isFloorRequested ? "Request floor" : state.own.grant ? "Release floor" : "Cancel request";
    setText("#floor-label", isWithdrawalPending("floor") ? "Releasing…" : label);
    findElement("#floor").className = !isFloorRequested ? "primary" : state.own.grant ? "danger" : "";
    findElement("#speaker-tools").hidden = findElement("#open-devices").hidden = !state.own.can_transmit;
    setPressed("#microphone", sources.isEnabled("audio"));
    setPressed("#camera", sources.isEnabled("video"));
    setPressed("#present", state.own.presenter !== "idle");
    for (const mode of ["display", "station", "slides", "clip"])
      setPressed(`#share-${mode}`, sources.screenMode === mode);
    findElement("#share-station").hidden =
      !state.own.configured_inputs.includes("screen") && sources.screenMode !== "station";
  }

  /**
   * Takes every dropped file, which the browser would otherwise open in place of the console.
   * @param {import("../files/file-sender.js").FileSender} fileSender
   */
  #installDropTarget(fileSender) {
    for (const type of /** @type {const} */ (["dragover", "dragleave", "drop"])) {
      addEventListener(type, async (event) => {
        if (!event.dataTransfer?.types.includes("Files")) return;
        event.preventDefault();
        document.body.classList.toggle("dropping", type === "dragover" && this.#session.state.own.can_transmit);
        if (type !== "drop") return;
        const isForSending = fileSender.takesDrops;
        const files = await listDroppedFiles(event.dataTransfer);
        await (isForSending ? fileSender.sendFiles(files) : this.#presentFiles(files));
      });
    }
  }

  /** @param {File[]} files */
  async #presentFiles(files) {
    if (files.length === 0) return;
    if (files.length === 1 && files[0].type.startsWith("video/")) return this.#presentClip(files[0]);
    const timer = setTimeout(() => showNotice(SLOW_UPLOAD_NOTICE, "info"), SLOW_UPLOAD_MS);
    const endNotice = () => {
      clearTimeout(timer);
      withdrawNotice(SLOW_UPLOAD_NOTICE);
    };
    await this.#presentDeck(this.#sources.openDeck(files).finally(endNotice));
  }

  /** @param {Promise<boolean>} deckStart The deck gets the slide keys, even while another station presents. */
  async #presentDeck(deckStart) {
    if (await deckStart) setGuestDeck(true);
    await this.#presentScreen(deckStart);
  }

  /** @param {File} file */
  #presentClip(file) {
    return this.#presentScreen(this.#sources.playClip(file));
  }

  /**
   * Requests the floor once the screen has started, and the presenter role if nobody holds it.
   * @param {Promise<boolean>} screenStart
   */
  async #presentScreen(screenStart) {
    if (!(await screenStart)) return;
    // The next key belongs to the presentation, and not to the button that would end it.
    findElement("#stage").focus();
    const { state, isFloorRequested } = this.#session;
    // A speaker that receives nothing cannot tell whether the role is free.
    await this.#floor.request(state.presenter === null && !(isFloorRequested && isSignalLost(this.#session)));
  }
}
