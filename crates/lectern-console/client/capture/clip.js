/** @file Plays a video file in the console, as the source of a shared screen. */

import { findElement } from "../ui/dom.js";

/**
 * Shows `file` paused on the stage, with the browser's controls.
 * @param {File} file
 * @returns {Promise<import("./devices.js").Input>}
 */
export async function openClip(file) {
  const video = Object.assign(document.createElement("video"), { id: "clip-player", controls: true });
  video.setAttribute("controlslist", "nodownload nofullscreen noremoteplayback");
  video.src = URL.createObjectURL(file);
  const closePlayer = () => {
    video.remove();
    URL.revokeObjectURL(video.src);
    video.removeAttribute("src");
    video.load();
  };
  await new Promise((resolve) => (video.onloadeddata = video.onerror = resolve));
  if (video.videoWidth === 0) {
    closePlayer();
    throw new Error(`This browser cannot play ${file.name} as a video. Convert it to MP4 (H.264) or WebM.`);
  }
  const stream = video.captureStream?.() ?? video.mozCaptureStream();
  const [track] = stream.getVideoTracks();
  video.onended = () => track.dispatchEvent(new Event("ended"));
  findElement("#frozen-banner").before(video);
  return { track, soundTrack: stream.getAudioTracks().at(0), onClose: closePlayer };
}
