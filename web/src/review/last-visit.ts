import { isFinal, type Redline } from "../client";
import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { plural, sentence } from "../ui/words";
import { showChanges } from "./redline";

const markEveryMs = 15_000;

/** Keeps the person's place in the document, and says if its words have changed since. The place stays until they have looked, or declined to. */
export class LastVisit {
  readonly dom = h("span", { class: "last-visit", hidden: true });

  private isMoving = false;
  private marked?: string;
  /** A closing page's last request may come after the next page's first, so it leaves that its place too. */
  private key: string;

  constructor(
    private editor: EditorContext,
    private visit: Visit,
  ) {
    this.key = JSON.stringify(["seen", editor.session.doc, editor.session.author]);
  }

  /** The person can work without it, so no failure is shown. */
  async start(): Promise<void> {
    const { sync } = this.editor.session;
    setInterval(() => document.hidden || this.mark(), markEveryMs);
    document.addEventListener("visibilitychange", () => document.hidden && this.mark());
    addEventListener("pagehide", () => this.mark());
    // Nobody sees what comes to a hidden tab, so coming back to it is a new visit.
    this.editor.onEdits((edits) => {
      const isOthers = edits.some(({ id, patches }) => patches?.length && !id?.startsWith(`${sync.writer}:`));
      if (!document.hidden || !this.isMoving || !isOthers) return;
      this.isMoving = false;
      document.addEventListener("visibilitychange", () => document.hidden || this.arrive(sync.latest), { once: true });
    });
    await this.arrive(sync.latest);
  }

  private async arrive(opened: string): Promise<void> {
    const { client, doc } = this.editor.session;
    const left = sessionStorage.getItem(this.key);
    try {
      if (left) await this.put(left).catch(() => {});
      const { version } = await client.link.json<{ version?: string }>(`/v1/docs/${doc}/seen`, { query: this.me });
      const redline = version && version !== opened && (await this.compare(opened));
      if (redline === "too old")
        this.offer("Changed since your last visit", () => tell("The history no longer reaches back to your last visit."));
      else if (redline && redline.changes.length > 0)
        this.offer(`${plural(redline.changes.length, "change")} since your last visit`, () => this.show(redline));
      else this.moveOn();
    } catch {
      // The place stays where it was, and the next visit says what has changed.
    }
  }

  private get me() {
    return { author: this.visit.me.secure ? undefined : this.editor.session.author };
  }

  private compare(to: string): Promise<Redline | "too old"> {
    const { client, doc } = this.editor.session;
    return client.call<Redline>(`/v1/docs/${doc}/redline`, { query: { ...this.me, from: "seen", to, context: 0 } }).catch((error) => {
      if (isFinal(error) && error.status === 410) return "too old";
      throw error;
    });
  }

  private offer(label: string, show: () => unknown): void {
    const look = async () => {
      try {
        await show();
        this.moveOn();
      } catch (error) {
        tell(sentence((error as Error).message));
      }
    };
    const decline = () => ((this.dom.hidden = true), this.moveOn());
    this.dom.replaceChildren(
      h("button", { class: "tab", onclick: look }, label),
      h("button", { class: "tab", "aria-label": "Mark as seen", title: "Mark as seen", onclick: decline }, "×"),
    );
    this.dom.hidden = false;
  }

  private async show(redline: Redline): Promise<void> {
    const { session } = this.editor;
    const { text } = await session.client.review(session.doc).textAt({ version: redline.from });
    await showChanges(session, "Since your last visit", text, redline);
  }

  private moveOn(): void {
    this.isMoving = true;
    this.mark();
  }

  private mark(): void {
    const { latest } = this.editor.session.sync;
    if (!this.isMoving || latest === this.marked) return;
    sessionStorage.setItem(this.key, latest);
    this.marked = latest;
    this.put(latest).catch(() => (this.marked = undefined));
  }

  /** One attempt, since a failure must not move the page to another node. */
  private put(version: string): Promise<unknown> {
    const { client, doc } = this.editor.session;
    return client.link.json(`/v1/docs/${doc}/seen`, { method: "PUT", query: this.me, body: { version }, keepalive: true });
  }
}
