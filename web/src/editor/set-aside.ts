import type { Session, SetAside } from "../client";
import { h } from "../pages/dom";
import type { TextView } from "../view/text-view";
import { quote } from "./overlaps";

const explanation =
  "Nobody can tell any more where these belong, or whether they were saved before the browser or the network failed. " +
  "Select the words that each should replace, and put yours there. If yours are there already, discard the change.";

/** Keeps the changes that were set aside in front of the person, until they have placed or discarded each. */
export class SetAsidePanel {
  readonly dom = h("aside", { class: "panel set-aside", hidden: true, role: "alert", "aria-label": "Changes to place" });

  private shown: readonly SetAside[] = [];

  constructor(
    private view: TextView,
    private session: Session,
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
    const place = () => {
      view.readSelection();
      const placed = view.replace(view.selectedRanges, change.mine) || !!view.intercept;
      view.focus();
      if (placed) session.dismiss(change);
    };
    const texts = h(
      "dl",
      {},
      ...quote("Where", `…${change.before}${change.was === "" ? "‸" : "[…]"}${change.after}…`),
      ...quote("It said", change.was),
      ...quote("You wrote", change.mine, Infinity),
    );
    // The selection is drawn only while the text has the focus.
    const keepFocus = (event: Event) => event.preventDefault();
    const buttons = h(
      "div",
      { class: "row" },
      h("button", { onclick: find }, "Find"),
      h("button", { onmousedown: keepFocus, onclick: place }, "Replace selection"),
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
