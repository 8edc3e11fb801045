import type { Styles } from "../api/layout";
import { type Host, isFinal, Session } from "../client";
import { Authors } from "../editor/authors";
import { EditorContext } from "../editor/context";
import { storeDraft } from "../editor/drafts";
import { Indicator } from "../editor/indicator";
import { followLinks } from "../editor/links";
import { inNextLull, noteTyping } from "../editor/lull";
import { leave, open, type Opened } from "../editor/open";
import { OtherTabs } from "../editor/other-tabs";
import { Outline } from "../editor/outline";
import { Overlaps } from "../editor/overlaps";
import { face, Presence } from "../editor/presence";
import { keepReadingPlace } from "../editor/reading-place";
import { SetAsidePanel } from "../editor/set-aside";
import { Title } from "../editor/title";
import { plainParagraph } from "../editor/typography";
import { Find } from "../find";
import { NegotiationTools } from "../negotiation";
import { Printer } from "../print";
import { ReviewTools } from "../review";
import { Versions } from "../review/versions";
import { StructureTools } from "../structure";
import { noStyles } from "../structure/looks";
import { Aim } from "../sync/aim";
import type { Change } from "../sync/change";
import type { Overlap } from "../sync/overlap";
import { movePosition } from "../sync/positions";
import { h } from "../ui/dom";
import { brand, showUnderNotice } from "../ui/frame";
import { displayName, mayChangeText, mayEdit, type Visit } from "../ui/visit";
import type { Layout } from "../view/layout";
import { TextView } from "../view/text-view";
import { chooseName, signIn, whoAmI } from "./connect";
import { drawCurtain } from "./curtain";
import { noteCursorMove } from "./presses";
import { matterButton } from "./matters";
import { offerNewRights } from "./raised";
import { shareButton } from "./sharing";

/** A little longer than a held key takes to start repeating. */
const deletionRunMs = 600;

const isBarred = (error: unknown): error is Error => isFinal(error) && [403, 404].includes(error.status);

export async function showEditor(visit: Visit, doc: string): Promise<void> {
  const styles = visit.client.call<Styles>(`/v1/docs/${doc}/styles`).catch(() => noStyles);
  await new EditorPage(visit, doc, await open(visit, doc)).start(styles);
}

/** Puts the editor's parts together, and hosts their session. */
class EditorPage implements Host {
  private session: Session;
  private view: TextView;
  private editor: EditorContext;
  private find: Find;
  private structure: StructureTools;
  private indicator: Indicator;
  private otherTabs: OtherTabs;
  private outline: Outline;
  private presence: Presence;
  private authors: Authors;
  private overlaps: Overlaps;
  private review: ReviewTools;
  private title: Title;
  private setAside: SetAsidePanel;
  private versions: Versions;
  /** The contract is behind a curtain. */
  private isShutOut = false;
  /** The latest refusal after which the person's rights were looked up. */
  private lookedInto?: Error;
  /** When the last key was pressed, if all it did was delete. */
  private deletedAt = -Infinity;

  constructor(
    private visit: Visit,
    private doc: string,
    private opened: Opened,
  ) {
    const layout: Layout = { blocks: (lines, text) => lines.map((line) => plainParagraph(line, text)) };
    this.session = new Session(visit.client, doc, opened.sync, this, visit.me.secure ? visit.me.name : displayName(visit.me));
    opened.sync.aim = new Aim(opened.sync);
    this.view = new TextView(opened.sync.view(), mayEdit(visit.me), layout, opened.sync.aim, (changes) => this.typed(changes));
    this.view.onSelect(() => opened.sync.select(this.view.selectedRanges[0]));
    this.editor = new EditorContext(this.view, this.session);
    const conflicts = () => this.review.conflicts;
    this.structure = new StructureTools(
      this.editor,
      visit,
      () => this.review.flush(),
      (structured) => new Printer(this.editor, structured, conflicts),
    );
    this.find = new Find(this.editor, this.structure);
    this.review = new ReviewTools(this.editor, visit, (changes) => this.noteKey(changes));
    this.title = new Title(this.editor, mayChangeText(visit.me));
    this.otherTabs = new OtherTabs(visit, this.session, [opened.key, this.review.outbox.key], {
      overlaps: (overlaps) => this.overlaps.add(overlaps),
      adopt: (finished) => this.adopt(finished),
    });
    this.indicator = new Indicator(this.session, this.review.outbox, this.otherTabs, this.title);
    this.review.outbox.kept = () => this.indicator.refresh();
    this.outline = new Outline(this.view, () => this.structure.headings());
    this.presence = new Presence(this.view, this.session);
    this.authors = new Authors(this.editor);
    this.overlaps = new Overlaps(this.view);
    this.setAside = new SetAsidePanel(this.view, this.session, (change) => this.structure.placer(change));
    this.versions = new Versions(this.editor, mayEdit(visit.me), mayChangeText(visit.me));
  }

