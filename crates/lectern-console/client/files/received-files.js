/** @file The list of received files, in the console and in the students' page. */

import { createElement, renderList } from "../dom.js";
import { showNotice } from "../notices.js";
import { formatDate, formatSize } from "./format.js";

export class ReceivedFiles {
  /**
   * The names that have been listed, or null before the first list.
   * @type {Set<string> | null}
   */
  #knownNames = null;

  /**
   * Announces the files that are new, and returns their number.
   * @param {ReceivedFile[]} files
   */
  render(files) {
    // With the attribute `download`, Chromium refuses a certificate that the user has accepted for the page.
    // The tab closes when the download starts, and otherwise shows the refusal without ending the seminar.
    renderList("#received-files", files, ({ name, size_bytes, time_s }) =>
      createElement(
        "li",
        {},
        createElement(
          "a",
          { href: `/api/files/received/${encodeURIComponent(name)}`, target: "_blank", dir: "auto" },
          name,
        ),
        createElement("small", { className: "secondary" }, `${formatSize(size_bytes)} · ${formatDate(time_s)}`),
      ),
    );
    const newFiles = files.filter(({ name }) => this.#knownNames?.has(name) === false);
    this.#knownNames ??= new Set(files.map(({ name }) => name));
    for (const { name } of newFiles) this.#knownNames.add(name);
    if (newFiles.length > 0) {
      showNotice(`Received ${newFiles.length > 1 ? `${newFiles.length} files` : newFiles[0].name}. See Files.`, "info");
    }
    return newFiles.length;
  }
}
