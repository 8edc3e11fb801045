// Two people replace the same words, and each begins before they could have taken in the other's. That is one conflict,
// with the two wordings that they meant, however they go about it. Ordinary work is no conflict.
// EVERY=1 tries each pair of ways at every delay and speed, and SEEDS=100000 more uneven typing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Random } from "./model";
import { checkRace, type Entrant, linkDelays, type Race, raceOf, randomRace, runRace } from "./retyping/race";
import { TwoSites } from "./retyping/two-sites";
import { type WayName, ways } from "./retyping/ways";

const speeds = [
  [60, 60],
  [150, 150],
  [400, 400],
  [60, 400],
  [400, 60],
];
const pairs = ways.flatMap((hers) => ways.map((his): [WayName, WayName] => [hers, his]));

/** A page hears of its own edit before, with or after the other page, and either's words may go first. */
function sitesFor({ text }: Race, random: Random): TwoSites {
  const echoes = [() => 80, (linkMs: number) => linkMs, (linkMs: number) => 2 * linkMs];
  return new TwoSites(text, echoes[random.below(3)], random.oneIn(2) ? "Ada" : "Bo");
}

test("every way of replacing words, against every other, up to 1.5 s apart", async (t) => {
  const random = new Random(1);
  const settings = [0, 1, 2].flatMap((example) => linkDelays.flatMap((linkMs) => speeds.map((keyMs) => ({ example, linkMs, keyMs }))));
  let count = 0;
  for (const pair of pairs) {
    for (let apartMs = 0; apartMs <= 1500; apartMs += process.env.EVERY ? 100 : 300) {
      for (const { example, linkMs, keyMs } of process.env.EVERY ? settings : [settings[random.below(settings.length)]]) {
        const race = raceOf(example, pair, apartMs, linkMs, [[keyMs[0]], [keyMs[1]]]);
        await checkRace(race, sitesFor(race, random));
        count++;
      }
    }
  }
  t.diagnostic(`${count} races`);
});

test("the same when keys come at uneven times", async () => {
  const first = Number(process.env.SEED ?? 1);
  for (let seed = first; seed < first + Number(process.env.SEEDS ?? (process.env.SEED ? 1 : 500)); seed++) {
    const random = new Random(seed);
    const race = randomRace(random);
    await checkRace(race, sitesFor(race, random)).catch((error) => assert.fail(`seed ${seed}: ${error.message}`));
  }
});

test("the same for two slow typists, whose pauses are no time to look while the words go on changing", async () => {
  const random = new Random(5);
  for (const keyMs of [1100, 1200, 1400]) {
    for (const way of ["Backspace", "Delete"] as const) {
      const race = raceOf(0, [way, way], 500, 80, [[keyMs], [keyMs]]);
      await checkRace(race, sitesFor(race, random));
    }
  }
});

const sentence = "Pay in 30 days of it.";
const entrant = (way: WayName, at: number, old: string, words: string, startMs: number): Entrant => {
  return { way, at, old, words, startMs, keyMs: [120] };
};

test("people who retype neighbouring words at once have no conflict, and send no rival", async () => {
  const random = new Random(2);
  for (const [hers, his] of pairs.filter((pair) => !pair.includes("double-click"))) {
    const entrants: Race["entrants"] = [entrant(hers, 7, "30", "60", 750), entrant(his, 10, "days", "WEEKS", random.below(1501))];
    const race = { text: sentence, linkMs: linkDelays[random.below(3)], entrants };
    assert.equal((await checkRace(race, sitesFor(race, random))).rivals, 0, JSON.stringify(race));
  }
});

test("someone who corrects the other's finished word has no conflict, and sends no rival", async () => {
  const random = new Random(3);
  const wholeWays = ways.filter((way) => !way.includes("letter"));
  for (const hers of wholeWays) {
    for (const his of wholeWays) {
      // Her last key is at 0.6 s at the latest. He has had her word for over 0.6 s when he puts the cursor there.
      const entrants: Race["entrants"] = [entrant(hers, 7, "30", "60", 0), { ...entrant(his, 7, "60", "45", 2200), selectMs: 2190 }];
      const race = { text: sentence, linkMs: 120, entrants };
      const { text, conflicts, rivals } = await runRace(race, sitesFor(race, random));
      assert.deepEqual([text, conflicts, rivals], ["Pay in 45 days of it.", [], 0], `${hers}, and then ${his}`);
    }
  }
});

test("a cursor that has stood by the other's word for some seconds acts on that word", async () => {
  const entrants: Race["entrants"] = [entrant("paste", 7, "30", "60", 0), entrant("Backspace", 7, "30", "45", 2500)];
  const race = { text: sentence, linkMs: 120, entrants };
  const { text, conflicts } = await runRace(race, sitesFor(race, new Random(4)));
  assert.deepEqual([text, conflicts], ["Pay in 45 days of it.", []]);
});
