// Footnotes, cross-references and links, as a lawyer adds and changes them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import type { Structure } from "../src/api/layout";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { lawyerAt, newest } from "./lawyer";
import { eventually, launch, type Person } from "./person";
import { unzip } from "./zip";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const lease = "See clause  for the terms.\nTerm\nFees\nLate fees";

async function createLease(doc: string): Promise<string> {
  const { client } = cluster.sites[0];
  await createDocument(cluster, doc, lease);
  const operations = [
    { op: "paragraph", from: lease.indexOf("Term"), to: lease.length, set: { list: "legal" } },
    { op: "paragraph", from: lease.length, to: lease.length, set: { level: 1 } },
  ];
  return (await client.write(doc, "structure", { body: { id: "bo:1", base: (await client.read(doc)).version, operations } })).version;
}

/** The notes, the links, the references and what is to be checked. */
async function apparatus(doc: string): Promise<string[]> {
  const { client } = cluster.sites[1];
  const { text, version: at } = await client.read(doc, { fresh: true });
  const { paragraphs } = await client.call<Structure>(`/v1/docs/${doc}/structure`, { query: { at } });
  const all = paragraphs!.flatMap(({ objects = [], fields = [] }) => [
    ...objects.map(({ label, text }) => `${label}: ${text}`),
    ...fields.map(
      ({ from, to, value, target, target_at }) =>
        `${value ?? text.slice(from, to)} > ${target_at === undefined ? target : text.slice(target_at).split("\n")[0]}`,
    ),
  ]);
  for await (const { kind, reason } of client.review(doc).toCheck({ at })) all.push(`${kind} ${reason}`);
  return all;
}

const comesToHave = (doc: string, ...wanted: string[]) => eventually(async () => assert.deepEqual(await apparatus(doc), wanted));

async function insert({ page }: Person, name: string): Promise<void> {
  await page.getByRole("button", { name: "Insert", exact: true }).click();
  await page.getByRole("menuitem", { name }).click();
}

async function answer({ page }: Person, words: string, key = "Enter"): Promise<void> {
  await page.locator("dialog[open]").getByRole("textbox").fill(words);
  await page.keyboard.press(key);
}

test("a footnote is added to a plain text, reworded, exported, and taken back step by step", async (t) => {
  const [doc, [site]] = ["noted", cluster.sites];
  await createDocument(cluster, doc, "Pay the fees.");
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.select("fees.");
  await ada.press("Control+Alt+f");
  await answer(ada, "Net of tax.", "Control+Enter");
  await ada.type(" Now.");
  await ada.page.locator(".note-mark").click();
  await ada.page.getByRole("button", { name: "Edit", exact: true }).click();
  await answer(ada, "Net of VAT.", "Control+Enter");
  await comesToHave(doc, "1: Net of VAT.");
  const file = Buffer.from(await (await site.client.exportWord(doc)).arrayBuffer());
  assert.match(unzip(file, "word/footnotes.xml"), /Net of VAT/);
  assert.match(unzip(file, "word/document.xml"), /fees\..*footnoteReference.* Now\./);
  await ada.press("Control+z");
  await comesToHave(doc, "1: Net of tax.");
  await eventually(async () => (await ada.press("Control+z"), assert.equal(await ada.page.locator(".note-mark").count(), 0)));
  await comesToHave(doc);
  await ada.press("Control+Shift+z");
  await comesToHave(doc, "1: Net of tax.");
  assert.deepEqual([await newest(site, doc), ada.troubles], ["Pay the fees.", []]);
});

test("a cross-reference follows its clause, can be given another, and is undone", async (t) => {
  const [doc, [site]] = ["referring", cluster.sites];
  await createLease(doc);
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.select("See clause ");
  await insert(ada, "Cross-reference");
  await answer(ada, "late");
  await comesToHave(doc, "2.1 > Late fees");
  await ada.select("Term");
  await ada.press("Enter");
  await comesToHave(doc, "3.1 > Late fees");
  await ada.press("Control+z");
  await comesToHave(doc, "2.1 > Late fees");
  await ada.reads(".reference:not(.outdated)", "2.1");
  await ada.select("See clause 2");
  await insert(ada, "Change the cross-reference");
  await answer(ada, "1");
  await comesToHave(doc, "1 > Term");
  await ada.press("Control+z");
  await comesToHave(doc, "2.1 > Late fees");
  await ada.press("Control+z");
  await comesToHave(doc);
  assert.equal(await newest(site, doc), lease);
  await ada.press("Control+Shift+z");
  await comesToHave(doc, "2.1 > Late fees");
  assert.deepEqual(ada.troubles, []);
});

