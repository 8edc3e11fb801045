import type { Cursor, Reading, Session } from "../client";
import { type Change, countPoints, countUnits } from "../sync/change";
import { movePosition } from "../sync/positions";
import { h } from "../ui/dom";
import { authorName, hue, siteName } from "../ui/words";
import type { Decoration } from "../view/decorations";
import type { TextView } from "../view/text-view";

const repeatMs = 5000;
const forgetMs = 15_000;
const mostFaces = 5;
/** How far a cursor may have drifted from its offset, and how much text identifies its place. */
const driftUnits = 20_000;
const contextPoints = 48;
/** Any reader may show a thousand cursors, and asking about them spends this person's credential. */
const mostAsked = 4;

interface Person {
  cursor: Cursor;
  heard: number;
  moves: number;
  /** Whether `place` is of this cursor, and not of an earlier one. */
  current: boolean;
  place?: { anchor: number; head: number };
  /** The text before and after the cursor at its own version. */
  context?: [string, string] | "asked";
}

/** Tells the others where this person is, and shows where they are. */
export class Presence {
  readonly dom = h("div", { class: "faces" });

  private people = new Map<string, Person>();
  private moved = true;
  /** The cursor was told from within unsaved text, which has no offsets yet. */
  private provisional = false;
  private told = 0;
  private faces = "";
  private asking = 0;

  constructor(
    private view: TextView,
    private session: Session,
  ) {
    view.onSelect(() => (this.moved = true));
    view.follow((changes) => this.follow(changes));
    addEventListener("pagehide", () => this.tell(true));
  }

  private follow(changes: readonly Change[]): void {
    for (const { place } of this.people.values()) {
      // Text that arrives at someone's cursor is most likely theirs, so the cursor goes after it.
      if (place) [place.anchor, place.head] = [movePosition(place.anchor, changes, 1), movePosition(place.head, changes, 1)];
    }
  }

  hear(cursor: Cursor): void {
    if (cursor.id === this.session.sync.writer) return;
    if (!this.people.has(cursor.id) && this.people.size < mostFaces) this.moved = true; // Greet a newcomer, unless it is crowded.
    if (cursor.gone) return void this.people.delete(cursor.id);
    const { place, moves = 0 } = this.people.get(cursor.id) ?? {};
    const person = { cursor: { ...cursor, name: cursor.name || authorName(cursor.id) }, heard: Date.now(), current: false, place, moves };
    this.people.set(cursor.id, person);
  }

  refresh(): void {
    if (this.moved || (this.provisional && this.session.sync.settled) || Date.now() - this.told > repeatMs) this.tell(false);
    const decorations: Decoration[] = [];
    for (const [id, person] of this.people) {
      if (Date.now() - person.heard > forgetMs) this.people.delete(id);
      else if (!person.current) this.place(person);
      if (person.place) decorations.push(...decorate(person.cursor.name, person.moves, person.place));
    }
    this.view.decorate("cursors", decorations);
    this.drawFaces();
  }

  private tell(gone: boolean): void {
    const { client, doc, sync, author } = this.session;
    const { anchor, head } = this.view.selection;
    this.moved = false;
    this.provisional = !sync.settled;
    this.told = Date.now();
    const body = { id: sync.writer, name: author, version: sync.version, anchor: sync.toOffset(anchor), head: sync.toOffset(head), gone };
    client.link.json(`/v1/docs/${doc}/cursors`, { body, keepalive: gone }).catch(() => {});
  }

  /** Only cursors near the screen are worth placing. */
  private place(person: Person): void {
    const { viewport } = this.view;
    const rough = this.roughly(person);
    if (rough < viewport.from - driftUnits || rough > viewport.to + driftUnits) return void (person.place = undefined);
    const position = this.session.sync.positionsAt(person.cursor.version);
    if (!position) return this.placeByContext(person, rough);
    setPlace(person, position(person.cursor.anchor), position(person.cursor.head));
  }

  /** Sites apply concurrent edits in different orders, so under load this stream never passes through another site's versions. */
  private placeByContext(person: Person, rough: number): void {
    if (!person.context && this.asking < mostAsked) void this.fetchContext(person);
    if (!Array.isArray(person.context)) return;

    const [before, after] = person.context;
    const start = Math.max(0, rough - driftUnits);
    const text = this.view.text.slice(start, rough + driftUnits);
    const found = nearest(text, before, before.length, rough - start) ?? nearest(text, after, 0, rough - start);
    if (found === undefined) return;
    const anchor = start + found + person.cursor.anchor - person.cursor.head;
    setPlace(person, Math.min(Math.max(anchor, 0), this.view.text.length), start + found);
  }

  private async fetchContext(person: Person): Promise<void> {
    const { head, version } = person.cursor;
    const query = { at: version, from: Math.max(0, head - contextPoints), to: head + contextPoints };
    person.context = "asked";
    this.asking++;
    const reading = await this.session.client.link.json<Reading>(`/v1/docs/${this.session.doc}`, { query }).catch(() => {});
    this.asking--;
    if (!reading) return;
    const middle = countUnits(reading.text, Math.min(head - query.from, countPoints(reading.text)));
    person.context = [reading.text.slice(0, middle), reading.text.slice(middle)];
  }

  private roughly(person: Person): number {
    const { sync } = this.session;
    return sync.positionsAt(sync.version)!(person.cursor.head);
  }

  private drawFaces(): void {
    const cursors = [...this.people.values()].map((person) => person.cursor);
    const key = JSON.stringify([cursors.length, cursors.slice(0, mostFaces).map(({ id, name, site }) => [id, name, site])]);
    if (key === this.faces) return;
    this.faces = key;
    this.dom.replaceChildren(
      ...cursors.slice(0, mostFaces).map((c) => face(c.name, `${c.name}, at ${siteName(c.site ?? "")}`, () => this.visit(c.id))),
    );
    if (cursors.length > mostFaces) this.dom.append(h("span", { class: "face more" }, `+${cursors.length - mostFaces}`));
  }

  private visit(id: string): void {
    const person = this.people.get(id);
    if (person) this.view.scrollTo(person.place?.head ?? this.roughly(person));
  }
}

function setPlace(person: Person, anchor: number, head: number): void {
  if (person.place?.head !== head) person.moves++;
  person.place = { anchor, head };
  person.current = true;
}

export function face(name: string, title: string, onclick: () => void): HTMLElement {
  const initials = name.split(/\s+/, 2).map((part) => [...part][0] ?? "");
  return h("button", { class: "face", style: `--hue: ${hue(name)}`, title, "aria-label": title, onclick }, initials.join("").toUpperCase());
}

/** The position `shift` into the occurrence of `sought` that is nearest to `near`. */
function nearest(text: string, sought: string, shift: number, near: number): number | undefined {
  if (sought === "") return undefined;
  const found = [text.lastIndexOf(sought, near - shift), text.indexOf(sought, near - shift)]
    .filter((at) => at >= 0)
    .map((at) => at + shift);
  return found.sort((a, b) => Math.abs(a - near) - Math.abs(b - near))[0];
}

function decorate(name: string, moves: number, { anchor, head }: { anchor: number; head: number }): Decoration[] {
  const style = `--hue: ${hue(name)}`;
  // A new element for each move, so that the name is shown afresh.
  const caret = {
    at: head,
    key: `${moves} ${name}`,
    draw: () => h("span", { class: "their-caret", style, "data-name": name, "aria-hidden": "true" }),
  };
  return [caret, { from: Math.min(anchor, head), to: Math.max(anchor, head), attributes: { class: "their-selection", style } }];
}
