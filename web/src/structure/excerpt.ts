import type { Field, Run, Structure, Table, TextFormat } from "../api/layout";
import type { Slice, StructureOperation, Values } from "../client";
import { type Change, growth } from "../sync/change";
import { lastIndex, movePosition, moveRange, type Range } from "../sync/positions";
import { type Anchored, type Character, lookWith, type Mark, type Stated, toProperties } from "../sync/statement";
import { charactersOf, copyOf, markOf, positionsOfLF, restyled, typedCharacter, withSetting } from "./characters";

/** A paragraph's mark, with the position of its LF. */
export interface Properties extends Mark {
  end: number;
}

/** An object with its position, and that of the character that it stays with. */
export interface PlacedObject extends Anchored {
  at: number;
  on: number;
}

const shownKinds = ["footnote", "endnote", "hidden", "page_break", "picture", "text_box", "equation", "symbol", "object"];

/** Whether a person sees an object. Bookmarks, for example, they do not. */
export const isShown = ({ kind }: Anchored) => shownKinds.includes(kind);

const formats = new WeakMap<Values, TextFormat>();

function formatOf(look: Values): TextFormat {
  if (!formats.has(look)) formats.set(look, toProperties(look));
  return formats.get(look)!;
}

/** A call takes only so many arguments. */
const mostSpread = 10_000;

/**
 * The sheet of some whole paragraphs, in the view's positions. It has just what the person has stated. Others' changes
 * it follows roughly, until the cluster's next answer replaces it.
 */
export class StructureExcerpt {
  /** Whether the document has ever been more than plain text. The stream tells of its first structure, but not of any that comes back. */
  structured = false;
  fields: Field[] = [];
  tables = new Map<string, Table>();

  private start = 0;
  /** The last is an LF, or the text's end. */
  private characters: Character[] = [];
  private listed?: Properties[];

  /** `kinds` has those of the ranges, by ID. */
  constructor(private kinds: ReadonlyMap<string, string>) {}

  /** Takes in the pages of one answer, and the slice of their paragraphs with each LF. It starts at a position. */
  load(pages: Structure[], slice: Slice, start: number): this {
    const paragraphs = pages.flatMap((page) => page.paragraphs ?? []);
    const drawn = new Map(paragraphs.flatMap(({ objects = [] }) => objects).map((object) => [object.id, object]));
    const characters = charactersOf(slice);
    const ends = positionsOfLF(slice.text);
    if (ends.length < paragraphs.length) ends.push(characters.push({ look: {}, mark: markOf(slice.last ?? {}) }) - 1);
    paragraphs.forEach(({ label, format = {}, cells = [] }, i) => Object.assign(characters[ends[i]].mark!, { label, format, cells }));
    for (const { objects } of drawn.size > 0 ? characters : [])
      for (const object of objects ?? []) Object.assign(object, { label: drawn.get(object.id)?.label, text: drawn.get(object.id)?.text });
    return Object.assign(this, { structured: pages[0].structured || !!pages[0].had_structure, start, characters });
  }

  /** Takes in the fields and the tables of the same answer. `position` converts its offsets. */
  loadExtents(pages: Structure[], position: (offset: number) => number, startOf: (offset: number) => number): void {
    this.fields = pages
      .flatMap((page) => page.paragraphs ?? [])
      .flatMap(({ fields = [] }) => fields)
      .map((field) => {
        const target_at = field.target_at === undefined ? undefined : position(field.target_at);
        return { ...field, from: startOf(field.from), to: position(field.to), target_at };
      });
    for (const [id, table] of pages.flatMap((page) => Object.entries(page.tables ?? {})))
      this.tables.set(id, { ...table, from: position(table.from), to: position(table.to) });
  }

  get range(): Range {
    return { from: this.start, to: this.start + this.characters.length - 1 };
  }

  covers({ from, to }: Range): boolean {
    return this.range.from <= from && to <= this.range.to;
  }

  at(position: number): Character | undefined {
    return this.characters[position - this.start];
  }

  slice(from: number, to: number): Character[] {
    return this.characters.slice(Math.max(0, from - this.start), Math.max(0, to - this.start));
  }

  isLineStart(position: number): boolean {
    return position <= this.start || !!this.at(position - 1)?.mark;
  }

  /** The position of the LF that ends the line with a position, which must be covered. */
  lineEnd(position: number): number {
    while (!this.at(position)!.mark) position++;
    return position;
  }

  get paragraphs(): Properties[] {
    if (!this.listed) {
      const listed: Properties[] = (this.listed = []);
      this.characters.forEach(({ mark }, i) => mark && listed.push({ ...mark, end: this.start + i }));
    }
    return this.listed;
  }

  paragraphAt(position: number): Properties | undefined {
    return position < this.start ? undefined : this.paragraphs[this.indexAt(position)];
  }

  /** The paragraphs that have a character in a range, or the one at an empty range, each with its start. */
  paragraphsIn({ from, to }: Range): (Properties & { start: number })[] {
    const first = this.indexAt(from);
    const found = this.paragraphs.slice(first, this.indexAt(Math.max(from, to - 1)) + 1);
    return found.map((paragraph, i) => ({ ...paragraph, start: (this.paragraphs[first + i - 1]?.end ?? this.start - 1) + 1 }));
  }

  /** From the start of the first to the LF of the last of the like paragraphs that adjoin the one at a position, which must be covered. */
  stretchAround(position: number, isAlike: (paragraph: Properties) => boolean): Range {
    const { paragraphs } = this;
    let first = this.indexAt(position);
    let last = first;
    while (first > 0 && isAlike(paragraphs[first - 1])) first--;
    while (last + 1 < paragraphs.length && isAlike(paragraphs[last + 1])) last++;
    return { from: (paragraphs[first - 1]?.end ?? this.start - 1) + 1, to: paragraphs[last].end };
  }

