import type { Embedded } from "../api/layout";
import { isCatchUp, type Suggestion } from "../client";
import type { EditorContext } from "../editor/context";
import type { Heading } from "../editor/headings";
import type { StructureTools } from "../structure";
import { longestNote, toNoteWords } from "../structure/objects";
import { movePosition, type Range } from "../sync/positions";
import { h, onShortcut, setText } from "../ui/dom";
import { authorName, number } from "../ui/words";
import type { Span } from "../view/decorations";
import type { TextView } from "../view/text-view";
import { isNumberOf, patternOf, replacing, type Search } from "./matching";

/** The notes are read from the whole document, so those of a long one are read again less often. */
const unitsPerMs = 300;
const mostMarked = 500;
const afterTypingMs = 300;
const readingNotes = "reading the notes…";

/** A match in the text, or else the place of a note or a suggestion that has one `within` its words. */
interface Hit extends Range {
  note?: Embedded;
  within?: Range;
}

const isSuggested = ({ note }: Hit) => note?.kind === "suggestion";

/** Finds and replaces in the whole text. The browser's own search would see only what is drawn. */
export class Find {
  private query = h("input", { placeholder: "Find", "aria-label": "Find", oninput: () => (this.go(0), this.fetchSuggestedSoon()) });
  private replacement = h("input", { placeholder: "Replace with", "aria-label": "Replace with" });
  private matchCase = h("input", { type: "checkbox", onchange: () => this.go(0) });
  private wholeWords = h("input", { type: "checkbox", onchange: () => this.go(0) });
  private count = h("span", { class: "count", role: "status" });
  /** A clause's number is often no part of the text, so it is no match, and cannot be replaced. */
  private toClause = h("button", { hidden: true, "data-repeats": true, onclick: () => this.goToClause() });
  private noteWords = h("p", { class: "footnote", hidden: true });
  /** The notes as they were when they were last read, or why they are not known. */
  private notes: Embedded[] | string = [];
  /** The new words of the suggestions that have what is sought. */
  private suggested: Embedded[] = [];
  private typing?: ReturnType<typeof setTimeout>;
  private areNotesOld = false;
  private notesAskedAt = -Infinity;
  private notesChangedAt = -Infinity;
  private reading?: Promise<void>;
  private view: TextView;
  /** The hit that was last gone to, if it is in a note. */
  private inNote?: Hit;
  private replaced?: string;
  readonly dom = h("div", { class: "find", role: "search", hidden: true, onkeydown: (event: KeyboardEvent) => this.press(event) });

