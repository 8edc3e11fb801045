// Formatted text that is on its way through the clipboard.

import type { Operation } from "../api/layout";
import type { Slice } from "../client";
import type { Clip } from "../sync/clip";
import type { FlatText } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { type Character, lookWith, toValues, withValues } from "../sync/statement";
import { charactersOf, markOf, plainCharacter, positionsOfLF, withProps } from "./characters";
import type { StructureExcerpt } from "./excerpt";
import type { Looks } from "./looks";
import { encodePath, lineStep, newContainer, pathOf, sharedDepth } from "./path";

/** Words with the operations that format them, as HTML is read. Their positions count from its start. */
export interface Marked extends Pick<Clip, "text" | "dropped"> {
  operations: Operation[];
}

/** The type under which the clipboard has a Carried. Only a browser reads it, so no other program gets hidden words. */
export const sliceType = "application/x-quillmesh+json";

/** A slice, or where to fetch one that was far from the screen. */
export type Carried = { document: string } & ({ slice: Slice } | { at: string; from: number; to: number });

export const shift = (operations: readonly Operation[], by: number): Operation[] =>
  operations.map((operation) => ({ ...operation, from: operation.from + by, to: operation.to + by }));

export const clipOfSlice = (slice: Slice): Clip => ({ text: slice.text, characters: charactersOf(slice), kinds: slice.kinds });

export function clipOfMarked({ text, operations, dropped }: Marked): Clip {
  const characters = new Array<Character>(text.length).fill(plainCharacter);
  for (const operation of operations)
    if (operation.op === "format") characters.fill({ look: lookWith({}, { set: toValues(operation.set) }) }, operation.from, operation.to);
  for (const end of positionsOfLF(text)) characters[end] = { ...characters[end], mark: markOf({}) };
  for (const operation of operations) {
    if (operation.op === "format") continue;
    const lines = characters.slice(operation.from, operation.to).filter(({ mark }) => mark);
    let [table, row] = [newContainer("table"), newContainer("row")];
    lines.forEach((line, i) => {
      if (operation.op === "paragraph") return void (line.mark = markOf({ props: withValues(line.mark!.props, toValues(operation.set)) }));
      const column = i % operation.columns;
      if (column === 0) row = newContainer("row");
      line.mark = withProps(line.mark!, { in: encodePath([table, row, newContainer("cell", BigInt(column + 1) * lineStep)]) });
    });
  }
  return { text, characters, dropped };
}

/** Fills in a clip of some ranges, one after the other. */
export function fill(clip: Clip, ranges: readonly Range[], excerpt: StructureExcerpt): void {
  if (!ranges.every((range) => excerpt.covers({ from: range.from, to: range.to - 1 }))) return;
  clip.characters = ranges.flatMap(({ from, to }) => excerpt.slice(from, to));
  const [{ from, to }] = ranges;
  if (ranges.length === 1 && excerpt.isLineStart(from) && excerpt.lineEnd(from) === to) clip.paragraph = excerpt.at(to)!.mark;
}

/** The paths of a clip's paragraphs. */
export const pathsIn = ({ characters = [] }: Clip) => characters.flatMap(({ mark }) => (mark ? [pathOf(mark.props)] : []));

/** The words of each cell, row by row, if a clip is a table and nothing else. */
export function gridOf(clip: Clip): Clip[][] | undefined {
  const paths = pathsIn(clip);
  const depth = sharedDepth(paths);
  const places = paths.map((path) => path.slice(depth).filter(({ kind }) => kind !== "wrapper"));
  if (!clip.text.endsWith("\n") || places.length === 0 || places.some(([table]) => !table || table.id !== places[0][0].id))
    return undefined;
  const rows: Clip[][] = [];
  let start = 0;
  positionsOfLF(clip.text).forEach((end, i) => {
    if (places[i][1].id !== places[i - 1]?.[1].id) rows.push([]);
    if (places[i][2].id === places[i + 1]?.[2].id) return;
    rows.at(-1)!.push({
      ...clip,
      text: clip.text.slice(start, end),
      characters: clip.characters!.slice(start, end),
      dropped: start === 0 ? clip.dropped : {},
    });
    start = end + 1;
  });
  return rows;
}

const escape = (text: string) => text.replace(/[&<>"=]/g, (character) => `&#${character.charCodeAt(0)};`);

/** A range as simple HTML, for other programs. Clause numbers become text, which our own paste leaves out again. */
export function toHTML(range: Range, text: FlatText, excerpt: StructureExcerpt, looks: Looks): string {
  const paragraphs = excerpt.paragraphsIn(range).map(({ start, end, label, format }) => {
    const runs = excerpt.runsIn({ from: Math.max(start, range.from), to: Math.min(end, range.to) }).map((run) => {
      const { bold, italic, underline, strike, script, hidden } = looks.textFormat(run.format, format);
      const tags = [
        bold && "b",
        italic && "i",
        underline && "u",
        strike && "s",
        script === "super" && "sup",
        script === "sub" && "sub",
      ].filter((tag) => !!tag);
      const words = escape(text.slice(run.from, run.to));
      const content = hidden ? "" : words.replaceAll("\v", "<br>");
      return tags.reduce((html, tag) => `<${tag}>${html}</${tag}>`, content);
    });
    if (!label || start < range.from || end >= range.to) return `<p style="white-space: pre-wrap">${runs.join("")}</p>`;
    const number = `<span data-label>${escape(label)}\t</span>`;
    return `<p style="white-space: pre-wrap" data-level="${Number(looks.paragraphFormat(format).level ?? 0)}">${number}${runs.join("")}</p>`;
  });
  return `<meta charset="utf-8">${paragraphs.join("")}`;
}
