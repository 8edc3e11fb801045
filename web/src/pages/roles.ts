import { h } from "../ui/dom";

/** What each role of a share or a team may do, from the least to the most. */
export const verbs: Record<string, string> = { reader: "read", suggester: "suggest", editor: "edit" };

export function roleChoice(chosen = "reader"): HTMLSelectElement {
  const options = Object.entries(verbs).map(([value, verb]) => h("option", { value, selected: value === chosen }, `may ${verb}`));
  return h("select", { "aria-label": "Role" }, ...options);
}
