// Addresses of places in a document. They have none of its words, since a browser keeps them.

import type { Hit } from "../client";
import type { EditorContext } from "./context";

export const linkToWords = ({ doc, from, to, version }: Hit) => `/d/${doc}#${new URLSearchParams({ words: `${from}-${to}`, version })}`;

export const linkToComment = (doc: string, id: string) => `${location.origin}/d/${doc}#${new URLSearchParams({ comment: id })}`;

/** Goes to the place that the page's address names, now and whenever that changes. */
export function followLinks({ view, session: { sync } }: EditorContext, goToComment: (id: string) => unknown): void {
  const follow = () => {
    const place = new URLSearchParams(location.hash.slice(1));
    const [comment, words] = [place.get("comment"), /^(\d+)-(\d+)$/.exec(place.get("words") ?? "")];
    if (comment) goToComment(comment);
    if (!words) return;
    const exact = sync.positionsAt(place.get("version") ?? "");
    // If the text has changed since the search, the words are somewhere near. Nothing is selected then.
    const near = Math.min(Number(words[1]), view.text.length);
    const whole = view.text.slice(Math.max(near - 1, 0), near).isWellFormed() ? near : near - 1;
    if (exact) view.select(exact(Number(words[1])), exact(Number(words[2])), "center");
    else view.select(whole, whole, "center");
    history.replaceState(null, "", location.pathname); // A reload must not select them again, under the next key.
  };
  addEventListener("hashchange", follow);
  follow();
}
