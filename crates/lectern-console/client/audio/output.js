/** @file The main thread's handle on the audio output. */

import { SAMPLE_RATE } from "./timeline.js";

/** A script is requested again after this time if the station was restarting. */
const RETRY_DELAY_MS = 500;
const SPEAKING_PEAK_LEVEL = 0.04;
/** Holds the names of the speakers that are muted in this tab. A name outlasts a restart, and a grant does not. */
const MUTED_NAMES_KEY = "muted_speakers";

/** @typedef {{peakLevel: number, bufferMs: number, played: number, concealed: number}} AudioReport */

export class AudioOutput {
  /**
   * The newest report of each speaker, by grant.
   * @type {Map<string, AudioReport>}
   */
  reports = new Map();
  isMuted = false;
  /** Whether other sound of the page, such as a recording, plays in place of the seminar. */
  isSuppressed = false;
  /** The smallest buffer that the sound device allows. The audio thread only copies samples, so it keeps up. */
  #context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: 0 });
  #volume = new GainNode(this.#context);
  /** @type {Worker | undefined} */
  #worker;
  #renderDelayMs = 0;
  /** @type {Set<string>} */
  #mutedNames = new Set(JSON.parse(sessionStorage.getItem(MUTED_NAMES_KEY) ?? "[]"));

  async start() {
    // Browsers allow sound only after a user gesture.
    for (const type of ["click", "keyup"]) addEventListener(type, () => this.#context.resume());
    // A worklet remembers the failure of a URL.
    const loadMixer = () =>
      this.#context.audioWorklet.addModule(new URL(`mixer-worklet.js?time=${Date.now()}`, import.meta.url));
    while (await loadMixer().catch((error) => error.name === "AbortError" || Promise.reject(error))) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
    const mixer = new AudioWorkletNode(this.#context, "mixer", { numberOfInputs: 0, outputChannelCount: [1] });
    mixer.connect(this.#volume).connect(this.#context.destination);
    this.#startWorker(mixer);
  }

  /** @param {AudioWorkletNode} mixer */
  #startWorker(mixer) {
    this.#worker = new Worker(new URL("worker.js", import.meta.url), { type: "module" });
    this.#worker.onmessage = (event) => (this.reports = event.data);
    // Only the error of a script that has not loaded lacks a message.
    this.#worker.onerror = ({ message }) =>
      void (message || setTimeout(() => this.#startWorker(mixer), RETRY_DELAY_MS));
    const { port1, port2 } = new MessageChannel();
    mixer.port.postMessage(port1, [port1]);
    this.#worker.postMessage(port2, [port2]);
  }

  /** Whether the browser is waiting for a user gesture. */
  get isBlocked() {
    return this.#context.state !== "running";
  }

  /** The milliseconds from capture until a sample leaves the loudspeaker. Video uses the same delay. */
  get totalDelayMs() {
    return this.#renderDelayMs + (this.#context.baseLatency + this.#context.outputLatency) * 1000;
  }

  /** @param {string} grant */
  isSpeaking(grant) {
    return (this.reports.get(grant)?.peakLevel ?? 0) > SPEAKING_PEAK_LEVEL;
  }

  toggleMute() {
    this.isMuted = !this.isMuted && !this.isBlocked;
  }

  /** @param {string} name */
  isSpeakerMuted(name) {
    return this.#mutedNames.has(name);
  }

  /** @param {string} name */
  toggleSpeakerMute(name) {
    if (!this.#mutedNames.delete(name)) this.#mutedNames.add(name);
    sessionStorage.setItem(MUTED_NAMES_KEY, JSON.stringify([...this.#mutedNames]));
  }

  /**
   * Plays every speaker except this station and the muted ones, which only drive their speaking indicators.
   * @param {import("../session.js").Session} session
   */
  update(session) {
    // A page that embeds several consoles silences all but one through the URL fragment.
    this.#volume.gain.value = this.isMuted || this.isSuppressed || location.hash === "#muted" ? 0 : 1;
    this.#renderDelayMs = session.state.own.playout_delay_ms;
    const grants = session.speakers.map(({ grant }) => grant);
    const mutedSpeakers = session.speakers.filter(({ isOwn, name }) => isOwn || this.isSpeakerMuted(name));
    const mutedGrants = mutedSpeakers.map(({ grant }) => grant);
    this.#worker?.postMessage({
      grants,
      mutedGrants,
      delayMs: this.#renderDelayMs,
      timeoutCount: session.timeoutCount,
    });
  }
}
