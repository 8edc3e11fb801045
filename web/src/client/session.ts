import type { Change } from "../sync/change";
import type { Overlap } from "../sync/overlap";
import { type Draft, Sync } from "../sync/sync";
import { type Client, pause } from "./client";
import { type Ack, type Cursor, isRefusal, type Snapshot, type Status, type WatchEvent } from "./protocol";

/** What a session needs from the page that shows it. */
export interface Host {
  /** Applies changes to the view, each to the result of the one before. */
  show(changes: Change[], overlaps: Overlap[]): void;
  /** Stores what is unsaved before returning. Without a draft, nothing is. */
  keep(draft: Draft | undefined): void;
  /** Calls `flush` soon. Events wait for it, so that a burst costs one redraw. */
  schedule(flush: () => void): void;
  cursor?(cursor: Cursor): void;
}

/** How long an acknowledged edit may stay out of the stream before the text is read again. */
const echoMs = 5000;
/** A new stream calls itself stale while it catches up. That is believed only after so long. */
const openingMs = 1500;
const afterRefusalMs = 2000;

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
  static async resume(client: Client, doc: string, draft: Draft): Promise<Sync> {
    const snapshot = await client.read(doc, { at: draft.version }).catch(() => client.read(doc, { after: [] }));
    return Sync.resume(draft, snapshot);
  }

  /** For how long no site has sent anything. */
  get silentMs(): number {
    return performance.now() - this.heard;
  }

  get signedOut(): boolean {
    return isRefusal(this.refusal) && this.refusal.status === 401;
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

  /** Resolves once everything typed is on two sites' disks, and in the text at `sync.version`. */
  async saved(): Promise<void> {
    await this.until(() => this.sync.settled);
  }

  private async repeat(step: () => Promise<void>): Promise<void> {
    while (!this.closed.signal.aborted) {
      try {
        await step();
      } catch (error) {
        if (this.closed.signal.aborted) return;
        if (!isRefusal(error)) throw error;
        this.refusal = error;
        await pause(afterRefusalMs);
      }
    }
  }

  private async send(): Promise<void> {
    const { sync } = this;
    const edit = await this.until(() => sync.outgoing(this.live));
    this.keep();
    try {
      const ack = await this.client.call<Ack>(`/v1/docs/${this.doc}/edits`, { body: { ...edit, author: this.author } }, this.closed.signal);
      this.refusal = undefined;
      sync.acknowledged(edit, ack.version);
      void pause(echoMs).then(() => sync.awaited === edit.id && this.lose());
    } catch (error) {
      if (!isRefusal(error)) throw error;
      sync.refused(edit, error.code);
      if (error.code !== "version_too_old") throw error;
    } finally {
      this.keep();
      this.advance();
    }
  }

  private async follow(): Promise<void> {
    const { sync } = this;
    if (sync.adrift) {
      const { changes, overlaps } = sync.reread(await this.read(await this.until(() => sync.missing())));
      this.heard = performance.now();
      this.host.show(changes, overlaps);
      this.keep();
    }
    this.stream = new AbortController();
    this.advance();
    const since = () => (this.hangUp(), sync.version);
    try {
      await this.client.watch(this.doc, since, (events) => this.enqueue(events), this.stream.signal);
    } catch (error) {
      if (isRefusal(error) && (error.status === 410 || error.status === 400)) sync.lose();
      else if (!this.stream.signal.aborted) throw error;
    } finally {
      this.hangUp();
    }
  }

  /** Finishes with one connection's events, before anything is asked of the next. */
  private hangUp(): void {
    this.flush();
    this.opened = undefined;
    this.live = false;
  }

  private async read(after: string[]): Promise<Snapshot> {
    const { signal } = this.closed;
    return this.client.read(this.doc, { after, signal }).catch((error) => {
      // A draft can outlive its cluster, whose successor takes its versions for forgeries.
      if (isRefusal(error) && error.status === 400) return this.client.read(this.doc, { fresh: true, signal });
      throw error;
    });
  }

  private enqueue(events: WatchEvent[]): void {
    this.heard = performance.now();
    this.opened ??= this.heard;
    if (this.queue.length === 0 && events.length > 0) this.host.schedule(() => this.flush());
    for (const event of events) this.queue.push(event);
  }

  /** The view changes only here and in `follow`, together with the Sync, so the two always agree when a key is pressed. */
  private flush(): void {
    const changes: Change[][] = [];
    const cursors: Cursor[] = [];
    for (const event of this.queue.splice(0)) {
      if (event.type === "cursor") cursors.push(event.data);
      if (event.type === "status") this.noteStatus(event.data);
      // A reset's site may be behind what the person has seen. A read can insist that it is not.
      if (event.type === "reset") this.sync.lose();
      if (event.type !== "change") continue;
      const merge = this.sync.receive(event.data);
      changes.push(merge.changes);
      if (merge.overlaps.length > 0) this.host.show(changes.splice(0).flat(), merge.overlaps);
      this.live = true;
    }
    this.host.show(changes.flat(), []);
    for (const cursor of cursors) this.host.cursor?.(cursor);
    if (!this.sync.unsaved) this.keep();
    this.advance();
  }

  private noteStatus({ stale, staleness_ms }: Status): void {
    if (!this.sync.unsaved) this.refusal = undefined;
    if (stale && performance.now() - this.opened! < openingMs) return;
    this.live = true;
    this.stalenessMs = stale ? staleness_ms : 0;
    if (this.seeking) return;
    this.seeking = true;
    const move = stale ? this.client.seekFresh(this.doc) : this.sync.settled && this.client.goHome(this.doc);
    void Promise.resolve(move).finally(() => (this.seeking = false));
  }

  private lose(): void {
    this.flush();
    if (this.sync.awaited) this.sync.lose();
    this.advance();
  }

  private keep(): void {
    if (this.closed.signal.aborted) return;
    const draft = this.sync.draft();
    if (draft || this.keeping) this.host.keep(draft);
    this.keeping = !!draft;
  }

  /** Lets both loops look at the new state. */
  private advance(): void {
    if (this.sync.adrift || this.closed.signal.aborted) this.stream.abort();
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
