/** @file Sizes, dates and lengths of files and recordings. */

const SIZE_UNITS = ["bytes", "kB", "MB", "GB", "TB"];
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {number} byteCount */
export function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), SIZE_UNITS.length - 1);
  const value = byteCount / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${SIZE_UNITS[exponent]}`;
}

/** @param {number} timeS A Unix time. */
export const formatDate = (timeS) => DATE_FORMAT.format(timeS * 1000);

/**
 * Formats a duration with its two largest units, such as "10 min 3 s".
 * @param {number} durationMs
 */
export function formatLength(durationMs) {
  const totalS = Math.round(durationMs / 1000);
  const [hours, minutes, seconds] = [Math.floor(totalS / 3600), Math.floor(totalS / 60) % 60, totalS % 60];
  if (hours > 0) return `${hours} h ${minutes} min`;
  return minutes > 0 ? `${minutes} min ${seconds} s` : `${seconds} s`;
}

/**
 * Formats a position in a video as a player does, such as "1:02:03" or "2:03".
 * @param {number} positionMs
 */
export function formatPosition(positionMs) {
  return new Date(positionMs)
    .toISOString()
    .slice(11, 19)
    .replace(/^(00:)?0?/, "");
}
