import type { Comment } from "../client";
import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { clip, plural } from "../ui/words";
import { byline } from "./parts";

const pageSize = 100;
const refreshMs = 3000;

/** A panel with all the document's comments. The margin has only those near the screen. */
export class CommentList {
  readonly dom = h("aside", { class: "panel comment-list", hidden: true, "aria-label": "All comments" });

  private list = h("ul");
  private resolved = h("input", { type: "checkbox", onchange: () => this.load() });
  private more = h("button", { hidden: true, onclick: () => ((this.wanted += pageSize), this.load()) }, "Show more");
  private wanted = pageSize;
  private loadedAt?: string;
  private drawn = "";

  constructor(
    private editor: EditorContext,
    private goTo: (id: string) => unknown,
  ) {
    const close = h("button", { class: "link", onclick: () => (this.dom.hidden = true) }, "Close");
    this.dom.append(
      h("header", {}, h("h2", {}, "Comments"), close),
      h("label", {}, this.resolved, "With the resolved"),
      this.list,
      this.more,
    );
    editor.every(refreshMs, () => this.dom.hidden || this.loadedAt === editor.session.sync.version || void this.load());
  }

  open(): void {
    this.dom.hidden = false;
    this.editor.panels.prepend(this.dom);
    void this.load();
  }

  private async load(): Promise<void> {
    const { client, doc, sync } = this.editor.session;
    const [found, { checked }, { wanted }] = [[] as Comment[], this.resolved, this];
    this.loadedAt = sync.version;
    try {
      for await (const thread of client.review(doc).comments({ signal: AbortSignal.timeout(20_000) }))
        if ((checked || !thread.resolved) && found.push(thread) > wanted) break;
    } catch {
      this.loadedAt = undefined;
      return this.draw([h("li", { class: "empty" }, "The comments cannot be listed without a connection.")]);
    }
    if (checked !== this.resolved.checked || wanted !== this.wanted) return;
    this.more.hidden = found.length <= wanted;
    this.draw(
      found.length > 0 ? found.slice(0, wanted).map((thread) => this.row(thread)) : [h("li", { class: "empty" }, "There are none.")],
    );
  }

  /** It leaves the list alone unless it differs, so that no click or focus is lost. */
  private draw(rows: HTMLElement[]): void {
    const drawn = rows.map((row) => row.outerHTML).join("");
    if (drawn !== this.drawn) this.list.replaceChildren(...rows);
    this.drawn = drawn;
  }

  private row(thread: Comment): HTMLElement {
    const { id, text, quote, replies, resolved } = thread;
    const notes = [replies.length > 0 && plural(replies.length, "answer"), resolved && "Resolved"].filter(Boolean).join(" · ");
    const parts = [
      byline(thread),
      quote !== "" && h("q", {}, clip(quote, 80)),
      h("span", {}, clip(text, 200)),
      !!notes && h("small", {}, notes),
    ];
    return h("li", {}, h("button", { "data-comment": id, onclick: () => this.goTo(id) }, ...parts));
  }
}
