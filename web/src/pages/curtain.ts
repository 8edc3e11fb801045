// Takes all that a page shows out of the browser's document, so that no screen, printout or assistive tool has it.

import { showPage } from "../ui/frame";

/** The sign-in box is all that may be added meanwhile. */
const mayStay = (node: Node) => node instanceof Element && node.matches("dialog.asking");

let watcher: MutationObserver | undefined;

/**
 * Shows a plain page instead, and returns the way to bring everything back as it was, with what the person had typed into it.
 * Whatever its parts add in between, such as a notice that quotes the text, waits behind the curtain too.
 */
export function drawCurtain(...plainPage: Parameters<typeof showPage>): (focusText?: () => void) => void {
  const { body, title, activeElement } = document;
  const hidden = [...body.childNodes];
  const scrolled = [...body.querySelectorAll("*")].filter((element) => element.scrollTop > 0).map((of) => ({ of, top: of.scrollTop }));
  watcher?.disconnect();
  showPage(...plainPage);
  watcher = new MutationObserver((changes) => {
    const added = changes.flatMap(({ addedNodes }) => [...addedNodes]).filter((node) => node.isConnected && !mayStay(node));
    for (const node of added) hidden.push(body.removeChild(node) as ChildNode);
  });
  watcher.observe(body, { childList: true });

  const own = watcher;
  return (focusText) => {
    if (watcher !== own) return; // A later curtain has been drawn over this one.
    watcher?.disconnect();
    body.replaceChildren(...hidden);
    document.title = title;
    for (const dialog of body.querySelectorAll<HTMLDialogElement>(":scope > dialog[open]")) {
      dialog.removeAttribute("open"); // It has ceased to be modal, and closing it would end it.
      focusText?.(); // Closing the dialog then gives the focus back at once, so the next key is not lost.
      dialog.showModal();
    }
    for (const { of, top } of scrolled) of.scrollTop = top;
    if (activeElement instanceof HTMLElement) activeElement.focus({ preventScroll: true });
  };
}
