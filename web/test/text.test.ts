import assert from "node:assert/strict";
import { test } from "node:test";
import { EventParser } from "../src/client/events";
import { headings } from "../src/editor/headings";
import type { Change } from "../src/sync/change";
import { FlatText } from "../src/sync/flat-text";
import { Rope } from "../src/sync/rope";
import { deletedRange, wholePoints } from "../src/sync/typing";
import { History } from "../src/view/history";
import { Places } from "../src/view/places";
import { paragraphNode, schema } from "../src/view/schema";
import { Random } from "./model";

const alphabet = ["a", "b", "é", " ", "\n", "\r", "😀", "😁", "𝔸", "𝔹", "中"];
const noise = (random: Random, most: number) => Array.from({ length: random.below(most) }, () => alphabet[random.below(alphabet.length)]);

test("a rope agrees with an array of code points", () => {
  for (let seed = 1; seed <= 200; seed++) {
    const random = new Random(seed);
    const points = noise(random, 40);
    const rope = new Rope(points.join(""), 3);
    for (let step = 0; step < 50; step++) {
      const at = random.below(points.length + 1);
      const patch = { at, delete: random.below(Math.min(12, points.length - at + 1)), insert: noise(random, 12).join("") };
      const change = rope.toChange(patch);
      assert.deepEqual({ delete: 0, insert: "", ...rope.toPatch(change) }, patch, `seed ${seed}`);
      assert.equal(rope.slice(change.from, change.to), points.splice(at, patch.delete, ...patch.insert).join(""), `seed ${seed}`);
      rope.replace(change);
      assert.equal(rope.toString(), points.join(""), `seed ${seed}`);
    }
  }
});

test("events parse the same however the stream is cut", () => {
  const stream = ': hello\n\nevent: status\ndata: {"stale":false}\n\nevent: change\r\ndata: {"version":"a:\\n\\n"}\r\n\r\n';
  const want = [
    { type: "status", data: { stale: false } },
    { type: "change", data: { version: "a:\n\n" } },
  ];
  for (let cut = 0; cut <= stream.length; cut++) {
    const parser = new EventParser();
    assert.deepEqual([...parser.feed(stream.slice(0, cut)), ...parser.feed(stream.slice(cut))], want);
  }
});

test("the view's text agrees with a string, and so do the positions in what is drawn from it", () => {
  for (let seed = 1; seed <= 200; seed++) {
    const random = new Random(seed);
    let model = noise(random, 40).join("");
    const text = new FlatText(model, 3);
    for (let step = 0; step < 30; step++) {
      const from = random.below(model.length + 1);
      const to = Math.min(model.length, from + random.below(12));
      const insert = noise(random, 12).join("");
      assert.equal(text.slice(from, to), model.slice(from, to), `seed ${seed}`);
      text.replace({ from, to, insert });
      model = model.slice(0, from) + insert + model.slice(to);
      const lines = text.lines(0, text.length + 1);
      assert.deepEqual([text.toString(), lines.map((line) => line.text)], [model, model.split("\n")], `seed ${seed}`);
      assert.deepEqual(
        text.lineAt(from),
        lines.findLast((line) => line.from <= from),
        `seed ${seed}`,
      );

      const places = Places.of(
        schema.nodes.doc.create(
          null,
          lines.map((line) => paragraphNode(line, text.length)),
        ),
      );
      const insideLineEnd = model[from - 1] === "\r" && model[from] === "\n";
      assert.equal(places.toFlat(places.toDoc(from)), insideLineEnd ? from - 1 : from, `seed ${seed}`);
    }
  }
});

test("a change never leaves half of an emoji", () => {
  const text = new FlatText("a😀");
  assert.deepEqual(wholePoints(text, { from: 2, to: 3, insert: "\ude01" }), { from: 1, to: 3, insert: "😁" });
  assert.deepEqual(wholePoints(text, { from: 0, to: 0, insert: "\ud83d" }), { from: 0, to: 0, insert: "\ufffd" });
});

test("Backspace and Delete take a line end, an emoji or a word whole", () => {
  for (const [before, after, unit, back, forward] of [
    ["a\r\n", "\r\nb", "character", "\r\n", "\r\n"],
    ["a👩‍⚖️", "🇸🇪🇸🇪", "character", "👩‍⚖️", "🇸🇪"],
    ["e\u0301", "e\u0301", "character", "\u0301", "e\u0301"],
    ["the Buyer ", " shall pay", "word", "Buyer ", " shall"],
    ["", "", "word", "", ""],
  ] as const) {
    const text = new FlatText(before + after);
    const taken = ([-1, 1] as const)
      .map((side) => deletedRange(text, before.length, side, unit))
      .map(({ from, to }) => text.slice(from, to));
    assert.deepEqual(taken, [back, forward]);
  }
});

