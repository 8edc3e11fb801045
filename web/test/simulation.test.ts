// People type into a few characters of text while requests, answers and streams are lost, late and repeated.
// The oracle follows each character's identity: an edit may delete only what its own author saw and deleted, and each keystroke
// takes effect exactly once or is set aside in front of its author. The editors also run on an alphabet of four letters: see twin.ts.
// Wherever one person deletes a character that another deletes or types beside, each unseen by the other, the cluster has a conflict.
// Only such a meeting, as the model judges it, may set aside an edit that was refused, or cost a rival edit on a sound network.
// SEEDS=100000 runs longer; SEED=n repeats one run.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Edit, typistMark } from "../src/api/protocol";
import { applyAll, type Change } from "../src/sync/change";
import { movePosition } from "../src/sync/positions";
import { type Draft, type Merge, Sync } from "../src/sync/sync";
import { type Answer, Cluster, Random } from "./model";
import { inLetters, twinned } from "./twin";

class World {
  readonly random: Random;
  readonly cluster: Cluster;
  /** A long text is there to make excerpts partial. It has no twin, which would take most of the time. */
  private long: boolean;
  readonly typed = new Set<string>();
  readonly deleted = new Set<string>();
  /** Characters in changes that were set aside, for their authors to insert or delete again. */
  readonly setAside = new Set<string>();
  readonly writers = new Map<string, Person>();
  /** Each change, with what its author saw: the characters that it deletes, and those beside them. */
  readonly keys: { by: Person; view: string; deleted: string[]; beside: string[]; inserted: string }[] = [];
  /** The stand-ins of rivals, with their authors. */
  readonly standIns = new Map<string, Person>();
  /** For each edit's ID, the page that sent it. One that has started over is a new page, and does not know its old edits. */
  readonly pages = new Map<string, object>();
  /** Requests that were given up on, and may yet be applied. */
  readonly strays: Edit[] = [];

  constructor(
    seed: number,
    readonly faults: boolean,
    /** Whether streams are often slow to catch up, which holds new edits back. */
    readonly gated: boolean,
    private tally: Record<string, number>,
    /** What follows the name of each writer. */
    readonly writerSuffix: string,
  ) {
    this.random = new Random(seed);
    this.long = seed % 4 === 0;
    this.cluster = new Cluster(this.characters(this.long ? 700 : 12), this.random);
    this.cluster.onDelete = (edit, character) => {
      assert.ok(this.authorOf(edit.id).deleted.has(character), "an edit deleted a character that its author did not");
    };
    this.cluster.spell = ({ id }, character) => {
      if (character !== " ") return character;
      const standIn = String.fromCodePoint(0xf8ff - this.standIns.size);
      this.standIns.set(standIn, this.authorOf(id));
      this.authorOf(id).deleted.add(standIn);
      return standIn;
    };
  }

  authorOf = (id: string): Person => this.writers.get(id.split(/[+:]/)[0])!;

  /** New characters, about half of which take two UTF-16 units. */
  characters(count: number): string {
    let text = "";
    while (count-- > 0) {
      const character = String.fromCodePoint((this.random.oneIn(2) ? 0xe000 : 0xf0000) + this.typed.size);
      this.typed.add(character);
      text += character;
    }
    return text;
  }

  editor(make: (spell: <T>(value: T) => T) => Sync): Sync {
    const original = make((value) => value);
    return this.long ? original : twinned(original, make(inLetters));
  }

  count(what: string): void {
    this.tally[what] = (this.tally[what] ?? 0) + 1;
  }
}

class Person {
  view: string;
  private sync: Sync;
  private answer?: [Edit, Answer];
  readonly deleted = new Set<string>();
  /** Some of its changes could not be sent, since their version was forgotten. */
  hasStartedOver = false;
  private own = "";
  private refused?: Edit;
  private page = {};
  /** The characters that were selected, and where that began. */
  private selected?: { characters: string[]; at: number };

  constructor(private world: World) {
    this.sync = this.open();
    this.view = this.sync.view();
  }

