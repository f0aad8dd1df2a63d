/** @file The share of the other speakers' audio that this station has recently lost. */

const WINDOW_MS = 30_000;
/** A shorter playout delay skips frames, which the station counts within this time. */
const SETTLE_DURATION_MS = 2000;
/** Rain costs about 1% at the default delay, and a storm 9%. */
const SEVERE_RATIO = 0.03;
/** Severe loss ends below this ratio, so that an offer does not flicker. */
const RECOVERED_RATIO = 0.015;
/** One or two fades say little about the weather. Each leaves a gap in every speaker's audio. */
const MIN_FADE_COUNT = 4;
/** A speaker of release 0.3.0, or one with a full slot, sends no late copies for a longer delay to play. */
const MIN_LATE_SHARE = 0.5;

export class AudioLossWindow {
  /** NaN without audio. */
  ratio = NaN;
  /** Whether a longer delay would recover enough audio to be worth its cost. */
  isSevere = false;
  /** @type {{time: number, counts: AudioLoss}[]} */
  #samples = [];
  #conditions = "";
  #startTime = 0;

  /**
   * @param {number} time
   * @param {AudioLoss} counts The station's totals.
   * @param {number} speakerCount The other speakers that send audio.
   * @param {string} conditions The measurement starts again when this changes.
   */
  update(time, counts, speakerCount, conditions) {
    if (conditions !== this.#conditions) [this.#conditions, this.#startTime] = [conditions, time + SETTLE_DURATION_MS];
    const startTime = Math.max(this.#startTime, time - WINDOW_MS);
    this.#samples = [...this.#samples.filter((sample) => sample.time >= startTime), { time, counts }];
    const first = this.#samples[0].counts;
    const lostCount = counts.lost_frame_count - first.lost_frame_count;
    this.ratio = lostCount / (lostCount + counts.played_frame_count - first.played_frame_count);
    const lateShare = (counts.late_frame_count - first.late_frame_count) / lostCount;
    const hasEnoughFades = counts.gap_count - first.gap_count >= MIN_FADE_COUNT * speakerCount;
    this.isSevere = this.isSevere
      ? this.ratio >= RECOVERED_RATIO && lateShare >= MIN_LATE_SHARE / 2
      : this.ratio >= SEVERE_RATIO && lateShare >= MIN_LATE_SHARE && hasEnoughFades;
  }
}
