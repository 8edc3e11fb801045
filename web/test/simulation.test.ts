// People type into a few characters of text while requests, answers and streams are lost, late and repeated.
// No character is typed twice, so the final text shows whether each keystroke took effect exactly once.
// SEEDS=100000 runs longer; SEED=n repeats one run.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Edit } from "../src/client/protocol";
import { applyAll, type Change } from "../src/sync/change";
import { type Draft, type Merge, Sync } from "../src/sync/sync";
import { type Answer, Cluster, Random } from "./model";

class World {
  readonly random: Random;
  readonly cluster: Cluster;
  readonly typed = new Set<string>();
  readonly deleted = new Set<string>();
  /** Characters in overlaps that were shown to someone. Their deletion may have been left to that person. */
  readonly shown = new Set<string>();
  /** Requests that were given up on, and may yet be applied. */
  readonly strays: Edit[] = [];
  writers = 0;

  constructor(
    seed: number,
    readonly faults: boolean,
    /** Whether streams are often slow to catch up, which holds new edits back. */
    readonly gated: boolean,
    private tally: Record<string, number>,
  ) {
    this.random = new Random(seed);
    this.cluster = new Cluster(this.characters(seed % 4 === 0 ? 700 : 12), this.random);
  }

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

  count(what: string): void {
    this.tally[what] = (this.tally[what] ?? 0) + 1;
  }
}

class Person {
  view: string;
  private sync: Sync;
  private answer?: [Edit, Answer];
  private own = "";
  /** After a 410 or a draft placed by likeness, text may show twice until the edit is settled. */
  private uncertain = false;

  constructor(private world: World) {
    this.sync = new Sync(`w${world.writers++}`, world.cluster.read());
    this.view = this.sync.view();
  }

  get idle(): boolean {
    return !this.sync.unsaved && !this.sync.awaited && !this.sync.adrift && Number(this.sync.version) === this.world.cluster.newest;
  }

  type(): void {
    const { random } = this.world;
    const characters = [...this.view];
    const units = (points: number) => characters.slice(0, points).join("").length;
    const changes: Change[] = [];
    let at = random.oneIn(8) ? random.below(characters.length + 1) : random.below(Math.min(characters.length, 6) + 1);
    do {
      const end = Math.min(characters.length, at + (random.oneIn(2) ? random.below(4) : 0));
      for (const character of characters.slice(at, end)) this.world.deleted.add(character);
      changes.push({ from: units(at), to: units(end), insert: this.world.characters(random.below(3)) });
      at = end + 1 + random.below(3);
    } while (random.oneIn(4) && at <= characters.length);
    for (const { insert } of changes) this.own += insert;
    this.view = applyAll(this.view, changes);
    this.sync.type(changes);
  }

  send(faults: boolean): void {
    const { random, cluster, strays } = this.world;
    if (this.answer) {
      const [edit, answer] = this.answer;
      this.answer = undefined;
      if ("version" in answer) return this.sync.acknowledged(edit, answer.version);
      this.world.count(answer.code);
      this.uncertain = true;
      return this.sync.refused(edit, answer.code);
    }
    const edit = this.sync.outgoing(!faults || !this.world.gated || random.oneIn(4));
    if (!edit) return;
    if (faults && random.oneIn(3)) return void (Number(edit.base) >= cluster.horizon && strays.push(edit));
    const answer = cluster.post(edit);
    if (!faults || !random.oneIn(4)) this.answer = [edit, answer];
  }

  follow(faults: boolean): void {
    const { random, cluster } = this.world;
    const between = (low: number) => low + random.below(cluster.newest - low + 1);
    const missing = this.sync.missing();
    if (missing) {
      this.world.count("reread");
      return this.show(this.sync.reread(cluster.read(between(Math.max(cluster.horizon, ...missing.map(Number))))));
    }
    const version = Number(this.sync.version);
    if (version < cluster.horizon || (faults && random.oneIn(30))) return this.sync.lose();
    const to = between(version);
    // An acknowledged edit that the stream has already passed is the session's timer's to notice.
    if (this.sync.awaited && version === cluster.newest) return this.sync.lose();
    this.show(this.sync.receive(faults && random.oneIn(8) ? cluster.catchUp(version, to) : cluster.changes(version, to)));
  }

  reload(): void {
    const { cluster } = this.world;
    const stored = JSON.stringify(this.sync.draft() ?? null);
    const draft: Draft | null = JSON.parse(stored);
    const exact = draft && Number(draft.version) >= cluster.horizon;
    if (!draft) this.sync = new Sync(`w${this.world.writers++}`, cluster.read());
    else this.sync = Sync.resume(draft, cluster.read(exact ? Number(draft.version) : undefined));
    if (draft) this.world.count(exact ? "resumed" : "resumed by likeness");
    if (exact && !draft.guessed) assert.equal(this.sync.view(), this.view);
    this.view = this.sync.view();
    this.answer = undefined;
    this.uncertain ||= this.sync.guessed;
  }

  private show({ changes, overlaps }: Merge): void {
    for (const change of changes) this.view = applyAll(this.view, [change]);
    assert.equal(this.view, this.sync.view());
    assert.ok(this.view.isWellFormed());
    const seen = new Set(this.view);
    this.uncertain &&= this.sync.unsaved || !!this.sync.awaited || this.sync.adrift;
    if (!this.uncertain) assert.equal(seen.size, [...this.view].length, "a character is shown twice");
    for (const character of this.sync.guessed ? "" : this.own) {
      assert.ok(seen.has(character) || this.world.deleted.has(character), "the person's own text is not shown");
    }
    for (const overlap of overlaps) {
      assert.ok(overlap.from <= overlap.to && overlap.to <= this.view.length);
      for (const character of overlap.was) this.world.shown.add(character);
    }
  }
}

function run(world: World): void {
  const { random, cluster, strays, faults } = world;
  const people = [1, 2, 3].map(() => new Person(world));
  for (let step = 0; step < 150; step++) {
    const person = people[random.below(people.length)];
    [() => person.type(), () => person.send(faults), () => person.follow(faults)][random.below(3)]();
    if (!faults) continue;
    if (random.oneIn(25)) person.reload();
    if (random.oneIn(30)) cluster.horizon = cluster.newest;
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
    if (!world.deleted.has(character)) assert.ok(kept.has(character), "a character was lost");
    else if (kept.has(character)) assert.ok(world.shown.has(character), "a deletion was dropped without a word");
  }
}

function runSeeds(faults: boolean, gated = false): Record<string, number> {
  const tally = {};
  const first = Number(process.env.SEED ?? 1);
  const count = process.env.SEED ? 1 : Number(process.env.SEEDS ?? 1500);
  for (let seed = first; seed < first + count; seed++) {
    try {
      run(new World(seed, faults, gated, tally));
    } catch (error) {
      throw new Error(`seed ${seed}: ${error}`, { cause: error });
    }
  }
  return tally;
}

test("on a sound network every keystroke takes effect once, and the text is never read again", () => {
  assert.deepEqual(runSeeds(false), {});
});

test("through losses, catch-ups, resets, reloads and long absences every keystroke takes effect once", (t) => {
  const tally = runSeeds(true);
  t.diagnostic(JSON.stringify(tally));
  if (process.env.SEED) return;
  for (const path of ["reread", "version_too_old", "id_reused", "resumed", "resumed by likeness"])
    assert.ok(tally[path] > 0, `never met: ${path}`);
});

test("the same when typing has to wait for the stream", () => void runSeeds(true, true));
