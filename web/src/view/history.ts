// Undo that takes back only the person's own changes. Every character that a step inserted or deleted keeps its place
// in one list of pieces, whatever others do around it. So undoing a step hides and shows exactly those characters.

import type { Change } from "../sync/change";
import type { FlatText } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { reach } from "../sync/typing";
import { type Action, isOwn, type Memory, type Noted, type Piece, shown, type Step, stepsOf, walk } from "./history-pieces";
import { obstacleTo, wordBreak } from "./obstacles";

/** A change, with the names of what it hides and of what it shows again. */
export interface Replacement extends Change {
  hidden: Memory;
  /** The parts of `insert`, in order. Each range counts from the start of its memory. */
  shown: (Range & { memory: Memory })[];
}

/** Sorted changes that the person makes, by a key or by going through the history. */
export interface Move {
  /** The same for all the keys of a step, and for its undo and its redo. */
  step: object;
  way: "do" | "undo" | "redo";
  changes: Replacement[];
}

/** A move for the caller to make, and what to call once it has. */
export interface Travel extends Move {
  finish(): void;
}

export const mostSteps = 200;

/** A paste may fit the line ends to its place. */
const withoutLF = (words: string) => words.replace(/\r?\n/g, "");

const areSame = <T>(a: readonly T[] = [], b: readonly T[] = []) => a.length === b.length && a.every((item, i) => item === b[i]);

const areAlike = (a: Piece, b: Piece) =>
  a.added === b.added &&
  a.removed === b.removed &&
  a.heard === b.heard &&
  a.born === b.born &&
  areSame(a.tags, b.tags) &&
  areSame(a.replaces, b.replaces);

export class History {
  private pieces: Piece[];
  /** Oldest first. Those that are undone are at the end. */
  private steps: Step[] = [];
  private memories = 0;
  /** Counts the steps that have been begun, undone or redone. */
  time = 0;

  /** The caller changes `text`, after it has told the history. */
  constructor(private text: FlatText) {
    this.pieces = [{ length: text.length + 1 }];
  }

  /** Records sorted changes that the person is about to make, as a new step or as more of the last. */
  record(changes: readonly Change[], continues: boolean, cuts = false): Move {
    const last = this.steps.at(-1);
    const step = continues && last && !last.undone ? last : this.begin();
    const latestCut = this.steps.findLast(({ cut, movesFrom }) => cut || movesFrom);
    const inserted = changes.map(({ insert }) => insert).join("");
    if (latestCut && withoutLF(inserted) === latestCut.cut) step.movesFrom = latestCut;
    if (cuts) step.cut = withoutLF(changes.map(({ from, to }) => this.text.slice(from, to)).join(""));
    const made = changes.toReversed().map(({ from, to, insert }): Replacement => {
      const start = this.split(from);
      const end = this.split(to);
      const removed = this.pieces.slice(start, end).filter(shown);
      for (const piece of removed) piece.removed = step;
      this.pieces.splice(start, 0, { length: insert.length, added: step });
      return { from, to, insert, hidden: this.hide(removed, { from, to }), shown: [] };
    });
    this.tidy();
    return { step, way: "do", changes: made.reverse() };
  }

  /** Adds to the latest step. The history must already have that step's changes. */
  addAction(action: Action): void {
    const step = this.steps.at(-1)!;
    step.actions.push(action);
    const tags = action.notes.map(({ note }) => ({ step, action, note }));
    const tagged: Piece[] = [];
    let [at, next] = [0, 0];
    for (const piece of this.pieces) {
      if (!shown(piece)) tagged.push(piece);
      for (const end = at + shown(piece); at < end;) {
        while (action.notes[next]?.to <= at) next++;
        const { from = end, to = end } = action.notes[next] ?? {};
        const length = Math.min(at < from ? from : to, end) - at;
        tagged.push({ ...piece, length, tags: at < from ? piece.tags : [...(piece.tags ?? []), tags[next]] });
        at += length;
      }
    }
    this.pieces = tagged;
  }

