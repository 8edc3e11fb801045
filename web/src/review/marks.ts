// Suggestions, comments and conflicts at their positions in the view, and how they look in the text.

import type { AtVersion, Comment, Conflict, Suggestion } from "../client";
import { h } from "../pages/dom";
import { agentHue, authorName, hue } from "../pages/words";
import { type Change, countPoints } from "../sync/change";
import { clipOfSlice, gridOf } from "../structure/clip";
import type { FlatText } from "../view/flat-text";
import type { Decoration } from "../view/decorations";
import { moveRange, type Range, touches } from "../view/positions";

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

/** New paragraphs and rows stand by themselves. Within the next paragraph they would seem to have its number, or its cell. */
function suggestedBlocks({ key, item, changes }: SuggestionMark, i: number, active: boolean): Decoration[] {
  const [{ from: above }, { new: words, slice }] = [changes[i], item.patches[i]];
  const attributes = { class: `suggested${active ? " active" : ""}`, style: `--hue: ${hueOf(item)}`, "data-mark": key };
  const drawWords = (text: string) => h("ins", attributes, withPilcrows(text).slice(0, -1));
  const rows = slice && gridOf(clipOfSlice(slice));
  if (!rows) return [{ above, key: `${key} ${i} ${active}`, draw: () => h("div", { class: "suggested-block" }, drawWords(words)) }];
  return rows.map((cells, y) => {
    const drawRow = () => h("tr", { class: "suggested-row" }, ...cells.map(({ text }) => h("td", {}, drawWords(`${text}\n`))));
    const draw = (isInTable: boolean) => (isInTable ? drawRow() : h("table", { class: "ruled" }, h("tbody", {}, drawRow())));
    return { above, key: `${key} ${i} ${active} ${y}`, isRow: true, draw };
  });
}

function decorateSuggestion(mark: SuggestionMark, active: boolean, within: Range, text: FlatText): Decoration[] {
  const isBlock = ({ from, to, insert }: Change) =>
    from === to && insert.endsWith("\n") && insert.length <= mostInlineUnits && from < text.length && text.lineAt(from).from === from;
  const blocks = mark.changes.flatMap((change, i) => (isBlock(change) && touches(change, within) ? suggestedBlocks(mark, i, active) : []));
  const inline = mark.changes.filter((change) => !isBlock(change));
  return [...blocks, ...redline(mark.key, inline, hueOf(mark.item), active, within)];
}

export function decorate(mark: Mark, active: boolean, within: Range, text: FlatText): Decoration[] {
  const { key, from, to } = mark;
  if (mark.kind === "suggestions") return mark.item.state === "pending" ? decorateSuggestion(mark, active, within, text) : [];
  const look = `${mark.kind === "comments" ? "commented" : "conflict"}${active ? " active" : ""}`;
  if (from < to) return [{ from, to, attributes: { class: look } }];
  return [{ at: from, key: `${key} ${look}`, draw: () => h("span", { class: `${look} gone`, "data-mark": key }) }];
}
