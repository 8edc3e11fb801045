import type { Ack, Edit, Listed, Node, RangeEvent, Reading, Replacement, Share, Spread, Wall, WatchEvent } from "../api/protocol";
import type { Cap, Filing, Matter, MatterSettings, ModelPrices, Price, SpendRow, Waiting } from "../api/protocol";
import { GivenUp, isFinal, neverSet, Problem, routeOf, Uncertain, typistMark } from "../api/protocol";
import type { Slice } from "../api/structure";
import { Batcher } from "./batcher";
import { EventParser } from "./events";
import type { Hits, NeedsOptions, NeedsPage, SearchOptions } from "./search";
import { type DocEvent, type EventOptions, type EventPage, eventQuery, type Followed } from "./follow";
import { type Call, Link, own, OwnError, type Query } from "./link";
import { Lookout, overdueInWatchMs, Overtaken } from "./lookout";
import { Negotiation } from "./negotiation";
import { Owners } from "./owners";
import { docPath, idInPath } from "./path";
import { TooOld } from "./releases";
import type { Page } from "./requests";
import { Review } from "./review";

export interface Options {
  /** Nodes to try, the preferred one first. `discover` adds the rest. */
  urls: string[];
  credential?: string;
  /** Begins the IDs of this client's edits. With security on, it must be the credential's name. */
  name?: string;
}

export type WordExport = {
  after?: string;
  /** The firm's own copy, with internal comments, reasons and lost rewrites. */
  internal?: boolean;
  /** The agreed text only. That is refused as `unsettled` while a conflict is open, unless with `force`. */
  clean?: boolean;
  force?: boolean;
};

export interface ReadOptions {
  from?: number;
  to?: number;
  at?: string;
  // Rules out a text that lacks an acknowledged edit. Off because it waits for another site, and fails at one that is cut off; turn it on before
  // acting on what others wrote. Its gain was not measured; see journal/decisions/staying-fresh.md.
  fresh?: boolean;
  /** Versions that the text must include. By default, those of this client's edits. */
  after?: string[];
  signal?: AbortSignal;
}

export interface RangeOptions {
  from: number;
  to: number;
  /** The version that the offsets refer to. By default, the newest. */
  at?: string;
  /** The least time between two changes, in milliseconds. By default, 100. */
  every?: number;
}

/** A write, with an `id` only if it is being sent again. */
type Unnumbered<Write> = Omit<Write, "id"> & { id?: string };

/** Stands for writes that no known version includes. Like any list of several, it takes a fresh read. */
const unknownVersions = () => ["", ""];
/** The least wait after a node has shed a request. */
const shedMs = 250;
const homeEveryMs = 30_000;

const mattersPath = "/v1/matters";
const capsPath = "/v1/pool/caps";
const pricesPath = "/v1/pool/prices";
const wallsPath = "/v1/admin/walls";
/** An ETag that matches none. */
const noVersion = '"none"';

const randomText = (length: number) =>
  Array.from(crypto.getRandomValues(new Uint8Array(length)), (byte) => (byte % 36).toString(36)).join("");

/** A writer that nobody has used before. */
export function newWriter(name: string): string {
  return `${name}/${randomText(12)}`;
}

/** A writer for one person's keys. All its edits at a place are one side of a conflict, whatever their bases: see docs/review.md. */
export function newTypist(name: string): string {
  return newWriter(name + typistMark + randomText(8));
}

const idOf = (call?: Call) => ((call?.body as { id?: string } | undefined)?.id ?? call?.query?.id)?.toString();

/** Gives a call a key, which all its attempts share, and the version that it may replace. */
function fenced(call: Call, ifMatch?: string): Call {
  return { ...call, headers: { ...call.headers, "Idempotency-Key": randomText(24), ...(ifMatch && { "If-Match": ifMatch }) } };
}

/** The fields of a setting that restrict while they are there. */
type Limits = { etag?: string; limit?: number | null; agent_limit?: number | null; providers?: string[] | null };

