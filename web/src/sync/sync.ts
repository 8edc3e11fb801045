// Keeps one person's view of a document in step with the cluster. It has no clock, socket or DOM:
// its caller reports what happened, and asks what to send (`outgoing`) or to read (`missing`).
//
// One edit is on its way at a time, and keystrokes gather behind it. It is done with when the stream
// carries it back by ID. An acknowledgement is not enough, because it does not say where the text landed.

import type { ChangeEvent, Edit, Snapshot } from "../client/protocol";
import type { Change } from "./change";
import { diff } from "./diff";
import { type Excerpt, graft, takeExcerpts } from "./excerpt";
import { Layer } from "./layer";
import { findOverlaps, type Overlap } from "./overlap";
import { isPlain, sum, visible } from "./pieces";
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
  version: string;
  guessed: boolean;
  sent?: Sent;
  excerpts: Excerpt[];
}

/** Changes to the view, each to the result of the one before, and then the places to show the person. */
export interface Merge {
  changes: Change[];
  overlaps: Overlap[];
}

export class Sync {
  /** The version of the shared text. */
  version: string;
  /** The stream is of no use until the text has been read again. */
  adrift = false;
  /** The shared text is a stand-in, and not quite the one at `version`. */
  guessed = false;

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

  /** Takes up a draft, on the text at its version if that can still be had, and else on any text. */
  static resume(draft: Draft, snapshot: Snapshot): Sync {
    const sync = new Sync(draft.writer, { version: draft.version, text: "" });
    sync.guessed = draft.guessed || snapshot.version !== draft.version;
    sync.adrift = sync.guessed || !!draft.sent?.outdated;
    sync.layer = graft(draft.excerpts, snapshot.text, !sync.guessed);
    sync.count = draft.count;
    sync.sent = draft.sent;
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
    if (!this.unsaved) return undefined;
    const { writer, count, version, guessed, sent } = this;
    return { writer, count, version, guessed, sent, excerpts: takeExcerpts(this.layer) };
  }

  /** Records sorted changes that the person made to the view. */
  type(changes: readonly Change[]): void {
    this.layer.type(changes);
  }

  /**
   * The edit to send now, which stays the same until it is answered. Store the draft before sending it.
   * A new one starts only if the stream is `live`, past its opening catch-up. Otherwise that catch-up would
   * set it adrift, and the stream after the new read would open with another, for as long as the person typed.
   */
  outgoing(live: boolean): Edit | undefined {
    if (live && !this.sent && !this.adrift && !this.layer.isEmpty) {
      this.layer.restage("typed", "sent");
      this.sent = { copies: [this.word(`${this.writer}:${++this.count}`)] };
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
    const catchUp = event.edits.some((edit) => !edit.id);
    // A catch-up may or may not have our edit inside it, and versions are opaque.
    if (this.sent && catchUp) this.adrift = true;
    if (this.adrift) return { changes: [], overlaps: [] };

    const { layer } = this;
    const shown: Change[][] = [];
    let overlaps: Overlap[] = [];
    for (const edit of event.edits) {
      const changes = (edit.patches ?? []).map((patch) => layer.text.toChange(patch));
      if (!this.sent || edit.id !== this.sent.copies[0].id) {
        // The person watches other overlaps happen, but was away for those in a catch-up.
        if (catchUp && event.edits.length === 1) overlaps = findOverlaps(layer.text, layer.changes(), changes);
        for (const change of changes.toReversed()) shown.push(layer.receive(change));
      } else if (layer.explains(changes)) {
        shown.push(layer.align(changes));
        layer.commit();
        this.sent = undefined;
      } else {
        // An earlier wording won. Part of this event has been applied, so the text is at no version.
        this.sent.saved = event.version;
        this.guessed = this.adrift = true;
        return { changes: shown.flat(), overlaps };
      }
    }
    this.version = event.version;
    this.trail.add(event);
    return { changes: shown.flat(), overlaps: overlaps.map((o) => this.widen(o)) };
  }

  /** Reports that the stream cannot go on from `version`. */
  lose(): void {
    this.adrift = true;
  }

  /**
   * The versions that a new read must include, once one is due. That is not before the edit on its way
   * has been answered: only then is it certain whether the read has it.
   */
  missing(): string[] | undefined {
    if (!this.adrift) return undefined;
    if (this.sent?.saved) return [this.version, this.sent.saved];
    return !this.sent || this.sent.outdated ? [this.version] : undefined;
  }

  /** Merges the unsaved changes into the read that `missing` asked for. The stream may then start from it. */
  reread(snapshot: Snapshot): Merge {
    const { layer } = this;
    if (this.sent?.saved) {
      layer.commit();
      this.sent = undefined;
    }
    const theirs = diff(layer.text.toString(), snapshot.text);
    const overlaps = findOverlaps(layer.text, layer.changes(), theirs);
    const changes = theirs.toReversed().flatMap((change) => layer.receive(change));

    this.version = snapshot.version;
    this.trail = new Trail(snapshot.version);
    this.adrift = this.guessed = false;
    if (this.sent) {
      const redo = this.word(this.sent.copies[0].id);
      const earlier = this.sent.copies.filter((copy) => JSON.stringify(copy) !== JSON.stringify(redo));
      this.sent = redo.patches.length > 0 ? { copies: [redo, ...earlier] } : undefined;
    }
    return { changes, overlaps: overlaps.map((o) => this.widen(o)) };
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

  private word(id: string): Edit {
    return { id, base: this.version, patches: this.layer.changes("sent").map((change) => this.layer.text.toPatch(change)) };
  }

  /** Moves an overlap from the shared text to the view, taking in the person's text at both ends. */
  private widen(overlap: Overlap): Overlap {
    const atEnd = this.layer.changes().find((change) => change.to === overlap.to);
    const to = atEnd ? this.layer.toView(atEnd.from) + atEnd.insert.length : this.layer.toView(overlap.to);
    return { ...overlap, from: this.layer.toView(overlap.from), to };
  }
}
