import { type Ack, type Held, isFinal, type Me, type Patch, type Session, type StructureOperation } from "../client";
import { pause } from "../client/client";
import type { Query } from "../client/link";
import { idInPath } from "../client/path";
import { claim, loadDraft, outboxKey, outboxKeys, storeDraft } from "../editor/drafts";
import type { Change } from "../sync/change";
import { change } from "../ui/changes";
import { clip, sentence } from "../ui/words";
import { decisionName } from "./decision-names";
import { partsOf, type Pasted } from "./pasted";

const afterSignOutMs = 2000;
/** Browsers finish a request of up to 64 kB for a page that has closed. */
const keepaliveUnits = 16_000;
const obsolete = "An earlier version of the editor left this formatting unsaved. The words are saved: check their tables and their look.";
const decidedAlready = "You have decided this already, and that is waiting for a site.";
const placeLost = "The document has changed too much since, so its place is lost.";

/** A suggestion, a comment, a decision or an earlier page's formatting that the cluster has yet to confirm. */
export interface Outgoing {
  route: "edits" | "comments" | "structure" | "decision";
  /** A decision's own route, such as `suggestions/ID/accept`. */
  path?: string;
  method?: "PATCH" | "DELETE";
  /** Of a decision that has no body. */
  query?: Query;
  /** A comment goes to the other side. */
  external?: boolean;
  mentions?: string[];
  id: string;
  /** Without one, it is held until the words that it is about are saved, or there is only something to withdraw. */
  body?: object;
  /** Formatting that a page of 0.2 left, one operation for each range of its place. */
  operations?: StructureOperation[];
  /** The person's earlier suggestion, which this one takes the place of. */
  withdraws?: string;
  /** The shorter suggestions that it grew from. Their positions count from its start. */
  earlier?: Change[];
  /** The words that it moves, which its new words have in this order. Their positions count from its start. */
  moved?: Change[];
  /** The formatted words among its new ones, in order. */
  pasted?: Pasted[];
  /** It has been sent, so its ID stands for this body for good, and any page may repeat it. */
  isFixed?: boolean;
  /** For showing to the person: the words that it is about, and those that they typed. */
  about: string;
  typed: string;
  /** Why the cluster will not take it. */
  refusal?: string;
  /** Gives the body offsets at the newest version, and reports whether it could. Only the page that made it can. */
  reword?(): boolean;
}

/** Accepts, rejects, resolves, reopens, counters, settles, amends or deletes something. Each is safe to repeat, however much later. */
export type Decision = Required<Pick<Outgoing, "path" | "about" | "typed">> & Pick<Outgoing, "body" | "method" | "query">;

/**
 * Keeps suggestions, comments and decisions in the browser until they are on two sites' disks, and sends them in order, each once.
 * One that is about unsaved typing is held in that typing's draft, so that whoever finishes the draft can place it.
 */
export class Outbox {
  /** Whether the browser had room for them. */
  stored = true;
  /** Called when one has been confirmed, refused, discarded or taken over from another page. */
  changed = () => {};
  /** Called whenever one may have begun or ceased to wait. */
  kept = () => {};
  /** Called when a comment has had to be saved without its mentions. */
  unmentioned = () => {};
  /** Called once for each suggestion that an earlier page, or another, has yet to save. Only one that is held has a `place`. */
  inherited = async (_item: Outgoing, _place?: Change[]) => {};

  /** Where they are stored. */
  readonly key: string;

  private items: Outgoing[] = [];
  private queue = Promise.resolve();
  /** For each comment, suggestion or conflict, the end of the latest decision on it. */
  private decided = new Map<string, Promise<unknown>>();
  /** The items that this page has made or been told of. */
  private known = new Set<string>();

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

  /** Stores an item that may still change, with its place in the view. If the page goes, the next one sends it as it is. */
  place(item: Outgoing, changes: Change[]): void {
    const { session } = this;
    const hasOffsets = changes.every((range) => session.sync.hasOffsets(range));
    this.release(item);
    item.body = hasOffsets ? bodyOf(item, changes, session) : undefined;
    if (!hasOffsets) session.hold({ what: item, changes });
    this.keep(item);
  }

  /** Resolves once the item is confirmed, or has its `refusal`. Its body must no longer change. */
  send(item: Outgoing): Promise<void> {
    item.isFixed = true;
    this.known.add(nameOf(item));
    this.keep(item);
    // A reply reopens its thread, so it must not overtake a resolution, nor be overtaken by one.
    const thread = (item.body as { reply_to?: string } | undefined)?.reply_to;
    const path = thread === undefined ? item.path : `comments/${idInPath(thread)}`;
    const earlier = thread === undefined ? undefined : this.decided.get(subjectOf(path!));
    this.queue = Promise.all([this.queue, earlier?.catch(() => {})]).then(() => this.deliver(item));
    if (path) this.decided.set(subjectOf(path), this.queue);
    return this.queue;
  }

