// Joins a CodeMirror view to a session: keystrokes go one way and others' changes the other.

import { Annotation, ChangeSet, EditorState, type Extension, Transaction } from "@codemirror/state";
import { EditorView, type ViewUpdate } from "@codemirror/view";
import { type Change, growth, splitsPair } from "../sync/change";

const remote = Annotation.define<true>();

export const isTyping = (update: ViewUpdate) => update.transactions.some((tr) => tr.docChanged && !tr.annotation(remote));

/** Keeps the view's text exactly what the API can carry. */
export const faithfulText: Extension = [
  // Left to itself, CodeMirror would turn every CR and CRLF into LF, and every later offset would be wrong.
  EditorState.lineSeparator.of("\n"),
  EditorView.clipboardInputFilter.of((text) => text.replace(/\r\n/g, "\n")),
  EditorState.transactionFilter.of((tr) => {
    if (!tr.docChanged || tr.annotation(remote)) return tr;
    const changes = listChanges(tr.changes);
    const whole = changes.map((change) => wholePoints(tr.startState, change));
    if (whole.every((change, i) => change === changes[i])) return tr;
    return { changes: whole, userEvent: tr.annotation(Transaction.userEvent), scrollIntoView: tr.scrollIntoView };
  }),
];

/** Some input methods replace only the half of an emoji that differs. The API knows no halves. */
function wholePoints(state: EditorState, change: Change): Change {
  const inside = (position: number) => splitsPair(state.sliceDoc(position, position + 1), 0);
  const [from, to] = [change.from - Number(inside(change.from)), change.to + Number(inside(change.to))];
  if (from === change.from && to === change.to && change.insert.isWellFormed()) return change;
  return { from, to, insert: (state.sliceDoc(from, change.from) + change.insert + state.sliceDoc(change.to, to)).toWellFormed() };
}

export function listChanges(set: ChangeSet): Change[] {
  const changes: Change[] = [];
  set.iterChanges((from, to, _fromB, _toB, text) => changes.push({ from, to, insert: text.toString() }));
  return changes;
}

/** Reports the person's changes. An update listener would swallow a failure to record one. */
export function dispatchTo(typed: (changes: Change[]) => void) {
  return (transactions: readonly Transaction[], view: EditorView): void => {
    view.update(transactions);
    for (const tr of transactions) if (tr.docChanged && !tr.annotation(remote)) typed(listChanges(tr.changes));
  };
}

/** Others' changes as one transaction, which stays out of the history so that undo passes over them. */
export function remoteTransaction(state: EditorState, changes: readonly Change[]): Transaction {
  let { length } = state.doc;
  let sets = changes.map((change) => {
    const set = ChangeSet.of(change, length, "\n");
    length += growth(change);
    return set;
  });
  // In pairs, because composing one by one takes quadratic time after a long absence.
  while (sets.length > 1) sets = sets.flatMap((set, i) => (i % 2 ? [] : i + 1 < sets.length ? set.compose(sets[i + 1]) : set));
  return state.update({ changes: sets[0], annotations: [remote.of(true), Transaction.addToHistory.of(false)] });
}