/** Refuses to lift a limit that the caller has not seen. A node would take the version that the client has found for consent. */
function refuseLeftOut(present: Limits, sent: Limits = {}): void {
  const given = { ...sent, providers: sent.providers ?? undefined };
  const field = (["limit", "agent_limit", "providers"] as const).find((name) => present[name] != null && given[name] === undefined);
  if (!field) return;
  const detail = `Leaving ${field} out would lift what is set, so nothing was changed. Give it, or pass the ETag that you read as ifMatch.`;
  throw new Problem(428, "precondition_required", detail);
}

/**
 * A client of a Quillmesh cluster, for browsers and Node.js. It numbers edits, repeats a request at
 * another site until it has a definite answer, and reads its own writes wherever it ends up.
 */
export class Client {
  nodes: Node[];
  credential?: string;
  /** Requests that have gone unanswered since one was last answered. */
  failures = 0;

  private current = 0;
  private home: string;
  private lookedHome = 0;
  private leave = new AbortController();
  private lookout = new Lookout(() => this.nodes);
  private batcher = new Batcher(() => this.link);
  private owners: Owners;
  private ownersBatchers = new Map<string, Batcher>();
  private writer: string;
  private count = 0;
  private written = new Map<string, string[]>();

  constructor(options: Options) {
    this.nodes = options.urls.map((url) => ({ url, site: "" }));
    this.home = options.urls[0];
    this.owners = new Owners(options.urls);
    this.credential = options.credential;
    this.writer = newWriter(options.name ?? "client");
  }

  /** The node in use. Moving to another aborts whatever was asked through this link. */
  get link(): Link {
    return new Link(this.nodes[this.current], this.credential, this.leave.signal, this.lookout);
  }

  /** Learns the cluster's other nodes. */
  async discover(signal?: AbortSignal): Promise<void> {
    await this.persist(async (link) => {
      const { nodes } = await link.json<{ nodes: Node[] }>("/v1/nodes");
      // Whoever has come through a proxy may be unable to reach the nodes themselves.
      const isProxied = nodes.some((node) => node.public_url === link.node.url);
      const [self, ...others] = nodes.map((node) => ({ ...node, url: (isProxied && node.public_url) || node.url }));
      link.node.site = self.site;
      // The address that has just worked beats the one that the node gives for itself.
      if (link.node !== this.nodes[this.current]) return;
      // A node that has just restarted may not know of a site that is down.
      const unheard = this.nodes.filter(({ site }) => site !== "" && site !== self.site && !others.some((node) => node.site === site));
      this.nodes = [link.node, ...others, ...unheard];
      this.current = 0;
    }, signal);
  }

  /** Makes a request that is safe to repeat. It fails only on a refusal, or on `signal`. */
  call<T>(path: string, call?: Call, signal?: AbortSignal): Promise<T> {
    const attempt = (link: Link) => link.json<T>(path, call);
    const writes = call?.method ? call.method !== "GET" : call?.body !== undefined;
    return writes ? this.persistWrite(attempt, idOf(call), signal) : this.persist(attempt, signal);
  }

  create(doc: string): Promise<{ version: string }> {
    return this.write(doc, "", { method: "PUT" });
  }

  /**
   * Changes a setting at the path where it is read: a title, a budget, a legal hold or the limit. `ifMatch` is the ETag of the version to replace,
   * by default the present one. The refusal `changed` means that it has changed since. So a call that was given up never undoes a later one.
   * Only with `ifMatch` does it lift a limit or a list of providers by leaving that out.
   */
  async changeSetting<T>(path: string, call: Call, ifMatch?: string, signal?: AbortSignal): Promise<T> {
    if (ifMatch === undefined) {
      const present = await this.readSetting<Limits>(path, signal, { used: false }).catch((error) => {
        if (isFinal(error) && error.code === "no_such_matter") return { etag: neverSet };
        throw error;
      });
      refuseLeftOut(present, call.body as Limits | undefined);
      ifMatch = present.etag;
    }
    return this.call(path, fenced(call, ifMatch), signal);
  }

