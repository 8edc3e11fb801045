// One person's keys at a place are several edits, and the cluster puts into a conflict only those that touch the other's.
// If one retypes only a part of the other's words, the rest would be missing from the wordings. So a page that knows of
// the conflict reaches out to them. See journal/bugs/0.4/part-of-the-words.md.

import type { Edit } from "../api/protocol";
import { rivalAt } from "./meeting";
import { type Cell, isGhost } from "./stretch";
import type { Trail } from "./trail";

type Rival = Omit<Edit, "id">;

const isOwn = (cell?: Cell) => cell?.is === "mine" || !!cell?.isStruck;

/** The rivals that are still needed to bring all of a place into its conflict. Its cells are marked, so that none is sent twice. */
export function rivalsForMargins(place: Cell[], trail: Trail): Rival[] {
  const cells = place.filter(({ is }) => is !== "edge");
  const base = trail.earliest(cells.flatMap(({ unread }) => unread?.base ?? []));
  if (base === undefined) return [];
  return [ownMargin(cells, base, trail), theirMargin(cells, base, trail)].flatMap((rival) => rival ?? []);
}

/** Repeats what the person had deleted before the other began. From its quotation the cluster restores that, or says `cut`. */
function ownMargin(cells: Cell[], theirBase: string, trail: Trail): Rival | undefined {
  const struck = cells.filter(({ isStruck, isGone, origin }) => isStruck && isGone && origin);
  const earlier = struck.filter(({ origin, isReached }) => !isReached && trail.offsetAt(theirBase, origin!) === undefined);
  const base = trail.earliest([theirBase, ...earlier.map(({ origin }) => origin!.version)])!;
  for (const cell of struck) cell.isReached = true;
  if (base === theirBase) return undefined;
  const offsets = struck.flatMap(({ origin }) => trail.offsetAt(base, origin!) ?? []);
  return rivalAt(
    base,
    offsets.map((from) => ({ from, to: from + 1 })),
    true,
  );
}

/** Touches each of the other's changes that the person's keys have not. Until the person writes, more Backspaces may yet do so. */
function theirMargin(cells: Cell[], base: string, trail: Trail): Rival | undefined {
  if (!cells.some(({ is }) => is === "mine")) return undefined;
  const isTouched = (cell: Cell, i: number) => cell.isReached || [cells[i - 1], cell, cells[i + 1]].some(isOwn);
  const touched = new Set(cells.filter(isTouched).map(({ unread }) => unread?.order));
  const firstDeletion = Math.min(...cells.filter(isGhost).map(({ unread }) => unread!.order));
  // Words that follow a deletion are of its side in any case.
  const isApart = (cell?: Cell) =>
    !!cell?.unread && !touched.has(cell.unread.order) && (isGhost(cell) || cell.unread.order < firstDeletion);
  const offsets: number[] = [];
  for (let i = 0; i <= cells.length; i++) {
    const [left, right] = [cells[i - 1], cells[i]];
    const ghost = isApart(right) || (isApart(left) && !isGhost(left)) ? [right, left].find((cell) => cell && isGhost(cell)) : undefined;
    const offset = ghost?.origin && trail.offsetAt(base, ghost.origin);
    if (offset === undefined) continue;
    offsets.push(offset + Number(ghost === left));
    for (const cell of [left, right].filter((one) => one?.unread)) touched.add(Object.assign(cell, { isReached: true }).unread!.order);
  }
  return rivalAt(
    base,
    offsets.map((at) => ({ from: at, to: at })),
    true,
  );
}
