/** @file Plays a video file in the console, as the source of a shared screen. */

import { showNotice } from "../notices.js";

/** The element's own capture samples 30 times a second, which misses a picture whenever its timer is late. */
const POLL_INTERVAL_MS = 8;

/**
 * Passes each picture of `video` to `onPicture` once, until `signal` is aborted.
 * @param {HTMLVideoElement} video
 * @param {(picture: VideoFrame) => void} onPicture
 * @param {AbortSignal} signal
 */
function pollPictures(video, onPicture, signal) {
  let timestamp = NaN;
  const timer = setInterval(() => {
    let picture;
    try {
      picture = new VideoFrame(video);
    } catch (error) {
      // The element has no picture just after loading or during a seek.
      if (error instanceof DOMException && error.name === "InvalidStateError") return;
      throw error;
    }
    if (picture.timestamp === timestamp) return picture.close();
    timestamp = picture.timestamp;
    onPicture(picture);
  }, POLL_INTERVAL_MS);
  signal.addEventListener("abort", () => clearInterval(timer));
}

/**
 * Opens `file` in a paused player with the browser's controls.
 * @param {File} file
 * @returns {Promise<import("./devices.js").Input>}
 */
export async function openClip(file) {
  const video = Object.assign(document.createElement("video"), { id: "clip-player", controls: true });
  video.setAttribute("controlslist", "nodownload nofullscreen noremoteplayback");
  video.src = URL.createObjectURL(file);
  const closePlayer = () => {
    video.onerror = null;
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
  // The track only reports the end of the clip.
  track.stop();
  video.onended = () => track.dispatchEvent(new Event("ended"));
  video.onerror = () => {
    showNotice(`The rest of ${file.name} cannot be played: it is truncated or damaged.`);
    track.dispatchEvent(new Event("ended"));
  };
  const soundTrack = stream.getAudioTracks().at(0);
  // The captured track ignores the player's volume.
  video.onvolumechange = () => soundTrack && (soundTrack.enabled = !video.muted && video.volume > 0);
  return {
    track,
    player: video,
    soundTrack,
    readPictures: pollPictures.bind(null, video),
    onClose: closePlayer,
  };
}
