// Moves positions through changes, each of which applies to the result of the one before.

import { type Change, growth } from "./change";

export interface Range {
  from: number;
  to: number;
}

export const touches = (a: Range, b: Range) => a.from <= b.to && b.from <= a.to;

export const overlaps = (a: Range, b: Range) => a.from < b.to && b.from < a.to;

/** Whether a position goes before or after text that is inserted just there. */
export type Side = -1 | 1;

/** A position at either end of replaced text stays at that end. */
export function movePosition(position: number, changes: readonly Change[], side: Side): number {
  for (const change of changes) {
    const { from, to } = change;
    if (position > to || (position === to && from < to)) position += growth(change);
    else if (position > from || (position === from && from === to)) position = side < 0 ? from : from + change.insert.length;
  }
  return position;
}

/** Moves many sorted positions in place. Each change shifts nearly all that follow it alike, which is much quicker. */
export function moveSorted(positions: Int32Array, changes: readonly Change[], side: Side): void {
  for (const change of changes) {
    const shift = growth(change);
    let i = lastIndex(positions, (position) => position < change.from) + 1;
    for (; i < positions.length && positions[i] <= change.to; i++) positions[i] = movePosition(positions[i], [change], side);
    for (; i < positions.length; i++) positions[i] += shift;
  }
}

/** The range takes in only what is inserted strictly inside it. If all of it is replaced, it ends up empty. */
export function moveRange({ from, to }: Range, changes: readonly Change[]): Range {
  for (const change of changes) {
    if (change.from > to) continue;
    to = to > change.to ? to + growth(change) : Math.min(to, change.from);
    if (from >= change.from) from = Math.max(from, change.to) + growth(change);
    to = Math.max(from, to);
  }
  return { from, to };
}

/** A selection never grows to take in what replaces its words. If they all go it ends before that, since its author may be typing on behind. */
export function moveSelected(selected: Range, changes: readonly Change[]): Range {
  const [moved, start] = [moveRange(selected, changes), movePosition(selected.from, changes, -1)];
  return moved.from < moved.to ? moved : { from: start, to: start };
}

/** The range takes in what is inserted at its ends too, and all that replaces any of it. */
export function takingIn({ from, to }: Range, change: Change): Range {
  if (change.from > to) return { from, to };
  if (change.to < from) return { from: from + growth(change), to: to + growth(change) };
  return { from: Math.min(from, change.from), to: Math.max(to, change.to) + growth(change) };
}

/** Sorts ranges, and joins those that overlap or touch. */
export function joinRanges(ranges: readonly Range[]): Range[] {
  const joined: Range[] = [];
  for (const range of ranges.toSorted((a, b) => a.from - b.from)) {
    const last = joined.at(-1);
    if (last && range.from <= last.to) last.to = Math.max(last.to, range.to);
    else joined.push({ from: range.from, to: range.to });
  }
  return joined;
}

/** The index of the last item that passes a test which the first items pass and the rest fail, or -1. */
export function lastIndex<T>(items: ArrayLike<T>, passes: (item: T) => boolean): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (passes(items[middle])) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}
