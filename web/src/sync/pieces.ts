import { isSame, type Statement } from "./statement";

/** How far a change of the person's has got: in the one edit that is on its way, or waiting behind it. */
export type Stage = "sent" | "typed";

/** The statements about some characters, in order, by their stage. */
export type Said = Partial<Record<Stage, readonly Statement[]>>;

/**
 * A run of characters with one history. A piece without `added` is the cluster's: in order, such
 * pieces make up the shared text. The pieces without `removed` make up what the person sees.
 */
export interface Piece extends Said {
  length: number;
  added?: Stage;
  removed?: Stage;
  /** Present with `added`. */
  text?: string;
  /** The number of the latest rival that tells the cluster of this change: see meeting.ts. */
  rival?: number;
  /** Its offset in that rival's base, if the rival can carry words there. */
  seenAt?: number;
  isStandIn?: boolean;
}

export type Measure = (piece: Piece) => number;

export const shared: Measure = (piece) => (piece.added ? 0 : piece.length);
export const visible: Measure = (piece) => (piece.removed ? 0 : piece.length);
export const sent: Measure = (piece) => (piece.added === "sent" ? piece.length : 0);

export const isPlain = (piece: Piece) => !piece.added && !piece.removed;

export const isUntouched = (piece: Piece) => isPlain(piece) && !piece.sent && !piece.typed;

const areSame = (a: readonly Statement[] = [], b: readonly Statement[] = []) =>
  a.length === b.length && a.every((statement, i) => isSame(statement, b[i]));

/** Cuts the pieces at a position, and returns the first index that has so much before it. */
export function split(pieces: Piece[], measure: Measure, position: number): number {
  let i = 0;
  for (; position > 0; i++) {
    if (position < measure(pieces[i])) pieces.splice(i, 1, ...cut(pieces[i], position));
    position -= measure(pieces[i]);
  }
  return i;
}

/** Cuts the pieces at many sorted positions, in one pass. */
export function splitAll(pieces: readonly Piece[], measure: Measure, positions: readonly number[]): Piece[] {
  const result: Piece[] = [];
  let [at, next] = [0, 0];
  for (let rest of pieces) {
    for (const end = at + measure(rest); positions[next] < end; next++) {
      if (positions[next] <= at) continue;
      const [head, tail] = cut(rest, positions[next] - at);
      result.push(head);
      [rest, at] = [tail, positions[next]];
    }
    result.push(rest);
    at += measure(rest);
  }
  return result;
}

function cut(piece: Piece, position: number): [Piece, Piece] {
  const { length, text } = piece;
  return [
    { ...piece, length: position, text: text?.slice(0, position) },
    { ...piece, length: length - position, text: text?.slice(position) },
  ];
}

/** The measure of the pieces before an index. */
export function sum(pieces: readonly Piece[], measure: Measure, end = pieces.length): number {
  let total = 0;
  for (let i = 0; i < end; i++) total += measure(pieces[i]);
  return total;
}

/** Joins like neighbours, and drops what has no length or was deleted before anyone else saw it. */
export function tidy(pieces: readonly Piece[]): Piece[] {
  const result: Piece[] = [];
  for (const piece of pieces) {
    if (piece.length === 0 || (piece.added === "typed" && piece.removed)) continue;
    const last = result.at(-1);
    const isAlike =
      last &&
      last.added === piece.added &&
      last.removed === piece.removed &&
      last.rival === piece.rival &&
      last.seenAt === piece.seenAt &&
      last.isStandIn === piece.isStandIn;
    if (isAlike && areSame(last.sent, piece.sent) && areSame(last.typed, piece.typed)) {
      last.length += piece.length;
      if (last.added) last.text += piece.text!;
    } else {
      result.push({ ...piece });
    }
  }
  return result;
}
