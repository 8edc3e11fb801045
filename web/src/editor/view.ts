import { history, historyKeymap, standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import { Compartment, EditorState, type Extension } from "@codemirror/state";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import { setting } from "../pages/dom";
import { type Change, snap } from "../sync/change";
import { authorMarks } from "./authors";
import { dispatchTo, faithfulText, remoteTransaction } from "./binding";
import { insertLineEnd, lineEnds } from "./line-ends";
import { cursorMarks } from "./presence";
import { reviewMarks } from "./review";
import { typography } from "./typography";

const phrases = {
  next: "Next",
  previous: "Previous",
  "match case": "Match case",
  "by word": "Whole words",
  replace: "Replace",
  "replace all": "Replace all",
};

const undoHistory = new Compartment();

export function createView(text: string, editable: boolean, typed: (changes: Change[]) => void, more: Extension): EditorView {
  const extensions = [
    faithfulText,
    undoHistory.of(history()),
    lineEnds,
    search({ top: true, literal: true, scrollToMatch: (range) => EditorView.scrollIntoView(range, { y: "center" }) }),
    // There is nothing to save by hand, and the browser's dialog would suggest that there is.
    keymap.of([
      { key: "Mod-s", run: () => true },
      { key: "Enter", run: insertLineEnd },
      ...standardKeymap,
      ...historyKeymap,
      ...searchKeymap,
    ]),
    placeholder(editable ? "Start writing. A line that begins with # is a heading." : "This document is empty."),
    typography,
    [authorMarks.field, cursorMarks.field, reviewMarks.field],
    EditorView.lineWrapping,
    EditorView.cspNonce.of(setting("style-nonce")),
    EditorView.contentAttributes.of({ "aria-label": "Document" }),
    EditorState.readOnly.of(!editable),
    EditorState.phrases.of(phrases),
    more,
  ];
  return new EditorView({ state: EditorState.create({ doc: text, extensions }), dispatchTransactions: dispatchTo(typed) });
}

/** Shows a text that has no known relation to the old one. The screen stays about where it was, and undo starts afresh. */
export function replaceText(view: EditorView, text: string): void {
  const anchor = snap(text, Math.min(view.state.selection.main.head, text.length));
  view.dispatch(remoteTransaction(view.state, [{ from: 0, to: view.state.doc.length, insert: text }]));
  view.dispatch({ selection: { anchor }, effects: [undoHistory.reconfigure([]), EditorView.scrollIntoView(anchor, { y: "center" })] });
  view.dispatch({ effects: undoHistory.reconfigure(history()) });
}