  private async etagOf(path: string, signal?: AbortSignal): Promise<string> {
    return (await this.readSetting(path, signal)).etag;
  }

  private async readSetting<T>(path: string, signal?: AbortSignal, query?: Query): Promise<T & { etag: string }> {
    let etag = noVersion;
    const setting = await this.call<T>(path, { query: { ...query, fresh: true }, onETag: (read) => (etag = read) }, signal);
    return { ...setting, etag };
  }

  /** The version of a share, a wall or a name's revocations. If no node can be sure of it, any node's will do. */
  private async versionInList(path: string, query: Query): Promise<string> {
    let [etag, tries] = [noVersion, 0];
    const onETag = (read: string) => (etag = read);
    await this.persist((link) => link.json(path, { query: { ...query, fresh: tries++ < this.nodes.length || undefined }, onETag }));
    return etag;
  }

  /** Erases a document for good, with its history. It is for an administrator. `ifMatch` is the ETag of its legal hold, by default the present one. */
  async erase(doc: string, ifMatch?: string): Promise<void> {
    ifMatch ??= await this.etagOf(`${docPath(doc)}/legal-hold`).catch((error) => {
      if (isFinal(error) && error.code === "no_such_document") return noVersion; // To erase it again is no error.
      throw error;
    });
    await this.call(docPath(doc), fenced({ method: "DELETE" }, ifMatch));
    this.written.set(doc, []);
  }

  /**
   * The documents: all, or those whose name or title has all the words of `search`. `onStale` is called if the list may be old.
   * They come by name unless `options` gives another order, and a page of `limit` is fetched only once its first is wanted.
   */
  documents(
    search?: string,
    onStale?: () => void,
    options: { order?: "name" | "title" | "changed"; matter?: string; limit?: number } = {},
  ): AsyncGenerator<Listed> {
    return this.items("/v1/docs", "docs", { ...options, q: search, fresh: this.written.size > 0 || undefined }, undefined, onStale);
  }

  async describe(doc: string, after?: string): Promise<Listed & { etag?: string }> {
    let etag: string | undefined;
    const listed = await this.including<Listed>(doc, after ? [after] : undefined, (link, query) =>
      link.json(`${docPath(doc)}/title`, { query, onETag: (read) => (etag = read) }),
    );
    return { ...listed, etag };
  }

  /** `ifMatch` is as for `changeSetting`. The answer has the new title's ETag. */
  async setTitle(doc: string, title: string, author?: string, ifMatch?: string): Promise<{ version: string; etag?: string }> {
    let etag: string | undefined;
    const call: Call = { method: "PUT", body: { title, author }, onETag: (made) => (etag = made) };
    const { version } = await this.changeSetting<{ version: string }>(`${docPath(doc)}/title`, call, ifMatch);
    this.noteWritten(doc, version);
    return { version, etag };
  }

  /** A document's suggestions, conflicts, comments and history. Without security, `author` says who acts. */
  review(doc: string, author?: string): Review {
    return new Review(this, doc, author);
  }

  /** Sends a document to the other side, and takes in their answers. */
  negotiation(doc: string, author?: string): Negotiation {
    return new Negotiation(this, doc, author);
  }

  /** The matters that the caller may see: all, or one client's. */
  matters(client?: string): AsyncGenerator<Matter> {
    return this.items(mattersPath, "matters", { client });
  }

  matter(id: string): Promise<Matter & { etag: string }> {
    return this.readSetting(`${mattersPath}/${idInPath(id)}`);
  }

  /** Creates a matter, or replaces all its settings. It is for an administrator. `ifMatch` is as for `changeSetting`, or `neverSet` only to create. */
  setMatter(id: string, settings: MatterSettings, ifMatch?: string): Promise<Waiting> {
    return this.changeSetting(`${mattersPath}/${idInPath(id)}`, { method: "PUT", body: settings }, ifMatch);
  }

  /** Says which matter a document is in. */
  filing(doc: string): Promise<Filing & { etag: string }> {
    return this.readSetting(`${docPath(doc)}/matter`);
  }

