import { type Client, isFinal } from "../client";
import { pause } from "../client/client";
import { h } from "../ui/dom";

const recheckMs = 5000;

/** A line to put beside a list. */
export function staleNote() {
  const dom = h("p", { hidden: true }, "This site is stale: the list may have changed elsewhere.");
  /** Hides the line for a new reading of the list, and returns what shows it. */
  const renew = () => {
    dom.hidden = true;
    return () => void (dom.hidden = false);
  };
  /** Shows the line for as long as the page's site is stale or silent, and then has the list read again. */
  async function follow(client: Client, reload: () => unknown): Promise<never> {
    for (;;) {
      await pause(recheckMs);
      if (document.hidden) continue;
      let isStale = false;
      const call = { query: { limit: 1 }, onStale: () => (isStale = true) };
      await client.call("/v1/matters", call, AbortSignal.timeout(recheckMs)).catch((error) => (isStale = !isFinal(error)));
      if (!isStale && !dom.hidden) reload();
      dom.hidden = !isStale;
    }
  }
  return { dom, renew, follow };
}
