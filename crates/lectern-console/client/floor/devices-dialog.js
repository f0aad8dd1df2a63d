/** @file The choice of microphone and camera. */

import { DEFAULT_DEVICE, getSelectedDevice, saveSelectedDevice, STATION_INPUT } from "../capture/devices.js";
import { findElement } from "../dom.js";

/** @param {import("../main.js").App} app */
export async function openDevicesDialog({ session, sources }) {
  const { own } = session.state;
  const devices = await navigator.mediaDevices.enumerateDevices();
  for (const kind of /** @type {const} */ (["audio", "video"])) {
    const select = findElement(`#${kind}-device`, HTMLSelectElement);
    const namedDevices = devices.filter(
      (device) => device.kind === `${kind}input` && device.label && device.deviceId !== DEFAULT_DEVICE,
    );
    select.replaceChildren(
      ...(own.configured_inputs.includes(kind) ? [new Option("The station's input", STATION_INPUT)] : []),
      new Option("This computer's default", DEFAULT_DEVICE),
      ...namedDevices.map((device) => new Option(device.label, device.deviceId)),
    );
    select.value = getSelectedDevice(kind, own);
    select.onchange = () => {
      saveSelectedDevice(kind, select.value);
      if (sources.isEnabled(kind)) sources.enable(kind);
    };
  }
  findElement("#devices-dialog", HTMLDialogElement).showModal();
}
