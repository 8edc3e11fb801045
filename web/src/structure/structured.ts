import type { Paragraph, Structure, Styles } from "../api/layout";
import type { SliceParagraph } from "../client";
import type { EditorContext, Placed } from "../editor/context";
import { offlineMs } from "../editor/indicator";
import type { Change } from "../sync/change";
import type { FlatText, Line } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { type Character, rangesOf } from "../sync/statement";
import { tell } from "../ui/frame";
import type { Move } from "../view/history";
import type { Intent, Layout } from "../view/layout";
import type { Attributes } from "../view/schema";
import { drawBlocks, sparingCells, wholeRows } from "./blocks";
import { markOf } from "./characters";
import { Clipboard } from "./clipboard";
import type { StructureExcerpt } from "./excerpt";
import { pageParagraphs, StructureFeed, urgentMs } from "./feed";
import { Fitting, reportDropped } from "./fitting";
import { Looks, noStyles } from "./looks";
import { decorateObjects } from "./objects";
import { Planner } from "./planner";
import { Steps } from "./steps";

/** How long the page waits for the structure before it shows the text without. */
const firstPatienceMs = 1500;
/** One key's worth. So little is not worth fetching the structure for. */
const characterUnits = 2;

/** Gives the view a document's structure: it is the view's layout, and states what the person's keys do to that. */
export class Structured implements Layout {
  looks = new Looks(noStyles);
  readonly feed: StructureFeed;
  readonly planner: Planner;
  readonly steps: Steps;
  readonly clipboard: Clipboard;
  /** Is told of each of the person's keys, once the session has it. */
  afterKey = (_changes: readonly Change[]) => {};

  constructor(private editor: EditorContext) {
    const { view, session } = editor;
    this.feed = new StructureFeed(view, session, () => this.hasStructure);
    this.planner = new Planner(
      ({ label, format }) => !label && !!this.looks.paragraphFormat(format).outline,
      (absent) => new Fitting(absent, this.feed.kinds, this.looks),
    );
    this.steps = new Steps(view, this.feed);
    this.clipboard = new Clipboard(editor, this);
    view.layout = this;
    view.follow((changes, own) => own || this.feed.follow(changes));
    editor.onEdits((edits) => this.feed.heard({ edits }));
    editor.suggestedNearby = () => this.feed.askWithin(urgentMs);
    view.decorate("objects", (range) => decorateObjects(range, view.text, this.excerpt));
    view.addKeys({ "Shift-Enter": () => this.hasStructure && void view.replaceSelection("\v") });
  }

  get excerpt(): StructureExcerpt {
    return this.feed.excerpt;
  }

  get hasStructure(): boolean {
    return this.looks.styles.word || this.excerpt.structured;
  }

  /** Resolves when the first screen can be drawn as it should look, or has waited long enough. */
  async start(styles: Promise<Styles>, styled: () => void): Promise<void> {
    const { view } = this.editor;
    const applied = styles.then((answer) => {
      this.looks = new Looks(answer);
      view.dom.classList.toggle("word", answer.word);
      view.redraw();
      styled();
    });
    const refresh = () => void (document.hidden || this.feed.refresh());
    setInterval(refresh, 110);
    view.dom.ariaBusy = "true";
    const drawn = Promise.all([applied, this.feed.refresh()]).finally(() => (view.dom.ariaBusy = null));
    await Promise.race([drawn, new Promise((resolve) => setTimeout(resolve, firstPatienceMs))]);
  }

  /** All its paragraphs, unless the cluster does not answer. */
  async wholeDocument(): Promise<Placed<Paragraph[]> | undefined> {
    const pages = await this.editor.readPages<Structure>("structure", pageParagraphs);
    return pages && { ...pages, answer: pages.answer.flatMap(({ paragraphs }) => paragraphs ?? []) };
  }

  blocks(lines: Line[], text: FlatText) {
    return drawBlocks(lines, text, this.excerpt, this.looks);
  }

  /** A suggested clause is indented like another at its level. */
  suggestedParagraph(above: number, stated?: SliceParagraph, label?: string): Attributes | undefined {
    const { excerpt, looks } = this;
    const own = stated ? markOf(stated) : excerpt.paragraphAt(above);
    if (!own || looks.isPlain({ ...own, label })) return undefined;
    const sibling = excerpt.paragraphs.find(({ props }) => ["style", "list", "level"].every((key) => props[key] === own.props[key]));
    const { format } = sibling?.label ? sibling : own;
    return looks.paragraph({ label, format: { ...format, ...own.format }, cells: [] }, {});
  }

