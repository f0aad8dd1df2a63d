/** @file Plays a video file in the console, as the source of a shared screen. */

import { showNotice } from "../notices.js";
import { SCREEN_FORMAT } from "./picture-uploader.js";
import { fitSize } from "./scaling.js";

/** Firefox has no timestamps of pictures, so it samples a clip at this rate. */
const SAMPLING_RATE_HZ = 30;

/**
 * Returns a function that returns the picture of `video` if that is new.
 * @param {HTMLVideoElement} video
 */
function createFrameReader(video) {
  let timestamp = NaN;
  return () => {
    const picture = new VideoFrame(video);
    if (picture.timestamp === timestamp) return picture.close();
    timestamp = picture.timestamp;
    return picture;
  };
}

/**
 * The same for Firefox, whose frames of an element lack their rotation and the fraction of their timestamp.
 * @param {HTMLVideoElement} video
 */
function createCanvasReader(video) {
  const canvas = new OffscreenCanvas(1, 1);
  const context = canvas.getContext("2d", { alpha: false });
  let previousPosition = "";
  return () => {
    const position = `${Math.floor(video.currentTime * SAMPLING_RATE_HZ)} ${video.paused} ${video.seeking}`;
    if (position === previousPosition || video.readyState < video.HAVE_CURRENT_DATA) return;
    previousPosition = position;
    const size = { displayWidth: video.videoWidth, displayHeight: video.videoHeight };
    const { width, height } = Object.assign(canvas, fitSize(size, SCREEN_FORMAT.width, SCREEN_FORMAT.height));
    if (context) context.fillStyle = "white";
    context?.fillRect(0, 0, width, height);
    context?.drawImage(video, 0, 0, width, height);
    return new VideoFrame(canvas, { timestamp: Math.round(video.currentTime * 1e6) });
  };
}

/**
 * Passes each picture of `video` to `onPicture` once, until `signal` is aborted.
 * @param {HTMLVideoElement} video
 * @param {(picture: VideoFrame) => void} onPicture
 * @param {AbortSignal} signal
 */
function pollPictures(video, onPicture, signal) {
  const readPicture = "mozPaintedFrames" in video ? createCanvasReader(video) : createFrameReader(video);
  const timer = new Worker(new URL("clip-timer.js", import.meta.url), { type: "module" });
  timer.onmessage = () => {
    timer.postMessage(null);
    try {
      const picture = readPicture();
      if (picture) onPicture(picture);
    } catch (error) {
      // The element has no picture just after loading or during a seek.
      if (!(error instanceof DOMException && error.name === "InvalidStateError")) throw error;
    }
  };
  timer.postMessage(null);
  signal.addEventListener("abort", () => timer.terminate());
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
