// Word files in and out of the browser.

import { type Client, isFinal, Uncertain } from "../client";
import { change, fetchFor } from "./changes";
import { h } from "./dom";
import { endNotice, goAndTell, smallDialog, tell } from "./frame";
import { askForStart } from "./matter-choice";
import { displayName, mayEdit, type Visit } from "./visit";
import { nameFor, plural, sentence, toTitle } from "./words";

const mostNamesakes = 20;
const downloadPatienceMs = 20_000;
const writing = "Write the Word file";
const forbiddenName =
  "a document is named after its file, and you may not add one of this name. " +
  "Rename the file to begin as your matter's documents do, or ask an administrator.";
const forbiddenMatter = "you may not add documents to that matter. Ask an administrator to put you on its team.";
const unsettledWarning =
  "This document has conflicts that nobody has settled. The rival wordings will run together in the file, with nothing to mark them. " +
  "To settle them, cancel and press Conflicts.\n\nDownload it anyway?";
const uncheckedWarning =
  "This document has clauses, notes, links or references that an edit has left in doubt. One that has no place will not be in the file. " +
  "To deal with them, cancel and press To check.\n\nDownload it anyway?";

let takeDropped: (files: File[]) => void;

export function takeDroppedFiles(take: typeof takeDropped): void {
  takeDropped = take;
}

/** Lets Word files be dropped anywhere on the page. Each becomes a new document, unless something else takes them. */
export function acceptWordFiles(visit: Visit): void {
  takeDroppedFiles((files) => void openWordFiles(visit, files));
  const hasFiles = (event: DragEvent) => !!event.dataTransfer?.types.includes("Files");
  addEventListener("dragover", (event) => hasFiles(event) && event.preventDefault());
  addEventListener("drop", (event) => {
    const files = [...(event.dataTransfer?.files ?? [])];
    if (files.length === 0) return;
    event.preventDefault();
    takeDropped(files);
  });
}

export const chooseWordFile = (visit: Visit) => chooseFiles((files) => void openWordFiles(visit, files));

export function chooseFiles(take: (files: File[]) => void): void {
  const input: HTMLInputElement = h("input", {
    type: "file",
    accept: ".docx",
    multiple: true,
    onchange: () => take([...input.files!]),
  });
  input.click();
}

/** What has become of a file. Only one that was imported has a document. */
interface Outcome {
  doc?: string;
  report: string;
}

/** A single new document opens. Several are shown in the list. */
export async function openWordFiles(visit: Visit, files: File[]): Promise<void> {
  if (!mayEdit(visit.me)) return tell("Your credential does not let you add documents.");
  const complain = (error: Error) => void tell(error.message);
  const start = files.some(isWordFile) ? await askForStart(visit.client, "Open").catch(complain) : "";
  const added = start === undefined ? undefined : await addDocuments(visit, start, files).catch(complain);
  if (!added) return;
  const { docs, report, isCancelled } = added;
  if (docs.length === 0 || isCancelled) return tell(report);
  const unchanged = location.pathname.startsWith("/d/") ? " The document that was open is unchanged." : "";
  goAndTell(docs.length === 1 ? `/d/${docs[0]}` : "/", report + unchanged);
}

function addDocuments(visit: Visit, start: string, files: File[], dialog?: HTMLDialogElement) {
  async function add(cancelled: AbortSignal) {
    const outcomes: Outcome[] = [];
    for (const file of files)
      outcomes.push(cancelled.aborted ? { report: `${file.name} was not added.` } : await addDocument(visit, start, file));
    const report = outcomes.map(({ report }) => report).join(" ");
    return { docs: outcomes.flatMap(({ doc }) => doc ?? []), report, isCancelled: cancelled.aborted };
  }
  const what = `Add ${files.map(({ name }) => name).join(", ")}`;
  return change(visit.client, what, add, { dialog, interrupts: true, describe: ({ report }) => report });
}

