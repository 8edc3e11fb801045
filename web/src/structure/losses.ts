// The API cannot make notes, pictures, links or references. So neither undo nor pasting brings back one that was deleted.

import type { FlatText } from "../view/flat-text";
import { lastIndex, type Range } from "../view/positions";
import type { StructureExcerpt } from "./excerpt";

/** One key's worth, which is not asked about where the structure is unknown. */
const characterUnits = 2;

const fieldNames = { reference: "cross-references", link: "links", control: "form fields", field: "fields" };

/** What to ask the person before sorted ranges are deleted from a document with structure, if that may lose anything for good. */
export function questionBefore(ranges: readonly Range[], text: FlatText, excerpt: StructureExcerpt, isWord: boolean): string | undefined {
  const deleted = ranges.filter(({ from, to }) => from < to);
  if (deleted.length === 0) return undefined;
  const takes = ({ from, to }: Range) => to <= (deleted[lastIndex(deleted, (range) => range.from <= from)]?.to ?? -1);
  const takesLine = ({ from, to }: Range) => takes({ from, to: to + 1 });
  const objects = excerpt.objects.filter(({ kind, at }) => kind !== "page_break" && takesLine(text.lineAt(at)));
  const fields = excerpt.fields.filter((field) => field.from < field.to && takes(field));
  const kinds = new Set([...objects.map(({ kind }) => `${kind.replace("_", " ")}s`), ...fields.map(({ kind }) => fieldNames[kind])]);
  // Only a Word file has notes and fields. Any other document can lose only the looks of paragraphs, and tables.
  const mayHaveMore = ({ from, to }: Range) => (isWord ? to - from > characterUnits : text.lineAt(from).to < to);
  const reachesFar = deleted.some((range) => !excerpt.covers(range) && mayHaveMore(range));
  const far = "Of what is far from the screen only the words can be brought back: not any notes, links, tables or formatting.";
  if (kinds.size === 0) return reachesFar ? `${far} Delete it?` : undefined;
  const near = `These ${objects.length > 0 ? "paragraphs" : "words"} have ${[...kinds].join(" and ")}, which neither undo nor pasting can bring back.`;
  return `${near} ${reachesFar ? `${far} ` : ""}Delete them?`;
}
