// Unsaved text has no offsets. So a suggestion or a comment on it waits with the typing, in the same draft,
// and keeps its place by positions in the view until the typing is saved.

import type { Change } from "./change";
import { moveRange, type Range } from "./positions";

export interface Held<What = unknown> {
  /** The caller's own, which must survive JSON. */
  what: What;
  changes: Change[];
  /** Some of the words in a range have been changed since. */
  disturbed?: boolean;
  /** The view has started over, so the positions mean nothing. */
  lost?: boolean;
}

/** Takes in changes to the view, each to the result of the one before. */
export function moveHeld(held: Held, changes: readonly Change[]): void {
  for (const change of changes) {
    const alters = ({ from, to }: Range) => from < to && change.from < to && from < change.to;
    held.disturbed ||= held.changes.some(alters);
    held.changes = held.changes.map((own) => ({ ...own, ...moveRange(own, [change]) }));
  }
}
