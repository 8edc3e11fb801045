// Someone who types over a selection means to replace the words that they selected, even if a colleague has replaced those
// since. The cluster lists that as a conflict only if an edit deletes them on a version that still has them.

import type { ChangeEvent, Edit, Patch } from "../api/protocol";
import { type Change, countPoints } from "./change";
import type { Layer } from "./layer";
import { rivalOf } from "./meeting";
import { isPlain, visible } from "./pieces";
import { moveRange, overlaps, type Range, takingIn, touches } from "./positions";

/** Some selected characters, with their offset in the base and in the newest text. It counts code points. */
interface Span {
  was: number;
  now: number;
  length: number;
}

/** The characters that the person has selected, and which of them the cluster has deleted since. */
export class Choice {
  private base!: string;
  private living: Span[] = [];
  private deleted: Span[] = [];
  /** Whether anything has changed within the selection. Until then the base keeps up with the stream. */
  private isDisturbed = false;
  /** The selection, with all that has taken its place. */
  private place: Range;

  constructor(
    private selection: Range,
    private layer: Layer,
    version: string,
  ) {
    this.place = selection;
    this.rebase(version);
  }

  /** Takes in a change to the view. */
  move(change: Change, isOwn: boolean): void {
    this.isDisturbed ||= !isOwn && overlaps(change, this.selection);
    this.selection = moveRange(this.selection, [change]);
    this.place = takingIn(this.place, change);
  }

  /** Takes in an event, once the layer has it. */
  reach({ version, edits }: ChangeEvent): void {
    if (!this.isDisturbed) return this.rebase(version);
    for (const { patches } of edits) for (const patch of patches?.toReversed() ?? []) this.follow(patch);
  }

  /**
   * The edit to send ahead of the person's changes, if they replace the selection and someone else has changed that.
   * It deletes the selected characters that they delete, and those that have gone. Ask once, before the layer has the changes.
   */
  rivalFor(changes: readonly Change[]): Omit<Edit, "id"> | undefined {
    const { layer, selection } = this;
    const writes = changes.some((change) => change.insert !== "" && touches(change, this.place));
    const deletes = selection.from < selection.to && changes.some((change) => overlaps(change, selection));
    const meets = (writes && this.isDisturbed) || (deletes && this.deleted.length > 0);
    if (!meets) return undefined;
    for (const { from, to } of changes.toReversed())
      this.follow(layer.text.toPatch({ from: layer.toShared(from), to: layer.toShared(to), insert: "" }));
    const patches: (Patch & { delete: number })[] = [];
    for (const { was, length } of this.deleted.toSorted((a, b) => a.was - b.was)) {
      const last = patches.at(-1);
      if (last && last.at + last.delete === was) last.delete += length;
      else patches.push({ at: was, delete: length });
    }
    return rivalOf(this.base, patches, true);
  }

  private rebase(version: string): void {
    const { layer, selection } = this;
    this.base = version;
    this.living = [];
    let start = 0;
    for (const [piece, at] of layer.placed()) {
      const [from, to] = [Math.max(selection.from - start, 0), Math.min(selection.to - start, piece.length)];
      start += visible(piece);
      if (!isPlain(piece) || from >= to) continue;
      const offset = layer.text.toPoints(at + from);
      this.living.push({ was: offset, now: offset, length: layer.text.toPoints(at + to) - offset });
    }
  }

  private follow({ at, delete: count = 0, insert = "" }: Patch): void {
    const growth = countPoints(insert) - count;
    const living: Span[] = [];
    for (const { was, now, length } of this.living) {
      const [start, end] = [at, at + count].map((edge) => Math.min(Math.max(edge - now, 0), length));
      if (start > 0) living.push({ was, now, length: start });
      if (end > start) this.deleted.push({ was: was + start, now: at, length: end - start });
      if (end < length) living.push({ was: was + end, now: now + end + growth, length: length - end });
    }
    this.living = living;
  }
}
