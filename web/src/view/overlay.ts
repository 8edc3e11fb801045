// Some words are drawn among the text and are no part of it, such as those that are only suggested.
// The cursor cannot enter them, so whatever is aimed at them would act on their neighbours. It is refused instead.

import type { EditorView } from "prosemirror-view";
import { Places } from "./places";
import type { Range } from "./positions";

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
  const lead = document.createRange();
  lead.setStart(words, 0);
  lead.setEnd(caret.offsetNode, caret.offset);
  return ["", words.textContent].includes(lead.toString()) ? undefined : words.dataset;
}

/** Why a key at the cursor cannot delete a range: it would have to reach across such words. */
export function refusalAcross(view: EditorView, { from, to }: Range, cursor: number): string | undefined {
  const places = Places.of(view.state.doc);
  const [start, end, caret] = [from, to, cursor].map((position) => places.toDoc(position));
  // They stand before a cursor at their own position.
  const isCrossed = (at: number) => start < at && (at < end || at === caret);
  return [...view.dom.querySelectorAll<HTMLElement>(selector)].find((words) => isCrossed(view.posAtDOM(words, 0)))?.dataset.overlay;
}
