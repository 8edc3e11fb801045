import type { Byline, Review } from "../client";
import { idInPath } from "../client/path";
import type { EditorContext } from "../editor/context";
import type { Change } from "../sync/change";
import { type Range, touches } from "../sync/positions";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { menu } from "../ui/menu";
import { mayChangeText, mayEdit, type Visit } from "../ui/visit";
import { sentence } from "../ui/words";
import type { Decoration } from "../view/decorations";
import { Board, start } from "./board";
import { showByAuthor } from "./by-author";
import { Cards } from "./cards";
import { CommentList } from "./comment-list";
import { Commenting, newCommentKey } from "./commenting";
import { ConflictDialog } from "./conflicts";
import { askForCounter } from "./counter";
import { decisionName } from "./decision-names";
import { HistoryPanel } from "./history";
import { decorate, redline } from "./in-text";
import { LastVisit } from "./last-visit";
import { Margin, type Note } from "./margin";
import { byPlace, type ConflictMark, hueOf, type Mark, type SuggestionMark, wordsOf } from "./marks";
import { contentOf } from "./nearby";
import { type Decision, Outbox } from "./outbox";
import { type Listed, Suggesting } from "./suggesting";
import { Threads } from "./threads";
import { UnsentPanel } from "./unsent";
import { Untracked } from "./untracked";

/** All that the editor's page has for suggestions, conflicts, comments and history. */
export class ReviewTools {
  readonly bar = h("div", { class: "review-bar", role: "toolbar", "aria-label": "Review" });
  readonly margin: Margin;
  readonly outbox: Outbox;

  private mayDecide: boolean;
  private board: Board;
  private untracked: Untracked;
  private cards: Cards;
  private threads: Threads;
  private suggesting: Suggesting;
  private commenting: Commenting;
  private commentList: CommentList;
  private lastVisit: LastVisit;
  // Suggesting keeps a person's typing out of the agreed text. Off because an editor's typing is meant to count; turn it on when someone else
  // decides. Its gain was not measured; see journal/decisions/reviewing-in-the-page.md.
  private modeButton = h("button", { class: "tab mode", title: "Your typing becomes suggestions (Ctrl-Shift-E)" }, "Suggest");
  /** The margin opens by itself for the first thing that it has to show, unless the person has closed it. */
  private marginClosed = false;
  private placing = false;

  /** `typed` is told of each key that suggest mode takes. */
  constructor(
    private editor: EditorContext,
    private visit: Visit,
    typed: (changes: Change[]) => void,
  ) {
    const { view, session } = editor;
    const { me } = visit;
    const redraw = () => this.redraw();
    this.mayDecide = mayChangeText(me);
    this.outbox = new Outbox(session, me);
    this.outbox.unmentioned = () => tell("Your comment is saved, but those it mentions will not be told: the cluster is being upgraded.");
    this.margin = new Margin(view);
    this.untracked = new Untracked(editor);
    const isHidden = (mark: Mark) => mark.kind === "suggestions" && this.suggesting.hides(mark.item.id);
    this.board = new Board(editor, isHidden, redraw, () => this.untracked.count > 0);
    this.suggesting = new Suggesting(editor, this.outbox, {
      listed: () => this.ownSuggestions(),
      typed,
      redraw: () => this.decorateText(),
    });
    this.commenting = new Commenting(editor, this.outbox, () => this.commentEnded());
    this.commentList = new CommentList(editor, (id) => this.goToComment(id));
    this.lastVisit = new LastVisit(editor, visit);
    const actions = {
      mayComment: mayEdit(me),
      mayDecide: this.mayDecide,
      isOwn: ({ item }: { item: Byline }) => this.isOwn({ item }),
      marks: () => this.board.marks,
      decide: (decision: Decision) => this.decide(decision),
      done: (mark: Mark) => this.board.hide(mark),
      reply: this.commenting.reply.bind(this.commenting),
      compare: (mark: ConflictMark) => this.stepToConflict(this.board.latest(mark).from),
      counter: (mark: SuggestionMark) =>
        askForCounter(editor, this.board.latest(mark), (decision) => this.decide(decision).then(() => this.board.hide(mark))),
    };
    this.threads = new Threads(editor, actions);
    this.cards = new Cards(view.text, actions, this.threads);
    this.fillBar();
    this.listen();
    if (mayEdit(me)) this.setMode(!!me.suggest_only || sessionStorage.getItem(`suggesting ${session.doc}`) === "true");
  }

  /** Adds the panels, and sends what earlier pages left unsaved. */
  start(): void {
    const { editor, outbox } = this;
    const history = new HistoryPanel(editor, () => this.review(), this.mayDecide);
    const unsent = new UnsentPanel(outbox);
    editor.panels.append(unsent.dom);
    editor.addPanel("History", history.dom, () => void history.load());
    outbox.changed = () => unsent.refresh();
    outbox.adoptOthers();
    this.commenting.resume();
    void this.lastVisit.start();
    this.redraw();
    editor.every(270, () => {
      unsent.refresh();
      this.placeCards();
    });
  }