  /** Runs that cover a range exactly. Where the text has no formatting of its own, the format is empty. */
  runsIn({ from, to }: Range): (Run & { look: Values })[] {
    const [runs, none]: [(Run & { look: Values })[], Values] = [[], {}];
    for (let at = from; at < to; at++) {
      const [look, last] = [this.at(at)?.look ?? none, runs[runs.length - 1]];
      if (last?.look === look) last.to++;
      else runs.push({ from: at, to: at + 1, look, format: formatOf(look) });
    }
    return runs;
  }

  /** The objects on the characters of a range, in the text's order. */
  objectsOn({ from, to }: Range): PlacedObject[] {
    const found: PlacedObject[] = [];
    for (let on = Math.max(from, this.start), end = Math.min(to, this.range.to + 1); on < end; on++) {
      const { objects } = this.at(on)!;
      if (objects) found.push(...objects.map((object) => ({ ...object, on, at: object.side === "left" ? on + 1 : on })));
    }
    return found.sort((a, b) => a.at - b.at || a.on - b.on || (a.order ?? 0) - (b.order ?? 0));
  }

  /** Those that a person sees. */
  get objects(): PlacedObject[] {
    return this.objectsOn({ from: this.start, to: this.range.to + 1 }).filter(isShown);
  }

  /** Takes in others' changes, each to the result of the one before. A paragraph that keeps its first words is taken to keep its mark. */
  follow(changes: readonly Change[]): void {
    for (const change of changes) {
      const { from, to, insert } = change;
      const reshapes = this.covers(change) && (insert.includes("\n") || this.slice(from, to).some(({ mark }) => mark));
      const [head, tail] = reshapes ? [from, to].map((at) => this.at(this.lineEnd(at))!.mark!) : [];
      const keepsHead = !this.isLineStart(from);
      this.replace(change);
      if (!reshapes) continue;
      this.setMark(this.lineEnd(from + insert.length), { ...(keepsHead && head === tail ? copyOf(head) : tail), isGuess: true });
      if (keepsHead) this.setMark(this.lineEnd(from), { ...head, isGuess: true });
    }
  }

  /** Changes only the characters that a change names. Without `inserted`, the new ones are like their neighbours. */
  replace(change: Change, inserted?: Character[]): void {
    const { from, to, insert } = change;
    for (const field of this.fields) Object.assign(field, moveRange(field, [change]));
    for (const table of this.tables.values())
      [table.from, table.to] = [movePosition(table.from, [change], -1), movePosition(table.to, [change], 1)];
    if (from > this.range.to) return;
    this.listed = undefined;
    if (from < this.start) {
      this.characters.splice(0, Math.max(0, to - this.start));
      this.start = Math.max(this.start, to) + growth(change);
    } else if (to > this.range.to) {
      this.characters.length = this.slice(this.start, from).findLastIndex(({ mark }) => mark) + 1;
    } else {
      const [start, end] = [from - this.start, to - this.start];
      inserted ??= this.typed(change, this.at(this.lineEnd(to))!.mark!);
      if (insert.length <= mostSpread) this.characters.splice(start, end - start, ...inserted);
      else this.characters = this.characters.slice(0, start).concat(inserted, this.characters.slice(end));
    }
  }

  /** The characters of words that are typed. Each new paragraph is like a model. */
  typed({ from, to, insert }: Change, model: Mark): Character[] {
    const character = typedCharacter(this.kinds, this.slice(from, to), this.at(from - 1), this.at(to));
    const characters = new Array<Character>(insert.length).fill(character);
    for (const end of positionsOfLF(insert)) characters[end] = { ...character, mark: copyOf(model) };
    return characters;
  }

  apply({ from, to, statement }: Stated): void {
    if (statement.is === "operation") return this.operate(statement.operation);
    const change = (character: Character): Character => {
      const { look, mark, objects = [] } = character;
      if (statement.is === "new") return statement.character;
      if (statement.is === "look") return { ...character, look: lookWith(look, statement.setting) };
      if (statement.is === "props" && mark) return { ...character, mark: withSetting(mark, statement.setting) };
      if (statement.is === "mark" && mark) return { ...character, mark: statement.mark };
      if (statement.is === "put")
        return { ...character, objects: [...objects.filter(({ id }) => id !== statement.object.id), statement.object] };
      if (statement.is !== "take") return character;
      const left = objects.filter(({ id }) => id !== statement.id);
      return { ...character, objects: left.length > 0 ? left : undefined };
    };
    if (statement.is === "manner") this.structured ||= statement.manner === "stated";
    restyled(this.slice(from, to), change).forEach((character, i) => (this.characters[Math.max(0, from - this.start) + i] = character));
    this.listed = undefined;
  }

  private operate({ op, id, text }: StructureOperation): void {
    const note = op === "edit_note" && this.objects.find((object) => object.id === id);
    if (!note) return;
    const { at: _, on, ...object } = note;
    this.apply({ from: on, to: on + 1, statement: { is: "put", object: { ...object, text: text as string } } });
  }

  private setMark(end: number, mark: Mark): void {
    this.apply({ from: end, to: end + 1, statement: { is: "mark", mark, seen: mark } });
  }

  private indexAt(position: number): number {
    return lastIndex(this.paragraphs, (paragraph) => paragraph.end < position) + 1;
  }
}
