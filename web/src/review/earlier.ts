// Opens, downloads and restores a version of any age.

import type { Paragraph, Structure } from "../api/layout";
import type { Session } from "../client";
import type { EditorContext } from "../editor/context";
import { drawNote, isNote } from "../structure/objects";
import { fetchFor } from "../ui/changes";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { saveFile } from "../ui/word-files";
import { number, plural } from "../ui/words";
import { differingParagraphs } from "./compare";
import { action, openDialog, replacement } from "./parts";

const mostParagraphs = 300;

/** All those of a version. */
export async function paragraphsAt({ client, doc }: Session, at: string): Promise<Paragraph[]> {
  const pages: Structure[] = [];
  for (let from: number | undefined = 0; from !== undefined; from = pages.at(-1)!.next)
    pages.push(await client.call(`/v1/docs/${doc}/structure`, { query: { at, any_age: true, from, limit: 5000 } }));
  return pages.flatMap(({ paragraphs }) => paragraphs ?? []);
}

/** Shows its agreed words, with their numbers and notes. */
export async function openVersion(editor: EditorContext, version: string, name: string, mayRestore: boolean): Promise<void> {
  const { client, doc } = editor.session;
  const body = h("div", { class: "paragraphs earlier" });
  for (const { label, text, objects = [] } of await fetchFor(`Open ${name}`, () => paragraphsAt(editor.session, version)))
    if (label || text || objects.length > 0)
      body.append(h("p", {}, !!label && h("b", {}, `${label} `), text), ...objects.filter(isNote).map(drawNote));
  const query = { at: version, any_age: true, clean: true, force: true };
  const download = async () => saveFile(await client.file(`/v1/docs/${doc}/docx`, query), `${editor.title} (${name}, clean).docx`);
  const restore = () => offerToRestore(editor, version, name, mayRestore, () => dialog.close());
  const buttons = [action("Download", "Writing…", download), mayRestore && action("Restore…", "Reading…", restore)];
  const dialog = openDialog(name, "The agreed words as they were. The download has their formatting.", buttons, body);
}

/** Restoring is based on the text that the comparison shows, so it deletes nothing that came later. */
export async function offerToRestore(
  editor: EditorContext,
  version: string,
  title: string,
  mayRestore: boolean,
  restored: () => unknown,
): Promise<void> {
  const { view, session } = editor;
  const review = session.client.review(session.doc, session.author);
  const earlier = await fetchFor("Read that version", () => review.textAt({ version }));
  if (!(await editor.whenSaved(() => false))) return;
  const [base, now] = [session.sync.version, view.text.toString()];
  const differences = differingParagraphs(now, earlier.text);
  const body = h("div", { class: "paragraphs" });
  for (const { before, old, now, after } of differences.slice(0, mostParagraphs)) {
    body.append(h("p", {}, before, ...replacement(old, now), after));
  }
  if (differences.length > mostParagraphs) body.append(h("p", {}, `And ${number(differences.length - mostParagraphs)} more.`));

  const restore = async () => {
    const restoring = editor.change(`Restore “${title}”`, () => review.restore(base, version), { dialog });
    await editor.irreversibly("restore a version", restoring).finally(() => dialog.close());
    tell("The text reads as it did then. The history keeps what it replaced.");
    await restored();
  };
  const changes = differences.length > 0 ? plural(differences.length, "paragraph") : "only blank lines";
  const buttons = [mayRestore && base !== version && action("Restore", "Saving…", restore, true)];
  const subtitle =
    now === earlier.text
      ? "The document has the same words now. Only its formatting and its notes may differ."
      : `Restoring the whole document to this would change ${changes}. Its formatting and its notes would be as they were then, too.`;
  const dialog: HTMLDialogElement = openDialog(title, subtitle, buttons, body);
}
