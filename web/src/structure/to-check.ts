import { type AtVersion, isRefusal, type ItemToCheck } from "../client";
import type { EditorContext } from "../editor/context";
import { movePosition, type Range } from "../sync/positions";
import { h, setText } from "../ui/dom";
import { endNotice, tell } from "../ui/frame";
import { authorName, clip, number } from "../ui/words";
import type { Decoration } from "../view/decorations";
import type { Formatter } from "./formatter";
import type { Structured } from "./structured";

interface Item extends AtVersion<ItemToCheck> {
  /** In the view, unless it is loose. */
  place?: Range;
}

/** The list reads the whole document, so that of a long one is asked for less often. */
const leastMs = 1000;
const unitsPerMs = 300;
const mostItems = 200;

const kinds: Record<string, string> = {
  reference: "cross-reference",
  typed_reference: "typed reference",
  control: "form field",
  contents: "table of contents",
  hidden: "hidden words",
  file: "Word file",
};

const reasons: Record<ItemToCheck["reason"], string> = {
  moved: "The words beside it were changed. Is it still in the right place?",
  lost: "Its words have gone, so it has no place in the text.",
  retyped: "Its words were retyped, so it no longer follows its clause.",
  broken: "What it referred to has gone. Put the cursor in the right clause, and place it.",
  doubt: "Its clause was rewritten. Does it still name the right one?",
  reworded: "It is out of date, and the words around it have changed. Confirm it to let it follow its clause.",
  renumbered: "The clause that it named has another number, or has gone. A live reference follows its clause.",
  uncomputed: "What it refers to has another number, which has to be written by hand.",
  out_of_date: "The headings have changed. Update it in Word.",
  rivals: "It was changed in two ways at once. This is what is kept. Change it if need be, and confirm it.",
  torn: "These lines cut a table in two. Put the cursor before or behind them, and place them on that side.",
  in_row: "These words may be under the wrong headings, or be meant as a row. Put them in the right cells if need be, and confirm.",
  in_cell: "An edit put these lines in a table. If they belong outside, put the cursor there, and place them.",
  new_clause: "These lines came as plain text. Give each the style of a heading or of body text, as it should be, and confirm them.",
  unseen: "Words here were moved, cut or rewritten while somebody else formatted them. Format them again if need be.",
  words_only: "Settling a conflict brought these words back without their formatting or cells. Give them those if need be.",
  unjudged: "The other side typed this number. Confirm it to let it follow its former clause, or remove it to keep their words.",
  removed: "Somebody removed it, and a change that had not seen that brought it back. Remove it again, or confirm it.",
  tracked:
    "It has tracked changes, which cannot be decided here. Confirm it to sign with the first wording. A turn sends them back undecided.",
  unread: "Look at this in the Word file that was opened, and then confirm it.",
  uncounted: "Word may count this field in another way. Compare the numbers of the clauses behind it with Word's, and confirm it.",
  raced_move:
    "A clause was moved or cut while it, or the text beside it, was changed. See that each clause is there once and whole, and confirm it.",
  mixed_figure: "Two changes each altered a part of one figure here, so it may be neither's. Correct it if need be, and confirm it.",
  mixed_words: "These words came from an unsettled conflict, so two wordings may run together. Correct them if need be, and confirm them.",
  displaced: "A conflict was settled here after the words around it had gone. Remove any stray words, and confirm it.",
  half_move: "Only a part of their move or rewording is accepted, so words may be doubled or lost. Accept the rest, or confirm this.",
  misread: "This was rewritten as plain text, which hides that words are raised or struck out. Correct it if need be, and confirm it.",
  unreverted: "A revert has left this clause alone, since it was moved or changed meanwhile. Correct it by hand, and confirm it.",
  in_text: "Word hides these words, but agents can read them. Confirm to take them out of the text.",
};

const canBePlaced = ({ reason }: Item) => ["moved", "lost", "broken", "renumbered", "torn", "in_cell"].includes(reason);
const canBeRemoved = ({ kind, place }: Item) =>
  !place || !["table", "clause", "typed_reference", "formatting", "wording", "file"].includes(kind);

/** The list To check, grouped by the edit that caused each item, and a mark on each that is in the text. */
export class ToCheck {
  private list = h("div");
  private dom = h("aside", { class: "panel to-check", "aria-label": "To check" }, h("h2", {}, "To check"), this.list);
  private button: HTMLElement;
  private items: Item[] = [];
  private isDue = true;
  private askedAt = -Infinity;
  private drawn?: string;

  constructor(
    private editor: EditorContext,
    private structured: Structured,
    private formatter: Formatter,
  ) {
    this.button = editor.addPanel("To check", this.dom, () => void this.ask());
    this.button.hidden = true;
    editor.onEdits(() => (this.isDue = true));
    editor.view.follow((changes) => {
      for (const { place } of this.items)
        if (place) [place.from, place.to] = [place.from, place.to].map((at) => movePosition(at, changes, -1));
    });
    editor.every(310, () => {
      const waitMs = leastMs + editor.view.text.length / unitsPerMs;
      if (this.isDue && structured.hasStructure && performance.now() - this.askedAt > waitMs) void this.ask();
    });
  }

  private async ask(): Promise<void> {
    this.askedAt = performance.now();
    this.isDue = false;
    const placed = await this.editor.read<{ version: string; items: ItemToCheck[]; next?: string }>("to-check", undefined, {
      limit: mostItems,
    });
    if (!placed) return void (this.isDue = true);
    const { answer, position } = placed;
    this.items = answer.items.map((item) => {
      const place = item.at === undefined ? undefined : { from: position(item.at), to: position(item.to ?? item.at) };
      return { ...item, version: answer.version, place };
    });
    const { length } = this.items;
    setText(this.button, length > 0 ? `To check (${number(length)}${answer.next ? "+" : ""})` : "To check");
    this.button.hidden = length === 0 && !!this.dom.hidden;
    this.editor.view.decorate("to-check", this.items.flatMap(markOf));
    this.draw();
  }

