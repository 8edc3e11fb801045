// Undo, and formatting that waits to be saved, change only what the person changed. These need real nodes, but no browser.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Operation, Structure } from "../src/api/layout";
import type { ItemToCheck } from "../src/client";
import { pause } from "../src/client/client";
import { clipOfMarked, type Marked } from "../src/structure/clip";
import { hideSelection } from "../src/structure/hidden";
import { Random } from "../test/model";
import { type BareEditor, notices, openBare } from "./bare-editor";
import { type Cluster, createDocument, startCluster } from "./cluster";

let cluster: Cluster;

before(async () => (cluster = await startCluster("--size=2000")));
after(() => cluster?.stop());

/** No letter is in it twice, and the person types only digits. */
const contract = "Abc\nDefg\nHij\nKlmn\nOp\nQ\nRs\nT\nUvw\n\nXyz\nBCE\nFG\n";
const at = (words: string) => contract.indexOf(words);
const paragraph = (from: number, set: object) => ({ op: "paragraph", from, to: from, set }) as Operation;
const clause = (level: number) => ({ list: "legal", level });
const looks: Operation[] = [
  paragraph(at("A"), { style: "Heading1" }),
  paragraph(at("D"), clause(0)),
  paragraph(at("H"), clause(1)),
  paragraph(at("K"), { align: "center" }),
  paragraph(at("U"), clause(0)),
  paragraph(at("X"), { list: "bullet", level: 0 }),
  paragraph(at("B"), clause(0)),
  { op: "format", from: at("e"), to: at("g"), set: { bold: true } },
  { op: "format", from: at("j"), to: at("m"), set: { italic: true } },
  { op: "make_table", from: at("O"), to: at("U"), columns: 2 },
];

/** As the editor reads pasted HTML. */
function pasted(text: string, formats: object[], ...more: Operation[]): Marked {
  const ends = [...text.matchAll(/\n/g)].map(({ index }) => index);
  const paragraphs = ends.map((end, i): Operation => ({ op: "paragraph", from: end, to: end + 1, set: formats[i] ?? {}, clear: true }));
  return { text, operations: [{ op: "format", from: 0, to: 1, set: { bold: true }, clear: true }, ...paragraphs, ...more] };
}
const twoParagraphs = pasted("12\n34\n", [{ style: "Heading2" }]);
const table = pasted("5\n6\n7\n8\n", [], { op: "make_table", from: 0, to: 8, columns: 2 });

async function colleague(doc: string, operations: object[], patches: object[] = []): Promise<void> {
  const [{ client }] = cluster.sites;
  const { version: base } = await client.read(doc);
  await client.write(doc, operations.length > 0 ? "structure" : "edits", {
    body: { id: client.nextID(), base, ...(patches.length > 0 && { patches }), ...(operations.length > 0 && { operations }) },
  });
}

/** Ada's editor, on the contract as a Word file or as a document that was made here. */
async function open(t: TestContext, doc: string, word = true): Promise<BareEditor> {
  const [{ client }] = cluster.sites;
  const source = word ? `${doc}-source` : doc;
  await createDocument(cluster, source, contract);
  await colleague(source, looks);
  if (word) await client.importWord(doc, await client.exportWord(source));
  const ada = await openBare(client, doc);
  t.after(ada.close);
  return ada;
}

/** The cluster's paragraphs, each with all that can be seen of it. */
async function saved(doc: string) {
  const { paragraphs } = await cluster.sites[0].client.call<Structure>(`/v1/docs/${doc}/structure`);
  return paragraphs!.map(({ from, label, format, runs = [], cells = [], ...rest }) => ({
    text: (rest as { text?: string }).text!,
    label,
    format: { ...format },
    runs: runs.map((run) => `${run.from - from}-${run.to - from} ${JSON.stringify(run.format)}`).join(),
    cells: cells.map(({ column, column_span }) => `${column}+${column_span}`).join(),
  }));
}

async function toCheck(doc: string): Promise<string[]> {
  const items = await cluster.sites[0].client.listAll<ItemToCheck>(`/v1/docs/${doc}/to-check`, "items");
  return items.filter(({ kind }) => kind !== "reference").map(({ id, state }) => `${id} ${state}`);
}

function act({ view, structured, formatter }: BareEditor, random: Random): string {
  const text = view.text.toString();
  const edges = [...text.matchAll(/\n/g)].flatMap(({ index }) => [index, index + 1]);
  const position = () => Math.min(random.oneIn(2) ? (edges[random.below(edges.length)] ?? 0) : random.below(text.length + 1), last);
  const last = structured.looks.styles.word ? text.length - 1 : text.length;
  const anchor = position();
  const [from, to] = [anchor, random.oneIn(3) ? anchor : position()].sort((a, b) => a - b);
  const actions = {
    delete: () => view.replace([{ from, to: from < to ? to : Math.min(from + 1, last) }], ""),
    enter: () => view.replace(view.selectedRanges, "\n"),
    type: () => view.replace(view.selectedRanges, "0"),
    "paste lines": () => view.replace(view.selectedRanges, "9\n9"),
    "paste paragraphs": () => structured.clipboard.insert(clipOfMarked(twoParagraphs)),
    "paste a table": () => structured.clipboard.insert(clipOfMarked(table)),
    "insert a table": () => formatter.insertTable(1, 2),
    bold: () => from < to && formatter.toggle("bold"),
    clear: () => formatter.clearText(),
    number: () => formatter.toggleList(false),
    indent: () => formatter.indent(1),
    centre: () => formatter.setParagraph({ align: "center" }),
    style: () => formatter.setParagraph({ style: "Heading2", list: null, level: null, indent: null, first_line: null }),
  };
  const [name, action] = Object.entries(actions)[random.below(Object.keys(actions).length)];
  view.select(from, to);
  action();
  return `${name} ${JSON.stringify(`${text.slice(0, from)}«${text.slice(from, to)}»${text.slice(to)}`)}`;
}