test("a link is added, changed and removed, and undo gives back each", async (t) => {
  const [doc, [site]] = ["linked", cluster.sites];
  await createLease(doc);
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.select("the ", "terms");
  await ada.press("Control+k");
  await answer(ada, "our terms");
  await ada.reads("dialog .complaint", "That is not a web or email address.");
  await answer(ada, "example.com/terms");
  await comesToHave(doc, "terms > https://example.com/terms");
  await ada.select("the te");
  await ada.press("Control+k");
  await answer(ada, "legal@example.com");
  await comesToHave(doc, "terms > mailto:legal@example.com");
  await ada.select("the te");
  await ada.press("Control+k");
  await ada.page.getByRole("button", { name: "Remove the link" }).click();
  await comesToHave(doc);
  for (const earlier of [["terms > mailto:legal@example.com"], ["terms > https://example.com/terms"], []]) {
    await ada.press("Control+z");
    await comesToHave(doc, ...earlier);
  }
  assert.deepEqual([await newest(site, doc), ada.troubles], [lease, []]);
});

test("notes that are written offline outlive a reload, and lose nothing of a colleague's", async (t) => {
  const [doc, [site]] = ["offline", cluster.sites];
  const review = site.client.review(doc);
  const { version: first } = await review.addNote(await createLease(doc), 3, "Net of tax, in euros.");
  const { version } = await review.addNote(first, 10, "Monthly.");
  const { paragraphs } = await site.client.call<Structure>(`/v1/docs/${doc}/structure`, { query: { at: version } });
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.page.locator(".note-mark").first().click();
  await ada.computer.setOffline(true);
  for (const [i, words] of ["Net of VAT, in euros.", "Weekly."].entries()) {
    await ada.page.getByRole("button", { name: "Edit", exact: true }).nth(i).click();
    await answer(ada, words, "Control+Enter");
  }
  await ada.select("terms.");
  await insert(ada, "Endnote");
  await answer(ada, "As amended.", "Control+Enter");
  for (const [i, words] of ["Net of tax, in pounds.", "Yearly."].entries())
    await review.editNote(version, paragraphs![0].objects![i].id, words);
  await ada.page.goto("about:blank");
  await ada.computer.setOffline(false);
  await ada.open(`${site.url}/d/${doc}`);
  // Her first edit was on its way before the colleague's, so either of those may be the one that is kept.
  await ada.page.getByRole("button", { name: "To check (2)" }).click();
  const wordings = (await ada.page.locator(".to-check .footnote").allTextContents()).map((words) => words.replace("Not kept: ", ""));
  assert.deepEqual(wordings.sort(), ["Net of VAT, in euros.", "Net of tax, in pounds.", "Weekly.", "Yearly."]);
  assert.deepEqual((await apparatus(doc)).slice(1, 3), ["2: Yearly.", "i: As amended."]);
});

test("Replace all reaches a Word file's notes, and one undo takes all of it back", async (t) => {
  const [doc, [site]] = ["replaced", cluster.sites];
  await site.client.importWord(doc, new Blob([readFileSync("../internal/formats/docx/testdata/docxodus-xref-footnotes.docx")]));
  const [text, was] = [await newest(site, doc), await apparatus(doc)];
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.press("Control+f");
  await ada.page.getByLabel("Match case").check();
  await ada.page.getByLabel("Whole words").check();
  await ada.page.getByPlaceholder("Find").fill("the");
  await ada.page.getByPlaceholder("Replace with").fill("this");
  await ada.page.getByRole("button", { name: "Replace all" }).click();
  const replaced = (words: string) => words.replace(/\bthe\b/g, "this");
  assert.ok(was.some((note) => /^\d: .*\bthe\b/.test(note)));
  await comesToHave(doc, ...was.map(replaced));
  assert.equal(await newest(site, doc), replaced(text));
  await ada.press("Control+z");
  await comesToHave(doc, ...was);
  assert.deepEqual([await newest(site, doc), ada.troubles], [text, []]);
});

test("a typed reference is listed once a new clause has made it wrong, and is made live", async (t) => {
  const [doc, [site]] = ["typed", cluster.sites];
  await createLease(doc);
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.select("See clause ");
  await ada.type("2.1 (Late fees)");
  await ada.select("Term");
  await ada.press("Enter");
  await ada.page.getByRole("button", { name: "To check (1)" }).click();
  await ada.reads(".to-check .footnote", "2.1 → 3.1");
  await ada.page.getByRole("button", { name: "Make it live" }).click();
  await comesToHave(doc, "3.1 > Late fees");
});
