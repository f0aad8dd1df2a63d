/** @file The presenter's list of focus areas, and the field that labels the selected one. */

import { sendCommand } from "../api.js";
import { findElement } from "../dom.js";
import { limitText } from "../input/text-limit.js";
import { getVisibleAreas } from "./overlay.js";

/** @import { DrawnScene } from "./overlay.js" */

const MAX_LABEL_BYTES = 256;
/** Accepted areas that the station's state does not list after this time were replaced from elsewhere. */
const STATE_TIMEOUT_MS = 10_000;

/** @param {FocusArea[]} areas The station rounds their coordinates, so the labels stand for them. */
const serializeLabels = (areas) => JSON.stringify(areas.map(({ label }) => label ?? ""));

export class FocusAreas {
  #session;
  #input = findElement("#focus-label", HTMLInputElement);
  #setInputText = limitText(this.#input, MAX_LABEL_BYTES);
  /** @type {DrawnScene | null} */
  #scene = null;
  /**
   * The last areas sent, until the station's state lists them.
   * @type {FocusArea[] | null}
   */
  #sentAreas = null;
  /** When the station accepted `#sentAreas`, or Infinity until then. */
  #acceptanceTime = Infinity;
  /** @type {Promise<unknown>} */
  #previousRequest = Promise.resolve();
  /** The index of the area that the field labels, or -1. */
  #selectedIndex = -1;

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
    this.#input.onblur = () => this.#saveLabel();
    // This precedes the shortcuts' listener, which takes the focus from the field.
    const discardLabel = (/** @type {KeyboardEvent} */ { key, isComposing }) =>
      key === "Escape" && !isComposing && this.editedArea && this.#setInputText(this.editedArea.label ?? "");
    addEventListener("keydown", discardLabel, true);
    findElement("#clear-focus").onclick = () => this.#sendAreas([]);
    this.#input.onkeydown = (event) => {
      if (event.key !== "Enter" || event.isComposing) return;
      event.preventDefault();
      if (!this.#input.reportValidity()) return;
      this.#saveLabel();
      const index = this.#input.value.trim() ? this.#areas.findLastIndex(({ label }) => !label) : -1;
      if (index >= 0) this.#selectArea(index);
      else findElement("#screen").focus();
    };
  }

  /** The area whose label is being typed. */
  get editedArea() {
    return document.activeElement === this.#input ? this.#areas[this.#selectedIndex] : undefined;
  }

  get #areas() {
    return this.#sentAreas ?? getVisibleAreas(this.#session.state, this.#scene);
  }

  /** @param {DrawnScene | null} scene The scene that this station may mark. */
  render(scene) {
    if (scene?.grant !== this.#scene?.grant || scene?.scene !== this.#scene?.scene) this.#sentAreas = null;
    this.#scene = scene;
    if (this.#sentAreas && this.#acceptanceTime !== Infinity) {
      const isListed =
        serializeLabels(this.#sentAreas) === serializeLabels(getVisibleAreas(this.#session.state, scene));
      if (isListed || performance.now() - this.#acceptanceTime > STATE_TIMEOUT_MS) this.#sentAreas = null;
    }
    const areas = this.#areas;
    if (!areas[this.#selectedIndex]) {
      this.#selectedIndex = areas.length - 1;
      this.#setInputText(areas.at(-1)?.label ?? "");
    }
    findElement("#focus-tools").hidden = !scene;
    findElement("#focus-hint").hidden = areas.length > 0;
    this.#input.hidden = findElement("#clear-focus").hidden = areas.length === 0;
  }

  /** @param {FocusArea} area Its label can be typed at once. */
  addArea(area) {
    this.#sendAreas([...this.#areas, area]);
    this.#selectArea(this.#areas.length - 1);
  }

  /** @param {ScreenPosition} position The newest area that contains it is selected. */
  selectAreaAt({ x, y }) {
    const index = this.#areas.findLastIndex(
      (area) => area.x <= x && x <= area.x + area.width && area.y <= y && y <= area.y + area.height,
    );
    if (index >= 0) this.#selectArea(index);
  }

  /** @param {number} index */
  #selectArea(index) {
    this.#selectedIndex = index;
    this.#setInputText(this.#areas[index].label ?? "");
    this.render(this.#scene);
    this.#input.focus();
  }

  #saveLabel() {
    const area = this.#areas[this.#selectedIndex];
    const label = this.#input.value.trim();
    if (area && this.#input.validity.valid && label !== (area.label ?? "")) {
      this.#sendAreas(this.#areas.with(this.#selectedIndex, { ...area, label }));
    }
  }

  /**
   * Sends one request at a time, since each replaces all areas and two connections do not keep their order.
   * @param {FocusArea[]} areas
   */
  async #sendAreas(areas) {
    if (!this.#scene) return;
    const { scene } = this.#scene;
    [this.#sentAreas, this.#acceptanceTime] = [areas, Infinity];
    const request = this.#previousRequest.then(() => sendCommand("PUT", "focus", { areas, scene }));
    this.#previousRequest = request.then(
      () => this.#sentAreas === areas && (this.#acceptanceTime = performance.now()),
      () => this.#sentAreas === areas && (this.#sentAreas = null),
    );
    await request;
  }
}
