// The documents that wait for the person, at the head of the first page.

import { isFinal, type Listed } from "../client";
import { pause } from "../client/client";
import { h } from "../ui/dom";
import { nameOf } from "../ui/matter-choice";
import { displayName, type Visit } from "../ui/visit";
import { number, plural } from "../ui/words";

const mostShown = 200;
/** No event says that a right has ended, or that the person has answered somewhere else. */
const recheckMs = 5000;
/** The least time between two readings, and so the wait for counts that are still being made. */
const soonMs = 1000;
/** In a busy firm some document is always being counted, so only the first few partial answers are asked for again at once. */
const mostHurried = 5;

export class NeedsMe {
  readonly dom = h("section", { class: "needs", "aria-label": "Needs me" });

  private author?: string;
  private matterNames = new Map<string, string>();
  private drawn = "";
  private dueAt = 0;
  private partials = 0;

  constructor(private visit: Visit) {
    this.author = visit.me.secure ? undefined : displayName(visit.me);
  }

  /** Resolves once the first answer is drawn, or has failed. */
  async start(): Promise<void> {
    await this.refresh();
    void this.keepFollowing();
    void this.keepRefreshing();
  }

  private async keepFollowing(): Promise<void> {
    const mine = { toMe: true, myTeams: true, author: this.author };
    for (; ; await pause(recheckMs))
      await this.visit.client.follow(mine, ({ events }) => events.length > 0 && (this.dueAt = this.partials = 0)).catch(() => {});
  }

  private async keepRefreshing(): Promise<void> {
    for (;;) {
      await pause(soonMs);
      if (!document.hidden && performance.now() >= this.dueAt) await this.refresh();
    }
  }

  private async refresh(): Promise<void> {
    this.dueAt = performance.now() + recheckMs;
    try {
      const { docs, next, partial } = await this.visit.client.needsMe(
        { author: this.author, limit: mostShown },
        AbortSignal.timeout(recheckMs),
      );
      this.partials = partial ? this.partials + 1 : 0;
      if (partial && this.partials <= mostHurried) this.dueAt = 0;
      const groups = Map.groupBy(docs, ({ matter = "" }) => matter);
      await Promise.all([...groups.keys()].map((matter) => this.learnName(matter)));
      this.draw(groups, `${number(docs.length)}${next ? "+" : ""}`, !!partial);
    } catch (error) {
      // Until an upgrade is finished there is no such list. Without a connection the last one stays.
      if (!isFinal(error)) return;
      this.drawn = "";
      this.dom.replaceChildren();
    }
  }

  /** A document can be in a matter that nobody has described. */
  private async learnName(id: string): Promise<void> {
    if (this.matterNames.has(id)) return;
    const matter = id === "" ? undefined : await this.visit.client.matter(id).catch(() => undefined);
    this.matterNames.set(id, matter ? nameOf(matter) : id || "In no matter");
  }

  /** It leaves the list alone unless it differs, so that no click or focus is lost. */
  private draw(groups: Map<string, Listed[]>, count: string, isPartial: boolean): void {
    const named = [...groups].map(([id, docs]) => ({ name: this.matterNames.get(id)!, docs })).sort((a, b) => a.name.localeCompare(b.name));
    const none = isPartial ? "Looking…" : "Nothing is waiting for you.";
    const sections = named.flatMap(({ name, docs }) => [h("h3", {}, name), h("ul", { class: "rows" }, ...docs.map(row))]);
    const content = h(
      "div",
      {},
      h("h2", {}, "Needs me", groups.size > 0 && h("span", { class: "count" }, count)),
      ...(groups.size > 0 ? sections : [h("p", { class: "lede" }, none)]),
    );
    if (content.innerHTML !== this.drawn) this.dom.replaceChildren(content);
    this.drawn = content.innerHTML;
  }
}

function row({ name, title, unseen, open }: Listed): HTMLElement {
  const { suggestions = 0, comments = 0, conflicts = 0, to_check = 0 } = open ?? {};
  const counts = [
    comments > 0 && plural(comments, "comment"),
    suggestions > 0 && plural(suggestions, "suggestion"),
    conflicts > 0 && plural(conflicts, "conflict"),
    to_check > 0 && `${number(to_check)} to check`,
  ];
  const heading = h(
    "span",
    { class: unseen ? "title unseen" : "title", title: unseen && "It has changed since your last visit" },
    title ?? name,
  );
  return h("li", {}, h("a", { href: `/d/${name}` }, heading, h("span", { class: "counts" }, counts.filter(Boolean).join(" · "))));
}
