/** @file The operator's view of the classroom: its link and QR code, and the students' waiting questions. */

import { sendCommand } from "../api.js";
import { createElement, findElement, insertChildAt, renderList, setText } from "../dom.js";
import { showNotice } from "../notices.js";
import { reconcileMap } from "../reconcile.js";
import { renderTally } from "./classroom-tally.js";

const POLL_INTERVAL_MS = 500;

export class ClassroomPanel {
  #session;
  /** @type {ClassroomStatus | null} */
  #status = null;
  /** @type {Map<number, HTMLLIElement>} */
  #items = new Map();
  #addressSelect = findElement("#classroom-address", HTMLSelectElement);
  #isPolling = false;
  /** @type {string | null} */
  #calledStudent = null;
  /** Whether the station has said that it has no classroom. */
  #isAbsent = false;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    findElement("#show-classroom-link").onclick = () => findElement("#classroom-dialog", HTMLDialogElement).showModal();
    findElement("#decline-all").onclick = () => this.#declineListedQuestions();
    setInterval(() => this.#pollStatus(), POLL_INTERVAL_MS);
    this.#pollStatus();
  }

  /** The IDs of this station's open questions and hands that are its students'. */
  get sentQuestionIds() {
    return this.#status?.sent_question_ids ?? [];
  }

  render() {
    if (this.#session.isFirstState) this.#isAbsent = false;
    const status = this.#status;
    findElement('[aria-controls="classroom-panel"]').hidden = status === null;
    if (!status) return;
    const { questions, student_count, student_limit } = status;
    const waitingCount = questions.length + Number(renderTally(this.#session.state, status.answers));
    findElement("#student-question-count").hidden = waitingCount === 0;
    setText("#student-question-count", String(waitingCount));
    setText("#student-count", `${student_count} connected, of at most ${student_limit}.`);
    findElement("#no-student-questions").hidden = questions.length > 0;
    findElement("#decline-all").hidden = questions.length < 2;
    const questionsById = new Map(questions.map((question) => [question.id, question]));
    reconcileMap(
      this.#items,
      [...questionsById.keys()],
      (id) => this.#createItem(/** @type {StudentQuestion} */ (questionsById.get(id))),
      (item) => item.remove(),
    );
    for (const [index, item] of [...this.#items.values()].entries()) {
      insertChildAt(findElement("#student-questions"), item, index);
    }
    this.#renderLink(status);
    findElement("#called-student").hidden = status.called_student === null;
    setText("#called-student bdi", status.called_student ?? "");
    // A campus that is on air gets no prompt.
    if (status.called_student && status.called_student !== this.#calledStudent && this.#session.isFloorRequested) {
      showNotice(`The presenter calls on your student ${status.called_student}.`, "info");
    }
    this.#calledStudent = status.called_student;
  }

  /** @param {ClassroomStatus} status */
  #renderLink({ links, is_self_signed }) {
    renderList("#classroom-address", links, (link) => createElement("option", {}, new URL(link).hostname));
    findElement("#classroom-addresses").hidden = links.length < 2;
    const index = this.#addressSelect.selectedIndex;
    const link = findElement("#classroom-link", HTMLAnchorElement);
    if (link.textContent !== links[index]) {
      link.textContent = link.href = links[index];
      findElement("#classroom-qr", HTMLImageElement).src = `/api/classroom/qr?index=${index}&time=${Date.now()}`;
    }
    findElement("#certificate-hint").hidden = !is_self_signed;
  }

  /** @param {StudentQuestion} question */
  #createItem({ id, name, text }) {
    const createButton = (/** @type {string} */ method, /** @type {string} */ label) =>
      createElement("button", { onclick: () => this.#decideQuestion(method, id) }, label);
    const buttons = [
      ...(this.#session.state.own.can_transmit ? [createButton("POST", "Send on air")] : []),
      createButton("DELETE", "Decline"),
    ];
    return createElement(
      "li",
      {},
      createElement("div", {}, createElement("bdi", {}, name), ...buttons),
      createElement("p", { dir: "auto", className: text ? "" : "raised-hand" }, text || "Raised a hand"),
    );
  }

  /**
   * @param {string} method
   * @param {number} id
   */
  async #decideQuestion(method, id) {
    await sendCommand(method, `classroom/questions/${id}`);
    await this.#pollStatus();
  }

  /** The browser's own `confirm` would block this thread, and with it the pictures of a clip. */
  #declineListedQuestions() {
    const ids = [...this.#items.keys()];
    findElement("#decline-question").textContent = `Decline all ${ids.length} waiting questions?`;
    findElement("#confirm-decline").onclick = async () => {
      await sendCommand("DELETE", "classroom/questions", { ids });
      await this.#pollStatus();
    };
    findElement("#decline-dialog", HTMLDialogElement).showModal();
  }

  async #pollStatus() {
    if (this.#isPolling || this.#isAbsent || !this.#session.isConnected) return;
    this.#isPolling = true;
    const response = await fetch("/api/classroom").catch(() => null);
    if (response?.ok) this.#status = await response.json().catch(() => this.#status);
    this.#isAbsent = Boolean(response?.ok) && this.#status === null;
    this.#isPolling = false;
  }
}
