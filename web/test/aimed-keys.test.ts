// Promise 7 for keys that act on the text as their author knew it, and so delete by offsets at older versions. Three people and
// a program crowd a few words, while events come in batches and streams break. Every character is different, so a wrong offset shows.
// SEEDS=20000 runs longer; SEED=n repeats one run.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Patch } from "../src/api/protocol";
import { Cluster, Random } from "./model";
import { Typist } from "./retyping/typist";

/** Returns how many characters were deleted by someone whose view had already lost them. */
function run(seed: number): number {
  const random = new Random(seed);
  let [now, made, lateDeletions] = [0, 0, 0];
  // Letters of one UTF-16 unit and of two, and symbols, which end a word.
  const fresh = (count: number) =>
    Array.from({ length: count }, () => String.fromCodePoint([0x4e00, 0x4e00, 0x20000, 0xe000][random.below(4)] + made++)).join("");
  const cluster = new Cluster(fresh(14), random);
  const people = ["a", "b", "c"].map((name) => {
    const typist = new Typist(name, cluster.read(), () => now);
    return { typist, chosen: new Set<string>(), seen: new Set(typist.text.toString()) };
  });
  const standIns = new Set<string>();
  const deleted = new Set<string>();
  cluster.spell = (_, character) => {
    if (character !== " ") return character;
    const standIn = String.fromCodePoint(0xf8ff - standIns.size);
    standIns.add(standIn);
    return standIn;
  };
  cluster.onDelete = ({ author }, character) => {
    const person = people.find(({ typist }) => typist.name === author);
    const isLate = person?.seen.has(character) && deleted.has(character) && !person.chosen.has(character);
    assert.ok(!person || isLate || person.chosen.has(character) || standIns.has(character), "a character was deleted that nobody chose");
    lateDeletions += Number(!!isLate);
    deleted.add(character);
  };

  function press({ typist, chosen }: (typeof people)[0]): void {
    const was = [...typist.text.toString()];
    const position = () => was.slice(0, random.below(Math.min(was.length, 10) + 1)).join("").length;
    const [from, to] = [position(), position()].sort((a, b) => a - b);
    const side = random.oneIn(2) ? 1 : -1;
    const erase = () => typist.erase(side, random.oneIn(6) ? "word" : "character");
    const write = () => typist.write(fresh(1 + random.below(2)));
    [() => typist.select(from, random.oneIn(2) ? from : to), erase, erase, write, write][random.below(5)]();
    for (const character of was) if (!typist.text.toString().includes(character)) chosen.add(character);
  }

  function send({ typist: { sync, name } }: (typeof people)[0]): void {
    const edit = sync.outgoing(true, name);
    if (edit) sync.acknowledged(edit, (cluster.post(edit) as { version: string }).version);
  }

  function follow({ typist, seen }: (typeof people)[0], mayBreak: boolean): void {
    const { sync } = typist;
    const [missing, version] = [sync.missing(), Number(sync.version)];
    if (missing) typist.show(sync.caughtUp(cluster.catchUpAround(missing, cluster.newest)).changes);
    else if (mayBreak && random.oneIn(12)) sync.lose();
    else typist.show(sync.receive(cluster.changes(version, version + random.below(cluster.newest - version + 1))).changes);
    assert.equal(typist.text.toString(), sync.view());
    for (const character of sync.view()) seen.add(character);
  }

  function rewrite(): void {
    const { version: base, text } = cluster.read();
    const patches: Patch[] = [0, 5].map((start) => ({
      at: start + random.below(3),
      delete: random.below(3),
      insert: fresh(random.below(4) + 1),
    }));
    if ([...text].length >= 9) cluster.post({ id: `program:${cluster.newest}`, base, patches });
  }

  for (let step = 0; step < 200; step++, now += random.below(60)) {
    const person = people[random.below(3)];
    [() => press(person), () => send(person), () => follow(person, true)][random.below(3)]();
    if (random.oneIn(20)) rewrite();
  }
  for (let round = 0; people.some(({ typist: { sync } }) => !sync.settled || Number(sync.version) < cluster.newest); round++) {
    assert.ok(round < 1000, "never settled");
    for (const person of people) (send(person), follow(person, false));
  }

  const { text } = cluster.read();
  for (const { typist, chosen } of people) {
    assert.equal(typist.text.toString(), text);
    assert.ok(![...chosen, ...standIns].some((character) => text.includes(character)), "a deletion was dropped");
  }
  return lateDeletions;
}

test("keys that are aimed at words which have gone delete nothing else", () => {
  const first = Number(process.env.SEED ?? 1);
  let lateDeletions = 0;
  for (let seed = first; seed < first + Number(process.env.SEEDS ?? (process.env.SEED ? 1 : 100)); seed++) {
    try {
      lateDeletions += run(seed);
    } catch (error) {
      throw new Error(`seed ${seed}: ${error}`, { cause: error });
    }
  }
  assert.ok(process.env.SEED || lateDeletions > 0);
});
