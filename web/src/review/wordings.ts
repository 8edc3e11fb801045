import type { Conflict } from "../client";

type Rival = Conflict["rivals"][number];

/** What one author did to a conflict's original words. They would read `before`, `inserted` and `after`. */
export interface Wording {
  author: string;
  before: string;
  deleted: string;
  inserted: string;
  after: string;
  /** False if it is not known where in the original the change was made. It can then be shown, but not chosen. */
  isWhole: boolean;
}

/** The wordings of a conflict. A listing does not say where each edit was made, so some cannot be told. */
export interface Wordings {
  original: string;
  /** False if the original is in pieces. */
  isWhole: boolean;
  /** One for each rival, or for each person's run of keystrokes. Changes that cannot be put together have only their author. */
  rivals: (Wording | { author: string })[];
}

/** A run of one writer's edits, less what they typed and took back. */
interface Run {
  author: string;
  deleted: string[];
  inserted: string;
  takenBack: string[];
  isOnePatch: boolean;
  isCertain: boolean;
}

/** An edit of no more than this may be one of a run of keystrokes. */
const keystrokeUnits = 12;
/** A conflict lists no more rivals. */
const mostRivals = 20;
/** It stands between words that were not next to each other. */
const gap = " … ";

/** `now` is the text in the conflict's place. */
export function wordings(conflict: Conflict, now: string): Wordings {
  const mayLackEdits = conflict.rivals.length >= mostRivals;
  const runs = byWriter(conflict.rivals).map((edits) => runOf(edits, now, mayLackEdits));
  const isTypo = (piece: string) => runs.some((run) => run.takenBack.includes(piece)) && !runs.some((run) => run.deleted.includes(piece));
  const pieces = conflict.original.split(gap).filter((piece) => !isTypo(piece));
  const [original, isWhole] = [pieces.join(gap), pieces.length <= 1];
  const rivals = runs.map((run) => {
    const { author, inserted } = run;
    // Backspace deletes from the end.
    const replacesAll = isWhole && [run.deleted, run.deleted.toReversed()].some((parts) => parts.join("") === original);
    if (!run.isCertain || !(replacesAll || run.isOnePatch)) return { author };
    const isOnlyChange = runs.every((other) => other === run || other.author !== author);
    if (replacesAll)
      return { author, before: "", deleted: original, inserted, after: "", isWhole: isOnlyChange && !inserted.includes(gap) };
    const deleted = run.deleted.join("");
    const sides = deleted === "" ? [] : original.split(deleted);
    const isPlaced =
      isWhole && isOnlyChange && !mayLackEdits && sides.length === 2 && original.indexOf(deleted) === original.lastIndexOf(deleted);
    const [before, after] = isPlaced ? sides : ["", ""];
    return { author, before, deleted, inserted, after, isWhole: isPlaced };
  });
  return { original, isWhole, rivals };
}

const isKeystroke = (rival: Rival) => rival.text.length <= keystrokeUnits && (rival.deleted ?? "").length <= 1;

function byWriter(rivals: Rival[]): Rival[][] {
  const all: Rival[][] = [];
  const writerOf = ({ id }: Rival) => id.replace(/:\d+$/, "");
  for (const rival of rivals) {
    const run = isKeystroke(rival) && all.findLast(([first]) => writerOf(first) === writerOf(rival));
    if (run) run.push(rival);
    else all.push([rival]);
  }
  return all;
}

/** Takes each keystroke to follow the one before. That was so only if the text has the result. */
function runOf(edits: Rival[], now: string, mayLackEdits: boolean): Run {
  const isOnePatch = edits.length === 1 && !edits[0].scattered;
  const run: Run = { author: edits[0].author, deleted: [], inserted: "", takenBack: [], isOnePatch, isCertain: true };
  for (const { deleted, text } of edits) {
    if (deleted && run.inserted.endsWith(deleted)) {
      run.inserted = run.inserted.slice(0, -deleted.length);
      run.takenBack.push(deleted);
    } else if (deleted) run.deleted.push(deleted);
    run.inserted += text;
  }
  if (edits.some(isKeystroke)) run.isCertain = !mayLackEdits && (edits.length === 1 || now.includes(run.inserted));
  return run;
}