  private draw(): void {
    const key = JSON.stringify(this.items.map(({ id, reason, text, edit, value, rivals }) => [id, reason, text, edit, value, rivals]));
    if (key === this.drawn) return;
    this.drawn = key;
    const edits = [...new Set(this.items.map(({ edit }) => edit))];
    const groups = edits.map((edit) => this.group(this.items.filter((item) => item.edit === edit)));
    this.list.replaceChildren(...(groups.length > 0 ? groups : [h("p", { class: "empty" }, "There is nothing to check.")]));
  }

  private group(items: Item[]): HTMLElement {
    const [{ edit }] = items;
    const title = edit ? `After an edit by ${authorName(edit.replace(/:[^:]*$/, ""))}` : "In the document";
    const unsure = items.filter(({ state, reason }) => state === "unsure" && reason !== "renumbered");
    const typed = items.filter(({ target_at }) => target_at !== undefined);
    const allLive =
      typed.length > 1 &&
      this.action("Make all live", typed, (now) => this.forGood("Make references live", () => this.review.makeLive(now)));
    const all =
      unsure.length > 1 && this.action("Confirm all", unsure, (now) => this.forGood("Confirm some items", () => this.review.confirm(now)));
    return h(
      "section",
      {},
      h("header", { class: "row" }, h("h3", { title: edit }, title), all, allLive),
      ...items.map((item) => this.card(item)),
    );
  }

  private card(item: Item): HTMLElement {
    const { view, session } = this.editor;
    const show = () => {
      const place = this.items.find(({ id }) => id === item.id)?.place;
      if (place) (view.select(place.from, place.to, "center"), view.focus());
    };
    const place = async () => {
      const { from, to } = view.selection;
      const [base, offsets] = [session.sync.version, this.editor.offsets({ from, to })];
      const needsWords = item.reason === "lost" && ["link", "reference", "field", "control"].includes(item.kind);
      if (needsWords && from === to) tell("Select the words that it should be on, and press Place here again.");
      else if (!view.refuses()) await this.forGood("Place an item", () => this.review.place(item, base, offsets));
    };
    const buttons = [
      item.place && h("button", { onclick: show }, "Show"),
      item.target_at !== undefined &&
        this.action("Make it live", [item], (now) => this.forGood("Make a reference live", () => this.review.makeLive(now))),
      item.place && this.action("Confirm", [item], (now) => this.forGood("Confirm an item", () => this.review.confirm(now))),
      canBePlaced(item) && this.action("Place here", [item], place),
      canBeRemoved(item) && this.action("Remove", [item], ([now]) => this.remove(now)),
    ];
    const kind = kinds[item.kind] ?? item.kind.replace("_", " ");
    const words = (item.text || item.value) && h("p", { class: "footnote" }, item.value ? `${item.text} → ${item.value}` : item.text);
    const about = h("p", { class: "why" }, reasons[item.reason]);
    const rivals = (item.rivals ?? []).map((rival) => h("p", { class: "footnote" }, h("em", {}, "Not kept: "), rival));
    return h("div", { class: "card" }, h("h4", {}, kind), words, about, ...rivals, h("div", { class: "row" }, ...buttons));
  }

  /** The history has no words for a change of structure, so its reason says what went. */
  private async remove({ id, kind, text, version: base }: Item): Promise<void> {
    const { client, doc, author } = this.editor.session;
    const reason = `Removed the ${kinds[kind] ?? kind.replace("_", " ")}${text ? `: ${clip(text, 400).toWellFormed()}` : ""}`;
    const body = { id: client.nextID(), base, author, reason, operations: [{ op: "remove_object", id }] };
    await this.editor.change("Remove an item", () => client.write(doc, "structure", { body }));
    this.structured.steps.noteRemoval(id);
  }

  private forGood(what: string, work: () => Promise<unknown>): Promise<unknown> {
    return this.editor.irreversibly("deal with something to check", this.editor.change(what, work));
  }

  private get review() {
    const { client, doc, author } = this.editor.session;
    return client.review(doc, author);
  }

  /** A button that acts on some items as they were last listed. The selection is drawn only while the text has the focus. */
  private action(label: string, items: Item[], act: (items: Item[]) => Promise<unknown>): HTMLElement | false {
    const onclick = async () => {
      if (this.formatter.refuses()) return;
      if (!(await this.editor.whenSaved(() => false))) return;
      const listed = this.items.filter(({ id }) => items.some((item) => item.id === id));
      this.editor.view.readSelection();
      endNotice();
      try {
        if (listed.length > 0) await act(listed);
      } catch (error) {
        tell(isRefusal(error) ? `That was not done: ${error.message}` : (error as Error).message);
      }
      [this.isDue, this.askedAt] = [true, -Infinity];
    };
    return this.editor.view.editable && h("button", { onmousedown: (event: Event) => event.preventDefault(), onclick }, label);
  }
}

function markOf({ id, reason, place }: Item): Decoration[] {
  if (!place) return [];
  const attributes = { class: "unsure", title: `To check. ${reasons[reason]}` };
  if (place.from < place.to) return [{ ...place, attributes }];
  return [{ at: place.from, key: `unsure ${id} ${reason}`, draw: () => h("sup", { ...attributes, class: "unsure-mark" }, "?") }];
}
