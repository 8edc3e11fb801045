// Typing @ in a comment offers people and agents. Whoever is named after an @ is told of the comment.

import type { Comment, HistoryEntry, Session } from "../client";
import { h } from "../ui/dom";

const mostMentions = 20;
const mostOffered = 6;

/** Those who have to do with a document: its matter's team, those whom it is shared with, and those who have lately written in it. */
export class People {
  /** Whether each is known to be an agent. */
  private known = new Map<string, boolean>();
  private loading?: Promise<unknown>;

  constructor(private session: Session) {}

  /** Each source may be closed to the person. */
  load(): Promise<unknown> {
    const { client, doc } = this.session;
    const add = (all: { name?: string; author?: string; agent?: boolean; from_file?: boolean }[]) => {
      for (const { author, name = author, agent, from_file } of all)
        if (name && !from_file && !name.includes("/")) this.known.set(name, this.known.get(name) || !!agent);
    };
    const first = <T>(list: string) => client.call<T>(`/v1/docs/${doc}/${list}`, { query: { limit: 200 } });
    return (this.loading ??= Promise.allSettled([
      client.filing(doc).then(async ({ matter }) => matter && add((await client.matter(matter)).team)),
      client.shares(doc).then(add),
      first<{ entries: HistoryEntry[] }>("history").then(({ entries }) => add(entries)),
      first<{ comments: Comment[] }>("comments").then(({ comments }) => add(comments.flatMap((thread) => [thread, ...thread.replies]))),
    ]));
  }

  beginningWith(typed: string): { name: string; isAgent: boolean }[] {
    const all = [...this.known].map(([name, isAgent]) => ({ name, isAgent })).sort((a, b) => a.name.localeCompare(b.name));
    return all.filter(({ name }) => name !== this.session.author && name.toLowerCase().startsWith(typed.toLowerCase()));
  }

  /** A name that is known may have spaces. Any other is one word, or an e-mail address. */
  mentionedIn(text: string): string[] | undefined {
    const longestFirst = [...this.known.keys()].sort((a, b) => b.length - a.length);
    const names = [...text.matchAll(/(?<![\p{L}\p{N}])@/gu)].flatMap(({ index }) => {
      const rest = text.slice(index + 1);
      const word = /^[\w.@-]{0,63}\w(?![\p{L}\p{N}])/u.exec(rest)?.[0] ?? "";
      const isThere = (name: string) =>
        rest.toLowerCase().startsWith(name.toLowerCase()) && !/^[\p{L}\p{N}]/u.test(rest.slice(name.length));
      return longestFirst.find((name) => name.length >= word.length && isThere(name)) ?? (word || []);
    });
    return names.length > 0 ? [...new Set(names)].slice(0, mostMentions) : undefined;
  }
}

/** Lists the matching names under a box. The arrow keys choose one, Enter or Tab takes it, and Escape closes the list. */
export function offerMentions(box: HTMLTextAreaElement, people: People): void {
  const list = h("ul", { class: "mentions", role: "listbox", "aria-label": "People and agents" });
  let [offered, chosen]: [ReturnType<People["beginningWith"]>, number] = [[], 0];
  const typed = () =>
    /(?<![\p{L}\p{N}])@([^\n]{0,64})$/u.exec(
      box.value
        .slice(0, box.selectionStart)
        .split(/\s(?=@)/)
        .at(-1)!,
    )?.[1];

  function show(names: typeof offered, index = 0): void {
    [offered, chosen] = [names.slice(0, mostOffered), index];
    const option = ({ name, isAgent }: (typeof offered)[number], i: number) => {
      const onmousedown = (event: Event) => (event.preventDefault(), take(name)); // The box keeps the focus.
      return h(
        "li",
        { role: "option", "aria-selected": String(i === chosen), onmousedown },
        name,
        isAgent && h("span", { class: "badge" }, "Agent"),
      );
    };
    list.replaceChildren(...offered.map(option));
    if (offered.length > 0) box.after(list);
    else list.remove();
  }

  function take(name: string): void {
    const begun = typed();
    if (begun === undefined) return show([]);
    box.setRangeText(`${name} `, box.selectionStart - begun.length, box.selectionStart, "end");
    box.dispatchEvent(new Event("input"));
  }

  box.addEventListener("input", async () => {
    if (typed() === undefined) return show([]);
    await people.load();
    const begun = typed();
    show(begun === undefined || document.activeElement !== box ? [] : people.beginningWith(begun));
  });
  box.addEventListener("blur", () => show([]));
  box.form!.addEventListener("submit", () => show([]));
  box.addEventListener("keydown", (event) => {
    const move = (by: number) => () => show(offered, (chosen + by + offered.length) % offered.length);
    const accept = () => take(offered[chosen].name);
    const action = { ArrowDown: move(1), ArrowUp: move(-1), Enter: accept, Tab: accept, Escape: () => show([]) }[event.key];
    if (!action || offered.length === 0 || event.ctrlKey || event.metaKey || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    event.stopPropagation();
    action();
  });
}
