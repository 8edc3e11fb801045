// The law of `src/view/composition.ts`, against a browser that may report any change at all.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Change } from "../src/sync/change";
import { Composition } from "../src/view/composition";
import { Random } from "./model";

test("a composition deletes only its own letters, and leaves just its finished words", () => {
  for (let seed = 0; seed < 5000; seed++) {
    const random = new Random(seed);
    let count = 0;
    const fresh = (length: number) => String.fromCharCode(...Array.from({ length }, () => 0x4e00 + count++));
    const others = (words: string) => words.replace(/[a-zA-Z]/g, "");
    let text = fresh(12);
    const apply = ({ from, to, insert }: Change) => (text = text.slice(0, from) + insert + text.slice(to));
    const anyRange = () => {
      const from = random.below(text.length + 1);
      return { from, to: Math.min(text.length, from + random.below(4)) };
    };
    const composition = new Composition(random.below(13), false);

    for (let steps = random.below(8); steps > 0; steps--) {
      const [before, words] = [others(text), "kana".slice(0, random.below(5))];
      if (random.oneIn(3)) {
        const theirs = { ...anyRange(), insert: fresh(random.below(4)) };
        apply(theirs);
        composition.follow(theirs);
        continue;
      }
      if (random.oneIn(8)) composition.resume();
      const read = { ...(random.oneIn(3) ? anyRange() : composition.span), insert: words };
      composition.announce(words, read);
      if (composition.admit(read)) apply(read);
      assert.equal(others(text), before, `seed ${seed}`);
    }
    const before = others(text);
    composition.announce("DONE");
    composition.close("DONE");
    composition.finish().toReversed().forEach(apply);
    assert.deepEqual([others(text), text.match(/[a-zA-Z]+/g)], [before, ["DONE"]], `seed ${seed}`);
  }
});

test("only a composition that begins at a cursor converts words, and only those that it first names there", () => {
  const converts = (mayConvert: boolean, ...targets: [number, number][]) => {
    const composition = new Composition(5, mayConvert);
    for (const [from, to] of targets) composition.announce("x", { from, to });
    const [from, to] = targets.at(-1)!;
    return composition.admit({ from, to, insert: "x" });
  };
  assert.ok(converts(true, [2, 5]));
  assert.ok(!converts(false, [2, 5]));
  assert.ok(!converts(true, [2, 4]));
  assert.ok(!converts(true, [5, 5], [5, 9]));
});
