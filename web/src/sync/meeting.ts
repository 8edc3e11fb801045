// Typing that waits to be sent is carried over others' edits, and so goes out on a version that its author had not seen.
// Where such an edit touches it, a rival goes ahead of it: an edit of the same place, on the version before. The cluster
// then lists the conflict by its own rule. See journal/bugs/in-0.3/page-8.md.

import type { Edit, Patch } from "../client/protocol";
import { joinRanges, lastIndex, type Range, touches } from "../view/positions";
import { type Change, countPoints } from "./change";
import type { Layer } from "./layer";
import { isPlain, type Piece, shared } from "./pieces";

/** What a rival inserts where the person deletes nothing, since a patch that does nothing meets nothing. Their next edit deletes it. */
const standIn = " ";

interface Placed extends Range {
  piece: Piece;
}

const isTyped = ({ piece }: Placed) => piece.added === "typed" || (piece.removed === "typed" && !piece.isStandIn);
const isSent = ({ piece }: Placed) => (piece.added ?? piece.removed) === "sent";

/** It is exact, so that what becomes of the paragraphs is left for the next edit to say. */
export function rivalOf(base: string, patches: Patch[], retypes: boolean): Omit<Edit, "id"> | undefined {
  const exact = patches.map((patch) => (patch.insert ? patch : { ...patch, slice: { text: "" } }));
  return patches.length > 0 ? { base, patches: exact, operations: [], exact: true, retypes } : undefined;
}

/** The places where one event, or one catch-up, meets the typed changes. */
export class Meeting {
  /** Someone has touched the edit on its way. */
  hasMetSent = false;

  /** In code points of the text at `base`. */
  private places: Range[] = [];
  private retypes = false;
  /** The patches of each edit since `base`. */
  private since: Patch[][] = [];

  constructor(
    private layer: Layer,
    private base: string,
    /** The number that its rival will have. */
    private number: number,
  ) {}

  get rival(): Omit<Edit, "id"> | undefined {
    const patches = joinRanges(this.places).map(({ from, to }) =>
      from < to ? { at: from, delete: to - from } : { at: from, insert: standIn },
    );
    return rivalOf(this.base, patches, this.retypes);
  }

  /**
   * Looks at someone else's sorted changes, before the layer has them. If they are `rivalsOfSent`, their author had not seen
   * the edit on its way, which then makes the conflict wherever they touch it. Nor had they seen any rival after `lastSeen`.
   */
  meet(changes: readonly Change[], rivalsOfSent: boolean, lastSeen: number): void {
    const isTold = ({ piece }: Placed) => (piece.rival ?? 0) > lastSeen;
    for (const run of changes.length > 0 ? runsOf(this.layer) : []) {
      const [{ from }, { to }] = [run[0], run.at(-1)!];
      const [first, last] = [lastIndex(changes, (change) => change.to < from) + 1, lastIndex(changes, (change) => change.from <= to)];
      for (const change of changes.slice(first, last + 1)) {
        const touched = run.filter((placed) => touches(placed, change));
        if (rivalsOfSent && touched.some(isSent)) this.hasMetSent = true;
        else if (touched.some(isTyped) && !touched.some(isTold))
          this.add(
            change,
            run.filter((placed) => isTyped(placed) && !isTold(placed)),
          );
      }
    }
  }

  /** Takes in each edit's patches, the person's own too. */
  pass(patches: Patch[]): void {
    this.since.push(patches);
  }

  private add(other: Change, typed: Placed[]): void {
    const { text } = this.layer;
    this.retypes ||= typed.some(({ piece }) => piece.added);
    for (const { piece } of typed) piece.rival = this.number;
    const all = joinRanges(typed);
    const deleted = all.filter(({ from, to }) => from < to);
    let places = deleted.some((range) => touches(range, other)) ? deleted : all;
    places = places.map(({ from, to }) => ({ from: text.toPoints(from), to: text.toPoints(to) }));
    for (const patches of this.since.toReversed()) places = places.flatMap((place) => before(place, patches));
    this.places.push(...places);
  }
}

/** The person's changes: each is some neighbouring pieces that are added or removed. */
function runsOf(layer: Layer): Placed[][] {
  const runs: Placed[][] = [];
  for (const [piece, from] of layer.placed()) {
    if (isPlain(piece)) continue;
    if (runs.at(-1)?.at(-1)!.to !== from) runs.push([]);
    runs.at(-1)!.push({ piece, from, to: from + shared(piece) });
  }
  return runs;
}

/** Where the characters of a range were before some sorted patches. For those that a patch of the person's inserted, it gives what that replaced. */
function before({ from, to }: Range, patches: Patch[]): Range[] {
  const ranges: Range[] = [];
  let growth = 0;
  for (const { at, delete: count = 0, insert = "" } of patches) {
    const [start, end] = [at + growth, at + growth + countPoints(insert)];
    if (to <= start) break;
    if (from < end || to === end) ranges.push({ from: Math.min(from, start) - growth, to: from < to && start < end ? at + count : at });
    if (to <= end) return ranges;
    from = Math.max(from, end);
    growth += end - start - count;
  }
  return [...ranges, { from: from - growth, to: to - growth }];
}
