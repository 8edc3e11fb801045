// A key deletes what the person chose. It spares what others put into the selection after it was made, and what
// arrived too lately to have been read. Nothing here knows of the browser.

import type { Change } from "../sync/change";
import { joinRanges, movePosition, moveRange, overlaps, type Range, type Side, takingIn } from "../sync/positions";
import { reach, reactionMs } from "../sync/typing";

/** Every change moves every arrival. */
const mostArrivals = 5000;

interface Arrival extends Range {
  time: number;
  /** It went into the selection. */
  intruded: boolean;
}

const isNear = (range: Range, { from, to }: Range) => overlaps(range, { from: from - reach, to: to + reach });

/** What others have lately written on the screen, or at the selection since it was made. */
export class Arrivals {
  private all: Arrival[] = [];
  /** When others deleted the cursor's neighbour on a side, so that a key would take the next character instead. */
  private bared = new Map<Side, number>();
  /** Where the selection began, once others have deleted its first characters. It stays before what they write there. */
  private front?: number;
  /** Where the selection began, before all that others have written there since. */
  private start?: number;

  constructor(private now = () => performance.now()) {}

  /**
   * Takes in others' changes, each to the result of the one before. The ranges are from before the first.
   * It reports whether it could keep count of them. If not, the selection must end.
   */
  hear(changes: readonly Change[], selection: Range, screen: Range): boolean {
    const time = this.now();
    this.all = this.all.filter((arrival) => arrival.from < arrival.to && (this.isFresh(arrival.time) || isNear(arrival, selection)));
    for (const change of changes) {
      if (change.from < change.to && change.from < selection.to && selection.from <= change.to) this.bared.set(-1, time);
      if (change.from < change.to && change.from <= selection.to && selection.from < change.to) this.bared.set(1, time);
      if (this.all.length > mostArrivals) return this.giveUp(time);
      if (selection.from < selection.to && change.from <= selection.from && selection.from < change.to) this.front ??= change.from;
      this.front &&= movePosition(this.front, [change], -1);
      if (selection.from < selection.to) this.start = movePosition(this.start ?? selection.from, [change], -1);
      this.move(change);
      selection = selection.from < selection.to ? moveRange(selection, [change]) : moveCursor(selection.to, change);
      screen = takingIn(screen, change);
      const words = { from: change.from, to: change.from + change.insert.length };
      if (change.insert !== "" && (isNear(words, selection) || isNear(words, screen)))
        this.all.push({ ...words, time, intruded: overlaps(words, selection) });
    }
    return true;
  }

  /** Takes in the person's own changes, which end the selection. */
  follow(changes: readonly Change[]): void {
    this.reselect();
    for (const change of changes) this.move(change);
  }

  /** The person has moved the cursor, or an end of the `selection`. What went into that stays spared while it is inside. */
  reselect(selection?: Range): void {
    for (const arrival of this.all) arrival.intruded &&= !!selection && overlaps(arrival, selection);
    this.all = this.all.filter(({ intruded, time }) => intruded || this.isFresh(time));
    this.bared.clear();
    this.front = this.start = undefined;
  }

  /** The person has chosen all that is there, read or not. */
  clear(): void {
    this.all = [];
    this.reselect();
  }

  /** Someone who is deleting is not reading, and nobody reads what is out of sight. So each deleting key starts the wait afresh. */
  noteDeleting(inSight: boolean): void {
    const renewed = (time: number) => (inSight && !this.isFresh(time) ? time : this.now());
    for (const arrival of this.all) arrival.time = renewed(arrival.time);
    for (const [side, time] of this.bared) this.bared.set(side, renewed(time));
  }

  /** Whether a key may take a range at a cursor. Half of a word or of a character would be worse than none. */
  allows(range: Range, cursor: number): boolean {
    const isBared = (side: Side) => this.isFresh(this.bared.get(side) ?? -Infinity);
    if ((range.from < cursor && isBared(-1)) || (range.to > cursor && isBared(1))) return false;
    return !this.unread().some((words) => overlaps(words, range));
  }

  /** The parts of a selected range that the person chose. The first starts where it does, and may be empty. */
  chosen(range: Range): Range[] {
    const spared = this.unread().filter((words) => overlaps(words, range));
    const starts = [range.from, ...spared.map(({ to }) => to)];
    const parts = starts.map((from, i) => ({ from, to: Math.max(from, spared[i]?.from ?? range.to) }));
    return parts.filter(({ from, to }, i) => i === 0 || from < to);
  }

  /** Where the words go that are typed over the selection, if not at its start: a colleague who wrote there may be typing on. */
  get insertionPoint(): number | undefined {
    return this.front;
  }

  /** What others have written just in front of a selection since it was made. */
  leadOf({ from }: Range): Range {
    return { from: Math.min(this.start ?? from, from), to: from };
  }

  /** For a moment, everything counts as new. */
  private giveUp(time: number): false {
    this.all = [{ from: 0, to: Infinity, time, intruded: false }];
    this.front = this.start = undefined;
    return false;
  }

  private unread(): Range[] {
    return joinRanges(this.all.filter(({ from, to, intruded, time }) => from < to && (intruded || this.isFresh(time))));
  }

  private isFresh(time: number): boolean {
    return this.now() - time < reactionMs;
  }

  private move(change: Change): void {
    for (const arrival of this.all) if (change.from <= arrival.to) Object.assign(arrival, moveRange(arrival, [change]));
  }
}

function moveCursor(cursor: number, change: Change): Range {
  const moved = movePosition(cursor, [change], -1);
  return { from: moved, to: moved };
}
