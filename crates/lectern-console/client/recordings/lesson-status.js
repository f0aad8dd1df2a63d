/** @file The header's line on recording: whether the user is recorded, and what the station's lesson lacks. */

import { findElement, setText } from "../dom.js";
import { formatSize } from "../files/format.js";

/** Smaller gaps are a fade's, which repair fills within seconds. Each limit is about 2 s of its media. */
const MIN_MISSING_BASE_BYTES = 20_000;
const MIN_MISSING_PICTURE_BYTES = 400_000;

/** @param {LessonState} lesson */
function describeGaps({ missing_bytes: { base, screen, camera }, repair_progress, is_repaired }) {
  const lacksSound = base >= MIN_MISSING_BASE_BYTES;
  if (!lacksSound && screen + camera < MIN_MISSING_PICTURE_BYTES) return "";
  const gaps = `The recording lacks ${lacksSound ? "sound and slides" : `${formatSize(screen + camera)} of pictures`}`;
  return is_repaired ? `${gaps}: ${Math.floor(100 * repair_progress)}% repaired` : `${gaps}, and nobody sends repair`;
}

export class LessonStatus {
  #session;
  #element = findElement("#lesson-status");

  /** @param {import("../session.js").Session} session */
  constructor(session) {
    this.#session = session;
  }

  render() {
    const { state, isPresenting } = this.#session;
    const { lesson } = state;
    const isOnAir = state.own.floor === "on_air";
    const isRecorded = lesson.repair.is_keeping || (isOnAir && (lesson.is_recording || lesson.is_repaired));
    const parts = [
      isRecorded ? "You are being recorded" : "",
      isPresenting && !lesson.is_recording ? "This station has no --record, so it repairs no campus's outage" : "",
      describeGaps(lesson),
    ];
    const text = parts.filter(Boolean).join(" · ");
    setText(this.#element, text);
    this.#element.title = text;
    this.#element.classList.toggle("recorded", isRecorded);
  }
}
