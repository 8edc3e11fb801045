import { type Byline, isFinal, type Reply } from "../client";
import { idInPath } from "../client/path";
import type { EditorContext } from "../editor/context";
import { linkToComment } from "../editor/links";
import { draftKey, RemarkForm } from "../editor/remark-form";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { authorName, clip, sentence } from "../ui/words";
import { type CommentMark, type Mark, wordsOf } from "./marks";
import type { Decision } from "./outbox";
import { action, byline, card } from "./parts";

/** What the person may do with comments, and what does it. */
interface Actions {
  mayComment: boolean;
  isOwn(mark: { item: Byline }): boolean;
  /** All that are listed. */
  marks(): Mark[];
  decide(decision: Decision): Promise<void>;
  /** Is told that the cluster has confirmed that a comment is resolved or deleted. */
  done(mark: Mark): void;
  /** Returns its ID. */
  reply(mark: CommentMark, text: string, external: boolean): string;
}

/** The boxes of one comment. They outlast its card, which is drawn again whenever the thread changes. */
interface Boxes {
  mark: CommentMark;
  reply: RemarkForm;
  /** The IDs of the replies that were sent from it, and that the card does not have yet. */
  sent: Set<string>;
  /** Those in which remarks are being reworded, by their IDs. */
  rewording: Map<string, RemarkForm>;
}

/** Draws the cards of comments. */
export class Threads {
  private boxes = new Map<string, Boxes>();

  constructor(
    private editor: EditorContext,
    private actions: Actions,
  ) {}

  /** The comments that are no longer listed, as when a colleague has resolved one, but in which the person is still writing. */
  inUse(listed: Mark[]): CommentMark[] {
    const keys = new Set(listed.map(({ key }) => key));
    const unlisted = [...this.boxes].filter(([key]) => !keys.has(key));
    for (const [key, { reply, rewording }] of unlisted) if (!reply.isInUse && rewording.size === 0) this.boxes.delete(key);
    return unlisted.filter(([key]) => this.boxes.has(key)).map(([, { mark }]) => mark);
  }

  draw(mark: CommentMark): HTMLElement {
    const { actions } = this;
    const { item } = mark;
    const boxes = this.boxesOf(mark);
    const resolve = async () => {
      boxes.reply.sendAnyWords();
      const query = { replies: (item.replies?.length ?? 0) + boxes.sent.size };
      const decision = { path: `comments/${idInPath(item.id)}/resolve`, query, about: clip(item.text, 400), typed: "to resolve it" };
      await actions.decide(decision).catch((error) => {
        throw isFinal(error) && error.code === "changed" ? new Error("Someone has just replied. Read that, and resolve it again.") : error;
      });
      actions.done(mark);
    };
    // If the box lost the focus it would shrink, and the button would move before the click is over.
    const onmousedown = (event: Event) => event.preventDefault();
    const reopen = () =>
      actions.decide({ path: `comments/${idInPath(item.id)}/reopen`, about: clip(item.text, 400), typed: "to reopen it" });
    const words = wordsOf(mark, actions.marks());
    const open = actions.mayComment && !item.resolved;
    return card(
      mark,
      `Comment by ${authorName(item.author)}`,
      this.remark(boxes, item),
      item.unsure === true && h("p", { class: "warning" }, `Its place is unsure. It was on: “${clip(item.quote, 200)}”`),
      words === "gone" &&
        !item.unsure &&
        item.quote !== "" &&
        h("p", { class: "warning" }, `On words that are gone: “${clip(item.quote, 200)}”`),
      words === "proposed" && item.quote !== "" && h("p", { class: "reason" }, `On words that they propose: “${clip(item.quote, 200)}”`),
      ...(item.replies ?? []).map((reply) => this.remark(boxes, reply)),
      item.resolved && h("p", { class: "reason" }, item.resolved_by ? `Resolved by ${authorName(item.resolved_by)}` : "Resolved"),
      item.resolved && actions.mayComment && h("div", { class: "row" }, action("Reopen", "Saving…", reopen)),
      (open || boxes.reply.isInUse) && boxes.reply.dom,
      open && h("div", { class: "row resolve", onmousedown }, action("Resolve", "Saving…", resolve)),
      this.link(item.id),
    );
  }

  private link(id: string): HTMLElement {
    const href = linkToComment(this.editor.session.doc, id);
    const onclick = async (event: Event) => {
      event.preventDefault();
      try {
        await navigator.clipboard.writeText(href);
        tell("The link is copied. It opens only for those who may read this document.");
      } catch {
        tell(`The comment’s link is ${href}`); // Browsers give the clipboard only to a page with TLS.
      }
    };
    return h("a", { class: "permalink", href, onclick, "aria-label": "Copy its address", title: "Copy a link to this comment" });
  }