  /** Asks what has become of a suggestion, by sending it again under its ID. Later items wait for the answer. */
  isPending(item: Outgoing): Promise<boolean> {
    const { client, doc } = this.session;
    const answer = this.queue
      .then(() => client.write<Ack>(doc, routeFor(item), { body: { ...item.body, id: item.id } }))
      .then(({ state }) => state === "pending")
      .catch((error) => {
        if (!this.items.includes(item)) item.refusal = error.message; // The page that has it lists it.
        return false;
      });
    this.queue = answer.then(() => {});
    return answer;
  }

  /**
   * Sends a decision, which waits only for earlier ones on the same thing, and throws its refusal.
   * If the page goes first, the next one sends it, and lists any refusal.
   */
  async decide(decision: Decision): Promise<void> {
    const { client } = this.session;
    const subject = subjectOf(decision.path);
    if (subject.startsWith("suggestions/") && this.decisionOn(subject)) throw new Error(decidedAlready);
    const item: Outgoing = { ...decision, route: "decision", id: client.nextID() };
    this.keep(item);
    const earlier = Promise.allSettled([this.decided.get(subject)]);
    const what = `${sentence(decisionName(decision)).slice(0, -1)}: “${clip(decision.about, 60)}”`;
    const post = (cancelled: AbortSignal) => earlier.then(() => (cancelled.throwIfAborted(), this.post(item)));
    const posted = change(client, what, post, { isKept: true });
    this.decided.set(subject, Promise.allSettled([earlier, posted]));
    try {
      await posted;
    } finally {
      this.discard(item);
    }
  }

  /** The person's decision that has yet to be answered, on something such as `suggestions/ID`. */
  decisionOn(subject: string): Outgoing | undefined {
    return this.items.find(({ path, refusal }) => path && !refusal && subjectOf(path) === subject);
  }

  discard(item: Outgoing): void {
    this.items = this.items.filter((other) => other !== item);
    this.release(item);
    this.store();
    this.changed();
  }

  /** Takes over what another session holds, whose typing is saved. */
  adoptHeld(finished: Session): void {
    for (const held of heldIn(finished)) void this.send(complete(held, finished));
  }

  /** Takes over what earlier and other pages of this document leave behind, now and as they close. */
  adoptOthers(): void {
    for (const { what, changes, disturbed, lost } of heldIn(this.session)) {
      void this.send(what);
      if (what.route === "edits" && !disturbed && !lost) void this.inherited(what, changes);
    }
    const seen = new Set([this.key]);
    const adopt = async (key: string) => {
      const items = ((await claim(key)) && loadDraft<Outgoing[]>(key)) || [];
      for (const item of items) {
        this.announce(item);
        void this.send(item);
      }
      if (items.length > 0 && this.stored) storeDraft(key, undefined);
      this.changed();
    };
    const look = () => {
      for (const key of outboxKeys(this.session.doc, this.me)) {
        for (const item of loadDraft<Outgoing[]>(key) ?? []) if (item.isFixed) this.announce(item);
        if (!seen.has(key)) void adopt(key);
        seen.add(key);
      }
    };
    look();
    addEventListener("storage", look);
  }

  private announce(item: Outgoing): void {
    if (item.route === "edits" && !item.refusal && !this.known.has(nameOf(item))) void this.inherited(item);
    this.known.add(nameOf(item));
  }

  private keep(item: Outgoing): void {
    if (!this.items.includes(item)) this.items.push(item);
    this.store();
  }

  private store(): void {
    const free = this.items.filter((item) => !this.heldFor(item));
    this.stored = storeDraft(this.key, free.length > 0 ? free : undefined);
    this.kept();
  }

  private heldFor(item: Outgoing): Held<Outgoing> | undefined {
    return heldIn(this.session).find(({ what }) => what === item);
  }

  private release(item: Outgoing): void {
    const held = this.heldFor(item);
    if (held) this.session.release(held);
  }

  private async waitForOffsets(item: Outgoing): Promise<void> {
    const held = this.heldFor(item);
    if (!held) return;
    await this.session.placed(held);
    complete(held, this.session);
    this.release(item);
    this.store();
  }

  private async deliver(item: Outgoing): Promise<void> {
    for (;;) {
      await this.waitForOffsets(item);
      if (isObsolete(item)) item.refusal = obsolete;
      this.store();
      if (item.refusal) return this.changed();
      try {
        await this.post(item);
        return this.discard(item);
      } catch (error) {
        if (!isFinal(error)) throw error;
        const tooOld = error.code === "version_too_old";
        if (error.status !== 401 && !(tooOld && item.reword?.())) {
          item.refusal = tooOld ? placeLost : error.message;
          this.store();
          return this.changed();
        }
        this.store();
        await pause(afterSignOutMs);
      }
    }
  }

