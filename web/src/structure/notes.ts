import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { plural } from "../ui/words";
import type { PlacedObject } from "./excerpt";
import type { Formatter } from "./formatter";
import { unhide } from "./hidden";
import type { InsertDialogs } from "./insert-dialogs";
import { drawNote, isNote } from "./objects";
import type { Structured } from "./structured";

/** A panel with the footnotes and the hidden words of the text around the screen, and what the Word file has that cannot be shown. */
export class Notes {
  private list = h("div");
  private dom = h("aside", { class: "panel", "aria-label": "Notes" }, h("h2", {}, "Notes"), this.list);
  private button: HTMLElement;
  private drawn?: string;

  constructor(
    private editor: EditorContext,
    private structured: Structured,
    private formatter: Formatter,
    private dialogs: InsertDialogs,
  ) {
    const kept = structured.looks.styles.kept ?? [];
    const items = kept.map(({ what, count }) => h("li", {}, plural(count, what.replaceAll("_", " "))));
    const explanation = "These are not shown here. They are in every download, just as they came.";
    if (kept.length > 0) this.dom.append(h("h2", {}, "Also in the Word file"), h("p", {}, explanation), h("ul", {}, ...items));
    const button = (this.button = editor.addPanel("Notes", this.dom, () => this.refresh()));
    button.hidden = !structured.looks.styles.word;
    editor.every(470, () => this.refresh());
    editor.view.dom.addEventListener(
      "click",
      ({ target }) => (target as Element).closest(".note-mark, [data-kind=hidden]") && this.dom.hidden && button.click(),
    );
  }

  private draw(note: PlacedObject): HTMLElement {
    const { editor, structured, formatter } = this;
    const current = () => structured.excerpt.objects.find(({ id }) => id === note.id);
    const button = (label: string, act: (object: PlacedObject) => void) => {
      const onclick = () => {
        const object = current();
        if (object && !formatter.refuses()) act(object);
        editor.view.focus();
        this.refresh();
      };
      return editor.view.editable && h("button", { class: "link", onclick }, label);
    };
    const remove = button("Remove", ({ at: _, on, ...object }) => {
      editor.view.beginStep();
      structured.steps.setObjects([{ on, object }], false);
      editor.view.redraw();
    });
    const edit = editor.view.editable && h("button", { class: "link", onclick: () => this.dialogs.editNote(current() ?? note) }, "Edit");
    if (isNote(note)) return h("div", {}, drawNote(note), h("div", { class: "row" }, edit, remove));
    const words = h("p", { class: "footnote" }, h("em", {}, "Hidden: "), note.text ?? "");
    const show = button("Unhide", (object) => unhide(editor, structured, object));
    return h("div", {}, words, h("div", { class: "row" }, show, remove));
  }

  private refresh(): void {
    if (this.dom.hidden && !this.button.hidden) return;
    const { from, to } = this.editor.view.viewport;
    const notes = this.structured.excerpt.objectsOn({ from, to: to + 1 }).filter((object) => isNote(object) || object.kind === "hidden");
    if (notes.length > 0) this.button.hidden = false;
    const key = JSON.stringify(notes.map(({ id, label, text }) => [id, label, text]));
    if (key === this.drawn) return;
    this.drawn = key;
    this.list.replaceChildren(
      ...(notes.length > 0 ? notes.map((note) => this.draw(note)) : [h("p", { class: "empty" }, "This part of the text has no notes.")]),
    );
  }
}
