// Some of the view, with the characters that have lately left it. So it holds two texts: what is shown, and what the person knows.

import { type Change, growth } from "./change";
import type { Range } from "./positions";
import type { Origin } from "./trail";
import type { Sliced } from "./typing";

/** One UTF-16 unit that a change takes out of the view. It has no origin if it was never saved. */
export interface Taken {
  text: string;
  origin?: Origin;
}

/** A change to the view by someone else, which the person has had no time to read. */
export interface Unread {
  /** The version before it. */
  base: string;
  /** Counts up in the order of arrival. */
  order: number;
  /** It came too late for them even to have noticed it. */
  isUnnoticed: boolean;
}

export interface Cell extends Partial<Taken> {
  /** Who inserted it, unless it is old. An `edge` is no character, but an end of the selection. */
  is?: "mine" | "theirs" | "edge";
  /** It is not in the view. */
  isGone?: boolean;
  /** The person has deleted it. If it is still in the view, their key could not reach it. */
  isStruck?: boolean;
  /** It is within the conflict, or a rival has been sent to bring it there. */
  isReached?: boolean;
  /** The change that inserted or deleted it. */
  unread?: Unread;
}

/** A longer stretch is not retyped key by key. */
export const mostCells = 4000;

export const isShown = (cell: Cell) => !cell.isGone;
export const isPlain = (cell: Cell) => !cell.is && !cell.isGone && !cell.isStruck;
export const isKnown = (cell: Cell) => cell.is !== "theirs" && cell.is !== "edge" && !cell.isStruck;
/** Someone else has deleted it, and the person does not know. */
export const isGhost = (cell: Cell) => !cell.is && !!cell.unread;
export const isTheirs = (cell: Cell) => cell.is === "theirs" && isShown(cell);
const blank = (count: number): Cell[] => Array.from({ length: count }, () => ({}));
export const cellsOf = (words: string, kind?: Cell): Cell[] => words.split("").map((text) => ({ ...kind, text }));

export class Stretch {
  cells: Cell[];
  /** More has changed here than it can hold. */
  isLost = false;

  /** Where the first cell is in the view. */
  private from: number;

  constructor({ from, to }: Range) {
    this.from = from;
    this.cells = blank(to - from);
  }

  /** Reads the letters of what is in the view. */
  spell(view: Sliced): void {
    const text = view.slice(this.from, this.positionOf(this.cells.length));
    this.cells.filter(isShown).forEach((cell, i) => (cell.text = text[i]));
  }

  drop(goes: (cell: Cell) => boolean): void {
    this.cells = this.cells.filter((cell) => !goes(cell));
  }

  /** Reports whether a change is within the cells. For one before them, it moves them. */
  admits(change: Change): boolean {
    if (change.to < this.from) this.from += growth(change);
    else if (change.from > this.from + this.cells.length) return false;
    else if (change.from <= this.positionOf(this.cells.length)) return this.cover(change, change.insert.length);
    return false;
  }

  /** Adds cells until they hold a range, and reports whether there was room for them and for `more`. */
  cover({ from, to }: Range, more = 0): boolean {
    const [before, after] = [Math.max(0, this.from - from), Math.max(0, to - this.positionOf(this.cells.length))];
    this.isLost ||= this.cells.length + before + after + more > mostCells;
    if (this.isLost) return false;
    this.cells = [...blank(before), ...this.cells, ...blank(after)];
    this.from -= before;
    return true;
  }

  shownIn({ from, to }: Range): Cell[] {
    return this.cells.filter(isShown).slice(from - this.from, to - this.from);
  }

  rangeOf(cell: Cell): Range {
    const from = this.positionOf(this.cells.indexOf(cell));
    return { from, to: from + 1 };
  }

  positionOf(index: number): number {
    let position = this.from;
    for (let i = 0; i < index; i++) position += Number(isShown(this.cells[i]));
    return position;
  }

  /** The index just after the shown cell that ends at a position. */
  indexAfter(position: number): number {
    let index = 0;
    for (let at = this.from; at < position; index++) at += Number(isShown(this.cells[index]));
    return index;
  }

  /** The index of the shown cell that starts at a position. */
  indexBefore(position: number): number {
    let index = this.indexAfter(position);
    while (this.cells[index]?.isGone) index++;
    return index;
  }
}
