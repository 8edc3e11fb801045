import { isFinal, type Review, type Suggestion } from "../client";
import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { number, plural, sentence } from "../ui/words";
import { byline, openDialog } from "./parts";

/** Without HTTP/2, which needs TLS, a browser has six connections to a node, and typing needs two of them. */
const atOnce = () => (location.protocol === "https:" ? 24 : 4);

interface Group {
  who: Pick<Suggestion, "author" | "agent" | "untracked">;
  pending: string[];
  outdated: string[];
}

/** Counts each author's suggestions, and accepts or rejects all of one's. It decides only those that it counted. */
export async function showByAuthor(editor: EditorContext, review: Review, mayDecide: boolean): Promise<void> {
  const status = h("span", {}, "Counting…");
  const list = h("ul", { class: "by-author" });
  const closed = new AbortController();
  const dialog = openDialog("Suggestions by author", status, [], list);
  dialog.addEventListener("close", () => closed.abort());
  const { signal } = closed;

  async function count(note = ""): Promise<void> {
    const groups = new Map<string, Group>();
    let total = 0;
    for await (const { id, author, agent, untracked, state } of review.suggestions({ signal })) {
      if (!groups.has(author)) groups.set(author, { who: { author, agent, untracked }, pending: [], outdated: [] });
      groups.get(author)![state].push(id);
      total++;
    }
    status.textContent = `${note}${total > 0 ? plural(total, "suggestion") : "No suggestions"} to decide.`;
    list.inert = false;
    const rank = ({ who, pending }: Group) => (who.untracked ? total : 0) + pending.length;
    list.replaceChildren(...[...groups.values()].sort((a, b) => rank(b) - rank(a)).map(row));
  }

  async function decideAll(verdict: "accept" | "reject", ids: string[]): Promise<void> {
    const queue = ids.values();
    let [done, passed] = [0, 0];
    const work = async () => {
      for (const id of queue) {
        try {
          await review[verdict](id, signal);
          done++;
        } catch (error) {
          if (!isFinal(error) || ![404, 409, 410].includes(error.status)) throw error;
          passed++;
        }
        status.textContent = `${number(done + passed)} of ${number(ids.length)} done. Closing this stops it.`;
      }
    };
    list.inert = true;
    dialog.querySelector("button")!.focus();
    await editor.irreversibly(`${verdict} an author's suggestions`, Promise.all(Array.from({ length: atOnce() }, work)));
    const left = passed > 0 ? `; ${number(passed)} had become outdated or been decided otherwise` : "";
    await count(`${number(done)} ${verdict}ed${left}. `);
  }

  function row({ who, pending, outdated }: Group): HTMLElement {
    const button = (label: string, verdict: "accept" | "reject", ids: string[]) =>
      mayDecide && ids.length > 0 && h("button", { onclick: () => decideAll(verdict, ids).catch(complain) }, label);
    const counts = `${number(pending.length)} pending${outdated.length > 0 ? `, ${number(outdated.length)} outdated` : ""}`;
    const buttons = [button("Accept all", "accept", pending), button("Reject all", "reject", [...pending, ...outdated])];
    return h("li", {}, h("div", {}, byline(who), h("small", {}, who.untracked ? `Not tracked: ${counts}` : counts)), ...buttons);
  }

  function complain(error: Error): void {
    status.textContent = sentence(error.message);
    list.inert = false;
  }

  await count().catch(complain);
}
