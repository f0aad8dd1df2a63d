/** @file Loss, fades, audio delay and the age of each source. */

import { createElement, findElement, formatDuration, formatPercent, renderList, setText } from "../dom.js";
import { getCurrentAge, getLinkSilence, getSourceSilence, hasSignal, isSignalLost } from "../freshness.js";
import { LossHistory } from "./loss-history.js";
import { DEFAULT_DELAY_MS } from "./playout-delay.js";

const LOSS_WINDOW_S = 10;
/** Repair hides a lower loss ratio. */
const POOR_LOSS_RATIO = 0.1;
/** Numbers that change faster than this cannot be read. */
const REFRESH_INTERVAL_MS = 500;

export class LinkPanel {
  #app;
  #tiles;
  #history = new LossHistory();
  #refreshTime = -Infinity;

  /**
   * @param {import("../main.js").App} app
   * @param {import("../speakers/speaker-tiles.js").SpeakerTiles} tiles
   */
  constructor(app, tiles) {
    this.#app = app;
    this.#tiles = tiles;
  }

  render() {
    if (performance.now() - this.#refreshTime < REFRESH_INTERVAL_MS) return;
    this.#refreshTime = performance.now();
    const { session } = this.#app;
    const { link, problems, local_drop_count: localDropCount } = session.state;
    const silenceMs = getLinkSilence(session);
    this.#history.update(link);
    const [level, summary] = this.#summarizeLink();
    findElement("#link-summary").dataset.level = level;
    setText("#link-summary", summary);
    renderList("#problems", problems, ({ message }) => createElement("li", {}, message));
    findElement("#loss-bars", SVGElement).setAttribute("d", this.#history.buildChartPath());
    setText("#loss", formatPercent(this.#history.getLossRatio(LOSS_WINDOW_S)));
    setText(
      "#fades",
      link.fade_count === 0 ? "0" : `${link.fade_count}, the last ${formatDuration(link.last_fade_ms)}`,
    );
    setText("#last-packet", silenceMs === null ? "None yet" : `${formatDuration(silenceMs)} ago`);
    setText("#local-drops", String(localDropCount));
    setText("#echo-delay", formatDuration(hasSignal(session) ? link.echo_delay_ms : null));
    this.#renderAudio();
    this.#renderSourceAges();
  }

  #summarizeLink() {
    const { session } = this.#app;
    if (!session.isConnected) return ["bad", "Link: disconnected"];
    if (!hasSignal(session))
      return [session.speakers.length > 0 || isSignalLost(session) ? "bad" : "idle", "Link: no signal"];
    const lossRatio = this.#history.getLossRatio(LOSS_WINDOW_S) || 0;
    const isPoor = lossRatio > POOR_LOSS_RATIO || session.state.problems.length > 0;
    const { playout_delay_ms: delayMs } = session.state.own;
    const delay = delayMs > DEFAULT_DELAY_MS ? `, ${formatDuration(delayMs)} delay` : "";
    return [isPoor ? "warning" : "good", `Link: ${Math.round(lossRatio * 100)}% loss${delay}`];
  }

  #renderAudio() {
    const { session, audio } = this.#app;
    const reports = [...audio.reports.values()].filter(({ played }) => played > 0 && session.isConnected);
    const concealedCount = reports.reduce((sum, { concealed }) => sum + concealed, 0);
    const playedCount = reports.reduce((sum, { played }) => sum + played, 0);
    setText("#audio-delay", formatDuration(playedCount > 0 ? audio.totalDelayMs : null));
    setText(
      "#audio-buffer",
      formatDuration(playedCount > 0 ? Math.max(0, ...reports.map(({ bufferMs }) => bufferMs)) : null),
    );
    setText("#audio-concealed", formatPercent(concealedCount / (playedCount + concealedCount)));
  }

  #renderSourceAges() {
    const { session, stage, audio } = this.#app;
    const rows = session.rankedSpeakers.map((speaker) => {
      const { name, slot, grant, sources } = speaker;
      const stats = session.state.link.slots[slot];
      const audioSilence = getSourceSilence(session, speaker, "audio");
      const ages = {
        audio: audioSilence === null ? null : audioSilence + audio.totalDelayMs,
        video: this.#tiles.getVideoAge(grant),
        screen: grant === stage.speaker?.grant ? stage.getAge() : getCurrentAge(session, stats.screen_age_ms),
      };
      const kinds = /** @type {MediaKind[]} */ (Object.keys(ages));
      return [name, ...kinds.map((kind) => (sources.includes(kind) ? formatDuration(ages[kind]) : "off"))];
    });
    renderList("#source-ages", rows, (cells) =>
      createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))),
    );
  }
}
