// Keeps one person's view of a document in step with the cluster. It has no clock, socket or DOM:
// its caller reports what happened, and asks what to send (`outgoing`) or to read (`missing`).
//
// One edit is on its way at a time, and keystrokes gather behind it. It is done with when the stream carries
// it back by ID, or a catch-up says where it is. An acknowledgement is not enough: it does not say where the text landed.
//
// Only the cluster says which character is which. No two texts are ever compared, because a rival's
// letters may equal the old ones. Where the cluster cannot say, unsaved changes are set aside for the person.

import {
  type CatchUp,
  type CatchUpRequest,
  type ChangeEvent,
  type Edit,
  isCatchUp,
  isTypist,
  type Patch,
  type Snapshot,
} from "../api/protocol";
import type { Aim } from "./aim";
import type { Change } from "./change";
import { Choice } from "./choice";
import { keyOf, rivalFor, takenFrom } from "./claim";
import { type Excerpt, restoreLayer, takeExcerpts } from "./excerpt";
import { type Held, moveHeld } from "./held";
import { Layer } from "./layer";
import { rivalsForMargins } from "./margin";
import { Meeting, supersedes, withWords } from "./meeting";
import { type Collision, findOverlaps, type Overlap } from "./overlap";
import { isPlain, isUntouched, type Piece, shared, sum, visible } from "./pieces";
import { joinRanges, lastIndex, overlaps, type Range, takingIn, touches } from "./positions";
import { contentOf } from "./request";
import { lostTo, type SetAside, setAside, structureAside } from "./set-aside";
import { blindManner, type Stated } from "./statement";
import type { Taken } from "./stretch";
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
  /** Its acknowledgement said that it is in a conflict. */
  overlap?: boolean;
  /** The stream has brought a change that touches it. */
  hasMet?: boolean;
  /** Refused, and not to be sent again as it is: it is redone on a newer text, or set aside. */
  outdated?: boolean;
  /** How many of the copies have been refused because the ID has another content. */
  clashes?: number;
  /** It is one of the `Rivals`, so the layer has nothing as sent but any words that it carries. */
  isRival?: boolean;
}

/** The edits that tell the cluster of typing that has met someone else's change: see `Choice` and `Meeting`. They go before that typing. */
interface Rivals {
  waiting: readonly Edit[];
  /** They are numbered apart, so that typing gets the same ID from a draft that is older than they are. */
  count: number;
}

/** All that a later page needs to finish what this one could not. */
export interface Draft {
  writer: string;
  count: number;
  /** The ID that the typed changes must be sent under, if it is not the writer's next. */
  reserved?: string;
  /** The version whose text the excerpts are from. Without one, they are from no version's. */
  exactlyAt?: string;
  sent?: Sent;
  rivals?: Rivals;
  excerpts: Excerpt[];
  /** The statements that are on none of their characters. */
  rest?: Pick<Layer, "end" | "general">;
  setAside?: readonly SetAside[];
  held?: readonly Held[];
}

/** Changes to the view, each to the result of the one before, and then the places to show the person. */
export interface Merge {
  changes: Change[];
  overlaps: Overlap[];
}

const isEmpty = ({ patches, operations = [] }: Edit) => patches.length + operations.length === 0;

function insertsAfterDeletions(patches: Patch[]): Patch[] {
  let deleted = 0;
  return patches.map(({ at, delete: count = 0, insert }) => ({ at: at + count - (deleted += count), insert }));
}

export class Sync {
  /** The version of the shared text. */
  version: string;
  /** The stream is of no use until after `caughtUp` or `startOver`. */
  adrift = false;
  /** Our edit's ID stands for something else in the cluster, so nobody can say which characters are ours. Only `startOver` helps. */
  lost = false;
  /** Changes that wait for the person to place or discard them. */
  setAside: readonly SetAside[] = [];
  /** What waits for the typing to be saved. It moves with the view. */
  held: readonly Held[] = [];

  /** The page is fetching what it needs to state the latest changes. No new edit starts meanwhile. */
  stating = false;

  /** Without it, each key is taken to be aimed at the view as it is. */
  aim?: Aim;

