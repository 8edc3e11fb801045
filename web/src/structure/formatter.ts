import type { EditorContext } from "../editor/context";
import { tell } from "../pages/frame";
import type { Change } from "../sync/change";
import type { Range } from "../view/positions";
import { CellTarget, gridOf } from "./cell-target";
import type { StructureExcerpt } from "./excerpt";
import type { Command, Operation, ParagraphFormat, Settings, Structure, TextFormat } from "./protocol";
import { newList, type Structured } from "./structured";

export type Emphasis = "bold" | "italic" | "underline";

const mostLevel = 8;
const indentPoints = 36;
const mostParagraphs = 5000;
const gridPatienceMs = 10_000;

/** What the toolbar and the formatting keys do to the selection. */
export class Formatter {
  /** The cells of the table commands that wait for the typing to be saved. */
  private targets = new Set<CellTarget>();
  /** What was chosen at a cursor, for the words that are typed there next. */
  private ahead?: { at: number; set: TextFormat };

  constructor(
    private editor: EditorContext,
    private structured: Structured,
  ) {
    editor.view.follow((changes, own) => this.follow(changes, own));
    editor.view.onSelect(() => {
      if (this.ahead?.at !== editor.view.selection.head) this.ahead = undefined;
    });
  }

  /** Formatting cannot be suggested, so it is off while typing is. */
  get enabled(): boolean {
    return this.editor.view.editable && !this.editor.view.intercept;
  }

  /** The paragraph at the selection's start, with what its style adds. */
  get paragraph() {
    const { excerpt, looks } = this.structured;
    const { label = "", format = {}, cells = [] } = excerpt.paragraphAt(this.editor.view.selection.from) ?? {};
    return { ...looks.paragraphFormat(format), style: looks.styleOf(format)?.id, label, inTable: cells.length > 0 };
  }

  /** Whether all of the selection has an emphasis or, at a cursor, whether the next word would. */
  has(emphasis: Emphasis): boolean {
    const { view } = this.editor;
    const { excerpt, looks } = this.structured;
    const { from, to, cells } = view.selection;
    const neighbour = view.text.lineAt(from).from === from ? from : from - 1;
    const ranges = from < to || cells ? view.selectedRanges : [{ from: neighbour, to: neighbour + 1 }];
    const looksOf = ranges.flatMap((range) =>
      excerpt.paragraphsIn(range).flatMap(({ start, end, format }) => {
        const runs = excerpt.runsIn({ from: Math.max(start, range.from), to: Math.min(end, range.to) });
        return runs.map((run) => looks.textFormat(run.format, format));
      }),
    );
    return this.ahead?.set[emphasis] ?? (looksOf.length > 0 && looksOf.every((format) => format[emphasis]));
  }

  toggle(emphasis: Emphasis): void {
    const { view } = this.editor;
    view.readSelection();
    const set = { [emphasis]: !this.has(emphasis) };
    const { from, to, cells } = view.selection;
    if (from === to && !cells) this.ahead = this.enabled ? { at: from, set: { ...this.ahead?.set, ...set } } : undefined;
    else void this.change((range) => ({ op: "format", ...range, set }));
  }

  clearText(): void {
    void this.change((range) => ({ op: "format", ...range, set: {}, clear: true }));
  }

  setParagraph(set: Settings<ParagraphFormat>): void {
    void this.change((range) => ({ op: "paragraph", ...range, set }));
  }

  /** Numbers the paragraphs with the clauses before them, or bullets them; or takes that away. */
  toggleList(bulleted: boolean): void {
    const { excerpt, looks } = this.structured;
    const isKind = (label = "") => label !== "" && /[\p{L}\p{N}…]/u.test(label) !== bulleted;
    const indents = { indent: null, first_line: null };
    if (isKind(this.paragraph.label)) return this.setParagraph({ list: "none", level: null, ...indents });
    const { from } = this.editor.view.selection;
    const earlier = excerpt.paragraphs.findLast((paragraph) => paragraph.end < from && isKind(paragraph.label));
    const { list = bulleted ? "bullet" : newList("legal"), level = 0 } = earlier ? looks.paragraphFormat(earlier.format) : {};
    this.setParagraph({ list, level, ...indents });
  }

