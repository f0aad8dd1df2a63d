/** @file Connects to the station and starts the views. */

import { AudioOutput } from "./audio/output.js";
import { FloorRequest } from "./capture/floor-request.js";
import { discardCopiedRequest } from "./capture/saved-request.js";
import { Sources } from "./capture/sources.js";
import { DeckTools } from "./deck/deck-tools.js";
import { findElement, showPlaceholder } from "./dom.js";
import { FileSender } from "./files/file-sender.js";
import { FilesPanel } from "./files/files-panel.js";
import { openDevicesDialog } from "./floor/devices-dialog.js";
import { Prompts } from "./floor/prompts.js";
import { SpeakerTools } from "./floor/speaker-tools.js";
import { installActivationGuard, recordLayout } from "./input/activation.js";
import { installFocusRule, restoreFocus } from "./input/focus.js";
import { installShortcuts, renderShortcutList } from "./input/shortcuts.js";
import { LinkPanel } from "./link/link-panel.js";
import { PlayoutDelay } from "./link/playout-delay.js";
import { findMissingDecoder } from "./media/support.js";
import { ClassroomPanel } from "./moderation/classroom-panel.js";
import { showUnhandledErrors } from "./notices.js";
import { PollPanel } from "./polls/poll-panel.js";
import { QuestionsPanel } from "./questions/questions-panel.js";
import { LessonStatus } from "./recordings/lesson-status.js";
import { RecordingsPanel } from "./recordings/recordings-panel.js";
import { RepairPrompts } from "./recordings/repair-prompts.js";
import { ChairTools } from "./seminar/chair-tools.js";
import { SeminarChoice } from "./seminar/seminar-choice.js";
import { SessionPanel } from "./seminar/session-panel.js";
import { Session } from "./session.js";
import { Announcements } from "./shell/announcements.js";
import { ViewTools } from "./shell/view-tools.js";
import { SpeakerTiles } from "./speakers/speaker-tiles.js";
import { Pointing } from "./stage/pointing.js";
import { Stage } from "./stage/stage.js";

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
  const classroom = new ClassroomPanel(session);
  const views = [
    new DeckTools(app),
    app.stage,
    tiles,
    new Pointing(app),
    new Prompts(app),
    new SpeakerTools(app),
    new ViewTools(app),
    new QuestionsPanel(session, classroom),
    new PollPanel(session),
    new ChairTools(session),
    new SeminarChoice(session),
    classroom,
    new FilesPanel(app),
    new RecordingsPanel(app),
    new LessonStatus(session),
    new RepairPrompts(session),
    new SessionPanel(session),
    new LinkPanel(app, tiles),
    new PlayoutDelay(session),
    new Announcements(app),
  ];
  const renderViews = () => {
    app.audio.update(session);
    floor.update();
    sources.update();
    app.stage.clipPlayer = sources.clipPlayer;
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
  await discardCopiedRequest();
  new Session().start(startViews);
}
