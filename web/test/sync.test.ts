// The cases that shaped the core, as scenarios. The simulation looks for the rest.

import assert from "node:assert/strict";
import { test } from "node:test";
import { general, type Stated } from "../src/sync/statement";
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

/** Carries back the next edit, which must change nothing. It gives its base, and where and how much each patch deletes. */
function saveRival(sync: Sync, version: string) {
  const { id, base, patches } = sync.outgoing(true)!;
  sync.receive({ version, edits: [{ id, patches: [] }] });
  return [base, ...patches.map((patch) => [patch.at, patch.delete])];
}

test("a suggestion or a title in the stream does not make a client with an edit on its way catch up", () => {
  const sync = new Sync("w", { version: "v0", text: "One." });
  sync.type([{ from: 3, to: 3, insert: "!" }]);
  sync.outgoing(true);
  sync.receive({
    version: "v1",
    edits: [
      { subject: "bot:1", patches: null },
      { act: "titled", patches: null },
    ],
  });
  assert.deepEqual([sync.adrift, sync.version], [false, "v1"]);
  sync.receive({ version: "v2", edits: [{ patches: null }] });
  assert.ok(sync.adrift);
});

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
  assert.equal(sync.missing(), undefined, "nothing is asked before the answer");
  sync.acknowledged(edit, "4");
  assert.deepEqual(sync.missing(), { since: "0", after: "4", own: [edit] });
  sync.caughtUp({ version: "6", others: [{ at: 0, insert: "Z " }], own: [{ at: 3, insert: " one" }], own_deleted: [] });
  assert.equal(sync.view(), "Z a one two.");
});

test("a rival's letters are not taken for the equal ones that the person deleted", () => {
  const { sync, type } = open("30 days");
  type("", "3", "");
  sync.acknowledged(sync.outgoing(true)!, "2");
  type("", "0", "14");
  sync.interrupted();
  const merge = sync.caughtUp({ version: "2", others: [{ at: 0, delete: 2, insert: "90" }], own: [], own_deleted: [] });
  assert.deepEqual(wordings(merge), [["30", "14", "90"]]);
  assert.equal(sync.view().slice(merge.overlaps[0].from, merge.overlaps[0].to), "1490");
  assert.deepEqual(saveRival(sync, "3"), ["0", [1, 1]]);
  assert.deepEqual(sync.outgoing(true)?.patches, [{ at: 0, insert: "14" }]);
});

test("the person's own deletion is no overlap, and a rival's words are marked wherever the cluster puts the person's", () => {
  const { sync, type } = open("a 30 b c");
  type("a ", "30", "1");
  type("b", " c", "");
  sync.acknowledged(sync.outgoing(true)!, "2");
  type("1", "", "4");
  sync.interrupted();
  const others = [
    { at: 2, delete: 2, insert: "90" },
    { at: 6, delete: 2 },
  ];
  const merge = sync.caughtUp({ version: "2", others, own: [{ at: 4, insert: "1" }], own_deleted: [] });
  assert.deepEqual(wordings(merge), [["30", "14", "90"]]);
  assert.equal(sync.view().slice(merge.overlaps[0].from, merge.overlaps[0].to), "9014");
});

test("no edit starts before the stream has caught up, so the catch-up merges exactly and shows overlaps", () => {
  const { sync, type } = open("It may end.");
  type("It ", "may", "shall");
  assert.equal(sync.outgoing(false), undefined);
  const merge = sync.receive({ version: "9", edits: [{ patches: [{ at: 3, delete: 3, insert: "must" }] }] });
  assert.deepEqual(wordings(merge), [["may", "shall", "must"]]);
  assert.equal(sync.view().slice(merge.overlaps[0].from, merge.overlaps[0].to), "shallmust");
  const { base, patches } = sync.outgoing(true)!;
  assert.deepEqual([base, patches.map(({ at, insert, delete: count }) => [at, insert ?? count]).join(" ")], ["0", "3,shall 3,3"]);
});

test("after a 410 an edit that has met a rival is set aside, since no conflict could be listed", () => {
  const { sync, type } = open("The Buyer shall pay.");
  type("Buyer ", "shall", "may");
  sync.refused(sync.outgoing(true)!, "version_too_old");
  sync.caughtUp({ version: "9", others: [{ at: 10, delete: 5, insert: "will" }], own: [], own_deleted: [] });
  assert.deepEqual([sync.outgoing(true), sync.adrift], [undefined, true]);
  sync.startOver({ version: "9", text: "The Buyer will pay." }, true);
  assert.deepEqual(sync.setAside, [{ before: "The Buyer ", was: "shall", mine: "may", after: " pay." }]);
});