  /** Moves a document into a matter, and ends its shares. It is for an administrator. */
  refile(doc: string, matter: string, ifMatch?: string): Promise<Waiting> {
    return this.changeSetting(`${docPath(doc)}/matter`, { method: "PUT", body: { matter } }, ifMatch);
  }

  /** The caps that are set: all, or those whose IDs begin with `prefix`. */
  caps(prefix?: string): AsyncGenerator<Cap> {
    return this.items(capsPath, "caps", { prefix });
  }

  cap(id: string): Promise<Cap & { etag: string }> {
    return this.readSetting(`${capsPath}/${idInPath(id)}`);
  }

  /** Caps a day's tokens for `agent:NAME`, `agent:*` or `matter:ID`. 0 pauses, and null removes the cap. It is for an administrator. */
  setCap(id: string, limit: number | null, ifMatch?: string): Promise<Waiting> {
    return this.changeSetting(`${capsPath}/${idInPath(id)}`, { method: "PUT", body: { limit } }, ifMatch);
  }

  prices(model: string): Promise<ModelPrices & { etag: string }> {
    return this.readSetting(`${pricesPath}/${idInPath(model)}`);
  }

  /** Replaces a model's prices, for the calls that begin from now on. It is for an administrator. */
  setPrices(model: string, prices: Price[], ifMatch?: string): Promise<Waiting> {
    return this.changeSetting(`${pricesPath}/${idInPath(model)}`, { method: "PUT", body: { prices } }, ifMatch);
  }

  /** Adds up a month such as 2027-01, by matter unless `query` says otherwise. Once it is `final`, its rows never change. */
  async bill(month: string, query: { by?: string; matter?: string } = {}): Promise<{ rows: SpendRow[]; final: boolean; stale: boolean }> {
    const bill = { rows: [] as SpendRow[], final: true, stale: false };
    let after: string | undefined;
    do {
      const page: typeof bill & { next?: string } = await this.call("/v1/pool/spend", {
        query: { by: "matter", ...query, month, after, limit: 1000 },
      });
      Object.assign(bill, { rows: bill.rows.concat(page.rows), final: bill.final && page.final, stale: bill.stale || page.stale });
      after = page.next;
    } while (after);
    return bill;
  }

  share(doc: string, share: Share): Promise<void> {
    return this.call(`${docPath(doc)}/shares/${idInPath(share.id)}`, fenced({ method: "PUT", body: share }));
  }

  unshare(doc: string, id: string): Promise<void> {
    return this.lift(`${docPath(doc)}/shares`, id);
  }

  raiseWall({ id, ...wall }: Wall): Promise<Spread> {
    return this.call(`${wallsPath}/${idInPath(id)}`, fenced({ method: "PUT", body: wall }));
  }

  liftWall(id: string): Promise<void> {
    return this.lift(wallsPath, id);
  }

  /** It names the rule's version, so that it does nothing once the rule has been asked for again. */
  private async lift(list: string, id: string): Promise<void> {
    return this.call(`${list}/${idInPath(id)}`, fenced({ method: "DELETE" }, await this.versionInList(list, { id })));
  }

  /** Has every site refuse one credential, or all that were issued to a name until now. */
  async revoke(whom: { id: string } | { name: string }): Promise<Spread & { at: string; seen: boolean }> {
    const path = "/v1/admin/revocations";
    return this.call(path, fenced({ body: whom }, "name" in whom ? await this.versionInList(path, whom) : undefined));
  }

  shares(doc: string, onStale?: () => void): Promise<Share[]> {
    return this.listAll(`${docPath(doc)}/shares`, "shares", onStale);
  }

  /** The pages of a list whose items are under `key`. Each is fetched when it is wanted. */
  async *pages<T>(path: string, key: string, query: Query = {}, signal?: AbortSignal, onStale?: () => void): AsyncGenerator<Page<T>> {
    for (let asked: Query | undefined = { limit: 1000, ...query }; asked;) {
      const page: Omit<Page<T>, "items"> & Record<string, unknown> = await this.call(path, { query: asked, onStale }, signal);
      yield { version: page.version, next: page.next, items: (page[key] ?? []) as T[] };
      asked = page.next ? { ...asked, after: page.next, fresh: undefined } : undefined;
    }
  }