/** A text with its history, and an owner for each character. */
class Owned {
  text: FlatText;
  history: History;
  owners: string[];

  constructor(start: string) {
    this.text = new FlatText(start);
    this.history = new History(this.text);
    this.owners = Array<string>(start.length).fill("others");
  }

  type(change: Change, continues = false): void {
    this.history.record([change], continues);
    this.apply([change], "person");
  }

  receive(change: Change): void {
    this.history.follow(change);
    this.apply([change], "others");
  }

  /** A step that is declined changes nothing. */
  travel(way: "undo" | "redo") {
    const travel = this.history[way]();
    return typeof travel === "object" ? travel.changes : [];
  }

  /** Returns the owners of what was deleted. */
  apply(changes: Change[], owner = "person"): string[] {
    return changes.toReversed().flatMap((change) => {
      this.text.replace(change);
      return this.owners.splice(change.from, change.to - change.from, ...Array<string>(change.insert.length).fill(owner));
    });
  }

  randomChange(random: Random, insert: string): Change {
    const from = random.below(this.text.length + 1);
    return { from, to: Math.min(this.text.length, from + random.below(3)), insert };
  }
}

test("undo takes back only the person's own text, even from around someone else's", () => {
  const owned = new Owned(".");
  owned.type({ from: 0, to: 0, insert: "mine" });
  owned.receive({ from: 2, to: 2, insert: "THEIRS" });
  owned.receive({ from: 11, to: 11, insert: "!" });
  owned.apply(owned.travel("undo"));
  assert.equal(owned.text.toString(), "THEIRS.!");
});

test("undo says which parts of what was hidden it shows again, though several keys hid them", () => {
  const owned = new Owned("abcd");
  const memories = [
    { from: 2, to: 3 },
    { from: 1, to: 3 },
  ].map((range, i) => {
    const [change] = owned.history.record([{ ...range, insert: "" }], i > 0).changes;
    owned.apply([change]);
    return change.hidden;
  });
  const [{ insert, shown }] = owned.travel("undo");
  const parts = shown.map(({ memory, from, to }) => [memories.indexOf(memory), from, to]);
  assert.deepEqual([insert, parts.join(" ")], ["bcd", "1,0,1 0,0,1 1,1,2"]);
});

test("undo and redo delete only what the person typed, deleted or brought back, however alike the letters are", () => {
  for (let seed = 1; seed <= 500; seed++) {
    const random = new Random(seed);
    const owned = new Owned("aaaa");
    for (let step = 0; step < 60; step++) {
      const change = owned.randomChange(random, "a".repeat(random.below(4)));
      const action = random.below(4);
      if (action === 0) owned.type(change, step % 2 === 0);
      else if (action === 1) owned.receive(change);
      else assert.ok(!owned.apply(owned.travel(action === 2 ? "undo" : "redo")).includes("others"), `seed ${seed}`);
    }
  }
});

test("alone, undo and redo go through exactly the texts that there were", () => {
  for (let seed = 1; seed <= 200; seed++) {
    const random = new Random(seed);
    const owned = new Owned("abcdef");
    const texts = ["abcdef"];
    let now = 0;
    for (let step = 0; step < 60; step++) {
      const action = random.below(3);
      if (action === 0) {
        owned.type(owned.randomChange(random, String(step).repeat(random.below(2))));
        texts.splice(++now, Infinity, owned.text.toString());
      } else {
        owned.apply(owned.travel(action === 1 ? "undo" : "redo"));
        now = action === 1 ? Math.max(0, now - 1) : Math.min(texts.length - 1, now + 1);
      }
      assert.equal(owned.text.toString(), texts[now], `seed ${seed}`);
    }
  }
});

test("headings keep their places as a long text changes", () => {
  const lines = Array.from({ length: 3000 }, (_, i) => (i % 50 === 0 ? `# Part ${i}` : i % 5 === 0 ? `${i}.1 Clause` : "2024 was a year."));
  const text = new FlatText(lines.join("\n"));
  assert.equal(headings(text).length, 600);
  const { from } = text.lines(0, text.length + 1)[1501];
  text.replace({ from, to: from, insert: "## New\n" });
  const found = headings(text);
  assert.equal(found.length, 601);
  for (const { from, lead, title } of found) assert.equal(text.lineAt(from).text, lead + title);
});

test("a no-break space after a clause's number still makes a heading", () => {
  const titles = headings(new FlatText("7.\u00a0Fees\n#\u00a0Annex\n")).map(({ title }) => title);
  assert.deepEqual(titles, ["Fees", "Annex"]);
});
