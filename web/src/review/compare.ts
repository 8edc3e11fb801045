// A rough comparison of two texts, only for showing. What restoring changes is worked out by the cluster.

export interface Difference {
  before: string;
  old: string;
  now: string;
  after: string;
}

/** The paragraphs that one text has and the other lacks, in pairs where they stand at the same place. One that has moved is in both places. */
export function differingParagraphs(oldText: string, newText: string): Difference[] {
  const [olds, news] = [oldText, newText].map((text) => text.split("\n").filter((line) => line.trim() !== ""));
  const differences: Difference[] = [];
  let [i, j] = [0, 0];
  for (const [oldEnd, newEnd] of [...equalLines(olds, news, [0, 0], [olds.length, news.length]), [olds.length, news.length]]) {
    while (i < oldEnd || j < newEnd) differences.push(trimWords(i < oldEnd ? olds[i++] : "", j < newEnd ? news[j++] : ""));
    [i, j] = [oldEnd + 1, newEnd + 1];
  }
  return differences;
}

/** The index of a line in the old text, and in the new. */
type Pair = [number, number];

/** Pairs lines between two places, in order: those at either end, then those that each text has once, and so on between those. */
export function* equalLines(olds: string[], news: string[], [i, j]: Pair, [oldEnd, newEnd]: Pair): Generator<Pair> {
  while (i < oldEnd && j < newEnd && olds[i] === news[j]) yield [i++, j++];
  const tail: Pair[] = [];
  while (i < oldEnd && j < newEnd && olds[oldEnd - 1] === news[newEnd - 1]) tail.push([--oldEnd, --newEnd]);
  const anchors = inOrder(likelyPairs(placesOf(olds, i, oldEnd), placesOf(news, j, newEnd)));
  for (const anchor of anchors) {
    yield* equalLines(olds, news, [i, j], anchor);
    yield anchor;
    [i, j] = [anchor[0] + 1, anchor[1] + 1];
  }
  if (anchors.length > 0) yield* equalLines(olds, news, [i, j], [oldEnd, newEnd]);
  yield* tail.reverse();
}

/** The indexes of each line of a range. */
function placesOf(lines: string[], from: number, to: number): Map<string, number[]> {
  const places = new Map<string, number[]>();
  for (let at = from; at < to; at++) {
    if (!places.has(lines[at])) places.set(lines[at], []);
    places.get(lines[at])!.push(at);
  }
  return places;
}

/** Pairs the lines that each text has once. If there are none, it pairs a line's first copy with its first, and so on. */
function likelyPairs(inOlds: Map<string, number[]>, inNews: Map<string, number[]>): Pair[] {
  const all = [...inOlds].map(([line, olds]) => [olds, inNews.get(line) ?? []]);
  const unique = all.filter(([olds, news]) => olds.length === 1 && news.length === 1);
  return (unique.length > 0 ? unique : all)
    .flatMap(([olds, news]) => olds.slice(0, news.length).map((at, n): Pair => [at, news[n]]))
    .sort(([a], [b]) => a - b);
}

/** As many of the pairs as are in the same order in both texts. */
function inOrder(pairs: Pair[]): Pair[] {
  type Chain = { last: Pair; earlier?: Chain };
  const best: Chain[] = []; // Of each length, the one that ends soonest.
  for (const pair of pairs) {
    const length = best.findLastIndex(({ last }) => last[1] < pair[1]) + 1;
    best[length] = { last: pair, earlier: best[length - 1] };
  }
  const longest: Pair[] = [];
  for (let chain = best.at(-1); chain; chain = chain.earlier) longest.push(chain.last);
  return longest.reverse();
}

/** Sets apart the whole words that two lines have in common at either end. */
export function trimWords(oldLine: string, newLine: string): Difference {
  const [olds, news] = [oldLine, newLine].map((line) => line.split(/(?<= )/));
  const most = Math.min(olds.length, news.length);
  let [head, tail] = [0, 0];
  while (head < most && olds[head] === news[head]) head++;
  while (head + tail < most && olds.at(-1 - tail) === news.at(-1 - tail)) tail++;
  const middle = (words: string[]) => words.slice(head, words.length - tail).join("");
  return { before: olds.slice(0, head).join(""), old: middle(olds), now: middle(news), after: olds.slice(olds.length - tail).join("") };
}