  async *items<T>(path: string, key: string, query?: Query, signal?: AbortSignal, onStale?: () => void): AsyncGenerator<T> {
    for await (const page of this.pages<T>(path, key, query, signal, onStale)) yield* page.items;
  }

  async listAll<T>(path: string, key: string, onStale?: () => void): Promise<T[]> {
    const all: T[] = [];
    for await (const item of this.items<T>(path, key, undefined, undefined, onStale)) all.push(item);
    return all;
  }

  /** Creates a document from a .docx. The refusal `exists` may mean that an attempt made it whose answer was lost. */
  importWord(doc: string, file: Blob, author?: string): Promise<{ version: string }> {
    return this.write(doc, "docx", { method: "PUT", query: { author }, body: file });
  }

  /** Gives a document as a .docx, with every edit that has been acknowledged anywhere. By default it has no internal matter. */
  exportWord(doc: string, query: WordExport = {}, signal?: AbortSignal): Promise<Blob> {
    return this.file(`${docPath(doc)}/docx`, query, signal);
  }

  /** Is like `call`, for an answer that is a file. */
  file(path: string, query: Query, signal?: AbortSignal): Promise<Blob> {
    return this.persist((link) => link.file(path, { query }, signal), signal);
  }

  /** Begins later IDs with another name, as after signing in. */
  writeAs(name: string): void {
    [this.writer, this.count] = [newWriter(name), 0];
  }

  /** An ID that no edit, suggestion or comment has had. */
  nextID(): string {
    return `${this.writer}:${++this.count}`;
  }

  /**
   * Makes an edit under the next ID, or again under its `id`. It is applied and charged once, however often it has to be sent.
   * Plain edits that are made together share requests. One with slices or operations goes to the structure.
   */
  async edit(doc: string, edit: Unnumbered<Edit>, signal?: AbortSignal): Promise<Ack> {
    const numbered = { ...edit, id: edit.id ?? this.nextID() };
    if (routeOf(numbered) === "structure") return this.write(doc, "structure", { body: numbered }, signal);
    return this.persistWrite((link) => this.sendEdit(link.node, doc, numbered), numbered.id, signal);
  }

  /** Makes one attempt, at the document's owner if the node in use has named one that we were given. */
  private async sendEdit(inUse: Node, doc: string, edit: Edit): Promise<Ack> {
    const owner = this.owners.behind(inUse.url, doc);
    try {
      const ack = await (owner ? this.batcherAt(owner) : this.batcher).send(doc, edit);
      this.owners.learn(inUse.url, doc, ack.owner ?? owner);
      this.noteWritten(doc, ack.version, edit.base);
      return ack;
    } catch (error) {
      if (owner && !isFinal(error)) this.owners.avoid(owner);
      throw error;
    }
  }

  private batcherAt(url: string): Batcher {
    const batcher =
      this.ownersBatchers.get(url) ?? new Batcher(() => new Link({ url, site: "" }, this.credential, this.leave.signal, this.lookout));
    this.ownersBatchers.set(url, batcher);
    return batcher;
  }

  /** A range with its looks, paragraphs and objects, for a patch to insert. Without `at`, it has this client's own writes. */
  async slice(doc: string, range: { from: number; to: number; at?: string }, signal?: AbortSignal): Promise<Slice> {
    const query = { ...(!range.at && this.afterOwnWrites(doc)), ...range };
    return (await this.call<{ slice: Slice }>(`${docPath(doc)}/slice`, { query }, signal)).slice;
  }

  replace(doc: string, replacement: Unnumbered<Replacement>, signal?: AbortSignal): Promise<Ack> {
    return this.write(doc, "replace", { body: { ...replacement, id: replacement.id ?? this.nextID() } }, signal);
  }

