import { h, onShortcut, setText } from "../pages/dom";
import { number } from "../pages/words";
import type { Embedded } from "../structure/protocol";
import type { Change } from "../sync/change";
import type { Span } from "../view/decorations";
import { movePosition, type Range } from "../view/positions";
import type { TextView } from "../view/text-view";
import { patternOf, replacing, type Search } from "./matching";

const mostMarked = 500;

/** A match in the text, or else the mark of a note that has one `within` its words. */
interface Hit extends Range {
  note?: Embedded;
  within?: Range;
}

/** Finds and replaces in the whole text. The browser's own search would see only what is drawn. */
export class Find {
  private query = h("input", { placeholder: "Find", "aria-label": "Find", oninput: () => this.go(0) });
  private replacement = h("input", { placeholder: "Replace with", "aria-label": "Replace with" });
  private matchCase = h("input", { type: "checkbox", onchange: () => this.go(0) });
  private wholeWords = h("input", { type: "checkbox", onchange: () => this.go(0) });
  private count = h("span", { class: "count", role: "status" });
  private noteWords = h("p", { class: "footnote", hidden: true });
  /** The notes as they were when it was opened, or why they are not known. */
  private notes: Embedded[] | string = [];
  /** The hit that was last gone to, if it is in a note. */
  private inNote?: Hit;
  private replaced?: string;
  readonly dom = h("div", { class: "find", role: "search", hidden: true, onkeydown: (event: KeyboardEvent) => this.press(event) });

  /** `readNotes` gives all the document's notes, at their positions in the view, if it can. */
  constructor(
    private view: TextView,
    private readNotes: () => Promise<Embedded[] | undefined>,
  ) {
    const button = (label: string, onclick: () => void) => h("button", { onclick }, label);
    const options = [h("label", {}, this.matchCase, "Match case"), h("label", {}, this.wholeWords, "Whole words")];
    const steps = [button("Previous", () => this.go(-1)), button("Next", () => this.go(1))];
    const replacing = [this.replacement, button("Replace", () => this.replaceOne()), button("Replace all", () => this.replaceAll())];
    this.dom.append(
      h("div", { class: "row" }, this.query, ...steps, ...options, this.count),
      this.noteWords,
      h(
        "div",
        { class: "row" },
        ...(view.editable ? replacing : []),
        h("button", { class: "close", onclick: () => this.close() }, "Close"),
      ),
    );
    view.onSelect(() => (this.inNote = undefined));
    view.follow((changes) => {
      for (const note of this.knownNotes) note.at = movePosition(note.at, changes, -1);
    });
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
    void this.fetchNotes();
    this.query.select();
    this.query.focus();
    this.view.decorate("find", (range) => this.marks(range));
  }

  private close(): void {
    this.dom.hidden = true;
    this.notes = [];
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

  private async fetchNotes(): Promise<void> {
    this.notes = "reading the notes…";
    this.notes = (await this.readNotes()) ?? "the notes cannot be searched without a connection";
    const hits = this.hits();
    if (!this.dom.hidden && !this.replaced && hits.length > 0 && hits.every(({ note }) => note)) this.go(0);
    else this.describe(hits);
  }

  private get knownNotes(): Embedded[] {
    return typeof this.notes === "string" ? [] : this.notes;
  }

  private get search(): Search {
    return { words: this.query.value, matchCase: this.matchCase.checked, wholeWords: this.wholeWords.checked };
  }

  /** `text` starts at the position `from`. */
  private matchesIn(text: string, from = 0): Range[] {
    const found = this.query.value === "" ? [] : text.matchAll(patternOf(this.search));
    return Array.from(found, (match) => ({ from: from + match.index, to: from + match.index + match[0].length }));
  }

  private matches(from = 0, to = this.view.text.length): Range[] {
    return this.matchesIn(this.view.text.slice(from, to), from);
  }

  /** In the order of the text. */
  private hits(): Hit[] {
    const inNotes = this.knownNotes.flatMap((note) =>
      this.matchesIn(note.text ?? "").map((within) => ({ from: note.at, to: note.at, note, within })),
    );
    return [...inNotes, ...this.matches()].sort((a, b) => a.from - b.from);
  }

  /** The index of the hit that the person is at, or -1. */
  private currentAmong(hits: Hit[]): number {
    const { note, within, from, to }: Hit = this.inNote ?? this.view.selection;
    return hits.findIndex((hit) => hit.note === note && (note ? hit.within!.from === within!.from : hit.from === from && hit.to === to));
  }

  private marks({ from, to }: Range): Span[] {
    const { selection } = this.view;
    const matches = this.matches(from, to).slice(0, mostMarked);
    return matches.map((match) => ({ ...match, attributes: { class: match.from === selection.from ? "match current" : "match" } }));
  }

  /** Selects the next hit, the one before, or with 0 the first from the selection's start on. */
  private go(step: -1 | 0 | 1): void {
    const { from, to } = this.view.selection;
    const hits = this.hits();
    const current = this.currentAmong(hits);
    const nearest = step < 0 ? hits.findLastIndex((hit) => hit.from < from) : hits.findIndex((hit) => hit.from >= (step ? to : from));
    const hit = hits[current >= 0 ? current + step : nearest] ?? hits.at(step < 0 ? -1 : 0);
    if (hit) this.view.select(hit.from, hit.to, "center");
    else this.view.redraw();
    this.inNote = hit?.note && hit;
    this.replaced = undefined;
    this.describe(hits);
  }

  /** Notes cannot be written here, so it has to say what they have. */
  private describe(hits: Hit[]): void {
    const current = this.currentAmong(hits);
    const inNotes = hits.filter(({ note }) => note).length;
    const place =
      hits.length === 0 ? "Not found" : current < 0 ? `${number(hits.length)} found` : `${number(current + 1)} of ${number(hits.length)}`;
    const remarks = [
      this.replaced ?? place,
      inNotes > 0 && `${number(inNotes)} ${this.replaced ? "left " : ""}in notes, which can be changed only in Word`,
      typeof this.notes === "string" && this.notes,
    ];
    setText(this.count, this.query.value === "" ? "" : remarks.filter(Boolean).join("; "));
    this.showNote(hits[current]);
  }

  private showNote({ note, within }: Partial<Hit> = {}): void {
    this.noteWords.hidden = !note;
    if (!note) return;
    const [{ label = "*", text = "" }, { from, to }] = [note, within!];
    this.noteWords.replaceChildren(h("sup", {}, label), text.slice(0, from), h("mark", {}, text.slice(from, to)), text.slice(to));
  }

  /** Reports whether the text has the replacement now. In suggest mode it has not. */
  private replace(matches: Range[]): boolean {
    const { view, search } = this;
    const changesFor = ({ from, to }: Range): Change[] => replacing(search, view.text.slice(from, to), from, this.replacement.value);
    const changes = matches.flatMap(changesFor);
    return changes.length === 0 || view.type(changes, undefined, { isUnread: true });
  }

  private replaceOne(): void {
    const { view } = this;
    const { from, to } = view.selection;
    const [line, { length }] = [view.text.lineAt(from), view.text];
    const onMatch = this.matches(line.from, line.to).some((match) => match.from === from && match.to === to);
    if (onMatch) {
      this.replace([{ from, to }]);
      view.select(to + view.text.length - length);
    }
    this.go(1);
  }

  private replaceAll(): void {
    const matches = this.matches();
    if (!this.replace(matches)) return;
    this.replaced = `${number(matches.length)} replaced`;
    this.describe(this.hits());
    this.view.focus(); // So that Ctrl-Z takes it back.
  }
}
