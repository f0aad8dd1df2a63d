/** @file The link's packet loss per second over the last minute. */

const HISTORY_LENGTH = 60;

/** @typedef {{received: number, lost: number}} PacketCounts */

/** @param {PacketCounts[]} counts */
function sumCounts(counts) {
  return counts.reduce((sum, { received, lost }) => ({ received: sum.received + received, lost: sum.lost + lost }), {
    received: 0,
    lost: 0,
  });
}

export class LossHistory {
  /**
   * One entry per second, newest last.
   * @type {PacketCounts[]}
   */
  #buckets = [];
  #newestSecond = -Infinity;
  /** @type {PacketCounts | null} */
  #previousTotal = null;
  #previousFadeMs = 0;

  /** @param {LinkStats} link */
  update(link) {
    const second = Math.floor(performance.now() / 1000);
    const emptyBuckets = Array.from({ length: Math.min(HISTORY_LENGTH, second - this.#newestSecond) }, () =>
      sumCounts([]),
    );
    this.#buckets = [...this.#buckets, ...emptyBuckets].slice(-HISTORY_LENGTH);
    this.#newestSecond = second;
    const total = sumCounts(
      link.slots.map((slot) => ({
        received: slot.received_packet_count,
        lost: slot.lost_packet_count - slot.locally_lost_packet_count,
      })),
    );
    // The counters restart with the station.
    if (this.#previousTotal && total.received >= this.#previousTotal.received) {
      const bucket = this.#buckets[HISTORY_LENGTH - 1];
      bucket.received += total.received - this.#previousTotal.received;
      // The station counts the packets of a fade at its end, so they are spread over its seconds.
      const secondCount = Math.max(1, Math.round((link.total_fade_ms - this.#previousFadeMs) / 1000));
      const lostCount = (total.lost - this.#previousTotal.lost) / secondCount;
      for (const entry of this.#buckets.slice(-secondCount)) entry.lost = Math.max(0, entry.lost + lostCount);
    }
    this.#previousTotal = total;
    this.#previousFadeMs = link.total_fade_ms;
  }

  /**
   * Returns the lost fraction of the packets in the last `durationS` seconds, or NaN without packets.
   * @param {number} durationS
   */
  getLossRatio(durationS) {
    const { received, lost } = sumCounts(this.#buckets.slice(-durationS));
    return lost / (received + lost);
  }

  /** Returns an SVG path in a 60 by 1 box. Its square-root scale shows both rain and fades. */
  buildChartPath() {
    const heights = this.#buckets.map(({ received, lost }) => Math.sqrt(lost / (received + lost) || 0));
    return heights.map((height, index) => `M${index} 1v${-height.toFixed(3)}h.7V1z`).join("");
  }
}
