// What a key deletes, and where its words go, while others write at the same place. Nothing here knows of the browser.

import type { Aim } from "../sync/aim";
import type { Change } from "../sync/change";
import type { FlatText } from "../sync/flat-text";
import type { Range, Side } from "../sync/positions";
import { deletedRange, type Unit } from "../sync/typing";
import type { Arrivals } from "./arrivals";
import { keepingLines } from "./own-lines";

/** The view as a key finds it. */
export interface Pressed {
  selection: Range & { cells?: boolean };
  /** The key will change the text, and not suggest a change. */
  isDirect: boolean;
  /** The selection's head is on the screen. */
  isInSight: boolean;
}

export interface Outcome {
  /** Sorted. Some may do nothing. */
  changes: Change[];
  /** The key has left something that it would have taken, had nobody else written there. */
  hasSpared: boolean;
  /** Where the cursor goes, if all that the key was aimed at has gone already. */
  cursor?: number;
}

const lengthOf = (ranges: Range[]) => ranges.reduce((length, { from, to }) => length + to - from, 0);

export class Keyboard {
  constructor(
    private text: FlatText,
    private arrivals: Arrivals,
    private aim: Aim,
  ) {}

  /** Deletes what the person chose of sorted ranges, and puts one of `inserts` in the place of each. */
  replace(ranges: Range[], inserts: string[], pressed: Pressed): Outcome {
    const hasMissed = pressed.isDirect && lengthOf(ranges) > 0 && this.aim.hasMissed(pressed.selection);
    const chosen = hasMissed ? [[{ from: ranges[0].from, to: ranges[0].from }]] : this.chosen(ranges, pressed);
    const hasSpared = lengthOf(chosen.flat()) < lengthOf(ranges);
    const { from, to, cells } = pressed.selection;
    for (const [i, range] of (from < to || cells ? ranges : []).entries()) {
      const lead = cells ? { from: range.from, to: range.from } : this.arrivals.leadOf(range);
      chosen[i] = keepingLines(this.text, range, chosen[i], lead, inserts[i] ?? "");
    }
    const at = this.insertionPoint(ranges[0], inserts[0], pressed);
    if (at !== ranges[0].from) chosen[0].unshift({ from: at, to: at });
    const changes = chosen.flatMap((parts, i) => parts.map(({ from, to }, j) => ({ from, to, insert: (j === 0 && inserts[i]) || "" })));
    return { changes, hasSpared };
  }

  /** Backspace (-1) or Delete (1) at a cursor. At words that others have just changed, it acts on the text as the person knew it. */
  erase(side: Side, unit: Unit, pressed: Pressed): Outcome {
    const { from } = pressed.selection;
    const aimed = pressed.isDirect && this.aim.erase(from, side, unit);
    if (!aimed) return this.replace([deletedRange(this.text, from, side, unit)], [""], pressed);
    this.arrivals.noteDeleting(pressed.isInSight);
    if (aimed.deleted.length === 0) return { changes: [], hasSpared: true, cursor: aimed.cursor };
    const hasSpared = aimed.deleted.some((range) => this.hasUnseen(range));
    return { changes: hasSpared ? [] : aimed.deleted.map((range) => ({ ...range, insert: "" })), hasSpared };
  }

  /** Notes that some ranges are about to be deleted, and cuts each down to the parts that the person chose. */
  chosen(ranges: Range[], { selection, isInSight }: Pressed): Range[][] {
    const { arrivals } = this;
    if (lengthOf(ranges) === 0) return ranges.map((range) => [range]);
    arrivals.noteDeleting(isInSight);
    if (selection.from < selection.to || selection.cells) return ranges.map((range) => arrivals.chosen(range));
    return ranges.map((range) => (arrivals.allows(range, selection.from) ? [range] : []));
  }

  /** Whether others have written in a range too lately for the person to have read it. */
  hasUnseen(range: Range): boolean {
    return lengthOf(this.arrivals.chosen(range)) < lengthOf([range]);
  }

  /** Where the words go that take the place of a range. They keep clear of a colleague's, who may be typing on. */
  private insertionPoint(range: Range, words: string, { selection: { from, to, cells }, isDirect }: Pressed): number {
    if (cells || range.from !== from) return range.from;
    const aimed = isDirect && range.to >= to && words !== "" ? this.aim.insertionPoint({ from, to }) : undefined;
    return aimed ?? Math.min(this.arrivals.insertionPoint ?? from, from);
  }
}