  private layer: Layer;
  private trail: Trail;
  private sent?: Sent;
  private count = 0;
  /** An ID under which some of the typed changes may have been sent before. They never get another. */
  private reserved?: string;
  /** A rival has been saved under the ID that was reserved, so no earlier page had used it. */
  private wasReservedFree = false;
  private choice?: Choice;
  private rivals: Rivals = { waiting: [], count: 0 };
  /** Later rivals go behind the typing. In a busy clause it would otherwise wait for ever. */
  private lastRivalAhead?: number;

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
   *
   * After a crash the draft may be older than what its page went on to send. Its typed changes keep the ID that they
   * would have had there, so that the cluster knows them. Later typing belongs to a new `writer`, whose IDs are surely free.
   */
  static resume(draft: Draft, snapshot: Snapshot, hasSaved = false, writer = draft.writer): Sync {
    const sync = new Sync(writer, snapshot);
    sync.count = draft.count;
    sync.rivals.count = draft.rivals?.count ?? 0;
    sync.setAside = draft.setAside ?? [];
    sync.held = draft.held ?? [];
    if (snapshot.version === draft.exactlyAt) {
      sync.layer = Object.assign(restoreLayer(draft.excerpts, snapshot.text), structuredClone(draft.rest));
      sync.sent = draft.sent;
      sync.rivals.waiting = draft.rivals?.waiting ?? [];
      sync.reserved = draft.reserved ?? (sync.hasTyped ? `${draft.writer}:${++sync.count}` : undefined);
      sync.interrupted();
    } else {
      sync.setAside = [...sync.setAside, ...setAside(draft.excerpts, draft.rest?.end ?? {}, hasSaved && !!draft.sent?.saved)];
      for (const held of sync.held) held.lost = true;
    }
    return sync;
  }

  view(): string {
    return this.layer.view();
  }

  /** A short part of the view. */
  slice(from: number, to: number): string {
    const taken = takenFrom(this.layer, { from, to }, visible, { version: this.version, edits: 0 });
    return taken.map(({ text }) => text).join("");
  }

  /** Whether anything typed is not yet known to be on two sites' disks. */
  get unsaved(): boolean {
    return this.sent?.saved && !this.sent.isRival ? this.hasTyped : !this.settled;
  }

  private get hasTyped(): boolean {
    const { pieces, end } = this.layer;
    if (this.rivals.waiting.length > 0) return true;
    return !!end.typed || pieces.some(({ added, removed, typed }) => added === "typed" || removed === "typed" || typed);
  }

  /** Whether everything typed is in the text at `version`. */
  get settled(): boolean {
    return !this.sent && this.layer.isEmpty && this.rivals.waiting.length === 0;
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
    return sum(pieces, visible, pieces.findLastIndex((piece) => !isUntouched(piece)) + 1);
  }

  draft(): Draft | undefined {
    if (!this.unsaved && this.setAside.length === 0 && this.held.length === 0) return undefined;
    const { writer, count, reserved, sent, rivals, setAside, held } = this;
    const exactlyAt = this.lost ? undefined : this.version;
    const { end, general: made } = this.layer;
    // A later page cannot state the keys that wait for their structure.
    const general = this.stating ? { ...made, typed: [...made.typed, blindManner] } : made;
    return { writer, count, reserved, exactlyAt, sent, rivals, excerpts: takeExcerpts(this.layer), rest: { end, general }, setAside, held };
  }

  /** Records that the person has selected a range of the view, or moved the cursor. */
  select({ from, to }: Range): void {
    this.choice = from < to ? new Choice({ from, to }, this.layer, this.version) : undefined;
    this.aim?.select({ from, to });
  }

  /** Records sorted changes that the person made to the view. */
  type(changes: readonly Change[]): void {
    if (changes.length === 0) return void this.claim();
    const { aim, layer, version } = this;
    const chosen = this.choice?.rivalFor(changes);
    this.queue(chosen);
    this.choice = undefined;
    aim?.type(changes, () => keyOf(changes, layer, version));
    layer.type(changes, this.claim() ?? (chosen && { rival: this.rivals.count }));
    for (const held of this.held) moveHeld(held, changes.toReversed());
  }

  /** Records what the person has done to the structure of the view as it is now. */
  state(statements: readonly Stated[]): void {
    this.layer.state(statements);
  }

  /** All that the view has and the text at `version` lacks: sorted changes to that text, and then statements about the result. */
  unsent(): { changes: Change[]; statements: Stated[] } {
    return { changes: this.layer.changes(), statements: this.layer.statements() };
  }

  /**
   * The edit to send now, which stays the same until it is answered. Store the draft before sending it.
   * A new one starts only if the stream is `live`, past its opening catch-up. Otherwise that catch-up would
   * set it adrift, and the next stream would open with another, for as long as the person typed.
   */
  outgoing(live: boolean, author?: string): Edit | undefined {
    if (this.settled) this.reserved = this.lastRivalAhead = undefined;
    if (live && !this.sent && !this.adrift && !this.stating && !this.settled) this.startEdit(author);
    return this.sent?.saved || this.sent?.outdated ? undefined : this.sent?.copies[0];
  }

