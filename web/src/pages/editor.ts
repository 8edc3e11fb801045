import { openSearchPanel } from "@codemirror/search";
import { EditorView } from "@codemirror/view";
import { type Host, Session } from "../client";
import { Authors } from "../editor/authors";
import { remoteTransaction } from "../editor/binding";
import { storeDraft } from "../editor/drafts";
import { Indicator } from "../editor/indicator";
import { inNextLull, noteTyping } from "../editor/lull";
import { finishDrafts, leave, open, type Opened } from "../editor/open";
import { Outline } from "../editor/outline";
import { face, Presence } from "../editor/presence";
import { Review } from "../editor/review";
import { SetAsidePanel } from "../editor/set-aside";
import { Versions } from "../editor/versions";
import { createView, replaceText } from "../editor/view";
import type { Change } from "../sync/change";
import type { Overlap } from "../sync/overlap";
import { chooseName, displayName, mayEdit, signIn, type Visit } from "./connect";
import { h } from "./dom";
import { brand } from "./frame";

/** A little longer than a held key takes to start repeating. */
const deletionRunMs = 600;

export async function showEditor(visit: Visit, doc: string): Promise<void> {
  new EditorPage(visit, doc, await open(visit, doc)).start();
}

/** Puts the editor's parts together, and hosts their session. */
class EditorPage implements Host {
  private session: Session;
  private view: EditorView;
  private indicator: Indicator;
  private outline: Outline;
  private presence: Presence;
  private authors: Authors;
  private review: Review;
  private setAside: SetAsidePanel;
  private versions: Versions;
  private signingIn = false;
  /** When the last key was pressed, if all it did was delete. */
  private deletedAt = -Infinity;

  constructor(
    private visit: Visit,
    private doc: string,
    private opened: Opened,
  ) {
    const follow = EditorView.updateListener.of((update) => {
      this.presence.update(update);
      this.review.update(update);
    });
    this.session = new Session(visit.client, doc, opened.sync, this, displayName(visit.me));
    this.view = createView(opened.sync.view(), mayEdit(visit.me), (changes) => this.typed(changes), follow);
    this.indicator = new Indicator(this.session);
    this.outline = new Outline(this.view);
    this.presence = new Presence(this.view, this.session);
    this.authors = new Authors(this.view, this.session);
    this.review = new Review(this.view);
    this.setAside = new SetAsidePanel(this.view, this.session);
    this.versions = new Versions(this.session, mayEdit(visit.me));
  }

  start(): void {
    const { session, view, doc } = this;
    document.title = `${doc} · Quillmesh`;
    const panels = h("div", { class: "panels" }, this.setAside.dom, this.review.dom, this.versions.dom);
    document.body.replaceChildren(this.bar(), h("main", { class: "desk" }, this.outline.dom, view.dom, panels));
    view.focus();
    this.resumeDraft();
    this.indicator.refresh();
    this.outline.refresh();

    // Each part has its own period, so that they seldom fall in one frame.
    setInterval(() => this.watchSession(), 230);
    const [presence, outline] = [() => this.presence.refresh(), () => this.outline.refresh()];
    setInterval(() => inNextLull(presence), 190);
    setInterval(() => document.hidden || inNextLull(outline), 410);
    setInterval(() => document.hidden || this.authors.refresh(), 530);
    addEventListener("pagehide", () => leave(doc, this.opened));
    addEventListener("pageshow", (event) => event.persisted && location.reload()); // Another tab may have taken the draft.
    addEventListener("beforeunload", (event) => this.indicator.stored || event.preventDefault());
    finishDrafts(this.visit, doc, this.opened.key, session.author!, {
      overlaps: (overlaps) => this.review.add(overlaps),
      adopt: (changes) => {
        session.adopt(changes);
        return this.indicator.stored;
      },
    });
    session.run().catch((error) => this.fail(error));
  }

  show(changes: Change[], overlaps: Overlap[]): void {
    if (changes.length > 0) this.view.dispatch(remoteTransaction(this.view.state, changes));
    this.review.add(overlaps);
  }

  startOver(text: string): void {
    // The cursor is no longer by the words that the person put it by, so their next key must not land there.
    this.view.contentDOM.blur();
    replaceText(this.view, text);
    this.review.clear();
  }

  busy(): boolean {
    // Redrawing the words that an input method is composing makes the browser start again, and leave them behind.
    const composing = this.view.compositionStarted;
    // Words that appeared by the cursor in a run of Backspaces would be deleted before the person could see them.
    const deleting = performance.now() - this.deletedAt < deletionRunMs;
    return (composing || deleting) && !document.hidden;
  }

  keep: Host["keep"] = (draft) => {
    this.indicator.stored = storeDraft(this.opened.key, draft);
    this.indicator.refresh();
    this.setAside.refresh();
  };

  schedule(flush: () => void): void {
    inNextLull(() => this.guard(flush));
  }

  cursor: Host["cursor"] = (cursor) => this.presence.hear(cursor);

  private typed(changes: Change[]): void {
    this.deletedAt = changes.every((change) => change.insert === "") ? performance.now() : -Infinity;
    this.guard(() => this.session.type(changes));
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
    const anchor = sync.lastChange;
    this.view.dispatch({ selection: { anchor }, effects: EditorView.scrollIntoView(anchor, { y: "center" }) });
    this.setAside.refresh();
  }

  private watchSession(): void {
    this.indicator.refresh();
    if (!this.session.signedOut || this.signingIn) return;
    this.signingIn = true;
    void signIn(this.visit.client, this.visit.me).then(() => {
      this.session.refusal = undefined;
      this.signingIn = false;
    });
  }

  private bar(): HTMLElement {
    const toggle = (label: string, flip: () => boolean) => {
      const button: HTMLElement = h(
        "button",
        { class: "tab", "aria-pressed": "false", onclick: () => button.setAttribute("aria-pressed", String(flip())) },
        label,
      );
      return button;
    };
    const flipAuthors = () => {
      this.authors.shown = !this.authors.shown;
      void this.authors.refresh();
      return this.view.dom.parentElement!.classList.toggle("with-authors", this.authors.shown);
    };
    const tools = h(
      "nav",
      {},
      h("button", { class: "tab", onclick: () => openSearchPanel(this.view) }, "Find"),
      toggle("Authors", flipAuthors),
      toggle("Versions", () => this.versions.toggle()),
      h("a", { class: "tab", href: "/cluster", target: "_blank" }, "Cluster"),
    );
    return h("header", { class: "bar" }, brand(), h("h1", {}, this.doc), this.indicator.dom, this.presence.dom, tools, this.ownFace());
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
