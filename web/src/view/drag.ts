import type { Change } from "../sync/change";
import { movePosition, type Range } from "../sync/positions";
import type { Selection } from "./canvas";

/**
 * Where a selection by the mouse began. When its document changes during a drag, ProseMirror looks for that place
 * again by comparing documents or by screen coordinates, and often finds another.
 */
export class Drag {
  private start?: Range;

  /** With Shift, the selection is extended from its `anchor`. */
  press(anchor: number | undefined): void {
    this.start = anchor === undefined ? undefined : { from: anchor, to: anchor };
  }

  follow(changes: readonly Change[]): void {
    if (this.start) this.start = { from: movePosition(this.start.from, changes, -1), to: movePosition(this.start.to, changes, -1) };
  }

  /** Takes only the moving end of ProseMirror's selection. The first of a press, such as a word, is always kept. */
  select({ anchor, head }: Selection): Selection {
    this.start ??= { from: Math.min(anchor, head), to: Math.max(anchor, head) };
    const { from, to } = this.start;
    return head < from ? { anchor: to, head } : { anchor: from, head: Math.max(head, to) };
  }
}
