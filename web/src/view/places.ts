import type { Node } from "prosemirror-model";
import { lastIndex } from "../sync/positions";

/** A paragraph or a gap: where it is in the flat text, without its line end, and in ProseMirror's document. */
export interface Place {
  from: number;
  to: number;
  pos: number;
  node: Node;
}

const known = new WeakMap<Node, Places>();

/** Converts between positions in the flat text and in a document that was drawn from it. It only counts. */
export class Places {
  readonly all: Place[] = [];
  readonly paragraphs: Place[];

  static of(doc: Node): Places {
    if (!known.has(doc)) known.set(doc, new Places(doc));
    return known.get(doc)!;
  }

  private constructor(doc: Node) {
    let from = 0;
    doc.descendants((node, pos) => {
      if (!node.isTextblock && !node.isLeaf) return true;
      if (node.attrs.filler) return false;
      const to = from + (node.isLeaf ? node.attrs.length : node.content.size);
      this.all.push({ from, to, pos, node });
      from = to + (node.attrs.end ?? 0);
      return false;
    });
    this.paragraphs = this.all.filter((place) => place.node.isTextblock);
  }

  /** The last drawn paragraph that starts at or before a flat position. */
  paragraphAt(position: number): Place {
    const index = lastIndex(this.paragraphs, (place) => place.from <= position);
    return this.paragraphs[Math.max(0, index)];
  }

  isDrawn(position: number): boolean {
    const { to, node } = this.paragraphAt(position);
    return position < to + node.attrs.end;
  }

  /** A position that is not drawn becomes the last drawn one before it. */
  toDoc(position: number): number {
    const { from, to, pos } = this.paragraphAt(position);
    return pos + 1 + Math.min(position, to) - from;
  }

  toFlat(position: number): number {
    const index = lastIndex(this.paragraphs, (place) => place.pos <= position);
    const { from, to, pos } = this.paragraphs[Math.max(0, index)];
    return Math.max(from, Math.min(from + position - pos - 1, to));
  }
}
