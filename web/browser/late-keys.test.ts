// The random check's record of a key that comes just after a colleague has replaced the letter that it was meant for.
// See journal/bugs/0.4/late-keys.md.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { HistoryEntry } from "../src/client";
import { Doc } from "./pair";
import { eventually } from "./person";
import { Ledger } from "./random/ledger";
import { installWitness } from "./random/witness";

/** Cy has just put 七 for 丂丄 in 一丁丂丄丅丆. Ada selects `count` letters from an index, or puts the cursor after it. */
const cases = [
  { name: "two Deletes", index: 0, count: 0, keys: ["Delete", "Delete"], late: "丂", left: "一七丅丆" },
  { name: "two Backspaces", index: 3, count: 0, keys: ["Backspace", "Backspace"], late: "丄", left: "一丁七丆" },
  { name: "Delete on a selection", index: 1, count: 3, keys: ["Delete"], late: "丂丄", left: "一七丆" },
];

for (const { name, index, count, keys, late, left } of cases) {
  test(`${name}, just after a colleague's change: the page repeats only a deletion that the witness saw aimed at`, async (t) => {
    const doc = await Doc.of("一丁丂丄丅丆\n");
    const ada = await doc.openFor(t, "Ada");
    const { page } = ada;
    await page.evaluate(installWitness);
    // The clock stands still, so that a slow machine gives her no time to read. The witness notes a drawing at any change.
    await page.evaluate(() => {
      const now = performance.now();
      performance.now = () => now;
      document.head.append("");
    });
    await doc.post("edits", { patches: [{ at: 2, delete: 2, insert: "七" }] });
    await ada.sees("七");
    const chosen = await page.evaluate(([place, count]) => witness.select(place, count), [(index + 0.5) / 5, count]);
    await ada.press(...keys);
    const { aimedAt, aimedLate } = await page.evaluate(() => (Reflect.deleteProperty(performance, "now"), witness.testify()));
    await eventually(async () => assert.equal(await doc.text(), `${left}\n`));
    await ada.saved();

    const { entries: history } = await doc.get<{ entries: HistoryEntry[] }>("history");
    const ledger = new Ledger();
    ledger.choose("Cy", "丂丄");
    ledger.choose("Ada", chosen + aimedAt);
    const faults = () => ledger.judge({ text: left, suggested: "", history });
    assert.match(faults().join(), new RegExp(`^${late} was deleted by .*:over\\d, though Ada never chose it$`));
    ledger.aimLate("Ada", aimedLate);
    assert.deepEqual(faults(), []);
    assert.doesNotMatch(aimedLate, /[一丆]/);
  });
}

test("a late aim excuses no deletion of a letter that is in the text, and no loss", () => {
  const ledger = new Ledger();
  const letter = ledger.fresh(1);
  ledger.noteSaved(letter);
  ledger.aimLate("Ada", letter);
  const entry = (author: string, deleted: string, inserted = "") => ({ id: "1", author, patches: [{ deleted, inserted }] }) as HistoryEntry;
  const faults = (...history: HistoryEntry[]) => ledger.judge({ text: "", suggested: "", history: history.toReversed() });
  const unchosen = (author: string) => `${letter} was deleted by 1, though ${author} never chose it`;
  assert.deepEqual(faults(entry("Ada", letter)), [unchosen("Ada"), `${letter} was saved, and is gone`]);

  ledger.choose("Cy", letter);
  assert.deepEqual(faults(entry("Cy", letter), entry("Ada", letter)), []);
  assert.deepEqual(faults(entry("Ada", letter), entry("Cy", letter)), [unchosen("Ada")]);
  assert.deepEqual(faults(entry("Cy", letter), entry("Cy", "", letter), entry("Ada", letter)), [unchosen("Ada")]);
  assert.deepEqual(faults(entry("Cy", letter), entry("Bo", letter)), [unchosen("Bo")]);
});
