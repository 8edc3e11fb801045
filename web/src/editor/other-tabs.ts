import { type Draft, isFinal, Session } from "../client";
import type { Overlap } from "../sync/overlap";
import type { Visit } from "../ui/visit";
import { claim, draftKeys, loadDraft, onAskedBack, outboxKeys, storeDraft, Unstored } from "./drafts";
import { resume } from "./open";

/** What the open page is told of another tab's draft. */
export interface Heir {
  overlaps(overlaps: Overlap[]): void;
  /** Takes over what the session has set aside or holds, and reports whether it could store that. */
  adopt(finished: Session): boolean;
}

/** One draft that this page is finishing, or waiting to. */
interface Job {
  stop: AbortController;
  session?: Session;
  refusal?: Error;
}

/** Knows what this browser's other tabs have not saved in a document, and finishes their drafts as they close. Their text arrives like anyone else's. */
export class OtherTabs {
  private jobs = new Map<string, Job>();
  private unstored: Unstored;

  /** `ownKeys` are where this page stores its draft, and then its outbox. */
  constructor(
    private visit: Visit,
    private own: Session,
    private ownKeys: [string, string],
    private heir: Heir,
  ) {
    this.unstored = new Unstored(own.doc, visit.me, ownKeys[0]);
  }

  get unsaved(): boolean {
    const { doc } = this.own;
    const keys = [...draftKeys(doc, this.visit.me), ...outboxKeys(doc, this.visit.me)];
    return this.unstored.elsewhere || keys.some((key) => !this.ownKeys.includes(key));
  }

  /** Why the cluster will not take a draft that this page has tried to finish. */
  get refusal(): Error | undefined {
    const refusals = [...this.jobs].map(([key, job]) => (key in localStorage ? (job.refusal ?? job.session?.refusal) : undefined));
    return refusals.find((refusal) => refusal);
  }

  start(): void {
    onAskedBack((key) => this.jobs.get(key)?.stop.abort());
    addEventListener("storage", () => this.look());
    this.look();
  }

  /** Tells the other tabs whether this one has work that is only in its memory, and learns the same of them. */
  exchange(hasUnstored: boolean): void {
    void this.unstored.exchange(hasUnstored);
  }

  private look(): void {
    for (const key of draftKeys(this.own.doc, this.visit.me)) if (key !== this.ownKeys[0] && !this.jobs.has(key)) void this.take(key);
  }

  private async take(key: string): Promise<void> {
    const job: Job = { stop: new AbortController() };
    this.jobs.set(key, job);
    const release = await claim(key);
    try {
      const draft = release && loadDraft(key);
      if (draft) await this.finish(key, draft, job);
    } catch (error) {
      // A draft that the cluster refuses stays where it is, for a later visit.
      if (!job.stop.signal.aborted) job.refusal = error as Error;
      if (job.refusal && !isFinal(error)) reportError(error);
    }
    release?.();
    if (!job.refusal) this.jobs.delete(key);
    if (job.stop.signal.aborted) this.look();
  }

  private async finish(key: string, draft: Draft, job: Job): Promise<void> {
    const { client, doc, author } = this.own;
    const { signal } = job.stop;
    const host = {
      show: (_: unknown, overlaps: Overlap[]) => this.heir.overlaps(overlaps),
      startOver: () => {},
      keep: (next?: Draft) => void storeDraft(key, next),
      schedule: (flush: () => void) => void setTimeout(flush),
    };
    const sync = await resume(this.visit, doc, draft, signal);
    signal.throwIfAborted();
    const session = (job.session = new Session(client, doc, sync, host, author));
    signal.addEventListener("abort", () => session.close());
    void session.run();
    await session.saved();
    session.close();
    if (sync.setAside.length + sync.held.length > 0 && !this.heir.adopt(session))
      job.refusal = new Error("The browser has no room for the changes of a tab that was closed.");
    else storeDraft(key, undefined);
  }
}
