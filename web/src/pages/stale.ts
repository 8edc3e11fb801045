import { h } from "../ui/dom";

/** A line to put beside a list. */
export function staleNote() {
  const dom = h("p", { hidden: true }, "This site is stale: the list may have changed elsewhere.");
  /** Hides the line for a new reading of the list, and returns what shows it. */
  const renew = () => {
    dom.hidden = true;
    return () => void (dom.hidden = false);
  };
  return { dom, renew };
}
