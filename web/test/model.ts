// A cluster reduced to what the contract promises, and no kinder: concurrent inserts at one place fall in any order.

import assert from "node:assert/strict";
import type { CatchUp, CatchUpRequest, ChangeEvent, Edit, Patch, Snapshot } from "../src/api/protocol";
import { type Range, touches } from "../src/sync/positions";

export class Random {
  constructor(private state: number) {}

  /** Mulberry32. */
  below(n: number): number {
    let t = (this.state += 0x6d2b79f5);
    t = Math.imul(t ^ (t >>> 15), t | 1);
    t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
    return Math.floor((((t ^ (t >>> 14)) >>> 0) / 2 ** 32) * n);
  }

  oneIn(n: number): boolean {
    return this.below(n) === 0;
  }
}

interface Item {
  character: string;
  born: number;
  died: number;
}

/** A patch covers all that lies between its neighbours in its base. */
interface Span {
  id: string;
  base: number;
  born: number;
  left?: Item;
  right?: Item;
}

type Filter = (item: Item) => boolean;

const inText =
  (version: number): Filter =>
  (item) =>
    item.born <= version && version < item.died;

export type Answer = { version: string } | { code: string };

/** Version n is the text after n edits. */
export class Cluster {
  /** Versions before this are too old. */
  watermark = 0;
  /** Versions before this can still be read, but are refused as a base. */
  promised = 0;
  private items: Item[];
  private log: Edit[] = [];
  private spans: Span[] = [];
  /** Gives the character that the text has in the place of one that an edit inserts. */
  spell = (_edit: Edit, character: string) => character;
  /** Hears of each character that an edit deletes. */
  onDelete?: (edit: Edit, character: string) => void;

  constructor(
    text: string,
    private random: Random,
  ) {
    this.items = [...text].map((character) => ({ character, born: 0, died: Infinity }));
  }

  get newest(): number {
    return this.log.length;
  }

  read(version = this.newest): Snapshot {
    return {
      version: String(version),
      text: this.at(version)
        .map((item) => item.character)
        .join(""),
    };
  }

  /** `admitted` is a copy that some site took in before its base grew too old. */
  post(edit: Edit, admitted = false): Answer {
    const known = this.log.findIndex((other) => other.id === edit.id);
    if (known >= 0) return JSON.stringify(this.log[known]) === JSON.stringify(edit) ? this.ack(known + 1) : { code: "id_reused" };
    const base = Number(edit.base);
    if (base < Math.max(this.watermark, this.promised) && !admitted) return { code: "version_too_old" };

    const seen = this.at(base);
    const now = this.log.push(edit);
    assert.ok(edit.patches.length > 0);
    let done = 0;
    for (const { at, delete: count = 0, insert = "" } of edit.patches) {
      assert.ok(at >= done && at + count <= seen.length && insert.isWellFormed(), `bad patch in ${JSON.stringify(edit)}`);
      done = at + count;
      for (const item of seen.slice(at, done)) {
        item.died = Math.min(item.died, now);
        this.onDelete?.(edit, item.character);
      }
      const low = this.items.indexOf(seen[at - 1]) + 1;
      const high = done < seen.length ? this.items.indexOf(seen[done]) : this.items.length;
      const added = [...insert].map((character) => ({ character: this.spell(edit, character), born: now, died: Infinity }));
      this.spans.push({ id: edit.id, base, born: now, left: seen[at - 1], right: seen[done] });
      this.items.splice(low + this.random.below(high - low + 1), 0, ...added);
    }
    return this.ack(now);
  }

  /** The characters, deleted ones too, that lie in a conflict by the rule of docs/review.md. */
  contested(authorOf: (id: string) => unknown): Set<string> {
    const spans = this.placed(this.spans, authorOf);
    const rivals = spans.filter((a) => spans.some((b) => a.author !== b.author && a.base < b.born && b.base < a.born && touches(a, b)));
    return new Set(rivals.flatMap(({ from, to }) => this.items.slice(from, to).map((item) => item.character)));
  }

  /**
   * Whether another's edit, after this one's base and up to `version`, touches the run of its author's changes that it is part of.
   * A stray copy of it counts, since a catch-up does not say who deleted a character.
   */
  wouldMeet({ id, base, patches }: Edit, version: number, authorOf: (id: string) => unknown, deleted: Set<string>): boolean {
    const seen = this.at(Number(base));
    const own = patches.map(({ at, delete: count = 0 }) => ({ id, base: 0, born: 0, left: seen[at - 1], right: seen[at + count] }));
    const unseen = this.placed(this.spans, authorOf).filter(({ born }) => Number(base) < born && born <= version);
    const gaps = this.items.flatMap(({ character, died }, from) =>
      died <= Number(base) || deleted.has(character) ? [{ from, to: from + 1 }] : [],
    );
    const reached = new Set<Range>(this.placed(own, authorOf));
    for (const a of reached) for (const b of [...unseen, ...gaps]) if (touches(a, b)) reached.add(b);
    return unseen.some((span) => reached.has(span) && (span.author !== authorOf(id) || span.id === id));
  }

  /** The characters, deleted ones too, that lie between two. */
  between(...ends: [string, string]): string[] {
    const all = this.items.map((item) => item.character);
    const [from, to] = ends.map((end) => all.indexOf(end)).sort((a, b) => a - b);
    return all.slice(from + 1, to);
  }

  /** The edits between two versions, each by ID. */
  changes(from: number, to: number): ChangeEvent {
    return {
      version: String(to),
      edits: this.log.slice(from, to).map(({ id }, i) => ({ id, patches: this.patches(inText(from + i), inText(from + i + 1)) })),
    };
  }

  catchUp(from: number, to: number): ChangeEvent {
    return { version: String(to), edits: [{ patches: this.patches(inText(from), inText(to)) }] };
  }

  catchUpAround({ since, own }: CatchUpRequest, to: number): CatchUp {
    const from = Number(since);
    const copies = own.map((edit) => JSON.stringify(edit));
    const isOwn: Filter = ({ born }) => from < born && born <= to && copies.includes(JSON.stringify(this.log[born - 1]));
    const withoutOwn: Filter = (item) => inText(to)(item) && !isOwn(item);
    const withAllOwn: Filter = (item) => inText(to)(item) || isOwn(item);
    return {
      version: String(to),
      others: this.patches(inText(from), withoutOwn),
      own: this.patches(withoutOwn, withAllOwn),
      own_deleted: this.patches(withAllOwn, inText(to)),
    };
  }

  private placed(spans: Span[], authorOf: (id: string) => unknown) {
    const index = new Map<Item | undefined, number>(this.items.map((item, i) => [item, i]));
    return spans.map((span) => ({
      ...span,
      author: authorOf(span.id),
      from: (index.get(span.left) ?? -1) + 1,
      to: index.get(span.right) ?? Infinity,
    }));
  }

  private ack(version: number): Answer {
    return { version: String(version + this.random.below(this.newest - version + 1)) };
  }

  private at(version: number): Item[] {
    return this.items.filter(inText(version));
  }

  private patches(before: Filter, after: Filter): Patch[] {
    const patches: Required<Pick<Patch, "at" | "delete" | "insert">>[] = [];
    let at = 0;
    for (const item of this.items) {
      const [was, is] = [before(item), after(item)];
      if (was !== is) {
        const last = patches.at(-1);
        if (!last || last.at + last.delete !== at) patches.push({ at, delete: 0, insert: "" });
        if (was) patches.at(-1)!.delete++;
        else patches.at(-1)!.insert += item.character;
      }
      if (was) at++;
    }
    return patches;
  }
}
