// Unsaved changes are written down at every keystroke, so they cannot take 3 MB of text with them.
// Each takes the words around it instead: enough to remind the person where it belongs, if its version is forgotten.

import { splitsPair } from "./change";
import { Layer } from "./layer";
import { isUntouched, type Piece, shared, sum, tidy } from "./pieces";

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
    if (!isUntouched(piece)) {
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

/** Rebuilds the layer that the excerpts came from, on the very text that they were taken from. */
export function restoreLayer(excerpts: readonly Excerpt[], text: string): Layer {
  const pieces: Piece[][] = [];
  let done = 0;
  for (const excerpt of excerpts) {
    pieces.push([{ length: excerpt.at - done }], excerpt.pieces);
    done = excerpt.at + excerpt.text.length;
  }
  return new Layer(text, tidy([...pieces.flat(), { length: text.length - done }]));
}
