import type { Embedded } from "../api/layout";
import type { EditorContext } from "../editor/context";
import { draftKey, RemarkForm } from "../editor/remark-form";
import { moveRange, moveSorted, overlaps, type Range } from "../sync/positions";
import { type Child, h } from "../ui/dom";
import { smallDialog, tell } from "../ui/frame";
import { clip } from "../ui/words";
import type { Formatter } from "./formatter";
import { Inserting } from "./inserting";
import { longestNote, toAddress, toNoteWords } from "./objects";
import type { Structured } from "./structured";

const mostClauses = 100;

/** Asks what a note is to say, where a link is to lead, and which clause a cross-reference is to name. */
export class InsertDialogs {
  readonly inserting: Inserting;
  /** Where the clauses that are on offer begin. */
  private starts = new Int32Array();
  /** The characters at which the open dialog is aimed, until any of them is deleted. */
  private aim?: Range;

  constructor(
    private editor: EditorContext,
    private structured: Structured,
    private formatter: Formatter,
  ) {
    this.inserting = new Inserting(editor, structured);
    editor.view.follow((changes) => {
      moveSorted(this.starts, changes, 1);
      for (const change of changes)
        this.aim &&= change.from < change.to && overlaps(change, this.aim) ? undefined : moveRange(this.aim, [change]);
    });
    if (editor.view.editable) editor.view.addKeys({ "Alt-Mod-f": () => this.addNote("footnote"), "Mod-k": () => void this.link() });
  }

  menu(): Record<string, () => void> {
    return {
      "Footnote… (Ctrl-Alt-F)": () => this.addNote("footnote"),
      "Endnote…": () => this.addNote("endnote"),
      [this.inserting.selected("reference") ? "Change the cross-reference…" : "Cross-reference…"]: () => void this.reference(),
      [this.inserting.selected("link") ? "Change the link… (Ctrl-K)" : "Link… (Ctrl-K)"]: () => void this.link(),
    };
  }

  editNote({ id, kind, label = "", text: shown = "" }: Embedded): void {
    this.askForNote(`Edit ${kind} ${label}`, id, shown, (text, old) => {
      this.editor.view.beginStep();
      this.structured.steps.rewordNotes([{ id, old, text }]);
      this.editor.view.redraw();
    });
  }

  private addNote(kind: string): void {
    if (!this.editor.view.refuses()) this.askForNote(`New ${kind}`, kind, undefined, (text) => this.inserting.note(kind, text));
  }

  /** A new note has no `words`. `use` is also given the words from which the person began, perhaps before a reload. */
  private askForNote(title: string, box: string, words: string | undefined, use: (text: string, old: string) => void): void {
    if (this.formatter.refuses()) return;
    const old = (): string => form.draftedAbout ?? words ?? "";
    const send = (typed: string) => {
      const text = toNoteWords(typed);
      if (text !== "" && text !== old()) use(text, old());
      close();
    };
    const declines = () => {
      if (words !== undefined || this.aim) return false;
      close();
      tell(
        "Someone else has changed the text there, so the note was not added. Put the cursor in its place, and add it again: its words are kept.",
      );
      return true;
    };
    const options = { send, declines, cancel: () => close(), about: old, action: "Save", longest: longestNote };
    const form = new RemarkForm<string>("The note", draftKey(this.editor, `note ${box}`), options);
    const close = this.open(title, form.dom);
    form.focus(words);
  }

  private async link(): Promise<void> {
    if (this.formatter.refuses() || !(await this.hasStructure())) return;
    const { inserting } = this;
    const old = inserting.selected("link");
    const input = h("input", { value: old?.target, placeholder: "example.com/terms", required: true, autocomplete: "off" });
    const complaint = h("p", { class: "complaint", role: "alert" });
    const set = (address: string) => {
      const range = this.wordsFor("link");
      if (range) inserting.link(range, address);
      close();
    };
    const onsubmit = (event: Event) => {
      event.preventDefault();
      const address = toAddress(input.value);
      if (address) set(address);
      else complaint.textContent = "That is not a web or email address.";
    };
    const button = (label: string, onclick: () => void) => h("button", { type: "button", onclick }, label);
    const buttons = [
      h("button", { class: "primary" }, "Save"),
      old && button("Remove the link", () => set("")),
      button("Cancel", () => close()),
    ];
    const form = h("form", { onsubmit }, h("label", {}, "Address", input), complaint, h("div", { class: "row" }, ...buttons));
    const close = this.open(old ? "Change the link" : "New link", form);
    input.select();
  }

