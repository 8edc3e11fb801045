// Undo that takes back only the person's own changes. Every character that a step inserted or deleted keeps its place
// in one list of pieces, whatever others do around it. So undoing a step hides and shows exactly those characters.

import type { Change } from "../sync/change";
import type { FlatText } from "./flat-text";
import type { Range } from "./positions";

export interface Noted<Note> extends Range {
  note: Note;
}

/** What a step did besides changing characters, such as formatting. Its notes stay on the characters that they were put on. */
export interface Action<Note = unknown> {
  /** Sorted, and not overlapping. The last line counts as having an LF. */
  notes: Noted<Note>[];
  /** Is called once undo or redo has made its changes to the text, with where the notes are then. */
  flip(undone: boolean, places: Noted<Note>[]): void;
}

/** Stands for some characters that were hidden together. The layout keeps their slice under it. */
export interface Memory {
  /** Counts up in the order in which they were hidden. */
  readonly order: number;
}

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

interface Step {
  undone: boolean;
  actions: Action[];
}

interface Tag {
  step: Step;
  action: Action;
  note: unknown;
}

interface Piece {
  length: number;
  added?: Step;
  removed?: Step;
  /** Present while the piece is hidden. */
  text?: string;
  /** What it was hidden with, and how far it lay from the start of that. */
  within?: { memory: Memory; offset: number };
  tags?: readonly Tag[];
}

const mostSteps = 200;

const shown = (piece: Piece) => (piece.text === undefined ? piece.length : 0);

const sameTags = ({ tags: a = [] }: Piece, { tags: b = [] }: Piece) => a.length === b.length && a.every((tag, i) => tag === b[i]);

export class History {
  private pieces: Piece[];
  /** Oldest first. Those that are undone are at the end. */
  private steps: Step[] = [];
  private memories = 0;

  /** The caller changes `text`, after it has told the history. */
  constructor(private text: FlatText) {
    this.pieces = [{ length: text.length + 1 }];
  }

  /** Records sorted changes that the person is about to make, as a new step or as more of the last. */
  record(changes: readonly Change[], continues: boolean): Move {
    const last = this.steps.at(-1);
    const step = continues && last && !last.undone ? last : this.begin();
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

  /** Takes in others' changes, each to the result of the one before. What they deleted never comes back. */
  follow(changes: readonly Change[]): void {
    for (const { from, to, insert } of changes) {
      const start = this.split(from);
      const end = this.split(to);
      const replaced = this.pieces.slice(start, end);
      const hidden = replaced.filter((piece) => !shown(piece));
      // Words that are written in the midst of noted ones, or in their place, have taken their look.
      const [first, last] = from < to ? [replaced.find(shown), replaced.findLast(shown)] : [this.pieces[start - 1], this.nextShown(start)];
      const tags = first?.tags?.filter((tag) => last?.tags?.includes(tag));
      this.pieces.splice(start, end - start, { length: insert.length, tags }, ...hidden);
      this.tidy(Math.max(0, start - 1), start + 2);
    }
  }

  undo(): Travel | undefined {
    return this.flip(this.steps.findLast((step) => !step.undone));
  }

  redo(): Travel | undefined {
    return this.flip(this.steps.find((step) => step.undone));
  }

  private flip(step: Step | undefined): Travel | undefined {
    if (!step) return undefined;
    step.undone = !step.undone;
    const found: (Omit<Replacement, "hidden"> & { hides: Piece[] })[] = [];
    let at = 0;
    for (const piece of this.pieces) {
      const from = at;
      at += shown(piece);
      const belongsHidden = !!piece.added?.undone || (!!piece.removed && !piece.removed.undone);
      if (belongsHidden === !shown(piece)) continue;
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
    while (!shown(this.pieces[index])) index++;
    return this.pieces[index];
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
    const step: Step = { undone: false, actions: [] };
    this.steps = [...this.steps.filter((other) => !other.undone), step].slice(-mostSteps);
    const kept = new Set<Step | undefined>(this.steps);
    this.pieces = this.pieces.filter((piece) => shown(piece) || (kept.has(piece.removed) && !piece.added?.undone));
    for (const piece of this.pieces) {
      if (!kept.has(piece.added)) piece.added = undefined;
      if (!kept.has(piece.removed)) piece.removed = undefined;
      piece.tags &&= piece.tags.filter((tag) => kept.has(tag.step));
    }
    return step;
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
      const last = tidied.at(-1);
      const alike = last && last.added === piece.added && last.removed === piece.removed && sameTags(last, piece);
      if (alike && shown(last) && shown(piece)) last.length += piece.length;
      else if (piece.length > 0) tidied.push(piece);
    }
    if (start === 0 && end >= this.pieces.length) this.pieces = tidied;
    else this.pieces.splice(start, end - start, ...tidied);
  }
}
