import type { EditorContext } from "../editor/context";
import type { Range } from "../view/positions";
import { byPlace, type Kind, type Mark, moveMark } from "./marks";
import { contentOf, Nearby } from "./nearby";

const allKinds: Kind[] = ["suggestions", "comments", "conflicts"];
/** How long something that was decided from here is hidden, while the lists may still have it. */
const decidedMs = 10_000;

/** The place before every mark. */
export const start = { from: -1, key: "" };

const isUntracked = (mark: Mark) => mark.kind === "suggestions" && !!mark.item.untracked;

/** A rival that a settler had not seen opens the conflict again, under its key. */
const decidedAs = (mark: Mark) => mark.key + (mark.kind === "conflicts" ? contentOf(mark) : "");

/** Everything to be reviewed near the screen, and which of it the person is at. */
export class Board {
  /** Whether resolved comments, and the rewrites that lost to a rival, are shown. */
  private closedShown = false;
  private lists: Nearby[];
  private decided = new Set<string>();
  private activeMark?: Mark;
  /** Whether the active mark is from a search, and no list has caught up with it yet. */
  private sought = false;

  constructor(
    private editor: EditorContext,
    private isHidden: (mark: Mark) => boolean,
    private changed: () => void,
    private hasUntracked: () => boolean,
  ) {
    this.lists = allKinds.map((kind) => new Nearby(editor, kind, () => this.listChanged(kind)));
    this.showClosed = false;
    editor.view.follow((changes) => this.activeMark && moveMark(this.activeMark, changes));
    editor.every(150, () => this.lists.forEach((list) => void list.refresh()));
  }

  /** In the order of the text. */
  get marks(): Mark[] {
    const listed = this.lists.flatMap((list) => list.marks);
    const unlisted = this.sought && this.activeMark && !listed.some(({ key }) => key === this.activeMark!.key) ? [this.activeMark] : [];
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
    return (this.marks.find(({ key }) => key === mark.key) as M | undefined) ?? mark;
  }

  activate(key?: string): void {
    if (key === this.active) return;
    const mark = this.marks.find((other) => other.key === key);
    this.activeMark = mark && { ...mark };
    this.sought = false;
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
    const key = decidedAs(mark);
    if (mark.kind !== "comments" || !this.closedShown) this.decided.add(key);
    setTimeout(() => (this.decided.delete(key), this.changed()), decidedMs);
    for (const list of this.lists) list.askWithin(0);
    this.changed();
  }

  /** Goes to the next mark after the active one or the cursor, or to the one before, round the document's ends. Untracked changes come before all others. */
  async step(direction: 1 | -1, kinds = allKinds, from: Pick<Mark, "from" | "key"> = this.place()): Promise<Mark | undefined> {
    const lists = this.lists.filter((list) => kinds.includes(list.kind));
    const edge = direction > 0 ? start : { from: Infinity, key: "" };
    const inUntracked = from === start || !this.activeMark || isUntracked(this.activeMark);
    const stages: [typeof from, boolean?][] =
      (this.hasUntracked() || (this.activeMark && inUntracked)) && kinds === allKinds
        ? [[this.activeMark ? from : edge, inUntracked], [edge, !inUntracked], [edge]]
        : [[from], [edge]];
    for (const [place, untracked] of stages) {
      const wanted = (mark: Mark) => this.shows(mark) && (untracked === undefined || untracked === isUntracked(mark));
      const found = await Promise.all(lists.map((list) => list.seek(place, direction, wanted)));
      const marks = found.filter((mark) => mark !== undefined).sort(byPlace);
      const mark = marks.at(direction > 0 ? 0 : -1);
      if (!mark) continue;
      [this.activeMark, this.sought] = [mark, true];
      this.editor.view.select(mark.from, mark.from, "center");
      this.changed();
      return mark;
    }
    return undefined;
  }

  private place(): Pick<Mark, "from" | "key"> {
    return this.activeMark ?? { from: this.editor.view.selection.head, key: "" };
  }

  private shows(mark: Mark): boolean {
    const resolved = mark.kind === "comments" && mark.item.resolved;
    return (this.closedShown || !resolved) && !(this.decided.size > 0 && this.decided.has(decidedAs(mark))) && !this.isHidden(mark);
  }

  private listChanged(kind: Kind): void {
    const listed = this.lists.flatMap((list) => list.marks).find(({ key }) => key === this.active);
    if (listed && listed.kind === kind) [this.activeMark, this.sought] = [{ ...listed }, false];
    this.changed();
  }
}