  get idle(): boolean {
    return !this.sync.unsaved && !this.sync.awaited && !this.sync.adrift && Number(this.sync.version) === this.world.cluster.newest;
  }

  /** Selects some characters or, the next time, types over what is left of them. */
  retype(): void {
    const { random } = this.world;
    if (!this.selected) {
      const [all, first] = [[...this.view], random.below(6)];
      const { characters, at } = (this.selected = { characters: all.slice(first, first + 4), at: all.slice(0, first).join("").length });
      return this.sync.select({ from: at, to: at + characters.join("").length });
    }
    const { characters, at } = this.selected;
    const changes = [{ from: at, to: at, insert: this.world.characters(1) }];
    for (const character of characters) {
      const from = this.view.indexOf(character);
      if (from >= 0) changes.push({ from, to: from + character.length, insert: "" });
    }
    this.make(
      changes.sort((a, b) => a.from - b.from),
      characters,
    );
  }

  type(): void {
    const { random } = this.world;
    const characters = [...this.view];
    const units = (points: number) => characters.slice(0, points).join("").length;
    const chosen: string[] = [];
    this.sync.select({ from: 0, to: 0 });
    const changes: Change[] = [];
    let at = random.oneIn(8) ? random.below(characters.length + 1) : random.below(Math.min(characters.length, 6) + 1);
    do {
      const end = Math.min(characters.length, at + (random.oneIn(2) ? random.below(4) : 0));
      chosen.push(...characters.slice(at, end));
      changes.push({ from: units(at), to: units(end), insert: this.world.characters(random.below(3)) });
      at = end + 1 + random.below(3);
    } while (random.oneIn(4) && at <= characters.length);
    this.make(changes, chosen);
  }

  send(faults: boolean): void {
    const { random, cluster, strays } = this.world;
    if (this.answer) {
      const [edit, answer] = this.answer;
      this.answer = undefined;
      this.refused = "code" in answer ? edit : undefined;
      if ("version" in answer) return this.sync.acknowledged(edit, answer.version);
      this.world.count(answer.code);
      return this.sync.refused(edit, answer.code);
    }
    const edit = this.sync.outgoing(!faults || !this.world.gated || random.oneIn(4));
    if (!edit) return;
    this.world.pages.set(edit.id, this.page);
    if (edit.exact) this.world.count("rivals");
    if (edit.exact && !this.world.faults) assert.ok(this.wouldMeet(edit, cluster.newest), "a rival was sent where nothing had met");
    if (faults && random.oneIn(3)) return void (Number(edit.base) >= cluster.promised && strays.push(edit));
    const answer = cluster.post(edit);
    if (!faults || !random.oneIn(4)) this.answer = [edit, answer];
  }

  follow(faults: boolean): void {
    const { random, cluster } = this.world;
    const between = (low: number) => low + random.below(cluster.newest - low + 1);
    const missing = this.sync.missing();
    if (missing) {
      const since = Number(missing.since);
      const to = between(Math.max(cluster.watermark, since, Number(missing.after ?? 0)));
      if (since < cluster.watermark) return this.startOver(to);
      const catchUp = cluster.catchUpAround(missing, to);
      this.world.count(catchUp.own_deleted.length > 0 ? "own text deleted" : "caught up");
      if (catchUp.own.length > 0 && !missing.after) this.world.count("refused but applied");
      const merge = this.sync.caughtUp(catchUp);
      if (!this.sync.lost) return this.show(merge);
      const hasMetUntold = this.refused && catchUp.own.length === 0 && this.wouldMeet(this.refused, to);
      assert.ok(hasMetUntold, "changes were set aside, although they could have been sent again");
      return this.startOver(to);
    }
    if (faults && random.oneIn(30)) return this.sync.interrupted();
    const version = Number(this.sync.version);
    if (version < cluster.watermark || (faults && random.oneIn(30))) return this.sync.lose();
    const to = between(version);
    // An acknowledged edit that the stream has already passed is the session's timer's to notice.
    if (this.sync.awaited && version === cluster.newest) return this.sync.lose();
    this.show(this.sync.receive(faults && random.oneIn(8) ? cluster.catchUp(version, to) : cluster.changes(version, to)));
  }

