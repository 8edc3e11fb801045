// Undo that takes back only the person's own changes. Every character that a step inserted or deleted keeps its place
// in one list of pieces, whatever others do around it. So undoing a step hides and shows exactly those characters.

import type { Change } from "../sync/change";
import type { FlatText } from "./flat-text";

interface Step {
  undone: boolean;
}

interface Piece {
  length: number;
  added?: Step;
  removed?: Step;
  /** Present while the piece is hidden. */
  text?: string;
}

const mostSteps = 200;

const shown = (piece: Piece) => (piece.text === undefined ? piece.length : 0);

export class History {
  private pieces: Piece[];
  /** Oldest first. Those that are undone are at the end. */
  private steps: Step[] = [];

  /** The caller changes `text`, after it has told the history. */
  constructor(private text: FlatText) {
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
        piece.text = this.text.slice(at, (at += piece.length));
      }
      this.pieces.splice(start, 0, { length: insert.length, added: step });
    }
    this.tidy();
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

  /** The sorted changes that take back the last step. The caller makes them. */
  undo(): Change[] {
    return this.flip(this.steps.findLast((step) => !step.undone));
  }

  redo(): Change[] {
    return this.flip(this.steps.find((step) => step.undone));
  }

  private flip(step: Step | undefined): Change[] {
    if (!step) return [];
    step.undone = !step.undone;
    const changes: Change[] = [];
    let at = 0;
    for (const piece of this.pieces) {
      const from = at;
      at += shown(piece);
      const belongsHidden = !!piece.added?.undone || (!!piece.removed && !piece.removed.undone);
      if (belongsHidden === !shown(piece)) continue;
      if (changes.at(-1)?.to !== from) changes.push({ from, to: from, insert: "" });
      changes.at(-1)!.to = at;
      changes.at(-1)!.insert += piece.text ?? "";
      piece.text = belongsHidden ? this.text.slice(from, at) : undefined;
    }
    return changes;
  }

  /** Starts a step. Those that were undone can no longer be redone, and the oldest can no longer be undone. */
  private begin(): Step {
    const step = { undone: false };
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
