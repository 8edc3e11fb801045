// Unsaved changes are written down at every keystroke, so they cannot take 3 MB of text with them.
// Each takes the words around it instead: enough to find its place if its version has been forgotten.

import { snap, splitsPair } from "./change";
import { Layer } from "./layer";
import { isPlain, type Piece, shared, sum, tidy } from "./pieces";

/** A stretch of the shared text from `at`, with the person's changes to it. */
export interface Excerpt {
  at: number;
  text: string;
  pieces: Piece[];
}

const context = 240;

export function takeExcerpts(layer: Layer): Excerpt[] {
  const excerpts: Excerpt[] = [];
  const boundary = (position: number) => (splitsPair(layer.text.slice(position, position + 1), 0) ? position - 1 : position);
  let open: Excerpt | undefined;
  let lead = 0;
  for (const [piece, at] of layer.placed()) {
    const end = at + piece.length;
    if (!isPlain(piece)) {
      if (!open) excerpts.push((open = { at: at - lead, text: "", pieces: [{ length: lead }] }));
      open.pieces.push({ ...piece });
    } else if (open && piece.length <= 2 * context + 2) {
      open.pieces.push({ ...piece });
    } else {
      open?.pieces.push({ length: boundary(at + context) - at });
      open = undefined;
      lead = end - boundary(Math.max(at, end - context));
    }
  }
  for (const excerpt of excerpts) excerpt.text = layer.text.slice(excerpt.at, excerpt.at + sum(excerpt.pieces, shared));
  return excerpts;
}

/**
 * Rebuilds the layer that the excerpts came from. If `text` is not `exact`ly the one that they were
 * taken from, each replaces the stretch most like it, which gives a stand-in for the old text to merge from.
 */
export function graft(excerpts: readonly Excerpt[], text: string, exact: boolean): Layer {
  const pieces: Piece[][] = [];
  let result = "";
  let done = 0;
  for (const excerpt of excerpts) {
    const [from, to] = exact ? [excerpt.at, excerpt.at + excerpt.text.length] : locate(excerpt, text, done);
    pieces.push([{ length: from - done }], excerpt.pieces);
    result += text.slice(done, from) + excerpt.text;
    done = to;
  }
  return new Layer(result + text.slice(done), tidy([...pieces.flat(), { length: text.length - done }]));
}

/** Samples of the excerpt vote for where it starts, at or after `after`. */
function locate(excerpt: Excerpt, text: string, after: number): [number, number] {
  const { length } = excerpt.text;
  const size = Math.min(16, Math.ceil(length / 8));
  const samples: number[][] = [];
  for (let i = 0; size > 0 && i + size <= length; i += Math.max(size, length >> 5)) {
    samples.push(
      nearest(
        occurrences(text, excerpt.text.slice(i, i + size), after).map((at) => at - i),
        excerpt.at,
        40,
      ),
    );
  }
  const near = (start: number) => samples.flatMap((starts) => nearest(starts, start, 1)).filter((s) => Math.abs(s - start) <= context);
  const candidates = [...new Set(samples.flat())].map((start) => ({ start, votes: near(start).length }));

  // Contracts repeat themselves, and an untouched copy of a clause outvotes the one that has been edited.
  // So any fair likeness qualifies, and the nearest to the old place wins.
  const best = Math.max(0, ...candidates.map((c) => c.votes));
  const [start] = nearest(
    candidates.filter((c) => c.votes > best / 2).map((c) => c.start),
    excerpt.at,
    1,
  );
  const clamp = (position: number, low: number) => snap(text, Math.min(Math.max(position, low), text.length));
  if (start === undefined) {
    const lineStart = clamp(text.lastIndexOf("\n", excerpt.at) + 1, after);
    return [lineStart, lineStart];
  }
  const agreeing = near(start);
  const from = clamp(agreeing[0], after);
  return [from, clamp(agreeing.at(-1)! + length, from)];
}

function occurrences(text: string, sample: string, after: number): number[] {
  const found: number[] = [];
  for (let at = text.indexOf(sample, after); at >= 0; at = text.indexOf(sample, at + sample.length)) found.push(at);
  return found;
}

function nearest(positions: number[], to: number, count: number): number[] {
  return positions.toSorted((a, b) => Math.abs(a - to) - Math.abs(b - to)).slice(0, count);
}
