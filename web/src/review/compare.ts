// A rough comparison of two texts, only for showing. What restoring changes is worked out by the cluster.

export interface Difference {
  before: string;
  old: string;
  now: string;
  after: string;
}

/** The paragraphs that one text has and the other lacks, in pairs where they stand at the same place. Order is not compared. */
export function differingParagraphs(oldText: string, newText: string): Difference[] {
  const [olds, news] = [oldText, newText].map((text) => text.split("\n").filter((line) => line.trim() !== ""));
  const [oldRuns, newRuns] = [runsNotIn(olds, news), runsNotIn(news, olds)];
  return oldRuns.flatMap((run, i) => {
    const length = Math.max(run.length, newRuns[i].length);
    return Array.from({ length }, (_, j) => trimWords(run[j] ?? "", newRuns[i][j] ?? ""));
  });
}

/** The lines that lie before, between and after those that both texts have. */
function runsNotIn(lines: string[], others: string[]): string[][] {
  const left = new Map<string, number>();
  for (const line of others) left.set(line, (left.get(line) ?? 0) + 1);
  const runs: string[][] = [[]];
  for (const line of lines) {
    const count = left.get(line) ?? 0;
    if (count === 0) runs.at(-1)!.push(line);
    else runs.push([]);
    left.set(line, Math.max(0, count - 1));
  }
  return runs;
}

function trimWords(oldLine: string, newLine: string): Difference {
  const [olds, news] = [oldLine, newLine].map((line) => line.split(/(?<= )/));
  const most = Math.min(olds.length, news.length);
  let [head, tail] = [0, 0];
  while (head < most && olds[head] === news[head]) head++;
  while (head + tail < most && olds.at(-1 - tail) === news.at(-1 - tail)) tail++;
  const middle = (words: string[]) => words.slice(head, words.length - tail).join("");
  return { before: olds.slice(0, head).join(""), old: middle(olds), now: middle(news), after: olds.slice(olds.length - tail).join("") };
}
