/** @file Whether this browser can decode a seminar. */

import { DECODER_CONFIG } from "./picture-player.js";

/** Returns why this browser cannot decode a seminar in a secure context, or null if it can. */
export async function findMissingDecoder() {
  const hasDecoders = "VideoDecoder" in window && "AudioDecoder" in window;
  if (hasDecoders && (await VideoDecoder.isConfigSupported(DECODER_CONFIG)).supported) return null;
  return "It has no WebCodecs decoder for H.264 or Opus. Use a current Chrome, Edge or Firefox.";
}
