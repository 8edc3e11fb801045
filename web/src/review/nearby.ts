import { isCatchUp, type WatchedEdit } from "../client";
import type { Query } from "../client/link";
import type { EditorContext } from "../editor/context";
import type { Change } from "../sync/change";
import { movePosition, type Range, touches } from "../sync/positions";
import { byPlace, type Kind, type Mark, moveMark, toMark } from "./marks";

/** How much is held beyond what is drawn. A list has only what begins in a range, so this is also how far back a mark may begin. */
const marginUnits = 3000;
/** No screen has room for more, and every keystroke lays out the marks of its paragraph. */
const mostMarks = 200;
/** The least time between two questions: when the list is known to have changed, when the words here have, and after any other edit. */
const urgentMs = 300;
const editedMs = 1000;
const routineMs = 4000;
/** Long enough to try every site. */
const seekingMs = 20_000;

type Answer = Partial<Record<Kind, Mark["item"][] | null>> & { version: string; next?: string };

/** What is known of an answer, once the list has taken it in. */
export interface Answered {
  differs: boolean;
  askedAt: number;
  /** The stream had told of a change to this list since the answer before. */
  hasNews: boolean;
  /** It has every mark that begins here. */
  range: Range;
}

/** Keeps one list's items around the screen, by asking the cluster when they may have changed. */
export class Nearby {
  marks: Mark[] = [];
  /** Sent with each question. */
  query: Query = {};

  /** What was asked for. If the answer was cut short, the marks begin at the top of the screen instead. */
  private range: Range = { from: 0, to: -1 };
  private crowdedAt?: number;
  private dueMs = 0;
  private askedAt = -Infinity;
  private busy = false;
  /** The person has typed here. An answer has that only once it is saved. */
  private awaitsTyping = false;
  private hasNews = false;

  constructor(
    private editor: EditorContext,
    readonly kind: Kind,
    private answered: (answered: Answered) => void,
  ) {
    editor.view.follow((changes, own) => this.follow(changes, own));
    editor.onEdits((edits) => this.hear(edits));
  }

  askWithin(ms: number): void {
    this.dueMs = Math.min(this.dueMs, ms);
  }

  async refresh(): Promise<void> {
    const { viewport, text } = this.editor.view;
    const { range, crowdedAt } = this;
    const top = crowdedAt === undefined ? undefined : this.topOfScreen();
    const covered = top === undefined ? range.from <= viewport.from && viewport.to <= range.to : Math.abs(top - crowdedAt!) < 200;
    if (this.busy || (covered && performance.now() - this.askedAt < this.dueMs)) return;
    this.busy = true;
    this.askedAt = performance.now();
    this.dueMs = Infinity;
    this.range = { from: top ?? Math.max(0, viewport.from - marginUnits), to: Math.min(text.length, viewport.to + marginUnits) };
    const { askedAt, hasNews } = this;
    this.hasNews = false;
    const page = await this.read(this.range);
    this.hasNews ||= hasNews && !page;
    setTimeout(() => (this.busy = false), page ? 0 : 1000);
    if (!page) return this.askWithin(0);

    this.crowdedAt = page.next || (top !== undefined && page.marks.length > mostMarks / 4) ? (top ?? -Infinity) : undefined;
    const differs = outline(page.marks) !== outline(this.marks);
    const known = new Set(this.marks.map(({ key }) => key));
    if (this.kind === "suggestions" && page.marks.some(({ key }) => !known.has(key))) this.editor.suggestedNearby();
    this.marks = page.marks;
    const to = page.next ? (page.marks.at(-1)?.from ?? 0) - 1 : this.range.to;
    this.answered({ differs, askedAt, hasNews, range: { from: this.range.from, to } });
  }

  /** The wanted mark that comes next after a place, or before it, anywhere in the document. */
  async seek(place: Pick<Mark, "from" | "key">, direction: 1 | -1, wanted: (mark: Mark) => boolean): Promise<Mark | undefined> {
    const { length } = this.editor.view.text;
    const near = Math.min(place.from, length);
    // Lists only go forwards, so going back takes ever longer runs at it.
    for (let reach = marginUnits; ; reach *= 8) {
      const range = { from: Math.max(0, near - reach), to: direction > 0 ? length : near };
      const found: Mark[] = [];
      const at = { ...this.editor.offsets(range), at: this.editor.session.sync.version };
      for (let after: string | undefined, more = true; more;) {
        const page = await this.read(undefined, { ...at, after }, AbortSignal.timeout(seekingMs));
        if (!page) throw new Error("That needs a connection.");
        found.push(...page.marks.filter((mark) => wanted(mark) && byPlace(mark, place) * direction > 0));
        after = page.next;
        more = !!after && (direction < 0 || found.length === 0);
      }
      if (found.length > 0 || direction > 0 || range.from === 0) return found.sort(byPlace).at(direction > 0 ? 0 : -1);
    }
  }

  private topOfScreen(): number {
    return Math.max(0, this.editor.view.positionNearTop - 400);
  }

  private async read(range?: Range, more?: Query, patience?: AbortSignal): Promise<{ marks: Mark[]; next?: string } | undefined> {
    const placed = await this.editor.read<Answer>(this.kind, range, { ...this.query, limit: mostMarks, ...more }, patience);
    if (!placed) return undefined;
    const { version, next, [this.kind]: items } = placed.answer;
    return { next, marks: (items ?? []).map((item) => toMark(this.kind, { ...item, version }, placed.position)) };
  }

  private follow(changes: readonly Change[], own: boolean): void {
    // A plain edit can outdate a suggestion or make a conflict, and only moves a comment.
    const matters = this.kind === "conflicts" || (this.kind === "suggestions" && this.marks.length > 0);
    const isNear = matters && changes.some((change) => touches(change, this.range));
    if (isNear) this.askWithin(editedMs);
    this.awaitsTyping ||= isNear && own;
    for (const mark of this.marks) moveMark(mark, changes);
    if (this.range.to >= 0) this.range = { from: movePosition(this.range.from, changes, -1), to: movePosition(this.range.to, changes, 1) };
    if (this.crowdedAt !== undefined) this.crowdedAt = movePosition(this.crowdedAt, changes, -1);
  }

  private hear(edits: WatchedEdit[]): void {
    const { kind } = this;
    if (this.awaitsTyping) this.askWithin(editedMs);
    this.awaitsTyping &&= !this.editor.session.sync.settled;
    const isNews = edits.some((edit) => isCatchUp(edit) || (kind !== "conflicts" && edit[kind]));
    this.hasNews ||= isNews;
    if (isNews) this.askWithin(urgentMs);
    // Two deletions of the same words conflict, though the second changes nothing.
    else if (kind === "conflicts") this.askWithin(routineMs);
    // An undo, a paste or a restore may bring back a comment with its words.
    else if (kind === "comments" && this.marks.some(({ from, to }) => from === to) && edits.some(inserts)) this.askWithin(editedMs);
  }
}

const inserts = ({ patches }: WatchedEdit) => patches?.some((patch) => patch.insert);

/** All that is drawn of a mark, without the offsets, which every edit before it changes. */
export const contentOf = ({ item }: Mark) =>
  JSON.stringify(item, (key, value) => (["version", "from", "to", "at"].includes(key) ? undefined : value));

const outline = (marks: Mark[]) => marks.map((mark) => `${mark.from} ${mark.to} ${contentOf(mark)}`).join();
