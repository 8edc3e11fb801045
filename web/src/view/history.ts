// Undo that takes back only the person's own changes. Every character that a step inserted or deleted keeps its place
// in one list of pieces, whatever others do around it. So undoing a step hides and shows exactly those characters.

import type { Change } from "../sync/change";
import type { FlatText } from "./flat-text";
import type { Range } from "./positions";

/** A step that changes no characters, such as formatting. */
export interface Action {
  undo(): void;
  redo(): void;
}

/** Gives a text that has been brought back, at a position, the look that it had. */
export type Restorer = (position: number) => void;

/** Sorted changes for the caller to make, and what to call once it has. */
export interface Travel {
  changes: Change[];
  finish(): void;
}

interface Step {
  undone: boolean;
  action?: Action;
}

interface Piece {
  length: number;
  added?: Step;
  removed?: Step;
  /** Present while the piece is hidden. */
  text?: string;
  restore?: Restorer;
}

const mostSteps = 200;

const shown = (piece: Piece) => (piece.text === undefined ? piece.length : 0);

export class History {
  private pieces: Piece[];
  /** Oldest first. Those that are undone are at the end. */
  private steps: Step[] = [];

  /** The caller changes `text`, after it has told the history. */
  constructor(
    private text: FlatText,
    private remember: (range: Range) => Restorer | undefined = () => undefined,
  ) {
    this.pieces = [{ length: text.length }];
  }

  /** Records sorted changes that the person is about to make, as a new step or as more of the last. */
  record(changes: readonly Change[], continues: boolean): void {
    const last = this.steps.at(-1);
    const step = continues && last && !last.undone ? last : this.begin();
    for (const { from, to, insert } of changes.toReversed()) {
      const start = this.split(from);
      const end = this.split(to);
      let at = from;
      for (const piece of this.pieces.slice(start, end).filter(shown)) {
        piece.removed = step;
        this.hide(piece, at);
        at += piece.length;
      }
      this.pieces.splice(start, 0, { length: insert.length, added: step });
    }
    this.tidy();
  }

  recordAction(action: Action): void {
    this.begin().action = action;
  }

  /** Takes in others' changes, each to the result of the one before. What they deleted never comes back. */
  follow(changes: readonly Change[]): void {
    for (const { from, to, insert } of changes) {
      const start = this.split(from);
      const end = this.split(to);
      const hidden = this.pieces.slice(start, end).filter((piece) => !shown(piece));
      this.pieces.splice(start, end - start, { length: insert.length }, ...hidden);
      this.tidy(Math.max(0, start - 1), start + 2);
    }
  }

  undo(): Travel {
    return this.flip(this.steps.findLast((step) => !step.undone));
  }

  redo(): Travel {
    return this.flip(this.steps.find((step) => step.undone));
  }

  private flip(step: Step | undefined): Travel {
    if (step) step.undone = !step.undone;
    const changes: Change[] = [];
    const restored: [Restorer, number][] = [];
    let [before, after] = [0, 0];
    for (const piece of this.pieces) {
      const from = before;
      before += shown(piece);
      const belongsHidden = !!piece.added?.undone || (!!piece.removed && !piece.removed.undone);
      if (belongsHidden !== !shown(piece)) {
        if (changes.at(-1)?.to !== from) changes.push({ from, to: from, insert: "" });
        changes.at(-1)!.to = before;
        changes.at(-1)!.insert += piece.text ?? "";
        if (piece.restore) restored.push([piece.restore, after]);
        if (belongsHidden) this.hide(piece, from);
        else piece.text = piece.restore = undefined;
      }
      after += shown(piece);
    }
    const finish = () => {
      for (const [restore, position] of restored) restore(position);
      step?.action?.[step.undone ? "undo" : "redo"]();
    };
    return { changes, finish };
  }

  private hide(piece: Piece, from: number): void {
    piece.text = this.text.slice(from, from + piece.length);
    piece.restore = this.remember({ from, to: from + piece.length });
  }

  /** Starts a step. Those that were undone can no longer be redone, and the oldest can no longer be undone. */
  private begin(): Step {
    const step: Step = { undone: false };
    this.steps = [...this.steps.filter((other) => !other.undone), step].slice(-mostSteps);
    const kept = new Set<Step | undefined>(this.steps);
    this.pieces = this.pieces.filter((piece) => shown(piece) || (kept.has(piece.removed) && !piece.added?.undone));
    for (const piece of this.pieces) {
      if (!kept.has(piece.added)) piece.added = undefined;
      if (!kept.has(piece.removed)) piece.removed = undefined;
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
      const alike = last && last.added === piece.added && last.removed === piece.removed;
      if (alike && shown(last) && shown(piece)) last.length += piece.length;
      else if (piece.length > 0) tidied.push(piece);
    }
    if (start === 0 && end >= this.pieces.length) this.pieces = tidied;
    else this.pieces.splice(start, end - start, ...tidied);
  }
}
