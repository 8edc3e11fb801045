import { applyAll, type Change, growth } from "./change";
import type { Rope } from "./rope";

/** A place where the person and someone else changed the same words, unknown to each other. Both changes are kept. */
export interface Overlap {
  from: number;
  to: number;
  was: string;
  mine: string;
  theirs: string;
}

/** Finds where two sorted lists of changes to `text` collide. The positions are in the text after `theirs`. */
export function findOverlaps(text: Rope, mine: readonly Change[], theirs: readonly Change[]): Overlap[] {
  const overlaps: Overlap[] = [];
  let first = 0;
  let shift = 0;
  for (const own of mine) {
    while (first < theirs.length && theirs[first].to <= own.from) shift += growth(theirs[first++]);
    let end = first;
    while (end < theirs.length && theirs[end].from < own.to) end++;
    if (end === first) continue;

    const rivals = theirs.slice(first, end);
    const from = Math.min(own.from, rivals[0].from);
    const was = text.slice(from, Math.max(own.to, rivals.at(-1)!.to));
    const rewritten = applyAll(was, rivals, from);
    overlaps.push({ from: from + shift, to: from + shift + rewritten.length, was, mine: applyAll(was, [own], from), theirs: rewritten });
  }
  return overlaps;
}
