/** @file Tells the user of changes that they did not make and could otherwise miss. */

import { findElement, setText } from "../dom.js";
import { explainBlockedPresenter } from "../explanations.js";
import { getOutageDuration } from "../freshness.js";
import { showNotice, withdrawNotice } from "../notices.js";

/** @import { Speaker } from "../session.js" */

/** Just before a silent speaker's grant ends and its tile disappears. A restarted station can be back earlier. */
const LOST_SILENCE_MS = 4500;

/** @param {string} name */
const describeLoss = (name) => `The signal from ${name} was lost.`;
/** @param {string} name */
const describeScreenChange = (name) => `Now showing the screen of ${name}.`;

export class Announcements {
  #session;
  #stage;
  /** @type {Speaker[]} */
  #lostSpeakers = [];
  /** @type {Speaker[]} */
  #presenterCandidates = [];
  /** @type {Speaker | undefined} */
  #stageSpeaker;
  #isWarningDismissed = false;

  /** @param {import("../main.js").App} app */
  constructor({ session, stage }) {
    this.#session = session;
    this.#stage = stage;
    findElement("#presenter-lost button").onclick = () => (this.#isWarningDismissed = true);
  }

  render() {
    const { presenterCandidates } = this.#session;
    this.#announceLosses();
    for (const { name } of excludeSpeakers(presenterCandidates, this.#presenterCandidates)) {
      showNotice(`${name} asks to present. To hand over, press Make presenter on their tile.`, "info");
    }
    const { speaker, awaitedSpeaker, pinnedGrant } = this.#stage.selection;
    const isReplaced = speaker && this.#stageSpeaker && speaker.name !== this.#stageSpeaker.name;
    if (isReplaced) withdrawNotice(describeScreenChange(this.#stageSpeaker?.name ?? ""));
    if (isReplaced && !speaker.isOwn && speaker.grant !== pinnedGrant && !this.#stage.clipPlayer)
      showNotice(describeScreenChange(speaker.name), "info");

    this.#presenterCandidates = presenterCandidates;
    this.#stageSpeaker = speaker ?? awaitedSpeaker;
  }

  #announceLosses() {
    const session = this.#session;
    const { speakers, isConnected } = session;
    // An outage of this page's connection says nothing about a speaker.
    const lostSpeakers = speakers.filter(
      (speaker) => isConnected && (getOutageDuration(session, speaker) ?? 0) >= LOST_SILENCE_MS,
    );
    for (const { name, hasTile, isOwn } of excludeSpeakers(lostSpeakers, this.#lostSpeakers)) {
      if (hasTile && !isOwn && name !== session.state.name) showNotice(describeLoss(name));
    }
    this.#lostSpeakers = lostSpeakers;
    for (const speaker of speakers) {
      if (getOutageDuration(session, speaker) === null) withdrawNotice(describeLoss(speaker.name));
    }
    const warning = explainBlockedPresenter(session);
    setText("#presenter-lost span", warning);
    this.#isWarningDismissed &&= warning !== "";
    findElement("#presenter-lost").hidden = warning === "" || this.#isWarningDismissed;
  }
}

/**
 * @param {Speaker[]} speakers
 * @param {Speaker[]} excluded
 */
function excludeSpeakers(speakers, excluded) {
  return speakers.filter(({ grant }) => !excluded.some((speaker) => speaker.grant === grant));
}
