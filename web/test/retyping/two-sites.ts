// A document at two sites, which hear of each other late. It lists conflicts and their wordings by the rules of docs/review.md.

import type { ChangeEvent, Edit, Patch, Snapshot } from "../../src/api/protocol";
import { joinRanges, touches } from "../../src/sync/positions";
import type { Listed, Venue } from "./race";

/** An edit, and the IDs of those in its base. */
interface Made {
  id: string;
  author: string;
  seen: Set<string>;
}

interface Item {
  character: string;
  by?: Made;
  deleters: Made[];
}

/** A version is the IDs of its edits. */
const idsOf = (version: string) => new Set(version.split(" "));

const isIn = (ids: Set<string>) => (item: Item) => (!item.by || ids.has(item.by.id)) && !item.deleters.some(({ id }) => ids.has(id));

export class TwoSites implements Venue {
  private items: Item[];
  private spans: { by: Made; left?: Item; right?: Item }[] = [];
  private version = "0";

  constructor(
    text: string,
    readonly echoMs: (linkMs: number) => number,
    /** Whose words go first, where both insert at one place. */
    private first: string,
  ) {
    this.items = [...text].map((character) => ({ character, deleters: [] }));
  }

  async read(): Promise<Snapshot> {
    return { version: this.version, text: spell(this.items.filter(isIn(idsOf(this.version)))) };
  }

  async post({ id, author = "", base, patches }: Edit): Promise<void> {
    const by = { id, author, seen: idsOf(base) };
    const seen = this.items.filter(isIn(by.seen));
    for (const { at, delete: count = 0, insert = "" } of patches) {
      for (const item of seen.slice(at, at + count)) item.deleters.push(by);
      // New words go just behind their left neighbour, and so before any that have been deleted there.
      let index = this.items.indexOf(seen[at - 1]) + 1;
      const isUnseen = (item?: Item) => !!item?.by && !by.seen.has(item.by.id);
      while (author !== this.first && isUnseen(this.items[index])) index++;
      this.items.splice(index, 0, ...[...insert].map((character) => ({ character, by, deleters: [] })));
      this.spans.push({ by, left: seen[at - 1], right: seen[at + count] });
    }
    this.version += ` ${id}`;
  }

  event(version: string, { id }: Edit): ChangeEvent {
    const [was, is] = [isIn(idsOf(version)), isIn(idsOf(`${version} ${id}`))];
    const patches: Required<Pick<Patch, "at" | "delete" | "insert">>[] = [];
    let at = 0;
    for (const item of this.items.filter((one) => was(one) || is(one))) {
      const last = patches.at(-1);
      if (was(item) !== is(item) && (!last || last.at + last.delete !== at)) patches.push({ at, delete: 0, insert: "" });
      if (!is(item)) patches.at(-1)!.delete++;
      if (!was(item)) patches.at(-1)!.insert += item.character;
      else at++;
    }
    return { version: `${version} ${id}`, edits: [{ id, patches }] };
  }

  async conflicts(): Promise<Listed[]> {
    const { items } = this;
    const spans = this.spans.map(({ by, left, right }) => ({
      by,
      from: items.indexOf(left!) + 1,
      to: right ? items.indexOf(right) : items.length,
    }));
    const areRivals = (a: Made, b: Made) => a.author !== b.author && !a.seen.has(b.id) && !b.seen.has(a.id);
    const rivals = spans.filter((a) => spans.some((b) => areRivals(a.by, b.by) && touches(a, b)));
    const offsetOf = (index: number) => items.slice(0, index).filter(({ deleters }) => deleters.length === 0).length;
    return joinRanges(rivals).map((range) => {
      const here = rivals.filter((span) => touches(span, range)).map(({ by }) => by);
      const wordings = [...new Set(here.map(({ author }) => author))].map((author) => {
        const [oldest] = here.filter((one) => one.author === author).sort((a, b) => a.seen.size - b.seen.size);
        const takesPart = (one: Made) => one.author === author && here.some((rival) => rival === one || one.seen.has(rival.id));
        const side = new Set([...oldest.seen, ...spans.filter(({ by }) => takesPart(by)).map(({ by }) => by.id)]);
        return { author, text: spell(items.slice(range.from, range.to).filter(isIn(side))) };
      });
      return { from: offsetOf(range.from), to: offsetOf(range.to), wordings };
    });
  }
}

const spell = (items: Item[]) => items.map(({ character }) => character).join("");
