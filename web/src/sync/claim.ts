// Between a run of keys, which knows the view, and the cluster, which knows offsets at versions.

import type { Edit } from "../api/protocol";
import { type Change, splitsPair } from "./change";
import type { Layer } from "./layer";
import { rivalAt } from "./meeting";
import { type Measure, visible } from "./pieces";
import { type Range } from "./positions";
import type { Claim, Key } from "./run";
import type { Taken } from "./stretch";
import type { Origin, Trail } from "./trail";

/** The units that the view shows of a range, which counts in the view or in the shared text. The layer is `at` that point of the stream. */
export function takenFrom(layer: Layer, range: Range, measure: Measure, at: Omit<Origin, "offset">): Taken[] {
  const taken: Taken[] = [];
  let start = 0;
  for (const [piece, place] of layer.placed()) {
    const [from, to] = [Math.max(range.from - start, 0), Math.min(range.to - start, measure(piece))];
    start += measure(piece);
    if (piece.removed || from >= to) continue;
    const text = piece.text?.slice(from, to) ?? layer.text.slice(place + from, place + to);
    let offset = layer.text.toPoints(place + from) - 1;
    for (let i = 0; i < text.length; i++) {
      if (!splitsPair(text, i)) offset++;
      taken.push({ text: text[i], origin: piece.added ? undefined : { ...at, offset } });
    }
  }
  return taken;
}

/** Describes the person's sorted changes, before the layer has them. */
export function keyOf(changes: readonly Change[], layer: Layer, version: string): Key {
  const takenOf = (range: Range) => takenFrom(layer, range, visible, { version, edits: 0 });
  const [{ from }] = changes;
  // Two units hold a whole code point.
  return { changes, taken: changes.flatMap(takenOf), neighbour: takenOf({ from: from - 2, to: from }).at(-1)?.origin };
}

/** The rival that makes a claim, and the offset in its base for any words that it has to carry. */
export function rivalFor({ base, struck, beside }: Claim, trail: Trail): { rival?: Omit<Edit, "id">; seenAt?: number } {
  const offsets = struck.flatMap((origin) => trail.offsetAt(base, origin) ?? []);
  const places = offsets.map((from) => ({ from, to: from + 1 }));
  const neighbour = beside && trail.offsetAt(base, beside.origin);
  const at = neighbour === undefined ? undefined : neighbour + Number(beside!.side > 0);
  if (at !== undefined) places.push({ from: at, to: at });
  return { rival: rivalAt(base, places, true), seenAt: beside?.carries ? at : undefined };
}
