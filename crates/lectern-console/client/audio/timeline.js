/** @file Decides where on the output timeline each audio frame of one source plays. Units are samples. */

export const SAMPLE_RATE = 48_000;
export const SAMPLES_PER_MS = SAMPLE_RATE / 1000;

/** A frame that arrives later than this after its deadline is dropped. */
const MAX_LATENESS = 3 * SAMPLES_PER_MS;
/** A frame plays before its deadline only if that leaves this long to decode it on a busy computer. */
const MIN_LEAD = 40 * SAMPLES_PER_MS;
/** The most audio that a source sends at once. A larger step is a discontinuity. */
const MAX_BURST = 300 * SAMPLES_PER_MS;
/** The span of the capture times from which the delay is chosen. A burst leaves it all at once. */
const HISTORY_LENGTH = SAMPLE_RATE;
/** The drift between two clocks, by which an older frame's claim on the delay shrinks. */
const MAX_DRIFT_RATE = 250e-6;
/** An error in the delay decays with this time constant. */
const SLEW_TIME = SAMPLE_RATE;
/** The largest change of the playback speed, which is a sixth of a semitone. */
const MAX_SLEW_RATE = 0.01;
/** A larger excess delay is skipped, because slewing would take too long. */
const MAX_EXCESS_DELAY = 30 * SAMPLES_PER_MS;
/** Opus concealment has faded to silence by then. */
const MAX_CONCEALMENT = 120 * SAMPLES_PER_MS;

/**
 * @typedef {object} Span The output positions of one frame.
 * @property {number} position
 * @property {number} length Differs from the frame's sample count while the delay is slewed.
 */

/**
 * Plays a source's samples back to back, whatever their capture times and timestamps.
 *
 * An encoder that reads a file or large blocks sends several frames at once, so they share one
 * capture time. The delay is the shortest with which the first frame of every recent burst is in
 * time. That frame never plays after its deadline.
 */
export class SourceTimeline {
  /** @type {{rtpTimestamp: number, sampleCount: number, mediaTime: number, endPosition: number} | null} */
  #previousFrame = null;
  /** The end of the scheduled audio, including concealment. */
  #endPosition = 0;
  #concealmentLimit = 0;
  /**
   * `offset` is a frame's capture time minus its media time. `slack` is how much earlier than at its
   * deadline it could have played.
   * @type {{captureTime: number, offset: number, slack: number}[]}
   */
  #history = [];

  /**
   * Returns where a frame plays, or null if it is too late. Pass the result to `addSpan`.
   * @param {{rtpTimestamp: number, sampleCount: number, captureTime: number}} frame
   * @param {number} targetPosition The position that corresponds to the frame's deadline.
   * @param {number} renderPosition The first position that has not been rendered.
   * @returns {Span | null}
   */
  scheduleFrame({ rtpTimestamp, sampleCount, captureTime }, targetPosition, renderPosition) {
    if (targetPosition + MAX_LATENESS < renderPosition) return null;
    const previous = this.#previousFrame;
    const lostCount = this.#countLostSamples(rtpTimestamp);
    const mediaTime = previous ? previous.mediaTime + previous.sampleCount + lostCount : 0;
    const offset = captureTime - mediaTime;
    const slack = Math.max(0, targetPosition - renderPosition - MIN_LEAD);
    const idealPosition = Math.round(targetPosition + this.#chooseOffset({ captureTime, offset, slack }) - offset);
    const position = previous ? previous.endPosition + lostCount : Infinity;
    const error = idealPosition - position;
    const isConcealed = position < this.#endPosition;
    const maxSlew = Math.ceil(sampleCount * MAX_SLEW_RATE);
    // Rounding down corrects any lateness, however small.
    const slew = Math.max(-maxSlew, Math.min(maxSlew, Math.floor((error * sampleCount) / SLEW_TIME)));
    const span =
      error < -MAX_EXCESS_DELAY || (error > sampleCount && isConcealed) || position < renderPosition - MAX_LATENESS
        ? { position: idealPosition, length: sampleCount }
        : { position, length: sampleCount + slew };
    this.#previousFrame = { rtpTimestamp, sampleCount, mediaTime, endPosition: span.position + span.length };
    return span;
  }

  /**
   * Yields the positions of the concealment frames that start before `limit`.
   * @param {number} limit
   * @param {number} sampleCount The length of one concealment frame.
   */
  *takeConcealmentPositions(limit, sampleCount) {
    while (this.#endPosition < Math.min(limit, this.#concealmentLimit)) {
      yield this.#endPosition;
      this.#endPosition += sampleCount;
    }
  }

  /**
   * Records that a frame was scheduled, after the gap before it has been concealed.
   * @param {Span} span
   */
  addSpan({ position, length }) {
    this.#endPosition = position + length;
    this.#concealmentLimit = this.#endPosition + MAX_CONCEALMENT;
  }

  /**
   * Only a step of whole frames is a loss. Any other step is jitter or a restart of the encoder.
   * @param {number} rtpTimestamp
   */
  #countLostSamples(rtpTimestamp) {
    if (!this.#previousFrame) return 0;
    const { sampleCount } = this.#previousFrame;
    const step = (rtpTimestamp - this.#previousFrame.rtpTimestamp) | 0;
    return step > 0 && step % sampleCount === 0 ? step - sampleCount : 0;
  }

  /**
   * Adds `entry` to the history, and returns the offset at which the source should play.
   * @param {{captureTime: number, offset: number, slack: number}} entry
   */
  #chooseOffset(entry) {
    const recent = this.#history.filter(({ captureTime }) => entry.captureTime - captureTime < HISTORY_LENGTH);
    const isContinuous = recent.every(({ offset }) => Math.abs(offset - entry.offset) <= MAX_BURST);
    this.#history = isContinuous ? [...recent, entry] : [entry];
    return Math.max(
      Math.min(...this.#history.map(({ offset }) => offset)),
      ...this.#history.map(
        ({ captureTime, offset, slack }) => offset - slack - (entry.captureTime - captureTime) * MAX_DRIFT_RATE,
      ),
    );
  }
}
