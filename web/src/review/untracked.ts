import { isCatchUp, type Suggestion, type Turns } from "../client";
import type { EditorContext } from "../editor/context";
import { h, setText } from "../ui/dom";
import { number } from "../ui/words";

/** The list goes through all the suggestions, so that of a long document is asked for less often. */
const leastMs = 500;
const unitsPerMs = 300;

/** A button that counts the undecided changes which the other side made without tracking them, anywhere in the document. */
export class Untracked {
  readonly dom = h("button", { class: "tab untracked", hidden: true, title: "The other side made these changes without tracking them" });
  count = 0;

  private hasReply = false;
  private isDue = true;
  private askedAt = -Infinity;

  constructor(private editor: EditorContext) {
    editor.onEdits((edits) => (this.isDue ||= edits.some((edit) => edit.suggestions || isCatchUp(edit))));
    editor.every(330, () => {
      if (this.isDue && performance.now() - this.askedAt > leastMs + editor.view.text.length / unitsPerMs) void this.refresh();
    });
  }

  async refresh(): Promise<void> {
    const { editor } = this;
    [this.isDue, this.askedAt] = [false, performance.now()];
    if (!this.hasReply) {
      const listed = await editor.read<Turns>("turns");
      this.isDue ||= !listed;
      this.hasReply ||= !!listed?.answer.turns.some(({ replies }) => replies.length > 0);
      if (!this.hasReply) return;
    }
    const page = await editor.read<{ suggestions: Suggestion[] | null; next?: string }>("suggestions", undefined, { untracked: true });
    if (!page) return void (this.isDue = true);
    this.count = page.answer.suggestions?.length ?? 0;
    this.dom.hidden = this.count === 0;
    setText(this.dom, `${number(this.count)}${page.answer.next ? "+" : ""} not tracked`);
  }
}
