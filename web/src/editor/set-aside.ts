import type { Session, SetAside } from "../client";
import { h } from "../ui/dom";
import type { TextView } from "../view/text-view";
import { quote } from "./overlaps";

const explanation =
  "Nobody can tell any more where these belong, or whether they were saved before the browser or the network failed. " +
  "Or you were no longer allowed to make them. " +
  "Select the words that each should replace, and put yours there. If yours are there already, discard the change.";

const labels: Record<string, string> = {
  footnote: "Your footnote",
  endnote: "Your endnote",
  link: "You linked it to",
  reference: "Your cross-reference",
  hidden: "You hid",
  wording: "You reworded a note",
  formatting: "You formatted it",
};

/** Gives the way to put a note or a link at the selection, if a change is one. That reports whether it could. */
export type Placer = (change: SetAside) => (() => boolean) | undefined;

/** Keeps the changes that were set aside in front of the person, until they have placed or discarded each. */
export class SetAsidePanel {
  readonly dom = h("aside", { class: "panel set-aside", hidden: true, role: "alert", "aria-label": "Changes to place" });

  private shown: readonly SetAside[] = [];

  constructor(
    private view: TextView,
    private session: Session,
    private placer: Placer,
  ) {}

  refresh(): void {
    const { setAside } = this.session.sync;
    if (setAside === this.shown) return;
    this.shown = setAside;
    this.dom.hidden = setAside.length === 0;
    this.dom.replaceChildren(h("h2", {}, "Where do these go?"), h("p", {}, explanation), ...setAside.map((change) => this.card(change)));
  }

  private card(change: SetAside): HTMLElement {
    const { view, session } = this;
    const hint = h("p", { role: "status" });
    const find = () => {
      hint.textContent = this.selectLikelyPlace(change) ? "Check the selection, or make your own." : "The words around it are gone.";
    };
    const { kind, before, was, after, mine } = change;
    const put = kind ? this.placer(change) : () => view.replace(view.selectedRanges, mine) || !!view.intercept;
    const place = () => {
      view.readSelection();
      const placed = !view.refuses() && put!();
      view.focus();
      if (placed) session.dismiss(change);
    };
    const texts = h(
      "dl",
      {},
      ...(kind
        ? describeThing(change)
        : [
            ...quote("Where", `…${before}${was === "" ? "‸" : "[…]"}${after}…`),
            ...quote("It said", was),
            ...quote("You wrote", mine, Infinity),
          ]),
    );
    // The selection is drawn only while the text has the focus.
    const keepFocus = (event: Event) => event.preventDefault();
    const buttons = h(
      "div",
      { class: "row" },
      h("button", { onclick: find }, "Find"),
      !!put && h("button", { onmousedown: keepFocus, onclick: place }, kind ? "Place here" : "Replace selection"),
      h("button", { onclick: () => session.dismiss(change) }, "Discard"),
    );
    return h("div", { class: "card" }, texts, buttons, hint);
  }

  /** Selects the next place that reads like the old one. This only helps the person look: it changes nothing. */
  private selectLikelyPlace({ before, was, after }: SetAside): boolean {
    const { view } = this;
    const text = view.text.toString();
    const nearBefore = [...before].slice(-12).join("");
    const nearAfter = [...after].slice(0, 12).join("");
    const likenesses = [
      [before, was, after],
      [nearBefore, was, ""],
      ["", was, nearAfter],
      [nearBefore, "", ""],
      ["", "", nearAfter],
    ];
    for (const [lead, words, tail] of likenesses) {
      const sought = lead + words + tail;
      const next = text.indexOf(sought, view.selection.from - lead.length + 1);
      const at = next >= 0 ? next : text.indexOf(sought);
      if (sought === "" || at < 0) continue;
      const anchor = at + lead.length;
      view.select(anchor, anchor + words.length, "center");
      view.focus();
      return true;
    }
    return false;
  }
}

function describeThing({ kind = "", before, was, after, mine }: SetAside): HTMLElement[] {
  const where = was === "" ? [] : quote("Where", `…${before}[${was}]${after}…`);
  if (kind === "removal") return [...where, ...quote("You removed", "a note or hidden words")];
  return [...where, ...(kind in labels ? quote(labels[kind], mine, Infinity) : quote("You moved", kind.replaceAll("_", " ")))];
}
