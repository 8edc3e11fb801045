import { hasComeBack } from "../ui/frame";
import type { TextView } from "../view/text-view";

/** Has a reload, and Back, show the paragraph that the person was reading. If the text has changed meanwhile, it is one nearby. */
export function keepReadingPlace(view: TextView, doc: string): void {
  const key = `reading ${doc}`;
  const left = Number(sessionStorage.getItem(key));
  // The cursor goes there too, so that the next key does not land out of sight.
  if (left > 0 && hasComeBack()) view.select(view.text.lineAt(Math.min(left, view.text.length)).from, undefined, "start");
  addEventListener("pagehide", () => {
    if (view.dom.isConnected && view.dom.scrollTop > 0) sessionStorage.setItem(key, String(view.positionNearTop));
    else sessionStorage.removeItem(key);
  });
}
