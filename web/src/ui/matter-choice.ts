// Asks which matter a document belongs in.

import { type Client, isFinal, type Matter } from "../client";
import { fetchFor } from "./changes";
import { h } from "./dom";
import { smallDialog } from "./frame";

const mostShown = 200;
const afterKeyMs = 200;

export const nameOf = ({ id, title, client }: Matter) => [client, title || id].filter(Boolean).join(": ");

/** The first that the person may see. A cluster whose upgrade is not finished has none. */
export async function firstMatters(client: Client, query: { prefix?: string; client?: string; limit?: number } = {}) {
  const page = await client
    .call<{ matters: Matter[]; next?: string }>("/v1/matters", { query: { limit: 1000, ...query } })
    .catch((error: unknown) => {
      if (isFinal(error) && (error.code === "format_off" || error.code === "not_found")) return { matters: [], next: undefined };
      throw error;
    });
  return { matters: page.matters, areAll: !page.next };
}

export type Known = Awaited<ReturnType<typeof firstMatters>>;

/** Beyond the first matters, the nodes find one by the start of its ID or by its client's whole name. */
async function matching(client: Client, known: Known, typed: string): Promise<Matter[]> {
  const words = typed.toLowerCase().split(/\s+/);
  const found = known.matters.filter((matter) => words.every((word) => `${matter.id} ${nameOf(matter)}`.toLowerCase().includes(word)));
  if (!known.areAll && typed) {
    for (const query of [{ prefix: typed.toLowerCase() }, { client: typed }]) found.push(...(await firstMatters(client, query)).matters);
  }
  return [...new Map(found.map((matter) => [matter.id, matter])).values()].slice(0, mostShown);
}

/** A field that has `show` called with the matters that match it, at first and after each change. */
export function matterSearch(client: Client, known: () => Known, show: (matters: Matter[]) => void) {
  const dom = h("input", { type: "search", placeholder: "Find by client, title or ID", "aria-label": "Find a matter" });
  async function refresh(): Promise<void> {
    const typed = dom.value.trim();
    const found = await matching(client, known(), typed);
    if (typed === dom.value.trim()) show(found);
  }
  let timer: ReturnType<typeof setTimeout> | undefined;
  dom.oninput = () => {
    clearTimeout(timer);
    timer = setTimeout(refresh, known().areAll ? 0 : afterKeyMs);
  };
  void refresh();
  return { dom, refresh };
}

interface Question {
  detail: string;
  action: string;
  /** Whether "No matter" may be chosen, which gives "". */
  allowsNone?: boolean;
}

/** Nothing is chosen beforehand, since a slip would show a document to the wrong people. It gives nothing if the person cancels. */
export function chooseMatter(client: Client, known: Known, { detail, action, allowsNone }: Question): Promise<string | undefined> {
  return new Promise((resolve) => {
    const none = "(none)";
    const list = h("select", { size: 8, required: true, "aria-label": "Matter" });
    const option = (matter: Matter) => h("option", { value: matter.id }, nameOf(matter), matter.restricted && " (restricted)");
    const show = (matters: Matter[]) =>
      list.replaceChildren(...matters.map(option), ...(allowsNone ? [h("option", { value: none }, "No matter")] : []));
    const onsubmit = (event: Event) => {
      event.preventDefault();
      resolve(list.value === none ? "" : list.value);
      dialog.close();
    };
    const cancel = h("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
    const buttons = h("div", { class: "row" }, h("button", { class: "primary" }, action), cancel);
    const form = h("form", { onsubmit }, matterSearch(client, () => known, show).dom, list, buttons);
    const dialog = smallDialog("Which matter?", h("p", {}, detail), form);
    dialog.addEventListener("close", () => resolve(undefined));
  });
}

/**
 * How the names of new documents are to begin, or nothing if the person cancels.
 * A document's name puts it in its matter from the first moment. Someone who has no matters is not asked.
 */
export async function askForStart(client: Client, action: string): Promise<string | undefined> {
  const known = await fetchFor("List the matters", () => firstMatters(client));
  if (known.matters.length === 0) return "";
  const matter = await chooseMatter(client, known, { detail: "The matter decides who may read it.", action, allowsNone: true });
  return matter && `${matter}.`;
}
