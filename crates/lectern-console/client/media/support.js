/** @file Which codecs this browser can decode. */

/**
 * High profile at level 5.2 includes every H.264 stream that a station outputs. Hardware decoders
 * may hold a frame back until the next one, which for a static slide never comes.
 * @type {VideoDecoderConfig}
 */
export const H264_CONFIG = { codec: "avc1.640034", optimizeForLatency: true, hardwareAcceleration: "prefer-software" };
/**
 * Main profile at level 5.1, with 8 bits.
 * @type {VideoDecoderConfig}
 */
export const AV1_CONFIG = { ...H264_CONFIG, codec: "av01.0.13M.08" };

/** @param {VideoDecoderConfig} config */
export async function canDecode(config) {
  const support = await window.VideoDecoder?.isConfigSupported(config).catch(() => null);
  return support?.supported === true;
}

/** Returns why this browser cannot decode a seminar in a secure context, or null if it can. */
export async function findMissingDecoder() {
  if ("AudioDecoder" in window && (await canDecode(H264_CONFIG))) return null;
  return "It has no WebCodecs decoder for H.264 or Opus. Use a current Chrome, Edge or Firefox.";
}
