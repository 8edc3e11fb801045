// Keeps one person's view of a document in step with the cluster. It has no clock, socket or DOM:
// its caller reports what happened, and asks what to send (`outgoing`) or to read (`missing`).
//
// One edit is on its way at a time, and keystrokes gather behind it. It is done with when the stream carries
// it back by ID, or a catch-up says where it is. An acknowledgement is not enough: it does not say where the text landed.
//
// Only the cluster says which character is which. No two texts are ever compared, because a rival's
// letters may equal the old ones. Where the cluster cannot say, unsaved changes are set aside for the person.

import { type CatchUp, type CatchUpRequest, type ChangeEvent, type Edit, isCatchUp, type Patch, type Snapshot } from "../client/protocol";
import type { Change } from "./change";
import { type Excerpt, restoreLayer, takeExcerpts } from "./excerpt";
import { Layer } from "./layer";
import { type Collision, findOverlaps, intersect, intersectOrTouch, moveOverlap, type Overlap } from "./overlap";
import { isPlain, sum, visible } from "./pieces";
import { type SetAside, setAside } from "./set-aside";
import { Trail } from "./trail";

/** The edit that is on its way. */
interface Sent {
  /**
   * What to send, then any earlier wordings. A redo keeps its ID: a site that has been given up on may
   * yet commit the first wording, and the cluster applies at most one content under an ID.
   */
  copies: Edit[];
  /** The version in its acknowledgement. */
  saved?: string;
  /** Refused for its base, and to be redone on a newer text. */
  outdated?: boolean;
}

/** All that a later page needs to finish what this one could not. */
export interface Draft {
  writer: string;
  count: number;
  /** The version whose text the excerpts are from. Without one, they are from no version's. */
  exactlyAt?: string;
  sent?: Sent;
  excerpts: Excerpt[];
  setAside?: readonly SetAside[];
}

/** Changes to the view, each to the result of the one before, and then the places to show the person. */
export interface Merge {
  changes: Change[];
  overlaps: Overlap[];
}

export class Sync {
  /** The version of the shared text. */
  version: string;
  /** The stream is of no use until after `caughtUp` or `startOver`. */
  adrift = false;
  /** The cluster's account of our edit did not fit, so the shared text is at no version. Only `startOver` helps. */
  lost = false;
  /** Changes that wait for the person to place or discard them. */
  setAside: readonly SetAside[] = [];

  private layer: Layer;
  private trail: Trail;
  private sent?: Sent;
  private count = 0;

  /** `writer` must never have been used before. */
  constructor(
    readonly writer: string,
    snapshot: Snapshot,
  ) {
    this.version = snapshot.version;
    this.layer = new Layer(snapshot.text);
    this.trail = new Trail(snapshot.version);
  }

  /**
   * Takes up a draft. On any other text than the one that it was made on, its changes are set aside;
   * `hasSaved` then says whether that text includes the draft's acknowledged edit.
   */
  static resume(draft: Draft, snapshot: Snapshot, hasSaved = false): Sync {
    const sync = new Sync(draft.writer, snapshot);
    sync.count = draft.count;
    sync.setAside = draft.setAside ?? [];
    if (snapshot.version === draft.exactlyAt) {
      sync.layer = restoreLayer(draft.excerpts, snapshot.text);
      sync.sent = draft.sent;
      sync.interrupted();
    } else {
      sync.setAside = [...sync.setAside, ...setAside(draft.excerpts, hasSaved && !!draft.sent?.saved)];
    }
    return sync;
  }

  view(): string {
    return this.layer.view();
  }

  /** Whether anything typed is not yet known to be on two sites' disks. */
  get unsaved(): boolean {
    return this.sent?.saved ? this.layer.pieces.some((p) => p.added === "typed" || p.removed === "typed") : !this.settled;
  }

  /** Whether everything typed is in the text at `version`. */
  get settled(): boolean {
    return !this.sent && this.layer.isEmpty;
  }