describe("undo", { concurrency: 8 }, () => {
  const [first, count] = [Number(process.env.SEED ?? 1), Number(process.env.SEEDS ?? 96)];
  for (let seed = first; seed < first + count; seed++) {
    test(`gives back the text and its structure, and keeps a colleague's formatting (seed ${seed})`, async (t) => {
      const [doc, random] = [`random-${seed}`, new Random(seed)];
      const ada = await open(t, doc, seed % 2 === 0);
      const { view } = ada;
      const done: string[] = [];
      const wait = async () => {
        const how = random.below(3);
        done.push(["(at once)", "(soon)", "(saved)"][how]);
        await (how === 2 ? ada.settle() : pause(how * 40));
      };
      const was = await saved(doc);
      const stepsBefore = view.steps;
      for (let n = 1 + random.below(2); n > 0; n--) (done.push(act(ada, random)), await wait());
      const travel = async (way: "undo" | "redo") => {
        for (let n = view.steps - stepsBefore; n > 0; n--) (done.push(way), view[way](), await wait());
      };
      if (random.oneIn(4)) {
        await ada.settle();
        const middle = await saved(doc);
        await travel("undo");
        await travel("redo");
        await ada.settle();
        assert.deepEqual(await saved(doc), middle, `after redo: ${done.join(", ")}`);
      }

      // The colleague's spacing must stay on some paragraph that has the letters that it was given to.
      let theirs: string[] = [];
      const spacing = 20;
      const letters = [...view.text.toString().matchAll(/[a-z]/gi)];
      if (letters.length > 0 && random.oneIn(2)) {
        await ada.settle();
        const { index } = letters[random.below(letters.length)];
        theirs = view.text.lineAt(index).text.match(/[a-z]/gi)!;
        done.push(`a colleague formats ${theirs.join("")}`);
        await colleague(doc, [paragraph(index, { after: spacing })]);
        await ada.settle();
      }
      await travel("undo");
      await ada.settle();
      const now = await saved(doc);
      const spaced = now.filter(({ format }) => format.after === spacing);
      assert.equal(spaced.length > 0, theirs.length > 0, `the colleague's spacing: ${done.join(", ")}`);
      for (const { format } of spaced) was[now.findIndex((other) => other.format === format)].format.after = spacing;
      assert.deepEqual(now, was, done.join(", "));
    });
  }

  test("leaves a colleague's later choice for the same property", async (t) => {
    const { view, formatter, settle } = await open(t, "later");
    view.select(at("D"), at("j"));
    formatter.setParagraph({ align: "center" });
    await settle();
    await colleague("later", [paragraph(at("D"), { align: "right" })]);
    await settle();
    view.undo();
    await settle();
    const [, first, second] = await saved("later");
    assert.deepEqual([first.format.align, second.format.align], ["right", undefined]);
  });

  for (const isSaved of [true, false]) {
    test(`${isSaved ? "undone" : "waiting"} numbering of a paragraph that has gone leaves the next alone`, async (t) => {
      const doc = `gone-${isSaved}`;
      const { view, formatter, settle } = await open(t, doc);
      const want = (await saved(doc)).filter(({ text }) => text !== "Hij");
      view.select(at("H"));
      formatter.setParagraph({ list: "none", align: "right" });
      if (isSaved) {
        await settle();
        await colleague(doc, [], [{ at: at("H"), delete: 4 }]);
        await settle();
        view.undo();
      } else {
        view.replace([{ from: at("H"), to: at("K") }], "");
      }
      await settle();
      assert.deepEqual(await saved(doc), want);
    });
  }

  test("of a deletion leaves nothing for the next Enter to bring back", async (t) => {
    const { view, settle } = await open(t, "restored");
    view.replace([{ from: at("b"), to: at("H") - 1 }], "");
    await settle();
    view.undo();
    await settle();
    view.replace([{ from: at("H") - 1, to: at("H") - 1 }], "\n");
    await settle();
    const { text, label, format } = (await saved("restored"))[1];
    assert.deepEqual([text, label, format.style], ["Defg", "1.", undefined]);
  });

  test("of a deletion that reached the text's end keeps a colleague's formatting of the last line", async (t) => {
    const { view, settle } = await open(t, "last-line", false);
    view.replace([{ from: at("C"), to: contract.length }], "");
    await settle();
    await colleague("last-line", [paragraph(at("B"), { align: "right" })]);
    await settle();
    view.undo();
    await settle();
    const { format } = (await saved("last-line")).find(({ text }) => text === "BCE")!;
    assert.equal(format.align, "right");
  });

  test("of a pasted table leaves nothing for the next Enter to bring back", async (t) => {
    const { view, structured, settle } = await open(t, "leftover");
    view.select(at("K"));
    structured.clipboard.insert(clipOfMarked(table));
    await settle();
    view.undo();
    await settle();
    view.replace([{ from: at("K"), to: at("K") }], "\n");
    await settle();
    const { format, cells } = (await saved("leftover"))[3];
    assert.deepEqual([format.align, cells], ["center", ""]);
  });
});

