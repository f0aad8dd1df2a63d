/** @file Connects to the station and starts the views. */

import { AudioOutput } from "./audio/output.js";
import { FloorRequest } from "./capture/floor-request.js";
import { Sources } from "./capture/sources.js";
import { installActivationGuard, recordLayout } from "./input/activation.js";
import { installFocusRule, restoreFocus } from "./input/focus.js";
import { installShortcuts } from "./input/shortcuts.js";
import { DECODER_CONFIG } from "./media/picture-player.js";
import { showUnhandledErrors } from "./notices.js";
import { Session } from "./session.js";
import { Announcements } from "./ui/announcements.js";
import { openDevicesDialog } from "./ui/devices-dialog.js";
import { findElement, setText } from "./ui/dom.js";
import { LinkPanel } from "./ui/link-panel.js";
import { Pointing } from "./ui/pointing.js";
import { QuestionsPanel } from "./ui/questions-panel.js";
import { SessionPanel } from "./ui/session-panel.js";
import { SpeakerTiles } from "./ui/speaker-tiles.js";
import { SpeakerTools } from "./ui/speaker-tools.js";
import { Stage } from "./ui/stage.js";
import { ViewTools } from "./ui/view-tools.js";

/** @typedef {{session: Session, audio: AudioOutput, sources: Sources, floor: FloorRequest, stage: Stage}} App */

/** Ages must keep growing on the page while the station sends nothing. */
const RENDER_INTERVAL_MS = 100;

/** Returns why this browser cannot play a seminar, or null if it can. */
async function findMissingSupport() {
  if (!isSecureContext) {
    return "Browsers decode media only on localhost or over HTTPS. Open this console on the station itself, through an SSH tunnel or through an HTTPS proxy.";
  }
  const hasDecoders = "VideoDecoder" in window && "AudioDecoder" in window;
  if (hasDecoders && (await VideoDecoder.isConfigSupported(DECODER_CONFIG)).supported) return null;
  return "It has no WebCodecs decoder for H.264 or Opus. Use a current Chrome, Edge or Firefox.";
}

/**
 * Creates the views, and returns the function that renders them.
 * @param {Session} session Has received its first state.
 */
function startViews(session) {
  const sources = new Sources(session);
  const floor = new FloorRequest(session, sources);
  const app = { session, sources, floor, audio: new AudioOutput(), stage: new Stage(session) };
  const tiles = new SpeakerTiles(app);
  const views = [
    app.stage,
    tiles,
    new Pointing(app),
    new SpeakerTools(app),
    new ViewTools(app),
    new QuestionsPanel(session),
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
  app.audio.start();
  floor.resumeAfterReload();
  setInterval(renderViews, RENDER_INTERVAL_MS);
  for (const type of ["visibilitychange", "click"]) document.addEventListener(type, renderViews);
  return renderViews;
}

showUnhandledErrors();
// The token is in a cookie now, and must not stay visible on a projector.
history.replaceState(null, "", location.pathname + location.hash);

const missingSupport = await findMissingSupport();
if (missingSupport) {
  setText("#placeholder-title", "This browser cannot play the seminar");
  setText("#placeholder-text", missingSupport);
} else {
  const session = new Session();
  /** @type {(() => void) | undefined} */
  let renderViews;
  session.connect(() => (renderViews ??= startViews(session))());
}
