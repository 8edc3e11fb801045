import type { HistoryEntry, Review } from "../client";
import type { EditorContext } from "../editor/context";
import { fetchFor } from "../ui/changes";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { authorName, clip, plural, sentence, when } from "../ui/words";
import { offerToRestore } from "./earlier";
import { action, byline, replacement } from "./parts";

const entriesAtOnce = 100;

/** Who changed a clause or the whole document, and when, with the ways back. */
export class HistoryPanel {
  readonly dom = h("aside", { class: "panel history", "aria-label": "History" });

  private scope = h("select", { "aria-label": "History of", onchange: () => this.load() });
  private subject = h("p");
  private list = h("div");
  private more = h("button", { hidden: true }, "Show earlier");
  private loading = new AbortController();
  private shownClause = "";

  constructor(
    private editor: EditorContext,
    private review: () => Review,
    private mayDecide: boolean,
  ) {
    this.scope.append(h("option", { value: "clause" }, "This clause"), h("option", { value: "all" }, "Whole document"));
    const refresh = h("button", { onclick: () => this.load() }, "Refresh");
    this.dom.append(h("h2", {}, "History"), h("div", { class: "row" }, this.scope, refresh), this.subject, this.list, this.more);
    // Only the cursor's moving to another clause counts: a list that others' edits kept redrawing could not be read.
    let moved = false;
    editor.view.onSelect(() => (moved = true));
    editor.every(600, () => {
      if (!moved || this.dom.hidden || this.scope.value !== "clause" || !editor.session.sync.settled) return;
      moved = false;
      if (this.clause().text !== this.shownClause) void this.load();
    });
  }

  async load(): Promise<void> {
    const { editor, list, more } = this;
    const clause = this.clause();
    const whole = this.scope.value === "all";
    this.loading.abort();
    const { signal } = (this.loading = new AbortController());
    const entries = this.review().history({
      signal,
      runs: true,
      ...(!whole && { ...editor.offsets(clause), at: editor.session.sync.version }),
    });
    this.shownClause = clause.text;
    this.subject.textContent = whole ? "" : `“${clip(clause.text.trim(), 90)}”`;
    list.replaceChildren();

    const showMore = async () => {
      more.hidden = true;
      const page: HistoryEntry[] = [];
      while (page.length < entriesAtOnce) {
        const next = await entries.next();
        if (next.done) break;
        page.push(next.value);
      }
      signal.throwIfAborted();
      list.append(...page.map((entry) => this.card(entry)));
      more.hidden = page.length < entriesAtOnce;
      if (!list.firstChild) list.append(h("p", { class: "empty" }, "No changes are recorded here."));
    };
    const complain = (error: Error) => signal.aborted || list.append(h("p", { class: "complaint" }, sentence(error.message)));
    more.onclick = () => showMore().catch(complain);
    await showMore().catch(complain);
  }

  /** The whole paragraphs of the selection. */
  private clause(): { from: number; to: number; text: string } {
    const { text, selection } = this.editor.view;
    const [from, to] = [text.lineAt(selection.from).from, text.lineAt(selection.to).to];
    return { from, to, text: text.slice(from, Math.min(to, from + 1000)) };
  }

  private card(entry: HistoryEntry): HTMLElement {
    const patches = (entry.patches ?? []).slice(0, 200);
    const words = patches.flatMap((patch, i) => [i > 0 && " … ", ...replacement(patch.deleted, patch.inserted, 300)]);
    const name = authorName(entry.author);
    const notes = [
      entry.decided_by && `Accepted by ${authorName(entry.decided_by)}`,
      entry.tokens > 0 && plural(entry.tokens, "token"),
      entry.formatting && "Formatting",
    ].filter(Boolean);
    const revert = action("Undo from here…", "Saving…", () => this.revert(entry.author, entry.since ?? entry.time));
    revert.title = `Suggest undoing this and every later change by ${name}`;
    return h(
      "section",
      { class: "card" },
      byline(entry),
      h("p", { class: "words" }, ...words),
      !!entry.reason && h("p", { class: "reason" }, entry.reason),
      notes.length > 0 && h("small", {}, notes.join(" · ")),
      h(
        "div",
        { class: "row" },
        action("This version", "Reading…", () => this.showVersion(entry)),
        this.mayDecide && revert,
      ),
    );
  }

  private async revert(author: string, since: string): Promise<void> {
    const name = authorName(author);
    const isProposed = await fetchFor(`Look at ${name}'s changes`, async (signal) => {
      for await (const { reason, state } of this.review().suggestions({ open: true, fresh: true, signal }))
        if (state === "pending" && reason.startsWith(`Undoes what ${author} has done since `)) return true;
    });
    if (isProposed) return tell(`Suggestions to undo ${name}'s changes are waiting already. Accept or reject those first.`);
    const question = `Suggest undoing everything that ${name} has changed in this document since ${when(since)}? Nothing changes until you accept.`;
    if (!confirm(question)) return;
    const reverting = this.editor.change(`Suggest undoing ${name}'s changes`, () => this.review().revert(author, since));
    const made = (await this.editor.irreversibly("suggest undoing some changes", reverting)).suggestions?.length ?? 0;
    tell(made > 0 ? `${plural(made, "suggestion")} would undo ${name}'s changes.` : `Nothing is left of ${name}'s changes since then.`);
  }

  private showVersion({ version, time, author }: HistoryEntry): Promise<void> {
    return offerToRestore(this.editor, version, `After ${authorName(author)}'s change, ${when(time)}`, this.mayDecide, () => this.load());
  }
}
