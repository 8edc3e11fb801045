import { history, historyKeymap, insertNewline, standardKeymap } from "@codemirror/commands";
import { search, searchKeymap } from "@codemirror/search";
import { EditorState, type Extension } from "@codemirror/state";
import { EditorView, highlightSpecialChars, keymap, placeholder } from "@codemirror/view";
import { setting } from "../pages/dom";
import type { Change } from "../sync/change";
import { authorMarks } from "./authors";
import { dispatchTo, faithfulText } from "./binding";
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

export function createView(text: string, editable: boolean, typed: (changes: Change[]) => void, more: Extension): EditorView {
  const extensions = [
    faithfulText,
    history(),
    highlightSpecialChars(),
    search({ top: true, literal: true, scrollToMatch: (range) => EditorView.scrollIntoView(range, { y: "center" }) }),
    // There is nothing to save by hand, and the browser's dialog would suggest that there is.
    keymap.of([
      { key: "Mod-s", run: () => true },
      { key: "Enter", run: insertNewline },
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
