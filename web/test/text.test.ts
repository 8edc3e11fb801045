import assert from "node:assert/strict";
import { test } from "node:test";
import { history, redo, undo } from "@codemirror/commands";
import { EditorState, Text, type Transaction } from "@codemirror/state";
import { EventParser } from "../src/client/events";
import { faithfulText, listChanges, remoteTransaction } from "../src/editor/binding";
import { headings } from "../src/editor/headings";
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

test("undo and redo delete only what the person typed, deleted or brought back, however alike the letters are", () => {
  for (let seed = 1; seed <= 500; seed++) {
    const random = new Random(seed);
    let state = EditorState.create({ doc: "aaaa", extensions: [faithfulText, history()] });
    const owners = Array<string>(4).fill("others");
    const dispatch = (tr: Transaction, owner: string, mayDelete: string[]) => {
      for (const { from, to, insert } of listChanges(tr.changes).toReversed()) {
        for (const deleted of owners.splice(from, to - from, ...Array<string>(insert.length).fill(owner))) {
          assert.ok(mayDelete.includes(deleted), `seed ${seed}`);
        }
      }
      state = tr.state;
    };
    for (let step = 0; step < 60; step++) {
      const from = random.below(state.doc.length + 1);
      const change = { from, to: Math.min(state.doc.length, from + random.below(3)), insert: "a".repeat(random.below(4)) };
      const action = random.below(4);
      if (action === 0) dispatch(state.update({ changes: change, userEvent: "input.type" }), "person", ["person", "others"]);
      else if (action === 1) dispatch(remoteTransaction(state, [change]), "others", ["person", "others"]);
      else (action === 2 ? undo : redo)({ state, dispatch: (tr) => dispatch(tr, "person", ["person"]) });
    }
  }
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