test("a table that is cut and pasted arrives as a table", async (t) => {
  const { view, copy, settle } = await open(t, "moved");
  const was = await saved("moved");
  view.select(at("K"), at("U"));
  const paste = copy(true);
  await settle();
  view.select(0);
  paste();
  await settle();
  assert.deepEqual(await saved("moved"), [...was.slice(3, 8), ...was.slice(0, 3), ...was.slice(8)]);
});

test("keys in a table that is not saved yet move no words into other cells", async (t) => {
  const { view, structured, settle } = await open(t, "unsaved");
  view.select(0);
  structured.clipboard.insert(clipOfMarked(table));
  view.replace([{ from: 5, to: 5 }], "\n0");
  view.replace([{ from: 3, to: 4 }], "");
  view.replace([{ from: 1, to: 1 }], "\n9");
  await settle();
  const cells = (await saved("unsaved")).slice(0, 7).map(({ text, cells }) => `${cells} ${text}`);
  assert.deepEqual(cells, ["0+1 5", "0+1 9", "1+1 6", "0+1 7", "0+1 0", "1+1 8", " Abc"]);
});

/** Ada's editor on a Word file, and the place of a footnote that has words before it in its clause. */
async function openAtNote(t: TestContext, doc: string) {
  const [{ client }] = cluster.sites;
  await client.importWord(doc, new Blob([readFileSync("../internal/formats/docx/testdata/docxodus-xref-footnotes.docx")]));
  const ada = await openBare(client, doc);
  t.after(ada.close);
  const notes = () => ada.structured.excerpt.objects.filter(({ kind }) => kind === "footnote").map(({ at }) => at);
  const [note] = notes();
  return { ...ada, note, notes };
}

/** Deletes a range by two keys, neither of which has the note within it. */
function deleteAround(view: BareEditor["view"], from: number, note: number, to: number): void {
  view.replace([{ from: note, to }], "");
  view.replace([{ from, to: note }], "");
}

test("keys that are saved together remove no footnote that each alone would leave", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "lost-note");
  const { length } = notes();
  const { to } = view.text.lineAt(note);
  view.replace([{ from: to + 2, to: to + 2 }], "0"); // The Backspaces wait for its answer.
  for (let end = to + 1; end >= note; end--) view.replace([{ from: end - 1, to: end }], "");
  await settle();
  assert.equal(notes().length, length, "a note has gone");
});

for (const [how, ranges] of Object.entries({
  "at once": [[-2, 2]],
  "by Backspace": [
    [0, 1],
    [-1, 0],
    [-2, -1],
  ],
  "by Delete": [
    [-1, 0],
    [-1, 0],
  ],
})) {
  test(`undoing a deletion over a footnote ${how} leaves the note in its place, with its bookmark`, async (t) => {
    const { view, structured, settle, note, notes } = await openAtNote(t, `moved-note-${ranges.length}`);
    const places = () => [notes(), structured.excerpt.fields.map(({ target_at }) => target_at)];
    const was = places();
    for (const [from, to] of ranges) (view.replace([{ from: note + from, to: note + to }], ""), await settle());
    for (const _ of ranges) (view.undo(), await settle());
    assert.deepEqual(places(), was);
  });
}

for (const [what, words] of Object.entries({ "three lines": "1\n2\n3", "an empty line": "\n" })) {
  for (const waits of ["save", "settle"] as const) {
    test(`undoing ${what} over the words of a footnote's paragraph keeps the note (${waits})`, async (t) => {
      const ada = await openAtNote(t, `handed-note-${words.length}-${waits}`);
      const { view, settle, note, notes } = ada;
      const [was, { from, to }] = [notes(), view.text.lineAt(note)];
      assert.ok(view.replace([{ from, to }], words));
      await ada[waits]();
      view.undo();
      await settle();
      assert.deepEqual(notes(), was);
    });
  }
}

test("undo puts a cell's first paragraph back, though the one before its table was deleted too", async (t) => {
  const { view, settle } = await open(t, "restored-cell");
  view.replace([{ from: at("p"), to: at("p") }], "\n1\n2");
  await settle();
  const was = await saved("restored-cell");
  assert.ok(view.replace([{ from: at("K"), to: at("p") + 4 }], ""));
  await settle();
  view.undo();
  await settle();
  assert.deepEqual(await saved("restored-cell"), was);
});

