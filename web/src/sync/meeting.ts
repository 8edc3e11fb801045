// Typing that waits to be sent is carried over others' edits, and so goes out on a version that its author had not seen.
// Where such an edit touches it, a rival goes ahead of it: an edit of the same place, on the version before. The cluster
// then lists the conflict by its own rule. See journal/bugs/0.3.1/page-8.md.

import type { Edit, Patch } from "../api/protocol";
import { type Change, countPoints } from "./change";
import type { Layer } from "./layer";
import { isPlain, type Piece, shared, sum, visible } from "./pieces";
import { joinRanges, lastIndex, type Range, touches } from "./positions";
import { general } from "./statement";

/** A patch that does nothing meets nothing. So a rival inserts this where it can neither delete nor carry words. The next edit deletes it. */
const standIn = " ";

interface Placed extends Range {
  piece: Piece;
}

const isTyped = ({ piece }: Placed) => piece.added === "typed" || (piece.removed === "typed" && !piece.isStandIn);
const isRemoved = ({ piece }: Placed) => !piece.added;
const isSent = ({ piece }: Placed) => (piece.added ?? piece.removed) === "sent";

/** It is exact, so that what becomes of the paragraphs is left for the next edit to say. */
export function rivalOf(base: string, patches: Patch[], retypes: boolean): Omit<Edit, "id"> | undefined {
  const exact = patches.map((patch) => (patch.insert ? patch : { ...patch, slice: { text: "" } }));
  return patches.length > 0 ? { base, patches: exact, operations: [], exact: true, retypes } : undefined;
}

/** A rival that deletes some ranges of its base. At an empty one it only inserts. */
export function rivalAt(base: string, places: Range[], retypes: boolean): Omit<Edit, "id"> | undefined {
  const patches = joinRanges(places).map(({ from, to }) => (from < to ? { at: from, delete: to - from } : { at: from, insert: standIn }));
  return rivalOf(base, patches, retypes);
}

/** Whether a rival deletes all that an earlier one does, which is then needless. */
export function supersedes(rival: Omit<Edit, "id">, earlier: Edit): boolean {
  const isRepeated = ({ at, delete: count }: Patch) =>
    !!count && rival.patches.some((patch) => patch.at <= at && at + count <= patch.at + (patch.delete ?? 0));
  return rival.base === earlier.base && earlier.patches.every(isRepeated);
}

/** More might not fit in one request. */
const mostCarriedUnits = 100_000;

/**
 * Gives a rival the words that were typed at its places, which are then the layer's sent ones, so that the conflict is whole at once.
 * It gives nothing if they have to follow in the next edit, as new paragraphs do: those are stated about the present sheet.
 */
