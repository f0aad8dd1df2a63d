/** @file Decides whose screen is on the stage. */

/** @import { Session, Speaker } from "../session.js" */

/** A speaker that changes its screen, or reloads its console, has none for less than this. */
const SCREEN_CHANGE_MS = 2500;

export class ScreenSelection {
  /**
   * The speaker whose screen the user selected in place of the presenter's.
   * @type {string | null}
   */
  pinnedGrant = null;
  /** @type {Speaker | undefined} */
  speaker;
  /**
   * The speaker for whose next screen the stage stays empty, although another speaker has one.
   * @type {Speaker | undefined}
   */
  awaitedSpeaker;
  /** @type {string | null} */
  #presenterGrant = null;
  #lastShown = { grant: "", time: -Infinity };

  /** @param {Session} session */
  update({ state, speakers }) {
    if (state.presenter_grant && state.presenter_grant !== this.#presenterGrant) {
      this.#presenterGrant = state.presenter_grant;
      this.pinnedGrant = null;
    }
    const hasScreen = (/** @type {Speaker} */ { sources }) => sources.includes("screen");
    const wasJustShown = (/** @type {Speaker} */ { grant }) =>
      grant === this.#lastShown.grant && (this.speaker || performance.now() - this.#lastShown.time < SCREEN_CHANGE_MS);
    const candidates = speakers.some(hasScreen)
      ? speakers.filter((other) => hasScreen(other) || wasJustShown(other))
      : [];
    // After an outage, another speaker can be heard before the echo of the presenter's own screen.
    const hasOwnScreen = state.own.presenter === "presenting" && state.own.screen;
    const otherSpeaker = candidates.find(wasJustShown) ?? candidates.at(0);
    const speaker =
      candidates.find(({ grant }) => grant === this.pinnedGrant) ??
      candidates.find(({ isPresenter }) => isPresenter) ??
      (hasOwnScreen ? candidates.find(({ grant }) => grant === state.own.grant) : otherSpeaker);
    [this.speaker, this.awaitedSpeaker] = speaker && hasScreen(speaker) ? [speaker, undefined] : [undefined, speaker];
    if (this.speaker) this.#lastShown = { grant: this.speaker.grant, time: performance.now() };
  }
}
