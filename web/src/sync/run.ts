// A run of keys at one place acts on the text as its author knows it: without what others have just written there, and with what
// they have just deleted. See journal/bugs/0.4/retyping.md.

import type { Change } from "./change";
import { joinRanges, type Range, type Side, touches } from "./positions";
import {
  type Cell,
  cellsOf,
  isGhost,
  isKnown,
  isPlain,
  isShown,
  isTheirs,
  mostCells,
  type Stretch,
  type Taken,
  type Unread,
} from "./stretch";
import type { Origin } from "./trail";
import { deletedRange, type Unit } from "./typing";

/** What the person does to the view. */
export interface Key {
  /** Sorted. */
  changes: readonly Change[];
  taken: readonly Taken[];
  /** The character just before them. */
  neighbour?: Origin;
}

/** What the cluster must be told, on the version that the person knew, for it to list the conflict. */
export interface Claim {
  base: string;
  struck: Origin[];
  /** The character beside which this key's words go. The claim `carries` them if the newest version has no such place. */
  beside?: { origin: Origin; side: Side; carries: boolean };
}

/** What is left for the view to do for Backspace or Delete. */
export interface Erasure {
  deleted: Range[];
  /** Where the cursor goes, if nothing is deleted. */
  cursor: number;
}

const isInWord = (text = "") => /[\p{L}\p{N}]/u.test(text);
const edge = (): Cell => ({ is: "edge", isGone: true });

export class Run {
  /** Nothing that the selection shows is what the person aimed at. */
  hasMissed = false;

  private start = edge();
  private end = edge();
  /** The edges hold what the next key replaces. Otherwise the cursor is somewhere between them. */
  private isSelection = false;
  /** Others' changes up to this one were in the view when the person came here. */
  private placedAfter!: number;
  private heard = -1;
  private isDue = false;
  private hasClaimed = false;
  private hasMet = false;
  /** A key was kept from others' words, so the person means to replace something there. */
  private hasSpared = false;
  private beside?: Claim["beside"];
  /** Others' characters that the view has taken out, to put them where the cluster has them. */
  private moving: Cell[] = [];

  constructor(readonly stretch: Stretch) {}

  /** Whether a range of the view touches what the person has changed in this run. */
  touches({ from, to }: Range): boolean {
    const own = this.cells.flatMap((cell, i) => (cell.is === "mine" || cell.isStruck ? [i] : []));
    return own.length > 0 && from <= this.stretch.positionOf(own.at(-1)! + 1) && this.stretch.positionOf(own[0]) <= to;
  }

  /** The person puts the selection on a range of the view. `first` and `last` are its outermost characters. */
  select({ from, to }: Range, first = "", last = ""): void {
    this.stretch.drop(({ is }) => is === "edge");
    if (!this.stretch.cover({ from, to })) return;
    // A double click on a word that has just gone selects the spaces that were around it.
    const between = this.cells.slice(this.stretch.indexAfter(Math.min(from + 1, to)), this.stretch.indexAfter(to));
    this.hasMissed = to - from === 2 && first + last === "  " && between.some(isGhost);
    const [low, high] =
      from === to || this.hasMissed ? this.aroundCursor((from + to) / 2) : [this.edgeOf(from, -1, first), this.edgeOf(to, 1, last)];
    this.cells.splice(high, 0, this.end);
    this.cells.splice(low, 0, this.start);
    this.isSelection = from < to;
    this.placedAfter ??= this.heard;
  }