export function withWords(rival: Edit, number: number, layer: Layer): Edit | undefined {
  const added = layer.pieces.filter((piece) => piece.added && piece.rival === number);
  const canGo = ({ seenAt, text = "" }: Piece) => seenAt !== undefined && !text.includes("\n");
  if (added.length === 0 || !added.every(canGo) || sum(added, visible) > mostCarriedUnits) return undefined;
  const deletions = rival.patches.filter((patch) => patch.delete);
  const insertions: Patch[] = [];
  for (const { seenAt = 0, text = "" } of added) {
    const replaced = deletions[lastIndex(deletions, (patch) => patch.at <= seenAt)];
    const at = replaced && seenAt <= replaced.at + replaced.delete! ? replaced.at : seenAt;
    if (insertions.at(-1)?.at === at) insertions.at(-1)!.insert += text;
    else insertions.push({ at, insert: text });
  }
  for (const piece of added) piece.added = "sent";
  // They go as plain words, so the next edit has to state their looks.
  if (added.some((piece) => piece.typed)) layer.state([general({ is: "manner", manner: "stated" })]);
  return { ...rival, patches: [...insertions, ...deletions].sort((a, b) => a.at - b.at) };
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
    /** Whether the cluster takes all the writer's edits for one side: see `newTypist`. */
    private isTypist: boolean,
  ) {}

  get rival(): Omit<Edit, "id"> | undefined {
    return rivalAt(this.base, this.places, this.retypes);
  }

  /**
   * Looks at someone else's sorted changes, before the layer has them. If they are `rivalsOfSent`, their author had not seen
   * the edit on its way, which then makes the conflict wherever they touch it. Nor had they seen any rival after `lastSeen`.
   */
  meet(changes: readonly Change[], rivalsOfSent: boolean, lastSeen: number): void {
    const isTold = ({ piece }: Placed) => (piece.rival ?? 0) > lastSeen;
    const isUntold = (placed: Placed) => isTyped(placed) && !isTold(placed);
    for (const run of changes.length > 0 ? runsOf(this.layer) : []) {
      const [{ from }, { to }] = [run[0], run.at(-1)!];
      const [first, last] = [lastIndex(changes, (change) => change.to < from) + 1, lastIndex(changes, (change) => change.from <= to)];
      for (const change of changes.slice(first, last + 1)) {
        const touched = run.filter((placed) => touches(placed, change));
        const hasMetSent = rivalsOfSent && touched.some(isSent);
        this.hasMetSent ||= hasMetSent;
        const untold = run.filter(isUntold);
        // A second rival beside the edit on its way would be a side of its own, unless both are a typist's.
        const isNews = hasMetSent ? this.isTypist && untold.some(isRemoved) : touched.some(isTyped) && !touched.some(isTold);
        const words = run.filter((one) => isTyped(one) && !isRemoved(one));
        const areLoose = words.length > 0 && !words.some((one) => isTold(one) && one.piece.seenAt !== undefined);
        if (this.isTypist && areLoose && losesItsPlace(run, change)) this.add(change, run, run.filter(isTyped));
        else if (isNews) this.add(change, run, untold);
      }
    }
  }

  /** Takes in each edit's patches, the person's own too. */
  pass(patches: Patch[]): void {
    this.since.push(patches);
  }

  private add(other: Change, run: Placed[], typed: Placed[]): void {
    const { text } = this.layer;
    this.retypes ||= typed.some(({ piece }) => piece.added);
    for (const { piece } of typed) piece.rival = this.number;
    // The base lacks the edit on its way, so a typist's rival repeats what that deletes here.
    const told = run.filter((one) => typed.includes(one) || (this.isTypist && one.piece.removed === "sent" && !one.piece.added));
    const all = joinRanges(told);
    const deleted = all.filter(({ from, to }) => from < to);
    let places = deleted.some((range) => touches(range, other)) ? deleted : all;
    places = places.map(({ from, to }) => ({ from: text.toPoints(from), to: text.toPoints(to) }));
    for (const patches of this.since.toReversed()) places = places.flatMap((place) => before(place, patches));
    this.places.push(...places);
    // Beside words of the person's that the base lacks, the cluster might put these on the wrong side.
    const isAlone =
      run.every((one) => told.includes(one) || (this.isTypist && isRemoved(one))) &&
      all.every((range) => this.offsetInBase(range) !== undefined);
    for (const placed of typed) placed.piece.seenAt = isAlone ? this.offsetInBase(placed) : undefined;
  }

  /** Where a range of the shared text began, unless an edit since then has touched it. */
  private offsetInBase(range: Range): number | undefined {
    let place = { from: this.layer.text.toPoints(range.from), to: this.layer.text.toPoints(range.to) };
    for (const patches of this.since.toReversed()) {
      const [earlier] = before(place, patches);
      if (patches.some(({ at, delete: count = 0 }) => touches({ from: at, to: at + count }, earlier))) return undefined;
      place = earlier;
    }
    return place.from;
  }
}

/** Whether another's change deletes the character that some unsent words follow. On a later version they would go in front of it. */
function losesItsPlace(run: Placed[], change: Change): boolean {
  return change.from < run[0].from && run[0].from <= change.to && !run.some(({ piece }) => piece.added === "sent");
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
