// Finding one's way: Find, the outline, and where dropped files go.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import type { Structure } from "../src/api/layout";
import type { ItemToCheck } from "../src/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;
let ada: Person;

before(async () => {
  [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  ada = await Person.arrive(browser, "Ada");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const withNotes = readFileSync("../internal/formats/docx/testdata/docxodus-xref-footnotes.docx");
const client = () => cluster.sites[0].client;
const open = (doc: string) => ada.open(`${cluster.sites[0].url}/d/${doc}`);

async function findInNew(doc: string, words: string): Promise<void> {
  await client().importWord(doc, new Blob([withNotes]));
  await open(doc);
  await ada.page.waitForSelector(".sheet.word .note-mark");
  await ada.press("Control+f");
  await ada.page.fill("[aria-label=Find]", words);
}

async function replaceAll(words: string): Promise<void> {
  await ada.page.fill("[aria-label='Replace with']", words);
  await ada.page.click("text=Replace all");
}

test("Find goes through the text and the notes in order, and Replace all reaches both", async () => {
  const inNotes = "in notes";
  await findInNew("found", "transfer restrictions");
  await ada.reads(".find .count", `1 of 2; 1 ${inNotes}`);
  await ada.press("Enter");
  await ada.reads(".find .count", `2 of 2; 1 ${inNotes}`);
  await ada.reads(".find .footnote :is(sup, mark)", "2", "transfer restrictions");
  await ada.press("Enter");
  await ada.page.waitForSelector(".find .footnote", { state: "hidden" });
  await replaceAll("lock-ups");
  await ada.reads(".find .count", "2 replaced");
});

test("Replace all keeps or lists each note and link within a match, and undo gives them back", async () => {
  const kept = async () => {
    const { paragraphs } = await client().call<Structure>("/v1/docs/spared/structure", { query: { fresh: true } });
    return paragraphs!.flatMap(({ objects = [], fields = [] }) => [...objects, ...fields].map(({ id }) => id));
  };
  await findInNew("spared", "restrictions described in note 1 apply at the Closing of the transactions contemplated");
  const was = await kept();
  await replaceAll("lock-ups:1-apply");
  await ada.indicates("saved");
  assert.match((await client().read("spared")).text, /The transfer lock-ups:1-apply hereby/);
  const listed = async () => (await client().listAll<ItemToCheck>("/v1/docs/spared/to-check", "items")).map(({ id }) => id);
  assert.deepEqual(new Set([...(await kept()), ...(await listed())]), new Set(was));
  await ada.press("Control+z");
  await ada.indicates("saved");
  assert.deepEqual([await kept(), await listed()], [was, []]);
});

test("the outline nests clauses as their numbers do, whatever their styles", async () => {
  await createDocument(cluster, "outlined", "A\nB\nC\nD\nE\nF");
  const clauses = [
    ["Heading1", 0],
    ["Heading2", 1],
    ["Heading3", 1],
    ["Heading3", 0],
    ["Heading3", 1],
    ["Normal", 0],
  ];
  const operations = clauses.map(([style, level], i) => ({
    op: "paragraph",
    from: 2 * i,
    to: 2 * i,
    set: { style, list: "legal", level },
  }));
  await client().edit("outlined", { base: (await client().read("outlined")).version, patches: [], operations });
  await open("outlined");
  await ada.reads(".outline .depth-0", "1.A", "2.D", "3.F");
  await ada.reads(".outline .depth-1", "1.1B", "1.2C");
});

test("Find goes to a clause by its number, and a reload stays there", async () => {
  const text = Array.from({ length: 300 }, (_, i) => `Clause <${"abcdefghij"[i % 10]}> of many`).join("\n");
  await createDocument(cluster, "numbered", text);
  const operations = [{ op: "paragraph", from: 0, to: text.length, set: { list: "legal" } }];
  await client().edit("numbered", { base: (await client().read("numbered")).version, patches: [], operations });
  await open("numbered");
  const showsAtTop = (label: string) =>
    eventually(async () => {
      await ada.reads(".outline [aria-current] b", label);
      assert.ok(await ada.page.locator(".sheet").evaluate((sheet) => sheet.scrollTop > 0));
    });
  await ada.press("Control+f");
  await ada.page.fill("[aria-label=Find]", "clause 160");
  await ada.page.waitForSelector(".find button:text-is('Go to 160.')");
  await ada.press("Enter");
  await showsAtTop("160.");
  await ada.reload();
  await showsAtTop("160.");
});

test("each dropped file becomes a document with a title of its own, and a notice says so", async () => {
  await ada.drop("Lease.docx", withNotes);
  await ada.page.waitForURL("**/d/lease");
  await ada.page.waitForSelector(".notice");
  await ada.drop(["Lease.docx", "Loan.docx", "Scan.pdf"], withNotes);
  await ada.reads(
    ".page ~ .notice",
    "Lease.docx is now a new document, “Lease (2)”. Loan.docx is now a new document, “Loan”. " +
      "Scan.pdf is not a Word file. Save it as .docx first. The document that was open is unchanged.Close",
  );
  await ada.page.waitForSelector(".documents >> text=Lease (2)");
});
