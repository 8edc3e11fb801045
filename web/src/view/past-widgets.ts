// Chromium moves the selection wrongly from beside an element that cannot be edited, such as a note's mark or a colleague's cursor.
// It stays where it is, or runs to the end of the document. So from there these keys are ours.

import { TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Side } from "../sync/positions";
import type { Keys } from "./input";

export function keysPastWidgets(viewOf: () => EditorView): Keys {
  const moves: [string, Side, typeof edgeOfLine][] = [
    ["Home", -1, edgeOfLine],
    ["End", 1, edgeOfLine],
    ["Cmd-ArrowLeft", -1, edgeOfLine],
    ["Cmd-ArrowRight", 1, edgeOfLine],
    ["ArrowLeft", -1, nextParagraph],
    ["ArrowRight", 1, nextParagraph],
  ];
  const go = (side: Side, find: typeof edgeOfLine, extend: boolean) => () => {
    const view = viewOf();
    const { doc, selection, tr } = view.state;
    const isBeside = [...view.dom.querySelectorAll(".ProseMirror-widget")].some((widget) => view.posAtDOM(widget, 0) === selection.head);
    const head = isBeside && selection instanceof TextSelection && (extend || selection.empty) ? find(view, side, extend) : undefined;
    if (head !== undefined)
      view.dispatch(tr.setSelection(TextSelection.create(doc, extend ? selection.anchor : head, head)).scrollIntoView());
    return head !== undefined;
  };
  return Object.fromEntries(
    moves.flatMap(([key, side, find]) => [
      [key, go(side, find, false)],
      [`Shift-${key}`, go(side, find, true)],
    ]),
  );
}

/** Of the line as it is wrapped on the screen. */
function edgeOfLine(view: EditorView, side: Side, extend: boolean): number | undefined {
  const { $head } = view.state.selection;
  const edge = side > 0 ? $head.end() : $head.start();
  if ($head.pos === edge) return edge;
  const first = view.coordsAtPos($head.pos + side, -side);
  const isOnLine = ({ top, bottom }: typeof first) =>
    (side > 0 ? top < (first.top + first.bottom) / 2 : bottom > (first.top + first.bottom) / 2) ||
    Math.abs(top + bottom - first.top - first.bottom) < first.bottom - first.top;
  let at = $head.pos;
  while (at !== edge && isOnLine(view.coordsAtPos(at + side, -side))) at += side;
  // A cursor behind the space at which a line wraps would be drawn on the next.
  return side > 0 && !extend && at !== edge && $head.doc.textBetween(at - 1, at) === " " ? at - 1 : at;
}

function nextParagraph(view: EditorView, arrow: Side): number | undefined {
  const { $head } = view.state.selection;
  const side = getComputedStyle(view.nodeDOM($head.before()) as Element).direction === "rtl" ? -arrow : arrow;
  if ($head.pos !== (side > 0 ? $head.end() : $head.start())) return undefined;
  return TextSelection.findFrom($head.doc.resolve($head.pos + side), side, true)?.head;
}
