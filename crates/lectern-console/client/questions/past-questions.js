/** @file Remembers the closed questions that this browser has seen at the end of their seminar. */

const STORAGE_KEY = "questions.past_ids";
const MAX_ID_COUNT = 200;

/**
 * Returns the IDs of the questions that belong to a seminar that has ended.
 * @param {{id: string | number, status: string}[]} questions One that is open again, as after an outage, is forgotten.
 * @param {boolean} isSeminarEnded
 */
export function updatePastIds(questions, isSeminarEnded) {
  const storedText = localStorage.getItem(STORAGE_KEY) ?? "[]";
  /** @type {Set<string | number>} */
  const ids = new Set(JSON.parse(storedText));
  for (const { id, status } of questions) {
    if (!["dismissed", "declined"].includes(status)) ids.delete(id);
    else if (isSeminarEnded) ids.add(id);
  }
  const text = JSON.stringify([...ids].slice(-MAX_ID_COUNT));
  if (text !== storedText) localStorage.setItem(STORAGE_KEY, text);
  return ids;
}
