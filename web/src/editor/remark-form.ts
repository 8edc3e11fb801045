import { h } from "../ui/dom";
import type { EditorContext } from "./context";
import { offerMentions, type People } from "./mentions";

/** A third of the API's bound in bytes, which no script can then pass. */
const mostCommentUnits = 5000;

interface Options<About> {
  send(text: string, external: boolean): void;
  /** If it returns true, nothing is sent, and the words stay as a draft. */
  declines?(): boolean;
  /** Gives the form a button for that. */
  cancel?(): void;
  /** Lets the person choose that the other side sees it. */
  mayShare?: boolean;
  /** Typing @ offers these. */
  people?: People;
  /** What its button says, if not the label. */
  action?: string;
  longest?: number;
  /** The spaces and line ends around the words are part of them. */
  isExact?: boolean;
  /** Is told what the box holds, whenever that changes. */
  changed?(text: string): void;
  /** What to keep with the draft. */
  about?(): About | undefined;
}

/** Names what is being written in one box, by one person. */
export const draftKey = ({ session }: EditorContext, box: string) => JSON.stringify(["remark", session.doc, session.author, box]);

/** A box for a comment, a reply or a note. Ctrl-Enter sends it. Its tab keeps the words until they are sent or cancelled, also through a reload. */
export class RemarkForm<About = never> {
  readonly dom: HTMLFormElement;
  /** What the draft that the form began with was about. */
  readonly draftedAbout?: About;

  private box: HTMLTextAreaElement;
  private shared = h("input", { type: "checkbox" });
  /** The box has the focus only because something was sent from it. */
  private isDone = false;
  private choice = h("label", {}, this.shared, "Show to the other side");

  constructor(
    label: string,
    private key: string,
    { send, declines, cancel, mayShare, people, about, isExact, changed, action = label, longest = mostCommentUnits }: Options<About>,
  ) {
    const box = h("textarea", { "aria-label": label, placeholder: `${label}…`, rows: 2, required: true, maxlength: longest });
    const draft = JSON.parse(sessionStorage.getItem(key) ?? "{}");
    [this.box, box.value, this.draftedAbout] = [box, draft.text ?? "", draft.about];
    const onsubmit = (event: Event) => {
      event.preventDefault();
      if (declines?.()) return;
      const [text, external] = [(isExact ? box.value : box.value.trim()).toWellFormed(), this.shared.checked];
      this.clear();
      if (text !== "") send(text, external);
    };
    const buttons = [
      h("button", { class: "primary" }, action),
      cancel && h("button", { type: "button", onclick: () => (this.clear(), cancel()) }, "Cancel"),
    ];
    this.dom = h("form", { onsubmit }, box, h("div", { class: "row" }, ...buttons));
    this.mayShare = !!mayShare;
    if (people) offerMentions(box, people);
    box.oninput = () =>
      box.value ? sessionStorage.setItem(key, JSON.stringify({ text: box.value, about: about?.() })) : sessionStorage.removeItem(key);
    for (const event of ["input", "focus"]) box.addEventListener(event, () => changed?.(box.value));
    box.onfocus = () => (this.isDone = false);
    box.onkeydown = (event) => void (event.key === "Enter" && (event.ctrlKey || event.metaKey) && this.dom.requestSubmit());
  }

  set mayShare(may: boolean) {
    this.shared.checked &&= may;
    if (!may) this.choice.remove();
    else if (!this.choice.parentNode) this.box.after(this.choice);
  }

  get isInUse(): boolean {
    return this.box.value !== "" || (document.activeElement === this.box && !this.isDone);
  }

  /** Sends what has been typed, if anything, and leaves the box. */
  sendAnyWords(): void {
    if (this.box.value !== "") this.dom.requestSubmit();
    if (document.activeElement === this.box) this.dom.closest<HTMLElement>(".card")?.focus({ preventScroll: true });
  }

  /** `words` fill the box, unless it has a draft. */
  focus(words = ""): void {
    this.box.value ||= words;
    this.box.focus({ preventScroll: true });
  }

  private clear(): void {
    [this.box.value, this.shared.checked, this.isDone] = ["", false, true];
    sessionStorage.removeItem(this.key);
  }
}
