// What a lawyer does to clauses, notes and tables, and the list To check.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Paragraph, Structure } from "../src/api/layout";
import type { Comment, ItemToCheck } from "../src/client";
import { pause } from "../src/client/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { newest } from "./lawyer";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const files = { notes: "docxodus-xref-footnotes", services: "docxodus-contract-xrefs" };
const client = () => cluster.sites[0].client;

const load = (doc: string, file: keyof typeof files) =>
  client().importWord(doc, new Blob([readFileSync(`../internal/formats/docx/testdata/${files[file]}.docx`)]));

async function paragraphsOf(doc: string) {
  type Answer = { paragraphs: (Paragraph & { id?: string; text: string })[] };
  return (await client().call<Answer>(`/v1/docs/${doc}/structure`, { query: { fresh: true, limit: 5000 } })).paragraphs;
}

const notesOf = async (doc: string) => (await paragraphsOf(doc)).flatMap(({ objects = [] }) => objects);
const toCheck = (doc: string) => client().listAll<ItemToCheck>(`/v1/docs/${doc}/to-check`, "items");

const cellsOf = async (doc: string) =>
  (await paragraphsOf(doc)).map(({ text, cells = [] }) => cells.map(({ column }) => `${column}|`).join("") + text).join(" ");

async function createTable(doc: string): Promise<void> {
  await createDocument(cluster, doc, "a\nb\nc\nd\n\n\n\n\nEnd.");
  const operations = [{ op: "make_table", from: 0, to: 12, columns: 2 }];
  await client().edit(doc, { base: (await client().read(doc)).version, patches: [], operations });
}

async function arrive(t: TestContext, doc: string): Promise<Person> {
  const ada = await Person.arrive(browser, "Ada");
  t.after(() => ada.computer.close());
  return ada.open(`${cluster.sites[0].url}/d/${doc}`);
}

async function choose({ page }: Person, item: string): Promise<void> {
  await page.click(`.toolbar button:text-is("Table")`);
  await page.click(`.menu >> text=${item}`);
}

const line = ({ page }: Person, words: string) => page.locator(".ProseMirror p", { hasText: words }).first();

