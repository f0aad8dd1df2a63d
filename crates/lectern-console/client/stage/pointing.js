/** @file The presenter's pointer and focus input, by mouse, touch or keyboard. */

import { sendCommand } from "../api.js";
import { findElement } from "../dom.js";
import { isTextField } from "../input/focus.js";
import { showNotice } from "../notices.js";
import { FocusAreas } from "./focus-areas.js";
import { positionElement } from "./overlay.js";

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
  #areas;
  #position = { x: 0.5, y: 0.5 };
  #isPointing = false;
  #isSending = false;
  #sentPointerJson = "null";
  /** @type {(ScreenPosition & {scene: number | undefined}) | null} */
  #dragStart = null;
  /** Whether the last press ended as a drag, until the events that follow it are over. */
  #hasDragged = false;

  /** @param {import("../main.js").App} app */
  constructor({ session, stage, sources }) {
    this.#sources = sources;
    this.#session = session;
    this.#stage = stage;
    this.#areas = new FocusAreas(session);
    const screen = this.#screen;
    screen.onpointermove = (event) => this.#followEvent(event);
    screen.onpointerdown = (event) => {
      if (event.button !== 0) return;
      // A captured pointer would not reach the controls of a clip.
      if (event.target !== stage.clipPlayer) screen.setPointerCapture(event.pointerId);
      this.#followEvent(event);
      this.#startArea();
    };
    screen.onpointerup = () => this.#finishArea();
    // The click that ends a drag must not start the clip.
    screen.addEventListener("click", (event) => this.#hasDragged && event.preventDefault(), true);
    // After a tap, the browser's mouse events would take the focus from the label field.
    screen.ontouchend = (event) => {
      const isTapOnClip = event.target === stage.clipPlayer && !this.#hasDragged;
      if (this.#getEditableScene() && !isTapOnClip) event.preventDefault();
    };
    for (const type of ["pointerleave", "pointercancel"]) screen.addEventListener(type, () => this.#stopPointing());
    // Dragging a clip's timeline marks no area.
    screen.addEventListener("seeking", () => (this.#dragStart = null), true);
    screen.onblur = () => !screen.matches(":hover") && this.#stopPointing();
    addEventListener("keydown", (event) => this.#handleKey(event));
  }

  render() {
    const scene = this.#getEditableScene();
    this.#areas.render(scene);
    // The own page is shown before it is sent, which changes the scene but not the picture.
    if (!scene || (this.#dragStart?.scene !== scene.scene && !this.#stage.hasOwnPage)) this.#dragStart = null;
    this.#screen.classList.toggle("editable", scene !== null);
    this.#screen.classList.toggle("awaiting-page", this.#stage.isCoverDifferent());
    const outlinedArea = this.#dragStart ? this.#getDraggedArea(this.#dragStart) : this.#areas.editedArea;
    this.#draft.hidden = !scene || !outlinedArea;
    if (outlinedArea) positionElement(this.#draft, outlinedArea);
    this.#sendPointer();
  }

  /** Returns the drawn scene if it is this station's and this station is the presenter. */
  #getEditableScene() {
    const drawn = this.#stage.drawnScene;
    return this.#session.isPresenting && drawn?.grant === this.#session.state.own.grant ? drawn : null;
  }

  /** @param {PointerEvent} event */
  #followEvent({ clientX, clientY }) {
    const { left, top, width, height } = this.#screen.getBoundingClientRect();
    this.#movePointer((clientX - left) / width, (clientY - top) / height);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const target = /** @type {Element} */ (event.target);
    const isEditingText = isTextField(target) && target.value !== "";
    if (!this.#getEditableScene() || event.defaultPrevented || isEditingText || target.closest("dialog[open]")) return;
    const direction = KEY_DIRECTIONS[event.key];
    if (direction && event.shiftKey) {
      event.preventDefault();
      this.#screen.focus();
      this.#movePointer(
        this.#position.x + direction[0] * KEYBOARD_STEP,
        this.#position.y + direction[1] * KEYBOARD_STEP,
      );
    } else if (event.key === "Enter" && target === this.#screen && !event.repeat) {
      event.preventDefault();
      if (this.#dragStart) this.#finishArea();
      else this.#startArea();
    } else if (event.key === "Escape" && this.#isPointing) {
      event.preventDefault();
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
    const isShown = drawn && this.#isPointing && !this.#stage.isCoverDifferent();
    const pointer = isShown ? { ...this.#position, scene: drawn.scene } : null;
    if (this.#isSending || JSON.stringify(pointer) === this.#sentPointerJson) return;
    this.#isSending = true;
    this.#sentPointerJson = JSON.stringify(pointer);
    // The pointer ends with the role, and a refusal only means that the role ended during the request.
    if (this.#session.isPresenting)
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
    if (!area) return;
    if (Math.min(area.width, area.height) < MIN_AREA_SIDE) return this.#areas.selectAreaAt(this.#position);
    this.#hasDragged = true;
    setTimeout(() => (this.#hasDragged = false));
    if (this.#stage.isCoverDifferent()) return showNotice("This slide is not on air yet. Mark the area again.", "info");
    // The picture on which motion ends has the same scene, so the area would stay over it.
    if (this.#sources.isScreenMoving) showNotice("A focus area needs a still picture. Pause the shared content first.");
    else this.#areas.addArea(area);
  }
}