test("a paragraph that undo puts back in a table's first cell, while someone adds a row before that, is listed as a conflict", async (t) => {
  const { view, settle, holdTyping } = await open(t, "beside-new-row");
  const [{ client }] = cluster.sites;
  view.replace([{ from: at("p"), to: at("p") }], "\n");
  view.replace([{ from: at("O"), to: at("p") + 1 }], "");
  await settle();
  const resume = holdTyping();
  view.undo();
  const { version: base } = await client.read("beside-new-row");
  resume();
  await settle();
  await client.edit("beside-new-row", { base, patches: [], operations: [{ op: "insert_row", at: at("O") }] });
  const { value: conflict } = await client.review("beside-new-row").conflicts().next();
  assert.deepEqual([conflict.from, conflict.to], [at("O"), at("O") + 4]);
});

test("undo brings back more clauses than one request has room for", async (t) => {
  const [{ client }] = cluster.sites;
  const text = "The Buyer pays.\n".repeat(6000);
  await createDocument(cluster, "long", text);
  await colleague("long", [{ op: "paragraph", from: 0, to: text.length, set: clause(0) }]);
  const { view, settle, close } = await openBare(client, "long");
  t.after(close);
  const whole = () => client.slice("long", { from: 0, to: text.length });
  const was = await whole();
  view.replace([{ from: 4, to: text.length - 4 }], "");
  await settle();
  view.undo();
  await settle();
  assert.deepEqual(await whole(), was);
});

test("undoing several Deletes behind a footnote as one step leaves the note before them all", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "deletes-behind");
  for (const continues of [false, true]) view.replace([{ from: note, to: note + 1 }], "", "delete", { continues });
  await settle();
  view.undo();
  await settle();
  assert.equal(notes()[0], note);
});

test("an undo that waits to be saved leaves a footnote in the clause that a colleague moves meanwhile", async (t) => {
  const { view, settle, holdTyping, note, notes } = await openAtNote(t, "moved-meanwhile");
  view.replace([{ from: note - 2, to: note }], "");
  await settle();
  const { from, text } = view.text.lineAt(note);
  const resume = holdTyping();
  view.undo();
  await colleague(
    "moved-meanwhile",
    [],
    [
      { at: 0, insert: `${text}\n` },
      { at: from, delete: text.length + 1 },
    ],
  );
  resume();
  await settle();
  assert.equal(notes()[0], note - 2 - from);
});

test("undo leaves a footnote in the clause that a colleague has moved", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "moved-clause");
  view.replace([{ from: note - 2, to: note }], "");
  await settle();
  const { from, text } = view.text.lineAt(note);
  await colleague(
    "moved-clause",
    [],
    [
      { at: 0, insert: `${text}\n` },
      { at: from, delete: text.length + 1 },
    ],
  );
  await settle();
  view.undo();
  assert.match(notices.pop()!, /moved or deleted the text around it/);
  await settle();
  assert.equal(notes()[0], note - 2 - from);
});

for (const who of ["she", "she-unsaved", "a-colleague"]) {
  test(`Enter where a paragraph was deleted parts the one that is there (${who})`, async (t) => {
    const { view, settle } = await open(t, `enter-${who}`);
    const clause = (await saved(`enter-${who}`))[1];
    if (who === "a-colleague") await colleague(`enter-${who}`, [], [{ at: 0, delete: at("D") }]);
    else view.replace([{ from: 0, to: at("D") }], "");
    if (who !== "she-unsaved") await settle();
    view.replace([{ from: 0, to: 0 }], "12");
    view.replace([{ from: 2, to: 2 }], "\n");
    await settle();
    const [first, second] = await saved(`enter-${who}`);
    assert.deepEqual([first.format, first.label, second.format], [clause.format, "1.", clause.format]);
  });
}

test("Enter where a table was deleted makes no cell", async (t) => {
  const { view, settle } = await open(t, "enter-table");
  await colleague("enter-table", [], [{ at: at("O"), delete: at("U") - at("O") }]);
  await settle();
  view.replace([{ from: at("O"), to: at("O") }], "1\n");
  await settle();
  assert.equal((await saved("enter-table"))[4].cells, "");
});

async function pasteIntoWhatBecomesACell(t: TestContext, doc: string, hearsFirst: boolean): Promise<void> {
  const { view, structured, settle, heard, holdTyping } = await open(t, doc);
  const release = holdTyping();
  view.select(at("e"));
  structured.clipboard.insert(clipOfMarked(twoParagraphs));
  await colleague(doc, [{ op: "make_table", from: at("D"), to: at("K"), columns: 2 }]);
  if (hearsFirst) await heard();
  release();
  await settle();
  const { items } = await cluster.sites[0].client.call<{ items: ItemToCheck[] }>(`/v1/docs/${doc}/to-check`);
  assert.deepEqual(items, []);
  const cells = (await saved(doc)).slice(1, 5).map(({ text, cells }) => `${cells} ${text}`);
  assert.deepEqual(cells, ["0+1 D12", "0+1 34", "0+1 efg", "1+1 Hij"]);
}

test("paragraphs that were pasted offline into what has become a table's first cell stay in that cell", (t) =>
  pasteIntoWhatBecomesACell(t, "first-cell", true));

