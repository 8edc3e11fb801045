// Small pieces that the cards, the dialogs and the history share.

import { type Child, h } from "../ui/dom";
import { tell } from "../ui/frame";
import { authorName, clip, sentence, when } from "../ui/words";
import { hueOf, withPilcrows } from "./marks";

export function byline(who: { author: string; agent?: boolean; time?: string }): HTMLElement {
  const { author, agent, time } = who;
  return h(
    "div",
    { class: "byline", style: `--hue: ${hueOf(who)}` },
    h("b", { title: author }, authorName(author)),
    agent && h("span", { class: "badge" }, "Agent"),
    !!time && Date.parse(time) > 0 && h("time", { datetime: time, title: new Date(time).toLocaleString() }, when(time)),
  );
}

/** Says that a change is not in the body. */
export const inPart = (part?: string): Child => !!part && h("small", {}, `In ${part === "endnote" ? "an" : "a"} ${part}`);

/** Old words struck through, and new ones underlined. */
export function replacement(old: string, now: string, longest = 20_000): Child[] {
  return [old !== "" && h("del", {}, withPilcrows(clip(old, longest))), now !== "" && h("ins", {}, withPilcrows(clip(now, longest)))];
}

/** A button that says `busy` until its work is done, and tells the person if that fails. */
export function action(label: string, busy: string, work: () => Promise<unknown>, primary = false): HTMLElement {
  const onclick = async () => {
    if (button.parentElement?.querySelector("[aria-busy]")) return;
    [button.textContent, button.ariaBusy, button.ariaDisabled] = [busy, "true", "true"];
    await work().catch((error) => tell(sentence(error.message)));
    [button.textContent, button.ariaBusy, button.ariaDisabled] = [label, null, null];
  };
  const button: HTMLElement = h("button", { class: primary && "primary", onclick }, label);
  return button;
}

/** Opens a large dialog, which leaves the page when it is closed. */
export function openDialog(title: string, subtitle: Child, buttons: Child[], body: HTMLElement): HTMLDialogElement {
  const close = h("button", { onclick: () => dialog.close() }, "Close");
  const header = h("header", {}, h("div", {}, h("h2", {}, title), h("p", { role: "status" }, subtitle)), ...buttons, close);
  const dialog: HTMLDialogElement = h(
    "dialog",
    { class: "redline reviewing", "aria-label": title, onclose: () => dialog.remove() },
    header,
    body,
  );
  document.body.append(dialog);
  dialog.showModal();
  close.focus();
  return dialog;
}

export function card({ key, kind }: { key: string; kind: string }, label: string, ...content: Child[]): HTMLElement {
  return h("section", { class: `card of-${kind}`, tabindex: -1, "aria-label": label, "data-mark": key }, ...content);
}
