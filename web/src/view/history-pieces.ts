// The list in which undo keeps every character that a step inserted or deleted, and what others have done right beside those.

import type { Range } from "../sync/positions";

export interface Noted<Note> extends Range {
  note: Note;
}

/** What a step did besides changing characters, such as formatting. Its notes stay on the characters that they were put on. */
export interface Action<Note = unknown> {
  /** Sorted, and not overlapping. The last line counts as having an LF. */
  notes: Noted<Note>[];
  /** Is called once undo or redo has made its changes to the text, with where the notes are then. */
  flip(undone: boolean, places: Noted<Note>[]): void;
  /** Why it cannot be undone, or redone, just now. */
  obstacle?(undone: boolean): string | undefined;
}

/** Stands for some characters that were hidden together. The layout keeps their slice under it. */
export interface Memory {
  /** Counts up in the order in which they were hidden. */
  readonly order: number;
}

export interface Step {
  undone: boolean;
  actions: Action[];
  /** When it was begun, and when it was last done, undone or redone. Times count those events. */
  begun: number;
  time: number;
  /** The words that it cut. */
  cut?: string;
  /** The step whose cut words it pasted. The two are one move. */
  movesFrom?: Step;
}

export interface Tag {
  step: Step;
  action: Action;
  note: unknown;
}

export interface Piece {
  length: number;
  added?: Step;
  removed?: Step;
  /** Present while the piece is hidden. */
  text?: string;
  /** What it was hidden with, and how far it lay from the start of that. */
  within?: { memory: Memory; offset: number };
  tags?: readonly Tag[];
  /** When someone else wrote it, or deleted what it stands for, if that was near a step. */
  heard?: number;
  /** Since when there have been words in its place. Those that replace others are as old as those. */
  born?: number;
  /** The steps whose characters were in its place. */
  replaces?: readonly Step[];
  /** It has no length, and stands for characters that someone else has deleted. */
  gap?: { hasLF: boolean; first: string; last: string };
}

export const shown = (piece: Piece) => (piece.text === undefined ? piece.length : 0);

export const isOwn = (piece?: Piece) => !!(piece?.added ?? piece?.removed);

export const stepsOf = ({ added, removed, replaces = [] }: Piece): Step[] => [added ?? [], removed ?? [], replaces].flat();

/** The pieces from an index on, in a direction. */
export function* walk(pieces: readonly Piece[], index: number, direction: 1 | -1): Generator<Piece> {
  for (; pieces[index]; index += direction) yield pieces[index];
}
