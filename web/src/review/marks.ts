// Suggestions, comments and conflicts at their positions in the view, and how they look in the text.

import type { AtVersion, Comment, Conflict, Suggestion } from "../client";
import { h } from "../pages/dom";
import { agentHue, authorName, hue } from "../pages/words";
import { type Change, countPoints } from "../sync/change";
import type { Decoration } from "../view/decorations";
import { moveRange, type Range } from "../view/positions";

/** More of a suggestion's new words than this are shown only on its card. */
const mostInlineUnits = 5000;

interface MarkOf<Kind, Item> extends Range {
  kind: Kind;
  /** Unique among all kinds. */
  key: string;
  item: AtVersion<Item>;
}

export type SuggestionMark = MarkOf<"suggestions", Suggestion> & { changes: Change[] };
export type CommentMark = MarkOf<"comments", Comment>;
export type ConflictMark = MarkOf<"conflicts", Conflict>;
export type Mark = SuggestionMark | CommentMark | ConflictMark;

/** Also the name of the API's list. */
export type Kind = Mark["kind"];

export function toMark(kind: Kind, item: Mark["item"], position: (offset: number) => number): Mark {
  const key = `${kind} ${item.id}`;
  if (!("patches" in item)) return { kind, key, item, from: position(item.from), to: position(item.to) } as Mark;
  const changes = item.patches.map(({ at, old, new: insert }) => {
    return { from: position(at), to: position(item.state === "pending" ? at + countPoints(old) : at), insert };
  });
  return { kind: "suggestions", key, item, changes, from: changes[0]?.from ?? 0, to: changes.at(-1)?.to ?? 0 };
}

export function moveMark(mark: Mark, changes: readonly Change[]): void {
  Object.assign(mark, moveRange(mark, changes));
  if (mark.kind === "suggestions") mark.changes = mark.changes.map((change) => ({ ...change, ...moveRange(change, changes) }));
}

/** The order of the text. */
export const byPlace = (a: Pick<Mark, "from" | "key">, b: Pick<Mark, "from" | "key">) =>
  a.from - b.from || Number(a.key > b.key) - Number(a.key < b.key);

export const hueOf = ({ author, agent }: { author: string; agent?: boolean }) => (agent ? agentHue : hue(authorName(author)));

/** Shows each end of a paragraph, which would otherwise be invisible. */
export const withPilcrows = (text: string) => text.replace(/\r?\n/g, "¶\n");

/** The old words struck through, and the new ones after them. */
export function redline(key: string, changes: Change[], hue: number, active: boolean, within: Range): Decoration[] {
  const [state, style] = [active ? " active" : "", `--hue: ${hue}`];
  return changes.flatMap(({ from, to, insert }, i): Decoration[] => {
    if (to < within.from || from > within.to) return [];
    const struck = { from, to, attributes: { class: `struck${state}`, style, role: "deletion", spellcheck: "false" } };
    if (insert === "") return [struck];
    const shown = withPilcrows(insert.length > mostInlineUnits ? `${insert.slice(0, mostInlineUnits)}…` : insert);
    const draw = () =>
      h("ins", { class: `suggested${state}${from < to ? " instead" : ""}`, style, spellcheck: "false", "data-mark": key }, shown);
    return [struck, { at: to, key: `${key} ${i}${state} ${from < to} ${shown}`, side: -1, draw }];
  });
}

export function decorate(mark: Mark, active: boolean, within: Range): Decoration[] {
  const { key, from, to } = mark;
  if (mark.kind === "suggestions") return mark.item.state === "pending" ? redline(key, mark.changes, hueOf(mark.item), active, within) : [];
  const look = `${mark.kind === "comments" ? "commented" : "conflict"}${active ? " active" : ""}`;
  if (from < to) return [{ from, to, attributes: { class: look } }];
  return [{ at: from, key: `${key} ${look}`, draw: () => h("span", { class: `${look} gone`, "data-mark": key }) }];
}
