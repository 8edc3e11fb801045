import type { Embedded, Styles } from "../api/layout";
import type { EditorContext } from "../editor/context";
import type { Heading } from "../editor/headings";
import type { Placer } from "../editor/set-aside";
import { Cancelled } from "../ui/changes";
import { h } from "../ui/dom";
import { askToErase } from "../ui/erasing";
import { tell } from "../ui/frame";
import { menu } from "../ui/menu";
import type { Visit } from "../ui/visit";
import { askToCopy, chooseWordFile, downloadWordFile, type Edition, editions } from "../ui/word-files";
import { Clauses } from "./clauses";
import { Formatter } from "./formatter";
import { InsertDialogs } from "./insert-dialogs";
import { Notes } from "./notes";
import { isNote } from "./objects";
import type { Rewording } from "./steps";
import { Structured } from "./structured";
import { ToCheck } from "./to-check";
import { Toolbar } from "./toolbar";

/** All that the editor's page has for structure and Word files. */
export class StructureTools {
  readonly dom = h("div", { class: "toolbar" });

  private structured: Structured;
  private formatter: Formatter;
  private dialogs: InsertDialogs;
  private clauses: Clauses;
  private toolbar?: Toolbar;

  constructor(
    private editor: EditorContext,
    private visit: Visit,
    /** Whether a download has to wait for anything else. */
    private othersUnsaved: () => boolean,
    newPrinter: (structured: Structured) => { print(): Promise<void> },
  ) {
    const { view } = editor;
    this.structured = new Structured(editor);
    this.formatter = new Formatter(editor, this.structured);
    this.dialogs = new InsertDialogs(editor, this.structured, this.formatter);
    this.clauses = new Clauses(editor, this.structured);
    const printer = newPrinter(this.structured);
    const fileMenu = menu("File", () => ({
      ...(view.editable && { "Open a Word file…": () => chooseWordFile(visit) }),
      ...(view.editable && { "New from this document…": () => void this.copy() }),
      ...Object.fromEntries(editions.map((edition) => [edition.label, () => void this.download(edition)])),
      Print: () => void printer.print(),
      ...(visit.me.role === "administrator" && { "Erase this document…": () => askToErase(visit, editor.session.doc, editor.title) }),
    }));
    this.dom.append(fileMenu);
    view.addKeys({ "Mod-Enter": () => this.followReference() });
    if (!view.editable) return;
    this.toolbar = new Toolbar(editor, this.structured, this.formatter, this.dialogs);
    this.dom.append(this.toolbar.dom);
  }

  start(styles: Promise<Styles>): Promise<void> {
    this.structured.clipboard.keepCutThroughReload();
    return this.structured.start(styles, () => {
      this.toolbar?.listStyles();
      new Notes(this.editor, this.structured, this.formatter, this.dialogs);
      new ToCheck(this.editor, this.structured, this.formatter);
    });
  }

  headings(): Heading[] {
    return this.clauses.list();
  }

  /** All the notes, at their positions in the view, unless the cluster does not answer. */
  async notes(): Promise<Embedded[] | undefined> {
    if (!this.structured.hasStructure) return [];
    const all = await this.structured.wholeDocument();
    return all?.answer.flatMap(({ objects = [] }) => objects.filter(isNote)).map((note) => ({ ...note, at: all.position(note.at) }));
  }

  /** Makes that part of the latest step of undo. */
  rewordNotes(all: Rewording[]): void {
    this.structured.steps.rewordNotes(all);
  }

  placer: Placer = ({ kind = "", mine }) => {
    if (!["footnote", "endnote", "link"].includes(kind)) return undefined;
    return () => {
      const { view } = this.editor;
      if (this.formatter.refuses() || view.refuses() || !this.structured.excerpt.covers(view.selection)) return false;
      if (kind === "link") this.dialogs.inserting.link(view.selection, mine);
      else this.dialogs.inserting.note(kind, mine);
      return true;
    };
  };

  /** Forgets what was tied to positions in a text that has been replaced. */
  startOver(): void {
    this.structured.feed.startOver();
  }

  private async copy(): Promise<void> {
    const { session, title } = this.editor;
    if (await this.editor.whenSaved(this.othersUnsaved)) askToCopy(this.visit, session.doc, title, session.sync.version);
  }

  private async download(edition: Edition): Promise<void> {
    const { sync, doc } = this.editor.session;
    if (!(await this.editor.whenSaved(this.othersUnsaved))) return;
    await downloadWordFile(this.visit, doc, this.editor.title, sync.version, edition).catch(
      (error) => error instanceof Cancelled || tell(`The download failed: ${error.message}`),
    );
  }

  private followReference(): boolean {
    const { view } = this.editor;
    const { head } = view.selection;
    const target = this.structured.excerpt.fields.find(({ from, to, target_at }) => from <= head && head <= to && target_at !== undefined);
    if (target) view.select(target.target_at!, target.target_at, "start");
    return !!target;
  }
}
