// Suggestions, conflicts, comments and history (docs/review.md, docs/history.md). Every offset here counts code points.

import type { Ack, Snapshot } from "../api/protocol";
import type * as rest from "../api/rest";
import type { ItemToCheck, Slice, StructureOperation } from "../api/structure";
import type { Query } from "./link";
import { docPath, idInPath } from "./path";
import type { Requests } from "./requests";

/** An item of a list, with the version that its offsets refer to. */
export type AtVersion<T> = T & { version: string };

export type Byline = Pick<rest.Reply, "id" | "author" | "agent" | "time">;

export interface Suggestion extends Omit<rest.Suggestion, "patches" | "in"> {
  state: "pending" | "outdated";
  patches: (Omit<rest.SuggestedPatch, "slice"> & { slice?: Slice })[];
  /** It is about the words of a note, a header or a footer. Its patch quotes those, and is `at` the note's mark. */
  part?: "footnote" | "endnote" | "header" | "footer";
  /** With `part`: that part's words around the patch, and the patch's offset in them. */
  in?: Omit<rest.InPart, "id"> & { id?: string };
  objects?: (rest.SuggestedObject & { change: "added" | "moved" | "removed" })[];
}

export type Reply = rest.Reply;

export type Comment = rest.Thread;

export type Conflict = rest.Conflict;

export interface HistoryEntry extends rest.HistoryEntry {
  state: "applied" | "accepted" | "rejected" | "outdated";
}

export interface Decided extends rest.DecisionAnswer {
  state: "accepted" | "rejected";
}

export type Reverted = Omit<rest.RevertAnswer, "duplicate">;

export interface ListOptions {
  /** Only the items that begin in this range, or for history the changes that made it. */
  from?: number;
  to?: number;
  /** Exactly this version. By default, one that includes this client's own writes. */
  at?: string;
  /** Includes every edit that was acknowledged anywhere before the request. */
  fresh?: boolean;
  /** How many items to fetch at a time. */
  limit?: number;
  signal?: AbortSignal;
  /** Is called if the site is stale, so that the list may be old. */
  onStale?: () => void;
}

/** One document's review. Every request is repeated, at any site, until it has a definite answer, and takes effect once. */
export class Review {
  constructor(
    private client: Requests,
    private doc: string,
    private author?: string,
  ) {}

  /** The undecided ones, in the order of the text. `open` leaves out those that the deciding site has found outdated, and `words` searches the new words. */
  suggestions(
    options: ListOptions & { author?: string; open?: boolean; untracked?: boolean; words?: string } = {},
  ): AsyncGenerator<AtVersion<Suggestion>> {
    return this.list("suggestions", options);
  }

  /** It throws `outdated` if the words have changed, and `already_decided` if it has been rejected. */
  accept(id: string, signal?: AbortSignal): Promise<Decided> {
    return this.act(`suggestions/${idInPath(id)}/accept`, signal);
  }

  reject(id: string, signal?: AbortSignal): Promise<Decided> {
    return this.act(`suggestions/${idInPath(id)}/reject`, signal);
  }

  /** The suggestion's author finds the reason in the history. */
  rejectBecause(id: string, reason: string, signal?: AbortSignal): Promise<Decided> {
    return this.client.write(this.doc, `suggestions/${idInPath(id)}/reject`, { body: { reason, author: this.author } }, signal);
  }

  /** Closes the other side's change, and puts `text` in the place of its new words. The next turn tracks that on top of theirs. */
  counter({ id, version }: AtVersion<Pick<Suggestion, "id">>, text: string, signal?: AbortSignal): Promise<Ack> {
    return this.post(`suggestions/${idInPath(id)}/counter`, { base: version, text, author: this.author }, signal);
  }

  conflicts(options: ListOptions & { check_structure?: boolean } = {}): AsyncGenerator<AtVersion<Conflict>> {
    return this.list("conflicts", options);
  }

  /** Puts `text` in the place of a conflict, as that was listed. It throws a 409 if somebody else settled it first. */
  settle({ id, version }: AtVersion<Conflict>, text: string, signal?: AbortSignal): Promise<Ack> {
    return this.post(`conflicts/${encodeURIComponent(id)}/settle`, { base: version, text, author: this.author }, signal);
  }

  /** What edits have left unsure of its place, in the order of the text, and then what has none. */
  toCheck(options: ListOptions = {}): AsyncGenerator<AtVersion<ItemToCheck>> {
    return this.list("to-check", options, "items");
  }

  /** Takes items off that list as they are. They must have been listed at one version. */
  confirm(items: AtVersion<ItemToCheck>[], signal?: AbortSignal): Promise<Ack> {
    const operations = items.map(({ id }) => ({ op: "confirm", id }));
    return this.operate(items[0].version, operations, signal);
  }

  /** Gives an item a place in the text at `base`: an offset or, for a link or a field, some words. */
  place({ id }: Pick<ItemToCheck, "id">, base: string, { from, to }: { from: number; to: number }, signal?: AbortSignal): Promise<Ack> {
    return this.operate(base, [{ op: "place", id, at: from, from, to }], signal);
  }

  /** Makes live references of typed ones, which have a `target_at` and were listed at one version. */
  makeLive(items: AtVersion<ItemToCheck>[], signal?: AbortSignal): Promise<Ack> {
    const operations = items.map(({ id, target_at }) => ({ op: "place", id, at: target_at }));
    return this.operate(items[0].version, operations, signal);
  }