  widen(range: Range): Range {
    // The empty line that ends a Word file's text is not drawn.
    const isHidden = this.looks.styles.word && range.from >= this.editor.view.text.length;
    return wholeRows(isHidden ? { from: this.editor.view.text.length - 1, to: range.to } : range, this.excerpt);
  }

  restrict(changes: Change[]): Change[] {
    const { length } = this.editor.view.text;
    const last = this.looks.styles.word && this.editor.view.text.slice(length - 1, length) === "\n" ? length - 1 : length;
    const inside = changes.map((change) => ({ ...change, from: Math.min(change.from, last), to: Math.min(change.to, last) }));
    return inside.flatMap((change) => this.sparingUnknownCells(change)).flatMap((change) => sparingCells(change, this.excerpt));
  }

  charactersIn(range: Range): Character[] | undefined {
    return this.excerpt.covers(range) ? this.excerpt.slice(range.from, range.to) : undefined;
  }

  prepare(move: Move, intent: Intent): () => void {
    const { text } = this.editor.view;
    const { changes } = move;
    const { clips = [] } = intent;
    const brings = clips.some(({ isPlain }) => !isPlain) || this.planner.remembers(move);
    const isStated = this.hasStructure || brings || changes.some((change) => this.hasRemark(change));
    const isSlight = ({ from, to, insert }: Change) => to - from <= characterUnits && !(text.slice(from, to) + insert).includes("\n");
    const needs = isStated && (brings || !changes.every(isSlight)) ? { from: changes[0].from, to: changes.at(-1)!.to } : undefined;
    const before = changes.map(({ from }) => text.slice(Math.max(0, from - characterUnits), from));
    if (!isStated) reportDropped(clips.flatMap(({ dropped }) => Object.entries(dropped ?? {})));
    // Only the whole text shows that a cut from before a reload is still out of it. Offline, a copy is better than a wait.
    const whole = { from: 0, to: text.length };
    const wasCutEarlier = clips.some((clip) => this.planner.wasCutEarlier(clip));
    const finish = this.feed.run({
      changes,
      needs: wasCutEarlier && this.editor.session.silentMs < offlineMs ? whole : needs,
      awaits: clips.find(({ characters }) => !characters)?.arrival,
      plan: (excerpt) => {
        if (wasCutEarlier) this.planner.settleInheritedCut(excerpt.covers(whole) ? excerpt.slice(0, whole.to + 1) : undefined);
        return isStated ? this.planner.plan(excerpt, move, intent, before) : undefined;
      },
      meanwhile: () => this.planner.essentials(move, intent, text.length),
    });
    return () => (finish(), this.afterKey(changes));
  }

  copy(data: DataTransfer, ranges: Range[][]): void {
    if (this.hasStructure || ranges.flat().some((range) => this.hasRemark(range))) this.clipboard.copy(data, ranges);
    else this.clipboard.forget();
  }

  paste(data: DataTransfer, intent: Intent): boolean {
    return this.clipboard.paste(data, intent);
  }

  /** A plain text has looks too, where it has comments or suggestions. */
  private hasRemark({ from, to }: Range): boolean {
    return [...new Set(this.excerpt.slice(from, to))].some(({ look }) => rangesOf(look).length > 0);
  }

  /**
   * Where the structure has not been fetched, any LF may end a cell. A deletion that starts or stops there keeps
   * the LF of the words before it, so that no others can move up into their cell.
   */
  private sparingUnknownCells(change: Change): Change[] {
    const { view, session } = this.editor;
    const { from, to } = change;
    const isKnown = (at: number) => at === 0 || at >= view.text.length - 1 || this.excerpt.covers({ from: at, to: at });
    if (from === to || !this.hasStructure || (isKnown(from) && isKnown(to))) return [change];
    const line = view.text.lineAt(from);
    const goesWithItsWords = from === line.from && line.text !== "";
    const isUnsaved = session.sync.toOffset(line.to) === session.sync.toOffset(line.to + 1);
    if (line.to >= to || goesWithItsWords || isUnsaved) return [change];
    tell("The end of the paragraph was kept, because the page does not know yet whether there is a table here.");
    return [
      { ...change, to: line.to },
      { from: line.to + 1, to, insert: "" },
    ];
  }
}