  private async reference(): Promise<void> {
    const { view } = this.editor;
    if (this.formatter.refuses() || !(await this.editor.whenSaved(() => false)) || !(await this.hasStructure())) return;
    const all = await this.structured.wholeDocument();
    if (!all) return tell("The clauses cannot be listed without a connection.");
    const numbered = all.answer.filter(({ number }) => number);
    if (numbered.length === 0) return tell("This document has no numbered clauses to refer to.");
    this.starts = Int32Array.from(numbered, ({ from }) => all.position(from));
    const lineOf = (i: number) => view.text.lineAt(this.starts[i]);
    const clauses = numbered.map(({ number = "" }, i) => ({ i, number, words: lineOf(i).text }));
    const choose = ({ i, number, words }: (typeof clauses)[number]) => {
      const range = this.wordsFor("reference");
      if (lineOf(i).text !== words) tell("Someone else has just changed that clause, so nothing was done. Choose it again.");
      else if (range) this.inserting.reference(range, lineOf(i).from, number);
      close();
    };
    const list = h("div", { class: "options" });
    const input = h("input", { placeholder: "A number, or some words", autocomplete: "off" });
    const draw = () => {
      const sought = input.value.trim().toLowerCase();
      const byNumber = clauses.filter(({ number }) => number.toLowerCase().startsWith(sought));
      const found = [
        ...new Set([...byNumber, ...clauses.filter(({ number, words }) => `${number} ${words}`.toLowerCase().includes(sought))]),
      ];
      const rows = found
        .slice(0, mostClauses)
        .map((clause) =>
          h("button", { type: "button", onclick: () => choose(clause) }, h("b", {}, clause.number), clip(clause.words, 120)),
        );
      const more = found.length > mostClauses ? "Type to find the others." : found.length === 0 ? "No clause has that." : "";
      list.replaceChildren(...rows, h("p", { class: "empty" }, more));
    };
    input.oninput = draw;
    draw();
    const onsubmit = (event: Event) => (event.preventDefault(), list.querySelector("button")?.click());
    const cancel = h("div", { class: "row" }, h("button", { type: "button", onclick: () => close() }, "Cancel"));
    const close = this.open("Refer to a clause", h("form", { onsubmit }, h("label", {}, "Clause", input), list, cancel));
  }

  private async hasStructure(): Promise<boolean> {
    if (this.editor.view.refuses()) return false;
    const done = await this.structured.feed.withRange(this.editor.view.selection, () => {});
    if (!done) tell("That needs a connection.");
    return done;
  }

  /** Those of the link or the reference that is being changed, or else the selection. Others may have written there while the dialog was open. */
  private wordsFor(kind: "link" | "reference"): Range | void {
    const { view } = this.editor;
    const range = this.inserting.selected(kind) ?? view.selection;
    if (range.to > view.text.lineAt(range.from).to) return tell("Select words within one paragraph.");
    if (!this.aim || view.hasUnseen(range) || !this.structured.excerpt.covers(range))
      return tell("Someone else has just changed the text there, so nothing was done. Look at it, and try again.");
    return range;
  }

  /** Gives what closes the dialog. The next key then goes to the text. */
  private open(title: string, content: Child): () => void {
    const { selection, text } = this.editor.view;
    const beside = text.lineAt(selection.to).from === selection.to ? selection.to : selection.to - 1;
    this.aim = selection.from < selection.to ? selection : { from: beside, to: beside + 1 };
    const dialog = smallDialog(title, content);
    dialog.addEventListener("close", () => document.querySelector("dialog[open]") ?? this.editor.view.focus());
    return () => (dialog.close(), dialog.remove(), this.editor.view.focus());
  }
}
