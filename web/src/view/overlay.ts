// Some words are drawn among the text and are no part of it, such as those that are only suggested.
// The cursor cannot enter them, so whatever is aimed at them would act on their neighbours. It is refused instead.

import type { EditorView } from "prosemirror-view";
import type { Range } from "../sync/positions";
import { Places } from "./places";

/** The attributes for the element that has such words. `why` is what the person is told. */
export const overlay = (why: string) => ({ "data-overlay": why });

const selector = "[data-overlay]";

/** `mark` names the suggestion that the words are of. */
export type Overlay = { overlay?: string; mark?: string };

/** Its element is replaced whenever it is drawn again. */
export const isDrawn = (view: EditorView, { mark }: Overlay) =>
  [...view.dom.querySelectorAll<HTMLElement>(selector)].some(({ dataset }) => dataset.mark === mark);

/** Any such words where the mouse is. One click at either end of words within a line only puts the cursor beside them. */
export function overlayAt({ target, clientX, clientY, detail }: MouseEvent): Overlay | undefined {
  const widget = target instanceof Element ? target.closest<HTMLElement>(".ProseMirror-widget") : null;
  const words = widget?.matches(selector) ? widget : widget?.querySelector<HTMLElement>(selector);
  if (!words) return undefined;
  const caret = words === widget && detail <= 1 ? document.caretPositionFromPoint?.(clientX, clientY) : null;
  if (!caret) return words.dataset;
  if (!words.contains(caret.offsetNode)) return undefined;
  return ["", words.textContent].includes(wordsUpTo(caret, words)) ? undefined : words.dataset;
}

function wordsUpTo({ offsetNode, offset }: CaretPosition, words: Element): string {
  const range = document.createRange();
  range.setStart(words, 0);
  range.setEnd(offsetNode, offset);
  return range.toString();
}

/** Whether the mouse has put the cursor just before such words, which have only one position for both their ends. */
export function isBeforeOverlay(view: EditorView, { clientX, clientY }: MouseEvent): boolean {
  const { empty, head } = view.state.selection;
  const words = [...view.dom.querySelectorAll(`.ProseMirror-widget${selector}`)].find((words) => view.posAtDOM(words, 0) === head);
  const caret = empty && words && document.caretPositionFromPoint?.(clientX, clientY);
  return !!caret && wordsUpTo(caret, words) === "";
}

/** Why a key at the cursor cannot delete a range: it would have to reach across such words. */
export function refusalAcross(view: EditorView, { from, to }: Range, cursor: number, isBefore: boolean): string | undefined {
  const places = Places.of(view.state.doc);
  const [start, end, caret] = [from, to, cursor].map((position) => places.toDoc(position));
  const isCrossed = (at: number) => (at === caret ? (isBefore ? at < end : start < at) : start < at && at < end);
  return [...view.dom.querySelectorAll<HTMLElement>(selector)].find((words) => isCrossed(view.posAtDOM(words, 0)))?.dataset.overlay;
}