  /** When the step that `undo` would take back was last done, or 0. */
  get timeOfLatest(): number {
    return this.steps.findLast(({ undone }) => !undone)?.time ?? 0;
  }

  /** Gives why not, if others have built on the step. It is then given up, so that those before it can be reached. */
  undo(): Travel | string | undefined {
    const step = this.steps.findLast(({ undone }) => !undone);
    return step && (this.declines([step, ...this.steps.filter((other) => other === step.movesFrom)]) ?? this.flip(step));
  }

  redo(): Travel | string | undefined {
    const undone = this.steps.filter((step) => step.undone);
    const move = undone.filter((step) => step === undone[0] || step.movesFrom === undone[0]);
    return undone[0] && (this.declines(move, undone) ?? this.flip(undone[0]));
  }

  /** Looks at a step, with the other half of its move. Half a move would leave the words nowhere, or twice. */
  private declines(together: Step[], dependent = together): string | undefined {
    const [step] = together;
    const obstacles = together.map((one) => obstacleTo(one, this.pieces, this.text));
    const obstacle = [...obstacles, ...step.actions.map((action) => action.obstacle?.(!step.undone))].find(Boolean);
    if (!obstacle) return undefined;
    // To the other steps, what these have done is now like anyone else's work.
    const stays = (one?: Step) => !!one && !one.undone && dependent.includes(one);
    this.pieces = this.pieces.map((piece) =>
      stays(piece.removed) ? this.gapFor(piece, piece.text!) : stays(piece.added) ? { ...piece, ...this.inPlaceOf([]) } : piece,
    );
    this.keepOnly(this.steps.filter((other) => !dependent.includes(other)));
    return `That step was not ${step.undone ? "redone" : "undone"}, because ${obstacle}.`;
  }

  /** Takes in someone else's change. What they deleted never comes back. */
  follow({ from, to, insert }: Change): void {
    const { pieces } = this;
    const deleted = pieces.length > 1 ? this.text.slice(from, to) : "";
    const first = this.split(from);
    const end = this.split(to);
    let start = first;
    if (from < to) while (!shown(pieces[start])) start++;
    else start = this.placeAmongHidden(first, from);
    const replaced = pieces.slice(start, end);
    const gone = replaced.filter(shown);
    // Words that are written in the midst of noted ones, or in their place, have taken their look.
    const [left, right] = from < to ? [gone[0], gone.at(-1)] : [pieces[first - 1], this.nextShown(start)];
    const written: Piece = { length: insert.length, tags: left?.tags?.filter((tag) => right?.tags?.includes(tag)) };
    const former = from === to && this.refillsGap(first, from, insert) ? [pieces[start]] : gone;
    const distance = Math.max(insert.length, this.isNearStep(first, end, reach) ? this.restOfWord(from, to) : 0);
    const goesOn = [pieces[first - 1], this.nextShown(start)].some((piece) => piece?.born);
    if (gone.some((piece) => isOwn(piece) || piece.born) || (from === to && goesOn) || this.isNearStep(first, end, distance))
      Object.assign(written, this.inPlaceOf(former));
    let done = 0;
    const remains = replaced.flatMap((piece) => {
      if (!shown(piece)) return piece;
      const words = deleted.slice(done, (done += piece.length));
      // No step has known these words. In a busy clause their gaps would be without number.
      return piece.heard === this.time ? [] : this.gapFor(piece, words);
    });
    pieces.splice(start, replaced.length, ...remains.toSpliced(this.linesBefore(remains, from), 0, written));
    const next = start + remains.length + 1;
    this.tidy(Math.max(0, first - 1), next + this.hiddenFrom(next).length + 1);
  }

  private gapFor(piece: Piece, words: string): Piece {
    return { length: 0, gap: { hasLF: words.includes("\n"), first: words.charAt(0), last: words.slice(-1) }, ...this.inPlaceOf([piece]) };
  }

