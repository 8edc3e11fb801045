import { quote } from "../editor/overlaps";
import { h } from "../ui/dom";
import { sentence } from "../ui/words";
import type { Outbox, Outgoing } from "./outbox";

/** Longer than it takes to send a suggestion after the last key. */
const overdueMs = 6000;

const labels = {
  edits: ["Instead of", "You suggest"],
  comments: ["On", "You wrote"],
  structure: ["At", "You changed"],
  decision: ["On", "You chose"],
};

const wordsOf = ({ about, typed }: Outgoing) => about + typed;

/** Lists the suggestions, comments and decisions that the cluster has refused, or that have waited long. */
export class UnsentPanel {
  readonly dom = h("aside", { class: "panel unsent", hidden: true, "aria-label": "Not saved yet" });

  /** When each last changed. */
  private seen = new WeakMap<Outgoing, { words: string; at: number }>();
  private drawn = "[]";

  constructor(private outbox: Outbox) {}

  refresh(): void {
    const items = this.outbox.all.filter((item) => item.refusal || (wordsOf(item) !== "" && this.isOverdue(item)));
    const key = JSON.stringify(items.map(({ id, refusal }) => [id, refusal]));
    if (key === this.drawn) return;
    this.drawn = key;
    this.dom.hidden = items.length === 0;
    this.dom.replaceChildren(h("h2", {}, "Not saved yet"), ...items.map((item) => this.card(item)));
  }

  private isOverdue(item: Outgoing): boolean {
    if (this.seen.get(item)?.words !== wordsOf(item)) this.seen.set(item, { words: wordsOf(item), at: performance.now() });
    return performance.now() - this.seen.get(item)!.at > overdueMs;
  }

  private card(item: Outgoing): HTMLElement {
    const { route, about, typed, refusal } = item;
    const words = labels[route];
    return h(
      "div",
      { class: "card" },
      h("dl", {}, ...quote(words[0], about), ...quote(words[1], typed, Infinity)),
      h(
        "p",
        { class: refusal ? "complaint" : "empty" },
        sentence(refusal ?? "It is kept on this computer, and saved when a site can take it"),
      ),
      !!refusal && h("button", { onclick: () => this.outbox.discard(item) }, "Discard"),
    );
  }
}
