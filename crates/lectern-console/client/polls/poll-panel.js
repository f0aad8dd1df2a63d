/** @file The poll: its options for a campus, and its tally and controls for the presenter. */

import { sendCommand } from "../api.js";
import { createElement, findElement, formatCount, renderList, setText } from "../dom.js";
import { countVotes, explainAnswer } from "../explanations.js";
import { isTextField } from "../input/focus.js";
import { limitText } from "../input/text-limit.js";
import { showNotice } from "../notices.js";
import { renderResult } from "./poll-result.js";

const MAX_QUESTION_BYTES = 300;
/** The shortest time between two requests for the names of the stations that answered. */
const NAMES_INTERVAL_MS = 500;

/** @param {Poll} poll */
const getTitle = ({ kind, question }) => question || (kind === "roll_call" ? "Roll call" : "Poll");

/** @param {Poll} poll */
const getCsvUrl = ({ id }) => `/api/polls/${id}/results.csv`;

export class PollPanel {
  #session;
  #panelButton = findElement('[aria-controls="poll-panel"]');
  #dialog = findElement("#poll-dialog", HTMLDialogElement);
  #questionInput = findElement("#poll-question-text", HTMLInputElement);
  #setQuestionText = limitText(this.#questionInput, MAX_QUESTION_BYTES);
  #optionsInput = findElement("#poll-options-text", HTMLTextAreaElement);
  /** The poll and the phase of which the user was last told. */
  #announcedKey = "";
  /** The tally for which the names were last requested. */
  #namesKey = "";
  #namesTime = -Infinity;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#new-poll").onclick = () => {
      setText("#poll-error", "");
      this.#dialog.showModal();
    };
    findElement("#open-poll").onclick = (event) => {
      event.preventDefault();
      if (this.#questionInput.form?.reportValidity()) this.#openPoll();
    };
    findElement("#cancel-poll").onclick = () => this.#dialog.close();
    findElement("#roll-call").onclick = () => sendCommand("POST", "polls", { kind: "roll_call" });
    findElement("#resend-answer").onclick = () =>
      sendCommand("PUT", `polls/${session.state.poll?.id}/answer`, { counts: session.state.own.answer?.counts });
    for (const [action, phase] of Object.entries({ close: "closed", publish: "published", remove: "removed" })) {
      findElement(`#${action}-poll`).onclick = () =>
        sendCommand("PUT", `polls/${session.state.poll?.id}/phase`, { phase });
    }
  }

  render() {
    const { state, isPresenting } = this.#session;
    const { poll, own } = state;
    const canAnswer = poll?.phase === "open" && own.can_transmit && !isPresenting;
    this.#panelButton.hidden =
      !poll && !isPresenting && state.poll_records.length === 0 && findElement("#poll-panel").hidden;
    findElement("#poll-badge").hidden = !canAnswer || own.answer !== null;
    findElement("#no-poll").hidden = poll !== null;
    findElement("#current-poll").hidden = poll === null;
    findElement("#poll-starters").hidden = !isPresenting || poll?.phase === "open" || state.seminar_ended;
    const earlierRecords = state.poll_records.filter(({ id }) => id !== poll?.id).reverse();
    findElement("#earlier-polls").hidden = earlierRecords.length === 0;
    renderList("#poll-records", earlierRecords, (record) =>
      createElement(
        "li",
        {},
        createElement(
          "bdi",
          {},
          `${getTitle(record)}: ${formatCount(record.tally.station_count, "campus", "campuses")}`,
        ),
        createElement("a", { href: getCsvUrl(record), download: "" }, "Save CSV"),
      ),
    );
    if (!poll) return;
    setText("#poll-question", getTitle(poll));
    this.#renderOptions(poll, canAnswer);
    this.#renderTally(poll);
    this.#announcePoll(poll);
  }

  /**
   * @param {Poll} poll
   * @param {boolean} canAnswer
   */
  #renderOptions({ id, options, result }, canAnswer) {
    const [list, { own }] = [findElement("#poll-options"), this.#session.state];
    // A receive-only hall reads the options here, unless a tally lists them.
    const isReadOnly = !own.can_transmit && !result && findElement("#hall-answers").hidden;
    // One vote would replace those of a whole class.
    list.hidden = !isReadOnly && (!canAnswer || countVotes(own.answer) > 1);
    const entries = options.map((text, option) => ({ id, text, option }));
    renderList("#poll-options", entries, ({ text, option }) => {
      const onclick = () => sendCommand("PUT", `polls/${id}/answer`, { option });
      return createElement("li", {}, createElement("button", { dir: "auto", onclick }, text));
    });
    for (const [index, button] of list.querySelectorAll("button").entries()) {
      button.ariaPressed = String(Boolean(own.answer?.counts[index]));
      button.disabled = !canAnswer;
    }
  }

  /** @param {Poll} poll */
  #renderTally(poll) {
    const { state, isPresenting } = this.#session;
    const record = state.poll_records.find(({ id }) => id === poll.id);
    const tally = poll.result ?? (isPresenting ? record?.tally : undefined);
    findElement("#poll-tally").hidden = !tally;
    if (tally) renderResult("#poll-tally", poll.options, tally.counts);
    const phase = { open: "Open.", closed: "Closed.", published: "Every campus sees the result." }[poll.phase];
    const count = tally ? ` ${formatCount(tally.station_count, "campus", "campuses")} answered.` : "";
    setText("#poll-status", phase + count);
    setText("#answer-status", isPresenting ? "" : explainAnswer(this.#session, !findElement("#unsent-votes").hidden));
    findElement("#resend-answer").hidden = state.own.answer?.status !== "stored" || !state.own.can_transmit;
    findElement("#close-poll").hidden = !isPresenting || poll.phase !== "open";
    findElement("#publish-poll").hidden = !isPresenting || poll.phase === "published";
    findElement("#remove-poll").hidden = !isPresenting || poll.phase === "open";
    Object.assign(findElement("#save-poll"), { hidden: !record, href: getCsvUrl(poll) });
    findElement("#poll-stations").hidden = !record;
    if (record) this.#updateNames(record).catch(console.debug);
  }

  /** @param {PollRecord} record */
  async #updateNames({ id, tally }) {
    const key = `${id} ${tally.station_count}`;
    if (key === this.#namesKey || performance.now() - this.#namesTime < NAMES_INTERVAL_MS) return;
    this.#namesTime = performance.now();
    const { answers } = /** @type {{answers: {name: string}[]}} */ (await sendCommand("GET", `polls/${id}`));
    this.#namesKey = key;
    const names = answers.map(({ name }) => name).sort(new Intl.Collator(undefined, { numeric: true }).compare);
    renderList("#poll-stations", names, (name) => createElement("li", { dir: "auto" }, name));
  }

  /**
   * Opens the panel for a new poll or result, unless that would interrupt the user.
   * @param {Poll} poll
   */
  #announcePoll(poll) {
    const key = `${poll.id} ${poll.phase}`;
    if (key === this.#announcedKey) return;
    this.#announcedKey = key;
    if (poll.phase === "closed" || this.#session.isPresenting || !findElement("#poll-panel").hidden) return;
    const isTyping = isTextField(document.activeElement) && document.activeElement.value !== "";
    if (isTyping || document.querySelector("dialog[open], #classroom-panel:not([hidden])")) {
      const subject = poll.phase === "open" ? "opened a poll" : "shows the result of the poll";
      showNotice(`The presenter ${subject}. Press Poll to see it.`, "info");
    } else {
      this.#panelButton.hidden = false;
      this.#panelButton.click();
    }
  }

  async #openPoll() {
    const options = this.#optionsInput.value.split("\n").filter((line) => line.trim());
    try {
      await sendCommand("POST", "polls", { question: this.#questionInput.value, options });
    } catch (error) {
      return setText("#poll-error", /** @type {Error} */ (error).message);
    }
    this.#dialog.close();
    this.#setQuestionText("");
    this.#optionsInput.value = "";
  }
}
