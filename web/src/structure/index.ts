import type { EditorContext } from "../editor/context";
import { tell } from "../pages/frame";
import type { Heading } from "../editor/headings";
import { h } from "../pages/dom";
import { menu } from "../pages/menu";
import { chooseWordFile, downloadWordFile, type Edition, editions } from "../pages/word-files";
import type { Visit } from "../pages/connect";
import { Clauses } from "./clauses";
import { pageParagraphs } from "./feed";
import { Formatter } from "./formatter";
import { Notes } from "./notes";
import { isNote } from "./objects";
import { Printer } from "./print";
import type { Embedded, Structure, Styles } from "./protocol";
import { Structured } from "./structured";
import { ToCheck } from "./to-check";
import { Toolbar } from "./toolbar";

/** All that the editor's page has for structure and Word files. */
export class StructureTools {
  readonly dom = h("div", { class: "toolbar" });

  private structured: Structured;
  private formatter: Formatter;
  private clauses: Clauses;
  private toolbar?: Toolbar;

  constructor(
    private editor: EditorContext,
    private visit: Visit,
    /** Whether a download has to wait for anything else. */
    private othersUnsaved: () => boolean,
  ) {
    const { view } = editor;
    this.structured = new Structured(editor);
    this.formatter = new Formatter(editor, this.structured);
    this.clauses = new Clauses(editor, this.structured);
    const printer = new Printer(editor, this.structured);
    const fileMenu = menu("File", () => ({
      ...(view.editable && { "Open a Word file…": () => chooseWordFile(visit) }),
      ...Object.fromEntries(editions.map((edition) => [edition.label, () => void this.download(edition)])),
      Print: () => void printer.print(),
    }));
    this.dom.append(fileMenu);
    view.addKeys({ "Mod-Enter": () => this.followReference() });
    if (!view.editable) return;
    this.toolbar = new Toolbar(editor, this.structured, this.formatter);
    this.dom.append(this.toolbar.dom);
  }

  start(styles: Promise<Styles>): Promise<void> {
    return this.structured.start(styles, () => {
      this.toolbar?.listStyles();
      new Notes(this.editor, this.structured, this.formatter);
      new ToCheck(this.editor, this.structured, this.formatter);
    });
  }

  headings(): Heading[] {
    return this.clauses.list();
  }

  /** All the notes, at their positions in the view, unless the cluster does not answer. */
  async notes(): Promise<Embedded[] | undefined> {
    const notes: Embedded[] = [];
    if (!this.structured.looks.styles.word) return notes;
    const query = { at: this.editor.session.sync.version, limit: pageParagraphs };
    for (let from = 0; ;) {
      const page = await this.editor.read<Structure>("structure", undefined, { ...query, from });
      if (!page) return undefined;
      for (const { objects = [] } of page.answer.paragraphs ?? []) notes.push(...objects.filter(isNote));
      if (page.answer.next === undefined) return notes.map((note) => ({ ...note, at: page.position(note.at) }));
      from = page.answer.next;
    }
  }

  /** Forgets what was tied to positions in a text that has been replaced. */
  startOver(): void {
    this.structured.feed.startOver();
  }

  private async download(edition: Edition): Promise<void> {
    const { sync, doc } = this.editor.session;
    if (!(await this.editor.whenSaved(this.othersUnsaved))) return;
    await downloadWordFile(this.visit, doc, sync.version, edition).catch((error) => tell(`The download failed: ${error.message}`));
  }

  private followReference(): boolean {
    const { view } = this.editor;
    const { head } = view.selection;
    const target = this.structured.excerpt.fields.find(({ from, to, target_at }) => from <= head && head <= to && target_at !== undefined);
    if (target) view.select(target.target_at!, target.target_at, "start");
    return !!target;
  }
}
