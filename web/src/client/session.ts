import type { Ack, CatchUp, CatchUpRequest, ChangeEvent, Cursor, Edit, Snapshot, Status, WatchEvent } from "../api/protocol";
import { isFinal, isUnknownVersion, routeOf } from "../api/protocol";
import { type Change, countPoints } from "../sync/change";
import type { Held } from "../sync/held";
import type { Overlap } from "../sync/overlap";
import type { SetAside } from "../sync/set-aside";
import type { Stated } from "../sync/statement";
import { type Draft, Sync } from "../sync/sync";
import { type Client, newWriter, pause } from "./client";
import { docPath } from "./path";

/** What a session needs from the page that shows it. */
export interface Host {
  /** Applies changes to the view, each to the result of the one before. */
  show(changes: Change[], overlaps: Overlap[]): void;
  /** Replaces the whole view. No position in the old one, in the undo history for example, means anything in it. */
  startOver(text: string): void;
  /** Whether the view must not change just now, as while an input method composes or a key deletes again and again. Others' changes then wait. */
  busy?(): boolean;
  /** Stores what is unsaved before returning. Without a draft, nothing is. */
  keep(draft: Draft | undefined): void;
  /** Calls `flush` soon. Events wait for it, so that a burst costs one redraw. */
  schedule(flush: () => void): void;
  /** Is told of the edits that the view has taken in. Some may be catch-ups: see `isCatchUp`. */
  heard?(edits: ChangeEvent["edits"]): void;
  cursor?(cursor: Cursor): void;
}

/** How long an acknowledged edit may stay out of the stream before we ask where it is. */
const echoMs = 5000;
/** A new stream calls itself stale while it catches up. That is believed only after so long. */
const openingMs = 1500;
const afterRefusalMs = 2000;
const whileBusyMs = 50;
/** How long, and how far back, the history is searched for an edit before the person is asked about it. */
const searchMs = 15_000;
const mostSearched = 5000;

/** Does the I/O for a Sync: one loop sends its edits, and another follows the document. */
export class Session {
  /** How stale the view is, or 0 if it is not. */
  stalenessMs = 0;
  /** Why the cluster will not take the edits, or not give the text. */
  refusal?: Error;

  private queue: WatchEvent[] = [];
  private closed = new AbortController();
  private stream = new AbortController();
  private waiting: (() => void)[] = [];
  /** When the stream first spoke, and whether it has caught up since. */
  private opened?: number;
  private live = false;
  /** Since when every status has been stale, on whichever streams. */
  private staleSince?: number;
  private seeking = false;
  private keeping = true;
  private heard = performance.now();

  constructor(
    readonly client: Client,
    readonly doc: string,
    readonly sync: Sync,
    private host: Host,
    public author?: string,
  ) {}

  /** Reads the text that a draft was made on or, if that version has been forgotten, the newest. */
  static async resume(client: Client, doc: string, draft: Draft, signal?: AbortSignal): Promise<Sync> {
    const writer = newWriter(draft.writer.replace(/\/[^/]*$/, ""));
    if (draft.exactlyAt) {
      try {
        return Sync.resume(draft, await client.read(doc, { at: draft.exactlyAt, signal }), false, writer);
      } catch (error) {
        if (!isUnknownVersion(error)) throw error;
      }
    }
    const { snapshot, complete } = await readNewest(client, doc, draft.sent?.saved ? [draft.sent.saved] : [], signal);
    return Sync.resume(draft, snapshot, complete, writer);
  }

  /** For how long no site has sent anything. */
  get silentMs(): number {
    return performance.now() - this.heard;
  }

  get signedOut(): boolean {
    return isFinal(this.refusal) && this.refusal.status === 401;
  }

  /** Runs until `close`. */
  async run(): Promise<void> {
    await Promise.all([this.repeat(() => this.send()), this.repeat(() => this.follow())]);
  }

  close(): void {
    this.closed.abort();
    this.advance();
  }

  /** Records sorted changes that the person made to the view. */
  type(changes: Change[]): void {
    this.sync.type(changes);
    this.keep();
    this.advance();
  }

  /** Records what the person has done to the structure. */
  state(statements: readonly Stated[]): void {
    this.sync.state(statements);
    this.keep();
    this.advance();
  }

  /** Forgets a change that was set aside, once the person has placed or discarded it. */
  dismiss(change: SetAside): void {
    this.sync.setAside = this.sync.setAside.filter((other) => other !== change);
    this.keep();
  }

  /** Takes over changes that another session set aside. */
  adopt(changes: readonly SetAside[]): void {
    this.sync.setAside = [...this.sync.setAside, ...changes];
    this.keep();
  }

