import type { Node } from "prosemirror-model";
import { Decoration as Drawn, DecorationSet } from "prosemirror-view";
import type { Change } from "../sync/change";
import { movePosition, moveRange, type Range, type Side } from "../sync/positions";
import { Places } from "./places";
import { type Attributes, schema } from "./schema";

/** Gives attributes (class, style, title, data-…) to a range of text. */
export interface Span extends Range {
  attributes: Attributes;
}

/** An element between two characters. It is no part of the text, and is drawn again only when its key changes. */
export interface Widget {
  at: number;
  key: string;
  draw(): HTMLElement;
  /** Whether it stands before or after a cursor there, and what is typed there. By default, after. */
  side?: Side;
}

/** An element above the paragraph that starts at a position or, if it `isRow`, in any table that holds that or ends before it. */
export interface Block {
  above: number;
  key: string;
  isRow?: boolean;
  draw(isInTable: boolean): HTMLElement;
}

/** Gives attributes to the paragraph that holds a position. */
export interface ParagraphStyle {
  paragraph: number;
  attributes: Attributes;
}

export type Decoration = Span | Widget | Block | ParagraphStyle;

/** Works out the decorations for a range, each time that it is drawn. */
export type Decorator = (range: Range) => Decoration[];

/** Named sets of decorations. A list moves with the text until it is replaced. */
export class Decorations {
  /** Where the cursor stands before every widget, whatever its side. */
  cursorBefore?: number;

  private sets = new Map<string, Decoration[] | Decorator>();

  /** Reports whether anything may have to be drawn again. */
  set(name: string, decorations: Decoration[] | Decorator): boolean {
    const isEmpty = (set: Decoration[] | Decorator = []) => Array.isArray(set) && set.length === 0;
    const changed = !isEmpty(decorations) || !isEmpty(this.sets.get(name));
    this.sets.set(name, decorations);
    return changed;
  }

  follow(changes: readonly Change[]): void {
    this.cursorBefore &&= movePosition(this.cursorBefore, changes, -1);
    for (const [name, set] of this.sets) {
      if (!Array.isArray(set)) continue;
      const moved = set.map((decoration) => move(decoration, changes));
      this.sets.set(name, moved);
    }
  }

  /** Those that lie in the ranges from which `doc` was drawn. */
  draw(doc: Node, ranges: readonly Range[]): DecorationSet {
    const places = Places.of(doc);
    const all = [...this.sets.values()].flatMap((set) => (Array.isArray(set) ? set : ranges.flatMap(set)));
    const drawn = all.flatMap((decoration) => place(decoration, doc, places, this.cursorBefore));
    return DecorationSet.create(doc, drawn);
  }
}

function move(decoration: Decoration, changes: readonly Change[]): Decoration {
  if ("from" in decoration) return { ...decoration, ...moveRange(decoration, changes) };
  if ("at" in decoration) return { ...decoration, at: movePosition(decoration.at, changes, decoration.side ?? 1) };
  if ("above" in decoration) return { ...decoration, above: movePosition(decoration.above, changes, -1) };
  return { ...decoration, paragraph: movePosition(decoration.paragraph, changes, -1) };
}

function place(decoration: Decoration, doc: Node, places: Places, cursorBefore?: number): Drawn[] {
  if ("from" in decoration) {
    const [from, to] = [places.toDoc(decoration.from), places.toDoc(decoration.to)];
    return from < to ? [Drawn.inline(from, to, decoration.attributes)] : [];
  }
  if ("at" in decoration) {
    const { at, key, draw } = decoration;
    const side = at === cursorBefore ? 1 : (decoration.side ?? 1);
    return places.isDrawn(at) ? [Drawn.widget(places.toDoc(at), draw, { key: `${key} ${side}`, side })] : [];
  }
  if ("above" in decoration) return placeBlock(decoration, doc, places);
  const { pos, node } = places.paragraphAt(decoration.paragraph);
  return places.isDrawn(decoration.paragraph) ? [Drawn.node(pos, pos + node.nodeSize, decoration.attributes)] : [];
}

function placeBlock({ above, key, isRow, draw }: Block, doc: Node, places: Places): Drawn[] {
  // The empty line that ends a Word file's text is not drawn.
  const isAtEnd = above > places.all.at(-1)!.to;
  if (!isAtEnd && !places.isDrawn(above)) return [];
  const $next = doc.resolve(isAtEnd ? doc.content.size : places.paragraphAt(above).pos);
  const endsTable = !!isRow && $next.nodeBefore?.type === schema.nodes.table;
  const isInTable = endsTable || (!!isRow && $next.depth > 0);
  const pos = endsTable ? $next.pos - 1 : isInTable ? $next.before($next.depth - 1) : $next.pos;
  return [Drawn.widget(pos, () => draw(isInTable), { key: `${key} ${isInTable}`, side: -1 })];
}
