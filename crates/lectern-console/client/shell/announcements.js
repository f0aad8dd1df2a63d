/** @file Tells the user of changes that they did not make and could otherwise miss. */

import { getOutageDuration } from "../freshness.js";
import { showNotice } from "../notices.js";

/** @import { Speaker } from "../session.js" */

export class Announcements {
  #session;
  #stage;
  /** @type {Speaker[]} */
  #silentSpeakers = [];
  /** @type {Speaker[]} */
  #presenterCandidates = [];
  /** @type {Speaker | undefined} */
  #stageSpeaker;

  /** @param {import("../main.js").App} app */
  constructor({ session, stage }) {
    this.#session = session;
    this.#stage = stage;
  }

  render() {
    const session = this.#session;
    const { speakers, presenterCandidates } = session;
    for (const { name } of excludeSpeakers(this.#silentSpeakers, speakers)) {
      showNotice(`The signal from ${name} was lost.`);
    }
    for (const { name } of excludeSpeakers(presenterCandidates, this.#presenterCandidates)) {
      showNotice(`${name} asks to present. To hand over, press Make presenter on their tile.`, "info");
    }
    const { speaker, pinnedGrant } = this.#stage;
    const isReplaced = speaker && this.#stageSpeaker && speaker.grant !== this.#stageSpeaker.grant;
    if (isReplaced && !speaker.isOwn && speaker.grant !== pinnedGrant)
      showNotice(`Now showing the screen of ${speaker.name}.`, "info");

    this.#silentSpeakers = speakers.filter(
      (other) => other.hasTile && !other.isOwn && getOutageDuration(session, other) !== null,
    );
    // An outage of this page's connection says nothing about how a speaker left.
    if (!session.isConnected) this.#silentSpeakers = [];
    this.#presenterCandidates = presenterCandidates;
    this.#stageSpeaker = speaker;
  }
}

/**
 * @param {Speaker[]} speakers
 * @param {Speaker[]} excluded
 */
function excludeSpeakers(speakers, excluded) {
  return speakers.filter(({ grant }) => !excluded.some((speaker) => speaker.grant === grant));
}
