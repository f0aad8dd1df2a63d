/** @file Decides where on the output timeline each audio frame of one source plays. Units are samples. */

export const SAMPLE_RATE = 48_000;
export const SAMPLES_PER_MS = SAMPLE_RATE / 1000;

/** No frame plays later than this after its target. */
const MAX_LATENESS = 3 * SAMPLES_PER_MS;
/** A source that stays this far ahead of its targets is slowed down. */
const MAX_EARLINESS = 2 * SAMPLES_PER_MS;
const LATENESS_HISTORY_LENGTH = 50;
/** Opus concealment has faded to silence by then. */
const MAX_CONCEALMENT = 120 * SAMPLES_PER_MS;

export class SourceTimeline {
  /** @type {{rtpTimestamp: number, position: number, endPosition: number} | null} */
  #previousFrame = null;
  /** The end of the scheduled audio, including concealment. */
  #endPosition = 0;
  /** @type {number[]} */
  #latenessHistory = [];

  /**
   * Returns the position of a frame, or null if it is too late to play.
   *
   * Consecutive frames play without gaps. Clock drift is absorbed one sample at a time.
   * @param {number} rtpTimestamp
   * @param {number} targetPosition The position that corresponds to the frame's deadline.
   * @param {number} renderPosition The first position that has not been rendered.
   */
  findPosition(rtpTimestamp, targetPosition, renderPosition) {
    if (targetPosition + MAX_LATENESS < renderPosition) return null;
    const previous = this.#previousFrame;
    const position = previous ? previous.position + ((rtpTimestamp - previous.rtpTimestamp) | 0) : Infinity;
    const lateness = position - targetPosition;
    if (lateness > MAX_LATENESS || (position < renderPosition && lateness < -2 * MAX_EARLINESS)) {
      this.#latenessHistory = [];
      return targetPosition;
    }
    this.#latenessHistory = [...this.#latenessHistory.slice(1 - LATENESS_HISTORY_LENGTH), lateness];
    const maxLateness = Math.max(...this.#latenessHistory);
    return position - Number(maxLateness > 0) + Number(maxLateness < -MAX_EARLINESS);
  }

  /**
   * Records that a frame was scheduled.
   * @param {number} rtpTimestamp
   * @param {number} position
   * @param {number} sampleCount
   */
  addFrame(rtpTimestamp, position, sampleCount) {
    this.#endPosition = position + sampleCount;
    this.#previousFrame = { rtpTimestamp, position, endPosition: this.#endPosition };
  }

  /**
   * Yields the positions of the concealment frames that start before `limit`.
   * @param {number} limit
   * @param {number} sampleCount The length of one concealment frame.
   */
  *takeConcealmentPositions(limit, sampleCount) {
    if (!this.#previousFrame) return;
    while (this.#endPosition < Math.min(limit, this.#previousFrame.endPosition + MAX_CONCEALMENT)) {
      yield this.#endPosition;
      this.#endPosition += sampleCount;
    }
  }
}
