// Promises 8 and 12 at random. In each round Ada works, perhaps offline, and then Bo does. Whatever is not listed as a conflict
// must be just what both meant. A run ends at its first conflict. SEED=n starts from another seed, and SEEDS=n runs so many.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Random } from "../test/model";
import { Doc } from "./pair";
import { eventually } from "./person";
import { Letters, Turn } from "./random/clauses";
import { lettersOf } from "./random/ledger";

const rounds = 5;

async function play(t: TestContext, random: Random, story: string[]): Promise<void> {
  const letters = new Letters();
  const lines = (count: number) => Array.from({ length: count }, () => `${letters.fresh(7)}\n`).join("");
  const [cells, clauses] = [lines(4), lines(3)];
  const doc = await Doc.of(cells + clauses, { op: "make_table", from: 0, to: cells.length, columns: 2 });
  const [ada, bo] = await doc.openForBoth(t);
  const things = async () => [
    ...lettersOf(await doc.text()),
    ...(String([await doc.objects(), await doc.toCheck()]).match(/Note \d+/g) ?? []),
  ];
  const agree = () =>
    eventually(async () => {
      await Promise.all([ada.saved(), bo.saved()]);
      const [text, { length: notes }] = [await doc.text(), await doc.objects()];
      for (const { page } of [ada, bo]) {
        assert.deepEqual(lettersOf((await page.textContent(".ProseMirror"))!), lettersOf(text));
        assert.equal(await page.locator(".note-mark").count(), notes);
      }
    });

  for (let round = 0; round < rounds; round++) {
    const [before, { version }, isOffline] = [await things(), await doc.client.read(doc.name, { fresh: true }), !random.oneIn(3)];
    const [hers, his] = [ada, bo].map((lawyer) => new Turn(lawyer, random, letters));
    if (isOffline) ada.goOffline();
    for (let n = random.below(3); n >= 0; n--) await hers.act();
    if (!isOffline) await agree();
    for (let n = random.below(2); n >= 0; n--) await his.act();
    await bo.saved();
    if (isOffline) await (random.oneIn(4) ? ada.comeBack() : ada.goOnline());
    story.push(...hers.story.map((act) => `Ada${isOffline ? ", offline," : ""} ${act}`), ...his.story.map((act) => `Bo ${act}`));
    await agree();

    const [text, conflicts, after] = [await doc.text(), await doc.conflicts(), await things()];
    story.push(`${text.replaceAll("\n", "|")} has ${conflicts.length} conflicts`);
    assert.doesNotMatch(text, /[^\u4e00-\u9fff\n]/, "nobody typed that");
    const owed = [...before.filter((thing) => !hers.taken.has(thing)), ...hers.put].filter((thing) => !his.taken.has(thing));
    for (const thing of [...owed, ...[...his.put].filter((put) => !hers.taken.has(put))])
      assert.ok(after.includes(thing), `${thing} has gone`);
    for (const { text: words = "", from, to } of await doc.paragraphs())
      assert.ok(letters.areOfOneLine(words) || conflicts.some((met) => met.from <= to && from <= met.to), `${words} is of two clauses`);
    if (hers.touched && his.touched && ![...hers.touched].some((letter) => his.touched!.has(letter))) assert.deepEqual(conflicts, []);
    if (conflicts.length > 0) return;
    assert.equal(new Set(lettersOf(text)).size, lettersOf(text).length, "a letter is there twice");
    for (const letter of lettersOf([...hers.taken].join(""))) {
      assert.ok(!isOffline || !his.taken.has(letter), `both deleted ${letter}, and there is no conflict`);
      assert.ok(!text.includes(letter) || hers.put.has(letter) || his.put.has(letter), `${letter} was deleted, and is there`);
    }
    if (!random.oneIn(5)) continue;
    story.push("That round is taken back by a restore");
    await doc.review.restore((await doc.client.read(doc.name, { fresh: true })).version, version);
    await agree();
  }
}

const first = Number(process.env.SEED ?? 1);
for (let seed = first; seed < first + Number(process.env.SEEDS ?? 4); seed++) {
  test(`what two people do is as they meant it, or is listed (seed ${seed})`, async (t) => {
    const story: string[] = [];
    await play(t, new Random(seed), story).catch((error) => assert.fail(`${error}\n${story.join("\n")}`));
  });
}
