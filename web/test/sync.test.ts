// The cases that shaped the core, as stories. The simulation looks for the rest.

import assert from "node:assert/strict";
import { test } from "node:test";
import { applyAll } from "../src/sync/change";
import { type Merge, Sync } from "../src/sync/sync";

function open(text: string) {
  const sync = new Sync("me", { version: "0", text });
  /** Replaces `old` with `insert`, where it follows `after` in the view. */
  const type = (after: string, old: string, insert: string) => {
    const from = sync.view().indexOf(after + old) + after.length;
    sync.type([{ from, to: from + old.length, insert }]);
  };
  return { sync, type };
}

const stored = (sync: Sync) => JSON.parse(JSON.stringify(sync.draft()));
const wordings = ({ overlaps }: Merge) => overlaps.map(({ was, mine, theirs }) => [was, mine, theirs]);

test("offsets count code points, and CR is a character like any other", () => {
  const { sync, type } = open("😀\r\n𝔸 b");
  type("𝔸 ", "b", "🙂");
  assert.deepEqual(sync.outgoing(true), { id: "me:1", base: "0", patches: [{ at: 5, delete: 1, insert: "🙂" }] });
});

test("an unanswered edit stays the same through typing, others' edits and a reload", () => {
  const { sync, type } = open("ab");
  type("a", "", "1");
  const first = structuredClone(sync.outgoing(true));
  type("a", "1", "2");
  sync.receive({ version: "1", edits: [{ id: "x:1", patches: [{ at: 0, insert: "zz" }] }] });
  assert.deepEqual(sync.outgoing(true), first);
  assert.deepEqual(Sync.resume(stored(sync), { version: "1", text: "zzab" }).outgoing(true), first);
});

test("typing follows its own word when the cluster puts that word elsewhere", () => {
  const { sync, type } = open("[]");
  type("[", "", "helx");
  sync.outgoing(true);
  type("hel", "x", "lo");
  sync.receive({ version: "1", edits: [{ id: "x:1", patches: [{ at: 1, insert: "RIVAL" }] }] });
  assert.equal(sync.view(), "[helloRIVAL]");

  const { changes } = sync.receive({ version: "2", edits: [{ id: "me:1", patches: [{ at: 6, insert: "helx" }] }] });
  assert.equal(sync.view(), "[RIVALhello]");
  assert.deepEqual(changes.map((change) => change.insert).join(""), "RIVAL", "it is the rival text that moves");
  assert.deepEqual(sync.outgoing(true)?.patches, [{ at: 9, delete: 1, insert: "lo" }]);
});

test("a catch-up that may hold the edit on its way is not applied", () => {
  const { sync, type } = open("a.");
  type("a", "", " one");
  const edit = sync.outgoing(true)!;
  type("one", "", " two");
  sync.receive({ version: "5", edits: [{ patches: [{ at: 1, insert: " one" }] }] });
  assert.equal(sync.missing(), undefined, "no read before the answer");
  sync.acknowledged(edit, "4");
  assert.deepEqual(sync.missing(), ["0", "4"]);
  sync.reread({ version: "6", text: "Z a one." });
  assert.equal(sync.view(), "Z a one two.");
});

test("no edit starts before the stream has caught up, so the catch-up merges exactly and shows overlaps", () => {
  const { sync, type } = open("It may end.");
  type("It ", "may", "shall");
  assert.equal(sync.outgoing(false), undefined);
  const merge = sync.receive({ version: "9", edits: [{ patches: [{ at: 3, delete: 3, insert: "must" }] }] });
  assert.deepEqual(wordings(merge), [["may", "shall", "must"]]);
  assert.equal(sync.view().slice(merge.overlaps[0].from, merge.overlaps[0].to), "shallmust");
  assert.equal(sync.outgoing(true)?.base, "9");
});

test("after a 410 the edit is redone under the same ID, and takes no letters from a rival's word", () => {
  const { sync, type } = open("The Buyer shall pay.");
  type("Buyer ", "shall", "may");
  const first = sync.outgoing(true)!;
  sync.refused(first, "version_too_old");
  assert.deepEqual(wordings(sync.reread({ version: "9", text: "Then: The Buyer will pay." })), [["shall", "may", "will"]]);
  assert.equal(sync.view(), "Then: The Buyer maywill pay.");

  const redo = sync.outgoing(true)!;
  assert.deepEqual([redo.id, redo.base], [first.id, "9"]);
  sync.refused(redo, "id_reused");
  assert.equal(sync.outgoing(true), first, "the first wording won after all, and its acknowledgement says where");
});

test("an edit that is too large can be taken back", () => {
  const { sync, type } = open("a");
  type("a", "", "huge");
  sync.refused(sync.outgoing(true)!, "too_large");
  type("a", "huge", "");
  assert.equal(sync.unsaved, false);
});

test("a draft whose version is forgotten goes back to its own clause, not to an untouched copy of it", () => {
  const filler = (name: string) => Array.from({ length: 60 }, (_, i) => `${name} clause ${i} says ${i * 7919}.\n`).join("");
  const clause = filler("Shared");
  const { sync } = open(clause + filler("Middle") + clause);
  const at = sync.view().lastIndexOf("clause 30");
  sync.type([{ from: at, to: at + 6, insert: "article" }]);
  assert.ok(JSON.stringify(sync.draft()).length < 1000);

  const now = `A preamble.\n${clause}${filler("Middle")}${clause.replace("clause 28", "part 28").replace("clause 33", "part 33")}`;
  const resumed = Sync.resume(stored(sync), { version: "9", text: now });
  resumed.reread({ version: "9", text: now });
  const from = now.lastIndexOf("clause 30");
  assert.equal(resumed.view(), applyAll(now, [{ from, to: from + 6, insert: "article" }]));
});

test("an offset at a recent version is carried to the view", () => {
  const { sync, type } = open("😀 one two");
  sync.receive({ version: "1", edits: [{ id: "x:1", patches: [{ at: 0, insert: "🙂🙂" }] }] });
  type("", "one", "three");
  assert.equal(sync.view().slice(sync.positionsAt("0")!(6)), "two");
  assert.equal(sync.toOffset(sync.view().indexOf("two")), 8);
  assert.equal(sync.positionsAt("unknown"), undefined);
});
