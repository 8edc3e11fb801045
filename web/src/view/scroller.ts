import type { Node } from "prosemirror-model";
import type { EditorView, NodeView } from "prosemirror-view";
import { lastIndex, type Range } from "../sync/positions";
import { h } from "../ui/dom";
import { type Place, Places } from "./places";

/** A position that must stay where it is on the screen while the text around it changes. */
export interface Anchor {
  position: number;
  top: number;
}

/** "nearest" scrolls only if it must. */
export type Alignment = "start" | "center" | "nearest";

const pixelsPerUnit = 0.4;
/** A gap's height is a guess. It is rounded, so that edits far away do not move the screen at all. */
const gapStep = 400;
const edgePixels = 48;

export const gapHeight = (length: number) => gapStep * Math.ceil((length * pixelsPerUnit) / gapStep);

export function gapView(first: Node): NodeView {
  const dom = h("div", { class: "gap", "aria-hidden": "true" });
  const update = (node: Node) => {
    if (node.type === first.type) dom.style.height = `${node.attrs.height}px`;
    return node.type === first.type;
  };
  update(first);
  return { dom, update };
}

/** Measures what is on the screen, and scrolls. */
export class Scroller {
  constructor(
    private dom: HTMLElement,
    private view: EditorView,
  ) {}

  /** Roughly the flat positions at the top and the bottom of the screen. */
  visible(): Range {
    const { top, bottom } = this.dom.getBoundingClientRect();
    return { from: this.positionAt(top), to: this.positionAt(bottom) };
  }

  positionNearTop(): number {
    return this.positionAt(this.dom.getBoundingClientRect().top + edgePixels + 20);
  }

  /** `preferred` if it is on the screen, or else the first text that is, or the text that belongs at the top. */
  anchor(preferred: number): Anchor | undefined {
    if (this.dom.scrollTop === 0) return undefined;
    const top = this.topOnScreen(preferred);
    if (top !== undefined) return { position: preferred, top };
    const screen = this.dom.getBoundingClientRect();
    const first = this.positionAt(screen.top);
    const next = this.places.all[this.indexAt(screen.top) + 1];
    const position = !this.places.isDrawn(first) && next && this.box(next).top < screen.bottom ? next.from : first;
    return { position, top: this.coordsAt(position)?.top ?? screen.top };
  }

  /** Browsers that anchor scrolling themselves leave little to do here, and so a smooth scroll is not cut short. */
  restore({ position, top }: Anchor): void {
    const shift = (this.coordsAt(position)?.top ?? top) - top;
    if (Math.abs(shift) >= 1) this.dom.scrollTop += shift;
  }

  /** Where a position is in the browser's window, if it is drawn. */
  coordsAt(position: number): { top: number; bottom: number; left: number } | undefined {
    return this.places.isDrawn(position) ? this.view.coordsAtPos(this.places.toDoc(position)) : undefined;
  }

  /** How high a position is in the browser's window, if it is on the screen. */
  topOnScreen(position: number): number | undefined {
    const screen = this.dom.getBoundingClientRect();
    const top = this.coordsAt(position)?.top;
    return top !== undefined && screen.top <= top && top < screen.bottom ? top : undefined;
  }

  /** Brings a drawn position into sight. */
  reveal(position: number, alignment: Alignment): void {
    const screen = this.dom.getBoundingClientRect();
    const { top, bottom } = this.view.coordsAtPos(this.places.toDoc(position));
    const above = top - screen.top - edgePixels;
    const below = bottom - screen.bottom + edgePixels;
    const shift = { start: above, center: (above + below) / 2, nearest: Math.min(above, Math.max(below, 0)) }[alignment];
    if (shift !== 0) this.dom.scrollTop += shift;
  }

  private get places(): Places {
    return Places.of(this.view.state.doc);
  }

  private box(place: Place): DOMRect {
    return (this.view.nodeDOM(place.pos) as Element).getBoundingClientRect();
  }

  private indexAt(y: number): number {
    const index = lastIndex(this.places.all, (place) => this.box(place).top <= y);
    return Math.max(0, index);
  }

  private positionAt(y: number): number {
    const place = this.places.all[this.indexAt(y)];
    const { top, height } = this.box(place);
    const share = Math.min(Math.max((y - top) / (height || 1), 0), 1);
    return Math.round(place.from + share * (place.to - place.from));
  }
}