test("paragraphs that the page sends before it hears of the table stay in their cell", (t) =>
  pasteIntoWhatBecomesACell(t, "first-cell-unheard", false));

test("undo keeps a colleague's formatting that the page has not shown yet", async (t) => {
  const { view, formatter, save, settle } = await open(t, "unheard");
  view.select(at("D"));
  formatter.setParagraph({ align: "center" });
  view.select(at("e"), at("g"));
  formatter.clearText();
  await settle();
  await colleague("unheard", [paragraph(at("D"), { align: "right" }), { op: "format", from: at("f"), to: at("g"), set: { bold: true } }]);
  await save();
  view.undo();
  view.undo();
  await settle();
  const { format, runs } = (await saved("unheard"))[1];
  assert.deepEqual([format.align, runs], ["right", '1-3 {"bold":true}']);
});

for (const [into, waits] of [
  [0, "settle"],
  [1, "save"],
] as const) {
  test(`undoing two lines over a footnote's words keeps the note, though a colleague has typed in the second (${waits})`, async (t) => {
    const ada = await openAtNote(t, `parted-paste-${waits}`);
    const { view, settle, note, notes } = ada;
    const [{ length }, { from, to, text }] = [notes(), view.text.lineAt(note)];
    view.replace([{ from, to }], `${text}0\n12`);
    await ada[waits]();
    // Had she seen his letter, the undo would be declined.
    const resume = ada.holdTyping();
    view.undo();
    await colleague(`parted-paste-${waits}`, [], [{ at: to + 2 + into, insert: "x" }]);
    await ada.heard();
    resume();
    await settle();
    assert.equal(notes().length, length, "a note has gone");
  });
}

for (const words of ["\nMore", "\n\nMore", "\n"]) {
  test(`undoing ${JSON.stringify(words)} keeps an object that is alone on its line, with its bookmark`, async (t) => {
    const { view, structured, settle, note, notes } = await openAtNote(t, `lone-note-${words.length}`);
    const [{ length }, { from, to }] = [notes(), view.text.lineAt(note)];
    deleteAround(view, from, note, to);
    await settle();
    assert.equal(notes().length, length);
    const state = () => [view.text.toString(), notes(), structured.excerpt.fields.map(({ target_at }) => target_at)];
    const was = state();
    view.replace([{ from, to: from }], words);
    await settle();
    view.undo();
    await settle();
    assert.deepEqual(state(), was);
  });
}

test("Enter where a footnote's words and its paragraph's end were deleted keeps the note", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "enter-at-note");
  const { length } = notes();
  const { to } = view.text.lineAt(note);
  view.replace([{ from: to, to: to + 1 }], "");
  deleteAround(view, note - 1, note, to);
  await settle();
  view.replace([{ from: note - 1, to: note - 1 }], "\n");
  await settle();
  assert.equal(notes().length, length, "a note has gone");
});

test("undoing two pastes at once keeps the note, though the later replaced a paragraph's end", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "two-pastes");
  const [{ length }, { from, to }] = [notes(), view.text.lineAt(note)];
  deleteAround(view, from, note, to);
  await settle();
  view.replace([{ from, to: from }], "12\n34");
  await settle();
  view.replace([{ from: from - 1, to: from }], "\n\n");
  await settle();
  view.undo();
  view.undo();
  await settle();
  assert.equal(notes().length, length, "a note has gone");
});

test("undoing an Enter keeps a colleague's formatting that the page has not shown yet", async (t) => {
  const { view, save, settle } = await open(t, "undrawn-enter");
  view.replace([{ from: at("f"), to: at("f") }], "\n");
  await settle();
  await colleague("undrawn-enter", [paragraph(at("D"), { align: "right" })]);
  await save();
  view.undo();
  await settle();
  assert.equal((await saved("undrawn-enter"))[1].format.align, "right", "the colleague's alignment has gone");
});

test("a key lists a note that the page has not shown yet, and does not remove it", async (t) => {
  const { view, structured, save, settle } = await openAtNote(t, "unheard-line");
  const [{ id }] = structured.excerpt.objects;
  await colleague("unheard-line", [{ op: "place", id, at: 3 }]);
  await save();
  view.replace([{ from: 1, to: 5 }], "\n");
  await settle();
  const itsBookmark = Number(id) - 1;
  assert.deepEqual(await toCheck("unheard-line"), [`${itsBookmark} loose`, `${id} loose`]);
});

test("undoing a deletion and a paste at once keeps a note that lay just before them", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "two-steps");
  const [{ length }, { from }] = [notes(), view.text.lineAt(note)];
  view.replace([{ from, to: note }], "");
  await settle();
  view.replace([{ from: from + 1, to: from + 1 }], "1\n23");
  await settle();
  view.replace([{ from, to: from + 2 }], "");
  await settle();
  view.undo();
  view.undo();
  await settle();
  assert.equal(notes().length, length, "a note has gone");
});