  acknowledged(edit: Edit, version: string, overlap?: boolean): void {
    if (this.sent?.copies[0] === edit) Object.assign(this.sent, { saved: version, overlap });
  }

  /** Reports that the cluster has this edit's words under its ID, in `version`, from a request that we no longer have. */
  savedEarlier(edit: Edit, version: string): void {
    if (this.sent?.copies[0] !== edit) return;
    this.sent.saved = version;
    this.lost = this.adrift = true;
  }

  /** Whether none of the edit's wordings is left to try, if this one is refused as `id_reused`. */
  get onLastWording(): boolean {
    return !!this.sent && (this.sent.clashes ?? 0) + 1 >= this.sent.copies.length;
  }

  /** Reports a 4xx answer. */
  refused(edit: Edit, code: string): void {
    const { sent } = this;
    if (sent?.copies[0] !== edit) return;
    if (code === "id_reused" && sent.isRival) {
      // An earlier page has sent the typing, so what that has met may be itself. It will be refused in the same way.
      this.layer.unsend();
      this.reserved ??= edit.id.includes(":over") ? undefined : edit.id;
      this.sent = undefined;
      this.rivals.waiting = [];
    } else if (code === "id_reused" && !this.onLastWording) {
      sent.clashes = (sent.clashes ?? 0) + 1;
      sent.copies.push(sent.copies.shift()!);
    } else if (code === "id_reused") {
      // Something of the person's is already there, and it may be these very words. Only they can tell.
      sent.outdated = this.lost = this.adrift = true;
    } else if (code === "too_large") {
      // It joins what was typed since, which may have taken it back. Another site may yet apply an earlier attempt.
      this.layer.unsend();
      this.reserved ??= edit.id;
      this.sent = undefined;
    } else if (code !== "unauthenticated" && code !== "forbidden") {
      // Structure that the cluster cannot take must not keep the words from it.
      if (code === "bad_request" || code === "out_of_range") {
        this.setAside = [...this.setAside, ...structureAside(takeExcerpts(this.layer), this.layer.end, ["sent"])];
        this.layer.forgetSentStatements();
      }
      sent.outdated = this.adrift = true;
    }
  }

  /** Takes in an event of the stream. */
  receive(event: ChangeEvent): Merge {
    const merge: Merge = { changes: [], overlaps: [] };
    // The stream's own catch-up may or may not have our edit inside it.
    if (this.sent && event.edits.some(isCatchUp)) this.adrift = true;
    if (this.adrift) return merge;

    const meeting = this.beginMeeting();
    for (const [index, { id, patches }] of event.edits.entries()) {
      const isOwn = !!this.sent && id === this.sent.copies[0].id;
      if (isOwn && this.sent!.isRival) {
        this.takeRival(merge, patches ?? []);
        if (this.lost) return merge;
      } else if (isOwn) {
        this.takeOwn(merge, patches ?? []);
        if (this.lost) return merge;
      } else {
        if (!this.layer.isEmpty) this.meet(meeting, this.toChanges(patches ?? []), true);
        // The person can watch someone type next to them, but was away for a catch-up.
        this.takeOthers(merge, patches ?? [], index, id ? overlaps : touches);
      }
      meeting.pass(patches ?? []);
    }
    this.endMeeting(meeting);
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
    const deleted = applied ? this.sentDeletions() : [];
    const deletedAt = (position: number): Range | undefined => deleted[lastIndex(deleted, ({ from }) => from <= position)];
    const byOthers = ({ from, to, insert }: Change) => insert !== "" || to > (deletedAt(from)?.to ?? -1);
    const meeting = this.beginMeeting();
    this.meet(meeting, this.toChanges(others).filter(byOthers), !applied || !!this.sent?.overlap);
    // On a newer base a refused edit would make no conflict, so only the person can put it among the others' words.
    this.lost ||= !applied && !!(this.sent?.isRival || this.sent?.hasMet || meeting.hasMetSent);
    if (this.lost) return merge;
    this.takeOthers(merge, others, 0, touches, byOthers);
    if (applied && this.sent!.isRival) this.takeRival(merge, own);
    else if (applied) this.takeOwn(merge, own);
    if (this.lost) return merge;
    for (const patches of [others, own]) meeting.pass(patches);
    this.meet(meeting, this.toChanges(own_deleted), false);
    this.takeOthers(merge, own_deleted, 2, () => false);
    this.endMeeting(meeting);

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
    this.setAside = [...this.setAside, ...setAside(takeExcerpts(this.layer), this.layer.end, hasSaved && !!this.sent?.saved)];
    this.version = snapshot.version;
    this.layer = new Layer(snapshot.text);
    this.trail = new Trail(snapshot.version);
    this.sent = this.reserved = this.choice = undefined;
    this.aim?.forget();
    this.rivals.waiting = [];
    this.adrift = this.lost = false;
    for (const held of this.held) held.lost = true;
  }