  /** The ID of an acknowledged edit that the stream has yet to carry back. */
  get awaited(): string | undefined {
    return this.sent?.saved && this.sent.copies[0].id;
  }

  /** A version with every edit of the person's that has been acknowledged. */
  get latest(): string {
    return this.sent?.saved ?? this.version;
  }

  /** The position in the view just after the last unsaved change. */
  get lastChange(): number {
    const { pieces } = this.layer;
    return sum(pieces, visible, pieces.findLastIndex((piece) => !isPlain(piece)) + 1);
  }

  draft(): Draft | undefined {
    if (!this.unsaved && this.setAside.length === 0) return undefined;
    const { writer, count, sent, setAside } = this;
    return { writer, count, exactlyAt: this.lost ? undefined : this.version, sent, excerpts: takeExcerpts(this.layer), setAside };
  }

  /** Records sorted changes that the person made to the view. */
  type(changes: readonly Change[]): void {
    this.layer.type(changes);
  }

  /**
   * The edit to send now, which stays the same until it is answered. Store the draft before sending it.
   * A new one starts only if the stream is `live`, past its opening catch-up. Otherwise that catch-up would
   * set it adrift, and the next stream would open with another, for as long as the person typed.
   */
  outgoing(live: boolean, author?: string): Edit | undefined {
    if (live && !this.sent && !this.adrift && !this.layer.isEmpty) {
      this.layer.restage("typed", "sent");
      this.sent = { copies: [this.word(`${this.writer}:${++this.count}`, author)] };
    }
    return this.sent?.saved || this.sent?.outdated ? undefined : this.sent?.copies[0];
  }

  acknowledged(edit: Edit, version: string): void {
    if (this.sent?.copies[0] === edit) this.sent.saved = version;
  }

  /** Reports a 4xx answer. */
  refused(edit: Edit, code: string): void {
    const { sent } = this;
    if (sent?.copies[0] !== edit) return;
    if (code === "id_reused" && sent.copies.length > 1) {
      sent.copies.push(sent.copies.shift()!);
    } else if (code === "id_reused" || code === "too_large") {
      // No site will ever apply it. It joins what was typed since, and goes out under a new ID.
      this.layer.restage("sent", "typed");
      this.sent = undefined;
    } else if (code !== "unauthenticated" && code !== "forbidden") {
      sent.outdated = this.adrift = true;
    }
  }

  /** Takes in an event of the stream. */
  receive(event: ChangeEvent): Merge {
    const merge: Merge = { changes: [], overlaps: [] };
    // The stream's own catch-up may or may not have our edit inside it.
    if (this.sent && event.edits.some(isCatchUp)) this.adrift = true;
    if (this.adrift) return merge;

    for (const { id, patches } of event.edits) {
      if (this.sent && id === this.sent.copies[0].id) {
        this.takeOwn(merge, patches ?? [], event.version);
        if (this.lost) return merge;
      } else {
        // The person can watch someone type next to them, but was away for a catch-up.
        this.takeOthers(merge, patches ?? [], id ? intersect : intersectOrTouch);
      }
    }
    this.reach(event);
    return merge;
  }

  /** Reports that the stream broke off. Unsaved changes are then merged by one catch-up, which sees each overlap whole. */
  interrupted(): void {
    if (!this.settled) this.adrift = true;
  }

  /** Reports that the stream cannot go on from `version`. */
  lose(): void {
    this.adrift = true;
  }

  /**
   * The catch-up to ask for, once one is due. That is not before the edit on its way has been
   * answered, or the next stream might set us adrift again.
   */
  missing(): CatchUpRequest | undefined {
    const { sent } = this;
    if (!this.adrift || (sent && !sent.saved && !sent.outdated)) return undefined;
    return { since: this.version, after: sent?.saved, own: sent?.copies ?? [] };
  }

