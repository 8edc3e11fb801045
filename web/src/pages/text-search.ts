// The documents whose text has the words in the first page's search box.

import { type Client, type Hit, isFinal } from "../client";
import { linkToWords } from "../editor/links";
import { h } from "../ui/dom";
import { sentence } from "../ui/words";

const hitsAtOnce = 20;
/** Longer than for titles: only whole words are found, and each search is in the audit log. */
const afterKeyMs = 450;

export class TextSearch {
  readonly dom = h("section", { class: "hits", hidden: true, "aria-label": "In the text" });

  private list = h("ul", { class: "rows" });
  private note = h("p", { class: "lede", role: "status" });
  private more = h("button", { hidden: true, onclick: () => this.load() }, "Show more matches");
  private asked = { words: "", after: undefined as string | undefined, isPartial: false, ended: new AbortController() };
  private timer?: ReturnType<typeof setTimeout>;

  constructor(private client: Client) {
    this.dom.append(h("h2", {}, "In the text"), this.list, this.more, this.note);
  }

  find(words: string): void {
    this.asked.ended.abort();
    clearTimeout(this.timer);
    this.asked = { words, after: undefined, isPartial: false, ended: new AbortController() };
    this.dom.hidden = !/[\p{L}\p{N}]/u.test(words);
    this.list.replaceChildren();
    [this.more.hidden, this.note.textContent] = [true, "Searching…"];
    if (!this.dom.hidden) this.timer = setTimeout(() => this.load(), afterKeyMs);
  }

  /** A page shows no more than its person may now read. The title is asked for, since that leaves nothing in the audit log. */
  async dropBarred(): Promise<void> {
    for (const item of [...this.list.children] as HTMLElement[])
      await this.client.describe(item.dataset.doc!).catch((error) => isFinal(error) && item.remove());
  }

  private async load(): Promise<void> {
    const { asked, client } = this;
    const { signal } = asked.ended;
    try {
      const { matches, next, partial } = await client.searchDocuments(asked.words, { after: asked.after, limit: hitsAtOnce }, signal);
      const described = await Promise.all(matches.map(({ doc }) => client.describe(doc).catch(() => undefined)));
      if (signal.aborted) return;
      this.list.append(...matches.map((hit, i) => row(hit, described[i]?.title)));
      [asked.after, asked.isPartial, this.more.hidden] = [next, asked.isPartial || !!partial, !next];
      const none = this.list.childElementCount === 0 && !next ? "No document has all those words." : "";
      this.note.textContent = asked.isPartial ? "Some documents are still being indexed, and may be missing. Search again shortly." : none;
    } catch (error) {
      if (!signal.aborted) this.note.textContent = sentence((error as Error).message);
    }
  }
}

function row(hit: Hit, title = hit.doc): HTMLElement {
  const points = [...hit.excerpt];
  const [from, to] = [hit.from - hit.excerpt_from, hit.to - hit.excerpt_from];
  const [before, words, after] = [points.slice(0, from), points.slice(from, to), points.slice(to)].map((part) => part.join(""));
  // An excerpt may begin and end in the middle of a word.
  const lead = hit.excerpt_from > 0 ? before.replace(/^\S{0,20}\s/, "…") : before;
  const tail = after.length > 60 ? after.replace(/\s\S{0,20}$/, "…") : after;
  const excerpt = h("span", { class: "excerpt" }, lead, h("mark", {}, words), tail);
  const where = h("span", { class: "counts" }, [hit.matter, hit.label].filter(Boolean).join(" · "));
  return h("li", { "data-doc": hit.doc }, h("a", { href: linkToWords(hit) }, h("span", { class: "title" }, title), where, excerpt));
}