test("undoing a paste of lines and the deletion of a line's end at once keeps the note between them", async (t) => {
  // The cluster hands the first note to the paste's second line, and the last to its first.
  for (const index of [0, -1]) {
    const { view, settle, notes } = await openAtNote(t, `lines-behind-${index}`);
    const [before, note] = [notes(), notes().at(index)!];
    assert.ok(view.replace([{ from: note, to: view.text.lineAt(note).to + 1 }], ""));
    await settle();
    assert.ok(view.replace([{ from: note - 1, to: note }], "3\n4"));
    await settle();
    view.undo();
    view.undo();
    await settle();
    assert.deepEqual(notes(), before);
  }
});

test("undoing words that were typed in the place of a clause leaves its note to come back with it", async (t) => {
  const { view, settle, holdTyping, notes } = await openAtNote(t, "left-note");
  const [{ length }, note] = [notes(), notes()[2]];
  const release = holdTyping();
  view.replace([{ from: note - 1, to: note }], "");
  const { from, to } = view.text.lineAt(note);
  view.replace([{ from, to: to + 1 }], "");
  view.replace([{ from, to: from }], "12");
  release();
  await settle();
  for (const count of [length - 1, length - 1, length]) {
    assert.equal(notes().length, count);
    view.undo();
    await settle();
  }
  assert.equal(notes()[2], note);
});

test("redoing deletions around a note and an Enter at once keeps the note", async (t) => {
  const { view, settle, notes } = await openAtNote(t, "redone-together");
  const [{ length }, at] = [notes(), notes()[2] - 1];
  view.replace([{ from: at, to: at }], "\n");
  await settle();
  const { to: end } = view.text.lineAt(at + 1);
  for (const [from, to, insert] of [
    [at + 1, at + 2, ""],
    [at, at + 1, ""],
    [at, end - 1, ""],
    [at, at, "\n"],
  ] as const) {
    assert.ok(view.replace([{ from, to }], insert));
    await settle();
  }
  for (let i = 0; i < 4; i++) view.undo();
  await settle();
  assert.equal(notes().length, length);
  for (let i = 0; i < 4; i++) view.redo();
  await settle();
  assert.equal(notes().length, length, "a note has gone");
});

test("words that are typed where others are being hidden stay visible", async (t) => {
  const { editor, view, structured, settle, holdTyping } = await open(t, "typed-behind-hidden");
  const release = holdTyping();
  view.select(at("e"), at("g"));
  await hideSelection(editor, structured);
  view.replace([{ from: at("e"), to: at("e") }], "1");
  await colleague("typed-behind-hidden", [], [{ at: at("g"), insert: "2" }]);
  release();
  await settle();
  const hidden = structured.excerpt.objects.map(({ kind, text }) => `${kind} ${text}`);
  const runs = structured.excerpt.runsIn(view.text.lineAt(at("D")));
  assert.deepEqual([view.text.lineAt(at("D")).text, hidden, runs.some(({ format }) => format.hidden)], ["D12g", ["hidden ef"], false]);
});

test("deleting an unsaved line that replaced the end before a footnote keeps the note", async (t) => {
  const { view, settle, note, notes } = await openAtNote(t, "unsaved-line");
  const [{ length }, { from }] = [notes(), view.text.lineAt(note)];
  view.replace([{ from, to: note }], "");
  await settle();
  assert.ok(view.replace([{ from: from - 1, to: from }], "1\n"));
  assert.ok(view.replace([{ from: from - 1, to: from + 1 }], ""));
  await settle();
  assert.equal(notes().length, length, "a note has gone");
});

test("deleting a line takes only the notes that the page shows in it, and undo brings those back", async (t) => {
  const { view, save, settle, notes } = await openAtNote(t, "doubtful-line");
  const note = notes().at(-1)!;
  view.replace([{ from: note - 1, to: note + 1 }], "\n1");
  await save();
  const [was, { from, to }] = [notes(), view.text.lineAt(note - 1)];
  view.replace([{ from, to: to + 1 }], "");
  const { length } = notes();
  await settle();
  assert.equal(notes().length, length);
  view.undo();
  await settle();
  assert.deepEqual(notes(), was);
});

test("undoing two pastes at once keeps a note that the first undo is yet to move", async (t) => {
  const { view, settle, notes } = await openAtNote(t, "yet-to-move");
  const was = notes();
  view.replace([{ from: was[2] - 1, to: was[2] - 1 }], "4\n\n5");
  view.replace([{ from: was[2] + 3, to: was[2] + 7 }], "1\n23");
  await settle();
  view.undo();
  view.undo();
  await settle();
  assert.deepEqual(notes(), was);
});

test("undoing lines that replaced an unsaved table gives back the first clause's number, though a colleague has formatted another", async (t) => {
  const { view, formatter, settle } = await open(t, "over-new-table", false);
  const last = () => view.text.toString().indexOf("B");
  view.select(at("U") - 1, at("X"));
  formatter.insertTable(1, 2);
  view.replace([{ from: at("f"), to: last() - 1 }], "9\n9");
  await settle();
  await colleague("over-new-table", [paragraph(last(), { after: 20 })]);
  await settle();
  view.undo();
  await settle();
  assert.equal((await saved("over-new-table"))[1].label, "1.", "the clause has lost its number");
});

