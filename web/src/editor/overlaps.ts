import type { Overlap } from "../sync/overlap";
import { movePosition } from "../sync/positions";
import { h } from "../ui/dom";
import { plural } from "../ui/words";
import type { TextView } from "../view/text-view";

/** A labelled quotation, for a description list. */
export function quote(label: string, text: string, longest = quotedUnits): HTMLElement[] {
  const shortened = text.length > longest ? `${text.slice(0, longest)}…` : text;
  return [h("dt", {}, label), h("dd", {}, text === "" ? h("i", {}, "nothing") : shortened)];
}

const quotedUnits = 400;

/** Shows the person where their unsaved changes met someone else's, until they have looked at each. */
export class Overlaps {
  readonly dom = h("aside", { class: "panel review", hidden: true, "aria-label": "Overlaps" });

  private overlaps: Overlap[] = [];

  constructor(private view: TextView) {
    view.follow((changes) => {
      for (const overlap of this.overlaps)
        [overlap.from, overlap.to] = [movePosition(overlap.from, changes, -1), movePosition(overlap.to, changes, 1)];
    });
  }

  add(overlaps: Overlap[]): void {
    if (overlaps.length === 0) return;
    const clamp = (position: number) => Math.min(position, this.view.text.length);
    this.overlaps.push(...overlaps.map((overlap) => ({ ...overlap, from: clamp(overlap.from), to: clamp(overlap.to) })));
    this.draw();
  }

  /** Forgets all overlaps, whose places mean nothing in a new text. */
  clear(): void {
    this.overlaps = [];
    this.draw();
  }

  private draw(): void {
    const { overlaps } = this;
    const summary = `Someone else changed the same words in ${plural(overlaps.length, "place")}. Their text and yours are both in the document.`;
    const cards = overlaps.slice(0, 50).map((overlap) => this.card(overlap));
    this.dom.hidden = overlaps.length === 0;
    this.dom.replaceChildren(h("h2", {}, "Changed at the same time"), h("p", {}, summary), ...cards);
    const spans = overlaps.map(({ from, to }) => ({ from, to, attributes: { class: "overlap" } }));
    this.view.decorate("overlaps", spans);
  }

  private card(overlap: Overlap): HTMLElement {
    const show = () => {
      this.view.select(overlap.from, overlap.to, "center");
      this.view.focus();
    };
    const done = () => {
      this.overlaps = this.overlaps.filter((other) => other !== overlap);
      this.draw();
    };
    const texts = h(
      "dl",
      {},
      ...quote("It said", overlap.was),
      ...quote("You wrote", overlap.mine),
      ...quote("They wrote", overlap.theirs),
    );
    return h(
      "div",
      { class: "card" },
      texts,
      h("div", { class: "row" }, h("button", { onclick: show }, "Show"), h("button", { onclick: done }, "Done")),
    );
  }
}
