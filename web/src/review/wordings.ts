import type { Conflict } from "../client";

type Rival = Conflict["rivals"][number];

/** What one author did to a conflict's original words. They would read `before`, `inserted` and `after`. */
export interface Wording {
  author: string;
  before: string;
  deleted: string;
  inserted: string;
  after: string;
}

/** An edit of no more than this may be one of a run of keystrokes. */
const keystrokeUnits = 12;

/** One wording for each rival, or for each person's run of keystrokes. */
export function wordings({ original, rivals }: Conflict): Wording[] {
  return runs(rivals).map((run) => {
    const pieces = run.map((rival) => rival.deleted ?? "");
    const inserted = run.map((rival) => rival.text).join("");
    // Backspace deletes from the end.
    const deleted = original.includes(pieces.join("")) ? pieces.join("") : pieces.toReversed().join("");
    // The rest of the original is kept only if it is clear where in it the change was made.
    const sides = deleted === "" ? [] : original.split(deleted);
    const [before, after] = sides.length === 2 ? sides : ["", ""];
    return { author: run[0].author, before, deleted, inserted, after };
  });
}

function runs(rivals: Rival[]): Rival[][] {
  const all: Rival[][] = [];
  const writerOf = ({ id }: Rival) => id.replace(/:\d+$/, "");
  const isKeystroke = (rival: Rival) => rival.text.length <= keystrokeUnits && (rival.deleted ?? "").length <= 1;
  for (const rival of rivals) {
    const run = isKeystroke(rival) && all.findLast(([first]) => writerOf(first) === writerOf(rival));
    if (run) run.push(rival);
    else all.push([rival]);
  }
  return all;
}