  /** Takes in a change to the view that is no key of this run. Unless it is `unread`, the person knows of it. */
  hear(change: Change, taken: readonly Taken[], unread?: Unread): void {
    if (!this.stretch.admits(change)) return;
    const { cells } = this;
    const [at, replaced] = [this.stretch.indexAfter(change.from), this.stretch.shownIn(change)];
    // Whoever changes the person's own words has read them, and is no rival unless the person is still at that very place.
    const touched = replaced.length > 0 ? replaced : [cells[at - 1], cells[at]];
    const cursor = this.stretch.positionOf(cells.indexOf(this.end));
    const isInOwn = touched.every((cell) => cell?.is === "mine") && !touches(change, { from: cursor, to: cursor });
    if (isInOwn) unread = undefined;
    this.heard = unread?.order ?? this.heard;
    const kind: Cell | undefined = isInOwn ? { is: "mine" } : unread && { is: "theirs", unread };
    cells.splice(at, 0, ...cellsOf(change.insert, kind));
    replaced.forEach((cell, i) => {
      if (!unread) return void cells.splice(cells.indexOf(cell), 1);
      if (cell.is === "mine") delete cell.is;
      Object.assign(cell, taken[i], { isGone: true, unread: cell.unread ?? unread });
      this.isDue ||= !!cell.isStruck;
    });
  }

  /** Takes in half of a move of others' words past the person's own. */
  move(change: Change): void {
    if (!this.stretch.admits(change)) return;
    const moved = this.stretch.shownIn(change);
    this.stretch.drop((cell) => moved.includes(cell));
    this.moving.push(...moved);
    const back = cellsOf(change.insert).map((cell) => this.moving.shift() ?? cell);
    this.cells.splice(this.stretch.indexAfter(change.from), 0, ...back);
  }

  /** Backspace (-1) or Delete (1) at a cursor. It gives nothing if no unread change is there, so the key can act on the view. */
  erase(cursor: number, side: Side, unit: Unit): Erasure | undefined {
    const aimed = this.aimedAt(side, unit);
    if ((aimed.length === 0 && !this.isSelection) || !this.place(aimed.at(-1)).some(({ unread }) => unread)) return undefined;
    const chosen = this.isSelection ? this.strikeSelected() : [];
    this.collapse(side < 0 ? this.end : this.start);
    if (chosen.length > 0) return { deleted: [], cursor };

    for (const cell of aimed.filter(isGhost)) this.strike(cell);
    const shown = aimed.filter(isShown);
    const deleted = joinRanges(shown.map((cell) => this.stretch.rangeOf(cell)));
    const span = { from: Math.min(cursor, deleted[0]?.from), to: Math.max(cursor, deleted.at(-1)?.to ?? 0) };
    const crossed = shown.length > 0 ? this.stretch.shownIn(span).filter((cell) => !shown.includes(cell)) : [];
    const isOneWord = unit === "word" && crossed.every(isTheirs) && [...crossed, ...shown].every(({ text }) => isInWord(text));
    if (shown.length > 0 && (crossed.length === 0 || isOneWord)) return { deleted, cursor };
    for (const cell of shown) cell.isStruck = !cell.is;
    this.hasSpared ||= shown.length > 0;

    // A key takes only a character that is beside the cursor, so that has to pass the others' words first.
    const [next] = shown.length > 0 ? [] : this.knownFrom(this.end, side);
    const beyond = next && isShown(next) ? this.stretch.rangeOf(next)[side < 0 ? "to" : "from"] : cursor;
    return { deleted: [], cursor: this.mayCross(cursor, beyond) ? beyond : cursor };
  }

  /** Where the person's words go in the view, if an unread change is at the cursor. Others may be typing on at the end of theirs. */
  get insertionPoint(): number | undefined {
    return this.isMet() ? this.stretch.positionOf(this.insertionIndex()) : undefined;
  }