  /** Posts to a route of a document that makes a new version, which this client's reads will then include. */
  async write<T extends object = { version: string }>(doc: string, route: string, call: Call, signal?: AbortSignal): Promise<T> {
    const path = `${docPath(doc)}${route && "/"}${route}`;
    const attempt = async (link: Link) => {
      const answer = await link.json<T & { version?: string }>(path, { method: "POST", ...call });
      this.noteWritten(doc, call.namesEarlierVersion ? undefined : answer.version);
      return answer;
    };
    return this.persistWrite(attempt, idOf(call), signal);
  }

  /** The query for a list that includes all that this client has written to a document. */
  afterOwnWrites(doc: string): Query {
    return queryIncluding(this.written.get(doc) ?? [], "afterOwn");
  }

  private noteWritten(doc: string, version?: string, base?: string): void {
    const hasEarlier = (this.written.get(doc) ?? []).every((other) => other === base || other === version);
    this.written.set(doc, version && hasEarlier ? [version] : unknownVersions());
  }

  async read(doc: string, { after, signal, ...query }: ReadOptions = {}): Promise<Reading> {
    const path = docPath(doc);
    if (query.at) return this.call(path, { query }, signal);

    const written = this.written.get(doc);
    const ask = (link: Link, rest: Query) => link.json<Reading>(path, { query: { ...query, ...rest } });
    const reading = await this.including(doc, query.fresh ? [] : after, ask, signal);
    if (!after && this.written.get(doc) === written) this.written.set(doc, [reading.version]);
    return reading;
  }

  /** Asks for something that must include some versions, by default those of its own writes. `ask` gets what to add to its query. */
  private including<T>(
    doc: string,
    named: string[] | undefined,
    ask: (link: Link, query: Query) => Promise<T>,
    signal?: AbortSignal,
  ): Promise<T> {
    const query = named ? queryIncluding(named, "after") : this.afterOwnWrites(doc);
    return this.persist((link) => ask(link, query), signal);
  }

  /** A version that includes all that this client has written to a document, if it has written any. */
  private async versionWithWrites(link: Link, doc: string): Promise<string | undefined> {
    if (!this.written.has(doc)) return undefined;
    return (await link.json<Reading>(docPath(doc), { query: { ...this.afterOwnWrites(doc), to: 0 } })).version;
  }

  /**
   * Follows a document from `since()`, which is asked again for each new connection. Events come in
   * the batches in which they arrived. It ends only on a refusal, or on `signal`.
   */
  watch(doc: string, since: () => string | undefined, receive: (events: WatchEvent[]) => void, signal?: AbortSignal): Promise<never> {
    return this.persist(async (link) => {
      const parser = new EventParser();
      // A node sends its status every second, so a longer silence is a dead connection.
      const query: Query = { since: own(since), cursors: true };
      if (!query.since) query.after = await this.versionWithWrites(link, doc);
      const call = { query, patienceMs: 4000, overdueMs: overdueInWatchMs };
      for await (const text of link.stream(`${docPath(doc)}/watch`, call, signal)) {
        this.failures = 0;
        const events = parser.feed(text);
        own(() => receive(events));
      }
      throw new Error("the node ended the stream");
    }, signal);
  }

  /**
   * Follows a range of a document, whose ends move with the text. It starts with a reset, and after a change of
   * site goes on with another. It ends only on a refusal, or on `signal`. A 410 means that the range's place is lost.
   */
  watchRange(doc: string, range: RangeOptions, receive: (events: RangeEvent[]) => void, signal?: AbortSignal): Promise<never> {
    let place = { ...range };
    return this.persist(async (link) => {
      const parser = new EventParser();
      const after = await this.versionWithWrites(link, doc);
      for await (const text of link.stream(
        `${docPath(doc)}/watch`,
        { query: { ...place, after }, patienceMs: 4000, overdueMs: overdueInWatchMs },
        signal,
      )) {
        this.failures = 0;
        const events = parser.feed(text) as RangeEvent[];
        for (const event of events) {
          const { from, version } = event.data;
          place = { ...place, from, to: from + lengthAfter(event, place.to - place.from), at: version };
        }
        own(() => receive(events));
      }
      throw new Error("the node ended the stream");
    }, signal);
  }

