// Says which of others' changes the person cannot have read when they press a key, and when one run of keys ends and the next begins.

import { type Change, growth } from "./change";
import { moveSelected, type Range, type Side, touches } from "./positions";
import { type Claim, type Erasure, type Key, Run } from "./run";
import { type Cell, mostCells, Stretch, type Taken, type Unread } from "./stretch";
import { reach, reactionMs, type Sliced, type Unit } from "./typing";

/** Someone who has put the cursor at some words takes this long to see that they have changed, read the new ones and think again. */
const readingMs = 2000;
/** After a key that deleted nothing in the view, and a notice, a pause of this length means that they have looked. */
const lookingMs = 1000;
/** Further from the cursor than any click on the screen, as a rule. What is deleted out there is not remembered. */
const screenUnits = 10_000;

/** A change to the view. Someone else's has a `base`, unless it is too far away or too long to matter. */
interface Step {
  time: number;
  order: number;
  /** The selection before it. */
  selection: Range;
  change: Change;
  taken: readonly Taken[];
  base?: string;
  isMove?: boolean;
}

export class Aim {
  private selection: Range = { from: 0, to: 0 };
  /** The first step since the person last moved the selection, and its outermost characters then. */
  private placed = { order: 0, first: "", last: "" };
  private steps: Step[] = [];
  private count = 0;
  private run?: Run;
  /** The insertion point that the view was last given. To put the cursor there is no move of the person's. */
  private offered?: number;
  private lastKey = { time: -Infinity, wasSpared: false };

  /** `view` must have all that this has been told of, and no more. */
  constructor(
    private view: Sliced,
    private now = () => performance.now(),
  ) {}

  select(range: Range): void {
    if (range.from === this.selection.from && range.to === this.selection.to) return;
    if (range.from === this.offered && range.to === this.offered) return void (this.selection = range);
    this.place(range);
    if (!this.isRunning || !this.run!.touches(range)) return void (this.run = undefined);
    this.run!.select(range, this.placed.first, this.placed.last);
    this.lastKey.time = this.now();
  }

  /** Whether `hear` should be told what a change at about this range takes. */
  minds({ from, to }: Range): boolean {
    return to - from <= mostCells && touches({ from: from - screenUnits, to: to + screenUnits }, this.selection);
  }

  /** Takes in someone else's change to the view, or a move of their words past the person's own. */
  hear(change: Change, { taken = [], base, isMove }: Partial<Step> = {}): void {
    const step = this.log({ change, taken, base, isMove });
    if (this.run) follow(this.run, step, base === undefined ? undefined : { base, order: step.order, isUnnoticed: true });
    this.selection = moveSelected(this.selection, [change]);
    this.offered = undefined;
  }

  /** Backspace (-1) or Delete (1) at the cursor. It gives nothing if the key can simply act on the view. */
  erase(cursor: number, side: Side, unit: Unit): Erasure | undefined {
    this.select({ from: cursor, to: cursor });
    if (this.lastKey.wasSpared && this.hasLooked) this.forget();
    const erasure = this.current()?.erase(cursor, side, unit);
    if (!erasure) return undefined;
    this.lastKey = { time: this.now(), wasSpared: erasure.deleted.length === 0 };
    this.selection = erasure.deleted[0] ?? { from: erasure.cursor, to: erasure.cursor };
    return erasure;
  }

  /** Where words go that are typed over a selection, if an unread change is there. */
  insertionPoint(selection: Range): number | undefined {
    this.select(selection);
    this.offered = this.current()?.insertionPoint;
    return this.offered;
  }

  /** Whether a selection has none of what the person meant to select, since that had just gone. */
  hasMissed(selection: Range): boolean {
    this.select(selection);
    return !!this.current()?.hasMissed;
  }

