import { h, onShortcut, setText } from "../pages/dom";
import { number } from "../pages/words";
import type { Span } from "../view/decorations";
import type { Range } from "../view/positions";
import type { TextView } from "../view/text-view";

const mostMarked = 500;

/** Word turns quotation marks into curly ones, and the keyboard has only straight ones. The cluster's search has the same forms. */
const forms = ["['‘’‚‛ʼ]", '["“”„‟]', "[ \\u00a0\\u2000-\\u200a\\u202f\\u205f\\u3000]"];

/** Where the case is not matched, words in capitals are replaced by words in capitals, as Word does. */
function inCaseOf(old: string, words: string): string {
  return /\p{Lu}.*\p{Lu}/u.test(old) && !/\p{Ll}/u.test(old) ? words.toUpperCase() : words;
}

/** Finds and replaces in the whole text. The browser's own search would see only what is drawn. */
export class Find {
  private query = h("input", { placeholder: "Find", "aria-label": "Find", oninput: () => this.go(0) });
  private replacement = h("input", { placeholder: "Replace with", "aria-label": "Replace with" });
  private matchCase = h("input", { type: "checkbox", onchange: () => this.go(0) });
  private wholeWords = h("input", { type: "checkbox", onchange: () => this.go(0) });
  private count = h("span", { class: "count", role: "status" });
  /** The words of the notes, as they were when it was opened. */
  private inNotes = "";
  private found = "";
  readonly dom = h("div", { class: "find", role: "search", hidden: true, onkeydown: (event: KeyboardEvent) => this.press(event) });

  /** `notes` gives the words of all the document's notes, if it can. */
  constructor(
    private view: TextView,
    private notes: () => Promise<string[]>,
  ) {
    const button = (label: string, onclick: () => void) => h("button", { onclick }, label);
    const options = [h("label", {}, this.matchCase, "Match case"), h("label", {}, this.wholeWords, "Whole words")];
    const steps = [button("Previous", () => this.go(-1)), button("Next", () => this.go(1))];
    const replacing = [this.replacement, button("Replace", () => this.replaceOne()), button("Replace all", () => this.replaceAll())];
    this.dom.append(
      h("div", { class: "row" }, this.query, ...steps, ...options, this.count),
      h(
        "div",
        { class: "row" },
        ...(view.editable ? replacing : []),
        h("button", { class: "close", onclick: () => this.close() }, "Close"),
      ),
    );
    onShortcut("f", () => this.open());
    view.addKeys({
      "Mod-g": () => this.go(1),
      "Shift-Mod-g": () => this.go(-1),
      F3: () => this.go(1),
      "Shift-F3": () => this.go(-1),
      Escape: () => !this.dom.hidden && this.close(),
    });
  }

  open(): void {
    const { from, to } = this.view.selection;
    if (from < to && to - from <= 100 && to <= this.view.text.lineAt(from).to) this.query.value = this.view.text.slice(from, to);
    this.dom.hidden = false;
    void this.notes().then((notes) => ((this.inNotes = notes.join("\n")), this.sayCount()));
    this.query.select();
    this.query.focus();
    this.view.decorate("find", (range) => this.marks(range));
  }

  private close(): void {
    this.dom.hidden = true;
    this.view.decorate("find", []);
    this.view.focus();
  }

  private press(event: KeyboardEvent): void {
    if (event.isComposing) return;
    if (event.key === "Escape") this.close();
    else if (event.key === "Enter" && event.target === this.query) this.go(event.shiftKey ? -1 : 1);
    else if (event.key === "Enter" && event.target === this.replacement) this.replaceOne();
    else return;
    event.preventDefault();
  }

  private *matches(from = 0, to = this.view.text.length, text = this.view.text.slice(from, to)): Generator<Range> {
    if (this.query.value === "") return;
    const escaped = this.query.value.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&");
    const literal = forms.reduce((pattern, form) => pattern.replace(new RegExp(form, "g"), form), escaped);
    const source = this.wholeWords.checked ? `(?<![\\p{L}\\p{N}])${literal}(?![\\p{L}\\p{N}])` : literal;
    for (const match of text.matchAll(new RegExp(source, this.matchCase.checked ? "gu" : "giu"))) {
      yield { from: from + match.index, to: from + match.index + match[0].length };
    }
  }

  private marks({ from, to }: Range): Span[] {
    const { selection } = this.view;
    const matches = [...this.matches(from, to)].slice(0, mostMarked);
    return matches.map((match) => ({ ...match, attributes: { class: match.from === selection.from ? "match current" : "match" } }));
  }

  /** Selects the next match, the one before, or with 0 the first from the selection's start on. */
  private go(step: -1 | 0 | 1): void {
    const { from, to } = this.view.selection;
    const all = [...this.matches()];
    const index = step < 0 ? all.findLastIndex((match) => match.from < from) : all.findIndex((match) => match.from >= (step ? to : from));
    const chosen = index >= 0 ? index : step < 0 ? all.length - 1 : 0;
    if (all.length === 0) this.view.redraw();
    else this.view.select(all[chosen].from, all[chosen].to, "center");
    this.sayCount(all.length > 0 ? `${number(chosen + 1)} of ${number(all.length)}` : "");
  }

  /** Notes cannot be written here, so it has to say what they have. */
  private sayCount(found = this.found): void {
    this.found = found;
    const { length } = [...this.matches(0, 0, this.inNotes)];
    const inNotes = length > 0 && `${number(length)} in notes, which can be changed only in Word`;
    setText(this.count, [found, inNotes].filter(Boolean).join("; ") || (this.query.value === "" ? "" : "Not found"));
  }

  private replacementFor({ from, to }: Range): string {
    const { value } = this.replacement;
    const asTyped = this.matchCase.checked || !/\p{Ll}/u.test(this.query.value);
    return asTyped ? value : inCaseOf(this.view.text.slice(from, to), value);
  }

  private replaceOne(): void {
    const { from, to } = this.view.selection;
    const line = this.view.text.lineAt(from);
    const onMatch = [...this.matches(line.from, line.to)].some((match) => match.from === from && match.to === to);
    if (onMatch) this.view.replaceSelection(this.replacementFor({ from, to }));
    this.go(1);
  }

  private replaceAll(): void {
    const changes = [...this.matches()].map((match) => ({ ...match, insert: this.replacementFor(match) }));
    if (!this.view.type(changes)) return;
    this.sayCount(`${number(changes.length)} replaced`);
    this.view.focus(); // So that Ctrl-Z takes it back.
  }
}