  /** Sends the suggestion that is being typed, and reports whether any suggestion or comment is still unsaved. */
  flush(): boolean {
    this.suggesting.close();
    return this.outbox.waiting;
  }

  /** Those near the screen. */
  get conflicts(): ConflictMark[] {
    return this.board.marks.filter((mark) => mark.kind === "conflicts");
  }

  /** Goes to the first thing to review. */
  async begin(): Promise<void> {
    await this.untracked.refresh();
    await this.step(1, start);
  }

  goToComment(id: string): Promise<void> {
    return this.arriveAt(this.board.findComment(id), "That comment has been deleted.");
  }

  private decide(decision: Decision): Promise<void> {
    return this.editor.irreversibly(decisionName(decision), this.outbox.decide(decision));
  }

  private review(): Review {
    const { client, doc, author } = this.editor.session;
    return client.review(doc, author);
  }

  private get author(): string {
    return this.visit.me.author ?? this.editor.session.author ?? "";
  }

  private isOwn({ item }: { item: Byline }): boolean {
    return mayEdit(this.visit.me) && item.author === this.author && !item.agent;
  }

  /** Those that were typed in this editor. Others may carry a reason or formatting, which a copy would lack. */
  private ownSuggestions(): Listed[] {
    const { me } = this.visit;
    const isTyped = ({ item }: SuggestionMark) => item.id.startsWith(`${me.secure ? me.name : "editor"}/`) && item.reason === "";
    return this.board.marks
      .filter((mark) => mark.kind === "suggestions")
      .filter((mark) => this.isOwn(mark) && mark.item.state === "pending" && isTyped(mark))
      .map(({ item, changes }) => ({ id: item.id, changes, slices: item.patches.flatMap(({ slice }) => slice ?? []) }));
  }

  private fillBar(): void {
    const { board, modeButton } = this;
    const { view } = this.editor;
    const button = (label: string, title: string, onclick: () => void) => h("button", { class: "tab", title, onclick }, label);
    const step = (label: string, title: string, direction: 1 | -1) =>
      h("button", { class: "tab", title, "data-repeats": true, onclick: () => this.step(direction) }, label);
    const flip = (work: () => void) => () => (work(), this.redraw());
    const show = menu("Show", () => ({
      [this.margin.dom.hidden ? "Show the margin" : "Hide the margin"]: flip(() => {
        this.margin.dom.hidden = this.marginClosed = !this.margin.dom.hidden;
      }),
      [`${board.showClosed ? "Hide" : "Show"} resolved comments and lost rewrites`]: flip(() => (board.showClosed = !board.showClosed)),
      "List all the comments": () => this.commentList.open(),
    }));
    modeButton.onclick = () => (this.switchMode(), view.focus());
    if (view.editable)
      this.bar.append(
        modeButton,
        button("Comment", "Comment on the selection (Ctrl-Alt-M)", () => this.comment()),
      );
    this.untracked.dom.onclick = () => void this.step(1, start);
    this.bar.append(
      this.untracked.dom,
      step("Previous", "The suggestion, comment or conflict before (Shift-F8)", -1),
      step("Next", "The next suggestion, comment or conflict (F8)", 1),
      button("By author", "Accept or reject all of an author's suggestions", () =>
        showByAuthor(this.editor, this.review(), this.mayDecide),
      ),
      button("Conflicts", "Step through the places where changes met", () => this.stepToConflict()),
      show,
      this.lastVisit.dom,
    );
  }

  private listen(): void {
    const { view } = this.editor;
    const { board, margin } = this;
    const keyOf = (event: Event) => (event.target as Element).closest<HTMLElement>("[data-mark]")?.dataset.mark;
    view.onSelect(() => board.activateAt(view.selection));
    view.dom.addEventListener("click", (event) => keyOf(event) && board.activate(keyOf(event)));
    view.dom.addEventListener("scroll", () => this.placeCardsSoon());
    // A card moves as it becomes active, so that waits until a click on one of its buttons is over.
    for (const type of ["click", "keyup"]) margin.dom.addEventListener(type, (event) => keyOf(event) && board.activate(keyOf(event)));
    margin.dom.addEventListener("keydown", (event) => event.key === "Escape" && view.focus());
    addEventListener("keydown", (event) => {
      if (event.key !== "F8" || document.querySelector("dialog[open]")) return;
      event.preventDefault();
      void this.step(event.shiftKey ? -1 : 1);
    });
    if (view.editable) view.addKeys({ "Shift-Mod-e": () => this.switchMode(), "Alt-Mod-m": () => this.comment() });
  }

  private switchMode(): void {
    if (this.visit.me.suggest_only) return tell("Your credential lets you suggest and comment, but not change the text.");
    this.setMode(!this.suggesting.on);
    sessionStorage.setItem(`suggesting ${this.editor.session.doc}`, String(this.suggesting.on));
  }