  /** Takes in a key, and reports whether it fits the text as the run has it. */
  type({ changes, taken, neighbour }: Key): boolean {
    const span = { from: changes[0].from, to: changes.at(-1)!.to };
    const deleted = this.stretch.cover(span) ? changes.flatMap((change) => this.stretch.shownIn(change)) : [];
    const [written, ...more] = changes.filter(({ insert }) => insert !== "");
    if (this.stretch.isLost || more.length > 0 || deleted.some(isTheirs) || (written?.insert.length ?? 0) > mostCells) return false;

    const after = written && this.cells[this.stretch.indexAfter(written.from) - 1];
    if (this.isSelection) this.strikeSelected();
    deleted.forEach((cell, i) => cell.is || this.strike(Object.assign(cell, taken[i], { isGone: true })));
    const own = deleted.filter(({ is }) => is === "mine");
    this.stretch.drop((cell) => own.includes(cell));
    this.collapse(this.end);
    if (!written) return true;

    this.noteWords(written.insert, neighbour);
    const lowest = after ? this.cells.indexOf(after) + 1 : 0;
    const highest = this.cells.findIndex((cell, i) => i >= lowest && isShown(cell));
    const index = Math.min(Math.max(this.insertionIndex(), lowest), highest < 0 ? Infinity : highest);
    const words = cellsOf(written.insert, { is: "mine" });
    this.cells.splice(index, 0, ...words);
    // Among characters that have gone, the words keep the place that the person meant.
    this.stretch.drop(({ is }) => is === "edge");
    this.cells.splice(this.cells.indexOf(words.at(-1)!) + 1, 0, this.start, this.end);
    return true;
  }

  /** What the cluster has yet to be told. Each claim repeats the earlier ones, so that it spans all that the person replaces. */
  claim(): Claim | undefined {
    const { isDue, beside } = this;
    this.isDue = false;
    this.beside = undefined;
    // The other may yet go on through the word, and the person's wording must then have all of it as it was.
    const place = isDue ? this.place(this.end, ({ text }) => isInWord(text)) : [];
    const [first] = place.flatMap(({ unread }) => unread ?? []).sort((a, b) => a.order - b.order);
    // To delete what one has seen, beside words that others only add, is no rival wording.
    if (!first || !place.some((cell) => isGhost(cell) || cell.is === "mine")) return undefined;
    this.hasClaimed = true;
    const struck = place.flatMap(({ isStruck, isGone, origin }) => (isStruck && isGone && origin ? [origin] : []));
    return { base: first.base, struck, beside };
  }

  /** The order of the last unread change at the cursor. */
  get latestChange(): number {
    return Math.max(...this.place().map(({ unread }) => unread?.order ?? -1));
  }

  /** The person's edits at this place have met another's on their way. */
  meet(): void {
    // What they had sent before is not yet in the conflict.
    this.isDue ||= !this.hasClaimed && !this.hasMet;
    this.hasMet = true;
  }

  /** All that has changed around the cursor, once it is known to be in a conflict. */
  get contested(): Cell[] {
    return this.hasClaimed || this.hasMet ? this.place() : [];
  }

  /** The first and the last index that a cursor may have been meant for. At an end of new words, it is at that end of the old ones. */
  private aroundCursor(cursor: number): [number, number] {
    const [low, high] = [this.stretch.indexAfter(cursor), this.stretch.indexBefore(cursor)];
    const [left, right] = [this.cells[low - 1]?.is, this.cells[high]?.is];
    if (left === "mine" || (!left && right === "theirs")) return [low, low];
    if (right === "mine" || (left === "theirs" && !right)) return [high, high];
    return [this.pastUnread(low, -1), this.pastUnread(high, 1)];
  }

  /** Whoever selects new words, or what is left of an old one, was aiming at all that has gone there. */
  private edgeOf(position: number, side: Side, outermost: string): number {
    const [low, high] = [this.stretch.indexAfter(position), this.stretch.indexBefore(position)];
    const [inner, outer] = side < 0 ? [high, low] : [low, high];
    if (this.cells[side < 0 ? high : low - 1].is === "theirs") return this.pastUnread(inner, side);
    return [outermost, ...this.cells.slice(low, high).map(({ text }) => text)].every(isInWord) ? outer : inner;
  }

  private pastUnread(index: number, side: Side): number {
    while (this.cells[side < 0 ? index - 1 : index]?.unread) index += side;
    return index;
  }

  private get cells(): Cell[] {
    return this.stretch.cells;
  }

  private strike(cell: Cell): void {
    cell.isStruck = this.isDue = true;
  }

  private strikeSelected(): Cell[] {
    const selected = this.cells.slice(this.cells.indexOf(this.start), this.cells.indexOf(this.end));
    this.hasSpared ||= selected.some(isTheirs);
    for (const cell of selected.filter(isGhost)) this.strike(cell);
    return selected.filter(isGhost);
  }

