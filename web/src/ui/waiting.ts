// The list of what the person has asked for, and the cluster has yet to answer. Each line is about one request.

import { h } from "./dom";
import { showOnTop } from "./frame";

/** In the first two states the request can be stopped, and `sent` is as long as nobody has tried to. */
type State = "waiting" | "sent" | "doubt" | "ready" | "cancelled" | "done" | "refused";

/** The first line makes the list, so that the editor's logic can be loaded without a browser. */
let list: HTMLElement | undefined;

export class WaitingLine {
  private dom = h("p");

  constructor(private what: string) {}

  say(state: State, words: string, button?: [label: string, press: () => void]): void {
    this.dom.dataset.state = state;
    const control = button ? [h("button", { class: "link", type: "button", onclick: button[1] }, button[0])] : [];
    this.dom.replaceChildren(h("span", {}, h("b", {}, `${this.what}.`), ` ${words}`), ...control);
    list ??= h("div", { class: "waiting", role: "status", "aria-label": "Waiting for a site" });
    if (this.dom.parentNode !== list) list.append(this.dom);
    showOnTop(list);
  }

  /** An outcome stays until it is dismissed, so that no later one takes its place unread. */
  end(state: State, words: string): void {
    this.say(state, words, ["Dismiss", () => this.remove()]);
  }

  remove(): void {
    this.dom.remove();
    if (!list?.firstChild) list?.remove();
  }
}