  /** Takes in the answer to `missing`. Unless that leaves us `lost`, the stream may then start from `version`. */
  caughtUp({ version, others, own, own_deleted }: CatchUp): Merge {
    const merge: Merge = { changes: [], overlaps: [] };
    // A copy of an edit that was refused here may have been applied elsewhere.
    const applied = !!this.sent?.saved || own.length > 0;
    const sent = applied ? this.layer.changes("sent") : [];
    const isOwnDeletion = (change: Change) => change.insert === "" && sent.some(({ from, to }) => from <= change.from && change.to <= to);
    this.takeOthers(merge, others, intersectOrTouch, (change) => !isOwnDeletion(change));
    if (applied) this.takeOwn(merge, own, version);
    if (this.lost) return merge;
    this.takeOthers(merge, own_deleted, () => false);

    this.reach({ version, edits: [{ patches: others }, { patches: own }, { patches: own_deleted }] });
    this.adrift = false;
    if (this.sent) this.redo(this.sent.copies);
    return merge;
  }

  /**
   * Goes on from a new text, when the cluster cannot answer `missing`. The view becomes that text, and unsaved changes
   * are set aside. `hasSaved` says whether the text includes the acknowledged edit, if there is one.
   */
  startOver(snapshot: Snapshot, hasSaved: boolean): void {
    this.setAside = [...this.setAside, ...setAside(takeExcerpts(this.layer), hasSaved && !!this.sent?.saved)];
    this.version = snapshot.version;
    this.layer = new Layer(snapshot.text);
    this.trail = new Trail(snapshot.version);
    this.sent = undefined;
    this.adrift = this.lost = false;
  }

  /** Converts a position in the view to the API's offset at `version`. */
  toOffset(position: number): number {
    return this.layer.text.toPoints(this.layer.toShared(position));
  }

  /** Converts the API's offsets at a version to positions in the view, if the stream passed through it lately. */
  positionsAt(version: string): ((offset: number) => number) | undefined {
    const carry = this.trail.since(version);
    return carry && ((offset) => this.layer.toView(this.layer.text.toUnits(carry(offset))));
  }

  private takeOthers(merge: Merge, patches: Patch[], collide: Collision, byOthers?: (change: Change) => boolean): void {
    const { layer } = this;
    const changes = patches.map((patch) => layer.text.toChange(patch));
    const overlaps = layer.isEmpty ? [] : findOverlaps(layer.text, layer.changes(), changes, collide, byOthers);
    for (const change of changes.toReversed()) extend(merge, layer.receive(change));
    for (const overlap of overlaps) {
      merge.overlaps.push({ ...overlap, from: layer.toView(overlap.from), to: layer.toViewAfterOwn(overlap.to) });
    }
  }

  /** Settles the edit on its way, which `version` includes, by the cluster's account of what it did. */
  private takeOwn(merge: Merge, patches: Patch[], version: string): void {
    const { layer } = this;
    const changes = patches.map((patch) => layer.text.toChange(patch));
    if (!layer.explains(changes)) {
      this.sent!.saved = version;
      this.lost = this.adrift = true;
      return;
    }
    extend(merge, layer.align(changes));
    layer.commit();
    this.sent = undefined;
  }

  private reach(event: ChangeEvent): void {
    this.version = event.version;
    this.trail.add(event);
  }

  /** Words a refused edit afresh, on the present version. It still deletes and inserts the same characters. */
  private redo(copies: Edit[]): void {
    const edit = this.word(copies[0].id, copies[0].author);
    const earlier = copies.filter((copy) => copy.base !== edit.base);
    this.sent = edit.patches.length > 0 ? { copies: [edit, ...earlier] } : undefined;
  }

  private word(id: string, author?: string): Edit {
    const patches = this.layer.changes("sent").map((change) => this.layer.text.toPatch(change));
    return { id, base: this.version, patches, ...(author && { author }) };
  }
}

/** Adds changes to the view, which also move the overlaps found so far. */
function extend(merge: Merge, changes: readonly Change[]): void {
  for (const change of changes) {
    merge.changes.push(change);
    merge.overlaps = merge.overlaps.map((overlap) => moveOverlap(overlap, change));
  }
}