  /** One page of the documents whose agreed text has all the words. Quotation marks ask for a phrase. */
  searchDocuments(words: string, options: SearchOptions = {}, signal?: AbortSignal): Promise<Hits> {
    return this.call("/v1/search", { query: { ...options, q: words, fresh: this.written.size > 0 || undefined } }, signal);
  }

  /** One page of the documents in which a thread awaits the caller, or something is to be decided in a matter that they edit. */
  needsMe(options: NeedsOptions = {}, signal?: AbortSignal): Promise<NeedsPage> {
    return this.call("/v1/docs", { query: { ...options, needs: "me", fresh: this.written.size > 0 || undefined } }, signal);
  }

  /** The caller's place in a document, if they have one. `author` says who that is, without security. */
  async seen(doc: string, author?: string): Promise<string | undefined> {
    return (await this.call<{ version?: string }>(`${docPath(doc)}/seen`, { query: { author } })).version;
  }

  /** Moves that place on, to include a version. */
  async markSeen(doc: string, version: string, author?: string): Promise<void> {
    await this.call(`${docPath(doc)}/seen`, { method: "PUT", query: { author }, body: { version } });
  }

  /** One page of what has changed in any document since a cursor. */
  events(options: EventOptions = {}, signal?: AbortSignal): Promise<EventPage> {
    return this.call("/v1/events", { query: eventQuery(options) }, signal);
  }

  /** Follows all documents, and misses nothing when it moves to another node. It ends only on a refusal, or on `signal`. */
  async follow(options: EventOptions, receive: (followed: Followed) => void, signal?: AbortSignal): Promise<never> {
    // A stream that broke before its first cursor would start anew, and miss what came between.
    let cursor = options.after || (await this.events(options, signal)).next;
    return this.persist(async (link) => {
      const parser = new EventParser<{ type: string; data: DocEvent & { stale?: boolean } }>();
      // A node sends its status at least every 15 s.
      const call = {
        query: eventQuery({ ...options, after: cursor }),
        headers: { Accept: "text/event-stream" },
        patienceMs: 20_000,
      };
      let staleStatuses = 0;
      for await (const text of link.stream("/v1/events", call, signal)) {
        const events: DocEvent[] = [];
        for (const { type, data } of parser.feed(text)) {
          if (type === "status") staleStatuses = data.stale ? staleStatuses + 1 : 0;
          else events.push(data);
        }
        cursor = parser.lastID || cursor;
        own(() => receive({ events, cursor, stale: staleStatuses > 0 }));
        if (staleStatuses >= 2 && this.nodes.length > 1) throw new Error("the site is stale");
        this.failures = 0;
      }
      throw new Error("the node ended the stream");
    }, signal);
  }

  /** Moves to another site whose copy of the document is not stale, if there is one. */
  seekFresh(doc: string): Promise<void> {
    const { nodes, link } = this;
    const oneEach = nodes.filter((node, i) => i === nodes.findIndex((first) => first.site === node.site));
    return this.moveToFresh(
      doc,
      oneEach.filter((node) => node.site !== link.node.site),
    );
  }

  /** Goes back to the preferred node if it has recovered. It looks at most every half minute. */
  async goHome(doc: string): Promise<void> {
    if (this.link.node.url === this.home || Date.now() - this.lookedHome < homeEveryMs) return;
    this.lookedHome = Date.now();
    await this.moveToFresh(
      doc,
      this.nodes.filter((node) => node.url === this.home),
    );
  }

  private async moveToFresh(doc: string, candidates: Node[]): Promise<void> {
    const here = this.link.node;
    const probes = candidates.map(async (node) => {
      const reading = await new Link(node, this.credential).json<Reading>(docPath(doc), { query: { to: 0 } });
      if (reading.stale) throw new Error("stale");
      return node;
    });
    const fresh = await Promise.any(probes).catch(() => undefined);
    if (fresh && here === this.link.node) this.moveTo(this.nodes.indexOf(fresh));
  }

