// A person at a page, on a virtual clock. It has the page's own sync and rules for keys, and draws nothing.

import type { ChangeEvent, Snapshot } from "../../src/api/protocol";
import { Aim } from "../../src/sync/aim";
import { type Change, growth } from "../../src/sync/change";
import { FlatText } from "../../src/sync/flat-text";
import { moveSelected, type Range, type Side } from "../../src/sync/positions";
import { Sync } from "../../src/sync/sync";
import type { Unit } from "../../src/sync/typing";
import { Arrivals } from "../../src/view/arrivals";
import { Keyboard } from "../../src/view/keyboard";

/** As in the page, others' changes wait this long behind a key that only deletes. */
const deletionRunMs = 600;

export class Typist {
  readonly sync: Sync;
  readonly text: FlatText;
  selection: Range = { from: 0, to: 0 };
  /** When the view first showed anything of the other's. */
  disturbedAt = Infinity;
  /** The view when a deleting key first took nothing from it. */
  stoppedAt?: string;

  private arrivals: Arrivals;
  private keyboard: Keyboard;
  private waiting: ChangeEvent[] = [];
  private deletedAt = -Infinity;
  private composed?: Range;

  constructor(
    readonly name: string,
    snapshot: Snapshot,
    private now: () => number,
  ) {
    this.sync = new Sync(`${name}/~typist/${name}/1`, snapshot);
    this.text = new FlatText(snapshot.text);
    this.sync.aim = new Aim(this.sync, now);
    this.arrivals = new Arrivals(now);
    this.keyboard = new Keyboard(this.text, this.arrivals, this.sync.aim);
  }

  /** When the events that wait can be shown, unless an input method is composing. */
  get busyUntil(): number {
    return this.deletedAt + deletionRunMs;
  }

  hear(...events: ChangeEvent[]): void {
    this.waiting.push(...events);
    if (this.composed || this.now() < this.busyUntil) return;
    this.show(this.waiting.splice(0).flatMap((event) => this.sync.receive(event).changes));
  }

  show(changes: Change[]): void {
    if (changes.length > 0) this.disturbedAt = Math.min(this.disturbedAt, this.now());
    this.arrivals.hear(changes, this.selection, { from: 0, to: this.text.length });
    for (const change of changes) this.text.replace(change);
    this.selection = moveSelected(this.selection, changes);
  }

  select(from: number, to = from): void {
    this.selection = { from, to };
    this.arrivals.reselect(from < to ? this.selection : undefined);
    this.sync.select(this.selection);
  }

  doubleClick(position: number): void {
    const { index, segment } = new Intl.Segmenter("en", { granularity: "word" }).segment(this.text.toString()).containing(position)!;
    this.select(index, index + segment.length);
  }

  /** Types, pastes or, with no words, cuts. */
  write(words: string): void {
    // The page first asks whether the browser may insert them by itself.
    if (words !== "") this.sync.aim!.insertionPoint(this.selection);
    this.make(this.keyboard.replace([this.selection], [words], this.context).changes);
  }

  erase(side: Side, unit: Unit = "character"): void {
    if (this.selection.from < this.selection.to) return this.write("");
    const { changes, cursor } = this.keyboard.erase(side, unit, this.context);
    if (cursor === undefined) return this.make(changes);
    this.stoppedAt ??= this.text.toString();
    this.selection = { from: cursor, to: cursor };
    this.record([]);
  }

  /** An input method writes these in the place of what it has composed so far. */
  compose(words: string, isFinished: boolean): void {
    if (!this.composed) {
      if (this.selection.from < this.selection.to) this.write("");
      const at = this.sync.aim!.insertionPoint(this.selection) ?? this.selection.from;
      this.select(at);
      this.composed = this.selection;
    }
    const { from, to } = this.composed;
    this.make([{ from, to, insert: words }]);
    this.composed = isFinished ? undefined : { from, to: from + words.length };
  }

  private get context() {
    return { selection: this.selection, isDirect: true, isInSight: true };
  }

  private make(wanted: Change[]): void {
    const changes = wanted.filter(({ from, to, insert }) => from < to || insert !== "");
    if (changes.length === 0) return;
    this.arrivals.follow(changes.toReversed());
    for (const change of changes.toReversed()) this.text.replace(change);
    const cursor = changes[0].to + growth(changes[0]);
    this.selection = { from: cursor, to: cursor };
    this.record(changes);
    this.sync.select(this.selection);
  }

  private record(changes: Change[]): void {
    this.sync.type(changes);
    this.deletedAt = changes.every(({ insert }) => insert === "") ? this.now() : -Infinity;
  }
}
