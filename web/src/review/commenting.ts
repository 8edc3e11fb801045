import type { EditorContext } from "../editor/context";
import { draftKey, RemarkForm } from "../editor/remark-form";
import { moveRange, type Range } from "../sync/positions";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { clip } from "../ui/words";
import type { Note } from "./margin";
import type { CommentMark } from "./marks";
import type { Outbox, Outgoing } from "./outbox";
import { byline, card } from "./parts";

export const newCommentKey = "new comment";

/** Writes comments and replies. */
export class Commenting {
  /** The words that a comment is being written on. */
  range?: Range;

  private hadWords = false;
  private dom: HTMLElement;
  private form: RemarkForm<Range & { words: string }>;
  /** The places of comments that are not yet confirmed. They move with the text. */
  private unconfirmed = new Set<Range>();

  /** `ended` is called when the comment has been sent or given up. */
  constructor(
    private editor: EditorContext,
    private outbox: Outbox,
    private ended: () => void,
  ) {
    this.form = new RemarkForm("Comment", draftKey(editor, newCommentKey), {
      send: (text, external) => this.send(text, external),
      declines: () => this.hasLostItsWords(),
      cancel: () => this.end(),
      mayShare: true,
      people: editor.people,
      about: () => this.range && { ...this.range, words: this.wordsOf(this.range) },
    });
    this.dom = card({ key: newCommentKey, kind: "comments" }, "New comment", h("div"), this.form.dom);
    editor.view.follow((changes) => {
      for (const range of [...this.unconfirmed, ...(this.range ? [this.range] : [])]) Object.assign(range, moveRange(range, changes));
    });
  }

  get note(): Note | undefined {
    return this.range && { key: newCommentKey, position: this.range.from, end: this.range.to, content: () => "", draw: () => this.dom };
  }

  /** Opens the comment that was being written when the page was left, if its words are still there. */
  resume(): void {
    const about = this.form.draftedAbout;
    if (!about) return;
    const { words, ...range } = about;
    if (words !== "" && range.to <= this.editor.view.text.length && this.wordsOf(range) === words) this.open(range);
    else tell("You had begun a comment, and the text has changed since. Select its words and press Comment to go on with it.");
  }

  /** Begins a comment on the selection, or on the word at the cursor. */
  begin(): void {
    const { view } = this.editor;
    view.readSelection();
    const { from, to } = view.selection;
    const [before] = /[\p{L}\p{N}]*$/u.exec(view.text.slice(Math.max(0, from - 50), from))!;
    const [after] = /^[\p{L}\p{N}]*/u.exec(view.text.slice(to, to + 50))!;
    this.open(from < to ? { from, to } : { from: from - before.length, to: to + after.length });
  }

  private open(range: Range): void {
    this.range = range;
    this.hadWords = range.from < range.to;
    this.dom.firstChild!.replaceWith(byline({ author: this.editor.session.author ?? "" }));
  }

  private wordsOf({ from, to }: Range): string {
    return this.editor.view.text.slice(from, Math.min(to, from + 400));
  }

  focus(): void {
    this.form.focus();
  }

  /** Returns its ID. */
  reply({ item }: CommentMark, text: string, external: boolean): string {
    this.editor.view.noteOtherStep({ what: "reply to a comment" });
    const { client, author } = this.editor.session;
    const [id, body] = [client.nextID(), { reply_to: item.id, text, external, author, mentions: this.editor.people.mentionedIn(text) }];
    void this.outbox.send({ route: "comments", id, body, about: clip(item.text, 400), typed: text });
    return id;
  }

  private hasLostItsWords(): boolean {
    if (!this.hadWords || this.range!.from < this.range!.to) return false;
    tell("Its words have been changed or moved, so the comment was not sent. Select them, and press Comment to go on with it.");
    this.end();
    return true;
  }

  private send(text: string, external: boolean): void {
    const { session } = this.editor;
    const range = this.range!;
    const { hadWords } = this;
    const reword = () => {
      if (hadWords && range.from === range.to) return false;
      this.outbox.place(outgoing, [{ ...range, insert: "" }]);
      return true;
    };
    const about = this.wordsOf(range);
    const mentions = this.editor.people.mentionedIn(text);
    const outgoing: Outgoing = { route: "comments", id: session.client.nextID(), about, typed: text, external, mentions, reword };
    reword();
    this.unconfirmed.add(range);
    this.editor.view.noteOtherStep({ what: "add a comment" });
    void this.outbox.send(outgoing).then(() => this.unconfirmed.delete(range));
    this.end();
  }

  private end(): void {
    this.range = undefined;
    this.ended();
  }
}