  async start(styles: Promise<Styles>): Promise<void> {
    const { session, view, editor, doc } = this;
    editor.panels.append(this.setAside.dom, this.overlaps.dom);
    this.addTools();
    await this.structure.start(styles);
    const spread = h("div", { class: "spread" }, view.dom, this.review.margin.dom);
    const column = h("div", { class: "column" }, this.structure.dom, this.review.bar, this.find.dom, spread);
    showUnderNotice(this.bar(), h("main", { class: "desk" }, this.outline.dom, column, editor.panels));
    view.focus();
    let cursor = view.selection.head;
    view.follow((changes) => (cursor = movePosition(cursor, changes, -1)));
    view.onSelect(() => {
      if (cursor !== view.selection.head) noteCursorMove();
      cursor = view.selection.head;
    });
    keepReadingPlace(view, doc);
    this.resumeDraft();
    followLinks(editor, (id) => this.review.goToComment(id));
    this.indicator.refresh();
    this.outline.refresh();

    // Each part has its own period, so that they seldom fall in one frame.
    setInterval(() => this.watchSession(), 230);
    const presence = () => this.presence.refresh();
    setInterval(() => inNextLull(presence), 190);
    editor.every(410, () => this.outline.refresh());
    setInterval(() => document.hidden || this.authors.refresh(), 530);
    addEventListener("pagehide", () => leave(doc, this.opened));
    // Another tab may have taken the draft, and the person may have signed out.
    addEventListener("pageshow", (event) => event.persisted && (drawCurtain("Quillmesh"), location.reload()));
    addEventListener("beforeunload", (event) => this.hasUnstored && event.preventDefault());
    offerNewRights(editor, this.visit);
    this.otherTabs.start();
    session.run().catch((error) => this.fail(error));
  }

  show(changes: Change[], overlaps: Overlap[]): void {
    if (changes.length > 0) this.view.show(changes);
    this.overlaps.add(overlaps);
  }

  startOver(text: string): void {
    this.view.startOver(text);
    this.structure.startOver();
    this.overlaps.clear();
  }

  busy(): boolean {
    // Words that appeared by the cursor in a run of Backspaces would be deleted before the person could see them.
    const deleting = performance.now() - this.deletedAt < deletionRunMs;
    return (this.view.composing || deleting) && !document.hidden;
  }

  keep: Host["keep"] = (draft) => {
    this.indicator.stored = storeDraft(this.opened.key, draft);
    this.indicator.refresh();
    this.setAside.refresh();
  };

  schedule(flush: () => void): void {
    inNextLull(() => this.guard(flush));
  }

  heard: Host["heard"] = (edits) => this.editor.hear(edits);

  cursor: Host["cursor"] = (cursor) => this.presence.hear(cursor);

  private typed(changes: Change[]): void {
    this.guard(() => this.session.type(changes));
    this.noteKey(changes);
  }

  private noteKey(changes: Change[]): void {
    this.deletedAt = changes.every((change) => change.insert === "") ? performance.now() : -Infinity;
    noteTyping();
  }

  private guard(work: () => void): void {
    try {
      work();
    } catch (error) {
      this.fail(error);
    }
  }

  /** Our own bug. The view may no longer match the session, so one more keystroke could land in the wrong place. */
  private fail(error: unknown): void {
    this.session.close();
    this.session.refusal = new Error("The editor has failed. Reload the page to carry on from your last keystroke.");
    this.view.dom.inert = true;
    reportError(error);
  }

  private resumeDraft(): void {
    const { draft, sync } = this.opened;
    if (!draft) return;
    this.view.select(sync.lastChange, sync.lastChange, "center");
    this.setAside.refresh();
  }

