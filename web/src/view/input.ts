// Turns keys, menus and the clipboard into changes to the flat text. Every deletion is worked out here, from the
// selection, before the browser can touch the page. The browser itself only inserts at a cursor, or composes: it
// checks spelling as it does so.

import { keydownHandler } from "prosemirror-keymap";
import { goToNextCell, isInTable } from "prosemirror-tables";
import type { EditorProps, EditorView } from "prosemirror-view";
import type { Change } from "../sync/change";
import type { FlatText } from "../sync/flat-text";
import type { Range, Side } from "../sync/positions";
import { lineEndAt, type Unit } from "../sync/typing";
import { tell } from "../ui/frame";
import type { Intent, Layout } from "./layout";
import { overlayAt } from "./overlay";
import { Places } from "./places";

/** The part of the text's view that takes input. `TextView` says what each member does. */
interface Input {
  readonly text: FlatText;
  readonly layout: Layout;
  readonly selection: Range;
  readonly selectedRanges: Range[];
  readonly selectedWithEnd: Range[];
  readonly intercept?: unknown;
  pastesPlainly: boolean;
  amends(target: Range, words: string): boolean;
  announce(target: Range, composed?: string): void;
  asDrawn?(range: Range): string | undefined;
  chosenRanges(): Range[][];
  correct(range: Range, insert: string): void;
  erase(side: Side, unit: Unit): void;
  finishComposition(words?: string): "taken" | "drawn" | undefined;
  focus(): void;
  leaveToBrowser(change: Change): boolean;
  readSelection(): void;
  redo(): void;
  refuses(): boolean;
  replace(ranges: Range[], insert: string, kind: "type" | "delete"): boolean;
  replaceSelection(insert: string, intent?: Intent): boolean;
  select(anchor: number, head?: number): void;
  undo(): void;
}

/** Key names, as ProseMirror writes them, and what each does. Returning false leaves the key to the next. */
export type Keys = Record<string, () => unknown>;

export function keyHandler(keys: Keys): (view: EditorView, event: KeyboardEvent) => boolean {
  return keydownHandler(Object.fromEntries(Object.entries(keys).map(([name, run]) => [name, () => run() !== false])));
}

/** Tab goes to the next cell, or writes a tab. It never leaves a text that can be edited, or the next keys would press whatever it reached. */
export const tabKeys = (view: Input) =>
  keydownHandler({
    Tab: (state, dispatch, drawn) => {
      if (isInTable(state)) return goToNextCell(1)(state, dispatch) || drawn!.editable;
      if (drawn!.editable && view.selection.from === view.selection.to) view.replaceSelection("\t");
      return drawn!.editable;
    },
    "Shift-Tab": (state, dispatch, drawn) => goToNextCell(-1)(state, dispatch) || drawn!.editable,
  });

const breakLine = (view: Input) => void view.replaceSelection(lineEndAt(view.text, view.selection.from));

export const standardKeys = (view: Input): Keys => ({
  Enter: () => breakLine(view),
  "Shift-Enter": () => breakLine(view),
  Backspace: () => view.erase(-1, "character"),
  "Shift-Backspace": () => view.erase(-1, "character"),
  Delete: () => view.erase(1, "character"),
  "Ctrl-Backspace": () => view.erase(-1, "word"),
  "Alt-Backspace": () => view.erase(-1, "word"),
  "Ctrl-Delete": () => view.erase(1, "word"),
  "Alt-Delete": () => view.erase(1, "word"),
  "Mod-a": () => view.select(0, view.text.length),
  "Mod-z": () => view.undo(),
  "Mod-y": () => view.redo(),
  "Shift-Mod-z": () => view.redo(),
  // There is nothing to save by hand, and the browser's dialog would suggest that there is.
  "Mod-s": () => {},
});

/** The text that the browser says an input is aimed at, such as a misspelt word. */
function target(view: Input, drawn: EditorView, event: InputEvent): Range[] {
  const [range] = event.getTargetRanges();
  if (!range || view.selection.from < view.selection.to) return view.selectedRanges;
  const places = Places.of(drawn.state.doc);
  const from = places.toFlat(drawn.posAtDOM(range.startContainer, range.startOffset));
  return [{ from, to: places.toFlat(drawn.posAtDOM(range.endContainer, range.endOffset)) }];
}

