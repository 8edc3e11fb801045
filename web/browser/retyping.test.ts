// The law of web/test/retyping.test.ts on real nodes: on its virtual clock, which holds its model to the cluster, and in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import { pause } from "../src/client/client";
import { Random } from "../test/model";
import { checkRace, meant, offered, partialRace, type Race, randomRace, type Venue } from "../test/retyping/race";
import { atNode } from "./one-node";
import { Doc, type Lawyer } from "./pair";

/** Runs many seeds' races, each in a document of its own. */
async function raceAtNode(raceOf: (random: Random) => Race, check: (race: Race, venue: Venue) => Promise<unknown>): Promise<void> {
  const first = Number(process.env.SEED ?? 1);
  const seeds = Array.from({ length: Number(process.env.SEEDS ?? (process.env.SEED ? 1 : 60)) }, (_, i) => first + i);
  const racer = async () => {
    for (let seed; (seed = seeds.shift());) {
      const [race, { client, name }] = [raceOf(new Random(seed)), new Doc()];
      const venue = await atNode(client, name, race.text);
      await check(race, venue)
        .catch((error) => assert.fail(`seed ${seed}: ${error.message}`))
        .finally(() => venue.close());
    }
  };
  await Promise.all(Array.from({ length: 30 }, racer));
}

test("a real node lists what two people meant, however they replace the same words", () => raceAtNode(randomRace, checkRace));

test("if one replaces only a part of the other's words, the wordings are what they meant, or the conflict is cut", async () => {
  let [exact, all] = [0, 0];
  await raceAtNode(partialRace, async (race, venue) => {
    const result = await checkRace(race, venue);
    const [{ cut }] = result.conflicts;
    if (!cut) assert.deepEqual(offered(result), meant(race));
    [exact, all] = [exact + Number(!cut), all + 1];
  });
  assert.ok(process.env.SEED || exact > 0.8 * all, `only ${exact} of ${all} are exact`);
});

const text = "Payment is due in 30 days.\nThat is all.\n";

interface Way {
  /** What is before the selection, and what is in it. */
  selected: [string, string?];
  keys(digits: string[]): string[];
}

const ways: Record<string, Way> = {
  "a selection": { selected: ["due in ", "30"], keys: (digits) => digits },
  Backspace: { selected: ["due in 30"], keys: (digits) => ["Backspace", "Backspace", ...digits] },
  Delete: { selected: ["due in "], keys: (digits) => ["Delete", "Delete", ...digits] },
  "Ctrl-Backspace": { selected: ["due in 30"], keys: (digits) => ["Control+Backspace", ...digits] },
  "typing first": { selected: ["due in 30"], keys: (digits) => [...digits, "ArrowLeft", "ArrowLeft", "Backspace", "Backspace"] },
};

async function press(lawyer: Lawyer, keys: string[]): Promise<void> {
  for (const key of keys) await Promise.all([lawyer.press(key), pause(100)]);
}

for (const [hers, his, apartMs] of [
  ["a selection", "Backspace", 200],
  ["a selection", "Backspace", 700],
  ["Backspace", "Backspace", 150],
  ["Backspace", "Delete", 600],
  ["Delete", "Ctrl-Backspace", 400],
  ["a selection", "typing first", 500],
] as const) {
  test(`she retypes a number by ${hers}, and he by ${his} ${apartMs} ms later`, async (t) => {
    const doc = await Doc.of(text, { op: "format", from: 11, to: 25, set: { bold: true } });
    const [ada, bo] = await doc.openForBoth(t);
    await Promise.all([ada.select(...ways[hers].selected), bo.select(...ways[his].selected)]);
    await Promise.all([press(ada, ways[hers].keys(["6", "0"])), pause(apartMs).then(() => press(bo, ways[his].keys(["4", "5"])))]);
    await Promise.all([ada.saved(), bo.saved()]);
    assert.deepEqual(await doc.wordings(), [["Ada: 60", "Bo: 45"]]);
    assert.match((await doc.formatted("bold")).join("|"), /^due in (6045|4560) days$/);
  });
}

test("what she types just after accepting a suggestion at her cursor is no conflict", async (t) => {
  const doc = await Doc.of(text);
  await doc.post("edits", { mode: "suggest", patches: [{ at: text.indexOf("30"), delete: 2, insert: "45" }] });
  const ada = await doc.openFor(t, "Ada");
  await ada.select("due in ");
  await ada.click("Accept");
  await ada.sees("in 45 days");
  await ada.page.focus(".ProseMirror");
  await ada.type("up to ");
  await ada.saved();
  assert.deepEqual([await doc.text(), await doc.conflicts()], [text.replace("30", "up to 45"), []]);
});

test("undo after Backspaces that a colleague's words have stopped does not take her earlier sentence", async (t) => {
  const doc = await Doc.of(text);
  const ada = await doc.openFor(t, "Ada");
  await ada.select("That is all.");
  await ada.type(" Or is it?");
  await ada.saved();
  await ada.select("due in 30");
  // The page's clock stands still, so that his words are new to her however slowly this runs.
  await ada.page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now;
  });
  await doc.post("edits", { patches: [{ at: text.indexOf("30"), delete: 2, insert: "45" }] });
  await ada.sees("in 45 days");
  await ada.press("Backspace", "Backspace", "Control+z");
  assert.match(await ada.text(), /in 45 days[^]*Or is it/);
  await ada.isTold(/Your last step was to delete where someone else had just written/);
  await ada.press("Control+z");
  assert.doesNotMatch(await ada.text(), /Or is it/);
});
