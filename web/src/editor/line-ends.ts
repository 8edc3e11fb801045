// A text from Windows ends its lines in CR LF. The view holds both characters, because offsets count them,
// but to the person they are one line end: it is not drawn, the cursor cannot enter it, and it is deleted whole.

import { EditorSelection, EditorState, type Extension, type Range, type StateCommand, type Text } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, highlightSpecialChars, ViewPlugin, type ViewUpdate } from "@codemirror/view";

/** Whether a position lies between a CR and its LF. */
const splitsLineEnd = (doc: Text, position: number) => position > 0 && doc.sliceString(position - 1, position + 1) === "\r\n";

/** CodeMirror's own list, less a CR at the end of a line. */
const specialChars =
  /[\0-\x08\x0a-\x0c\x0e-\x1f\x7f-\x9f\xad\u061c\u200b\u200e\u200f\u2028\u2029\u202d\u202e\u2066\u2067\u2069\ufeff\ufff9-\ufffc]|\r(?!$)/gu;

const hidden = Decoration.replace({});

const hideCR = ViewPlugin.define(
  (view) => ({
    decorations: findCRs(view),
    update(update: ViewUpdate) {
      if (update.docChanged || update.viewportChanged) this.decorations = findCRs(update.view);
    },
  }),
  { decorations: (plugin) => plugin.decorations },
);

function findCRs({ state, viewport }: EditorView): DecorationSet {
  const ranges: Range<Decoration>[] = [];
  for (const { index } of state.sliceDoc(viewport.from, viewport.to + 1).matchAll(/\r\n/g)) {
    ranges.push(hidden.range(viewport.from + index, viewport.from + index + 1));
  }
  return Decoration.set(ranges);
}

/** The arrow keys, Backspace and Delete take both characters at once. Only the line ends next to the cursor matter to them. */
const stepOverWhole = EditorView.atomicRanges.of(({ state: { doc, selection } }) => {
  const line = doc.lineAt(selection.main.head);
  const middles = [line.from - 1, line.to].filter((position) => splitsLineEnd(doc, position));
  return Decoration.set(middles.map((middle) => hidden.range(middle - 1, middle + 1)));
});

/** The End key and the mouse stop before the CR. */
const keepCursorOut = EditorState.transactionFilter.of((tr) => {
  if (!tr.selection) return tr;
  const { anchor, head } = tr.selection.main;
  const [newAnchor, newHead] = [anchor, head].map((position) => (splitsLineEnd(tr.newDoc, position) ? position - 1 : position));
  if (newAnchor === anchor && newHead === head) return tr;
  const range =
    newAnchor === newHead
      ? EditorSelection.cursor(newHead, -1, undefined, tr.selection.main.goalColumn)
      : EditorSelection.range(newAnchor, newHead);
  return [tr, { selection: EditorSelection.create([range]), sequential: true }];
});

export const lineEnds: Extension = [highlightSpecialChars({ specialChars }), hideCR, stepOverWhole, keepCursorOut];

/** Breaks the line with the kind of line end that it has or, on the last line, that the one before has. */
export const insertLineEnd: StateCommand = ({ state, dispatch }) => {
  const line = state.doc.lineAt(state.selection.main.from);
  const windows = splitsLineEnd(state.doc, line.number < state.doc.lines ? line.to : line.from - 1);
  dispatch(state.update(state.replaceSelection(windows ? "\r\n" : "\n"), { scrollIntoView: true, userEvent: "input" }));
  return true;
};