function beforeInput(view: Input, drawn: EditorView, event: InputEvent): void {
  const type = event.inputType;
  const data = event.data ?? event.dataTransfer?.getData("text/plain") ?? "";
  const composes = type.includes("Composition");
  if (!composes && view.amends(target(view, drawn, event)[0], data)) return;
  if (composes || !event.cancelable) return view.announce(target(view, drawn, event)[0], composes ? data : undefined);
  const finished = view.finishComposition(type === "insertText" ? data : undefined);
  if (finished === "taken") return event.preventDefault();
  view.readSelection();
  const ranges = finished ? view.selectedRanges : target(view, drawn, event);
  if (type === "insertText" && view.leaveToBrowser({ ...ranges[0], insert: data })) return;
  event.preventDefault();
  if (type === "historyUndo") view.undo();
  else if (type === "historyRedo") view.redo();
  else if (type === "insertParagraph" || type === "insertLineBreak") breakLine(view);
  else if (type === "deleteContentBackward" && ranges[0].from === ranges[0].to) view.erase(-1, "character");
  else if (type.startsWith("delete")) view.replace(ranges, "", "delete");
  else if (type === "insertReplacementText" && ranges.length === 1) view.correct(ranges[0], data);
  else if (type.startsWith("insert") && data !== "") view.replace(ranges, data, "type");
}

/** Puts the selection on a clipboard, and reports whether there was any. */
function put(view: Input, data: DataTransfer | null, cuts: boolean): boolean {
  view.readSelection();
  if (cuts && view.refuses()) return false;
  // What a cut leaves in the text must not be pasted as well.
  const ranges = cuts ? view.chosenRanges() : view.selectedWithEnd.map((range) => [range]);
  const text = ranges.map((parts) => parts.map((part) => view.asDrawn?.(part) ?? view.text.slice(part.from, part.to)).join("")).join("\n");
  if (text === "" || !data) return false;
  data.setData("text/plain", text);
  if (ranges.flat().every((part) => view.asDrawn?.(part) === undefined)) view.layout.copy?.(data, ranges);
  return true;
}

const cutSelection = (view: Input) => view.replaceSelection("", { cut: true });

function copy(view: Input, event: ClipboardEvent): void {
  event.preventDefault();
  if (put(view, event.clipboardData, event.type === "cut") && event.type === "cut") cutSelection(view);
}

function paste(view: Input, data: DataTransfer | null, intent: Intent = {}, isPlain = false): void {
  if (!data || view.refuses() || (!isPlain && view.layout.paste?.(data, intent))) return;
  const text = data.getData("text/plain").replace(/\r?\n/g, lineEndAt(view.text, view.selection.from));
  if (text !== "") view.replaceSelection(text, intent);
}

/** The selection that is being dragged is moved, as one step of undo. With Ctrl or Alt it is copied. */
function drop(view: Input, drawn: EditorView, event: DragEvent, isSelection: boolean): void {
  const at = drawn.posAtCoords({ left: event.clientX, top: event.clientY });
  if (!at || event.dataTransfer?.files.length) return;
  event.preventDefault();
  const refusal = overlayAt(event)?.overlay;
  if (refusal) return tell(refusal);
  let [position, data] = [Places.of(drawn.state.doc).toFlat(at.pos), event.dataTransfer];
  const [{ from }, { to }] = [view.selection, view.selectedWithEnd.at(-1)!];
  const moves = isSelection && !event.ctrlKey && !event.altKey;
  if (moves && from <= position && position <= to) return;
  const { length } = view.text;
  // The text may have changed since the drag began, so what is moved is read now.
  if (moves && !(put(view, (data = new DataTransfer()), true) && (cutSelection(view) || view.intercept))) return;
  if (position > to) position += view.text.length - length;
  view.select(position);
  paste(view, data, { continues: moves });
  view.focus();
}

/** Handlers that return true keep ProseMirror's own from running. */
export function inputHandlers(view: Input): EditorProps["handleDOMEvents"] {
  const instead =
    <E>(handle: (event: E, drawn: EditorView) => void) =>
    (drawn: EditorView, event: E) => {
      handle(event, drawn);
      return true;
    };
  let dragging = false;
  return {
    // Within words that cannot be edited, the browser reports no input.
    keypress: instead(() => view.refuses()),
    keyup: () => (view.pastesPlainly = false),
    beforeinput: instead((event, drawn) => beforeInput(view, drawn, event)),
    copy: instead((event) => copy(view, event)),
    cut: instead((event) => copy(view, event)),
    paste: instead((event) => {
      view.readSelection();
      event.preventDefault();
      paste(view, event.clipboardData, {}, view.pastesPlainly);
      view.pastesPlainly = false;
    }),
    drop: instead((event, drawn) => drop(view, drawn, event, dragging)),
    // The browser would move only the part of a selection that is drawn, and delete it by itself.
    dragstart: instead((event) => {
      event.dataTransfer?.clearData();
      dragging = put(view, event.dataTransfer, false);
      if (dragging) event.dataTransfer!.effectAllowed = "copy";
      else event.preventDefault();
    }),
    dragend: instead(() => (dragging = false)),
  };
}
