import type { EditorContext } from "../editor/context";
import { h } from "../pages/dom";
import { moveRange, type Range } from "../view/positions";
import { card, remarkForm } from "./cards";
import type { Note } from "./margin";
import type { CommentMark } from "./marks";
import type { Outbox, Outgoing } from "./outbox";
import { byline, clip } from "./parts";

export const newCommentKey = "new comment";

/** Writes comments and replies. */
export class Commenting {
  /** The words that a comment is being written on. */
  range?: Range;

  private dom: HTMLElement;
  /** The places of comments that are not yet confirmed. They move with the text. */
  private unconfirmed = new Set<Range>();

  /** `ended` is called when the comment has been sent or given up. */
  constructor(
    private editor: EditorContext,
    private outbox: Outbox,
    private ended: () => void,
  ) {
    const cancel = h("button", { type: "button", onclick: () => this.end() }, "Cancel");
    const form = remarkForm("Comment", (text) => this.send(text), cancel);
    this.dom = card({ key: newCommentKey, kind: "comments" }, "New comment", h("div"), form);
    editor.view.follow((changes) => {
      for (const range of [...this.unconfirmed, ...(this.range ? [this.range] : [])]) Object.assign(range, moveRange(range, changes));
    });
  }

  get note(): Note | undefined {
    return this.range && { key: newCommentKey, position: this.range.from, end: this.range.to, content: () => "", draw: () => this.dom };
  }

  /** Begins a comment on the selection, or on the word at the cursor. */
  begin(): void {
    const { view, session } = this.editor;
    view.readSelection();
    const { from, to } = view.selection;
    const [before] = /[\p{L}\p{N}]*$/u.exec(view.text.slice(Math.max(0, from - 50), from))!;
    const [after] = /^[\p{L}\p{N}]*/u.exec(view.text.slice(to, to + 50))!;
    this.range = from < to ? { from, to } : { from: from - before.length, to: to + after.length };
    this.dom.firstChild!.replaceWith(byline({ author: session.author ?? "" }));
  }

  focus(): void {
    this.dom.querySelector("textarea")!.focus({ preventScroll: true });
  }

  reply({ item }: CommentMark, text: string): void {
    const { client, author } = this.editor.session;
    const body = { reply_to: item.id, text, author };
    void this.outbox.send({ route: "comments", id: client.nextID(), body, about: clip(item.text, 400), typed: text });
  }

  private send(text: string): void {
    const { view, session } = this.editor;
    const range = this.range!;
    const hadWords = range.from < range.to;
    const reword = () => {
      if (hadWords && range.from === range.to) return false;
      this.outbox.place(outgoing, [{ ...range, insert: "" }]);
      return true;
    };
    const about = view.text.slice(range.from, Math.min(range.to, range.from + 400));
    const outgoing: Outgoing = { route: "comments", id: session.client.nextID(), about, typed: text, reword };
    reword();
    this.unconfirmed.add(range);
    void this.outbox.send(outgoing).then(() => this.unconfirmed.delete(range));
    this.end();
  }

  private end(): void {
    this.range = undefined;
    this.ended();
  }
}
