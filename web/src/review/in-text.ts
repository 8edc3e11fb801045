// How suggestions, comments and conflicts look in the text.

import { clipOfSlice, gridOf } from "../structure/clip";
import { type Change, countUnits } from "../sync/change";
import { type Range, touches } from "../sync/positions";
import { type Child, h } from "../ui/dom";
import type { Decoration } from "../view/decorations";
import { overlay } from "../view/overlay";
import type { TextView } from "../view/text-view";
import { hueOf, type Mark, type SuggestionMark, withPilcrows } from "./marks";

/** More of a suggestion's new words than this are shown only on its card. */
const mostInlineUnits = 5000;

const onlySuggested = "Those words are only suggested, so nothing was done. Accept, reject or counter them on their card first.";

/** How one suggestion is drawn. */
export interface Pen {
  key: string;
  hue: number;
  active?: boolean;
  untracked?: boolean;
  /** The suggestions that delete some of its new words, in the order of those. */
  onTop?: SuggestionMark[];
}

/** The old words struck through, and the new ones after them. */
export function redline(pen: Pen, changes: Change[], within: Range): Decoration[] {
  const attributes = { class: classOf("struck", pen), style: `--hue: ${pen.hue}`, role: "deletion", spellcheck: "false" };
  return changes.flatMap(({ from, to, insert }, i): Decoration[] => {
    if (!touches({ from, to }, within)) return [];
    if (insert === "") return [{ from, to, attributes }];
    const shown = insert.length > mostInlineUnits ? `${insert.slice(0, mostInlineUnits)}…` : insert;
    const draw = () => drawNewWords(pen, shown, { from: 0, to: shown.length }, from < to ? "suggested instead" : "suggested");
    return [
      { from, to, attributes },
      { at: to, key: `${keyOf(pen)} ${i} ${from < to} ${shown}`, side: -1, draw },
    ];
  });
}

/** `all` has the other marks near it too. */
export function decorate(mark: Mark, all: Mark[], active: boolean, within: Range, view: TextView): Decoration[] {
  const { key, from, to } = mark;
  if (mark.kind === "suggestions") {
    const onTop = all.filter((other): other is SuggestionMark => other.kind === "suggestions" && other.item.on?.id === mark.item.id);
    const pen = {
      key,
      hue: hueOf(mark.item),
      active,
      untracked: mark.item.untracked,
      onTop: onTop.sort((a, b) => a.item.on!.at - b.item.on!.at),
    };
    return mark.item.state === "pending" ? decorateSuggestion(mark, pen, within, view) : [];
  }
  const look = classOf(mark.kind === "comments" ? "commented" : "conflict", { active });
  if (from < to) return [{ from, to, attributes: { class: look } }];
  return [{ at: from, key: `${key} ${look}`, draw: () => h("span", { class: `${look} gone`, "data-mark": key }) }];
}

const classOf = (name: string, { active, untracked }: Pick<Pen, "active" | "untracked">) =>
  name + (active ? " active" : "") + (untracked ? " untracked" : "");

const keyOf = ({ key, active, onTop = [] }: Pen) => `${key} ${active} ${onTop.map((mark) => mark.key)}`;

function decorateSuggestion(mark: SuggestionMark, pen: Pen, within: Range, view: TextView): Decoration[] {
  if (mark.item.part && pen.untracked) {
    const attributes = { class: `${classOf("suggested", pen)} in-note`, style: `--hue: ${pen.hue}`, "data-mark": pen.key };
    return [{ at: mark.from, key: keyOf(pen), draw: () => h("sup", attributes, `${mark.item.part} changed`) }];
  }
  const isBlock = ({ from, to, insert }: Change) =>
    from === to && insert.endsWith("\n") && insert.length <= mostInlineUnits && view.text.lineAt(from).from === from;
  const blocks = mark.changes.flatMap((change, i) =>
    isBlock(change) && touches(change, within) ? suggestedBlocks(mark, i, pen, view) : [],
  );
  const inline = mark.changes.filter((change) => !isBlock(change));
  const attributes = { class: classOf("reformatted", pen), style: `--hue: ${pen.hue}` };
  const formatted = mark.formatted.map(({ from, to }) => (from < to ? { from, to, attributes } : { paragraph: from, attributes }));
  return [...blocks, ...formatted, ...redline(pen, inline, within)];
}

/** New paragraphs and rows stand by themselves. Within the next paragraph they would seem to have its number, or its cell. */
function suggestedBlocks({ item, changes }: SuggestionMark, i: number, pen: Pen, view: TextView): Decoration[] {
  const [{ from: above }, { new: words, slice, labels }] = [changes[i], item.patches[i]];
  const key = `${keyOf(pen)} ${i} ${words}`;
  let done = 0;
  const next = (line: string): Range => ({ from: done, to: (done += line.length + 1) });
  const rows = slice && gridOf(clipOfSlice(slice));
  if (rows) {
    return rows.map((row, y) => {
      const cells = row.map(({ text }) => next(text));
      const drawRow = () => h("tr", { class: "suggested-row" }, ...cells.map((cell) => h("td", {}, drawNewWords(pen, words, cell))));
      const draw = (isInTable: boolean) => (isInTable ? drawRow() : h("table", { class: "ruled" }, h("tbody", {}, drawRow())));
      return { above, key: `${key} ${y}`, isRow: true, draw };
    });
  }
  const lines = words.slice(0, -1).split("\n").map(next);
  const looks = lines.map((_, n) => view.layout.suggestedParagraph?.(above, slice?.paragraphs?.[n], labels?.[n]));
  const drawLine = (line: Range, n: number) => h("div", looks[n] ?? {}, drawNewWords(pen, words, line));
  return [{ above, key: key + JSON.stringify(looks), draw: () => h("div", { class: "suggested-block" }, ...lines.map(drawLine)) }];
}

/** Draws a range of a suggestion's new words, and strikes through those that another would delete. */
function drawNewWords(pen: Pen, words: string, range: Range, name = "suggested"): HTMLElement {
  const shown = (from: number, to: number) => withPilcrows(words.slice(Math.max(from, range.from), Math.min(to, range.to)));
  const parts: Child[] = [];
  let done = 0;
  for (const { key, item } of pen.onTop ?? []) {
    const from = countUnits(words, item.on!.at);
    const to = from + item.on!.old.length;
    parts.push(shown(done, from), h("del", { class: "struck", style: `--hue: ${hueOf(item)}`, "data-mark": key }, shown(from, to)));
    done = to;
  }
  const attributes = {
    class: classOf(name, pen),
    style: `--hue: ${pen.hue}`,
    spellcheck: "false",
    "data-mark": pen.key,
    ...overlay(onlySuggested),
  };
  return h("ins", attributes, ...parts, shown(done, range.to));
}
