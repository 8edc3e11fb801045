// Chromium moves the selection wrongly from beside an element that cannot be edited, such as a note's mark or a colleague's cursor.
// It stays where it is, or runs to the end of the document. So from there these keys are ours.

import { TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Keys } from "./input";
import type { Side } from "./positions";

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
    const head = isBeside && selection instanceof TextSelection && (extend || selection.empty) ? find(view, side) : undefined;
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
function edgeOfLine(view: EditorView, side: Side): number | undefined {
  const { $head } = view.state.selection;
  const { top, bottom } = view.coordsAtPos($head.pos, side);
  const isOnLine = (box: { top: number; bottom: number }) => (side > 0 ? box.top < bottom : box.bottom > top);
  let at = $head.pos;
  while (at !== (side > 0 ? $head.end() : $head.start()) && isOnLine(view.coordsAtPos(at + side, -side))) at += side;
  return at;
}

function nextParagraph(view: EditorView, arrow: Side): number | undefined {
  const { $head } = view.state.selection;
  const side = getComputedStyle(view.nodeDOM($head.before()) as Element).direction === "rtl" ? -arrow : arrow;
  if ($head.pos !== (side > 0 ? $head.end() : $head.start())) return undefined;
  return TextSelection.findFrom($head.doc.resolve($head.pos + side), side, true)?.head;
}
