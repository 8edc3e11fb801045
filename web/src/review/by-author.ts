import { isFinal, type Review, type Suggestion } from "../client";
import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { authorName, number, plural, sentence } from "../ui/words";
import { byline, openDialog } from "./parts";

/** Without HTTP/2, which needs TLS, a browser has six connections to a node, and typing needs two of them. */
const atOnce = () => (location.protocol === "https:" ? 24 : 4);

interface Group {
  who: Pick<Suggestion, "author" | "agent" | "untracked">;
  pending: string[];
  outdated: string[];
  /** Only an agent's, since nobody may delete a person's but they. */
  comments: string[];
}

/** Counts each author's suggestions, and accepts or rejects all of one's. An agent's can be cleared, with its comments. It acts only on those that it counted. */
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
    const groupOf = (who: Group["who"]) =>
      groups.get(who.author) ?? groups.set(who.author, { who, pending: [], outdated: [], comments: [] }).get(who.author)!;
    for await (const { id, author, agent, untracked, state } of review.suggestions({ signal })) {
      groupOf({ author, agent, untracked })[state].push(id);
      total++;
    }
    for await (const thread of review.comments({ signal })) {
      // To delete a thread would take what others have answered with it.
      const isAllOnes = thread.replies.every(({ author }) => author === thread.author);
      for (const { id, author, agent } of isAllOnes ? [thread] : thread.replies) if (agent) groupOf({ author, agent }).comments.push(id);
    }
    status.textContent = `${note}${total > 0 ? plural(total, "suggestion") : "No suggestions"} to decide.`;
    list.inert = false;
    const rank = ({ who, pending }: Group) => (who.untracked ? total : 0) + pending.length;
    list.replaceChildren(...[...groups.values()].sort((a, b) => rank(b) - rank(a)).map(row));
  }

  async function decideAll(what: string, verdict: "accept" | "reject", ids: string[], comments: string[] = []): Promise<void> {
    const steps = [...ids.map((id) => () => review[verdict](id)), ...comments.map((id) => () => review.deleteComment(id))];
    const queue = steps.values();
    let [done, passed] = [0, 0];
    // Those that have been sent are followed to their answers, so that the count is true.
    const work = async (cancelled: AbortSignal) => {
      for (const step of queue) {
        if (cancelled.aborted) return;
        try {
          await step();
          done++;
        } catch (error) {
          if (!isFinal(error) || ![404, 409, 410].includes(error.status)) throw error;
          passed++;
        }
        status.textContent = `${number(done + passed)} of ${number(steps.length)} done. Closing this stops it.`;
      }
    };
    list.inert = true;
    dialog.querySelector("button")!.focus();
    const verb = comments.length > 0 ? "cleared" : `${verdict}ed`;
    const all = (cancelled: AbortSignal) => Promise.all(Array.from({ length: atOnce() }, () => work(cancelled)));
    const describe = () => `${number(done)} of ${number(steps.length)} were ${verb}.`;
    await editor.irreversibly(`${verdict} an author's suggestions`, editor.change(what, all, { dialog, describe }));
    const left = passed > 0 ? `; ${number(passed)} had become outdated or been decided otherwise` : "";
    await count(`${number(done)} ${verb}${left}. `);
  }

  function row({ who, pending, outdated, comments }: Group): HTMLElement {
    const button = (label: string, verdict: "accept" | "reject", ids: string[], remarks: string[] = []) =>
      mayDecide &&
      ids.length + remarks.length > 0 &&
      h("button", { onclick: () => decideAll(`${label}: ${authorName(who.author)}`, verdict, ids, remarks).catch(complain) }, label);
    const counts = [
      `${number(pending.length)} pending`,
      ...(outdated.length > 0 ? [`${number(outdated.length)} outdated`] : []),
      ...(comments.length > 0 ? [plural(comments.length, "comment")] : []),
    ].join(", ");
    const buttons = [
      button("Accept all", "accept", pending),
      button("Reject all", "reject", [...pending, ...outdated]),
      comments.length > 0 && button("Clear all, with comments", "reject", [...pending, ...outdated], comments),
    ];
    return h("li", {}, h("div", {}, byline(who), h("small", {}, who.untracked ? `Not tracked: ${counts}` : counts)), ...buttons);
  }

  function complain(error: Error): void {
    status.textContent = sentence(error.message);
    list.inert = false;
  }

  await count().catch(complain);
}
