/** @file Connects to the station and starts the views. */

import { AudioOutput } from "./audio/output.js";
import { FloorRequest } from "./capture/floor-request.js";
import { Sources } from "./capture/sources.js";
import { DeckTools } from "./deck/deck-tools.js";
import { FileSender } from "./files/file-sender.js";
import { FilesPanel } from "./files/files-panel.js";
import { installActivationGuard, recordLayout } from "./input/activation.js";
import { installFocusRule, restoreFocus } from "./input/focus.js";
import { installShortcuts, renderShortcutList } from "./input/shortcuts.js";
import { findMissingDecoder } from "./media/support.js";
import { showUnhandledErrors } from "./notices.js";
import { RecordingsPanel } from "./recordings/recordings-panel.js";
import { Session } from "./session.js";
import { Announcements } from "./ui/announcements.js";
import { ChairTools } from "./ui/chair-tools.js";
import { ClassroomPanel } from "./ui/classroom-panel.js";
import { openDevicesDialog } from "./ui/devices-dialog.js";
import { findElement, showPlaceholder } from "./ui/dom.js";
import { LinkPanel } from "./ui/link-panel.js";
import { Pointing } from "./ui/pointing.js";
import { PollPanel } from "./ui/poll-panel.js";
import { Prompts } from "./ui/prompts.js";
import { QuestionsPanel } from "./ui/questions-panel.js";
import { SessionPanel } from "./ui/session-panel.js";
import { SpeakerTiles } from "./ui/speaker-tiles.js";
import { SpeakerTools } from "./ui/speaker-tools.js";
import { Stage } from "./ui/stage.js";
import { ViewTools } from "./ui/view-tools.js";

/**
 * @typedef {object} App
 * @property {Session} session
 * @property {AudioOutput} audio
 * @property {Sources} sources
 * @property {FloorRequest} floor
 * @property {Stage} stage
 * @property {FileSender} fileSender
 */

/** Returns why this browser cannot play a seminar, or null if it can. */
async function findMissingSupport() {
  if (!isSecureContext) {
    return "Browsers decode media only on localhost or over HTTPS. Open this console on the station itself, through an SSH tunnel or through an HTTPS proxy. Students use the link of the station's classroom instead.";
  }
  return findMissingDecoder();
}

/**
 * Creates the views, and returns the function that renders them.
 * @param {Session} session Has received its first state.
 */
function startViews(session) {
  const sources = new Sources(session);
  const floor = new FloorRequest(session, sources);
  const audio = new AudioOutput();
  const app = { session, sources, floor, audio, stage: new Stage(session, audio), fileSender: new FileSender() };
  const tiles = new SpeakerTiles(app);
  const views = [
    new DeckTools(app),
    app.stage,
    tiles,
    new Pointing(app),
    new Prompts(app),
    new SpeakerTools(app),
    new ViewTools(app),
    new QuestionsPanel(session),
    new PollPanel(session),
    new ChairTools(session),
    new ClassroomPanel(session),
    new FilesPanel(app),
    new RecordingsPanel(app),
    new SessionPanel(session),
    new LinkPanel(app, tiles),
    new Announcements(app),
  ];
  const renderViews = () => {
    app.audio.update(session);
    floor.update();
    sources.update();
    for (const view of views) view.render();
    restoreFocus();
    recordLayout();
  };
  findElement("#open-devices").onclick = () => openDevicesDialog(app);
  installFocusRule();
  installActivationGuard();
  installShortcuts();
  renderShortcutList();
  app.audio.start();
  floor.resumeAfterReload();
  return renderViews;
}

showUnhandledErrors();
// The token is in a cookie now, and must not stay visible on a projector.
history.replaceState(null, "", location.pathname + location.hash);

const missingSupport = await findMissingSupport();
if (missingSupport) {
  showPlaceholder("This browser cannot play the seminar", missingSupport);
} else {
  new Session().start(startViews);
}