  /** Takes over what is left of another tab's draft once its typing is saved, and reports whether that is stored. */
  private adopt(finished: Session): boolean {
    this.session.adopt(finished.sync.setAside);
    this.review.outbox.adoptHeld(finished);
    return this.indicator.stored && this.review.outbox.stored;
  }

  /** Whether closing the page would lose something. */
  private get hasUnstored(): boolean {
    return !this.indicator.stored || !this.review.outbox.stored || this.title.unsaved;
  }

  private watchSession(): void {
    this.otherTabs.exchange(this.hasUnstored);
    this.indicator.refresh();
    if (this.isShutOut) return;
    void (this.session.signedOut ? this.signInAgain() : this.followRights());
  }

  /** Nobody can say yet whether the person will be let in again, so the page is hidden but loses nothing. */
  private async signInAgain(): Promise<void> {
    this.isShutOut = true;
    const bringBack = drawCurtain("Sign in · Quillmesh");
    await signIn(this.visit.client, this.visit.me);
    const bar = await this.findBar();
    this.session.refusal = undefined;
    if (bar) return this.shutOut(bar);
    this.isShutOut = false;
    bringBack(() => this.view.focus());
    if (document.activeElement?.matches("body, .ProseMirror")) this.view.focus();
  }

  /** A page shows no more than its person may now read, and no typing that they may no longer save. */
  private async followRights(): Promise<void> {
    const { session, visit } = this;
    if (session.refusal === this.lookedInto || !isBarred(session.refusal)) return;
    this.lookedInto = session.refusal;
    const bar = await this.findBar();
    if (bar) return this.shutOut(bar);
    const me = await whoAmI(visit.client).catch(() => visit.me);
    if (mayChangeText(visit.me) && !mayChangeText(me) && !this.hasUnstored) location.reload();
  }

  /** Why the person may not read the document, if they may not. */
  private async findBar(): Promise<Error | undefined> {
    const reading = await this.visit.client.read(this.doc, { to: 0 }).catch((error: unknown) => error);
    return isBarred(reading) ? reading : undefined;
  }

  private shutOut(why: Error): void {
    const { session } = this;
    this.isShutOut = true;
    session.close();
    session.sync.lost = true; // If they are let in again, their typing waits for them to place it.
    this.keep(session.sync.draft());
    const kept = session.sync.unsaved && h("p", {}, "What you had typed and not yet saved is kept in this browser.");
    drawCurtain("Quillmesh", h("h1", {}, "You can no longer open this document"), h("p", { class: "lede" }, why.message), kept);
  }

  private addTools(): void {
    const { editor, versions } = this;
    const flipAuthors = () => {
      this.authors.shown = !this.authors.shown;
      void this.authors.refresh();
      return this.view.dom.classList.toggle("with-authors", this.authors.shown);
    };
    editor.addButton("Outline", () => this.outline.dom.classList.toggle("asked"), false).classList.add("outline-switch");
    editor.addButton("Find", () => this.find.open());
    // Shows who wrote what. Off because it slows a keystroke's p99 in a busy clause (39 to 57 ms in one run, not at all in another); turn it on to
    // review. See journal/decisions/editor-prosemirror.md.
    editor.addButton("Authors", flipAuthors, false);
    this.review.start();
    editor.addPanel("Versions", versions.dom, () => versions.refresh());
    new NegotiationTools(editor, this.visit, this.review);
    editor.tools.append(matterButton(this.visit, this.doc));
    if (this.visit.me.secure) editor.tools.append(shareButton(this.visit, this.doc));
    editor.tools.append(h("a", { class: "tab", href: "/cluster", target: "_blank" }, "Cluster"));
  }

  private bar(): HTMLElement {
    return h("header", { class: "bar" }, brand(), this.title.dom, this.indicator.dom, this.presence.dom, this.editor.tools, this.ownFace());
  }

  private ownFace(): HTMLElement {
    const { me } = this.visit;
    const name = displayName(me);
    const button = face(name, me.secure ? `Signed in as ${name}` : `${name} (you): change your name`, async () => {
      if (me.secure) return;
      this.session.author = await chooseName(me);
      button.replaceWith(this.ownFace());
    });
    return button;
  }
}
