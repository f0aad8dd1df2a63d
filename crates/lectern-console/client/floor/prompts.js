/** @file What the presenter asks of this station: to go on air, or to mute or release after a countdown. */

import { sendCommand } from "../api.js";
import { getSelection, saveSelection } from "../capture/selection.js";
import { findElement, setText } from "../dom.js";
import { isCountdownOpen } from "../explanations.js";
import { showNotice } from "../notices.js";

/** The station stops the countdown after 2 s without a confirmation. */
const CONFIRMATION_INTERVAL_MS = 500;

export class Prompts {
  #session;
  #sources;
  #floor;
  /**
   * The countdown that this page saw open, until the page has followed its outcome.
   * @type {number | null}
   */
  #openId = null;
  /** The connection on which the page saw that countdown. */
  #openConnectionCount = 0;
  #confirmationTime = -Infinity;
  #wasCalled = false;

  /** @param {import("../main.js").App} app */
  constructor({ session, sources, floor }) {
    this.#session = session;
    this.#sources = sources;
    this.#floor = floor;
    findElement("#accept-call").onclick = () => {
      // A call is an invitation to speak, and the prompt says that it ends a mute.
      if (getSelection("audio") === "off") saveSelection("audio", "station");
      return floor.request(false);
    };
    findElement("#decline-call").onclick = () => sendCommand("DELETE", `questions/${session.state.called_question}`);
    findElement("#comply").onclick = () => this.#comply();
    findElement("#decline-countdown").onclick = () =>
      sendCommand("DELETE", `countdowns/${session.state.own.countdown?.id}`);
  }

  render() {
    this.#renderCall();
    const { countdown } = this.#session.state.own;
    const isOpen = this.#session.isConnected && isCountdownOpen(countdown);
    findElement("#countdown").hidden = !isOpen;
    if (countdown && isOpen) this.#renderCountdown(countdown);
    else if (countdown?.status === "complied" && countdown.id === this.#openId) this.#followCompliance(countdown);
  }

  #renderCall() {
    const { state, isConnected, isFloorRequested } = this.#session;
    const isCalled = isConnected && state.own.called && state.own.can_transmit;
    findElement("#call").hidden = !isCalled || isFloorRequested;
    setText("#call h2", `${state.presenter} calls on you`);
    const isHand = state.questions.find(({ id }) => id === state.called_question)?.text === "";
    setText("#decline-call", isHand ? "Lower hand" : "Withdraw question");
    findElement("#call-unmutes").hidden = getSelection("audio") !== "off";
    if (isCalled && !this.#wasCalled && isFloorRequested) {
      const warning = this.#sources.isEnabled("audio") ? "" : " Your microphone is off: press Mic to speak.";
      showNotice(`${state.presenter} calls on you.${warning}`, "info");
    }
    this.#wasCalled = isCalled;
  }

  /** @param {OwnCountdown} countdown */
  #renderCountdown({ id, action, cause, remaining_ms: remainingMs }) {
    [this.#openId, this.#openConnectionCount] = [id, this.#session.connectionCount];
    const isMute = action === "mute";
    const request = `${this.#session.state.presenter} asks you to ${isMute ? "mute" : "release the floor"}`;
    setText("#countdown h2", cause === "idle" ? "You send nothing, and all four slots are held" : request);
    setText("#countdown-effect", isMute ? "Your sound goes off in" : "You go off air in");
    setText("#countdown-time", `${Math.ceil(remainingMs / 1000)} s`);
    setText("#comply", isMute ? "Mute now" : "Release now");
    setText("#decline-countdown", isMute ? "Keep talking" : "Stay on air");
    // A user who cannot see or press the buttons must not lose the floor.
    const isCovered =
      document.querySelector("dialog[open]") ||
      document.fullscreenElement?.contains(findElement("#countdown")) === false;
    const isShown = document.visibilityState === "visible" && !isCovered;
    if (isShown && performance.now() - this.#confirmationTime >= CONFIRMATION_INTERVAL_MS) {
      this.#confirmationTime = performance.now();
      sendCommand("PUT", `countdowns/${id}/shown`).catch(console.debug);
    }
  }

  /**
   * Switches this tab's devices off. It does not repeat the command, because a page that was
   * suspended learns of the outcome after a user may have gone on air again.
   * @param {OwnCountdown} countdown
   */
  #followCompliance({ action }) {
    this.#openId = null;
    const { requested_media: media, screen_sound_muted: isScreenSoundMuted } = this.#session.state.own;
    if (action !== "mute") {
      if (!media) showNotice("You released the floor, as asked.", "info");
      this.#floor.followRelease();
    } else if (!media?.includes("audio")) {
      showNotice("Your microphone is off, as asked.", "info");
      this.#sources.followMute("audio");
      // A user who complies by pressing Mic has not muted later clips. This changes nothing once the request has audio.
      const isCurrent = this.#openConnectionCount === this.#session.connectionCount;
      if (isCurrent && !isScreenSoundMuted) this.#sources.sendChange({ mute_screen_sound: true });
    }
  }

  #comply() {
    this.#openId = null;
    const isMute = this.#session.state.own.countdown?.action === "mute";
    return isMute ? this.#sources.disable("audio", true) : this.#floor.release();
  }
}