test("an old draft that meets its own saved words makes no conflict with them", () => {
  const { sync, type } = open("in 30 days");
  type("in ", "30", "60");
  const resumed = Sync.resume(stored(sync), { version: "0", text: "in 30 days" }, false, "next");
  resumed.caughtUp({ version: "1", others: [{ at: 3, delete: 2, insert: "60" }], own: [], own_deleted: [] });
  for (const base of ["0", "1"]) {
    assert.deepEqual([resumed.outgoing(true)?.id, resumed.outgoing(true)?.base], ["me:1", base]);
    resumed.refused(resumed.outgoing(true)!, "id_reused");
  }
  assert.ok(resumed.lost);
});

test("after a 410 the edit is redone under the same ID", () => {
  const { sync, type } = open("The Buyer shall pay.");
  type("Buyer ", "shall", "may");
  const first = sync.outgoing(true)!;
  sync.refused(first, "version_too_old");
  const others = [
    { at: 0, insert: "Then: " },
    { at: 16, delete: 3, insert: "call" },
  ];
  assert.deepEqual(wordings(sync.caughtUp({ version: "9", others, own: [], own_deleted: [] })), []);
  assert.equal(sync.view(), "Then: The Buyer may call.");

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

test("a draft whose version is forgotten changes nothing, even where the text is the same, and is kept for the person", () => {
  const text = "The Buyer may end it. ".repeat(1000);
  const { sync, type } = open(text);
  type("Buyer ", "may", "shall");
  sync.outgoing(true);
  assert.ok(JSON.stringify(sync.draft()).length < 1000);

  const resumed = Sync.resume(stored(sync), { version: "9", text });
  assert.equal(resumed.view(), text);
  assert.equal(resumed.outgoing(true), undefined);
  const kept = [{ before: "The Buyer ", was: "may", mine: "shall", after: text.slice(13, 53) }];
  assert.deepEqual(resumed.setAside, kept);
  assert.deepEqual(Sync.resume(stored(resumed), { version: "9", text }).setAside, kept);
});

test("an acknowledged edit is set aside only if the new text may lack it", () => {
  for (const hasSaved of [true, false]) {
    const { sync, type } = open("a b");
    type("a", "", "1");
    sync.acknowledged(sync.outgoing(true)!, "1");
    type("b", "", "2");
    sync.startOver({ version: "9", text: "new" }, hasSaved);
    assert.deepEqual(
      sync.setAside.map((change) => change.mine),
      hasSaved ? ["2"] : ["1", "2"],
    );
  }
});

test("when the cluster's account of an edit does not fit, nothing is built on it", () => {
  const { sync, type } = open("a");
  type("a", "", "1");
  sync.acknowledged(sync.outgoing(true)!, "1");
  type("1", "", "2");
  sync.interrupted();
  sync.caughtUp({ version: "2", others: [], own: [{ at: 1, insert: "11" }], own_deleted: [] });
  assert.equal(sync.outgoing(true), undefined);
  assert.equal(Sync.resume(stored(sync), { version: "0", text: "a" }, true).setAside[0].mine, "2");
});

test("an offset at a recent version is carried to the view", () => {
  const { sync, type } = open("😀 one two");
  sync.receive({ version: "1", edits: [{ id: "x:1", patches: [{ at: 0, insert: "🙂🙂" }] }] });
  type("", "one", "three");
  assert.equal(sync.view().slice(sync.positionsAt("0")!(6)), "two");
  assert.equal(sync.toOffset(sync.view().indexOf("two")), 8);
  assert.equal(sync.positionsAt("unknown"), undefined);
});

test("words whose ID is taken are set aside, and never sent under another", () => {
  const { sync, type } = open("EUR 1");
  type("1", "", "000");
  sync.refused(sync.outgoing(true)!, "id_reused");
  assert.equal(sync.outgoing(true), undefined);
  assert.ok(sync.missing() && sync.lost);
  sync.startOver({ version: "2", text: "EUR 1000" }, true);
  assert.deepEqual([sync.outgoing(true), sync.setAside.map(({ mine }) => mine)], [undefined, ["000"]]);
});

test("each wording of a redone edit is tried once before it is set aside", () => {
  const { sync, type } = open("a");
  type("a", "", "1");
  sync.refused(sync.outgoing(true)!, "version_too_old");
  sync.caughtUp({ version: "9", others: [], own: [], own_deleted: [] });
  for (const base of ["9", "0"]) {
    assert.equal(sync.outgoing(true)?.base, base);
    sync.refused(sync.outgoing(true)!, "id_reused");
  }
  assert.ok(sync.lost);
});

test("a draft's typing keeps the ID that its own page would have given it, and later typing has a new writer", () => {
  const { sync, type } = open("a");
  type("a", "", "1");
  const snapshot = { version: "0", text: "a" };
  const resumed = Sync.resume(stored(Sync.resume(stored(sync), snapshot, false, "second")), snapshot, false, "third");
  resumed.caughtUp({ version: "0", others: [], own: [], own_deleted: [] });
  const edit = resumed.outgoing(true)!;
  assert.equal(edit.id, "me:1");
  resumed.receive({ version: "1", edits: [edit] });
  resumed.type([{ from: 2, to: 2, insert: "2" }]);
  assert.match(resumed.outgoing(true)!.id, /^third:/);
});

test("an edit that one site finds too large keeps its ID, and what was added is set aside if an earlier attempt lands", () => {
  const { sync, type } = open("a");
  type("a", "", "huge");
  const first = sync.outgoing(true)!;
  sync.refused(first, "too_large");
  type("huge", "", "r");
  assert.equal(sync.outgoing(true)?.id, first.id);
  sync.receive({ version: "1", edits: [first] });
  sync.startOver({ version: "1", text: "ahuge" }, true);
  assert.equal(sync.setAside[0].mine, "huger");
});

test("what is held on unsaved words moves with them through a reload, and has offsets once they are saved", () => {
  const { sync, type } = open("a.");
  type("a", "", " tax");
  sync.held = [{ what: "comment", changes: [{ from: 2, to: 5, insert: "" }] }];
  const resumed = Sync.resume(stored(sync), { version: "0", text: "a." });
  resumed.caughtUp({ version: "1", others: [{ at: 0, insert: "Z " }], own: [], own_deleted: [] });
  const [range] = resumed.held[0].changes;
  assert.deepEqual([resumed.view().slice(range.from, range.to), resumed.hasOffsets(range)], ["tax", false]);
  resumed.receive({ version: "2", edits: [resumed.outgoing(true)!] });
  assert.ok(resumed.hasOffsets(range) && resumed.draft());
  assert.ok(Sync.resume(stored(resumed), { version: "9", text: "" }).held[0].lost);
});

const bold = (from: number, to: number): Stated[] => [
  { from, to, statement: { is: "look", setting: { set: { bold: "true" } } } },
  general({ is: "manner", manner: "stated" }),
];

test("formatting stays on its characters through a reload and others' changes, and travels with the words", () => {
  const { sync, type } = open("😀 one two");
  sync.state(bold(3, 10));
  type("one", "", "!");
  const resumed = Sync.resume(stored(sync), { version: "0", text: "😀 one two" });
  resumed.caughtUp({ version: "1", others: [{ at: 7, delete: 1, insert: "WW" }], own: [], own_deleted: [] });
  const { patches, operations, exact } = resumed.outgoing(true)!;
  const ranges = operations!.map(({ op, from, to }) => `${op} ${from}-${to}`);
  assert.deepEqual([patches, ranges, exact], [[{ at: 5, insert: "!" }], ["format 2-5", "format 6-8", "format 10-11"], true]);
});

test("formatting whose answer is lost keeps its ID in the draft when more follows", () => {
  const { sync } = open("One two");
  sync.state(bold(0, 3));
  const first = sync.outgoing(true)!;
  sync.state(bold(4, 7));
  const resumed = Sync.resume(stored(sync), { version: "0", text: "One two" });
  assert.equal(JSON.stringify(resumed.outgoing(true)), JSON.stringify(first));
});

test("structure that the cluster refuses does not keep the words from it", () => {
  const { sync, type } = open("a.");
  type("a", "", "b");
  sync.state(bold(0, 2));
  const first = sync.outgoing(true)!;
  sync.refused(first, "bad_request");
  sync.caughtUp({ version: "1", others: [], own: [], own_deleted: [] });
  assert.deepEqual(sync.outgoing(true), { id: first.id, base: "1", patches: [{ at: 1, insert: "b" }] });
});

test("more than one request with structure can have is sent in several", () => {
  const [{ sync }, words] = [open(""), "word ".repeat(300_000)];
  sync.type([{ from: 0, to: 0, insert: words }]);
  sync.state(bold(0, words.length));
  const sent: string[] = [];
  for (let edit; (edit = sync.outgoing(true));) {
    assert.ok(JSON.stringify(edit).length < 2 ** 21 / 3 && edit.operations!.length === 1);
    sync.receive({ version: String(sent.push(edit.patches[0].insert!)), edits: [edit] });
  }
  assert.ok(sent.join("") === words && sync.settled);
});

test("a line that stays gives up its mark in the first of several requests", () => {
  const [{ sync }, words] = [open("\n"), "word ".repeat(200_000)];
  const [seen, mark] = ["first", "last"].map((id) => ({ ids: [id], props: {}, format: {}, cells: [] }));
  sync.type([{ from: 0, to: 0, insert: words }]);
  sync.state([...bold(0, 1), { from: words.length, to: words.length + 1, statement: { is: "mark", mark, seen } }]);
  const { patches, operations } = sync.outgoing(true)!;
  assert.ok(patches[0].insert!.length < words.length);
  assert.deepEqual([operations!.at(-1)!.op, operations!.at(-1)!.from], ["set_paragraph", patches[0].insert!.length]);
});