  /** A link or a field leaves its words. */
  remove({ id, version }: AtVersion<Pick<ItemToCheck, "id">>, signal?: AbortSignal): Promise<Ack> {
    return this.operate(version, [{ op: "remove_object", id }], signal);
  }

  /** Takes a range of the text at `base` out of it, into an object that agents and clean exports do not get. */
  hide(base: string, from: number, to: number): Promise<Ack> {
    return this.operate(base, [{ op: "hide", from, to }]);
  }

  unhide(base: string, id: string): Promise<Ack> {
    return this.operate(base, [{ op: "unhide", id }]);
  }

  /** Puts a note's mark at an offset of the text at `base`. */
  addNote(base: string, at: number, text: string, kind: "footnote" | "endnote" = "footnote"): Promise<Ack> {
    return this.operate(base, [{ op: "add_note", at, text, kind }]);
  }

  /** Gives a note other words. Those that stay keep their formatting. */
  editNote(base: string, id: string, text: string): Promise<Ack> {
    return this.operate(base, [{ op: "edit_note", id, text }]);
  }

  /** Has some words lead to an address, whatever they led to before. */
  addLink(base: string, from: number, to: number, target: string): Promise<Ack> {
    return this.operate(base, [{ op: "add_link", from, to, target }]);
  }

  /** Puts the number of the clause that holds an offset in the place of a range, which may be empty. It then follows that clause. */
  addReference(base: string, from: number, to: number, clause: number): Promise<Ack> {
    return this.operate(base, [{ op: "add_reference", from, to, at: clause }]);
  }

  comments(options: ListOptions = {}): AsyncGenerator<AtVersion<Comment>> {
    return this.list("comments", options);
  }

  /** It is internal, unless it says `external`. */
  comment(comment: {
    base: string;
    from: number;
    to: number;
    text: string;
    external?: boolean;
    mentions?: string[];
  }): Promise<{ id: string; version: string }> {
    return this.post("comments", { ...comment, author: this.author });
  }

  reply(comment: string, text: string, external = false, mentions?: string[]): Promise<{ id: string; version: string }> {
    return this.post("comments", { reply_to: comment, text, external, mentions, author: this.author });
  }

  /** Rewords one's own comment or reply, as it was listed, or says who it is for. It throws `changed` if it has been changed since. */
  amend({ id, revision }: Pick<Reply, "id" | "revision">, change: { text?: string; external?: boolean }): Promise<{ version: string }> {
    const body = { ...change, revision, id: this.client.nextID(), author: this.author };
    return this.client.write(this.doc, `comments/${idInPath(id)}`, { method: "PATCH", body });
  }

  /** Deletes one's own reply, or one's own comment with all its replies. */
  deleteComment(id: string): Promise<{ version: string }> {
    return this.client.write(this.doc, `comments/${idInPath(id)}`, { method: "DELETE", query: { author: this.author } });
  }

  resolve(comment: string): Promise<{ version: string }> {
    return this.act(`comments/${idInPath(comment)}/resolve`, undefined, this.client.nextID());
  }

  reopen(comment: string): Promise<{ version: string }> {
    return this.act(`comments/${idInPath(comment)}/reopen`, undefined, this.client.nextID());
  }

  /** Changes, newest first. `suggestions` adds those that were rejected or outdated. `runs` joins each run of typing. */
  history({
    signal,
    onStale,
    ...query
  }: ListOptions & { author?: string; suggestions?: boolean; runs?: boolean } = {}): AsyncGenerator<HistoryEntry> {
    return this.client.items(`${docPath(this.doc)}/history`, "entries", this.withOwnWrites({ limit: 100, ...query }), signal, onStale);
  }

  /** The text at a version of any age, or as it was at a time. */
  textAt(when: { version: string } | { time: string }): Promise<Snapshot> {
    return this.client.call(`${docPath(this.doc)}/history/text`, { query: when });
  }

  /** Makes the text at `base` read as it did at `version`. What others have written since `base` is kept. */
  restore(base: string, version: string): Promise<Ack> {
    return this.post("restore", { base, version, author: this.author });
  }

  /** Proposes, as suggestions, to undo what an author has done since a time. It leaves alone what they do once the call has begun. */
  async revert(author: string, since: string): Promise<Reverted> {
    const { version: base } = await this.client.read(this.doc, { to: 0, fresh: true });
    return this.post("revert", { base, author, since, by: this.author });
  }

  private async *list<T>(route: string, { signal, onStale, ...query }: ListOptions, key = route): AsyncGenerator<AtVersion<T>> {
    for await (const { version, items } of this.client.pages<T>(
      `${docPath(this.doc)}/${route}`,
      key,
      this.withOwnWrites(query),
      signal,
      onStale,
    ))
      for (const item of items) yield { ...item, version };
  }

  private operate(base: string, operations: StructureOperation[], signal?: AbortSignal): Promise<Ack> {
    return this.post("structure", { base, operations, author: this.author }, signal);
  }

  private withOwnWrites(query: Query): Query {
    return query.at || query.fresh ? query : { ...query, ...this.client.afterOwnWrites(this.doc) };
  }

  private act<T extends { version: string }>(route: string, signal?: AbortSignal, key?: string): Promise<T> {
    return this.client.write(this.doc, route, { query: { author: this.author, key } }, signal);
  }

  private post<T extends { version: string }>(route: string, body: object, signal?: AbortSignal): Promise<T> {
    return this.client.write(this.doc, route, { body: { ...body, id: this.client.nextID() } }, signal);
  }
}
