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

/** Whether two changes to one text are close enough to tell the person. */
export type Collision = (a: Change, b: Change) => boolean;

/**
 * Finds where two sorted lists of changes to `text` collide. The positions are in the text after `incoming`.
 * Those incoming changes that are not `byOthers` move the positions, but collide with nothing.
 */
export function findOverlaps(
  text: Rope,
  mine: readonly Change[],
  incoming: readonly Change[],
  collide: Collision,
  byOthers: (change: Change) => boolean = () => true,
): Overlap[] {
  const totalGrowth = (changes: Change[]) => changes.reduce((total, change) => total + growth(change), 0);
  return collisions(mine, incoming.filter(byOthers), collide).map(({ from, to, own, rivals }) => {
    const was = text.slice(from, to);
    return {
      from: from + totalGrowth(incoming.filter((change) => change.from < from)),
      to: to + totalGrowth(incoming.filter((change) => change.to <= to)),
      was,
      mine: applyAll(was, own, from),
      theirs: applyAll(was, rivals, from),
    };
  });
}

/** A stretch of text, with all the changes to it that collide with each other. */
interface Group {
  from: number;
  to: number;
  own: Change[];
  rivals: Change[];
}

function collisions(mine: readonly Change[], theirs: readonly Change[], collide: Collision): Group[] {
  const groups: Group[] = [];
  let first = 0;
  for (const own of mine) {
    while (first < theirs.length && theirs[first].to < own.from) first++;
    const rivals: Change[] = [];
    for (let i = first; i < theirs.length && theirs[i].from <= own.to; i++) {
      if (collide(own, theirs[i])) rivals.push(theirs[i]);
    }
    if (rivals.length === 0) continue;

    const to = Math.max(own.to, rivals.at(-1)!.to);
    const last = groups.at(-1);
    if (last?.rivals.at(-1) === rivals[0]) {
      last.to = to;
      last.own.push(own);
      last.rivals.push(...rivals.slice(1));
    } else {
      groups.push({ from: Math.min(own.from, rivals[0].from), to, own: [own], rivals });
    }
  }
  return groups;
}
