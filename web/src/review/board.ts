import type { EditorContext } from "../editor/context";
import type { Range } from "../sync/positions";
import { byPlace, type Kind, type Mark, moveMark } from "./marks";
import { type Answered, contentOf, Nearby } from "./nearby";

const allKinds: Kind[] = ["suggestions", "comments", "conflicts"];

/** The place before every mark. */
export const start = { from: -1, key: "" };

const isUntracked = (mark: Mark) => mark.kind === "suggestions" && !!mark.item.untracked;

/** Nobody can accept it, and nobody is waiting for an answer to it, as the other side is for theirs. */
const isMoot = (mark: Mark) => mark.kind === "suggestions" && mark.item.state === "outdated" && !mark.item.theirs;

/** A rival that a settler had not seen opens the conflict again, under its key. */
const decidedAs = (mark: Mark) => mark.key + (mark.kind === "conflicts" ? contentOf(mark) : "");

/** Everything to be reviewed near the screen, and which of it the person is at. */
export class Board {
  /** Whether resolved comments, and the rewrites that lost to a rival, are shown. */
  private closedShown = false;
  private lists: Nearby[];
  /** What was decided from here. A list may still have it, for as long as its site is behind. */
  private decided = new Map<string, { kind: Kind; at: number }>();
  private activeMark?: Mark;
  /** When a search found the active mark, unless its list has been asked about its place since. */
  private soughtAt?: number;

  constructor(
    private editor: EditorContext,
    private isHidden: (mark: Mark) => boolean,
    private changed: () => void,
    private hasUntracked: () => boolean,
  ) {
    this.lists = allKinds.map((kind) => new Nearby(editor, kind, (answered) => this.listAnswered(kind, answered)));
    this.showClosed = false;
    editor.view.follow((changes) => this.activeMark && moveMark(this.activeMark, changes));
    editor.every(150, () => this.lists.forEach((list) => void list.refresh()));
  }

  /** In the order of the text. */
  get marks(): Mark[] {
    const listed = this.lists.flatMap((list) => list.marks);
    const unlisted = this.soughtAt !== undefined && !listed.some(({ key }) => key === this.active) ? [this.activeMark!] : [];
    return [...listed, ...unlisted].filter((mark) => this.shows(mark)).sort(byPlace);
  }

  get active(): string | undefined {
    return this.activeMark?.key;
  }

  get showClosed(): boolean {
    return this.closedShown;
  }

  set showClosed(shown: boolean) {
    const [suggestions] = this.lists;
    this.closedShown = shown;
    suggestions.query = { open: !shown || undefined };
    suggestions.askWithin(0);
  }

  /** A card keeps the mark from which it was drawn, whose version and offsets may be long out of date. */
  latest<M extends Mark>(mark: M): M {
    return ((this.listed(mark.key) ?? this.marks.find(({ key }) => key === mark.key)) as M | undefined) ?? mark;
  }

  activate(key?: string): void {
    if (key === this.active) return;
    const mark = this.marks.find((other) => other.key === key);
    this.activeMark = mark && { ...mark };
    this.soughtAt = undefined;
    this.changed();
  }

  /** Makes the smallest mark around the cursor active, unless the active one is there too. */
  activateAt({ from, to }: Range): void {
    const holds = (mark: Mark) => mark.from <= from && to <= mark.to;
    if (this.activeMark && holds(this.activeMark)) return;
    const around = this.marks.filter(holds).sort((a, b) => a.to - a.from - (b.to - b.from));
    this.activate(around[0]?.key);
  }

  /** Hides what the cluster has confirmed as decided, settled or resolved, ahead of the lists. */
  hide(mark: Mark): void {
    if (mark.kind !== "comments" || !this.closedShown) this.decided.set(decidedAs(mark), { kind: mark.kind, at: performance.now() });
    for (const list of this.lists) list.askWithin(0);
    this.changed();
  }

  /**
   * Goes to the next mark after the active one or the cursor, or to the one before, round the document's ends.
   * Untracked changes come before all others, and our own outdated suggestions only once nothing else is left.
   */
  async step(direction: 1 | -1, kinds = allKinds, from: Pick<Mark, "from" | "key"> = this.place()): Promise<Mark | undefined> {
    const lists = this.lists.filter((list) => kinds.includes(list.kind));
    const edge = direction > 0 ? start : { from: Infinity, key: "" };
    const inUntracked = from === start || !this.activeMark || isUntracked(this.activeMark);
    const stages: [typeof from, boolean?][] =
      (this.hasUntracked() || (this.activeMark && inUntracked)) && kinds === allKinds
        ? [[this.activeMark ? from : edge, inUntracked], [edge, !inUntracked], [edge]]
        : [[from], [edge]];
    for (const moot of kinds.includes("suggestions") ? [false, true] : [false]) {
      for (const [place, untracked] of stages) {
        const wanted = (mark: Mark) =>
          this.shows(mark) && moot === isMoot(mark) && (untracked === undefined || untracked === isUntracked(mark));
        const found = await Promise.all(lists.map((list) => list.seek(place, direction, wanted)));
        const marks = found.filter((mark) => mark !== undefined).sort(byPlace);
        const mark = marks.at(direction > 0 ? 0 : -1);
        if (mark) return this.goTo(mark);
      }
    }
    return undefined;
  }

  /** Goes to a comment anywhere in the document, and shows it even if it is resolved. */
  async findComment(id: string): Promise<Mark | undefined> {
    const comments = this.lists.find(({ kind }) => kind === "comments")!;
    const mark = await comments.seek(start, 1, ({ item }) => item.id === id);
    if (mark && !this.shows(mark)) this.showClosed = true;
    return mark && this.goTo(mark);
  }

  private goTo(mark: Mark): Mark {
    [this.activeMark, this.soughtAt] = [mark, performance.now()];
    this.editor.view.select(mark.from, mark.from, "center");
    for (const list of this.lists) if (list.kind === mark.kind) list.askWithin(0);
    this.changed();
    return mark;
  }

  /** Also one that is not shown. */
  private listed(key: string): Mark | undefined {
    return this.lists.flatMap((list) => list.marks).find((mark) => mark.key === key);
  }

  private place(): Pick<Mark, "from" | "key"> {
    return this.activeMark ?? { from: this.editor.view.selection.head, key: "" };
  }

  private shows(mark: Mark): boolean {
    const resolved = mark.kind === "comments" && mark.item.resolved;
    if (resolved) return this.closedShown;
    return !(this.decided.size > 0 && this.decided.has(decidedAs(mark))) && !this.isHidden(mark);
  }

  /** The list has the last word: on what a search found, and on a comment, which unlike the rest can be opened again. */
  private listAnswered(kind: Kind, { differs, askedAt, hasNews, range }: Answered): void {
    const { activeMark, soughtAt, decided } = this;
    const hidden = decided.size;
    if (kind === "comments" && hasNews) for (const [key, made] of decided) if (made.kind === kind && made.at < askedAt) decided.delete(key);
    if (activeMark?.kind === kind) {
      const listed = this.listed(activeMark.key);
      const wouldBeListed = askedAt > (soughtAt ?? Infinity) && range.from <= activeMark.from && activeMark.from <= range.to;
      if (listed) this.activeMark = { ...listed };
      if (listed || wouldBeListed) this.soughtAt = undefined;
    }
    if (differs || decided.size !== hidden || this.soughtAt !== soughtAt) this.changed();
  }
}
