// Cut, copy and paste carry slices.

import type { Slice } from "../client";
import type { EditorContext } from "../editor/context";
import type { Clip } from "../sync/clip";
import type { Range } from "../sync/positions";
import { tell } from "../ui/frame";
import type { Intent } from "../view/layout";
import { charactersOf, markOf, sliceOf } from "./characters";
import { type Carried, clipOfMarked, clipOfSlice, fill, gridOf, pathsIn, sliceType, toHTML } from "./clip";
import type { StructureExcerpt } from "./excerpt";
import type { StructureFeed } from "./feed";
import { areOwnRows } from "./fitting";
import type { Looks } from "./looks";
import { parseHTML, withEdgeSpaces, withLostBreaks } from "./paste";
import { holds, innermost, pathOf, sharedDepth } from "./path";
import type { Planner } from "./planner";
import { TableGrid } from "./tables";

/** What the clipboard needs of the document's structure. */
interface Sheet {
  readonly excerpt: StructureExcerpt;
  readonly feed: StructureFeed;
  readonly hasStructure: boolean;
  readonly looks: Looks;
  readonly planner: Planner;
}

const slicePatienceMs = 20_000;

/** A name for a list that counts by itself. */
export const newList = (look: string) => `${look}:${Math.random().toString(36).slice(2, 8)}`;

/** The clipboard may have changed the kind of line ends, and Firefox's turns no-break spaces into ordinary ones. */
export function isCopyOf(pasted: string, copied: string): boolean {
  const [now, was] = [pasted, copied].map((text) => text.replaceAll("\r\n", "\n"));
  return now === was || now === was.replaceAll("\u00a0", " ");
}

export class Clipboard {
  /** What was last copied here, with the plain text that went with it. Only this tab can move what it has cut. */
  private copied?: { plain: string; clip: Clip };

  constructor(
    private editor: EditorContext,
    private structured: Sheet,
  ) {}

  /** Takes up what this tab's last page had cut and not pasted, and leaves the same for its next. */
  keepCutThroughReload(): void {
    const { planner } = this.structured;
    const key = `cut ${this.editor.session.doc}`;
    planner.inheritCut(JSON.parse(sessionStorage.getItem(key) ?? "[]"));
    sessionStorage.removeItem(key); // A duplicate of this tab would inherit it.
    addEventListener("pagehide", () => {
      const ids = this.copied ? planner.absentOf(this.copied.clip) : planner.inheritedCut;
      if (ids.length > 0) sessionStorage.setItem(key, JSON.stringify([...new Set(ids)]));
    });
  }

  /** Selected cells are copied with their LFs, and so as a table. */
  copy(data: DataTransfer, selected: Range[][]): void {
    const { view, session } = this.editor;
    const { feed, looks } = this.structured;
    const endOf = (i: number) => ({ from: view.selectedRanges[i].to, to: view.selectedRanges[i].to + 1 });
    const last = looks.styles.word ? view.text.length - 1 : view.text.length;
    const ranges = selected.flatMap((parts, i) => [...parts, ...(selected.length > 1 ? [endOf(i)] : this.endOfLastCell(parts))]);
    const whole = { from: ranges[0].from, to: Math.min(ranges.at(-1)!.to, last) };
    const clip: Clip = { text: ranges.map(({ from, to }) => view.text.slice(from, to)).join("") };
    clip.hasAddedEnd = selected.length === 1 && ranges.length > selected[0].length;
    this.copied = { plain: data.getData("text/plain"), clip };
    feed.run({ changes: [], needs: whole, plan: (excerpt) => (fill(clip, ranges, excerpt), []) })();

    const document = session.doc;
    const place: Carried = { document, at: session.sync.version, ...this.editor.offsets(ranges[0]) };
    const carried = clip.characters ? { document, slice: sliceOf(clip.text, clip.characters, feed.kinds) } : place;
    data.setData(sliceType, JSON.stringify(carried));
    if (!clip.characters || selected.flat().length > 1) return;
    // Firefox keeps no type of ours. Other programs read the HTML, so that says only where the slice is.
    const source = `<span data-source="${encodeURIComponent(JSON.stringify(place))}"></span>`;
    data.setData("text/html", toHTML(ranges[0], view.text, feed.excerpt, looks) + (session.sync.hasOffsets(ranges[0]) ? source : ""));
  }

  /** Words that run on into a cell need the LF of their last line, which alone says that they lie there. */
  private endOfLastCell(parts: Range[]): Range[] {
    const { excerpt } = this.structured;
    const { to } = parts.at(-1)!;
    const [first, last] = [excerpt.paragraphAt(parts[0].from), excerpt.paragraphAt(to)];
    const cell = last && !excerpt.isLineStart(to) && innermost(pathOf(last.props), "cell");
    return cell && !holds(pathOf(first?.props ?? {}), cell) ? [{ from: last.end, to: last.end + 1 }] : [];
  }

  /** Plain words have been copied. */
  forget(): void {
    this.copied = undefined;
  }

  /** Reports whether there was more to paste than plain text. */
  paste(data: DataTransfer, intent: Intent): boolean {
    const clip = this.read(data);
    if (!clip || clip.text === "") return false;
    const comesAsLines = clip.hasAddedEnd && this.editor.view.intercept;
    this.insert(comesAsLines ? { ...clip, text: clip.text.slice(0, -1), characters: clip.characters?.slice(0, -1) } : clip, intent);
    return true;
  }

