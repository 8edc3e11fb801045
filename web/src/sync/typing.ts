// What keys do to the flat text. Nothing here knows of the browser.

import { type Change, splitsPair } from "./change";
import type { FlatText } from "./flat-text";
import type { Range, Side } from "./positions";

/** Longer than a person takes to stop a finger that is on its way down. */
export const reactionMs = 600;

export type Unit = "character" | "word";
export type Sliced = Pick<FlatText, "slice">;

const graphemes = new Intl.Segmenter();
const words = new Intl.Segmenter(undefined, { granularity: "word" });
/** No character or word that a key deletes is longer. */
export const reach = 200;

/** Some input methods replace only the half of an emoji that differs. The API knows no halves. */
export function wholePoints(text: FlatText, change: Change): Change {
  const inside = (position: number) => splitsPair(text.slice(position, position + 1), 0);
  const [from, to] = [change.from - Number(inside(change.from)), change.to + Number(inside(change.to))];
  return { from, to, insert: (text.slice(from, change.from) + change.insert + text.slice(change.to, to)).toWellFormed() };
}

/**
 * The least change that turns a paragraph's text into another, where the browser has written at `written`. Equal letters
 * could put it in several places, so it is kept off the text on either side, which may be someone else's.
 */
export function changeAt(was: string, now: string, written: Range): Change {
  let [head, tail] = [0, 0];
  const hasRoom = () => head + tail < Math.min(was.length, now.length);
  const trim = (mostHead: number, mostTail: number) => {
    while (head < mostHead && hasRoom() && was[head] === now[head]) head++;
    while (tail < mostTail && hasRoom() && was.at(-1 - tail) === now.at(-1 - tail)) tail++;
  };
  trim(written.from, was.length - written.to);
  trim(Infinity, Infinity);
  return { from: head, to: was.length - tail, insert: now.slice(head, now.length - tail) };
}

/** The kind of line end that the line at a position has or, on the last line, that the one before has. */
export function lineEndAt(text: FlatText, position: number): string {
  const line = text.lineAt(position);
  const feed = line.to < text.length ? line.to : line.from - 1;
  return text.slice(feed - 1, feed) === "\r" ? "\r\n" : "\n";
}

/** What Backspace (-1) or Delete (1) takes at a cursor. A CR LF is one character. */
export function deletedRange(text: Sliced, cursor: number, side: Side, unit: Unit): Range {
  const near = side < 0 ? text.slice(cursor - reach, cursor) : text.slice(cursor, cursor + reach);
  const segments = [...(unit === "word" ? words : graphemes).segment(near)].map(({ segment }) => segment);
  const [first = "", second = ""] = side < 0 ? segments.reverse() : segments;
  let taken = first;
  if (unit === "word" && /^ +$/.test(first) && !second.includes("\n")) taken += second;
  // Backspace takes an accent or a vowel sign off its letter, but an emoji whole.
  if (unit === "character" && side < 0 && /^\p{L}/u.test(first)) taken = [...first].at(-1)!;
  return side < 0 ? { from: cursor - taken.length, to: cursor } : { from: cursor, to: cursor + taken.length };
}