  private inPlaceOf(former: Piece[]): Pick<Piece, "heard" | "born" | "replaces"> {
    const born = former.reduce((oldest, piece) => Math.min(oldest, piece.added?.begun ?? piece.born ?? 0), this.time);
    return { heard: this.time, born, replaces: [...new Set(former.flatMap(stepsOf))] };
  }

  /**
   * Where others' new words go among the pieces of no length at a position. At a line's start they stay with that line, behind any
   * hidden ones. Elsewhere they go where others have deleted, or else first.
   */
  private placeAmongHidden(first: number, position: number): number {
    const here = this.hiddenFrom(first);
    const skipped = this.linesBefore(here, position);
    return (
      first +
      Math.max(
        skipped,
        here.findIndex(({ gap }, i) => gap && i >= skipped),
      )
    );
  }

  /** How many of some pieces at a position make up hidden lines before the one that starts there. */
  private linesBefore(pieces: Piece[], position: number): number {
    const count = pieces.findLastIndex(({ text }) => text?.endsWith("\n")) + 1;
    return count > 0 && this.text.lineAt(position).from === position ? count : 0;
  }

  /** Whether new words are typed where others have just deleted some, within a line that has words left. */
  private refillsGap(first: number, position: number, insert: string): boolean {
    const gaps = this.hiddenFrom(first).filter(({ gap }) => gap);
    const areFresh = gaps.length > 0 && gaps.every(({ gap, heard }) => !gap!.hasLF && heard === this.time);
    return areFresh && !insert.includes("\n") && this.text.lineAt(position).text !== "";
  }

  /** How far the words at a range's ends go on beyond it. */
  private restOfWord(from: number, to: number): number {
    const [before, after] = [this.text.slice(from - reach, from), this.text.slice(to, to + reach)];
    return Math.max(before.split(wordBreak).at(-1)!.length, after.split(wordBreak, 1)[0].length);
  }

  /** Whether a step has a piece within so many characters of those from `start` up to `end`, or among them. */
  private isNearStep(start: number, end: number, distance: number): boolean {
    const reaches = (index: number, direction: 1 | -1) => {
      let left = distance;
      for (const piece of walk(this.pieces, index, direction)) if (isOwn(piece) || (left -= shown(piece)) < 0) return isOwn(piece);
    };
    return !!(reaches(start - 1, -1) || reaches(end, 1)) || this.pieces.slice(start, end).some(isOwn);
  }

  private flip(step: Step): Travel {
    step.time = ++this.time;
    step.undone = !step.undone;
    const found: (Omit<Replacement, "hidden"> & { hides: Piece[] })[] = [];
    let at = 0;
    for (const piece of this.pieces) {
      const from = at;
      at += shown(piece);
      const belongsHidden = !!piece.added?.undone || (!!piece.removed && !piece.removed.undone);
      if (piece.gap || belongsHidden === !shown(piece)) continue;
      if (found.at(-1)?.to !== from) found.push({ from, to: from, insert: "", shown: [], hides: [] });
      const change = found.at(-1)!;
      change.to = at;
      if (belongsHidden) {
        change.hides.push(piece);
      } else {
        const { memory, offset } = piece.within!;
        change.insert += piece.text;
        change.shown.push({ memory, from: offset, to: offset + piece.length });
        piece.text = piece.within = undefined;
      }
    }
    const changes = found.map(({ hides, ...change }) => ({ ...change, hidden: this.hide(hides, change) }));
    const finish = () => {
      for (const action of step.undone ? step.actions.toReversed() : step.actions) action.flip(step.undone, this.placesOf(action));
    };
    return { step, way: step.undone ? "undo" : "redo", changes, finish };
  }

