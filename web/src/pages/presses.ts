// A control acts only on what the person sees. So a press is dropped, before any control hears of it, if it only
// repeats the one before, or if its control has only just come where it is. See journal/bugs/0.4/presses.md.

import { controlAt, mayRepeat, PlacesLeft, reactionMs } from "./places-left";

/** No system counts slower clicks as a double click. Whoever goes on clicking for longer means it. */
const longestDoubleClickMs = 1000;
/** A key that is pressed again sooner has bounced, or been pressed twice for one act. */
const doubleKeyMs = 500;

const cursorMoves = new EventTarget();

/** Says that the person has put the cursor elsewhere, as an assistive tool can with no key or click. Their next key is then a new act. */
export const noteCursorMove = () => void cursorMoves.dispatchEvent(new Event("move"));

export function guardPresses(): void {
  guardPointer(new PlacesLeft());
  guardKeys();
}

function drop(event: Event): void {
  event.preventDefault();
  event.stopImmediatePropagation();
}

function guardPointer(places: PlacesLeft): void {
  /** The last press that went through. That of a page which has just opened was on the page before. */
  let last: { control?: HTMLElement; time: number } = { time: 0 };
  let isDropped = false;

  const isMeant = (event: MouseEvent, control?: HTMLElement) => {
    const repeats = event.detail > 1 && event.timeStamp - last.time < longestDoubleClickMs;
    if (repeats && (control || last.control)) return control === last.control && mayRepeat(control!);
    return !control || !places.hasJustCome(control, event, event.timeStamp);
  };
  const onPress = (event: MouseEvent) => {
    const control = controlAt(event.target);
    isDropped = !isMeant(event, control);
    if (isDropped) drop(event);
    else last = { control, time: event.timeStamp };
  };
  addEventListener("mousedown", onPress, true);
  // A click that a key has made has no count.
  addEventListener("click", (event) => isDropped && event.detail > 0 && drop(event), true);
}

/** Names a key that can press a button or send a form. */
const nameOf = ({ key, ctrlKey, metaKey }: KeyboardEvent) => (key === "Enter" || key === " " ? `${key} ${ctrlKey || metaKey}` : undefined);

function guardKeys(): void {
  let down: string | undefined;
  /** The key that has just acted, with nothing else done since. */
  let acted: { key: string; control?: HTMLElement; time: number } | undefined;
  /** The control that the keys had reached, and when the focus last had to leave one that had gone. */
  let reached: HTMLElement | undefined;
  let displacedAt = -Infinity;
  /** What moves the cursor now is the act itself. */
  let isActing = false;

  const isMeant = (event: KeyboardEvent, key: string) => {
    if (event.timeStamp - displacedAt < reactionMs) return false;
    if (acted?.key !== key) return true;
    if (acted.control && mayRepeat(acted.control)) return !event.repeat || acted.control === event.target;
    return !event.repeat && event.timeStamp - acted.time >= doubleKeyMs;
  };
  const forget = () => ([down, acted, displacedAt] = [undefined, undefined, -Infinity]);
  const onKey = (event: KeyboardEvent) => {
    const key = nameOf(event);
    if (key && !isMeant(event, key)) return drop(event);
    if (!["Control", "Meta"].includes(event.key)) forget();
    down = key;
  };
  const onAct = ({ target, timeStamp: time }: Event) => {
    if (down) acted ??= { key: down, control: controlAt(target), time };
    isActing = true;
    setTimeout(() => (isActing = false));
  };
  const onFocus = ({ target }: FocusEvent) => {
    if (reached && !reached.isConnected) displacedAt = performance.now();
    const control = controlAt(target);
    reached = control?.matches(":focus-visible") ? control : undefined;
  };
  addEventListener("keydown", onKey, true);
  for (const type of ["click", "submit"]) addEventListener(type, onAct, true);
  for (const type of ["mousedown", "input"]) addEventListener(type, forget, true);
  addEventListener("focusin", onFocus, true);
  cursorMoves.addEventListener("move", () => {
    if (acted && !isActing) acted.time = -Infinity;
  });
}