  /** Puts a clip in the place of the selection. */
  insert(clip: Clip, intent: Intent = {}): void {
    const { view } = this.editor;
    const { excerpt } = this.structured;
    const [{ from }] = view.selectedRanges;
    const paths = pathsIn(clip);
    const areRows = !view.selection.cells && !clip.isForeign && areOwnRows(paths, excerpt, from) && this.hasWholeRows(clip, excerpt, from);
    if (!areRows && this.fillCells(clip, intent)) return;
    // The first LF ends the paragraph that is there, so a table needs one before it.
    const needsLead = !excerpt.isLineStart(from) && paths[0]?.length > sharedDepth(paths);
    const lead = { look: excerpt.at(from - 1)?.look ?? {}, mark: markOf({}) };
    const led = needsLead ? { ...clip, text: `\n${clip.text}`, characters: [lead, ...clip.characters!] } : clip;
    view.replaceSelection(led.text, { ...intent, clips: [led] });
  }

  private hasWholeRows(clip: Clip, excerpt: StructureExcerpt, at: number): boolean {
    const table = TableGrid.at(excerpt, at)!;
    const { length } = table.rows[table.place.y];
    return !!gridOf(clip)?.every((row) => row.length === length) && this.structured.planner.isCut(clip);
  }

  /**
   * Puts each cell of a copied table into a cell of the one that has the cursor, if there are enough from there on.
   * It deletes only what is selected, and goes behind the words of any other cell.
   */
  private fillCells(clip: Clip, intent: Intent): boolean {
    const { view } = this.editor;
    const selected = view.selectedRanges;
    const table = TableGrid.at(this.structured.excerpt, selected[0].from);
    const grid = table && gridOf(clip);
    if (!grid) return false;
    const { y, x } = table.place;
    const targets = grid.flatMap((row, i) => row.map((value, j) => ({ value, cell: table.rows[y + i]?.[x + j] })));
    if (targets.some(({ cell }) => !cell) || selected[0].to >= targets[0].cell.to) return false;
    const places = new Map<Range, Clip | undefined>(selected.map((range) => [range, undefined]));
    for (const { value, cell } of targets)
      places.set(selected.find(({ from }) => cell.from <= from && from < cell.to) ?? { from: cell.to - 1, to: cell.to - 1 }, value);
    const sorted = [...places].sort(([a], [b]) => a.from - b.from);
    const clips = sorted.flatMap(([, value]) => (value?.text ? [value] : []));
    const [ranges, words] = [sorted.map(([range]) => range), sorted.map(([, value]) => value?.text ?? "")];
    view.replace(ranges, words, undefined, { ...intent, clips });
    return true;
  }

  private read(data: DataTransfer): Clip | undefined {
    const plain = data.getData("text/plain");
    if (this.copied && isCopyOf(plain, this.copied.plain)) return this.copied.clip;
    const html = data.getData("text/html");
    return this.readCarried(data.getData(sliceType), html, plain) ?? this.readHTML(html, plain);
  }

  /** Any page can write to the clipboard, so it may have anything. The cluster checks what is made of it. */
  private readCarried(json: string, html: string, plain: string): Clip | undefined {
    const { client, doc } = this.editor.session;
    try {
      const carried: Carried = JSON.parse(json || decodeURIComponent(/<span data-source="([^"]*)"/.exec(html)![1]));
      const isForeign = carried.document !== doc;
      if ("slice" in carried)
        return isCopyOf(plain.replace(/\r?\n$/, ""), carried.slice.text.replace(/\r?\n$/, ""))
          ? { ...clipOfSlice(carried.slice), isForeign }
          : undefined;
      const clip: Clip = { text: plain.replaceAll("\r\n", "\n"), isForeign };
      const take = (slice: Slice) => {
        if (!isCopyOf(clip.text, slice.text)) throw new Error("other words");
        Object.assign(clip, { characters: charactersOf(slice), kinds: slice.kinds });
      };
      const { document, at, from, to } = carried;
      const fetching = client.slice(document, { at, from, to }, AbortSignal.timeout(slicePatienceMs));
      clip.arrival = fetching
        .then(take)
        .catch(() => tell("Only the words were pasted. Copy them again to bring their formatting and notes."));
      return clip;
    } catch {
      return undefined;
    }
  }

  private readHTML(html: string, plain: string): Clip | undefined {
    if (html === "") return undefined;
    const { excerpt, looks, hasStructure } = this.structured;
    // Clauses that are pasted among clauses are numbered with them.
    const here = excerpt.paragraphAt(this.editor.view.selection.from);
    const joined = /\d/.test(here?.label ?? "") ? looks.paragraphFormat(here!.format).list : undefined;
    const lists = new Map<string, string>();
    const parsed = parseHTML(html, (bulleted, source) => {
      if (!lists.has(source)) lists.set(source, joined ?? newList("legal"));
      return bulleted ? "bullet" : lists.get(source)!;
    });
    const marked = withEdgeSpaces(withLostBreaks(parsed, plain), plain);
    for (const operation of marked.operations)
      if (operation.op === "paragraph" && operation.set.style)
        operation.set = { ...operation.set, style: looks.localStyle(operation.set.style) };
    // A plain text has line ends, and no line breaks.
    const isPlain = !hasStructure && marked.operations.every((operation) => operation.op !== "make_table");
    const text = isPlain ? marked.text.replaceAll("\v", "\n") : marked.text;
    const saysNothing = isPlain && marked.operations.every((operation) => "set" in operation && Object.keys(operation.set).length === 0);
    return { ...clipOfMarked({ ...marked, text }), isPlain: saysNothing };
  }
}