  /** Keeps something with the unsaved typing, or stores it again after a change, until `release`. */
  hold(held: Held): void {
    if (!this.sync.held.includes(held)) this.sync.held = [...this.sync.held, held];
    this.keep();
  }

  release(held: Held): void {
    this.sync.held = this.sync.held.filter((other) => other !== held);
    this.keep();
  }

  /** Resolves once something that is held has offsets at `sync.version`, or has lost its place. */
  async placed(held: Held): Promise<void> {
    await this.until(() => held.lost || held.changes.every((range) => this.sync.hasOffsets(range)));
  }

  /** Resolves once everything typed is on two sites' disks, and in the text at `sync.version`, or has been set aside. */
  async saved(): Promise<void> {
    await this.until(() => this.sync.settled);
  }

  private async repeat(step: () => Promise<void>): Promise<void> {
    while (!this.closed.signal.aborted) {
      try {
        await step();
      } catch (error) {
        if (this.closed.signal.aborted) return;
        if (!isFinal(error)) throw error;
        this.refusal = error;
        await pause(afterRefusalMs);
      }
    }
  }

  private async send(): Promise<void> {
    const { sync } = this;
    const edit = await this.until(() => sync.outgoing(this.live, this.author));
    this.keep();
    try {
      const ack = await this.client.call<Ack>(`${docPath(this.doc)}/${routeOf(edit)}`, { body: edit }, this.closed.signal);
      this.refusal = undefined;
      sync.acknowledged(edit, ack.version, ack.overlap);
      void this.expectEcho(edit.id);
    } catch (error) {
      if (!isFinal(error)) throw error;
      const version = error.code === "id_reused" && sync.onLastWording && (await this.findInHistory(edit));
      if (version) sync.savedEarlier(edit, version);
      else sync.refused(edit, error.code);
      if (error.code !== "version_too_old" && error.code !== "id_reused") throw error;
    } finally {
      this.keep();
      this.advance();
    }
  }

  /**
   * The version in which the cluster has this edit's words under its ID. An earlier page may have sent them on
   * another base, or with a credential that spells the author's name otherwise.
   */
  private async findInHistory({ id, author, patches }: Edit): Promise<string | undefined> {
    const signal = AbortSignal.any([this.closed.signal, AbortSignal.timeout(searchMs)]);
    const entries = this.client.review(this.doc).history({ author, fresh: true, signal });
    const entry = await findAmong(entries, mostSearched, (other) => other.id === id).catch(() => undefined);
    if (!entry) return undefined;
    const [made, words] = [entry.patches ?? [], patches.map((patch) => patch.slice?.text ?? patch.insert ?? "").join("")];
    const inserted = made.map((patch) => patch.inserted).join("") === words;
    const deleted = countPoints(made.map((patch) => patch.deleted).join(""));
    return inserted && deleted === patches.reduce((sum, patch) => sum + (patch.delete ?? 0), 0) ? entry.version : undefined;
  }

  private async follow(): Promise<void> {
    const { sync } = this;
    const missing = sync.missing();
    if (missing) await this.recover(missing);
    this.stream = new AbortController();
    this.advance();
    let connections = 0;
    const since = () => {
      this.hangUp();
      if (connections++ > 0) sync.interrupted();
      this.advance();
      return sync.version;
    };
    try {
      await this.client.watch(this.doc, since, (events) => this.enqueue(events), this.stream.signal);
    } catch (error) {
      if (this.stream.signal.aborted) return;
      if (!isUnknownVersion(error)) throw error;
      sync.lose();
      await this.until(() => sync.missing());
    } finally {
      this.hangUp();
    }
  }

  /** Finishes with one connection's events, before anything is asked of the next. That one repeats any that had to wait. */
  private hangUp(): void {
    if (!this.host.busy?.()) this.flush();
    this.queue = [];
    this.opened = undefined;
    this.live = false;
  }

  /** Brings the view up to date without the stream: by the cluster's account if there is one, and else from a new text. */
  private async recover(missing: CatchUpRequest): Promise<void> {
    const { sync, host } = this;
    const answer = sync.lost ? undefined : await this.askCatchUp(missing);
    if (answer) {
      await this.whenIdle(() => {
        const { changes, overlaps } = sync.caughtUp(answer);
        host.show(changes, overlaps);
      });
    }
    if (sync.adrift) {
      const { snapshot, complete } = await readNewest(this.client, this.doc, [sync.version, sync.latest], this.closed.signal);
      await this.whenIdle(() => {
        sync.startOver(snapshot, complete);
        host.startOver(snapshot.text);
      });
    }
    this.heard = performance.now();
    host.heard?.([{ patches: null }]);
    this.keep();
  }

