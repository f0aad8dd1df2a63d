/** @file Opens microphones, cameras and screens, and remembers the selected devices. */

import { CAMERA_FORMAT } from "./camera-encoder.js";
import { SCREEN_FORMAT } from "./picture-uploader.js";

/** The device ID that selects the input configured on the station. */
export const STATION_INPUT = "station";
/** The device ID that lets the browser choose. */
export const DEFAULT_DEVICE = "default";
export const SOURCE_NAMES = { audio: "microphone", video: "camera", screen: "screen" };

/**
 * @typedef {object} Input
 * @property {MediaStreamTrack} track
 * @property {MediaStreamTrack} [soundTrack]
 * @property {(onPicture: (picture: VideoFrame) => void, signal: AbortSignal) => void} [readPictures] Replaces the frames of `track`.
 * @property {HTMLVideoElement} [player] The element that plays a clip.
 * @property {() => void} [onClose]
 */

/** A tab's sound is music or a film, which the filters for a voice would damage. */
const SCREEN_SOUND = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };

/** @type {Record<string, string>} */
const FAILURE_CAUSES = {
  NotAllowedError: "permission was denied. Allow it in the browser's site settings",
  NotFoundError: "none is connected",
  NotReadableError: "another program is using it",
  OverconstrainedError: "the selected device is not connected. Choose another under Devices",
};

/**
 * @param {MediaKind} kind
 * @param {OwnStatus} own
 */
export function getSelectedDevice(kind, own) {
  const deviceId = localStorage.getItem(`device.${kind}`) ?? STATION_INPUT;
  return deviceId === STATION_INPUT && !own.configured_inputs.includes(kind) ? DEFAULT_DEVICE : deviceId;
}

/**
 * @param {MediaKind} kind
 * @param {string} deviceId
 */
export function saveSelectedDevice(kind, deviceId) {
  localStorage.setItem(`device.${kind}`, deviceId);
}

/**
 * @param {MediaKind} kind
 * @param {string} deviceId Ignored for the screen, which the browser asks the user to pick.
 * @returns {Promise<Input | null>} Null if the user cancelled the screen picker.
 */
export async function openInput(kind, deviceId) {
  const encoderName = { audio: "AudioEncoder", video: "VideoEncoder", screen: "VideoFrame" }[kind];
  if (!(encoderName in window)) {
    throw new Error(`This browser cannot send a ${SOURCE_NAMES[kind]}. Use a current Chrome, Edge or Firefox.`);
  }
  try {
    const stream = await requestStream(kind, deviceId);
    if (kind !== "screen") return { track: stream.getTracks()[0] };
    const [track] = stream.getVideoTracks();
    await limitScreenSize(track);
    return { track, soundTrack: stream.getAudioTracks().at(0) };
  } catch (cause) {
    const { name, message } = /** @type {Error} */ (cause);
    if (kind === "screen" && name === "NotAllowedError") return null;
    throw new Error(`Cannot use the ${SOURCE_NAMES[kind]}: ${FAILURE_CAUSES[name] ?? message}.`, { cause });
  }
}

/**
 * @param {MediaKind} kind
 * @param {string} deviceId
 */
function requestStream(kind, deviceId) {
  const { mediaDevices } = navigator;
  const device = deviceId === DEFAULT_DEVICE ? {} : { deviceId: { exact: deviceId } };
  switch (kind) {
    case "audio":
      return mediaDevices.getUserMedia({ audio: { ...device, channelCount: 1, echoCancellation: true } });
    case "video":
      return mediaDevices.getUserMedia({ video: { ...device, ...CAMERA_FORMAT } });
    case "screen":
      // The computer's whole sound would include the seminar's, and send it back.
      return mediaDevices.getDisplayMedia(
        /** @type {DisplayMediaStreamOptions} */ ({
          video: { frameRate: { max: SCREEN_FORMAT.frameRate } },
          audio: SCREEN_SOUND,
          systemAudio: "exclude",
          windowAudio: "window",
        }),
      );
  }
}

/**
 * Has the browser scale a large screen, which it does several times faster than a canvas.
 * @param {MediaStreamTrack} track
 */
async function limitScreenSize(track) {
  const { width = 0, height = 0 } = track.getSettings();
  const sides = [SCREEN_FORMAT.width, SCREEN_FORMAT.height];
  const [maxWidth, maxHeight] = width < height ? sides.reverse() : sides;
  if (width <= maxWidth && height <= maxHeight) return;
  const constraints = { ...track.getConstraints(), width: { max: maxWidth }, height: { max: maxHeight } };
  await track.applyConstraints(constraints).catch(console.debug);
}

/** @param {Input} input */
export function closeInput({ track, soundTrack, onClose }) {
  track.stop();
  soundTrack?.stop();
  onClose?.();
}
