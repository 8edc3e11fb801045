// What a key does to a suggestion that is being typed. The text itself never changes: the suggestion is
// a range that is struck through, and some words that are shown after it.

import { type Change, snap } from "../sync/change";
import { FlatText } from "../sync/flat-text";
import { moveRange, type Range, takingIn, touches } from "../sync/positions";
import { deletedRange } from "../sync/typing";

/** Whether someone else's change alters the words of a suggestion, or puts any among them. */
export function disturbs(change: Change, suggested: Range): boolean {
  return suggested.from === suggested.to ? touches(change, suggested) : change.from < suggested.to && suggested.from < change.to;
}

/** Whether words are typed over all that the suggestion strikes through. */
const retypes = (typed: Change, { from, to }: Range) => typed.insert !== "" && from < to && typed.from <= from && to <= typed.to;

/** Whether words are typed before the suggestion's new ones. */
export function precedes(typed: Change, suggested: Change): boolean {
  const isBefore = typed.from <= suggested.from && typed.from < suggested.to && typed.to <= suggested.to;
  return typed.insert !== "" && suggested.insert !== "" && isBefore && !retypes(typed, suggested);
}

/** Takes in a change that the person meant for the text, and that touches the suggestion without preceding it. */
export function extend(suggested: Change, typed: Change): Change {
  const coversNewWords = (typed.from < suggested.to && suggested.to < typed.to) || retypes(typed, suggested);
  return {
    from: Math.min(suggested.from, typed.from),
    to: Math.max(suggested.to, typed.to),
    insert: (coversNewWords ? "" : suggested.insert) + typed.insert,
  };
}

/** A suggestion's changes, once the first has grown. It takes in those that it has come to overlap. */
export function withFirst(first: Change, others: Change[]): Change[] {
  const met = others.filter((other) => first.from < other.to && other.from < first.to);
  const [from, to] = [Math.min(first.from, ...met.map(({ from }) => from)), Math.max(first.to, ...met.map(({ to }) => to))];
  const behind = met.find((other) => other.to > first.to)?.insert ?? "";
  return [{ from, to, insert: first.insert + behind }, ...others.filter((other) => !met.includes(other))];
}

/** What Backspace leaves of the new words. */
export function shorten(suggested: Change, unit: "character" | "word"): Change {
  const { insert } = suggested;
  return { ...suggested, insert: insert.slice(0, deletedRange(new FlatText(insert), insert.length, -1, unit).from) };
}

/** If some changes have made `text` read as a suggestion would have it, this gives the position after its new words. */
export function acceptedAt(suggested: Change, changes: readonly Change[], text: FlatText): number | undefined {
  let place: Range = suggested;
  let touched = false;
  for (const change of changes) {
    touched ||= disturbs(change, place) || (change.insert !== "" && touches(change, place));
    place = takingIn(place, change);
  }
  const reads = touched && place.to - place.from === suggested.insert.length && text.slice(place.from, place.to) === suggested.insert;
  return reads ? place.to : undefined;
}

/** What is left of a suggestion once `changes` have applied a `shorter` one that it grew from, whose new words now `end` there. */
export function remainder(longer: Change, shorter: Change, end: number, changes: readonly Change[]): Change[] {
  const start = end - shorter.insert.length;
  const before = moveRange({ from: longer.from, to: shorter.from }, changes);
  const after = moveRange({ from: shorter.to, to: longer.to }, changes);
  let kept = 0;
  while (kept < shorter.insert.length && shorter.insert[kept] === longer.insert[kept]) kept++;
  kept = snap(longer.insert, kept);
  const last = { from: start + kept, to: after.from < after.to ? after.to : end, insert: longer.insert.slice(kept) };
  return before.from < before.to ? [{ ...before, insert: "" }, last] : [last];
}

export const isEmpty = ({ from, to, insert }: Change) => from === to && insert === "";

export const inOrder = (changes: readonly Change[]) => changes.toSorted((a, b) => a.from - b.from || a.to - b.to);

/** Whether a selection has a suggestion's new words, or any that it strikes through. */
export const covers = (range: Range, suggested: Range) =>
  range.from < suggested.to && (suggested.from < range.to || suggested.to === range.to);

/** The parts of a range that some sorted suggestions leave, each with the new words that follow it there. */
export function partsBetween(range: Range, suggested: readonly Change[]): Change[] {
  return [...suggested, undefined].map((next, i) => {
    const from = Math.min(suggested[i - 1]?.to ?? range.from, range.to);
    return { from, to: Math.max(from, next?.from ?? range.to), insert: next && next.to <= range.to ? next.insert : "" };
  });
}