  reload(): void {
    const { cluster } = this.world;
    const stored = JSON.stringify(this.sync.draft() ?? null);
    const draft: Draft | null = JSON.parse(stored);
    const exact = draft && Number(draft.exactlyAt) >= cluster.watermark;
    const { setAside } = this.sync;
    if (draft) {
      const snapshot = cluster.read(exact ? Number(draft.exactlyAt) : undefined);
      this.sync = this.world.editor((spell) => Sync.resume(spell(draft), spell(snapshot), true));
      this.world.count(exact ? "resumed" : "resumed too late");
      this.hasStartedOver ||= !exact;
    } else {
      this.sync = this.open();
    }
    if (exact) assert.equal(this.sync.view(), this.view);
    else this.page = {};
    assert.deepEqual(this.sync.setAside.slice(0, setAside.length), setAside, "a reload lost what was set aside");
    this.answer = undefined;
    this.redraw();
  }

  private wouldMeet(edit: Edit, version: number): boolean {
    return this.world.cluster.wouldMeet(edit, version, (id) => this.world.pages.get(id), this.deleted);
  }

  private startOver(version: number): void {
    this.world.count("started over");
    this.hasStartedOver = true;
    this.page = {};
    this.sync.startOver(this.world.cluster.read(version), true);
    this.redraw();
  }

  private make(changes: Change[], chosen: string[]): void {
    const { view } = this;
    for (const { from, to, insert } of changes) {
      const beside = [...[...view.slice(Math.max(0, from - 2), from)].slice(-1), ...[...view.slice(to, to + 2)].slice(0, 1)];
      this.world.keys.push({ by: this, view, deleted: [...view.slice(from, to)], beside, inserted: insert });
    }
    for (const character of chosen) {
      this.deleted.add(character);
      this.world.deleted.add(character);
    }
    for (const { insert } of changes) this.own += insert;
    this.selected = undefined;
    this.view = applyAll(this.view, changes);
    this.sync.type(changes);
  }

  private open(): Sync {
    const { writers, cluster } = this.world;
    const writer = `w${writers.size}${this.world.writerSuffix}`;
    writers.set(writer, this);
    return this.world.editor((spell) => new Sync(writer, spell(cluster.read())));
  }

  private redraw(): void {
    this.selected = undefined;
    this.view = this.sync.view();
    for (const { was, mine } of this.sync.setAside) for (const character of was + mine) this.world.setAside.add(character);
    this.show({ changes: [], overlaps: [] });
  }

  private show({ changes, overlaps }: Merge): void {
    for (const change of changes) this.view = applyAll(this.view, [change]);
    if (this.selected) this.selected.at = movePosition(this.selected.at, changes, -1);
    assert.equal(this.view, this.sync.view());
    assert.ok(this.view.isWellFormed());
    assert.ok(!this.sync.lost, "the cluster's account of an edit was not understood");
    const seen = new Set(this.view);
    assert.equal(seen.size, [...this.view].length, "a character is shown twice");
    for (const character of this.own) {
      const accountedFor = seen.has(character) || this.world.deleted.has(character) || this.world.setAside.has(character);
      assert.ok(accountedFor, "the person's own text is not shown");
    }
    for (const { from, to } of overlaps) assert.ok(from <= to && to <= this.view.length);
  }
}

