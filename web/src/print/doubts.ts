// What makes a printout unfit to rely on: conflicts, items to check, and not knowing of them.

import type { Conflict, ItemToCheck, Session } from "../client";
import type { Range } from "../sync/positions";
import { h } from "../ui/dom";
import { authorName, clip } from "../ui/words";
import type { Decoration } from "../view/decorations";
import type { AskNow } from "./ask-now";

export type PlacedConflict = Range & { item: Conflict };

/** A mark in the text. */
export type Doubt = Extract<Decoration, { from: number } | { at: number }>;

export interface Doubts {
  /** What the person is asked before printing, and what heads the paper. */
  warnings: { question: string; onPaper: string }[];
  marks: Doubt[];
}

const ofConflicts = {
  question:
    "This document has conflicts that nobody has settled. The rival wordings will run together on the paper, with a mark. " +
    "To settle them, cancel and press Conflicts.",
  onPaper: "This document has conflicts that nobody has settled. Their rival wordings run together, where the text is marked [Conflict].",
};
const ofItems = "This document has notes, links or references that an edit has moved or left without a place.";
const unknown = "No site answered, so there may be conflicts, or notes and references to check, that this printout does not mark.";

/** A whole list. */
function listNow<T>(askNow: AskNow, route: string, key: string): T[] | undefined {
  const all: T[] = [];
  for (let after: string | undefined; ;) {
    const page = askNow<{ next?: string } & Record<string, unknown>>(route, { limit: 1000, after });
    if (!page) return undefined;
    all.push(...((page[key] ?? []) as T[]));
    if (!(after = page.next)) return all;
  }
}

/** `known` are the conflicts that the page has, for when no site answers. */
export function findDoubts(session: Session, askNow: AskNow, known: PlacedConflict[]): Doubts {
  const position = session.sync.positionsAt(session.sync.version);
  const listed = position && listNow<Conflict>(askNow, "conflicts", "conflicts");
  const items = listed && listNow<ItemToCheck>(askNow, "to-check", "items");
  const conflicts = listed?.map((item) => ({ item, from: position!(item.from), to: position!(item.to) })) ?? known;
  const loose = (items ?? [])
    .filter(({ at, text }) => at === undefined && text)
    .map(({ text }) => ` Without a place: “${clip(text!, 400)}”`);
  const warnings = [
    conflicts.length > 0 && ofConflicts,
    !!items?.length && {
      question: `${ofItems} To deal with them, cancel and press To check.`,
      onPaper: `${ofItems} The text is marked [To check] at each that has one.${loose.join("")}`,
    },
    !items && { question: unknown, onPaper: unknown },
  ];
  const unsure = (items ?? []).flatMap(({ id, at, to = at }) => (to === undefined ? [] : flag(position!(to), id, "[To check]")));
  return { warnings: warnings.filter((warning) => !!warning), marks: [...conflicts.flatMap(markConflict), ...unsure] };
}

const flag = (at: number, key: string, words: string): Doubt => ({ at, key, draw: () => h("b", { class: "doubt" }, words) });

function markConflict({ from, to, item }: PlacedConflict): Doubt[] {
  const wordings = item.wordings.map(({ author, text }) => ` ${authorName(author)}: “${clip(text, 200)}”`);
  return [{ from, to, attributes: { class: "in-doubt" } }, flag(to, item.id, `[Conflict.${wordings.join("")}]`)];
}
