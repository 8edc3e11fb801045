import { h } from "../ui/dom";
import type { TextView } from "../view/text-view";

const gapPixels = 8;
/** Where more are on the screen, those around the active one are shown. */
const mostCards = 20;

/** Something that stands beside a position of the text. */
export interface Note {
  key: string;
  position: number;
  /** Of its words. */
  end: number;
  /** Its card is drawn again only when this changes. */
  content(): string;
  draw(): HTMLElement;
}

/** The cards beside the text. Each stands level with its words if there is room, and the active one always does. */
export class Margin {
  /** It is the first stop behind the text, so that no one key leads from writing to a button that decides. */
  readonly dom = h("aside", { class: "margin", hidden: true, tabindex: 0, "aria-label": "Suggestions and comments" });

  private cards = new Map<string, { content: string; dom: HTMLElement }>();

  constructor(private view: TextView) {
    const { dom } = this;
    view.dom.addEventListener("scroll", () => (dom.scrollTop = 0));
    dom.addEventListener("wheel", (event) => dom.scrollHeight <= dom.clientHeight && view.dom.scrollBy(0, event.deltaY), { passive: true });
  }

  card(key: string): HTMLElement | undefined {
    return this.cards.get(key)?.dom;
  }

  /** `notes` are in the order of the text. */
  show(notes: Note[], active?: string): void {
    if (this.dom.hidden || !this.dom.isConnected || (notes.length === 0 && this.cards.size === 0)) return;
    const shown = this.onScreen(notes, active);
    const cards = this.replaceCards(
      shown.map(({ note }) => note),
      active,
    );
    const anchor = shown.findIndex(({ note }) => note.key === active);
    const wanted = shown.map(({ top }) => top);
    const heights = cards.map((card) => card.offsetHeight + gapPixels);
    const tops = stack(wanted, heights, anchor, this.dom.clientHeight);
    cards.forEach((card, i) => card.style.setProperty("--top", `${Math.round(tops[i])}px`));
  }

  /** A card stays, at the edge, while it has the focus: the person may be reading elsewhere to write in it. */
  private onScreen(notes: Note[], active?: string): { note: Note; top: number }[] {
    const { view } = this;
    // On a phone the card takes room from the text, and must not then leave because its own words are covered.
    const screen = this.dom.parentElement!.getBoundingClientRect();
    const { from, to } = view.visible;
    const held = notes.find(({ key }) => this.card(key)?.contains(document.activeElement))?.key;
    const near = notes.filter(({ key, position }) => key === active || key === held || (from - 200 <= position && position <= to + 200));
    const inSight = near
      .map((note) => ({ note, top: (view.coordsAt(note.position)?.top ?? (note.position < from ? -1e6 : 1e6)) - screen.top - 10 }))
      .filter(({ note, top }) => note.key === held || (top < screen.height && (top > -40 || (note.key === active && note.end > from))));
    const start = Math.max(0, inSight.findIndex(({ note }) => note.key === active) - mostCards / 4);
    return inSight.filter(({ note: { key } }, i) => key === active || key === held || (start <= i && i < start + mostCards));
  }

  private replaceCards(notes: Note[], active?: string): HTMLElement[] {
    const focused = document.activeElement as HTMLElement | null;
    const hadFocus = this.dom.contains(focused);
    const old = this.cards;
    this.cards = new Map();
    for (const { key, content, draw } of notes) {
      const [known, now] = [old.get(key), content()];
      this.cards.set(key, known?.content === now ? known : { content: now, dom: draw() });
    }
    for (const [key, card] of old) if (this.cards.get(key)?.dom !== card.dom) card.dom.remove();
    const cards = [...this.cards].map(([key, { dom }], i) => {
      if (this.dom.children[i] !== dom) this.dom.insertBefore(dom, this.dom.children[i] ?? null);
      dom.classList.toggle("active", key === active);
      return dom;
    });
    if (hadFocus && document.activeElement !== focused) {
      const heir = focused!.isConnected ? focused : active && this.card(active);
      if (heir) heir.focus({ preventScroll: true });
      else if (focused!.matches("textarea"))
        this.dom.focus(); // The person may still be typing, and not for the contract.
      else this.view.focus();
    }
    return cards;
  }
}

/** Moves cards apart, away from the one at index `anchor`, which stays where it wants to be if that is in sight. */
export function stack(wanted: number[], heights: number[], anchor: number, room: number): number[] {
  const tops = wanted.map((top) => Math.max(top, gapPixels));
  if (anchor >= 0) tops[anchor] = Math.max(gapPixels, Math.min(tops[anchor], room - heights[anchor]));
  const first = Math.max(anchor, 0);
  for (let i = first + 1; i < tops.length; i++) tops[i] = Math.max(tops[i], tops[i - 1] + heights[i - 1]);
  // Those above first make way for each other downwards, so that none leaves the screen without need.
  for (let i = 1; i < first; i++) tops[i] = Math.max(tops[i], tops[i - 1] + heights[i - 1]);
  for (let i = first - 1; i >= 0; i--) tops[i] = Math.min(tops[i], tops[i + 1] - heights[i]);
  return tops;
}