test("undo brings a clause back with its references, though it was deleted just after the next had been written again", async (t) => {
  const { view, structured, settle, notes } = await openAtNote(t, "next-rewritten");
  const state = () => [notes(), structured.excerpt.fields.map(({ target_at }) => target_at)];
  const [was, clause] = [state(), view.text.lineAt(notes().at(-1)!)];
  const next = view.text.lineAt(clause.to + 1);
  view.replace([{ from: next.from, to: next.to + 1 }], "");
  view.replace([{ from: next.from, to: next.from }], `${next.text}\n`);
  view.replace([{ from: clause.from, to: next.from }], "");
  await settle();
  view.undo();
  await settle();
  assert.deepEqual(state(), was);
});

test("undoing and redoing two steps at once leaves a footnote in its line", async (t) => {
  const { view, settle, notes } = await openAtNote(t, "there-and-back");
  const from = notes()[2] - 1;
  view.replace([{ from, to: from }], "4\n\n5");
  view.replace([{ from: from + 2, to: view.text.lineAt(from + 3).to }], "");
  await settle();
  const was = notes();
  for (const way of ["undo", "undo", "redo", "redo"] as const) view[way]();
  await settle();
  assert.deepEqual(notes(), was);
});

test("undoing a paste takes its style away, though lines were then pasted into an unsaved table", async (t) => {
  const { view, structured, formatter, settle } = await open(t, "pasted-style", false);
  view.select(at("w"));
  formatter.insertTable(1, 2);
  view.select(at("j"));
  structured.clipboard.insert(clipOfMarked(twoParagraphs));
  view.select(view.text.toString().indexOf("w") + 2);
  structured.clipboard.insert(clipOfMarked(pasted("5\n", [])));
  await settle();
  await colleague("pasted-style", [paragraph(at("A"), { after: 20 })]);
  await settle();
  for (let n = 2; n > 0; n--) (view.undo(), await settle());
  const { text, format } = (await saved("pasted-style"))[2];
  assert.deepEqual([text, format.style], ["Hij", undefined]);
});

test("undoing lines that replaced a table and all after it leaves the last line in no cell", async (t) => {
  const { view, formatter, settle } = await open(t, "last-cell", false);
  const was = await saved("last-cell");
  view.replace([{ from: at("O"), to: contract.length }], "9\n9");
  await settle();
  view.select(at("A"));
  formatter.setParagraph({ align: "center" });
  await settle();
  for (let n = 2; n > 0; n--) (view.undo(), await settle());
  assert.deepEqual(await saved("last-cell"), was);
});

test("a pasted table stays outside the next, though the paragraph between them is deleted before it is saved", async (t) => {
  const { view, structured, settle } = await open(t, "two-tables");
  const was = await saved("two-tables");
  view.select(at("O") - 1);
  structured.clipboard.insert(clipOfMarked(table));
  const cell = view.text.toString().indexOf("O");
  view.replace([{ from: cell - 2, to: cell + 2 }], "");
  await settle();
  assert.equal((await saved("two-tables"))[4].cells, "0+1");
  for (let n = 2; n > 0; n--) (view.undo(), await settle());
  assert.deepEqual(await saved("two-tables"), was);
});

test("a table can be inserted where an unsaved Enter has replaced another", async (t) => {
  const { view, formatter, settle } = await open(t, "over-old-table", false);
  view.replace([{ from: at("K") - 1, to: at("X") - 1 }], "\n");
  view.select(at("H"));
  formatter.insertTable(1, 2);
  await settle();
  const cells = (await saved("over-old-table")).slice(3, 6).map(({ cells }) => cells);
  assert.deepEqual(cells, ["0+1", "1+1", ""]);
});

test("a clause keeps its number through a deletion and its undo, just after an Enter has replaced its end", async (t) => {
  const { view, settle } = await open(t, "replaced-end");
  view.replace([{ from: at("H") - 1, to: at("K") }], "\n");
  view.replace([{ from: at("f"), to: at("H") }], "");
  await settle();
  assert.equal((await saved("replaced-end"))[1].label, "1.");
  view.undo();
  await settle();
  assert.equal((await saved("replaced-end"))[1].label, "1.");
});

for (const words of ["", "1"])
  test(`undoing two deletions at once gives back a table, though the earlier wrote "${words}" into its first cell`, async (t) => {
    const doc = `two-deletions-${words.length}`;
    const { view, settle } = await open(t, doc);
    const was = await saved(doc);
    view.replace([{ from: at("j"), to: at("p") + 1 }], words);
    view.replace([{ from: at("H") - 1, to: view.text.toString().indexOf("B") }], "0");
    await settle();
    view.undo();
    view.undo();
    await settle();
    assert.deepEqual(await saved(doc), was);
  });

test("redo gives back a table that was undone just after the deletion of the paragraph before it", async (t) => {
  const { view, formatter, settle } = await open(t, "redone-table");
  view.select(at("U"));
  formatter.insertTable(1, 2);
  await settle();
  const was = await saved("redone-table");
  view.replace([{ from: at("U"), to: at("w") + 2 }], "");
  await settle();
  view.undo();
  view.undo();
  await settle();
  view.redo();
  await settle();
  assert.deepEqual(await saved("redone-table"), was);
});

