import { isRefusal, type Me, type Session } from "../client";
import { pause } from "../client/client";
import { claim, loadDraft, outboxKey, outboxKeys, storeDraft } from "../editor/drafts";

const afterSignOutMs = 2000;
/** Browsers finish a request of up to 64 kB for a page that has closed. */
const keepaliveUnits = 16_000;

/** A suggestion or a comment of the person's that the cluster has yet to confirm. */
export interface Outgoing {
  route: "edits" | "comments";
  id: string;
  /** Without one, there is only something to withdraw. */
  body?: object;
  /** The person's earlier suggestion, which this one takes the place of. */
  withdraws?: string;
  /** For showing to the person: the words that it is about, and those that they typed. */
  about: string;
  typed: string;
  /** Why the cluster will not take it. */
  refusal?: string;
  /** Its offsets are only approximate, because they were taken while some typing was unsaved. */
  provisional?: boolean;
  /** Gives the body offsets at the newest version, and reports whether it could. Only the page that made it can. */
  reword?(): boolean;
}

/** Keeps suggestions and comments in the browser until they are on two sites' disks, and sends them in order, each once. */
export class Outbox {
  /** Whether the browser had room for them. */
  stored = true;
  /** Called when one has been confirmed, refused, discarded or taken over from another page. */
  changed = () => {};

  private items: Outgoing[] = [];
  private queue = Promise.resolve();
  private key: string;

  constructor(
    private session: Session,
    private me: Me,
  ) {
    this.key = outboxKey(session.doc, me, session.client.nextID());
    void claim(this.key);
  }

  get all(): readonly Outgoing[] {
    return this.items;
  }

  get waiting(): boolean {
    return this.items.some((item) => !item.refusal);
  }

  get refused(): number {
    return this.items.filter((item) => item.refusal).length;
  }

  /** Stores an item that may still change. If the page goes, the next one sends it as it is. */
  keep(item: Outgoing): void {
    if (!this.items.includes(item)) this.items.push(item);
    this.store();
  }

  /** Resolves once the item is confirmed, or has its `refusal`. Its body must no longer change. */
  send(item: Outgoing): Promise<void> {
    this.keep(item);
    return (this.queue = this.queue.then(() => this.deliver(item)));
  }

  discard(item: Outgoing): void {
    this.items = this.items.filter((other) => other !== item);
    this.store();
    this.changed();
  }

  /** Takes over what other pages of this document leave behind, now and as they close. */
  adoptOthers(): void {
    const seen = new Set([this.key]);
    const adopt = async (key: string) => {
      const items = ((await claim(key)) && loadDraft<Outgoing[]>(key)) || [];
      for (const item of items) {
        if (item.refusal) this.keep(item);
        else void this.send(item);
      }
      if (items.length > 0 && this.stored) storeDraft(key, undefined);
      this.changed();
    };
    const look = () => {
      for (const key of outboxKeys(this.session.doc, this.me).filter((key) => !seen.has(key))) {
        seen.add(key);
        void adopt(key);
      }
    };
    look();
    addEventListener("storage", look);
  }

  private store(): void {
    this.stored = storeDraft(this.key, this.items.length > 0 ? this.items : undefined);
  }

  private async deliver(item: Outgoing): Promise<void> {
    if (item.provisional && item.reword) {
      await this.session.saved();
      item.reword();
      this.store();
    }
    for (;;) {
      try {
        await this.post(item);
        return this.discard(item);
      } catch (error) {
        if (!isRefusal(error)) throw error;
        const tooOld = error.code === "version_too_old";
        if (error.status !== 401 && !(tooOld && item.reword?.())) {
          item.refusal = tooOld ? "The document has changed too much since, so its place is lost." : error.message;
          this.store();
          return this.changed();
        }
        this.store();
        await pause(afterSignOutMs);
      }
    }
  }

  private async post({ route, id, body, withdraws }: Outgoing): Promise<void> {
    const { client, doc, author } = this.session;
    const ignoring = (status: number[]) => (error: unknown) => {
      if (!isRefusal(error) || !status.includes(error.status)) throw error;
    };
    // A 409 means that an earlier wording got through.
    const call = { body: { ...body, id }, keepalive: JSON.stringify(body ?? {}).length < keepaliveUnits };
    if (body) await client.write(doc, route, call).catch(ignoring([409]));
    // The earlier suggestion may have been decided meanwhile, or never have been taken.
    if (withdraws)
      await client
        .review(doc, author)
        .reject(withdraws)
        .catch(ignoring([403, 404, 409]));
  }
}
