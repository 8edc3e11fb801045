// Promise 7, in the parts that need no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { changeAt } from "../src/sync/typing";
import { Arrivals } from "../src/view/arrivals";

const range = (from: number, to = from) => ({ from, to });
const insert = (at: number, words: string) => ({ ...range(at), insert: words });
const screen = range(0, 100);

function withClock() {
  const clock = { ms: 0 };
  return { clock, arrivals: new Arrivals(() => clock.ms) };
}

test("what went into a selection is spared for as long as it stays selected", () => {
  const { clock, arrivals } = withClock();
  arrivals.hear([insert(5000, "new"), insert(0, "ab")], range(10, 9000), screen);
  clock.ms = 60_000;
  arrivals.reselect(range(12, 9100));
  assert.deepEqual(arrivals.chosen(range(12, 9100)), [range(12, 5002), range(5005, 9100)]);
  arrivals.reselect();
  assert.deepEqual(arrivals.chosen(range(12, 9100)), [range(12, 9100)]);
});

test("a run of Backspaces takes nothing that was new when it began, however long it lasts", () => {
  const { clock, arrivals } = withClock();
  const backspace = (afterMs: number) => {
    clock.ms += afterMs;
    arrivals.noteDeleting(true);
    return arrivals.allows(range(6, 7), 7);
  };
  arrivals.hear([insert(4, "new")], range(7), screen);
  assert.deepEqual([500, 500, 500, 600].map(backspace), [false, false, false, true]);
});

test("a key does not take the next character when the one that it was aimed at has just gone", () => {
  const { arrivals } = withClock();
  arrivals.hear([{ ...range(4, 7), insert: "" }], range(7), screen);
  assert.deepEqual([arrivals.allows(range(3, 4), 4), arrivals.allows(range(4, 5), 4)], [false, true]);
});

test("a selection ends when more goes into it than can be counted", () => {
  const flood = Array.from({ length: 6000 }, (_, i) => insert(1 + 2 * i, "x"));
  assert.equal(withClock().arrivals.hear(flood, range(0, 100_000), screen), false);
});

test("an input method changes only what it composed, though the letters beside that are the same", () => {
  assert.deepEqual(changeAt("aaaa", "aaa", range(1, 2)), { from: 1, to: 2, insert: "" });
  assert.deepEqual(changeAt("Soci´ for", "Socié for", range(4, 5)), { from: 4, to: 5, insert: "é" });
  assert.deepEqual(changeAt("teh end", "the end", range(7)), { from: 1, to: 3, insert: "he" });
});