  /** A refusal speaks only of its own attempt. */
  private async persistWrite<T>(attempt: (link: Link) => Promise<T>, id?: string, signal?: AbortSignal, unanswered = false): Promise<T> {
    const note = (error: unknown) => {
      unanswered ||= !isFinal(error);
      throw error;
    };
    try {
      return await this.persist((link) => attempt(link).catch(note), signal);
    } catch (error) {
      const retry = (signal?: AbortSignal) => this.persistWrite(attempt, id, signal, true);
      if (unanswered && isFinal(error)) throw new Uncertain(error, id, retry);
      throw unanswered && signal?.aborted ? new GivenUp(error, id, retry) : error;
    }
  }

  private async persist<T>(attempt: (link: Link) => Promise<T>, signal?: AbortSignal): Promise<T> {
    let sheds = 0;
    for (;;) {
      signal?.throwIfAborted();
      const { link, leave, credential } = this;
      try {
        const result = await attempt(link);
        this.failures = 0;
        return result;
      } catch (error) {
        if (error instanceof OwnError) throw error.cause;
        // Someone has signed in again meanwhile. Passing this on would ask them to do it once more.
        if (isFinal(error) && error.status === 401 && credential !== this.credential) continue;
        if (error instanceof TooOld) return this.atNewerNode(link.node, attempt, signal);
        if (isFinal(error)) throw error;
        signal?.throwIfAborted();
        if (leave.signal.aborted) continue; // Another request has already moved on.
        // A node that sheds some requests may be answering others, which a move would abort. So each node is asked twice.
        if (error instanceof Problem && error.code === "overloaded" && ++sheds % 2 === 1) {
          await pause(Math.max(error.retryAfterMs, shedMs) * (1 + Math.random() / 2));
          continue;
        }
        this.failures++;
        this.moveTo(error instanceof Overtaken ? this.nodes.findIndex(({ url }) => url === error.winner.url) : this.next());
        if (this.failures >= Math.min(3, this.nodes.length)) await pause(Math.min(50 * this.failures, 1000) * (0.5 + Math.random()));
      }
    }
  }

  /** Asks each node but one that is too old, until one has a clear answer. It does not move there, which would abort other requests. */
  private async atNewerNode<T>(old: Node, attempt: (link: Link) => Promise<T>, signal?: AbortSignal): Promise<T> {
    for (const node of this.nodes.filter((node) => node !== old)) {
      try {
        return await attempt(new Link(node, this.credential, signal, this.lookout));
      } catch (error) {
        if (error instanceof OwnError) throw error.cause;
        if (isFinal(error) && !(error instanceof TooOld)) throw error;
        signal?.throwIfAborted();
      }
    }
    throw new TooOld();
  }

  /** Any node of the next site: when a site fails, its other nodes are likely to fail too. */
  private next(): number {
    const sites = [...new Set(this.nodes.map((node) => node.site || node.url))];
    const here = this.nodes[this.current];
    const site = sites[(sites.indexOf(here.site || here.url) + 1) % sites.length];
    const choices = this.nodes.filter((node) => (node.site || node.url) === site);
    return this.nodes.indexOf(choices[Math.floor(Math.random() * choices.length)]);
  }

  private moveTo(index: number): void {
    if (index < 0 || index === this.current) return;
    this.current = index;
    this.lookedHome = Date.now();
    this.leave.abort();
    this.leave = new AbortController();
  }
}

/** One address may stand for all the sites, so the whole condition goes in the one request. */
function queryIncluding(versions: string[], as: "after" | "afterOwn"): Query {
  return versions.length > 1 ? { fresh: true } : { [as]: versions[0] };
}

/** The length of a range after an event, in code points. */
function lengthAfter(event: RangeEvent, length: number): number {
  if (event.type === "reset") return [...event.data.text].length;
  if (event.type !== "change") return length;
  const patches = event.data.edits.flatMap((edit) => edit.patches ?? []);
  return patches.reduce((sum, patch) => sum + [...(patch.insert ?? "")].length - (patch.delete ?? 0), length);
}

export const pause = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));
