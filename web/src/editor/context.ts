import { isFinal } from "../api/protocol";
import type { ChangeEvent, Session } from "../client";
import { pause } from "../client/client";
import type { Query } from "../client/link";
import type { Range } from "../sync/positions";
import { Cancelled, change, type Terms } from "../ui/changes";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import type { TextView } from "../view/text-view";
import { inNextLull } from "./lull";
import { People } from "./mentions";

const savingPatienceMs = 3000;

/** An answer of the API, and how to turn its offsets into positions in the view. Do that before the next `await`. */
export interface Placed<T> {
  answer: T;
  position(offset: number): number;
}

/** What a part of the editor's page is given: the view, the session, and places for its own controls. See docs/editor.md. */
export class EditorContext {
  /** The buttons that open and close things. */
  readonly tools = h("nav", { "aria-label": "Tools" });
  /** What stands to the right of the text or, on a narrow screen, below it. */
  readonly panels = h("div", { class: "panels" });
  /** Is called when a new suggestion has been listed near the screen. The stream does not say where one is. */
  suggestedNearby = () => {};

  /** Whom a comment may mention. */
  readonly people: People;

  /** As the bar shows it. */
  title = "";

  private editListeners: ((edits: ChangeEvent["edits"]) => void)[] = [];

  constructor(
    readonly view: TextView,
    readonly session: Session,
  ) {
    this.people = new People(session);
  }

  /** Adds a button to the bar. If `press` returns a boolean, the button shows it as being on or off. */
  addButton(label: string, press: () => boolean | void, pressed?: boolean): HTMLElement {
    const onclick = () => {
      const state = press();
      if (state !== undefined) button.ariaPressed = String(state);
    };
    const button: HTMLElement = h("button", { class: "tab", "aria-pressed": pressed?.toString(), onclick }, label);
    this.tools.append(button);
    return button;
  }

  /** Adds a side panel, and a button that shows and hides it. `opened` is called each time that it is shown. */
  addPanel(label: string, panel: HTMLElement, opened?: () => void): HTMLElement {
    panel.hidden = true;
    this.panels.append(panel);
    const toggle = () => {
      panel.hidden = !panel.hidden;
      if (panel.hidden) return false;
      this.panels.prepend(panel); // Below a long panel that is already open, nobody would see it.
      this.panels.scrollTop = 0;
      opened?.();
      return true;
    };
    return this.addButton(label, toggle, false);
  }

  /** The listener gets the stream's edits as the view takes them in. Some may be catch-ups: see `isCatchUp`. */
  onEdits(listener: (edits: ChangeEvent["edits"]) => void): void {
    this.editListeners.push(listener);
  }

  hear(edits: ChangeEvent["edits"]): void {
    for (const listener of this.editListeners) listener(edits);
  }

  /** Waits a little for the typing, and whatever else is `unsaved`, to be saved. If it is not, it tells the person so. */
  async whenSaved(unsaved: () => boolean): Promise<boolean> {
    const { sync } = this.session;
    for (const deadline = performance.now() + savingPatienceMs; performance.now() < deadline; await pause(20)) {
      if (sync.settled && !sync.adrift && !unsaved()) return true;
    }
    tell("That needs a connection. Try again when everything is saved.");
    return false;
  }

  /** Makes a change to the document that is not typing. See `change`. */
  change<T>(what: string, work: (cancelled: AbortSignal) => Promise<T>, terms?: Terms<T>): Promise<T> {
    return change(this.session.client, what, work, terms);
  }

  /** Does something as the person that undo cannot take back. `what` follows "Your last step was to". */
  async irreversibly<T>(what: string, work: Promise<T>): Promise<T> {
    const forget = this.view.noteOtherStep({ what });
    return work.catch((error) => {
      // Without an answer, it may yet have been done.
      if (isFinal(error) || error instanceof Cancelled) forget();
      throw error;
    });
  }

  /** Does some work so often, between keystrokes, while the page can be seen. */
  every(ms: number, work: () => void): void {
    setInterval(() => document.hidden || inNextLull(work), ms);
  }

  /**
   * Asks about the document once, at the version that the view shows: `at`, and for a range of the view `from` and `to`.
   * With `patience` it asks again, at any site, until that runs out.
   * It gives nothing if the request fails, or if the view has lost track of that version meanwhile.
   */
  async read<T>(path: string, range?: Range, more: Query = {}, patience?: AbortSignal): Promise<Placed<T> | undefined> {
    const { client, doc, sync } = this.session;
    if (sync.adrift) return undefined;
    const query = { at: sync.version, ...(range && this.offsets(range)), ...more };
    const route = `/v1/docs/${doc}/${path}`;
    const asking = patience ? client.call<T>(route, { query }, patience) : client.link.json<T>(route, { query });
    const answer = await asking.catch(() => undefined);
    await new Promise<void>(inNextLull);
    const position = sync.positionsAt(query.at);
    return answer && position && { answer, position };
  }

  /** Is like `read`, for all the pages of a list whose `next` is an offset. */
  async readPages<T extends { next?: number }>(path: string, limit: number): Promise<Placed<T[]> | undefined> {
    const pages: T[] = [];
    const query = { at: this.session.sync.version, limit };
    for (let from = 0; ;) {
      const page = await this.read<T>(path, undefined, { ...query, from });
      if (!page) return undefined;
      pages.push(page.answer);
      if (page.answer.next === undefined) return { answer: pages, position: page.position };
      from = page.answer.next;
    }
  }

  /** A range of the view as the API's offsets at `session.sync.version`. Unsaved text has no offsets, and counts as none. */
  offsets({ from, to }: Range): Range {
    return { from: this.session.sync.toOffset(from), to: this.session.sync.toOffset(to) };
  }
}