  private placesOf(action: Action): Noted<unknown>[] {
    const places: Noted<unknown>[] = [];
    let at = 0;
    for (const piece of this.pieces.filter(shown)) {
      const [tag, last] = [piece.tags?.find((tag) => tag.action === action), places.at(-1)];
      if (tag && last?.to === at && last.note === tag.note) last.to += piece.length;
      else if (tag) places.push({ from: at, to: at + piece.length, note: tag.note });
      at += piece.length;
    }
    return places;
  }

  private nextShown(index: number): Piece {
    return this.pieces[index + this.hiddenFrom(index).length];
  }

  /** The pieces of no length that begin at an index. */
  private hiddenFrom(index: number): Piece[] {
    let end = index;
    while (!shown(this.pieces[end])) end++;
    return this.pieces.slice(index, end);
  }

  /** Hides the pieces that make up a range. */
  private hide(pieces: readonly Piece[], { from, to }: Range): Memory {
    const [text, memory] = [this.text.slice(from, to), { order: this.memories++ }];
    let offset = 0;
    for (const piece of pieces) {
      piece.text = text.slice(offset, offset + piece.length);
      piece.within = { memory, offset };
      offset += piece.length;
    }
    return memory;
  }

  /** Starts a step. Those that were undone can no longer be redone, and the oldest can no longer be undone. */
  begin(): Step {
    const step: Step = { undone: false, actions: [], begun: ++this.time, time: this.time };
    this.keepOnly([...this.steps.filter((other) => !other.undone), step].slice(-mostSteps));
    return step;
  }

  private keepOnly(steps: Step[]): void {
    this.steps = steps;
    const kept = new Set<Step | undefined>(steps);
    const oldest = Math.min(...steps.map(({ time }) => time));
    this.pieces = this.pieces.filter(
      (piece) => shown(piece) || (piece.gap && piece.heard! >= oldest) || (kept.has(piece.removed) && !piece.added?.undone),
    );
    for (const piece of this.pieces) {
      if (!kept.has(piece.added)) piece.added = undefined;
      if (!kept.has(piece.removed)) piece.removed = undefined;
      piece.tags &&= piece.tags.filter((tag) => kept.has(tag.step));
      piece.replaces &&= piece.replaces.filter((step) => kept.has(step));
      if (piece.heard! < oldest) piece.heard = piece.born = undefined;
    }
  }

  /** Cuts the pieces at a position, and returns the first index that has so much before it. */
  private split(position: number): number {
    let index = 0;
    for (; position > 0; index++) {
      const piece = this.pieces[index];
      if (position < shown(piece)) {
        this.pieces.splice(index + 1, 0, { ...piece, length: piece.length - position });
        piece.length = position;
      }
      position -= shown(piece);
    }
    return index;
  }

  /** Drops empty pieces and joins like neighbours, between two indexes. */
  private tidy(start = 0, end = this.pieces.length): void {
    const tidied: Piece[] = [];
    for (const piece of this.pieces.slice(start, end)) {
      if (shown(piece) && !isOwn(piece) && !piece.heard) dropIdleGaps(tidied);
      const last = tidied.at(-1);
      const alike = last && areAlike(last, piece);
      if (alike && shown(last) && shown(piece)) last.length += piece.length;
      else if (alike && last.gap && piece.gap) last.gap = { ...piece.gap, first: last.gap.first, hasLF: last.gap.hasLF || piece.gap.hasLF };
      else if (piece.length > 0 || piece.gap) tidied.push(piece);
    }
    if (start === 0 && end >= this.pieces.length) this.pieces = tidied;
    else this.pieces.splice(start, end - start, ...tidied);
  }
}

/** Drops the gaps at the end of some pieces, unless they are near a step's characters or stand for any. */
function dropIdleGaps(pieces: Piece[]): void {
  const last = pieces.findLastIndex(({ gap, replaces }) => !gap || replaces?.length);
  if (!isOwn(pieces[last]) && !pieces[last]?.heard) pieces.length = last + 1;
}