  private boxesOf(mark: CommentMark): Boxes {
    const send = (text: string, external: boolean) => void boxes.sent.add(this.actions.reply(mark, text, external));
    const boxes: Boxes = this.boxes.get(mark.key) ?? {
      mark,
      reply: new RemarkForm("Reply", draftKey(this.editor, mark.key), { send, people: this.editor.people }),
      sent: new Set(),
      rewording: new Map(),
    };
    for (const { id } of mark.item.replies ?? []) boxes.sent.delete(id);
    [boxes.mark, boxes.reply.mayShare] = [mark, mark.item.external];
    this.boxes.set(mark.key, boxes);
    return boxes;
  }

  private remark(boxes: Boxes, remark: Reply): HTMLElement {
    const goesOut = remark.external && boxes.mark.item.external;
    const internal = remark.in_doubt ? "Internal until shared: its file may be another deal’s" : "Internal";
    const audience = goesOut ? "The other side sees this" : remark.external ? "Internal, as long as its comment is" : internal;
    const isOwn = !remark.from_file && this.actions.isOwn({ item: remark });
    const rewording = boxes.rewording.get(remark.id);
    return h(
      "div",
      { class: "remark", "data-remark": remark.id },
      byline(remark),
      h("div", { class: goesOut ? "audience external" : "audience" }, audience),
      rewording?.dom ?? h("p", {}, remark.text),
      isOwn && !rewording && this.ownButtons(boxes, remark),
      !isOwn && !remark.from_file && this.actions.mayComment && this.othersButtons(boxes, remark),
      !!remark.in_doubt && this.actions.mayComment && h("div", { class: "row own" }, this.shareButton(remark)),
    );
  }

  private shareButton(remark: Reply): HTMLElement {
    const share = () => this.amend(remark, { external: !remark.external }, remark.external ? "to make it internal" : "to share it");
    return action(remark.external ? "Make internal" : "Share", "Saving…", share);
  }

  private deleteButton({ mark }: Boxes, remark: Reply): HTMLElement {
    const isComment = remark.id === mark.item.id;
    return action("Delete", "Saving…", async () => {
      const withReplies = isComment && !!mark.item.replies?.length;
      if (!confirm(`Delete this ${isComment ? "comment" : "reply"}${withReplies ? ", and all replies to it" : ""}?`)) return;
      await this.actions.decide({ ...subject(remark), method: "DELETE", typed: "to delete it" });
      if (isComment) this.actions.done(mark);
    });
  }

  /** Any editor can keep a colleague's remark from the other side, and delete an agent's. */
  private othersButtons(boxes: Boxes, remark: Reply): HTMLElement | false {
    const buttons = [remark.external && this.shareButton(remark), !!remark.agent && this.deleteButton(boxes, remark)];
    return buttons.some(Boolean) && h("div", { class: "row own" }, ...buttons);
  }

  private ownButtons(boxes: Boxes, remark: Reply): HTMLElement {
    const { mark } = boxes;
    const isComment = remark.id === mark.item.id;
    return h(
      "div",
      { class: "row own" },
      h("button", { onclick: () => this.reword(boxes, remark) }, "Edit"),
      (mark.item.external || isComment || remark.external) && this.shareButton(remark),
      this.deleteButton(boxes, remark),
    );
  }

  private reword(boxes: Boxes, remark: Reply, words = remark.text): void {
    const latest = () => [boxes.mark.item, ...(boxes.mark.item.replies ?? [])].find(({ id }) => id === remark.id) ?? remark;
    const redraw = () => {
      const old = document.querySelector(`[data-remark="${CSS.escape(remark.id)}"]`);
      old?.closest<HTMLElement>(".card")!.focus({ preventScroll: true });
      old?.replaceWith(this.remark(boxes, latest()));
    };
    const close = () => (boxes.rewording.delete(remark.id), redraw());
    const send = (text: string) => {
      close();
      this.amend(remark, { text }, text).catch((error) => {
        tell(sentence(error.message));
        this.reword(boxes, latest(), text);
      });
    };
    const form = new RemarkForm("Save", draftKey(this.editor, `rewording ${remark.id}`), { send, cancel: close });
    boxes.rewording.set(remark.id, form);
    redraw();
    form.focus(words);
  }

  private async amend(remark: Reply, change: { text?: string; external?: boolean }, typed: string): Promise<void> {
    try {
      await this.actions.decide({ ...subject(remark), method: "PATCH", body: { ...change, revision: remark.revision }, typed });
    } catch (error) {
      throw isFinal(error) && error.code === "changed" ? new Error("It has just been changed. Read it, and try again.") : error;
    }
  }
}

const subject = ({ id, text }: Reply) => ({ path: `comments/${idInPath(id)}`, about: clip(text, 400) });