  private async post(item: Outgoing): Promise<void> {
    const { path, method, id, body, withdraws } = item;
    const { client, doc, author } = this.session;
    if (path)
      return void (await client.write(doc, path, {
        method: method ?? "POST",
        ...(body
          ? { body: { ...body, id, author } }
          : { query: { ...item.query, author, key: path.startsWith("comments/") && !method ? id : undefined } }),
      }));
    const ignoring = (status: number[]) => (error: unknown) => {
      if (!isFinal(error) || !status.includes(error.status)) throw error;
    };
    // A 409 means that an earlier wording got through.
    const call = { body: { ...body, id }, keepalive: JSON.stringify(body ?? {}).length < keepaliveUnits };
    // Until an upgrade is finished, a comment can mention nobody. Its words must still be saved.
    const withoutMentions = async (error: unknown) => {
      if (!isFinal(error) || error.code !== "format_off" || item.route !== "comments") throw error;
      await client.write(doc, "comments", { ...call, body: { ...call.body, mentions: undefined } });
      this.unmentioned();
    };
    if (body)
      await client
        .write(doc, routeFor(item), call)
        .catch(withoutMentions)
        .catch(ignoring([409]));
    // The earlier suggestion may have been decided meanwhile, or never have been taken.
    if (withdraws)
      await client
        .review(doc, author)
        .reject(withdraws)
        .catch(ignoring([403, 404, 409, 410]));
  }
}

const routeFor = ({ route, body }: Outgoing) =>
  (body as { patches?: Patch[] } | undefined)?.patches?.some(({ slice }) => slice) ? "structure" : route;

const subjectOf = (path: string) => path.split("/", 2).join("/");

/** A suggestion and its withdrawal have one ID. */
const nameOf = ({ id, withdraws }: Outgoing) => `${id} ${withdraws}`;

const heldIn = ({ sync }: Session) => sync.held as readonly Held<Outgoing>[];

/** Gives an item that was held its body, now that its words are saved, or else its refusal. */
function complete({ what: item, changes, disturbed, lost }: Held<Outgoing>, session: Session): Outgoing {
  if (lost) item.refusal = placeLost;
  else if (disturbed && item.route !== "comments") item.refusal = "Its words were changed before it could be saved.";
  else if (item.operations) item.body = formattingOf(item.operations, changes, session);
  else item.body = bodyOf(item, changes, session);
  return item;
}

function formattingOf(held: StructureOperation[], places: Change[], { sync, author }: Session): object {
  const operations = held.map((operation, i) => ({ ...operation, from: sync.toOffset(places[i].from), to: sync.toOffset(places[i].to) }));
  return { base: sync.version, author, operations };
}

/** Whether it has formatting that 0.2 could send, and the cluster no longer takes as it was meant. */
function isObsolete({ body, operations }: Outgoing): boolean {
  const all = operations ?? (body as Pick<Outgoing, "operations"> | undefined)?.operations ?? [];
  return all.some(({ op, set }) => ["enter_cell", "leave_table", "move_object"].includes(op) || (set as { hidden?: boolean })?.hidden);
}

function bodyOf(
  { route, typed, external, mentions, moved = [], pasted = [] }: Outgoing,
  changes: Change[],
  { sync, author }: Session,
): object | undefined {
  const inOffsets = changes.map(({ from, to, insert }) => ({ from: sync.toOffset(from), to: sync.toOffset(to), insert }));
  if (route === "comments")
    return { base: sync.version, from: inOffsets[0].from, to: inOffsets[0].to, text: typed, external, mentions, author };
  const sources = moved.map(({ from, to, insert }) => ({
    from: sync.toOffset(changes[0].from + from),
    to: sync.toOffset(changes[0].from + to),
    insert,
  }));
  const patches = inOffsets.flatMap(({ from, to, insert }) =>
    partsOf(insert, pasted).flatMap((part, i, { length }): Patch[] =>
      typeof part === "string"
        ? patchesOf({ from, to: i === length - 1 ? to : from, insert: part }, sources, sync.version)
        : [{ at: from, slice: part }],
    ),
  );
  return patches.length > 0 ? { base: sync.version, mode: "suggest", author, patches } : undefined;
}

/** Moved words are copied from their place, so that they bring their formatting, notes and links. */
function patchesOf({ from: at, to, insert }: Change, sources: Change[], version: string): Patch[] {
  const patches: Patch[] = [];
  for (const { insert: words, ...range } of sources) {
    const start = insert.indexOf(words);
    if (start < 0) continue;
    if (start > 0) patches.push({ at, insert: insert.slice(0, start) });
    patches.push({ at, copy: { version, ...range } });
    insert = insert.slice(start + words.length);
  }
  return insert === "" && at === to ? patches : [...patches, { at, delete: to - at, insert }];
}
