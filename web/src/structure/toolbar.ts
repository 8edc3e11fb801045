import type { EditorContext } from "../editor/context";
import { h, svg } from "../ui/dom";
import { menu } from "../ui/menu";
import type { Emphasis, Formatter } from "./formatter";
import { addWordHabits } from "./habits";
import { hideSelection } from "./hidden";
import type { InsertDialogs } from "./insert-dialogs";
import { isOutdated } from "./objects";
import type { Structured } from "./structured";
import type { TableCommand } from "./tables";

const icons = {
  hide: "M2 9c4-6 10-6 14 0-4 6-10 6-14 0M9 8v2M3.5 14.5l11-11",
  numbered: "M7 4h8M7 9h8M7 14h8M2.5 3l1-.5v4M2 11.5c1.8-1.4 3 .3 0 3.5h2.5",
  bulleted: "M7 4h8M7 9h8M7 14h8M3 4h.5M3 9h.5M3 14h.5",
  promote: "M9 4h6M9 9h6M9 14h6M5.5 6l-3 3 3 3",
  demote: "M9 4h6M9 9h6M9 14h6M2.5 6l3 3-3 3",
};

const icon = (path: string) => svg("svg", { viewBox: "0 0 18 18", "aria-hidden": "true" }, svg("path", { d: path }));

/** The formatting controls and their keys. */
export class Toolbar {
  readonly dom = h("fieldset", { class: "formatting", "aria-label": "Formatting" });

  private styles = h("select", { "aria-label": "Paragraph style" });
  private aligns = h("select", { "aria-label": "Alignment" });
  private switches = new Map<HTMLElement, () => boolean>();
  private update: HTMLElement;

  constructor(
    private editor: EditorContext,
    private structured: Structured,
    private formatter: Formatter,
    dialogs: InsertDialogs,
  ) {
    const { view } = editor;
    const { styles, aligns } = this;
    const names = { left: "Left", center: "Centred", right: "Right", justify: "Justified" };
    aligns.append(...Object.entries(names).map(([value, name]) => h("option", { value }, name)));
    aligns.onchange = () => this.act(() => formatter.setParagraph({ align: aligns.value as keyof typeof names }));
    styles.onchange = () =>
      this.act(() => formatter.setParagraph({ style: styles.value, list: null, level: null, indent: null, first_line: null }));
    const emphasis = (name: Emphasis, tag: "b" | "i" | "u", title: string) =>
      this.button(
        h(tag, {}, tag.toUpperCase()),
        title,
        () => formatter.toggle(name),
        () => formatter.has(name),
      );
    const isNumbered = () => /[\p{L}\p{N}…]/u.test(formatter.paragraph.label);
    this.update = this.button("Update references", "Update references", () => void formatter.updateReferences());
    const levels = [
      this.button(icon(icons.promote), "Up a level (Ctrl-[)", () => formatter.indent(-1)),
      this.button(icon(icons.demote), "Down a level (Ctrl-])", () => formatter.indent(1)),
    ];
    for (const button of levels) button.dataset.repeats = "";
    this.dom.append(
      styles,
      emphasis("bold", "b", "Bold (Ctrl-B)"),
      emphasis("italic", "i", "Italic (Ctrl-I)"),
      emphasis("underline", "u", "Underline (Ctrl-U)"),
      this.button(icon(icons.hide), "Hide the selected words", () => void hideSelection(editor, structured)),
      this.button(icon(icons.numbered), "Numbering", () => formatter.toggleList(false), isNumbered),
      this.button(
        icon(icons.bulleted),
        "Bullets",
        () => formatter.toggleList(true),
        () => formatter.paragraph.label !== "" && !isNumbered(),
      ),
      ...levels,
      aligns,
      menu("Insert", () => dialogs.menu()),
      menu("Table", () => this.tableMenu()),
      this.update,
    );

    addWordHabits(editor, structured, formatter);
    view.addKeys({
      "Mod-b": () => formatter.toggle("bold"),
      "Mod-i": () => formatter.toggle("italic"),
      "Mod-u": () => formatter.toggle("underline"),
      "Mod-\\": () => formatter.clearText(),
      "Mod-]": () => formatter.indent(1),
      "Mod-[": () => formatter.indent(-1),
    });
    editor.every(170, () => this.refresh());
  }

  /** Fills in the styles, once they are known. */
  listStyles(): void {
    const styles = this.structured.looks.styles.styles.filter((style) => style.kind === "paragraph");
    const options = styles.map(({ id, name }) => h("option", { value: id }, name.charAt(0).toUpperCase() + name.slice(1)));
    this.styles.replaceChildren(...options.sort((a, b) => a.text.localeCompare(b.text, undefined, { numeric: true })));
    this.refresh();
  }

  private refresh(): void {
    const { formatter, styles, aligns } = this;
    const { style = "", align = "left" } = formatter.paragraph;
    this.dom.disabled = !formatter.enabled;
    for (const [select, value] of [
      [styles, style],
      [aligns, align],
    ] as const) {
      if (select.value !== value && select !== document.activeElement) select.value = value;
    }
    for (const [button, isOn] of this.switches) if (button.ariaPressed !== String(isOn())) button.ariaPressed = String(isOn());
    this.update.hidden = !this.structured.excerpt.fields.some((field) => isOutdated(field, this.editor.view.text));
  }

  private act(action: () => void): void {
    this.editor.view.focus();
    action();
    this.refresh();
  }

  private button(face: Node | string, title: string, action: () => void, isOn?: () => boolean): HTMLElement {
    const onmousedown = (event: Event) => event.preventDefault();
    const button = h("button", { class: "tab", title, "aria-label": title, onmousedown, onclick: () => this.act(action) }, face);
    if (isOn) this.switches.set(button, isOn);
    return button;
  }

  private tableMenu(): Record<string, () => void> {
    const { formatter } = this;
    const insert = (columns: number) => () => this.act(() => formatter.insertTable(3, columns));
    if (!formatter.paragraph.inTable)
      return Object.fromEntries([2, 3, 4, 5].map((columns) => [`Insert a table of ${columns} columns`, insert(columns)]));
    const run = (command: TableCommand, after?: boolean) => () => this.act(() => void formatter.changeTable(command, after));
    return {
      "Insert a row above": run("insert_row", false),
      "Insert a row below": run("insert_row", true),
      "Insert a column to the left": run("insert_column", false),
      "Insert a column to the right": run("insert_column", true),
      "Merge with the cell to the right": run("merge_cells"),
      "Delete the row": run("delete_row"),
      "Delete the column": run("delete_column"),
      "Delete the table": run("delete_table"),
    };
  }
}
