/** @file The table-of-contents byte of an Opus packet (RFC 6716, section 3.1). */

/**
 * Returns the number of 48 kHz samples that `packet` decodes to.
 * @param {Uint8Array} packet
 */
export function getSampleCount([tableOfContents, frameCountByte]) {
  const configuration = tableOfContents >> 3;
  const frameCount = [1, 2, 2, frameCountByte & 0x3f][tableOfContents & 3];
  if (configuration < 12) return frameCount * [480, 960, 1920, 2880][configuration & 3];
  if (configuration < 16) return frameCount * (480 << (configuration & 1));
  return frameCount * (120 << (configuration & 3));
}

/**
 * Returns a packet with one empty frame in the mode of `packet`, which makes a decoder conceal a loss.
 * @param {Uint8Array} packet
 */
export function createConcealmentPacket([tableOfContents]) {
  return Uint8Array.of(tableOfContents & 0xfc);
}