/** Reuses a precedent. The copy is the clean file that the other side could have, so no comment, suggestion or history goes to another matter. */
export function askToCopy(visit: Visit, doc: string, title: string, version: string): void {
  const input = h("input", { value: toTitle(`${title} (copy)`), required: true, "aria-label": "Title of the new document" });
  const complaint = h("p", { class: "complaint", role: "alert" });
  const onsubmit = async (event: Event) => {
    event.preventDefault();
    try {
      const file = await wordFileOf(visit, doc, version, { clean: true });
      const start = file && dialog.open ? await askForStart(visit.client, "Add it") : undefined;
      if (start === undefined) return;
      const made = await addDocuments(visit, start, [new File([file!], `${input.value}.docx`)], dialog);
      endNotice();
      if (made.docs.length > 0 && !made.isCancelled) goAndTell(`/d/${made.docs[0]}`, `This is a new document, made from “${title}”.`);
      else complaint.textContent = made.report;
    } catch (error) {
      complaint.textContent = sentence((error as Error).message);
    }
  };
  const buttons = [h("button", { class: "primary" }, "Create"), h("button", { type: "button", onclick: () => dialog.close() }, "Cancel")];
  const detail = h("p", {}, "It gets the agreed text with its formatting, and no comments, suggestions or history.");
  const dialog: HTMLDialogElement = smallDialog(
    "New from this document",
    detail,
    h("form", { onsubmit }, input, complaint, h("div", { class: "row" }, ...buttons)),
  );
  input.select();
}

const isWordFile = (file: File) => /\.docx$/i.test(file.name);

async function addDocument(visit: Visit, start: string, file: File): Promise<Outcome> {
  if (!isWordFile(file)) return { report: `${file.name} is not a Word file. Save it as .docx first.` };
  tell(`Reading ${file.name}…`);
  try {
    const { client, me } = visit;
    // Tabs take turns where the browser has locks, or one could take another's file of the same name for its own.
    const { doc, title } = await (navigator.locks?.request("import", () => importFile(visit, start, file)) ??
      importFile(visit, start, file));
    await client.setTitle(doc, title, me.secure ? undefined : displayName(me));
    return { doc, report: `${file.name} is now a new document, “${title}”.` };
  } catch (error) {
    const isForbidden = isFinal(error) && error.code === "forbidden";
    return {
      report: sentence(
        `could not open ${file.name}: ${isForbidden ? (start ? forbiddenMatter : forbiddenName) : (error as Error).message}`,
      ),
    };
  }
}

/** A file never replaces a document. If its name is taken, it gets a number, and so does its title. */
async function importFile(visit: Visit, start: string, file: File): Promise<{ doc: string; title: string }> {
  const words = file.name.replace(/\.docx$/i, "");
  const base = nameFor(start, words, visit.me.docs);
  for (let n = 1; n <= mostNamesakes; n++) {
    const [doc, title] = n === 1 ? [base, words] : [`${base}-${n}`, `${words} (${n})`];
    if (await importAs(visit, doc, file)) return { doc, title: toTitle(title) };
  }
  throw new Error("too many documents have its name. Rename the file.");
}

/** If the cluster will not say, the import's own answer will. */
function stateOfName(client: Client, doc: string): Promise<"taken" | "free" | "unknown"> {
  return client.read(doc, { fresh: true, to: 0 }).then(
    () => "taken",
    (error) => (isFinal(error) && error.code === "no_such_document" ? "free" : "unknown"),
  );
}