  private async askCatchUp({ own, ...request }: CatchUpRequest): Promise<CatchUp | undefined> {
    const sentTo = (route: string) => own.filter((edit) => routeOf(edit) === route);
    const body = { ...request, own: sentTo("edits"), own_structure: sentTo("structure") };
    try {
      return await this.client.call<CatchUp>(`${docPath(this.doc)}/catch-up`, { body }, this.closed.signal);
    } catch (error) {
      if (isUnknownVersion(error) || (isFinal(error) && error.code === "too_large")) return undefined;
      throw error;
    }
  }

  private async whenIdle(work: () => void): Promise<void> {
    while (this.host.busy?.()) await pause(whileBusyMs);
    work();
  }

  private enqueue(events: WatchEvent[]): void {
    this.heard = performance.now();
    this.opened ??= this.heard;
    if (this.queue.length === 0 && events.length > 0) this.host.schedule(() => this.flush());
    for (const event of events) this.queue.push(event);
  }

  /** The view changes only here and in `recover`, together with the Sync, so the two always agree when a key is pressed. */
  private flush(): void {
    if (this.host.busy?.()) return this.waitForView();
    const changes: Change[][] = [];
    const cursors: Cursor[] = [];
    for (const event of this.queue.splice(0)) {
      if (event.type === "cursor") cursors.push(event.data);
      if (event.type === "status") this.noteStatus(event.data);
      // A reset's site may be behind what the person has seen. Another site may be able to do better.
      if (event.type === "reset") this.sync.lose();
      if (event.type !== "change") continue;
      const merge = this.sync.receive(event.data);
      changes.push(merge.changes);
      if (merge.overlaps.length > 0) this.host.show(changes.splice(0).flat(), merge.overlaps);
      if (!this.sync.adrift) this.host.heard?.(event.data.edits);
      this.live = true;
    }
    this.host.show(changes.flat(), []);
    for (const cursor of cursors) this.host.cursor?.(cursor);
    if (!this.sync.unsaved) this.keep();
    this.advance();
  }

  /** Statuses that follow no change need not wait with the rest. Until a stream's first is heard, nothing is sent. */
  private waitForView(): void {
    for (let next; (next = this.queue[0])?.type === "status"; this.queue.shift()) this.noteStatus(next.data);
    if (this.queue.length > 0) this.host.schedule(() => this.flush());
    this.advance();
  }

  private noteStatus({ stale, staleness_ms }: Status): void {
    if (!this.sync.unsaved) this.refusal = undefined;
    const now = performance.now();
    this.staleSince = stale ? (this.staleSince ?? now) : undefined;
    // While no site takes our edit we move from one to the next, and no single stream lasts long.
    if (stale && now - Math.min(this.opened!, this.staleSince!) < openingMs) return;
    this.live = true;
    this.stalenessMs = stale ? staleness_ms : 0;
    if (this.seeking) return;
    this.seeking = true;
    const move = stale ? this.client.seekFresh(this.doc) : this.sync.settled && this.client.goHome(this.doc);
    void Promise.resolve(move).finally(() => (this.seeking = false));
  }

  private async expectEcho(id: string): Promise<void> {
    await pause(echoMs);
    if (this.sync.awaited !== id) return;
    await this.whenIdle(() => {
      this.flush();
      if (this.sync.awaited === id) this.sync.lose();
      this.advance();
    });
  }

  private keep(): void {
    if (this.closed.signal.aborted) return;
    const draft = this.sync.draft();
    if (draft || this.keeping) this.host.keep(draft);
    this.keeping = !!draft;
  }

  /** Lets both loops look at the new state. */
  private advance(): void {
    if (this.sync.missing() || this.closed.signal.aborted) this.stream.abort();
    for (const wake of this.waiting.splice(0)) wake();
  }

  private async until<T>(ready: () => T | undefined | false): Promise<T> {
    for (;;) {
      this.closed.signal.throwIfAborted();
      const value = ready();
      if (value) return value;
      await new Promise<void>((resolve) => this.waiting.push(resolve));
    }
  }
}

async function findAmong<T>(items: AsyncIterable<T>, most: number, wanted: (item: T) => boolean): Promise<T | undefined> {
  for await (const item of items) {
    if (wanted(item)) return item;
    if (--most === 0) break;
  }
  return undefined;
}

/** Reads a text that includes some versions. If the cluster has given those up, it reads what is left, which is not `complete`. */
async function readNewest(
  client: Client,
  doc: string,
  after: string[],
  signal?: AbortSignal,
): Promise<{ snapshot: Snapshot; complete: boolean }> {
  try {
    return { snapshot: await client.read(doc, { after, signal }), complete: true };
  } catch (error) {
    if (!isUnknownVersion(error)) throw error;
    return { snapshot: await client.read(doc, { fresh: true, signal }), complete: false };
  }
}
