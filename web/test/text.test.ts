import assert from "node:assert/strict";
import { test } from "node:test";
import { history, undo } from "@codemirror/commands";
import { EditorState, Text } from "@codemirror/state";
import { EventParser } from "../src/client/events";
import { faithfulText, remoteTransaction } from "../src/editor/binding";
import { headings } from "../src/editor/headings";
import { applyAll } from "../src/sync/change";
import { diff } from "../src/sync/diff";
import { Rope } from "../src/sync/rope";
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

test("a difference turns one text into the other, and never cuts a code point", () => {
  for (let seed = 1; seed <= 3000; seed++) {
    const random = new Random(seed);
    const points = noise(random, 120);
    const before = points.join("");
    for (let n = random.below(8); n > 0; n--) points.splice(random.below(points.length + 1), random.below(6), ...noise(random, 6));
    const changes = diff(before, points.join(""));
    assert.equal(applyAll(before, changes), points.join(""), `seed ${seed}`);
    for (const { from, to, insert } of changes)
      assert.ok(before.slice(0, from).isWellFormed() && before.slice(to).isWellFormed() && insert.isWellFormed(), `seed ${seed}`);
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

test("the view keeps every separator, and no half of an emoji", () => {
  let state = EditorState.create({ doc: "a\r\nb\rc\u2028😀", extensions: faithfulText });
  state = remoteTransaction(state, [{ from: 0, to: 0, insert: "\r\n" }]).state;
  state = state.update({ changes: { from: state.doc.length - 1, to: state.doc.length, insert: "\ude01" } }).state;
  state = state.update({ changes: { from: 0, insert: "\ud83d" } }).state;
  assert.equal(state.doc.toString(), "\ufffd\r\na\r\nb\rc\u2028😁");
});

test("undo takes back only the person's own text, even from around someone else's", () => {
  let state = EditorState.create({ doc: ".", extensions: [faithfulText, history()] });
  state = state.update({ changes: { from: 0, insert: "mine" } }).state;
  state = remoteTransaction(state, [
    { from: 2, to: 2, insert: "THEIRS" },
    { from: 11, to: 11, insert: "!" },
  ]).state;
  while (undo({ state, dispatch: (tr) => (state = tr.state) }));
  assert.equal(state.doc.toString(), "THEIRS.!");
});

test("headings keep their places as a long text changes", () => {
  let text = Text.of(
    Array.from({ length: 3000 }, (_, i) => (i % 50 === 0 ? `# Part ${i}` : i % 5 === 0 ? `${i}.1 Clause` : "2024 was a year.")),
  );
  assert.equal(headings(text).length, 600);
  text = text.replace(text.line(1502).from, text.line(1502).from, Text.of(["## New", ""]));
  const found = headings(text);
  assert.equal(found.length, 601);
  for (const { from, lead, title } of found) assert.equal(text.lineAt(from).text, lead + title);
});