  private setMode(suggesting: boolean): void {
    this.suggesting.on = suggesting;
    this.modeButton.ariaPressed = String(suggesting);
    this.modeButton.textContent = suggesting ? "Suggesting" : "Suggest";
  }

  private comment(): void {
    if (this.editor.view.refuses()) return;
    this.commenting.begin();
    this.board.activate(undefined);
    this.marginClosed = false;
    this.redraw();
    this.editor.view.scrollTo(this.commenting.range!.from, "nearest");
    this.placeCards();
    this.commenting.focus();
  }

  /** No key that is still meant for the comment may land on its words: not a second Enter on its button, nor the next letter. */
  private commentEnded(): void {
    const { view } = this.editor;
    view.select(view.selection.to, view.selection.to);
    if (document.activeElement?.matches("button:focus-visible")) this.margin.dom.focus();
    else view.focus();
    this.redraw();
  }

  private step(direction: 1 | -1, from?: typeof start): Promise<void> {
    return this.arriveAt(this.board.step(direction, undefined, from), "There are no suggestions, open comments or conflicts.");
  }

  private async arriveAt(sought: Promise<Mark | undefined>, ifNone: string): Promise<void> {
    try {
      const mark = await sought;
      if (!mark) return tell(ifNone);
      this.margin.dom.hidden = this.marginClosed = false;
      this.placeCards();
      this.margin.card(mark.key)?.focus({ preventScroll: true });
    } catch (error) {
      tell(sentence((error as Error).message));
    }
  }

  /** Where the conflict begins that the cursor is in or ends, or else where the cursor is. */
  private startOfConflictAtCursor(): number {
    const { head } = this.editor.view.selection;
    return this.conflicts.findLast(({ from, to }) => from <= head && head <= to)?.from ?? head;
  }

  /** It lists the conflict afresh, since a card stays as it is while the words are retyped. */
  private async stepToConflict(from = this.startOfConflictAtCursor()): Promise<void> {
    try {
      const mark = await this.board.step(1, ["conflicts"], { from: from - 1, key: "~" });
      if (mark) this.compare(mark as ConflictMark);
      else tell("There are no conflicts.");
    } catch (error) {
      tell(sentence((error as Error).message));
    }
  }

  private compare(mark: ConflictMark): void {
    const { board, mayDecide } = this;
    const step = (direction: 1 | -1) => board.step(direction, ["conflicts"]) as Promise<ConflictMark | undefined>;
    board.activate(mark.key);
    const decide = (decision: Decision) => this.decide(decision);
    new ConflictDialog(this.editor, { mayDecide, decide, step, done: (settled) => board.hide(settled) }, mark);
  }

  private redraw(): void {
    this.decorateText();
    this.placeCardsSoon();
  }

  private decorateText(): void {
    const { marks } = this.board;
    const any = marks.length > 0 || !!this.commenting.range || this.suggesting.unlisted.length > 0;
    if (any && !this.marginClosed) this.margin.dom.hidden = false;
    this.editor.view.decorate("review", any ? (range) => this.decorations(range) : []);
  }

  private decorations(within: Range): Decoration[] {
    const { board, commenting } = this;
    const marks = board.marks.filter((mark) => touches(mark, within));
    const hue = hueOf({ author: this.author });
    return [
      ...marks.flatMap((mark) => decorate(mark, marks, mark.key === board.active, within, this.editor.view)),
      ...this.suggesting.unlisted.flatMap(({ id, changes }) => redline({ key: `suggestions ${id}`, hue }, changes, within)),
      ...(commenting.range ? [{ ...commenting.range, attributes: { class: "commented active" } }] : []),
    ];
  }

  private placeCardsSoon(): void {
    if (this.placing) return;
    this.placing = true;
    requestAnimationFrame(() => this.placeCards());
  }

  private placeCards(): void {
    const { board, commenting } = this;
    this.placing = false;
    const { marks } = board;
    const inUse = this.threads.inUse(marks).map((mark) => board.latest(mark));
    const notes = [...marks, ...inUse].sort(byPlace).map((mark): Note => {
      const content = () => `${wordsOf(mark, marks)} ${contentOf(mark)}`;
      return { key: mark.key, position: mark.from, end: mark.to, content, draw: () => this.cards.draw(mark) };
    });
    const { note } = commenting;
    const all = note ? [...notes, note].sort((a, b) => a.position - b.position) : notes;
    this.margin.show(all, board.active ?? (note && newCommentKey));
    // A card that has been drawn again must not look undecided.
    for (const { key, kind, item } of marks) {
      const card = this.margin.card(key);
      const decision = card && this.outbox.decisionOn(`${kind}/${idInPath(item.id)}`);
      if (decision) card.dataset.waiting = `Waiting to ${decisionName({ path: decision.path!, method: decision.method })}`;
      else if (card) delete card.dataset.waiting;
    }
  }
}
