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
  /** Is called before undo makes its changes to the text, and may give what to do once it has. */
  beforeUndo?(changes: readonly Change[], places: Noted<Note>[]): (() => void) | undefined;
  /** Is called once undo or redo has made them. `places` says where the notes are now, until the promise resolves. */
  flip?(undone: boolean, places: () => Noted<Note>[]): Promise<void>;
}

/** Gives a part of a text that has been brought back, at a position, the look that it had. `part` counts from the text's start. */
export type Restorer = (part: Range, position: number) => void;

/** Sorted changes for the caller to make, and what to call once it has. */
export interface Travel {
  changes: Change[];
  finish(): void;
}

interface Step {
  undone: boolean;
  actions: Action[];
  /** How many flips of its actions are under way. */
  busy: number;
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
  /** How it looked, and how far it lay from the start of all that was hidden with it. */
  look?: { restore: Restorer; offset: number };
  tags?: readonly Tag[];
}

const mostSteps = 200;

const shown = (piece: Piece) => (piece.text === undefined ? piece.length : 0);

const sameTags = ({ tags: a = [] }: Piece, { tags: b = [] }: Piece) => a.length === b.length && a.every((tag, i) => tag === b[i]);

export class History {
  private pieces: Piece[];
  /** Oldest first. Those that are undone are at the end. */
  private steps: Step[] = [];

  /** The caller changes `text`, after it has told the history. */
  constructor(
    private text: FlatText,
    private remember: (range: Range) => Restorer | undefined = () => undefined,
  ) {
    this.pieces = [{ length: text.length + 1 }];
  }

  /** Records sorted changes that the person is about to make, as a new step or as more of the last. */
  record(changes: readonly Change[], continues: boolean): void {
    const last = this.steps.at(-1);
    // A table comes back only in one piece, which it is not if the same step has changed a cell.
    const takesParagraphs = ({ from, to }: Change) => to - from > 1 && this.text.slice(from, to).includes("\n");
    const step = continues && !changes.some(takesParagraphs) && last && !last.undone ? last : this.begin();
    for (const { from, to, insert } of changes.toReversed()) {
      const start = this.split(from);
      const end = this.split(to);
      const removed = this.pieces.slice(start, end).filter(shown);
      for (const piece of removed) piece.removed = step;
      this.hide(removed, { from, to });
      this.pieces.splice(start, 0, { length: insert.length, added: step });
    }
    this.tidy();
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

  undo(): Travel {
    return this.flip(this.steps.findLast((step) => !step.undone));
  }

  redo(): Travel {
    return this.flip(this.steps.find((step) => step.undone));
  }

  private flip(step: Step | undefined): Travel {
    if (!step) return { changes: [], finish: () => {} };
    step.undone = !step.undone;
    const changes: (Change & { hides: Piece[] })[] = [];
    const shows: Piece[] = [];
    const restored: (Range & { restore: Restorer; position: number })[] = [];
    let [before, after] = [0, 0];
    for (const piece of this.pieces) {
      const from = before;
      before += shown(piece);
      const belongsHidden = !!piece.added?.undone || (!!piece.removed && !piece.removed.undone);
      if (belongsHidden !== !shown(piece)) {
        if (changes.at(-1)?.to !== from) changes.push({ from, to: from, insert: "", hides: [] });
        changes.at(-1)!.to = before;
        changes.at(-1)!.insert += piece.text ?? "";
        (belongsHidden ? changes.at(-1)!.hides : shows).push(piece);
        if (piece.look) {
          const [{ restore, offset }, last] = [piece.look, restored.at(-1)];
          const continues = last?.restore === restore && last.to === offset && last.position + last.to - last.from === after;
          if (continues) last.to += piece.length;
          else restored.push({ restore, from: offset, to: offset + piece.length, position: after });
        }
      }
      if (!belongsHidden) after += piece.length;
    }
    const actions = step.undone ? step.actions.toReversed() : step.actions;
    const sequels = step.undone ? actions.map((action) => action.beforeUndo?.(changes, this.placesOf(action))) : [];
    for (const change of changes) this.hide(change.hides, change);
    for (const piece of shows) piece.text = piece.look = undefined;
    const finish = () => {
      for (const { restore, from, to, position } of restored) restore({ from, to }, position);
      for (const sequel of sequels) sequel?.();
      for (const action of actions.filter(({ flip }) => flip)) {
        step.busy++;
        void action.flip!(step.undone, () => this.placesOf(action)).finally(() => step.busy--);
      }
    };
    return { changes: changes.map(({ from, to, insert }) => ({ from, to, insert })), finish };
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

  /** Hides the pieces that make up a range. Its look is remembered as a whole, since a table may span several. */
  private hide(pieces: readonly Piece[], { from, to }: Range): void {
    if (from === to) return;
    const [text, restore] = [this.text.slice(from, to), this.remember({ from, to })];
    let offset = 0;
    for (const piece of pieces) {
      piece.text = text.slice(offset, offset + piece.length);
      piece.look = restore && { restore, offset };
      offset += piece.length;
    }
  }

  /** Starts a step. Those that were undone can no longer be redone, and the oldest can no longer be undone. */
  begin(): Step {
    const step: Step = { undone: false, actions: [], busy: 0 };
    this.steps = [...this.steps.filter((other) => !other.undone), step].slice(-mostSteps);
    const kept = new Set<Step | undefined>(this.steps);
    this.pieces = this.pieces.filter((piece) => shown(piece) || (kept.has(piece.removed) && !piece.added?.undone));
    for (const piece of this.pieces) {
      if (!kept.has(piece.added)) piece.added = undefined;
      if (!kept.has(piece.removed)) piece.removed = undefined;
      piece.tags &&= piece.tags.filter((tag) => kept.has(tag.step) || tag.step.busy > 0);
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
