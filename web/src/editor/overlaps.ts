import { h } from "../pages/dom";
import { plural } from "../pages/words";
import type { Change } from "../sync/change";
import type { Overlap } from "../sync/overlap";
import { movePosition, moveRange, type Range, takingIn } from "../view/positions";
import type { TextView } from "../view/text-view";

/** A labelled quotation, for a description list. */
export function quote(label: string, text: string, longest = quotedUnits): HTMLElement[] {
  const shortened = text.length > longest ? `${text.slice(0, longest)}…` : text;
  return [h("dt", {}, label), h("dd", {}, text === "" ? h("i", {}, "nothing") : shortened)];
}

/** Words that the person had selected, and that someone else replaced first. The cursor is then before the new ones. */
interface Overtaken {
  was: string;
  mine: Range;
  theirs: Range;
  overlap?: Overlap;
}

const quotedUnits = 400;

/** Shows the person where their unsaved changes met someone else's, until they have looked at each. */
export class Overlaps {
  readonly dom = h("aside", { class: "panel review", hidden: true, "aria-label": "Overlaps" });

  private overlaps: Overlap[] = [];
  private selected?: Range & { was: string };
  private overtaken?: Overtaken;

  constructor(private view: TextView) {
    view.onSelect(() => {
      const { from, to } = view.selection;
      this.selected = from < to ? { from, to, was: view.text.slice(from, Math.min(to, from + quotedUnits + 1)) } : undefined;
      if (to !== this.overtaken?.mine.to) this.overtaken = undefined;
    });
    view.follow((changes, own) => {
      for (const overlap of this.overlaps)
        [overlap.from, overlap.to] = [movePosition(overlap.from, changes, -1), movePosition(overlap.to, changes, 1)];
      if (own) this.followOwn(changes);
      else this.followOthers(changes);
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
    this.selected = this.overtaken = undefined;
    this.draw();
  }

  private followOthers(changes: readonly Change[]): void {
    const { selected, overtaken } = this;
    if (overtaken) {
      const [from, to] = [overtaken.mine.from, overtaken.mine.to].map((position) => movePosition(position, changes, -1));
      Object.assign(overtaken, { mine: { from, to }, theirs: changes.reduce(takingIn, overtaken.theirs) });
      this.describe(overtaken);
    }
    if (!selected) return;
    const theirs = changes.reduce<Range>(takingIn, selected);
    Object.assign(selected, moveRange(selected, changes));
    if (selected.from < selected.to) return;
    const { head } = this.view.selection;
    this.overtaken = theirs.from < theirs.to ? { was: selected.was, mine: { from: head, to: head }, theirs } : undefined;
    this.selected = undefined;
  }

  /** The cluster sees no conflict in words that were typed after the rival's had arrived, so they are listed here. */
  private followOwn([change, ...more]: readonly Change[]): void {
    const { overtaken } = this;
    if (!overtaken || more.length > 0 || change.to !== overtaken.mine.to) return void (this.overtaken = undefined);
    overtaken.mine = takingIn(overtaken.mine, change);
    overtaken.theirs = moveRange(overtaken.theirs, [change]);
    if (!overtaken.overlap) this.overlaps.push((overtaken.overlap = { ...overtaken.mine, was: overtaken.was, mine: "", theirs: "" }));
    this.describe(overtaken);
  }

  private describe({ overlap, ...ranges }: Overtaken): void {
    if (!overlap) return;
    const [mine, theirs] = [ranges.mine, ranges.theirs].map(({ from, to }) => this.view.text.slice(from, to));
    const isSame = mine === overlap.mine && theirs === overlap.theirs;
    Object.assign(overlap, { from: ranges.mine.from, to: ranges.theirs.to, mine, theirs });
    if (!isSame) this.draw();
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
