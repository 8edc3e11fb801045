import type { EditorState, Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { Aim } from "../sync/aim";
import { type Change, growth, snap } from "../sync/change";
import { FlatText } from "../sync/flat-text";
import { joinRanges, movePosition, moveSelected, type Range, type Side, touches } from "../sync/positions";
import { changeAt, deletedRange, type Unit, wholePoints } from "../sync/typing";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { Arrivals } from "./arrivals";
import { Canvas, flatRanges, type Selection, toFlatSelection } from "./canvas";
import { Composition } from "./composition";
import { type Decoration, Decorations, type Decorator } from "./decorations";
import { Drag } from "./drag";
import { History, type Move, type Travel } from "./history";
import type { Action } from "./history-pieces";
import { inputHandlers, keyHandler, type Keys, standardKeys, tabKeys } from "./input";
import { Keyboard, type Outcome, type Pressed } from "./keyboard";
import type { Intent, Layout } from "./layout";
import { type OtherStep, OtherSteps } from "./other-steps";
import { isBeforeOverlay, isDrawn, type Overlay, overlayAt, refusalAcross } from "./overlay";
import { keysPastWidgets } from "./past-widgets";
import { Places } from "./places";
import { contentEnd } from "./schema";
import { type Alignment, Scroller } from "./scroller";
import { aroundCursor, TextWindow, toLines } from "./window";

/** Is told of changes, each to the result of the one before, once the text has them and before they are drawn. */
export type Follower = (changes: readonly Change[], own: boolean) => void;

/** Keys of one kind in quick succession are undone together. */
type Kind = "type" | "delete";

/** Drawing a long paragraph is costly, and while people type another drawing is seldom further off than this. */
const decorationMs = 100;
const sameStepMs = 1000;
/** ProseMirror may read an input method's last change this long after it has finished. */
const afterCompositionMs = 30;
/** The code of any key that goes to an input method. */
const inputMethodKey = 229;

/**
 * Shows a flat text of any length, and lets the person edit it. The text, the selection and the undo history are
 * kept here, in UTF-16 positions. ProseMirror is given only the lines near the screen, near the selection's ends,
 * and the first and last, so that the browser's own selection can always reach as far as the person's.
 */
export class TextView {
  readonly dom = h("div", { class: "sheet", onscroll: () => this.followScreen() });
  readonly text: FlatText;
  /** Gets the person's sorted changes before they are made. If it returns true they are not made. */
  intercept?: (changes: Change[], intent: Intent) => boolean;
  /** How a range reads to the person, if `intercept` has drawn changes of theirs into it. */
  asDrawn?: (range: Range) => string | undefined;

  /** Ctrl-Shift-V is down. The event of its paste does not say so. */
  pastesPlainly = false;

  private canvas: Canvas;
  private scroller: Scroller;
  private history: History;
  private otherSteps = new OtherSteps();
  private decorations = new Decorations();
  private followers: Follower[] = [];
  private selectionListeners: (() => void)[] = [];
  private keyHandlers = [tabKeys(this), keyHandler(standardKeys(this)), keyHandler(keysPastWidgets(() => this.canvas.view))];
  private selected: Selection = { anchor: 0, head: 0 };
  private isTripleClicked = false;
  /** The last key was Escape, so Tab leaves the text, as it must for whoever has no mouse. */
  private mayLeave = false;
  private window = new TextWindow();
  private drawTimer?: ReturnType<typeof setTimeout>;
  private drag = new Drag();
  /** How many times in a row the mouse was last pressed. */
  private clicks = 0;
  /** The person has pressed words that are no part of the text. Nothing can be done until they go elsewhere. */
  private refusal?: Overlay;
  /** The same for such words that the mouse has been dragged over. It counts if the drag selects nothing else. */
  private draggedOver?: Overlay;
  private arrivals = new Arrivals();
  private keyboard: Keyboard;
  private lastKey?: { kind?: Kind; cursor: number; time: number };
  /** What the browser is about to insert by itself. */
  private expected?: Change;
  /** What the browser has said that it is about to replace, outside a composition. It cannot be stopped. */
  private announced?: Range;
  private composition?: Composition;

  /** `typed` gets the person's sorted changes, or none for a key whose character has gone. If it throws, so does whatever made them. */
  constructor(
    text: string,
    readonly editable: boolean,
    public layout: Layout,
    private aim: Aim,
    private typed: (changes: Change[]) => void,
  ) {
    this.text = new FlatText(text);
    this.keyboard = new Keyboard(this.text, this.arrivals, this.aim);
    this.history = new History(this.text);
    const attributes = { role: "textbox", "aria-multiline": "true", "aria-label": "Document", tabindex: "0", spellcheck: "true" };
    this.canvas = new Canvas(this.dom, this.decorations, {
      attributes: { ...attributes, "aria-readonly": String(!editable) },
      editable: () => editable,
      dispatchTransaction: (tr) => this.receive(tr),
      handleKeyDown: (view, event) => this.press(view, event),
      handleDOMEvents: {
        ...inputHandlers(this),
        keydown: (view, event) => this.keyDown(view, event),
        mousedown: (_, event) => {
          this.leaveComposition();
          this.mayLeave = false;
          this.drag.press(event.shiftKey ? this.selected.anchor : undefined);
          this.clicks = event.detail;
          this.pointInto(event.shiftKey ? this.refusal : overlayAt(event));
          this.draggedOver = undefined;
          this.isTripleClicked ||= this.clicks >= 3; // Two clicks may have selected all of it already.
        },
        mousemove: (_, event) => void (event.buttons === 1 && (this.draggedOver ??= overlayAt(event))),
        mouseup: (view, event) => {
          this.readSelection();
          this.standBefore(isBeforeOverlay(view, event));
          if (this.draggedOver && this.selected.anchor === this.selected.head) this.pointInto(this.draggedOver);
        },
        blur: () => this.leaveComposition(),
        compositionstart: () => this.startComposition(),
        compositionend: (_, event) => this.closeComposition(event.data),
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

  /** The same, but paragraphs that were triple-clicked have their line end, as in Word. Typing over them leaves that. */
  get selectedWithEnd(): Range[] {
    const { from, to } = this.selection;
    const [first, last] = [this.text.lineAt(from), this.text.lineAt(to)];
    const areWhole = from < to && from === first.from && to === contentEnd(last, this.text.length) && last.to < this.text.length;
    const isInTable = this.canvas.view.state.selection.$to.depth > 1;
    return this.isTripleClicked && areWhole && !isInTable ? [{ from, to: last.to + 1 }] : this.selectedRanges;
  }

  /** The text that is on the screen or near it. */
  get viewport(): Range {
    const { from, to } = toLines(this.text, this.widened(this.window));
    return { from, to: Math.min(to, this.text.length) };
  }

  /** Roughly the text that is on the screen. */
  get visible(): Range {
    return this.widened(this.scroller.visible());
  }

  /** Roughly the position that the person is reading, a little below the top of the screen. */
  get positionNearTop(): number {
    return this.scroller.positionNearTop();
  }

  /** While an input method composes, nothing is drawn again: the browser would start afresh and leave its words behind. */
  get composing(): boolean {
    return this.canvas.view.composing || !!this.composition?.isHeld;
  }

  /** Reports whether the person is aiming at words that are no part of the text, and if so tells them why nothing is done. */
  refuses(): boolean {
    if (this.refusal) tell(this.refusal.overlay!);
    return !!this.refusal;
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
    this.isTripleClicked = false;
    this.pointInto(undefined);
    if (anchor === head) this.arrivals.reselect();
    else this.arrivals.clear();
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
  type(wanted: Change[], kind?: Kind, intent: Intent = {}): boolean {
    const whole = wanted.map((change) => wholePoints(this.text, change));
    const allowed = intent.reshapes ? whole : (this.layout.restrict?.(whole) ?? whole);
    const changes = allowed.filter(({ from, to, insert }) => from < to || insert !== "");
    if (!this.editable || changes.length === 0 || this.intercept?.(changes, intent)) return false;
    this.applyOwn(this.record(changes, kind, intent), intent);
    this.scrollTo(this.selected.head, "nearest");
    return true;
  }

  /** Deletes what the person chose of sorted ranges, and puts `insert` in the place of the first, or one of several in each. */
  replace(ranges: Range[], insert: string | string[], kind?: Kind, intent?: Intent): boolean {
    if (this.refuses() || this.reachesAcross(ranges[0])) return false;
    return this.make(this.keyboard.replace(ranges, [insert].flat(), this.pressed), kind, intent);
  }

  /** Replaces a word, as a check of spelling does. A cursor beyond it stays where the person is typing. */
  correct(range: Range, insert: string): void {
    const [{ from, to }, { length }] = [this.selection, this.text];
    this.replace([range], insert, "type");
    if (from === to && range.to < from) this.select(from + this.text.length - length);
  }

  /** Backspace (-1) or Delete (1). */
  erase(side: Side, unit: Unit): void {
    const { from, to } = this.selection;
    if (from < to) return void this.replace(this.selectedWithEnd, "", "delete");
    if (this.refuses() || this.reachesAcross(deletedRange(this.text, from, side, unit))) return;
    this.make(this.keyboard.erase(side, unit, this.pressed), "delete");
  }

  /** What deleting the selection would take: for each of `selectedWithEnd`, the parts that the person chose. */
  chosenRanges(): Range[][] {
    return this.keyboard.chosen(this.selectedWithEnd, this.pressed);
  }

  /** Whether others have written in a range too lately for the person to have read it. */
  hasUnseen(range: Range): boolean {
    return this.keyboard.hasUnseen(range);
  }

  replaceSelection(insert: string, intent?: Intent): boolean {
    const takesEnd = insert === "" || insert.endsWith("\n");
    return this.replace(takesEnd ? this.selectedWithEnd : this.selectedRanges, insert, undefined, intent);
  }

  /** Starts a step of undo that changes no characters. */
  beginStep(): void {
    this.lastKey = undefined;
    this.history.begin();
  }

  addToStep<Note>(action: Action<Note>): void {
    this.history.addAction(action);
  }

  /** Notes a step of the person's that undo does not take back here. It returns the way to forget the step, should that fail. */
  noteOtherStep(step: OtherStep): () => void {
    this.lastKey = undefined;
    this.aim.leave();
    return this.otherSteps.add(step, this.history.time);
  }

  undo(): void {
    if (!this.intercept) this.travel(this.otherSteps.beforeUndoInText(this.history.timeOfLatest) ?? this.history.undo());
  }

  /** Reports whether the person's last step is a suggestion, if they have taken any. If not, it tells them so. */
  mayUndoSuggestion(): boolean {
    const obstacle = this.otherSteps.beforeUndoOfSuggestion(this.history.timeOfLatest);
    if (obstacle) tell(obstacle);
    return !obstacle;
  }

  redo(): void {
    if (!this.intercept) this.travel(this.history.redo());
  }

  /** Takes in others' changes, each to the result of the one before. */
  show(changes: readonly Change[]): void {
    this.readSelection();
    this.keepingPlace(() => {
      const counted = this.arrivals.hear(changes, this.selectedSpan(), this.window);
      if (!counted) this.selected = { anchor: this.selected.head, head: this.selected.head };
      this.apply(changes, false);
      this.draw();
    }, changes);
    this.followScreen();
  }

  /** Shows a text that has no known relation to the old one. The screen stays about where it was, and undo starts afresh. */
  startOver(text: string): void {
    const cursor = snap(text, Math.min(this.selected.head, text.length));
    // The cursor is no longer by the words that the person put it by, so their next key must not land there.
    this.composition = undefined;
    this.canvas.view.dom.blur();
    this.apply([{ from: 0, to: this.text.length, insert: text }], false);
    this.history = new History(this.text);
    this.otherSteps.startOver();
    this.arrivals.clear();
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
    this.expected = atCursor && this.isDirect && this.insertionPoint === from && /^\P{Cc}+$/u.test(change.insert) ? change : undefined;
    return !!this.expected;
  }

  /** Reports whether an input corrects words that a composition has left only in the page. The browser then makes it there. */
  amends(target: Range, words: string): boolean {
    return !!this.composition && !this.hasUnseen(target) && this.composition.amend(words, target);
  }

  /** Is told of input that the browser will make whatever we say. It then comes back as a transaction. */
  announce(target: Range, composed?: string): void {
    const seen = this.hasUnseen(target) ? undefined : target;
    if (composed !== undefined && this.composition) return this.composition.announce(composed, seen);
    this.announced = this.finishComposition() ? undefined : seen;
  }

  /**
   * Takes in what an input method has just finished, which the next key's position must count. Reports whether there was any.
   * `words` are being inserted. If a composition was broken off, they are its finished words, and are taken.
   */
  finishComposition(words?: string): "taken" | "drawn" | undefined {
    const { composition } = this;
    if (!composition || this.canvas.view.composing) return undefined;
    const takes = words !== undefined && this.isBrokenOff;
    if (takes) {
      composition.resume();
      composition.announce(words);
    }
    if (!composition.isHeld) return (this.composition = undefined);
    this.endComposition();
    return takes ? "taken" : "drawn";
  }

  private get isBrokenOff(): boolean {
    const { composition, selection } = this;
    return !!composition?.isOpen && (composition.isHeld || (selection.from === selection.to && touches(selection, composition.span)));
  }

  private pointInto(refusal: Overlay | undefined): void {
    this.refusal = refusal;
    this.dom.classList.toggle("without-cursor", !!refusal);
  }

  private standBefore(isBefore: boolean): void {
    const [was, now] = [this.decorations.cursorBefore, isBefore ? this.selected.head : undefined];
    this.decorations.cursorBefore = now;
    if (was !== now) this.draw();
  }

  /** Whether the next key changes the text, and does not suggest a change. */
  private get isDirect(): boolean {
    return this.editable && !this.intercept && !this.refusal;
  }

  /** Where words go that are typed at the cursor. */
  private get insertionPoint(): number {
    return (this.isDirect ? this.aim.insertionPoint(this.selection) : undefined) ?? this.selected.head;
  }

  private get pressed(): Pressed {
    const { selection, isDirect, scroller } = this;
    return {
      selection,
      isDirect,
      // Measuring is costly, and only a key that deletes asks.
      get isInSight() {
        return scroller.topOnScreen(selection.head) !== undefined;
      },
    };
  }

  private make({ changes, hasSpared, cursor }: Outcome, kind?: Kind, intent?: Intent): boolean {
    if (cursor !== undefined) {
      this.selected = { anchor: cursor, head: cursor };
      this.typed([]);
    }
    if (hasSpared) {
      tell("Someone else has just changed the text there. Their words were kept.");
      this.scrollTo(this.selected.head, "nearest");
    }
    if (hasSpared && changes.every(({ from, to, insert }) => from === to && insert === "")) {
      // To the person it was a step, so undo must not take the one before in its place.
      this.lastKey = undefined;
      this.otherSteps.addOnce({ what: "delete where someone else had just written" }, this.history.time);
    }
    return this.type(changes, kind, intent);
  }

  private reachesAcross(range: Range): boolean {
    const { from, to, cells } = this.selection;
    const refusal =
      from === to &&
      !cells &&
      range.from < range.to &&
      refusalAcross(this.canvas.view, range, from, from === this.decorations.cursorBefore);
    if (refusal) tell(refusal);
    return !!refusal;
  }

  /** All that the selection could take in. Selected cells also take what is put at their ends. */
  private selectedSpan(): Range {
    const ranges = this.selectedRanges;
    const margin = this.selected.cells ? 1 : 0;
    return { from: ranges[0].from - margin, to: ranges.at(-1)!.to + margin };
  }

  private keyDown(view: EditorView, event: KeyboardEvent): void {
    if (event.keyCode !== inputMethodKey) this.finishComposition();
    this.readSelection();
    if (this.refusal && /^(Arrow|Home|End|Page|Tab|Escape)/.test(event.key)) {
      this.pointInto(undefined);
      view.focus(); // The browser's own selection may be within those words, where no key moves it.
    }
    this.pastesPlainly = event.key.toLowerCase() === "v" && event.shiftKey && (event.ctrlKey || event.metaKey);
    // ProseMirror passes no keys on in a text that cannot be edited.
    if (!this.editable && this.press(view, event)) event.preventDefault();
  }

  private press(view: EditorView, event: KeyboardEvent): boolean {
    // ProseMirror takes any deletion in the page for this key, even that of a whole composition that is given up.
    if (this.composition && event.key === "Backspace" && !event.isTrusted) return false;
    const leaves = this.mayLeave && event.key === "Tab";
    if (event.key !== "Shift") this.mayLeave = event.key === "Escape";
    return !leaves && this.keyHandlers.some((handle) => handle(view, event));
  }

  /** Takes what ProseMirror has seen the browser do: move the selection, insert at the cursor, or compose. */
  private receive(tr: Transaction): void {
    const { view } = this.canvas;
    // With stored marks ProseMirror would take a composition to have ended, while the browser goes on with it.
    const state = view.state.apply(tr.setStoredMarks(null));
    if (!tr.docChanged) return this.takeSelection(state, tr);
    const { composition, expected, announced } = this;
    this.expected = this.announced = undefined;
    const read = expected ?? changeInParagraph(tr, composition?.span ?? announced ?? this.selection);
    const change = read && wholePoints(this.text, read);
    if (composition && !(change && this.isDirect && composition.admit(change))) {
      if (this.isDirect) composition.hold();
      else composition.isHeld = true;
      view.updateState(state);
      if (!composition.isOpen) this.closeComposition();
      return;
    }
    if (!change) return;
    if (!composition && (change.from < change.to || !this.isDirect)) return this.takeReplacement(change, state, announced);
    this.composition = undefined; // It has counted this change.
    try {
      this.applyOwn(this.record([change], "type"));
    } finally {
      this.composition = composition;
    }
    this.selected = composition?.cursorFor(toFlatSelection(state)) ?? this.selected;
    if (view.composing) view.updateState(state);
    else this.draw(state);
    this.scroller.reveal(this.selected.head, "nearest");
  }

  /** The browser or an extension has changed the page by itself. That may delete only what was selected, or announced. */
  private takeReplacement({ from, to, insert }: Change, state: EditorState, announced?: Range): void {
    const isChosen = from === to || [announced ?? [], this.selectedRanges].flat().some((range) => range.from <= from && to <= range.to);
    this.draw(state);
    if (isChosen) this.correct({ from, to }, insert);
    else tell("The browser tried to change words that were not selected. They were kept.");
  }

  private takeSelection(state: EditorState, tr: Transaction): void {
    this.canvas.view.updateState(state);
    const [was, { composition }] = [this.selected, this];
    // Until the person presses a key or the mouse, what a composition leaves selected is not their choice.
    const reported = composition?.isOpen ? composition.cursorFor(toFlatSelection(state)) : toFlatSelection(state);
    if (!reported || composition?.isHeld) return;
    this.selected = tr.getMeta("pointer") && !reported.cells ? this.drag.select(reported) : reported;
    const { anchor, head } = this.selected;
    const hasMoved = was.anchor !== anchor || was.head !== head;
    if (hasMoved) this.arrivals.reselect(anchor === head ? undefined : this.selectedSpan());
    if (hasMoved) this.isTripleClicked = !!tr.getMeta("pointer") && this.clicks >= 3;
    if (hasMoved) this.standBefore(false);
    const corrected = anchor !== reported.anchor || head !== reported.head;
    const isThere = ({ from, to }: Range) => this.canvas.ranges.some((drawn) => drawn.from <= from && to <= drawn.to);
    if (corrected || !this.ranges().every(isThere)) this.keepingPlace(() => this.draw());
    if (tr.scrolledIntoView && !this.composing) this.scroller.reveal(this.selected.head, "nearest");
    this.announceSelection();
  }

  /** The browser would itself delete whatever is still selected, so nothing may be. */
  private startComposition(): void {
    this.expected = undefined;
    this.readSelection();
    if (this.isBrokenOff || this.composition?.isHeld) return this.composition!.resume();
    this.composition = undefined;
    const isCursor = () => this.selection.from === this.selection.to && !this.selected.cells;
    const wasCursor = isCursor();
    if (!wasCursor) this.replace(this.selectedRanges, "", "type");
    const { refusal } = this;
    if (!isCursor()) this.select(this.selection.from);
    this.pointInto(refusal);
    const at = this.insertionPoint;
    if (at !== this.selected.head) this.select(at);
    this.composition = new Composition(this.selected.head, wasCursor);
    // If ProseMirror is composing already, none of that has been drawn.
    if (this.composing) this.composition.hold();
  }

  private closeComposition(words?: string): void {
    this.composition?.close(words);
    setTimeout(() => this.endComposition(), afterCompositionMs);
  }

  /** The person goes elsewhere. The words are put in first, or that would take the cursor back, or be refused there. */
  private leaveComposition(): void {
    if (!this.composition) return;
    // The browser says nothing of one that it has lost, and ProseMirror would wait for ever.
    if (this.canvas.view.composing) this.canvas.view.dom.dispatchEvent(new Event("compositionend"));
    this.endComposition();
  }

  /** Draws what had to wait, and puts in any words that were held back. */
  private endComposition(): void {
    if (this.canvas.view.composing) return;
    const held = this.composition?.isHeld ? this.composition.finish() : [];
    this.composition = undefined;
    this.draw();
    const changes = held.map(({ from, to, insert }) => {
      const least = changeAt(this.text.slice(from, to), insert, { from: 0, to: to - from });
      return { ...least, from: from + least.from, to: from + least.to };
    });
    if (changes.length === 0 || this.refuses()) return;
    const isMade = this.type(changes, "type");
    // The next key follows the words, and not just the letters of them that changed.
    if (changes[0].to < held[0].to) this.select(held[0].to + (isMade ? growth(changes[0]) : 0));
  }

  private record(changes: Change[], kind?: Kind, { continues, cut }: Intent = {}): Move {
    const [{ from, to, insert }] = changes;
    const last = this.lastKey;
    const time = Date.now();
    const follows = !!kind && last?.kind === kind && from <= last.cursor && last.cursor <= to && time - last.time < sameStepMs;
    // A run of keys joins paragraphs at most once, so that undo can tell which LF to give a mark back to.
    const joins = changes.some((change) => this.text.slice(change.from, change.to).includes("\n"));
    this.lastKey = { kind, cursor: from + insert.length, time };
    return this.history.record(changes, continues || (follows && !joins), cut);
  }

  private travel(travel: Travel | string | undefined): void {
    this.lastKey = undefined;
    if (typeof travel === "string") return tell(travel);
    if (travel?.changes.length) this.applyOwn(travel);
    travel?.finish();
    this.scrollTo(this.selected.head, "nearest");
  }

  private applyOwn(move: Move, intent: Intent = {}): void {
    const changes = move.changes.map(({ from, to, insert }) => ({ from, to, insert }));
    const finish = this.layout.prepare?.(move, intent);
    this.arrivals.follow(changes.toReversed());
    this.apply(changes.toReversed(), true);
    const cursor = changes[0].to + growth(changes[0]);
    this.selected = { anchor: cursor, head: cursor };
    this.pointInto(undefined);
    this.typed(changes);
    finish?.();
    this.announceSelection();
  }

  private apply(changes: readonly Change[], own: boolean): void {
    for (const change of changes) {
      if (!own) this.history.follow(change);
      this.text.replace(change);
      this.composition?.follow(change);
    }
    // These changes cannot be drawn yet, so a position in the page is no longer one in the text.
    if (this.canvas.view.composing) this.composition?.hold();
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
    return joinRanges(wanted.map((range) => toLines(text, this.widened(range))));
  }

  private widened(range: Range): Range {
    return this.layout.widen?.(range) ?? range;
  }

  private draw(base?: EditorState): void {
    clearTimeout(this.drawTimer);
    this.drawTimer = undefined;
    if (this.composing) return;
    const blocks = ({ from, to }: Range) => this.layout.blocks(this.text.lines(from, to), this.text);
    if (this.selected.head !== this.decorations.cursorBefore) this.decorations.cursorBefore = undefined;
    this.canvas.draw(this.ranges(), blocks, this.selected, base);
    // A key acts on the selection that the person sees, which cannot be everywhere: inside a CR LF, for one.
    this.selected = toFlatSelection(this.canvas.view.state);
    if (!this.refusal || isDrawn(this.canvas.view, this.refusal)) return;
    // Those words have been decided. The cursor is not where the person pressed, so their next key must not land there.
    this.pointInto(undefined);
    this.canvas.view.dom.blur();
  }
}

function moveSelection(selection: Selection, changes: readonly Change[]): Selection {
  const { anchor, head, cells } = selection;
  if (anchor === head || cells) return { anchor: movePosition(anchor, changes, -1), head: movePosition(head, changes, -1), cells };
  const { from, to } = moveSelected({ from: Math.min(anchor, head), to: Math.max(anchor, head) }, changes);
  return anchor < head ? { anchor: from, head: to } : { anchor: to, head: from };
}

/**
 * What a transaction did to the flat text, if it only changed one paragraph. Its steps do not say: when ProseMirror
 * reads formatted text back from the page, it may replace a whole run for one letter.
 */
function changeInParagraph({ before, doc }: Transaction, written: Range): Change | undefined {
  const start = before.content.findDiffStart(doc.content);
  if (start === null) return undefined;
  const [$was, $now] = [before.resolve(start), doc.resolve(start)];
  const grown = doc.content.size - before.content.size;
  if (!$was.parent.isTextblock || $now.parent.content.size - $was.parent.content.size !== grown) return undefined;
  const offset = Places.of(before).toFlat($was.start());
  const [was, now] = [$was, $now].map(({ parent }) => parent.textBetween(0, parent.content.size, "", "\v"));
  const { from, to, insert } = changeAt(was, now, { from: written.from - offset, to: written.to - offset });
  return was === now ? undefined : { from: offset + from, to: offset + to, insert };
}
