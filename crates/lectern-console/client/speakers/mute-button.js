/** @file The button with which a listener mutes one speaker on its own page. */

import { findElement } from "../dom.js";

export function createMuteButton() {
  const { content } = findElement("#mute-template", HTMLTemplateElement);
  return document.importNode(findElement("button", HTMLButtonElement, content), true);
}

/**
 * @param {HTMLButtonElement} button
 * @param {import("../session.js").Speaker} speaker
 * @param {import("../audio/output.js").AudioOutput} audio
 */
export function renderMuteButton(button, { name, isOwn, sources }, audio) {
  const isMuted = audio.isSpeakerMuted(name);
  Object.assign(button, {
    hidden: isOwn || !(isMuted || sources.includes("audio")),
    ariaLabel: `Mute ${name} on this page`,
    ariaPressed: String(isMuted),
    title: isMuted ? `${name} is muted on this page` : `Mute ${name} on this page only`,
    onclick: () => audio.toggleSpeakerMute(name),
  });
}