  constructor(
    private editor: EditorContext,
    private structure: Pick<StructureTools, "headings" | "notes" | "rewordNotes">,
  ) {
    const view = (this.view = editor.view);
    editor.onEdits((edits) => {
      if (edits.some((edit) => edit.structure || isCatchUp(edit))) [this.areNotesOld, this.notesChangedAt] = [true, performance.now()];
    });
    const button = (label: string, onclick: () => void) => h("button", { onclick }, label);
    const options = [h("label", {}, this.matchCase, "Match case"), h("label", {}, this.wholeWords, "Whole words")];
    const step = (label: string, direction: 1 | -1) => h("button", { "data-repeats": true, onclick: () => this.go(direction) }, label);
    const steps = [step("Previous", -1), step("Next", 1)];
    const replacing = [this.replacement, button("Replace", () => this.replaceOne()), button("Replace all", () => this.replaceAll())];
    this.dom.append(
      h("div", { class: "row" }, this.query, ...steps, ...options, this.count, this.toClause),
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
      for (const note of [...this.knownNotes, ...this.suggested]) note.at = movePosition(note.at, changes, -1);
    });
    editor.every(490, () => this.dom.hidden || this.offerClause()); // The numbers may come later than the words.
    editor.every(510, () => {
      const isDue = performance.now() - this.notesAskedAt > view.text.length / unitsPerMs;
      if (!this.dom.hidden && this.areNotesOld && isDue) void this.renewNotes();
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
    this.reading = this.fetchNotes();
    this.fetchSuggestedSoon();
    this.query.select();
    this.query.focus();
    this.view.decorate("find", (range) => this.marks(range));
  }

  private close(): void {
    this.dom.hidden = true;
    [this.notes, this.suggested] = [[], []];
    this.view.decorate("find", []);
    this.view.focus();
  }

  private press(event: KeyboardEvent): void {
    if (event.isComposing) return;
    if (event.key === "Escape") this.close();
    else if (event.key === "Enter" && event.target === this.query) this.enter(event.shiftKey ? -1 : 1);
    else if (event.key === "Enter" && event.target === this.replacement) void (event.repeat || this.replaceOne());
    else return;
    event.preventDefault();
  }

  private enter(step: -1 | 1): void {
    if (this.clauses().length > 0 && this.hits().length === 0) this.goToClause();
    else this.go(step);
  }

  /** Those whose number is what is sought. A schedule may use a number again. */
  private clauses(): Heading[] {
    return this.structure.headings().filter(({ label }) => isNumberOf(this.query.value, label));
  }

  private offerClause(): void {
    const [clause] = this.clauses();
    if (this.toClause.hidden !== !clause) this.toClause.hidden = !clause;
    if (clause) setText(this.toClause, `Go to ${clause.label}`);
  }

  private goToClause(): void {
    const clauses = this.clauses();
    const clause = clauses.find(({ from }) => from > this.view.selection.from) ?? clauses[0];
    if (clause) this.view.select(clause.from, clause.from, "start");
  }

  private async fetchNotes(): Promise<void> {
    [this.notes, this.areNotesOld] = [readingNotes, false];
    this.notes = (await this.structure.notes()) ?? "the notes cannot be searched without a connection";
    this.showFetched();
  }

  /** It leaves the person where they are. A note that has not changed stays the same hit. */
  private async renewNotes(): Promise<void> {
    const asked = (this.notesAskedAt = performance.now());
    const notes = await this.structure.notes();
    if (!notes || asked !== this.notesAskedAt || this.dom.hidden) return;
    const known = new Map(this.knownNotes.map((note) => [note.id, note]));
    this.notes = notes.map((note) => (known.get(note.id)?.text === note.text ? Object.assign(known.get(note.id)!, note) : note));
    this.areNotesOld = this.notesChangedAt > asked;
    this.describe(this.hits());
  }

  private fetchSuggestedSoon(): void {
    clearTimeout(this.typing);
    this.typing = setTimeout(() => void this.fetchSuggested(), afterTypingMs);
  }

  private async fetchSuggested(): Promise<void> {
    const { words } = this.search;
    const query = { words, open: true, limit: mostMarked };
    const page = words.trim() && (await this.editor.read<{ suggestions: Suggestion[] | null }>("suggestions", undefined, query));
    if (!page || words !== this.search.words) return;
    this.suggested = (page.answer.suggestions ?? []).flatMap(({ id, author, patches }) =>
      patches.map((patch) => ({ id, at: page.position(patch.at), kind: "suggestion", label: authorName(author), text: patch.new })),
    );
    if (this.suggested.length > 0) this.showFetched();
  }

  private showFetched(): void {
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
    const inNotes = [...this.knownNotes, ...this.suggested].flatMap((note) =>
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
    this.goTo(hits[current >= 0 ? current + step : nearest] ?? hits.at(step < 0 ? -1 : 0), hits);
  }

  private goTo(hit: Hit | undefined, hits: Hit[]): void {
    if (hit) this.view.select(hit.from, hit.to, "center");
    else this.view.redraw();
    this.inNote = hit?.note && hit;
    this.replaced = undefined;
    this.describe(hits);
  }

  private describe(hits: Hit[]): void {
    const current = this.currentAmong(hits);
    const suggested = hits.filter(isSuggested).length;
    const inNotes = hits.filter(({ note }) => note).length - suggested;
    const place =
      hits.length === 0 ? "Not found" : current < 0 ? `${number(hits.length)} found` : `${number(current + 1)} of ${number(hits.length)}`;
    const remarks = [
      this.replaced ?? place,
      inNotes > 0 && !this.replaced && `${number(inNotes)} in notes`,
      suggested > 0 && `${number(suggested)} in suggestions`,
      typeof this.notes === "string" && this.notes,
    ];
    setText(this.count, this.query.value === "" ? "" : remarks.filter(Boolean).join("; "));
    this.showNote(hits[current]);
    this.offerClause();
  }

  private showNote({ note, within }: Partial<Hit> = {}): void {
    this.noteWords.hidden = !note;
    if (!note) return;
    const [{ label = "*", text = "" }, { from, to }] = [note, within!];
    this.noteWords.replaceChildren(h("sup", {}, label), text.slice(0, from), h("mark", {}, text.slice(from, to)), text.slice(to));
  }

  /** Replaces some hits as one step of undo, and counts those that now have the replacement. In suggest mode none has. */
  private replace(hits: Hit[]): number {
    const { view, search } = this;
    const changesFor = (match: string, from: number) => replacing(search, match, from, this.replacement.value);
    const inText = hits.filter(({ note }) => !note);
    const changes = inText.flatMap(({ from, to }) => changesFor(view.text.slice(from, to), from));
    if (changes.length > 0 ? !view.type(changes, undefined, { isUnread: true }) : view.intercept) return 0;
    const byNote = Map.groupBy(hits, ({ note }) => note);
    const rewordings = this.knownNotes.flatMap((note) => {
      const [old, own] = [note.text ?? "", byNote.get(note) ?? []];
      const within = own.flatMap(({ within }) => changesFor(old.slice(within!.from, within!.to), within!.from));
      const text = toNoteWords(within.reduceRight((words, { from, to, insert }) => words.slice(0, from) + insert + words.slice(to), old));
      // Only a person who is looking at a note can remove it.
      return own.length > 0 && text !== "" && text.length <= longestNote ? [{ note, id: note.id, old, text, count: own.length }] : [];
    });
    if (rewordings.length === 0) return inText.length;
    if (changes.length === 0) view.beginStep();
    this.structure.rewordNotes(rewordings);
    for (const { note, text } of rewordings) note.text = text;
    view.redraw();
    return rewordings.reduce((sum, { count }) => sum + count, inText.length);
  }

  private async replaceOne(): Promise<void> {
    if (this.inNote && this.areNotesOld) await this.renewNotes();
    const { view } = this;
    const [hits, { length }] = [this.hits(), view.text];
    const current = this.currentAmong(hits);
    if (current < 0) return this.go(1);
    this.replace([hits[current]]);
    if (!hits[current].note) view.select(hits[current].to + view.text.length - length);
    // The replacement may match too, so the next hit is counted from the end.
    const left = this.hits();
    this.goTo(left.at(current + 1 - hits.length), left);
  }

  private async replaceAll(): Promise<void> {
    if (this.areNotesOld) this.reading = this.fetchNotes();
    if (this.notes === readingNotes) await this.reading;
    const hits = this.hits().filter((hit) => !isSuggested(hit));
    const count = this.replace(hits);
    if (this.view.intercept && !hits.some(({ note }) => note)) return;
    this.replaced = this.view.intercept
      ? "Changes to notes cannot be suggested, so those were left"
      : `${number(count)} replaced${count < hits.length ? `; ${number(hits.length - count)} left` : ""}`;
    this.describe(this.hits());
    this.view.focus(); // So that Ctrl-Z takes it back.
  }
}
