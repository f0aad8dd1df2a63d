/** @file Connects to the station and starts the views. */

import { AudioOutput } from "./audio/output.js";
import { Sources } from "./capture/sources.js";
import { DECODER_CONFIG } from "./media/picture-player.js";
import { showUnhandledErrors } from "./notices.js";
import { Session } from "./session.js";
import { openDevicesDialog } from "./ui/devices-dialog.js";
import { findElement, setText } from "./ui/dom.js";
import { LinkPanel } from "./ui/link-panel.js";
import { Pointing } from "./ui/pointing.js";
import { QuestionsPanel } from "./ui/questions-panel.js";
import { SessionPanel } from "./ui/session-panel.js";
import { installShortcuts } from "./ui/shortcuts.js";
import { SpeakerTiles } from "./ui/speaker-tiles.js";
import { SpeakerTools } from "./ui/speaker-tools.js";
import { Stage } from "./ui/stage.js";
import { ViewTools } from "./ui/view-tools.js";

/** @typedef {{session: Session, audio: AudioOutput, sources: Sources, stage: Stage}} App */

/** Ages must keep growing on the page while the station sends nothing. */
const RENDER_INTERVAL_MS = 100;

/** Returns why this browser cannot play a seminar, or null if it can. */
async function findMissingSupport() {
  if (!isSecureContext) {
    return "Browsers decode media only on localhost or over HTTPS. Open this console on the station itself, through an SSH tunnel or through an HTTPS proxy.";
  }
  const hasDecoders = "VideoDecoder" in window && "AudioDecoder" in window;
  if (hasDecoders && (await VideoDecoder.isConfigSupported(DECODER_CONFIG)).supported) return null;
  return "It has no WebCodecs decoder for H.264 or Opus. Use a current Chromium, Chrome or Edge.";
}

/**
 * Creates the views, and returns the function that renders them.
 * @param {Session} session Has received its first state.
 */
function startViews(session) {
  const app = { session, audio: new AudioOutput(), sources: new Sources(session), stage: new Stage(session) };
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
  ];
  const renderViews = () => {
    app.audio.update(session);
    app.sources.update();
    for (const view of views) view.render();
  };
  findElement("#open-devices").onclick = () => openDevicesDialog(app);
  installShortcuts();
  app.audio.start();
  app.sources.resumeFloorRequest();
  setInterval(renderViews, RENDER_INTERVAL_MS);
  document.addEventListener("visibilitychange", renderViews);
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