  /** Whether `toOffset` is exact for a range of the view: no unsaved change is in it or at its ends. */
  hasOffsets({ from, to }: Range): boolean {
    if (this.lost) return false;
    let at = 0;
    return this.layer.pieces.every((piece) => {
      const start = at;
      at += visible(piece);
      return isPlain(piece) || at < from || to < start;
    });
  }

  /** Converts a position in the view to the API's offset at `version`. */
  toOffset(position: number): number {
    return this.layer.text.toPoints(this.layer.toShared(position));
  }

  /** Converts a position in the view to one in the text at `version`. */
  toShared(position: number): number {
    return this.layer.toShared(position);
  }

  /** Converts the API's offsets at a version to positions in the view, if the stream passed through it lately. */
  positionsAt(version: string): ((offset: number) => number) | undefined {
    const carry = this.trail.since(version);
    return carry && ((offset) => this.layer.toView(this.layer.text.toUnits(carry(offset))));
  }

  /** The patches since such a version, each to the result of the one before. */
  patchesSince(version: string): Patch[] | undefined {
    return this.trail.patchesSince(version);
  }

  private startEdit(author?: string): void {
    const [rival, ...later] = this.rivals.waiting;
    this.lastRivalAhead ??= this.rivals.count;
    if (rival && (this.rivalsBegun < this.lastRivalAhead || this.layer.isEmpty || this.carriesWords(this.rivalsBegun + 1))) {
      // If an earlier page has saved the typing, that has met only itself. Under its ID the rival is then refused.
      const whole = withWords(rival, this.rivalsBegun + 1, this.layer);
      const id = whole ? (this.reserved ?? `${this.writer}:${++this.count}`) : (!this.wasReservedFree && this.reserved) || rival.id;
      this.sent = { copies: [{ ...(whole ?? rival), id, ...(author && { author }) }], isRival: true };
      this.rivals.waiting = later;
      return;
    }
    this.lastRivalAhead = undefined;
    this.layer.send();
    this.sent = { copies: [this.word(this.reserved ?? `${this.writer}:${++this.count}`, author)] };
    this.reserved = undefined;
    if (isEmpty(this.sent.copies[0])) this.giveUpEmpty();
  }

  private get rivalsBegun(): number {
    return this.rivals.count - this.rivals.waiting.length;
  }

  private beginMeeting(): Meeting {
    return new Meeting(this.layer, this.version, this.rivals.count + 1, isTypist(this.writer));
  }

  private meet(meeting: Meeting, changes: Change[], rivalsOfSent: boolean): void {
    meeting.meet(changes, rivalsOfSent, this.rivalsBegun - Number(rivalsOfSent && !!this.sent?.isRival));
  }

  private endMeeting({ rival, hasMetSent }: Meeting): void {
    if (this.sent && hasMetSent) this.sent.hasMet = true;
    if (rival || hasMetSent) this.aim?.meet();
    this.queue(rival);
  }

  private queue(rival?: Omit<Edit, "id">): void {
    if (rival) this.rivals.waiting = [...this.rivals.waiting, { ...rival, id: `${this.writer}:over${++this.rivals.count}` }];
  }

  /** Queues the rival that the person's run of keys needs, if any. */
  private claim(): Pick<Piece, "rival" | "seenAt"> | undefined {
    const claim = this.aim?.claim();
    const { rival, seenAt } = claim ? rivalFor(claim, this.trail) : {};
    if (!rival) return undefined;
    const { waiting, count } = this.rivals;
    // Each costs a round trip, so a run of Backspaces must not queue one for every key.
    const isLastNeedless = waiting.length > 0 && supersedes(rival, waiting.at(-1)!) && !this.carriesWords(count);
    if (isLastNeedless) this.rivals = { waiting: waiting.slice(0, -1), count: count - 1 };
    this.queue(rival);
    // Typing that went ahead of it would be no part of the conflict.
    this.lastRivalAhead = undefined;
    return { rival: this.rivals.count, seenAt };
  }

