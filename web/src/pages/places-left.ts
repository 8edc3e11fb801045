// Knows where the page has just put one control in the place of another, too lately for the person to have seen it.

/** A person needs this long to see that something has moved, and to hold back a press. */
export const reactionMs = 400;

const controls = "button, input[type=checkbox], input[type=radio]";
/** What the controls within it act on. */
const items = ".card, li, tr";

export interface Point {
  x: number;
  y: number;
}

/** A control, which stays the same if its item is drawn again with the same words. */
interface Control {
  element: HTMLElement;
  /** Its own words and its item's, when it was first seen. One that is in no item has none. */
  words?: string;
  box: DOMRect;
}

/** For a moment, a press within the box may be meant for something that is no longer there. */
interface Left {
  box: DOMRect;
  /** The control that was there, if any. */
  by?: Control;
  until: number;
}

/** A mouse event has only whole pixels, and what is dim must be judged as its press will be. */
function holds({ left, right, top, bottom }: DOMRect, point: Point): boolean {
  const [x, y] = [Math.floor(point.x), Math.floor(point.y)];
  return left <= x && x <= right && top <= y && y <= bottom;
}

const centreOf = ({ x, y, width, height }: DOMRect): Point => ({ x: x + width / 2, y: y + height / 2 });
const isSameBox = (a: DOMRect, b: DOMRect) => a.x === b.x && a.y === b.y && a.width === b.width && a.height === b.height;

export const controlAt = (target: EventTarget | null) =>
  target instanceof Element ? (target.closest<HTMLElement>(controls) ?? undefined) : undefined;

/** Whether it only goes somewhere, or is a switch that shows its state. Such a control may be pressed as fast as one likes. */
export const mayRepeat = (control: Element) => control.matches("[data-repeats], [aria-pressed], [aria-haspopup], .outline *");

function wordsOf(element: HTMLElement): string | undefined {
  const item = element.closest<HTMLElement>(items);
  return item ? JSON.stringify([element.textContent, item.dataset.mark, item.textContent]) : undefined;
}

export class PlacesLeft {
  private shown = new Map<HTMLElement, Control>();
  private left: Left[] = [];
  private pointer?: Point;
  /** The controls of the items whose decision is being saved, or has only just been. Nobody is on their way to those. */
  private spentUntil = new WeakMap<Control, number>();
  private dimmed = new Set<HTMLElement>();
  private timer?: ReturnType<typeof setTimeout>;

  constructor() {
    const survey = () => this.survey();
    const isInText = ({ target }: MutationRecord) => !!(target instanceof Element ? target : target.parentElement)?.closest(".sheet");
    new MutationObserver((changes) => changes.every(isInText) || survey()).observe(document.body, {
      subtree: true,
      childList: true,
      attributeFilter: ["class", "style", "hidden", "open"],
    });
    // Style sheets show and hide controls on these.
    for (const type of ["focusin", "toggle"]) addEventListener(type, survey, true);
    // The person moves everything, and sees it go.
    for (const type of ["scroll", "resize"]) addEventListener(type, () => this.survey(false), true);
    for (const type of ["pointermove", "pointerdown"] as const) addEventListener(type, ({ x, y }) => (this.pointer = { x, y }), true);
  }

  /** Whether a press on a control, at some point and time, may have been meant for what was there before. */
  hasJustCome(element: HTMLElement, point: Point, time: number): boolean {
    const control = this.shown.get(element);
    return (
      !!control && this.left.some(({ box, by, until }) => time < until && holds(box, point) && by !== control && !this.isAt(by, point))
    );
  }

  private isAt(control: Control | undefined, point: Point): boolean {
    return !!control && this.shown.get(control.element) === control && holds(control.box, point);
  }

  private survey(isUnexpected = true): void {
    const [before, now, { pointer }] = [this.shown, performance.now(), this];
    const boxesBefore = new Map([...before.values()].map((control) => [control, control.box]));
    this.shown = this.measure(before);
    this.left = this.left.filter(({ until }) => now < until);
    if (!isUnexpected) return this.dim();
    const until = now + reactionMs;
    for (const [control, box] of boxesBefore) {
      const hasLeft = this.shown.get(control.element) !== control || !isSameBox(box, control.box);
      if (hasLeft && now > (this.spentUntil.get(control) ?? 0)) this.left.push({ box, by: control, until });
    }
    for (const control of this.shown.values()) {
      if (control.element.closest(items)?.querySelector("[aria-busy]")) this.spentUntil.set(control, Infinity);
      else if (this.spentUntil.get(control) === Infinity) this.spentUntil.set(control, until);
      const was = boxesBefore.get(control);
      if (pointer && holds(control.box, pointer) && !(was && holds(was, pointer))) this.left.push({ box: control.box, until });
    }
    this.dim();
  }

  private measure(before: Map<HTMLElement, Control>): Map<HTMLElement, Control> {
    const visible = [...document.querySelectorAll<HTMLElement>(controls)]
      .filter((element) => !mayRepeat(element))
      .map((element) => ({ element, words: before.get(element)?.words ?? wordsOf(element), box: element.getBoundingClientRect() }))
      .filter(({ box }) => box.width > 0);
    // Of two items that read alike, nobody can say which has been drawn again.
    const redrawn = ({ words }: Control) => {
      const alike = [...before.values()].filter((old) => words !== undefined && old.words === words);
      return alike.length === 1 && !alike[0].element.isConnected ? alike[0] : undefined;
    };
    return new Map(visible.map((seen) => [seen.element, Object.assign(before.get(seen.element) ?? redrawn(seen) ?? seen, seen)]));
  }

  /** Shows, to the eye and to assistive tools, which controls will not take a press yet. */
  private dim(): void {
    const [now, { pointer }] = [performance.now(), this];
    for (const element of this.dimmed) if (!element.ariaBusy) element.ariaDisabled = null;
    this.dimmed.clear();
    for (const { element, box } of this.left.length > 0 ? this.shown.values() : []) {
      const aims = pointer && holds(box, pointer) ? [pointer, centreOf(box)] : [centreOf(box)];
      if (!aims.some((point) => this.hasJustCome(element, point, now))) continue;
      element.ariaDisabled = "true";
      this.dimmed.add(element);
    }
    clearTimeout(this.timer);
    const next = this.left.find(({ until }) => now < until);
    if (next && this.dimmed.size > 0) this.timer = setTimeout(() => this.dim(), next.until - now + 1);
  }
}
