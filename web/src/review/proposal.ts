// What a key does to a suggestion that is being typed. The text itself never changes: the suggestion is
// a range that is struck through, and some words that are shown after it.

import type { Change } from "../sync/change";
import { FlatText } from "../view/flat-text";
import type { Range } from "../view/positions";
import { deletedRange } from "../view/typing";

export const touches = (a: Range, b: Range) => a.from <= b.to && b.from <= a.to;

/** Whether someone else's change alters the words of a suggestion, or puts any among them. */
export function disturbs(change: Change, suggested: Range): boolean {
  return suggested.from === suggested.to ? touches(change, suggested) : change.from < suggested.to && suggested.from < change.to;
}

/** Takes in a change that the person meant for the text, and that touches the suggestion. */
export function extend(suggested: Change, typed: Change): Change {
  const coversNewWords = typed.from < suggested.to && suggested.to < typed.to;
  return {
    from: Math.min(suggested.from, typed.from),
    to: Math.max(suggested.to, typed.to),
    insert: (coversNewWords ? "" : suggested.insert) + typed.insert,
  };
}

/** What Backspace leaves of the new words. */
export function shorten(suggested: Change, unit: "character" | "word"): Change {
  const { insert } = suggested;
  return { ...suggested, insert: insert.slice(0, deletedRange(new FlatText(insert), insert.length, -1, unit).from) };
}

export const isEmpty = ({ from, to, insert }: Change) => from === to && insert === "";