describe("however steps are saved together", () => {
  test("redoing new lines and the deletion of a clause at once takes its footnote again", async (t) => {
    const { view, settle, notes } = await openAtNote(t, "redone-cut");
    const note = notes()[2];
    view.replace([{ from: note, to: note + 4 }], "4\n\n5");
    await settle();
    const { from, to } = view.text.lineAt(note);
    view.replace([{ from, to: to + 1 }], "");
    await settle();
    const was = notes();
    view.undo();
    await settle();
    for (const way of ["undo", "redo", "redo"] as const) view[way]();
    await settle();
    assert.deepEqual(notes(), was, "the note has stayed");
  });

  test("undoing two pastes that were saved together gives a clause its look back, though a colleague has formatted another", async (t) => {
    const { view, structured, settle } = await open(t, "meeting-pastes", false);
    const clause = async () => (await saved("meeting-pastes")).find(({ text }) => text === "BCE");
    const was = await clause();
    view.replace([{ from: at("E"), to: at("G") }], "9\n9");
    view.select(at("D"), at("E") + 1);
    structured.clipboard.insert(clipOfMarked(twoParagraphs));
    await settle();
    await colleague("meeting-pastes", [paragraph(at("A"), { after: 20 })]);
    await settle();
    for (let n = 2; n > 0; n--) (view.undo(), await settle());
    assert.deepEqual(await clause(), was, "the clause has another look");
  });

  test("undoing a join and a paste keeps a colleague's formatting of the joined paragraph", async (t) => {
    const { view, settle } = await open(t, "joined-paste");
    view.replace([{ from: at("K"), to: at("K") }], "1\n");
    view.replace([{ from: at("K") - 1, to: at("K") }], "");
    await settle();
    await colleague("joined-paste", [paragraph(at("H"), { after: 20 })]);
    await settle();
    for (let n = 2; n > 0; n--) (view.undo(), await settle());
    assert.equal((await saved("joined-paste"))[2].format.after, 20, "the colleague's spacing has gone");
  });

  test("redo gives lines that replaced a table and all after it the cells that they had", async (t) => {
    const { view, settle } = await open(t, "lines-over-table", false);
    view.replace([{ from: at("O"), to: contract.length }], "9\n9");
    await settle();
    const was = await saved("lines-over-table");
    for (const way of ["undo", "redo"] as const) (view[way](), await settle());
    assert.deepEqual(await saved("lines-over-table"), was, "the cells differ");
  });

  test("redoing a table and an Enter in one of its cells at once gives back the table", async (t) => {
    const { view, structured, settle } = await open(t, "two-redos");
    view.select(0);
    structured.clipboard.insert(clipOfMarked(table));
    await settle();
    view.replace([{ from: 3, to: 3 }], "\n");
    await settle();
    const [was, told] = [await saved("two-redos"), notices.length];
    for (let n = 2; n > 0; n--) (view.undo(), await settle());
    view.redo();
    view.redo();
    await settle();
    assert.deepEqual(await saved("two-redos"), was, `the table has gone: ${notices.splice(told)}`);
  });

  test("undoing an Enter keeps a colleague's formatting that the page has not heard of", async (t) => {
    const { view, holdTyping, settle } = await open(t, "unheard-enter");
    view.replace([{ from: at("f"), to: at("f") }], "\n");
    await settle();
    const resume = holdTyping();
    view.undo();
    await colleague("unheard-enter", [paragraph(at("D"), { align: "right" })]);
    resume();
    await settle();
    assert.equal((await saved("unheard-enter"))[1].format.align, "right", "the colleague's alignment has gone");
  });

  test("undoing unsaved keys between two footnotes leaves each in its place", async (t) => {
    const { view, structured, settle, note, notes } = await openAtNote(t, "two-notes");
    const [, { id }] = structured.excerpt.objects.filter(({ kind }) => kind === "footnote");
    await colleague("two-notes", [{ op: "place", id, at: note - 1 }]);
    await settle();
    const was = notes();
    view.replace([{ from: note - 1, to: note - 1 }], "\n");
    for (const from of [note, note - 1, note - 1]) view.replace([{ from, to: from + 1 }], "");
    for (let left = view.steps; left > 0; left--) view.undo();
    await settle();
    assert.deepEqual(notes(), was, "a note has moved");
  });
});

test("undoing an Enter and the formatting of its second line at once formats neither line, and nor does redoing the Enter", async (t) => {
  const ada = await open(t, "second-line");
  const states = [await saved("second-line")];
  ada.view.type([{ from: at("m"), to: at("m"), insert: "\n" }]);
  await ada.settle();
  states.push(await saved("second-line"));
  ada.view.select(at("n"));
  ada.formatter.indent(1);
  await ada.settle();
  for (const travel of [() => (ada.view.undo(), ada.view.undo()), ada.view.redo]) {
    travel();
    await ada.settle();
    assert.deepEqual(await saved("second-line"), states.shift());
  }
});

test("no change was refused", () => assert.deepEqual(notices, []));
