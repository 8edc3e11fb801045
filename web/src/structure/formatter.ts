import type { Operation, ParagraphFormat, Settings, TextFormat } from "../api/layout";
import type { EditorContext } from "../editor/context";
import type { Change } from "../sync/change";
import type { Clip } from "../sync/clip";
import { movePosition, type Range } from "../sync/positions";
import { general, toValues } from "../sync/statement";
import { tell } from "../ui/frame";
import { clipOfMarked } from "./clip";
import { newList } from "./clipboard";
import type { StructureExcerpt } from "./excerpt";
import { isOutdated } from "./objects";
import type { Formatting } from "./steps";
import type { Structured } from "./structured";
import { type TableCommand, TableGrid } from "./tables";

type Setting = Exclude<Operation, { op: "make_table" }>;

export type Emphasis = "bold" | "italic" | "underline";

const mostLevel = 8;
const indentPoints = 36;

/** What the toolbar and the formatting keys do to the selection. */
export class Formatter {
  /** What was chosen at a cursor, for the words that are typed there next. */
  private ahead?: { at: number; set: TextFormat };

  constructor(
    private editor: EditorContext,
    private structured: Structured,
  ) {
    editor.view.follow((_, own) => own || (this.ahead &&= { ...this.ahead, at: editor.view.selection.head }));
    structured.afterKey = (changes) => this.formatAhead(changes);
    editor.view.onSelect(() => {
      if (this.ahead?.at !== editor.view.selection.head) this.ahead = undefined;
    });
  }

  /** Formatting cannot be suggested, so it is off while typing is. */
  get enabled(): boolean {
    return this.editor.view.editable && !this.editor.view.intercept;
  }

