/** @file The students' page. */

import { AudioOutput } from "../audio/output.js";
import { findElement, setPressed, setText, showPlaceholder } from "../dom.js";
import { ReceivedFiles } from "../files/received-files.js";
import { clearLayouts, installActivationGuard, recordLayout } from "../input/activation.js";
import { installShortcuts } from "../input/shortcuts.js";
import { findMissingDecoder } from "../media/support.js";
import { showUnhandledErrors } from "../notices.js";
import { Session } from "../session.js";
import { Stage } from "../stage/stage.js";
import { CameraView } from "./camera-view.js";
import { PollView } from "./poll-view.js";
import { QuestionsView } from "./questions-view.js";

/**
 * Gives the students' state the form of the state of a receive-only station, which the shared views read.
 * @param {any} state
 * @returns {StationState}
 */
function completeState(state) {
  const { playout_delay_ms, link } = state;
  return {
    ...state,
    slots: state.slots.map((/** @type {SlotState} */ slot, /** @type {number} */ index) => ({
      ...slot,
      silence_ms: link.slots[index].silence_ms,
    })),
    own: { floor: "idle", requested_media: null, grant: null, can_transmit: false, playout_delay_ms },
    files: { received: state.received_files },
    problems: [],
  };
}

/** @param {Session} session */
function renderHeading({ state, title }) {
  setText("#title", title);
  setText("title", title);
  setText("#subtitle", state.presenter === null ? state.name : `Presented by ${state.presenter}`);
}

/**
 * Creates the views, and returns the function that renders them.
 * @param {Session} session Has received its first state.
 */
function startViews(session) {
  const audio = new AudioOutput();
  // A hall of phones must not drown the room's loudspeakers, or feed its microphone.
  audio.isMuted = true;
  const stage = new Stage(session, audio);
  const views = [stage, new CameraView(session, audio, stage), new PollView(session), new QuestionsView(session)];
  const receivedFiles = new ReceivedFiles();
  const renderViews = () => {
    audio.update(session);
    renderHeading(session);
    setPressed("#sound", !audio.isMuted);
    for (const view of views) view.render();
    receivedFiles.render(session.state.files.received);
    findElement("#files").hidden = session.state.files.received.length === 0;
    recordLayout();
  };
  findElement("#sound").onclick = () => (audio.isMuted = !audio.isMuted);
  Object.assign(findElement("#fullscreen"), {
    hidden: !document.fullscreenEnabled,
    onclick: () => findElement(stage.speaker ? "#stage" : "#speakers").requestFullscreen(),
  });
  // Only the element in full screen is drawn.
  document.onfullscreenchange = () => (document.fullscreenElement ?? document.body).append(findElement("#messages"));
  for (const element of document.querySelectorAll("[inert]")) element.removeAttribute("inert");
  installActivationGuard();
  // Unlike the console, this page scrolls, also after the finger has left it.
  addEventListener("scroll", clearLayouts, true);
  installShortcuts();
  audio.start();
  return renderViews;
}

async function openPage() {
  if (!isSecureContext) return location.replace(location.href.replace("http:", "https:"));
  showUnhandledErrors();
  const missingDecoder = await findMissingDecoder();
  if (missingDecoder) return showPlaceholder("This browser cannot play the seminar", missingDecoder);
  new Session(completeState).start(startViews);
}

await openPage();
