// Word files in and out of the browser.

import { isRefusal } from "../client";
import { displayName, mayEdit, type Visit } from "./connect";
import { h } from "./dom";
import { tell } from "./frame";
import { slug, toTitle } from "./words";

const mostNamesakes = 20;
const downloadPatienceMs = 20_000;
const forbiddenName =
  "a document is named after its file, and you may not add one of this name. " +
  "Rename the file to begin as your matter's documents do, or ask an administrator.";
const unsettledWarning =
  "This document has conflicts that nobody has settled. The rival wordings will run together in the file, with nothing to mark them. " +
  "To settle them, cancel and press Conflicts.\n\nDownload it anyway?";

/** Lets a Word file be dropped anywhere on the page. It becomes a new document. */
export function acceptWordFiles(visit: Visit): void {
  const hasFiles = (event: DragEvent) => !!event.dataTransfer?.types.includes("Files");
  addEventListener("dragover", (event) => hasFiles(event) && event.preventDefault());
  addEventListener("drop", (event) => {
    const [file] = event.dataTransfer?.files ?? [];
    if (!file) return;
    event.preventDefault();
    void openWordFile(visit, file);
  });
}

export function chooseWordFile(visit: Visit): void {
  const input: HTMLInputElement = h("input", { type: "file", accept: ".docx", onchange: () => openWordFile(visit, input.files![0]) });
  input.click();
}

async function openWordFile(visit: Visit, file: File): Promise<void> {
  if (!mayEdit(visit.me)) return tell("Your credential does not let you add documents.");
  if (!/\.docx$/i.test(file.name)) return tell(`${file.name} is not a Word file. Save it as .docx first.`);
  tell(`Reading ${file.name}…`);
  try {
    const { client, me } = visit;
    const name = await importFile(visit, file);
    await client.setTitle(name, toTitle(file.name.replace(/\.docx$/i, "")), me.secure ? undefined : displayName(me));
    location.assign(`/d/${name}`);
  } catch (error) {
    const isForbidden = isRefusal(error) && error.code === "forbidden";
    tell(`${file.name} could not be opened: ${isForbidden ? forbiddenName : (error as Error).message}`);
  }
}

/** A file never replaces a document. If its name is taken, it gets a number. */
async function importFile({ client }: Visit, file: File): Promise<string> {
  const base = slug(file.name.replace(/\.docx$/i, "")).slice(0, 120) || "document";
  for (let n = 1; ; n++) {
    const name = n === 1 ? base : `${base}-${n}`;
    try {
      await client.importWord(name, file);
      return name;
    } catch (error) {
      if (!isRefusal(error) || error.code !== "exists" || n === mostNamesakes) throw error;
    }
  }
}

/** The file has at least what `version` has. A clean one has no tracked changes and no comments. */
export async function downloadWordFile({ client }: Visit, doc: string, version: string, clean: boolean): Promise<void> {
  const conflicts = client.review(doc).conflicts({ limit: 1, signal: AbortSignal.timeout(downloadPatienceMs) });
  const firstConflict = await conflicts.next();
  if (!firstConflict.done && !confirm(unsettledWarning)) return;
  const file = await client.exportWord(doc, { after: version, clean }, AbortSignal.timeout(downloadPatienceMs));
  const href = URL.createObjectURL(file);
  h("a", { href, download: `${doc}${clean ? " (clean)" : ""}.docx` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
