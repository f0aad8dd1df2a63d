/** @file The presenter's pointer and focus input, by mouse, touch or keyboard. */

import { sendCommand } from "../api.js";
import { showNotice } from "../notices.js";
import { findElement } from "./dom.js";
import { getVisibleAreas, positionElement } from "./overlay.js";

/** A smaller drag is a click. */
const MIN_AREA_SIDE = 0.01;
const KEYBOARD_STEP = 0.02;
/** @type {Record<string, number[]>} */
const KEY_DIRECTIONS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

/** @param {number} value */
const clampFraction = (value) => Math.min(1, Math.max(0, value));

export class Pointing {
  #session;
  #stage;
  #sources;
  #screen = findElement("#screen");
  #draft = findElement("#focus-draft");
  #labelInput = findElement("#focus-label", HTMLInputElement);
  #position = { x: 0.5, y: 0.5 };
  #isPointing = false;
  #isSending = false;
  #sentPointerJson = "null";
  /** @type {(ScreenPosition & {scene: number | undefined}) | null} */
  #dragStart = null;
  /**
   * The last areas sent. The station's state may not list them yet.
   * @type {{grant: string, scene: number, areas: FocusArea[]} | null}
   */
  #sentFocus = null;

  /** @param {import("../main.js").App} app */
  constructor({ session, stage, sources }) {
    this.#sources = sources;
    this.#session = session;
    this.#stage = stage;
    const screen = this.#screen;
    screen.onpointermove = (event) => this.#followEvent(event);
    screen.onpointerdown = (event) => {
      if (event.button !== 0) return;
      screen.setPointerCapture(event.pointerId);
      this.#followEvent(event);
      this.#startArea();
    };
    screen.onpointerup = () => this.#finishArea();
    for (const type of ["pointerleave", "pointercancel", "blur"])
      screen.addEventListener(type, () => this.#stopPointing());
    addEventListener("keydown", (event) => this.#handleKey(event));
    findElement("#clear-focus").onclick = () => this.#sendAreas([]);
    findElement("#focus-tools").onsubmit = (event) => {
      event.preventDefault();
      this.#labelNewestArea();
    };
  }

  render() {
    const scene = this.#getEditableScene();
    const hasAreas = this.#getAreas().length > 0;
    if (this.#dragStart?.scene !== scene?.scene) this.#dragStart = null;
    this.#screen.classList.toggle("editable", scene !== null);
    this.#draft.hidden = !scene || !this.#dragStart;
    if (this.#dragStart) positionElement(this.#draft, this.#getDraggedArea(this.#dragStart));
    findElement("#focus-tools").hidden = !scene;
    findElement("#focus-hint").hidden = hasAreas;
    this.#labelInput.hidden = findElement("#clear-focus").hidden = !hasAreas;
    this.#sendPointer();
  }

  /** Returns the drawn scene if it is this station's and this station is the presenter. */
  #getEditableScene() {
    const drawn = this.#stage.drawnScene;
    return this.#session.isPresenting && drawn?.grant === this.#session.state.own.grant ? drawn : null;
  }

  #getAreas() {
    const drawn = this.#getEditableScene();
    const sent = this.#sentFocus;
    const isCurrent = sent && sent.grant === drawn?.grant && sent.scene === drawn.scene;
    if (!isCurrent) this.#sentFocus = null;
    return isCurrent ? sent.areas : getVisibleAreas(this.#session.state, drawn);
  }

  /** @param {PointerEvent} event */
  #followEvent({ clientX, clientY }) {
    const { left, top, width, height } = this.#screen.getBoundingClientRect();
    this.#movePointer((clientX - left) / width, (clientY - top) / height);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (!this.#getEditableScene() || /** @type {Element} */ (event.target).closest("input, dialog[open]")) return;
    const direction = KEY_DIRECTIONS[event.key];
    if (direction && event.shiftKey) {
      event.preventDefault();
      this.#screen.focus();
      this.#movePointer(
        this.#position.x + direction[0] * KEYBOARD_STEP,
        this.#position.y + direction[1] * KEYBOARD_STEP,
      );
    } else if (event.key === "Enter" && event.target === this.#screen) {
      if (this.#dragStart) this.#finishArea();
      else this.#startArea();
    } else if (event.key === "Escape") {
      this.#stopPointing();
    }
  }

  /**
   * @param {number} x
   * @param {number} y
   */
  #movePointer(x, y) {
    this.#position = { x: clampFraction(x), y: clampFraction(y) };
    this.#isPointing = true;
    this.render();
  }

  #stopPointing() {
    this.#isPointing = false;
    this.#dragStart = null;
    this.render();
  }

  /** Keeps one request in flight, and then sends the newest position. */
  async #sendPointer() {
    const drawn = this.#getEditableScene();
    const pointer = drawn && this.#isPointing ? { ...this.#position, scene: drawn.scene } : null;
    if (this.#isSending || JSON.stringify(pointer) === this.#sentPointerJson) return;
    this.#isSending = true;
    this.#sentPointerJson = JSON.stringify(pointer);
    // A refusal only means that the role ended during the request.
    await sendCommand(pointer ? "PUT" : "DELETE", "pointer", pointer ?? {}).catch(console.debug);
    this.#isSending = false;
    this.#sendPointer();
  }

  #startArea() {
    this.#dragStart = { ...this.#position, scene: this.#getEditableScene()?.scene };
  }

  /** @param {ScreenPosition} start */
  #getDraggedArea(start) {
    const { x, y } = this.#position;
    return {
      x: Math.min(x, start.x),
      y: Math.min(y, start.y),
      width: Math.abs(x - start.x),
      height: Math.abs(y - start.y),
      label: "",
    };
  }

  #finishArea() {
    this.render();
    const area = this.#dragStart && this.#getDraggedArea(this.#dragStart);
    this.#dragStart = null;
    if (!area || Math.min(area.width, area.height) < MIN_AREA_SIDE) return;
    // The picture on which motion ends has the same scene, so the area would stay over it.
    if (this.#sources.isScreenMoving) showNotice("A focus area needs a still picture. Pause the shared content first.");
    else this.#sendAreas([...this.#getAreas(), area]);
  }

  async #labelNewestArea() {
    const areas = this.#getAreas();
    await this.#sendAreas(areas.with(-1, { ...areas[areas.length - 1], label: this.#labelInput.value }));
    this.#labelInput.value = "";
    this.#labelInput.blur();
  }

  /** @param {FocusArea[]} areas */
  async #sendAreas(areas) {
    const drawn = this.#getEditableScene();
    if (!drawn) return;
    await sendCommand("PUT", "focus", { areas, scene: drawn.scene });
    this.#sentFocus = { ...drawn, areas };
  }
}
