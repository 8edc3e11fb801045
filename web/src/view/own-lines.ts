// A deletion spares what others have put into the selection. Those words must stay in their own paragraph: joined to the
// next one, they would take its place, and it would lose its style and its number.

import type { FlatText } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { lineEndAt } from "../sync/typing";

/**
 * Takes out of the chosen parts of a range the line ends that keep others' words apart from what is left around them.
 * The first part starts where the range does. `lead` is what others have written between there and where the selection began.
 */
export function keepingLines(text: FlatText, range: Range, parts: Range[], lead: Range, words: string): Range[] {
  const gaps = parts.map(({ to }, i) => ({ from: to, to: parts[i + 1]?.from ?? range.to }));
  const spared = [...(text.lineAt(lead.from).from === lead.from ? [lead] : []), ...gaps].filter(({ from, to }) => from < to);
  const feeds = spared.map(({ to }) => text.lineAt(to - 1).to).filter((feed) => feed < range.to);
  const head = text.lineAt(range.from);
  const hasHead = head.from < range.from || (words !== "" && !words.endsWith("\n"));
  if (feeds.length > 0 && hasHead) feeds.unshift(head.to);
  return feeds.reduce((rest, feed) => without(rest, { from: feed + 1 - lineEndAt(text, feed).length, to: feed + 1 }), parts);
}

function without(parts: Range[], kept: Range): Range[] {
  return parts.flatMap((part) => {
    if (kept.to <= part.from || part.to <= kept.from) return [part];
    return [
      { from: part.from, to: Math.max(part.from, kept.from) },
      { from: Math.min(part.to, kept.to), to: part.to },
    ];
  });
}