function run(world: World, abrupt: boolean, selecting: boolean): void {
  const { random, cluster, strays, faults } = world;
  const people = [1, 2, 3].map(() => new Person(world));
  for (let step = 0; step < 150; step++) {
    const person = people[random.below(people.length)];
    [() => person.type(), () => person.send(faults), () => person.follow(faults)][random.below(3)]();
    if (selecting && random.oneIn(3)) person.retype();
    if (!faults) continue;
    if (random.oneIn(25)) person.reload();
    if (random.oneIn(30)) cluster.promised = cluster.newest;
    if (abrupt || random.oneIn(60)) cluster.watermark = cluster.promised;
    if (strays.length > 0 && random.oneIn(10)) cluster.post(strays.splice(random.below(strays.length), 1)[0], true);
  }
  for (let round = 0; !people.every((person) => person.idle) || strays.length > 0; round++) {
    assert.ok(round < 1000, "never settled");
    for (const person of people) (person.send(false), person.follow(false));
    if (strays.length > 0) cluster.post(strays.pop()!, true);
  }

  const { text } = cluster.read();
  for (const person of people) assert.equal(person.view, text);
  const kept = new Set(text);
  assert.equal(kept.size, [...text].length, "a character was doubled");
  for (const character of world.typed) {
    if (world.setAside.has(character)) continue;
    if (world.deleted.has(character)) assert.ok(!kept.has(character), "a deletion was dropped without a word");
    else assert.ok(kept.has(character), "a character was lost");
  }
  for (const [standIn, by] of world.standIns) assert.ok(by.hasStartedOver || !kept.has(standIn), "a stand-in was left in the text");
  checkConflicts(world, kept);
}

function checkConflicts(world: World, kept: Set<string>): void {
  const contested = world.cluster.contested(world.authorOf);
  const keys = world.keys.filter(({ by }) => !by.hasStartedOver);
  for (const one of keys) {
    for (const character of one.deleted.filter((deleted) => !contested.has(deleted) && !world.standIns.has(deleted))) {
      for (const other of keys.filter(({ by }) => by !== one.by)) {
        const isAtItsPlace = (typed: string) =>
          world.cluster.between(typed, character).every((between) => !one.view.includes(between) || one.deleted.includes(between));
        const isUnlisted = (typed: string) => kept.has(typed) && !contested.has(typed) && !one.view.includes(typed) && isAtItsPlace(typed);
        const typesBeside = other.beside.includes(character) && [...other.inserted].some(isUnlisted);
        assert.ok(!typesBeside && !other.deleted.includes(character), "two people's changes met, and there is no conflict");
      }
    }
  }
}

function runSeeds(faults: boolean, gated = false, abrupt = false, selecting = false, writerSuffix = ""): Record<string, number> {
  const tally = {};
  const first = Number(process.env.SEED ?? 1);
  const count = process.env.SEED ? 1 : Number(process.env.SEEDS ?? (selecting ? 500 : 1500));
  for (let seed = first; seed < first + count; seed++) {
    try {
      run(new World(seed, faults, gated, tally, writerSuffix), abrupt, selecting);
    } catch (error) {
      throw new Error(`seed ${seed}: ${error}`, { cause: error });
    }
  }
  return tally;
}

test("on a sound network every keystroke takes effect once, and the text is never read again", () => {
  assert.deepEqual(Object.keys(runSeeds(false)), ["rivals"]);
});

test("through losses, catch-ups, resets, reloads and long absences every keystroke takes effect once", (t) => {
  const tally = runSeeds(true);
  t.diagnostic(JSON.stringify(tally));
  if (process.env.SEED) return;
  const paths = [
    "caught up",
    "own text deleted",
    "refused but applied",
    "started over",
    "version_too_old",
    "id_reused",
    "resumed",
    "resumed too late",
  ];
  for (const path of paths) assert.ok(tally[path] > 0, `never met: ${path}`);
});

test("the same when typing has to wait for the stream", () => void runSeeds(true, true));

test("the same when versions are forgotten as soon as they are refused as a base", () => {
  for (const gated of [false, true]) runSeeds(true, gated, true);
});

test("the same when people type over selections that others have changed", () => {
  const { rivals } = runSeeds(true, false, false, true);
  assert.ok(process.env.SEED || rivals > 0);
});

test("the same for typists, who send a rival even beside an edit that is one", () => {
  for (const faults of [false, true]) runSeeds(faults, false, false, faults, typistMark);
});
