// Suggestions, comments and conflicts at their positions in the view.

import type { AtVersion, Comment, Conflict, Suggestion } from "../client";
import { type Change, countPoints } from "../sync/change";
import { joinRanges, moveRange, type Range } from "../sync/positions";
import { agentHue, authorName, hue } from "../ui/words";

interface MarkOf<Kind, Item> extends Range {
  kind: Kind;
  /** Unique among all kinds. */
  key: string;
  item: AtVersion<Item>;
}

export type SuggestionMark = MarkOf<"suggestions", Suggestion> & { changes: Change[]; formatted: Range[] };
export type CommentMark = MarkOf<"comments", Comment>;
export type ConflictMark = MarkOf<"conflicts", Conflict>;
export type Mark = SuggestionMark | CommentMark | ConflictMark;

/** Also the name of the API's list. */
export type Kind = Mark["kind"];

export function toMark(kind: Kind, item: Mark["item"], position: (offset: number) => number): Mark {
  const key = `${kind} ${item.id}`;
  if (!("patches" in item)) return { kind, key, item, from: position(item.from), to: position(item.to) } as Mark;
  const changes = item.patches.map(({ at, old, new: insert }) => {
    const strikes = item.state === "pending" && !item.part;
    return { from: position(at), to: position(strikes ? at + countPoints(old) : at), insert: item.part ? "" : insert };
  });
  const formatted = (item.formats ?? []).map(({ from, to, look }) => ({ from: position(from), to: position(look ? to : from) }));
  const places = joinRanges([...changes, ...formatted]);
  const at = item.at ? position(item.at) : 0;
  return { kind: "suggestions", key, item, changes, formatted, from: places[0]?.from ?? at, to: places.at(-1)?.to ?? at };
}

export function moveMark(mark: Mark, changes: readonly Change[]): void {
  Object.assign(mark, moveRange(mark, changes));
  if (mark.kind !== "suggestions") return;
  mark.changes = mark.changes.map((change) => ({ ...change, ...moveRange(change, changes) }));
  mark.formatted = mark.formatted.map((range) => moveRange(range, changes));
}

/** What has become of a comment's words. One from the other side may be on words that are only in a pending change of theirs. */
export function wordsOf(mark: Mark, all: readonly Mark[]): "there" | "proposed" | "gone" {
  if (mark.from < mark.to) return "there";
  const bringsThem = (other: Mark) =>
    other.kind === "suggestions" &&
    !!other.item.theirs &&
    other.item.state === "pending" &&
    other.changes.some(({ from, to, insert }) => from <= mark.from && mark.to <= to && insert !== "");
  return mark.kind === "comments" && mark.item.from_file && all.some(bringsThem) ? "proposed" : "gone";
}

/** The order of the text. */
export const byPlace = (a: Pick<Mark, "from" | "key">, b: Pick<Mark, "from" | "key">) =>
  a.from - b.from || Number(a.key > b.key) - Number(a.key < b.key);

const [redHue, pinkHue, blueHue] = [25, 345, 245];

/** Of the other side's changes, only the untracked ones are red. */
export function hueOf({
  author,
  agent,
  theirs,
  untracked,
}: Pick<Suggestion, "author" | "theirs" | "untracked"> & { agent?: boolean }): number {
  if (untracked) return redHue;
  const own = agent ? agentHue : hue(authorName(author));
  return theirs && (own === redHue || own === pinkHue) ? blueHue : own;
}

/** Shows each end of a paragraph, which would otherwise be invisible. */
export const withPilcrows = (text: string) => text.replace(/\r?\n/g, "¶\n");