/** Imports a file under a name, unless that is taken. Reports whether it got the name. */
async function importAs({ client, me }: Visit, doc: string, file: File): Promise<boolean> {
  const name = await stateOfName(client, doc);
  if (name === "taken") return false;
  // Not the person's own name, or a revert of their work would take the whole file too.
  const author = me.secure ? me.author : `import by ${displayName(me)}`;
  try {
    await client.importWord(doc, file, author);
    return true;
  } catch (error) {
    if (!isFinal(error) || error.code !== "exists") throw error;
    if (name === "unknown" && !(error instanceof Uncertain)) return false;
  }
  // An attempt whose answer was lost has made the document, unless someone else was quicker. The client may not
  // know of that attempt, since a browser sends a request again by itself if its connection is reset.
  const entries = client.review(doc).history({ author, fresh: true });
  return !(await entries.next().catch(() => ({ done: true }))).done;
}

/** The Word files that a person may choose from. Each label says what is in its file. */
export const editions = [
  { label: "Download for the other side: changes and shared comments", query: {}, suffix: "" },
  { label: "Download for the other side: clean, the agreed text only", query: { clean: true }, suffix: " (clean)" },
  { label: "Download our own copy: internal comments and reasons too", query: { internal: true }, suffix: " (internal)" },
];

export type Edition = (typeof editions)[number];

/** The file has at least what `version` has. */
export async function downloadWordFile(
  visit: Visit,
  doc: string,
  title: string,
  version: string,
  { query, suffix }: Edition,
): Promise<void> {
  const agreement = "clean" in query ? await fetchFor(writing, () => agreementOn(visit.client, doc)) : undefined;
  if (agreement?.doubt && !confirm(`${agreement.doubt}\n\nDownload it anyway?`)) return;
  const file = await wordFileOf(visit, doc, version, query);
  if (!file) return;
  if (agreement && !agreement.doubt) tell("This text is the same as the other side's last file.");
  saveFile(file, `${title}${suffix}.docx`);
}

/** A clean file may be signed, so the person is told whether the other side has its text. It gives nothing if no turn has been sent. */
async function agreementOn(client: Client, doc: string): Promise<{ doubt?: string } | undefined> {
  const [negotiation, signal] = [client.negotiation(doc), AbortSignal.timeout(downloadPatienceMs)];
  const { turns } = await negotiation.turns(signal);
  if (turns.length === 0) return;
  if (turns.every(({ replies }) => replies.length === 0)) return { doubt: "The other side has not answered, so this text is not agreed." };
  const compared = await negotiation.compare(signal).catch(() => undefined);
  if (!compared) return { doubt: "This text could not be compared with the other side's last file." };
  if (compared.same_text) return {};
  if (compared.changes.length === 0)
    return { doubt: "The other side's last file may have changes that cannot be taken over here, so this text is not agreed." };
  return {
    doubt:
      `This text differs from the other side's last file in ${plural(compared.changes.length, "place")}, so it is not agreed. ` +
      "To see where, cancel and press Negotiation, and then Send to the other side.",
  };
}

/** It gives nothing if the person takes a warning to heart. */
async function wordFileOf({ client }: Visit, doc: string, version: string, query: Edition["query"]): Promise<Blob | undefined> {
  const [review, first] = [client.review(doc), { fresh: true, limit: 1, signal: AbortSignal.timeout(downloadPatienceMs) }];
  const [conflict, item] = await fetchFor(writing, () => Promise.all([review.conflicts(first).next(), review.toCheck(first).next()]));
  if ((!conflict.done && !confirm(unsettledWarning)) || (!item.done && !confirm(uncheckedWarning))) return;
  const isUnsettled = !conflict.done || !item.done;
  const download = (force: boolean): Promise<Blob> =>
    fetchFor(writing, () => client.exportWord(doc, { ...query, after: version, force }, AbortSignal.timeout(downloadPatienceMs)));
  return download(isUnsettled).catch((error: unknown) => {
    if (!isFinal(error) || error.code !== "unsettled") throw error;
    const why = sentence(error.message.slice(0, error.message.lastIndexOf(":")));
    return confirm(`${why}\n\nDownload it anyway?`) ? download(true) : undefined;
  });
}

export function saveFile(file: Blob, name: string): void {
  const href = URL.createObjectURL(file);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
