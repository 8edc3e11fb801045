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
  edits: number;
  mayLackKeys: boolean;
}

/** An edit of no more than this may be one of a run of keystrokes. */
const keystrokeUnits = 12;
/** A conflict lists no more rivals. */
const mostRivals = 20;
/** If a rival's words could be in more places than this, the others' are not looked for. */
const mostWays = 100;
/** It stands between words that were not next to each other. */
const gap = " … ";

/** `now` is the text in the conflict's place. */
export function wordings(conflict: Conflict, now: string): Wordings {
  const mayLackEdits = conflict.rivals.length >= mostRivals;
  const runs = byWriter(conflict.rivals).map((edits) => runOf(edits, mayLackEdits));
  const isTypo = (piece: string) => runs.some((run) => run.takenBack.includes(piece)) && !runs.some((run) => run.deleted.includes(piece));
  const pieces = conflict.original.split(gap).filter((piece) => !isTypo(piece));
  const [original, isWhole] = [pieces.join(gap), pieces.length <= 1];
  const rivals = runs.map((run) => {
    const { author, inserted } = run;
    // Backspace deletes from the end.
    const replacesAll = isWhole && [run.deleted, run.deleted.toReversed()].some((parts) => parts.join("") === original);
    if (run.mayLackKeys || !(replacesAll || run.isOnePatch)) return { author };
    if (run.edits > 1 && !standsIn(now, run, runs)) return { author };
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
function runOf(edits: Rival[], mayLackEdits: boolean): Run {
  const isOnePatch = edits.length === 1 && !edits[0].scattered;
  const mayLackKeys = mayLackEdits && edits.some(isKeystroke);
  const run: Run = { author: edits[0].author, deleted: [], inserted: "", takenBack: [], isOnePatch, edits: edits.length, mayLackKeys };
  for (const { deleted, text } of edits) {
    if (deleted && run.inserted.endsWith(deleted)) {
      run.inserted = run.inserted.slice(0, -deleted.length);
      run.takenBack.push(deleted);
    } else if (deleted) run.deleted.push(deleted);
    run.inserted += text;
  }
  return run;
}

/** Whether a text has a run's words, in whichever way the other runs' words are taken out of it. */
function standsIn(now: string, run: Run, runs: Run[]): boolean {
  if (run.inserted === "") return true;
  let rests = new Set([now]);
  for (const words of runs.flatMap((other) => (other === run ? [] : other.inserted.split(gap))).filter(Boolean)) {
    const shorter = new Set<string>();
    let ways = 0;
    for (const rest of rests) {
      for (let at = rest.indexOf(words); at >= 0; at = rest.indexOf(words, at + 1)) {
        if (++ways > mostWays) return false;
        shorter.add(rest.slice(0, at) + rest.slice(at + words.length));
      }
    }
    rests = shorter;
  }
  return rests.size > 0 && [...rests].every((rest) => rest.includes(run.inserted));
}