// The tests share the browser's clipboard, so they take turns.
describe("a lawyer", () => {
  test("moves a clause by its words alone, and it keeps its ID, its notes, its comment and the references to it", async (t) => {
    await load("moved", "notes");
    const was = await paragraphsOf("moved");
    const target = was.flatMap(({ fields = [] }) => fields).find(({ value, target_at }) => !value && target_at)!;
    const clause = was.find(({ from, to }) => from <= target.target_at! && target.target_at! <= to)!;
    const noted = was.findLast(({ objects }) => objects?.some(({ kind }) => kind === "footnote"))!;
    const base = (await client().read("moved")).version;
    await client()
      .review("moved")
      .comment({ base, from: noted.from, to: noted.from + 3, text: "Why?" });
    const ada = await arrive(t, "moved");
    for (const { text } of [clause, noted]) {
      await line(ada, text.slice(0, 18)).click({ clickCount: 3, position: { x: 60, y: 6 } });
      await ada.press("Shift+ArrowRight", "Shift+ArrowLeft"); // The selection is no longer of the whole paragraph.
      await ada.press("Control+x", "Delete", "Control+Home", "Enter", "ArrowUp", "Control+v");
    }
    await ada.indicates("saved");
    const now = await paragraphsOf("moved");
    const summary = ({ id, text, objects = [] }: (typeof now)[0]) => [id, text, objects.map((object) => object.id)];
    assert.deepEqual(now.slice(0, 2).map(summary), [noted, clause].map(summary));
    assert.equal(
      now.flatMap(({ fields = [] }) => fields).find(({ id }) => id === target.id)!.target_at,
      now[1].from + target.target_at! - clause.from,
    );
    const [comment] = await client().listAll<Comment>("/v1/docs/moved/comments", "comments");
    assert.deepEqual([comment.from, comment.to, ada.troubles], [0, 3, []]);
  });

  test("triple-clicks a clause, which moves as a paragraph, and is typed over as words", async (t) => {
    await load("tripled", "services");
    const ada = await arrive(t, "tripled");
    const click = (label: string, clickCount: number) =>
      ada.page.click(`p[data-label='${label}']`, { clickCount, position: { x: 70, y: 8 } });
    await click("3.1", 3);
    await ada.press("Control+x");
    await click("4.", 1);
    await ada.press("Home", "Control+v");
    await click("2.1", 3);
    await ada.type("Orders");
    await ada.indicates("saved");
    const now = await paragraphsOf("tripled");
    const clauses = now.filter(({ label = "" }) => /^[2-4]/.test(label)).map(({ label, text }) => `${label} ${text.split(" ")[0]}`);
    assert.deepEqual(clauses, ["2. Services", "2.1 Orders", "2.2 Change", "3. Fees", "3.1 Invoicing;", "3.2 Fees", "4. Term"]);
    assert.deepEqual(
      now.flatMap(({ fields = [] }) => fields.flatMap(({ value }) => value ?? [])),
      ["3.2", "3.1"],
    );
  });

  test("copies a clause, and the copy has a note of its own", async (t) => {
    await load("copied", "notes");
    const was = await notesOf("copied");
    const ada = await arrive(t, "copied");
    await ada.page
      .locator(".ProseMirror p:has(.note-mark)")
      .first()
      .click({ clickCount: 3, position: { x: 60, y: 6 } });
    await ada.press("Control+c", "Control+End", "Enter", "Control+v");
    await ada.indicates("saved");
    const now = await notesOf("copied");
    assert.deepEqual([now.slice(0, was.length), now[was.length].text], [was, was[0].text]);
    assert.equal(new Set(now.map(({ id }) => id)).size, now.length);
  });

  test("drags words with their formatting, and one undo takes that back", async (t) => {
    await createDocument(cluster, "dragged", "One two three\nFour\n");
    const ada = await arrive(t, "dragged");
    await ada.select("One ", "two ");
    await ada.press("Control+b");
    const [from, to] = [(await ada.page.locator(".sheet span:text('two')").boundingBox())!, (await line(ada, "Four").boundingBox())!];
    await ada.page.mouse.move(from.x + 8, from.y + 8);
    await ada.page.mouse.down();
    await pause(300); // A quicker move selects.
    await ada.page.mouse.move(from.x + 14, from.y + 8, { steps: 3 });
    await ada.page.mouse.move(to.x + 200, to.y + 8, { steps: 5 });
    await ada.page.mouse.up();
    const sketch = async () => (await paragraphsOf("dragged")).map(({ text, runs = [] }) => `${text}${runs.map(({ from }) => from)}`);
    await eventually(async () => assert.deepEqual(await sketch(), ["One three", "Fourtwo 14", ""]));
    await ada.press("Control+z");
    await eventually(async () => assert.deepEqual(await sketch(), ["One two three4", "Four", ""]));
  });

  test("deletes commented words of a plain text, and undo and paste give them their comment again", async (t) => {
    await createDocument(cluster, "commented", "Pay the rent.\n");
    await client()
      .review("commented")
      .comment({ base: (await client().read("commented")).version, from: 4, to: 12, text: "Which?" });
    const ada = await arrive(t, "commented");
    await ada.select("Pay", " the rent.");
    await ada.press("Delete");
    await eventually(async () => assert.equal(await newest(cluster.sites[0], "commented"), "Pay\n"));
    await ada.press("Control+z");
    await ada.indicates("saved");
    const [{ from, to }] = await client().listAll<Comment>("/v1/docs/commented/comments", "comments");
    assert.deepEqual([from, to], [4, 12]);
    await ada.press("Control+Home", "Shift+ArrowDown", "Control+x", "Enter", "Control+v");
    await ada.indicates("saved");
    const [moved] = await client().listAll<Comment>("/v1/docs/commented/comments", "comments");
    const { structured } = await client().call<Structure>("/v1/docs/commented/structure");
    assert.deepEqual([moved.from, moved.to, structured], [5, 13, false]);
  });

  test("pastes cells into cells, and into another document as a table", async (t) => {
    await Promise.all([createTable("cells"), createDocument(cluster, "other", "Fees:")]);
    const ada = await arrive(t, "cells");
    const cells = ada.page.locator(".sheet td");
    await cells.nth(0).dragTo(cells.nth(3));
    await ada.page.waitForSelector(".selectedCell");
    await ada.press("Control+c");
    await cells.nth(4).click();
    await ada.press("Control+v");
    await eventually(async () => assert.equal(await cellsOf("cells"), "0|a 1|b 0|c 1|d 0|a 1|b 0|c 1|d End."));
    await ada.open(`${cluster.sites[0].url}/d/other`);
    await ada.select("Fees:");
    await ada.press("Control+v");
    await eventually(async () => assert.equal(await cellsOf("other"), "Fees: 0|a 1|b 0|c 1|d "));
  });

  test("is told of the link and the footnote that a paste from Word does not bring", async (t) => {
    await createDocument(cluster, "told", "Pay.");
    const ada = await arrive(t, "told");
    const note = `<div style='mso-element:footnote-list'><div style='mso-element:footnote'>Net.</div></div>`;
    await ada.paste({ "text/html": `<p>See <a href="https://example.com">this</a></p>${note}`, "text/plain": "See this" });
    await ada.page.waitForSelector("text=The words were pasted, but not 1 link, 1 footnote.");
  });

  test("changes a table with no connection, and undoes each command", async (t) => {
    await createTable("reshaped");
    const ada = await arrive(t, "reshaped");
    const states = [await cellsOf("reshaped")];
    await ada.select("c");
    for (const command of [
      "Insert a column to the right",
      "Merge with the cell",
      "Insert a row above",
      "Delete the column",
      "Delete the table",
    ]) {
      await ada.computer.setOffline(states.length === 1);
      await choose(ada, command);
      await ada.computer.setOffline(false);
      states.push(await eventually(async () => ((await cellsOf("reshaped")) === states.at(-1) ? assert.fail() : cellsOf("reshaped"))));
    }
    assert.deepEqual([states[1], states[5]], ["0|a 1| 2|b 0|c 1| 2|d 0| 1| 2| 0| 1| 2| End.", "End."]);
    for (const state of states.slice(0, -1).reverse()) {
      await ada.press("Control+z");
      await eventually(async () => assert.equal(await cellsOf("reshaped"), state));
    }
  });

  test("inserts a table at the end of a clause, and no clause is added", async (t) => {
    await load("inserted", "services");
    const labels = async () => (await paragraphsOf("inserted")).flatMap(({ label }) => label ?? []);
    const was = await labels();
    const ada = await arrive(t, "inserted");
    await ada.page.locator(".ProseMirror p[data-label='(b)']").first().click();
    await choose(ada, "Insert a table of 2 columns");
    await ada.indicates("saved");
    assert.deepEqual([await labels(), (await paragraphsOf("inserted")).filter(({ cells }) => cells).length % 2], [was, 0]);
    await ada.page.waitForSelector(".sheet p[data-label='(b)'] + table");
  });

  test("sees a suggested clause and a suggested row as a clause and a row", async (t) => {
    await createTable("suggested");
    const { version: base } = await client().read("suggested");
    await client().edit("suggested", { base, mode: "suggest", patches: [], operations: [{ op: "insert_row", at: 4 }] });
    await client().edit("suggested", { base, mode: "suggest", patches: [{ at: 12, insert: "New clause.\n" }] });
    const { page } = await arrive(t, "suggested");
    await page.waitForSelector(".sheet tr.suggested-row:has(td + td) + tr:has-text('c')");
    await page.waitForSelector(".sheet .suggested-block:has-text('New clause.') + p:has-text('End.')");
  });

  test("types within a suggestion's words, and its card follows", async (t) => {
    await createDocument(cluster, "carded", "Pay in thirty days.\n");
    await client().replace("carded", { base: (await client().read("carded")).version, old: "thirty", new: "ninety", mode: "suggest" });
    const ada = await arrive(t, "carded");
    const accept = ada.page.locator(".margin button:text-is('Accept')");
    await accept.waitFor();
    await pause(1500); // The next question is then asked at once, before the key is saved.
    await ada.select("Pay in thi");
    await ada.type("x");
    await accept.waitFor({ state: "hidden" });
  });

  test("hides words, reads them, shows them again and removes them", async (t) => {
    await createDocument(cluster, "hidden", "Pay 5m or 4m now.\n");
    const ada = await arrive(t, "hidden");
    const state = async () => [await newest(cluster.sites[0], "hidden"), ...(await notesOf("hidden")).map(({ text }) => text)].join("|");
    const becomes = (wanted: string) => eventually(async () => assert.equal(await state(), wanted));
    await ada.select("Pay 5m", " or 4m");
    await ada.page.click("[aria-label='Hide the selected words']");
    await becomes("Pay 5m now.\n| or 4m");
    await ada.page.click(".sheet [data-kind=hidden]");
    await ada.page.waitForSelector("aside .footnote:has-text('or 4m')");
    await ada.page.click("aside >> text=Unhide");
    await becomes("Pay 5m or 4m now.\n");
    await ada.press("Control+z");
    await becomes("Pay 5m now.\n| or 4m");
    await ada.page.click("aside >> text=Remove");
    await becomes("Pay 5m now.\n");
    await ada.press("Control+z", "Control+z");
    await becomes("Pay 5m or 4m now.\n");
  });

  test("confirms, places and removes what an agent's rewrites left to check, and a download asks first", async (t) => {
    await load("checked", "notes");
    const noted = (await paragraphsOf("checked")).filter(({ objects }) => objects);
    const [first, last] = [noted[0], noted.at(-1)!];
    const patches = [
      { at: first.from, delete: first.to - first.from, insert: "Quite other words." },
      { at: last.from, delete: last.to + 1 - last.from },
    ];
    await client().edit("checked", { id: "redrafter:1", base: (await client().read("checked")).version, patches, tokens: 5 });
    const ada = await arrive(t, "checked");
    const { page } = ada;
    await page.waitForSelector(".sheet .unsure-mark");
    await page.click(".toolbar button:text-is('File')");
    await page.click(".menu >> text=clean");
    await eventually(async () => assert.match(ada.troubles.join(), /press To check/));

    await page.click("button:has-text('To check (')");
    const [moved, lost] = [first, last].map(({ objects }) => page.locator(".to-check .card", { hasText: objects![0].text!.slice(0, 20) }));
    await page.waitForSelector(".to-check h3:text('After an edit by redrafter')");
    await moved.locator("text=Confirm").click();
    await moved.waitFor({ state: "detached" });
    await ada.select("Quite");
    await lost.locator("text=Place here").click();
    await lost.waitFor({ state: "detached" });
    assert.equal((await notesOf("checked")).find(({ id }) => id === last.objects![0].id)!.at, first.from + "Quite".length);
    for (let left = (await toCheck("checked")).length; left > 0; left = (await toCheck("checked")).length) {
      await eventually(async () => assert.equal(await page.locator(".to-check .card").count(), left));
      await page.locator(".to-check >> text=Remove").first().click();
      await eventually(async () => assert.ok((await toCheck("checked")).length < left));
    }
    await page.waitForSelector("text=There is nothing to check.");
    assert.equal(await page.locator(".sheet :is(.unsure, .unsure-mark)").count(), 0);
  });

  test("sees every line of a new document, and finds a word in any of its forms", async (t) => {
    await client().create("new");
    const ada = await arrive(t, "new");
    await ada.type("a\nb\nc\nTHE\u202fPARTY’S\ne");
    assert.equal(await ada.page.locator(".ProseMirror p").count(), 5);
    await ada.press("Control+f");
    await ada.page.fill("[aria-label=Find]", "the party's");
    await ada.page.fill("[aria-label='Replace with']", "its");
    await ada.page.click("text=Replace all");
    assert.equal(await ada.text(), "a\nb\nc\nITS\ne");
  });

  test("is shown formatting that an earlier editor left with an operation that has gone, and keeps its words", async (t) => {
    await createDocument(cluster, "drafted", "Pay.\n");
    const ada = await arrive(t, "drafted");
    const what = { route: "structure", id: "old:9", operations: [{ op: "leave_table" }], about: "Now", typed: "its formatting" };
    const pieces = [{ length: 4, text: "Now\n", added: "typed" }, { length: 5 }];
    const held = [{ what, changes: [{ from: 0, to: 4, insert: "" }] }];
    const exactlyAt = (await client().read("drafted")).version;
    const draft = { writer: "old/1", count: 0, exactlyAt, excerpts: [{ at: 0, text: "Pay.\n", pieces }], held };
    await ada.page.evaluate((stored) => localStorage.setItem(`draft "" drafted old/1`, stored), JSON.stringify(draft));
    await ada.reload();
    await ada.page.waitForSelector("text=An earlier version of the editor left this formatting unsaved");
    assert.equal(await newest(cluster.sites[0], "drafted"), "Now\nPay.\n");
  });
});
