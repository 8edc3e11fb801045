// Formatted text that is on its way from one place to another: through the clipboard, or through undo.

import type { FlatText } from "../view/flat-text";
import type { Range } from "../view/positions";
import type { StructureExcerpt } from "./excerpt";
import type { Looks } from "./looks";
import type { Operation, ParagraphFormat, Settings } from "./protocol";

/** The operations give the text its formatting. Their positions count from its start. */
export interface Clip {
  text: string;
  operations: Operation[];
}

export const shift = (operations: readonly Operation[], by: number): Operation[] =>
  operations.map((operation) => ({ ...operation, from: operation.from + by, to: operation.to + by }));

/** Sets all that the editor knows of a paragraph. Unlike `clear`, it leaves what else a Word file has put there. */
export function exactly(format: ParagraphFormat): Settings<ParagraphFormat> {
  const unset = {
    style: null,
    align: null,
    list: null,
    level: null,
    indent: null,
    first_line: null,
    before: null,
    after: null,
    outline: null,
  };
  return { ...unset, ...format };
}

/** The operations that make plain text look like a range. A paragraph's properties go with its LF. */
export function formattingOf(range: Range, excerpt: StructureExcerpt): Operation[] {
  const paragraphs = excerpt.paragraphsIn(range).filter(({ end }) => end < range.to);
  const operations: Operation[] = [
    ...excerpt.runsIn(range).map(({ from, to, format }): Operation => ({ op: "format", from, to, set: format, clear: true })),
    ...paragraphs.map(({ end, format }): Operation => ({ op: "paragraph", from: end, to: end + 1, set: exactly(format) })),
  ];
  for (const [id, { from, to, widths = [] }] of excerpt.tables) {
    // The API makes only tables that have one paragraph in each cell.
    const cells = paragraphs.flatMap((paragraph) => (paragraph.cells[0]?.table === id ? [paragraph.cells[0]] : []));
    const isRegular = cells.length > 0 && cells.every((cell, i) => (cell.column ?? 0) === i % widths.length);
    if (range.from <= from && to < range.to && isRegular) operations.push({ op: "make_table", from, to: to + 1, columns: widths.length });
  }
  return shift(operations, -range.from);
}

/** Some ranges, one after the other. */
export function clipOf(ranges: readonly Range[], text: FlatText, excerpt: StructureExcerpt): Clip {
  const clip: Clip = { text: "", operations: [] };
  for (const range of ranges) {
    clip.operations = clip.operations.concat(shift(formattingOf(range, excerpt), clip.text.length));
    clip.text += text.slice(range.from, range.to);
  }
  return clip;
}

const escape = (text: string) => text.replace(/[&<>]/g, (character) => `&#${character.charCodeAt(0)};`);

/** A range as simple HTML, for other programs. Clause numbers become text, which our own paste leaves out again. */
export function toHTML(range: Range, text: FlatText, excerpt: StructureExcerpt, looks: Looks): string {
  const paragraphs = excerpt.paragraphsIn(range).map(({ start, end, label, format }) => {
    const runs = excerpt.runsIn({ from: Math.max(start, range.from), to: Math.min(end, range.to) }).map((run) => {
      const { bold, italic, underline, strike } = looks.textFormat(run.format, format);
      const tags = [bold && "b", italic && "i", underline && "u", strike && "s"].filter((tag) => !!tag);
      return tags.reduce((html, tag) => `<${tag}>${html}</${tag}>`, escape(text.slice(run.from, run.to)).replaceAll("\v", "<br>"));
    });
    if (!label || start < range.from || end >= range.to) return `<p style="white-space: pre-wrap">${runs.join("")}</p>`;
    const number = `<span data-label>${escape(label)}\t</span>`;
    return `<p style="white-space: pre-wrap" data-level="${Number(looks.paragraphFormat(format).level ?? 0)}">${number}${runs.join("")}</p>`;
  });
  return `<meta charset="utf-8">${paragraphs.join("")}`;
}