  /** Takes in the person's sorted changes. `describe` is asked only if they are at the selection, and short. */
  type(changes: readonly Change[], describe: () => Key): void {
    const span = { from: changes[0].from, to: changes.at(-1)!.to };
    const isKey = span.to - span.from <= mostCells && (touches(span, this.selection) || span.from === this.offered);
    if (!isKey || !this.current()?.type(describe())) this.forget();
    for (const change of changes.toReversed()) this.log({ change, taken: [] });
    const cursor = changes[0].to + growth(changes[0]);
    this.place({ from: cursor, to: cursor });
    this.lastKey = { time: this.now(), wasSpared: false };
  }

  /** What the cluster has yet to be told of the run. */
  claim(): Claim | undefined {
    return this.run?.stretch.isLost ? undefined : this.run?.claim();
  }

  meet(): void {
    this.run?.meet();
  }

  /** The run's place, if that is in a conflict. */
  get contested(): Cell[] {
    return this.isRunning ? this.run!.contested : [];
  }

  /** The person has turned to something else, such as a card, which may itself change the text at the cursor. */
  leave(): void {
    this.run = undefined;
    this.placed.order = Infinity;
  }

  /** From now on the person knows all that is in the view. */
  forget(): void {
    this.run = undefined;
    this.steps = [];
    this.lastKey.wasSpared = false;
  }

  private place({ from, to }: Range): void {
    this.selection = { from, to };
    this.offered = undefined;
    const [first, last] = from < to ? [this.view.slice(from, from + 1), this.view.slice(to - 1, to)] : ["", ""];
    this.placed = { order: this.count, first, last };
  }

  private log(made: Omit<Step, "time" | "order" | "selection">): Step {
    const step = { ...made, time: this.now(), order: this.count++, selection: this.selection };
    // They are dropped in batches, since a busy document brings thousands a second.
    if (step.time - this.steps[0]?.time > 2 * readingMs) this.steps = this.steps.filter(({ time }) => step.time - time < readingMs);
    this.steps.push(step);
    return step;
  }

  /** Nobody can have looked at words that went on changing while they paused. */
  private get hasLooked(): boolean {
    const since = this.now() - lookingMs;
    const latest = this.isRunning ? this.run!.latestChange : undefined;
    return this.lastKey.time <= since && !this.steps.some(({ order, time }) => order === latest && time > since);
  }

  private get isRunning(): boolean {
    return !!this.run && !this.run.stretch.isLost && this.now() - this.lastKey.time < readingMs;
  }

  /** The run that the next key belongs to. */
  private current(): Run | undefined {
    if (!this.isRunning) this.run = this.begin();
    return this.run?.stretch.isLost ? undefined : this.run;
  }

  /** Goes back to the text as the person knew it, and follows what has happened there since. */
  private begin(): Run | undefined {
    const [now, { placed }] = [this.now(), this];
    const steps = this.steps.filter(({ time }) => now - time < readingMs);
    let range = { from: Math.max(0, this.selection.from - reach), to: this.selection.to + reach };
    for (const { change } of steps.toReversed()) range = before(range, change);
    if (range.to - range.from > mostCells) return undefined;

    const run = new Run(new Stretch(range));
    const later = steps.filter(({ order }) => order >= placed.order);
    const hear = (step: Step) => {
      const { base, order, time } = step;
      const isUnnoticed = now - time < reactionMs;
      follow(run, step, base !== undefined && (isUnnoticed || order >= placed.order) ? { base, order, isUnnoticed } : undefined);
    };
    steps.slice(0, steps.length - later.length).forEach(hear);
    run.select(later[0]?.selection ?? this.selection, placed.first, placed.last);
    later.forEach(hear);
    run.stretch.spell(this.view);
    return run;
  }
}

function follow(run: Run, { change, taken, isMove }: Step, unread?: Unread): void {
  if (isMove) run.move(change);
  else run.hear(change, taken, unread);
}

/** Where a range was before a change, with all of that change if it touches the range. */
function before({ from, to }: Range, change: Change): Range {
  const end = change.from + change.insert.length;
  if (change.from > to) return { from, to };
  if (end < from) return { from: from - growth(change), to: to - growth(change) };
  return { from: Math.min(from, change.from), to: Math.max(to, end) - growth(change) };
}
