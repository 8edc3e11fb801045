import { Fragment, type Node, Slice } from "prosemirror-model";
import { EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { CellSelection, cellAround, inSameTable, tableEditing } from "prosemirror-tables";
import { ReplaceStep } from "prosemirror-transform";
import { type DirectEditorProps, EditorView } from "prosemirror-view";
import type { Range } from "../sync/positions";
import type { Decorations } from "./decorations";
import { Places } from "./places";
import { domParser, schema } from "./schema";
import { gapHeight, gapView } from "./scroller";

/** A selection in the flat text. With `cells`, it is the rectangle of cells between the two that hold its ends. */
export interface Selection {
  anchor: number;
  head: number;
  cells?: boolean;
}

/** ProseMirror's view, showing some ranges of the flat text with gaps between them. */
export class Canvas {
  readonly view: EditorView;
  /** The ranges that are drawn. A line is drawn with its line end, and the last counts as having one. */
  ranges: Range[] = [];

  constructor(parent: HTMLElement, decorations: Decorations, props: Omit<DirectEditorProps, "state">) {
    this.view = new EditorView(parent, {
      ...props,
      state: EditorState.create({ schema, plugins: [tableEditing()] }),
      domParser,
      nodeViews: { gap: gapView },
      decorations: (state) => decorations.draw(state.doc, this.ranges),
    });
  }

  /** Draws sorted ranges, of which the first starts the text and the last ends it. `base` is the state to go on from. */
  draw(ranges: Range[], blocks: (range: Range) => Node[], selection: Selection, base = this.view.state): void {
    const content = ranges.flatMap((range, i) => {
      const length = range.from - (ranges[i - 1]?.to ?? 0);
      return length > 0 ? [schema.nodes.gap.create({ length, height: gapHeight(length) }), ...blocks(range)] : blocks(range);
    });
    const { tr } = base;
    replaceDiffering(tr, content);
    const wanted = toDocSelection(tr.doc, selection);
    if (!wanted.eq(tr.selection)) tr.setSelection(wanted);
    this.ranges = ranges;
    this.view.updateState(base.apply(tr));
  }
}

/** Keeps the nodes at either end that are as they were, so that ProseMirror keeps their elements. */
function replaceDiffering(tr: Transaction, content: Node[]): void {
  const old = tr.doc.children;
  const most = Math.min(old.length, content.length);
  let [head, tail, from, to] = [0, 0, 0, tr.doc.content.size];
  while (head < most && old[head].eq(content[head])) from += old[head++].nodeSize;
  while (head + tail < most && old.at(-1 - tail)!.eq(content.at(-1 - tail)!)) to -= old.at(-++tail)!.nodeSize;
  const middle = content.slice(head, content.length - tail);
  if (from < to || middle.length > 0) tr.step(new ReplaceStep(from, to, new Slice(Fragment.from(middle), 0, 0)));
}

function toDocSelection(doc: Node, { anchor, head, cells }: Selection): TextSelection | CellSelection {
  const [$anchor, $head] = [anchor, head].map((position) => doc.resolve(Places.of(doc).toDoc(position)));
  const [anchorCell, headCell] = cells ? [cellAround($anchor), cellAround($head)] : [];
  return anchorCell && headCell && inSameTable(anchorCell, headCell)
    ? new CellSelection(anchorCell, headCell)
    : new TextSelection($anchor, $head);
}

export function toFlatSelection({ doc, selection }: EditorState): Selection {
  const places = Places.of(doc);
  if (!(selection instanceof CellSelection)) return { anchor: places.toFlat(selection.anchor), head: places.toFlat(selection.head) };
  return { anchor: places.toFlat(selection.$anchorCell.pos + 1), head: places.toFlat(selection.$headCell.pos + 1), cells: true };
}

/** The selected text, sorted: one range, or one for each cell. */
export function flatRanges({ doc, selection }: EditorState): Range[] {
  const places = Places.of(doc);
  const ranges = selection.ranges.map(({ $from, $to }) => ({ from: places.toFlat($from.pos), to: places.toFlat($to.pos) }));
  return ranges.sort((a, b) => a.from - b.from);
}
