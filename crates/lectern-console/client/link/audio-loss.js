/** @file The share of the other speakers' audio that this station has recently lost. */

const RECENT_WINDOW_MS = 30_000;
/** Over a shorter time, a few fades of ordinary rain look like a storm. */
const SUSTAINED_WINDOW_MS = 60_000;
/** A shorter playout delay skips frames, which the station counts within this time. */
const SETTLE_DURATION_MS = 2000;
/** Rain costs about 1% at the default delay, and a storm 9%. */
const SEVERE_RATIO = 0.045;
/** Severe loss ends below this ratio, so that an offer does not flicker. */
const RECOVERED_RATIO = 0.035;
/** One or two fades say little about the weather. Each leaves a gap in every speaker's audio. */
const MIN_FADE_COUNT = 4;
/** A speaker with a full slot sends no late copies for a longer delay to play. */
const MIN_LATE_SHARE = 0.5;

/** @typedef {{time: number, counts: AudioLoss}} Sample */

/**
 * Returns the share of the frames between two samples that were lost, or NaN without frames.
 * @param {AudioLoss} first
 * @param {AudioLoss} last
 * @param {number} outageCount The frames in outages to count as lost.
 */
function getLossRatio(first, last, outageCount = 0) {
  const lostCount = last.lost_frame_count - first.lost_frame_count + outageCount;
  return lostCount / (lostCount + last.played_frame_count - first.played_frame_count);
}

export class AudioLossWindow {
  /** Over the last 30 s, with outages. It is NaN without audio. */
  ratio = NaN;
  /** The same over the last minute, without outages, which no delay bridges. */
  sustainedRatio = NaN;
  /** Whether a longer delay would recover enough audio to be worth its cost. */
  isSevere = false;
  /** @type {Sample[]} */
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
    const startTime = Math.max(this.#startTime, time - SUSTAINED_WINDOW_MS);
    this.#samples = [...this.#samples.filter((sample) => sample.time >= startTime), { time, counts }];
    const recentSample = this.#samples.find((sample) => sample.time >= time - RECENT_WINDOW_MS);
    const first = this.#samples[0].counts;
    const recent = recentSample?.counts ?? counts;
    this.ratio = getLossRatio(recent, counts, this.#countOutageFrames(time - RECENT_WINDOW_MS));
    this.sustainedRatio = getLossRatio(first, counts);
    const lateShare =
      (counts.late_frame_count - first.late_frame_count) / (counts.lost_frame_count - first.lost_frame_count);
    const hasEnoughFades = counts.gap_count - first.gap_count >= MIN_FADE_COUNT * speakerCount;
    // The part of the window without audio counts as free of loss, so the first fades of a seminar decide nothing.
    const windowRatio = (this.sustainedRatio * this.#getAudioDuration()) / SUSTAINED_WINDOW_MS;
    this.isSevere = this.isSevere
      ? windowRatio >= RECOVERED_RATIO && lateShare >= MIN_LATE_SHARE / 2
      : windowRatio >= SEVERE_RATIO && lateShare >= MIN_LATE_SHARE && hasEnoughFades;
  }

  /**
   * Returns the frames that outages took after `startTime`. The station counts each outage at its end.
   * @param {number} startTime
   */
  #countOutageFrames(startTime) {
    let [count, outageStartTime] = [0, this.#samples[0].time];
    for (const [index, { time, counts }] of this.#samples.slice(1).entries()) {
      const previous = this.#samples[index].counts;
      const recentShare = Math.min(1, (time - startTime) / (time - outageStartTime));
      if (time > startTime) count += (counts.outage_frame_count - previous.outage_frame_count) * recentShare;
      if (counts.played_frame_count > previous.played_frame_count) outageStartTime = time;
    }
    return count;
  }

  /** Returns the milliseconds from the first to the last sample at which a frame had been played. */
  #getAudioDuration() {
    const playingSamples = this.#samples.filter(
      ({ counts }, index) => counts.played_frame_count > this.#samples[index - 1]?.counts.played_frame_count,
    );
    return (playingSamples.at(-1)?.time ?? 0) - (playingSamples.at(0)?.time ?? 0);
  }
}
