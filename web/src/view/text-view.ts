import type { Node } from "prosemirror-model";
import type { EditorState, Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { h } from "../pages/dom";
import { type Change, growth, snap } from "../sync/change";
import { Canvas, flatRanges, type Selection, toFlatSelection } from "./canvas";
import { type Decoration, Decorations, type Decorator } from "./decorations";
import { Drag } from "./drag";
import { FlatText, type Line } from "./flat-text";
import { type Action, History, type Restorer, type Travel } from "./history";
import { inputHandlers, keyHandler, type Keys, standardKeys, tableKeys } from "./input";
import { Places } from "./places";
import { joinRanges, movePosition, moveRange, type Range } from "./positions";
import { type Alignment, Scroller } from "./scroller";
import { wholePoints } from "./typing";
import { aroundCursor, TextWindow, toLines } from "./window";

/** How the flat text looks, and what its structure allows. */
export interface Layout {
  /** The paragraphs and tables for some consecutive lines. */
  blocks(lines: Line[], text: FlatText): Node[];
  /** Widens a range to what has to be drawn together, such as a table's rows. */
  widen?(range: Range): Range;
  /** Leaves out of the person's changes what must not be deleted, such as the end of a cell. */
  restrict?(changes: Change[]): Change[];
  /** Notes how a range that is about to be deleted looks, for undo. */
  remember?(range: Range): Restorer | undefined;
  /** Adds to the plain text that is being copied. */
  copy?(data: DataTransfer): void;
  /** Reports whether it has dealt with what is pasted. */
  paste?(data: DataTransfer): boolean;
}

/** Is told of changes, each to the result of the one before, once the text has them and before they are drawn. */
export type Follower = (changes: readonly Change[], own: boolean) => void;

/** Keys of one kind in quick succession are undone together. */
type Kind = "type" | "delete";

/** Drawing a long paragraph is costly, and while people type another drawing is seldom further off than this. */
const decorationMs = 100;
const sameStepMs = 1000;
/** ProseMirror may read an input method's last change this long after it has finished. */
const afterCompositionMs = 30;

/**
 * Shows a flat text of any length, and lets the person edit it. The text, the selection and the undo history are
 * kept here, in UTF-16 positions. ProseMirror is given only the lines near the screen, near the selection's ends,
 * and the first and last, so that the browser's own selection can always reach as far as the person's.
 */
export class TextView {
  readonly dom = h("div", { class: "sheet", onscroll: () => this.followScreen() });
  readonly text: FlatText;
  /** Gets the person's sorted changes before they are made. If it returns true they are not made. */
  intercept?: (changes: Change[]) => boolean;

  private canvas: Canvas;
  private scroller: Scroller;
  private history: History;
  private decorations = new Decorations();
  private followers: Follower[] = [];
  private selectionListeners: (() => void)[] = [];
  private keyHandlers = [tableKeys, keyHandler(standardKeys(this))];
  private selected: Selection = { anchor: 0, head: 0 };
  private window = new TextWindow();
  private drawTimer?: ReturnType<typeof setTimeout>;
  private drag = new Drag();
  private lastKey?: { kind?: Kind; cursor: number; time: number };
  /** What the browser is about to insert by itself. */
  private expected?: Change;
  /** The state before an input method began, while what it composes is held back for `intercept`. */
  private beforeComposition?: EditorState;

  /** `typed` gets the person's sorted changes. If it throws, so does whatever made them. */
  constructor(
    text: string,
    readonly editable: boolean,
    public layout: Layout,
    private typed: (changes: Change[]) => void,
  ) {
    this.text = new FlatText(text);
    this.history = this.newHistory();
    const attributes = { role: "textbox", "aria-multiline": "true", "aria-label": "Document", tabindex: "0", spellcheck: "true" };
    this.canvas = new Canvas(this.dom, this.decorations, {
      attributes: { ...attributes, "aria-readonly": String(!editable) },
      editable: () => editable,
      dispatchTransaction: (tr) => this.receive(tr),
      handleKeyDown: (view, event) => this.press(view, event),
      handleDOMEvents: {
        ...inputHandlers(this),
        keydown: (view, event) => this.keyDown(view, event),
        mousedown: (_, event) => this.drag.press(event.shiftKey ? this.selected.anchor : undefined),
        compositionend: () => void setTimeout(() => this.endComposition(), afterCompositionMs),
      },
    });
    this.scroller = new Scroller(this.dom, this.canvas.view);
    this.draw();
    new ResizeObserver(() => requestAnimationFrame(() => this.followScreen())).observe(this.dom);
  }

  get selection(): Selection & Range {
    const { anchor, head } = this.selected;
    return { ...this.selected, from: Math.min(anchor, head), to: Math.max(anchor, head) };
  }

  /** The selected text: one range, or one for each selected cell. */
  get selectedRanges(): Range[] {
    const { from, to, cells } = this.selection;
    return cells ? flatRanges(this.canvas.view.state) : [{ from, to }];
  }

  /** The text that is on the screen or near it. */
  get viewport(): Range {
    const { from, to } = toLines(this.text, this.window);
    return { from, to: Math.min(to, this.text.length) };
  }

  /** Roughly the text that is on the screen. */
  get visible(): Range {
    return this.scroller.visible();
  }

  /** Roughly the position that the person is reading, a little below the top of the screen. */
  get positionNearTop(): number {
    return this.scroller.positionNearTop();
  }

  /** While an input method composes, nothing is drawn again: the browser would start afresh and leave its words behind. */
  get composing(): boolean {
    return this.canvas.view.composing || !!this.beforeComposition;
  }

  follow(follower: Follower): void {
    this.followers.push(follower);
  }

  /** The listener is called when the person has moved the selection or typed. */
  onSelect(listener: () => void): void {
    this.selectionListeners.push(listener);
  }

  /** Keys that are added later come first. */
  addKeys(keys: Keys): void {
    this.keyHandlers.unshift(keyHandler(keys));
  }

  /** Replaces the decorations that have this name. They are drawn with the next change, or soon, or by `redraw`. */
  decorate(name: string, decorations: Decoration[] | Decorator): void {
    if (this.decorations.set(name, decorations)) this.drawTimer ??= setTimeout(() => this.redraw(), decorationMs);
  }

  focus(): void {
    this.canvas.view.focus();
  }

  select(anchor: number, head = anchor, scroll?: Alignment): void {
    this.selected = { anchor, head };
    if (scroll) this.scrollTo(this.selected.head, scroll);
    else this.keepingPlace(() => this.draw());
    this.announceSelection();
  }

  scrollTo(position: number, alignment: Alignment = "center"): void {
    const far = this.window.include(position);
    this.draw();
    this.scroller.reveal(position, far && alignment === "nearest" ? "center" : alignment);
  }

  /** Where a position is in the browser's window, if it is drawn. */
  coordsAt(position: number): { top: number; bottom: number; left: number } | undefined {
    return this.scroller.coordsAt(position);
  }

  /** Makes sorted changes as the person, and puts the cursor after the first. Reports whether they were made. */
  type(wanted: Change[], kind?: Kind): boolean {
    const whole = wanted.map((change) => wholePoints(this.text, change));
    const changes = (this.layout.restrict?.(whole) ?? whole).filter(({ from, to, insert }) => from < to || insert !== "");
    if (!this.editable || changes.length === 0 || this.intercept?.(changes)) return false;
    this.record(changes, kind);
    this.applyOwn(changes);
    this.scrollTo(this.selected.head, "nearest");
    return true;
  }

  /** Deletes sorted ranges, and puts `insert` in the place of the first. */
  replace(ranges: Range[], insert: string, kind?: Kind): boolean {
    const changes = ranges.map(({ from, to }, i) => ({ from, to, insert: i === 0 ? insert : "" }));
    return this.type(changes, kind);
  }

  replaceSelection(insert: string): void {
    this.replace(this.selectedRanges, insert);
  }

  /** Makes something that changed no characters a step of undo. */
  addStep(action: Action): void {
    this.lastKey = undefined;
    this.history.recordAction(action);
  }

  undo(): void {
    if (!this.intercept) this.travel(this.history.undo());
  }

  redo(): void {
    if (!this.intercept) this.travel(this.history.redo());
  }

  /** Takes in others' changes, each to the result of the one before. */
  show(changes: readonly Change[]): void {
    this.readSelection();
    this.keepingPlace(() => {
      this.history.follow(changes);
      this.apply(changes, false);
      this.draw();
    }, changes);
    this.followScreen();
  }

  /** Shows a text that has no known relation to the old one. The screen stays about where it was, and undo starts afresh. */
  startOver(text: string): void {
    const cursor = snap(text, Math.min(this.selected.head, text.length));
    // The cursor is no longer by the words that the person put it by, so their next key must not land there.
    this.canvas.view.dom.blur();
    this.apply([{ from: 0, to: this.text.length, insert: text }], false);
    this.history = this.newHistory();
    this.select(cursor, cursor, "center");
  }

  /** Draws again, after the layout has changed. */
  redraw(): void {
    this.readSelection();
    this.keepingPlace(() => this.draw());
  }

  /** The browser reports a moved selection only some time later. This has ProseMirror look now. */
  readSelection(): void {
    document.dispatchEvent(new Event("selectionchange"));
  }

  /** Reports whether the browser may make an insertion by itself. It then comes back as a transaction. */
  leaveToBrowser(change: Change): boolean {
    const { from, to } = this.selection;
    const atCursor = from === to && change.from === from && change.to === to && !this.selected.cells;
    this.expected = atCursor && !this.intercept && /^\P{Cc}+$/u.test(change.insert) ? change : undefined;
    return !!this.expected;
  }

  private keyDown(view: EditorView, event: KeyboardEvent): void {
    this.readSelection();
    // ProseMirror passes no keys on in a text that cannot be edited.
    if (!this.editable && this.press(view, event)) event.preventDefault();
  }

  private press(view: EditorView, event: KeyboardEvent): boolean {
    return this.keyHandlers.some((handle) => handle(view, event));
  }

  /** Takes what ProseMirror has seen the browser do: move the selection, insert at the cursor, or compose. */
  private receive(tr: Transaction): void {
    const { view } = this.canvas;
    const state = view.state.apply(tr);
    if (!tr.docChanged) return this.takeSelection(state, tr);
    const change = this.expected ?? changeInParagraph(tr);
    this.expected = undefined;
    if (!change) return;
    if (this.intercept) {
      this.beforeComposition ??= view.state;
      view.updateState(state);
      if (!view.composing) this.endComposition();
      return;
    }
    const changes = [wholePoints(this.text, change)];
    this.record(changes, "type");
    this.applyOwn(changes);
    if (tr.getMeta("composition")) this.selected = toFlatSelection(state);
    if (view.composing) view.updateState(state);
    else this.draw(state);
    this.scroller.reveal(this.selected.head, "nearest");
  }

  private takeSelection(state: EditorState, tr: Transaction): void {
    this.canvas.view.updateState(state);
    if (this.beforeComposition) return;
    const reported = toFlatSelection(state);
    this.selected = tr.getMeta("pointer") && !reported.cells ? this.drag.select(reported) : reported;
    const corrected = this.selected.anchor !== reported.anchor || this.selected.head !== reported.head;
    const isDrawn = ({ from, to }: Range) => this.canvas.ranges.some((drawn) => drawn.from <= from && to <= drawn.to);
    if (corrected || !this.ranges().every(isDrawn)) this.keepingPlace(() => this.draw());
    if (tr.scrolledIntoView && !this.composing) this.scroller.reveal(this.selected.head, "nearest");
    this.announceSelection();
  }

  /** Hands what was held back to `intercept`, as an insertion at the cursor, and draws what had to wait. */
  private endComposition(): void {
    const { view } = this.canvas;
    if (view.composing) return;
    const before = this.beforeComposition;
    this.beforeComposition = undefined;
    const grown = before ? view.state.doc.content.size - before.doc.content.size : 0;
    const composed = grown > 0 ? view.state.doc.textBetween(before!.selection.head, before!.selection.head + grown) : "";
    this.draw();
    if (composed !== "") this.replace([{ from: this.selected.head, to: this.selected.head }], composed, "type");
  }

  private record(changes: Change[], kind?: Kind): void {
    const [{ from, to, insert }] = changes;
    const last = this.lastKey;
    const time = Date.now();
    const continues = !!kind && last?.kind === kind && from <= last.cursor && last.cursor <= to && time - last.time < sameStepMs;
    this.history.record(changes, continues);
    this.lastKey = { kind, cursor: from + insert.length, time };
  }

  private newHistory(): History {
    return new History(this.text, (range) => this.layout.remember?.(range));
  }

  private travel({ changes, finish }: Travel): void {
    this.lastKey = undefined;
    if (changes.length > 0) this.applyOwn(changes);
    finish();
    this.scrollTo(this.selected.head, "nearest");
  }

  private applyOwn(changes: Change[]): void {
    this.apply(changes.toReversed(), true);
    const cursor = changes[0].to + growth(changes[0]);
    this.selected = { anchor: cursor, head: cursor };
    this.typed(changes);
    this.announceSelection();
  }

  private apply(changes: readonly Change[], own: boolean): void {
    for (const change of changes) this.text.replace(change);
    this.selected = moveSelection(this.selected, changes);
    this.window.follow(changes);
    this.drag.follow(changes);
    this.decorations.follow(changes);
    for (const follower of this.followers) follower(changes, own);
  }

  private announceSelection(): void {
    for (const listener of this.selectionListeners) listener();
  }

  /** Draws the text around the screen, if too little of it is. */
  private followScreen(): void {
    if (this.composing || !this.dom.isConnected) return;
    const { window } = this;
    const wanted = window.fit(this.scroller.visible(), this.text.length);
    if (!wanted) return;
    this.readSelection();
    this.keepingPlace(() => {
      // One end at a time, or ProseMirror would lose track of the paragraphs between and draw them afresh.
      const slides = window.from < wanted.to && wanted.from < window.to;
      const bothEnds = window.from !== wanted.from && window.to !== wanted.to;
      window.from = wanted.from;
      if (slides && bothEnds) this.draw();
      window.to = wanted.to;
      this.draw();
    });
    requestAnimationFrame(() => this.followScreen());
  }

  /** Keeps what is on the screen where it is, while `work` makes `changes` and draws. */
  private keepingPlace(work: () => void, changes: readonly Change[] = []): void {
    const anchor = this.dom.isConnected && !this.composing && this.scroller.anchor(this.selected.head);
    work();
    if (anchor) this.scroller.restore({ ...anchor, position: movePosition(anchor.position, changes, -1) });
  }

  private ranges(): Range[] {
    const { text } = this;
    const { anchor, head, from, to, cells } = this.selection;
    const ends = [0, text.length].map((position) => ({ from: position, to: position }));
    const wanted = [this.window, aroundCursor(text, anchor), aroundCursor(text, head), ...ends, ...(cells ? [{ from, to }] : [])];
    const widened = wanted.map((range) => this.layout.widen?.(range) ?? range);
    return joinRanges(widened.map((range) => toLines(text, range)));
  }

  private draw(base?: EditorState): void {
    clearTimeout(this.drawTimer);
    this.drawTimer = undefined;
    if (this.composing) return;
    const blocks = ({ from, to }: Range) => this.layout.blocks(this.text.lines(from, to), this.text);
    this.canvas.draw(this.ranges(), blocks, this.selected, base);
    // A key acts on the selection that the person sees, which cannot be everywhere: inside a CR LF, for one.
    this.selected = toFlatSelection(this.canvas.view.state);
  }
}

/** A selection never grows to take in what replaces its words: the next key would delete that unseen. */
function moveSelection(selection: Selection, changes: readonly Change[]): Selection {
  const { anchor, head, cells } = selection;
  if (anchor === head || cells) return { anchor: movePosition(anchor, changes, -1), head: movePosition(head, changes, -1), cells };
  const { from, to } = moveRange({ from: Math.min(anchor, head), to: Math.max(anchor, head) }, changes);
  return anchor < head ? { anchor: from, head: to } : { anchor: to, head: from };
}

/** What a transaction did to the flat text, if it only replaced some text within one paragraph. */
function changeInParagraph(tr: Transaction): Change | undefined {
  const ranges: number[][] = [];
  for (const map of tr.mapping.maps) map.forEach((...range) => ranges.push(range));
  if (ranges.length !== 1) return undefined;
  const [from, to, newFrom, newTo] = ranges[0];
  const within = (doc: Node, start: number, end: number) =>
    doc.resolve(start).parent.isTextblock && doc.resolve(start).sameParent(doc.resolve(end));
  if (!within(tr.before, from, to) || !within(tr.doc, newFrom, newTo)) return undefined;
  const places = Places.of(tr.before);
  return { from: places.toFlat(from), to: places.toFlat(to), insert: tr.doc.textBetween(newFrom, newTo) };
}