  /** Moves each clause one level down or up, and indents other paragraphs. */
  indent(step: 1 | -1): void {
    void this.change((range, excerpt) =>
      excerpt.paragraphsIn(range).map(({ start, end, label, format }): Operation => {
        const { list, level = 0, indent = 0 } = this.structured.looks.paragraphFormat(format);
        const deeper = { list, level: Math.min(Math.max(level + step, 0), mostLevel), indent: null, first_line: null };
        return { op: "paragraph", from: start, to: end, set: label ? deeper : { indent: Math.max(0, indent + step * indentPoints) } };
      }),
    );
  }

  insertTable(rows: number, columns: number): void {
    const { view } = this.editor;
    const cells = rows * columns;
    const operations: Operation[] = [
      { op: "paragraph", from: 0, to: cells, set: {}, clear: true },
      { op: "make_table", from: 0, to: cells, columns },
    ];
    const { from, to } = view.text.lineAt(view.selection.to);
    view.select(to);
    this.structured.insert({ text: "\n".repeat(cells), operations });
    view.select(from === to ? to : to + 1);
  }

  /** Has the cluster update the references or remove a note. It acts on the text that is there when it is sent, so it is never kept for later. */
  async command(command: Command): Promise<void> {
    if (await this.whenSaved()) await this.structured.pending.command(command);
  }

  /** Has the cluster change the table, at the cell that has the cursor now. That too is never kept for later. */
  async changeTable(command: Command): Promise<void> {
    const { view, session } = this.editor;
    const { excerpt, pending, feed } = this.structured;
    const end = view.text.lineAt(view.selection.from).to;
    const table = excerpt.tables.get(excerpt.paragraphAt(end)?.cells[0]?.table ?? "") ?? { from: 0, to: view.text.length };
    const known = { from: Math.max(table.from, excerpt.range.from), to: Math.min(table.to, excerpt.range.to) };
    const drawn = gridOf(excerpt.paragraphsIn({ ...known, to: known.to + 1 }));
    const deletes = command.op.startsWith("delete_");
    // A merge changes no character, yet it puts other words into a column. A row keeps its words, whatever becomes of the columns.
    const mustCompare = command.op === "delete_column" || (deletes && feed.mayMisplaceWords);
    const target = new CellTarget(end, table, known);
    this.targets.add(target);
    const saved = await this.whenSaved();
    this.targets.delete(target);
    if (!saved) return;
    const [base, at] = [session.sync.version, session.sync.toOffset(target.end)];
    const regrouped = mustCompare && (await this.savedGrid(target.known)) !== drawn;
    if (target.gone || regrouped || (deletes && target.written))
      return tell("The table has just been changed, or cannot be reached, so nothing was done. Look at it, and try again.");
    await pending.command({ ...command, at }, base);
  }

  /** The cells of a range at the session's version. What is drawn may be older. */
  private async savedGrid(range: Range): Promise<string | undefined> {
    const { client, doc, sync } = this.editor.session;
    const { from, to } = this.editor.offsets(range);
    const query = { at: sync.version, from, to: to + 1, limit: mostParagraphs };
    const asking = client.call<Structure>(`/v1/docs/${doc}/structure`, { query }, AbortSignal.timeout(gridPatienceMs));
    return asking.then(
      ({ paragraphs }) => gridOf((paragraphs ?? []).filter((paragraph) => paragraph.from <= to)),
      () => undefined,
    );
  }

  private whenSaved(): Promise<boolean> {
    return this.editor.whenSaved(() => !this.structured.pending.isInText);
  }

  /** Formats the selection as one step of undo. */
  private async change(make: (range: Range, excerpt: StructureExcerpt) => Operation | Operation[]): Promise<void> {
    const { view } = this.editor;
    if (!this.enabled) return;
    view.readSelection();
    const ranges = view.selectedRanges;
    const done = await this.structured.feed.withRange({ from: ranges[0].from, to: ranges.at(-1)!.to }, (excerpt, whole) => {
      view.beginStep();
      const operations = (ranges.length === 1 ? [whole] : ranges).flatMap((range) => make(range, excerpt));
      this.structured.steps.perform(operations, excerpt);
      view.redraw();
    });
    if (!done) tell("So much cannot be formatted without a connection.");
  }

  private follow(changes: readonly Change[], own: boolean): void {
    for (const target of this.targets) target.follow(changes);
    const { ahead } = this;
    if (!ahead) return;
    if (!own) return void (ahead.at = this.editor.view.selection.head);
    const [{ from, insert }] = changes;
    this.ahead = undefined;
    if (from === ahead.at && insert !== "") this.structured.perform([{ op: "format", from, to: from + insert.length, set: ahead.set }]);
  }
}