  /** The first words at a place are a claim too. Later ones follow those. */
  private noteWords(words: string, neighbour?: Origin): void {
    const [[left], [right]] = [this.knownFrom(this.end, -1), this.knownFrom(this.end, 1)];
    if (!this.isMet() || left?.is === "mine") return;
    const replaces = this.place().some(({ isStruck, isGone }) => isStruck && isGone);
    const beside = (origin: Origin | undefined, side: Side, carries: boolean) => origin && { origin, side, carries };
    if (right?.is === "mine" || words.includes("\n")) this.beside = undefined;
    else if (left && isGhost(left)) this.beside = beside(left.origin, 1, true);
    else if (!replaces && right && isGhost(right)) this.beside = beside(right.origin, -1, true);
    else if (!replaces && this.hasSpared) this.beside = beside(neighbour, 1, false);
    this.isDue ||= !!this.beside || (replaces && !this.hasClaimed);
  }

  /** Whether the person's words would stand in what they or others are replacing. Words that both only add are no matter. */
  private isMet(): boolean {
    const place = this.place();
    if (this.isSelection || this.hasSpared || place.some(({ isStruck }) => isStruck)) return place.some(({ unread }) => unread);
    return place.some(isGhost) && place.some(({ unread }) => unread && unread.order > this.placedAfter);
  }

  /**
   * Whether the cursor may pass others' words to the old ones beyond. If the person had read the new words and meant to delete
   * those, their keys would have reached as far. Or else they cannot have.
   */
  private mayCross(cursor: number, position: number): boolean {
    const crossed = this.stretch.shownIn({ from: Math.min(cursor, position), to: Math.max(cursor, position) });
    const spent = this.place().filter((cell) => isGhost(cell) && cell.isStruck).length;
    return crossed.every(isTheirs) && (crossed.length <= spent || crossed.every(({ unread }) => unread!.isUnnoticed));
  }

  /** What a key takes of the text as the person knows it. */
  private aimedAt(side: Side, unit: Unit): Cell[] {
    const known = this.knownFrom(side < 0 ? this.end : this.start, side);
    const text = (side < 0 ? known.toReversed() : known).map((cell) => cell.text).join("");
    const sliced = { slice: (from: number, to: number) => text.slice(Math.max(from, 0), to) };
    const { from, to } = deletedRange(sliced, side < 0 ? text.length : 0, side, unit);
    return known.slice(0, to - from);
  }

  /** The nearest comes first. */
  private knownFrom(edge: Cell, side: Side): Cell[] {
    const cursor = this.cells.indexOf(edge);
    return (side < 0 ? this.cells.slice(0, cursor).reverse() : this.cells.slice(cursor)).filter(isKnown);
  }

  /** Just after the character that the person has on the left of the cursor. */
  private insertionIndex(): number {
    const cursor = this.cells.indexOf(this.isSelection ? this.start : this.end);
    return this.cells.findLastIndex((cell, i) => i < cursor && (isKnown(cell) || (isShown(cell) && !isTheirs(cell)))) + 1;
  }

  /** The cells from the selection to the `furthest`, and on through all that anyone has changed or that `belongs`. */
  private place(furthest = this.end, belongs?: (cell: Cell) => boolean): Cell[] {
    const { cells } = this;
    const isIn = (cell: Cell) => !isPlain(cell) || belongs?.(cell);
    const indexes = [this.start, this.end, furthest].map((cell) => cells.indexOf(cell));
    let [low, high] = [Math.min(...indexes), Math.max(...indexes) + 1];
    while (low > 0 && isIn(cells[low - 1])) low--;
    while (high < cells.length && isIn(cells[high])) high++;
    return cells.slice(low, high);
  }

  private collapse(kept: Cell): void {
    this.stretch.drop((cell) => cell.is === "edge" && cell !== kept);
    this.cells.splice(this.cells.indexOf(kept), 1, this.start, this.end);
    this.isSelection = this.hasMissed = false;
  }
}
