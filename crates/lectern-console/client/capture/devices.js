/** @file Opens microphones, cameras and screens, and remembers the selected devices. */

import { CAMERA_FORMAT } from "./camera-encoder.js";
import { SCREEN_FORMAT } from "./screen-uploader.js";

/** The device ID that selects the input configured on the station. */
export const STATION_INPUT = "station";
/** The device ID that lets the browser choose. */
export const DEFAULT_DEVICE = "default";
export const SOURCE_NAMES = { audio: "microphone", video: "camera", screen: "screen" };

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
 * @returns {Promise<MediaStreamTrack | null>} Null if the user cancelled the screen picker.
 */
export async function openTrack(kind, deviceId) {
  const encoderName = { audio: "AudioEncoder", video: "VideoEncoder", screen: "VideoFrame" }[kind];
  if (!(encoderName in window)) {
    throw new Error(`This browser cannot send a ${SOURCE_NAMES[kind]}. Use a current Chrome, Edge or Firefox.`);
  }
  try {
    return (await requestStream(kind, deviceId)).getTracks()[0];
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
      return mediaDevices.getDisplayMedia({ video: { frameRate: { max: SCREEN_FORMAT.frameRate } } });
  }
}