  /** Reports whether it is off, and if so tells the person why nothing is done. */
  refuses(): boolean {
    if (!this.enabled) tell("That cannot be suggested. Leave Suggest first.");
    return !this.enabled;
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
    if (view.refuses() || this.refuses()) return;
    const set = { [emphasis]: !this.has(emphasis) };
    const { from, to, cells } = view.selection;
    if (from === to && !cells) this.ahead = { at: from, set: { ...this.ahead?.set, ...set } };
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
      excerpt.paragraphsIn(range).map(({ start, end, label, format }): Setting => {
        const { list, level = 0, indent = 0 } = this.structured.looks.paragraphFormat(format);
        const deeper = { list, level: Math.min(Math.max(level + step, 0), mostLevel), indent: null, first_line: null };
        return { op: "paragraph", from: start, to: end, set: label ? deeper : { indent: Math.max(0, indent + step * indentPoints) } };
      }),
    );
  }

  /** The table goes before an empty paragraph, and after any other. */
  insertTable(rows: number, columns: number): void {
    const { view } = this.editor;
    const { excerpt, clipboard, looks } = this.structured;
    if (view.refuses()) return;
    const text = "\n".repeat(rows * columns);
    const clip = clipOfMarked({ text, operations: [{ op: "make_table", from: 0, to: text.length, columns }] });
    const { from, to } = view.text.lineAt(view.selection.to);
    const isLast = to >= view.text.length - Number(looks.styles.word);
    const nextIsBeside = !isLast && excerpt.paragraphAt(to + 1)?.props.in === excerpt.paragraphAt(to)?.props.in;
    view.select(from < to && nextIsBeside ? to + 1 : to);
    clipboard.insert(clip);
    // Where a new paragraph has to follow the table, it is not a clause.
    const end = to + 1 + text.length;
    const unnumbered = { set: { style: "", list: "none", level: "", indent: "", first_line: "" } };
    if (from < to && !nextIsBeside && excerpt.paragraphAt(end)?.label)
      this.structured.steps.format([{ of: "props", from: end, to: end, setting: unnumbered }]);
    view.select(from === to ? to : to + 1);
  }

  /** Writes each reference's new number into the text, as one step of undo. */
  async updateReferences(): Promise<void> {
    const { view } = this.editor;
    const done = await this.structured.feed.withRange({ from: 0, to: view.text.length }, (excerpt) => {
      const outdated = excerpt.fields.filter(
        (field) => isOutdated(field, view.text) && field.from < field.to && !field.value!.includes("\n"),
      );
      const fields = outdated.filter((field, i) => i === 0 || outdated[i - 1].to <= field.from);
      const clips = fields.map(({ id, from, value: text = "" }): Clip => {
        return { text, characters: new Array(text.length).fill({ look: excerpt.at(from)!.look, confirms: id }) };
      });
      const { anchor, head } = view.selection;
      const changes = fields.map(({ from, to, value = "" }) => ({ from, to, insert: value }));
      if (view.type(changes, undefined, { clips, reshapes: true }))
        view.select(movePosition(anchor, changes.toReversed(), -1), movePosition(head, changes.toReversed(), -1), "nearest");
    });
    if (!done) tell("The references cannot be updated without a connection.");
  }

  /** Changes the table at the cell that has the cursor. It deletes only if nobody writes in the table while the rest of that is fetched. */
  async changeTable(command: TableCommand, after = false): Promise<void> {
    const { view } = this.editor;
    const { excerpt: near, feed, steps } = this.structured;
    if (view.refuses()) return;
    const cursor = view.selection.from;
    const { from, to } = near.tables.get(near.paragraphAt(cursor)?.cells[0]?.table ?? "") ?? { from: cursor, to: cursor };
    const whole = { from: Math.min(from, cursor), to: Math.min(Math.max(to, cursor), view.text.length) };
    const words = view.text.slice(whole.from, whole.to);
    const done = await feed.withRange(whole, (excerpt, now) => {
      const isSame =
        view.text.slice(now.from, now.to) === words && !excerpt.paragraphsIn(now).some(({ isGuess, cells }) => isGuess && cells.length > 0);
      const reshaping = isSame ? TableGrid.at(excerpt, cursor + now.from - whole.from)?.reshape(command, after) : undefined;
      if (typeof reshaping !== "object")
        return tell(reshaping ?? "The table has just been changed, so nothing was done. Look at it, and try again.");
      if ("moves" in reshaping) {
        view.beginStep();
        steps.format(reshaping.moves);
        return view.redraw();
      }
      const changes = reshaping.changes.map(({ from, to, insert }) => ({ from, to: Math.min(to, view.text.length), insert }));
      if (command.startsWith("delete") && changes.some((change) => view.hasUnseen(change)))
        return tell("Someone else has just written in the table, so nothing was done. Look at it, and try again.");
      const kept = movePosition(view.selection.from, changes.toReversed(), changes.some(({ from }) => from === cursor) ? 1 : -1);
      if (view.type(changes, undefined, { clips: reshaping.clips, reshapes: true })) view.select(kept, kept, "nearest");
    });
    if (!done) tell("So long a table cannot be changed without a connection.");
  }

  /** Formats the selection as one step of undo. */
  private async change(make: (range: Range, excerpt: StructureExcerpt) => Setting | Setting[]): Promise<void> {
    const { view } = this.editor;
    if (this.refuses() || view.refuses()) return;
    view.readSelection();
    const ranges = view.selectedRanges;
    const done = await this.structured.feed.withRange({ from: ranges[0].from, to: ranges.at(-1)!.to }, (excerpt, whole) => {
      view.beginStep();
      const operations = (ranges.length === 1 ? [whole] : ranges).flatMap((range) => make(range, excerpt));
      this.structured.steps.format(operations.map(formattingOf));
      view.redraw();
    });
    if (!done) tell("So much cannot be formatted without a connection.");
  }

  private formatAhead([{ from, insert }]: readonly Change[]): void {
    const { ahead } = this;
    this.ahead = undefined;
    if (from !== ahead?.at || insert === "") return;
    const statement = { is: "look", setting: { set: toValues(ahead.set) } } as const;
    this.structured.feed.state([{ from, to: from + insert.length, statement }, general({ is: "manner", manner: "stated" })]);
  }
}

function formattingOf({ op, from, to, set, clear }: Setting): Formatting {
  return { of: op === "format" ? "look" : "props", from, to, setting: { set: toValues(set), clear } };
}