  /** Whether there are words for a rival with this number, or a later one, to carry. */
  private carriesWords(number: number): boolean {
    return this.layer.pieces.some(({ added, rival = 0, seenAt }) => added && seenAt !== undefined && rival >= number);
  }

  private get nextID(): string {
    return this.reserved ?? `${this.writer}:${this.count + 1}`;
  }

  private toChanges(patches: Patch[]): Change[] {
    return patches.map((patch) => this.layer.text.toChange(patch));
  }

  /** What the edit on its way deletes of the shared text. */
  private sentDeletions(): Range[] {
    const gone = [...this.layer.placed()].filter(([{ removed, rival }]) =>
      this.sent?.isRival ? removed && rival === this.rivalsBegun : removed === "sent",
    );
    return joinRanges(gone.map(([piece, from]) => ({ from, to: from + shared(piece) })));
  }

  /** Settles the rival that is on its way. */
  private takeRival(merge: Merge, patches: Patch[]): void {
    const [{ id }] = this.sent!.copies;
    const hasWords = this.layer.pieces.some((piece) => piece.added === "sent");
    for (const change of this.toChanges(patches).toReversed())
      this.extend(merge, this.layer.receive(hasWords ? { ...change, insert: "" } : change, id, true), true);
    if (hasWords) this.takeOwn(merge, insertsAfterDeletions(patches));
    if (this.lost) return;
    if (this.reserved === id) {
      // Every page that takes up the same draft must come to the same ID.
      this.reserved = this.reserved.replace(/:\d+$/, "+$&");
      this.wasReservedFree = true;
    }
    this.sent = undefined;
  }

  /** Takes in someone else's edit, which comes after so many `edits` of its event. */
  private takeOthers(merge: Merge, patches: Patch[], edits: number, collide: Collision, byOthers?: (change: Change) => boolean): void {
    const { layer } = this;
    const changes = this.toChanges(patches);
    const found = layer.isEmpty ? [] : findOverlaps(layer.text, layer.changes(), changes, collide, byOthers);
    const unplaced = lostTo(changes, layer);
    if (unplaced.length > 0) this.setAside = [...this.setAside, ...unplaced];
    for (const change of changes.toReversed()) {
      const isNear = this.aim?.minds({ from: layer.toView(change.from), to: layer.toView(change.to) });
      const taken = isNear ? takenFrom(layer, change, shared, { version: this.version, edits }) : undefined;
      this.extend(merge, layer.receive(change, this.nextID), false, taken);
    }
    for (const overlap of found) {
      merge.overlaps.push({ ...overlap, from: layer.toView(overlap.from), to: layer.toViewAfterOwn(overlap.to) });
    }
  }

  /** Settles the edit on its way, by the cluster's account of what it did. */
  private takeOwn(merge: Merge, patches: Patch[]): void {
    const { layer } = this;
    const changes = this.toChanges(patches);
    if (!layer.explains(changes)) {
      this.sent!.outdated = this.lost = this.adrift = true;
      return;
    }
    this.extend(merge, layer.align(changes), true);
    layer.commit();
    this.sent = undefined;
  }

  /** Adds changes to the view, which also move what is held and the overlaps found so far. */
  private extend(merge: Merge, changes: readonly Change[], areOwn: boolean, taken?: Taken[]): void {
    for (const held of this.held) moveHeld(held, changes);
    for (const change of changes) {
      merge.changes.push(change);
      this.choice?.move(change, areOwn);
      this.aim?.hear(change, { taken: taken?.splice(0, change.to - change.from), base: taken && this.version, isMove: areOwn });
      merge.overlaps = merge.overlaps.map((overlap) => ({ ...overlap, ...takingIn(overlap, change) }));
    }
  }

  private reach(event: ChangeEvent): void {
    this.version = event.version;
    this.trail.add(event);
    this.choice?.reach(event);
    this.claim();
    if (isTypist(this.writer)) for (const rival of rivalsForMargins(this.aim?.contested ?? [], this.trail)) this.queue(rival);
  }

  /** Words a refused edit afresh, on the present version. It still deletes and inserts the same characters. */
  private redo(copies: Edit[]): void {
    const edit = this.word(copies[0].id, copies[0].author);
    const earlier = copies.filter((copy) => copy.base !== edit.base);
    this.sent = { copies: [edit, ...earlier] };
    if (isEmpty(edit)) this.giveUpEmpty();
  }

  /** Others have deleted all that the edit was about. */
  private giveUpEmpty(): void {
    this.layer.commit();
    this.sent = undefined;
  }

  private word(id: string, author?: string): Edit {
    return { id, base: this.version, ...contentOf(this.layer), ...(author && { author }) };
  }
}
