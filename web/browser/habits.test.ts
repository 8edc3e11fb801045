// What a lawyer expects from Word.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import type { Structure } from "../src/api/layout";
import type { StructureOperation } from "../src/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { lawyerAt } from "./lawyer";
import { eventually, launch } from "./person";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

async function create(doc: string, text: string, operation: StructureOperation): Promise<string> {
  const { client } = cluster.sites[0];
  await createDocument(cluster, doc, text);
  return (await client.edit(doc, { base: (await client.read(doc)).version, patches: [], operations: [operation] })).version;
}

/** Each paragraph has its label, a ^ for each note, and a * for each formatted stretch. */
const comesToRead = (doc: string, ...wanted: string[]) =>
  eventually(async () => {
    const { paragraphs } = await cluster.sites[0].client.call<Structure>(`/v1/docs/${doc}/structure`);
    const lines = paragraphs!.map(
      ({ label = "", text, objects = [], runs = [] }) => label + text + "^".repeat(objects.length) + "*".repeat(runs.length),
    );
    assert.deepEqual(lines, wanted);
  });

test("Tab, Enter and Backspace at a clause's start change its level, and then end the list", async (t) => {
  await create("list", "Term\nFees", { op: "paragraph", from: 0, to: 9, set: { list: "legal" } });
  const ada = await lawyerAt(t, browser, cluster.sites[0], "list");
  await ada.press("Control+End", "Home", "Tab");
  await comesToRead("list", "1.Term", "1.1Fees");
  await ada.press("End", "Enter", "Enter");
  await comesToRead("list", "1.Term", "1.1Fees", "2.");
  await ada.press("Enter");
  await comesToRead("list", "1.Term", "1.1Fees", "");
  await ada.press("Backspace", "Home", "Backspace");
  await comesToRead("list", "1.Term", "Fees");
  await ada.press("Backspace");
  await comesToRead("list", "1.TermFees");
});

test("Backspace behind a note's mark removes the note, and no letter", async (t) => {
  await create("mark", "Fees", { op: "add_note", at: 4, text: "Net." });
  const ada = await lawyerAt(t, browser, cluster.sites[0], "mark");
  await ada.press("Control+End", "Backspace");
  await comesToRead("mark", "Fees");
  await ada.press("Control+z");
  await comesToRead("mark", "Fees^");

  await t.test("in Suggest mode, Remove and Ctrl-B say why they do nothing", async () => {
    const { page } = ada;
    const isTold = () => page.locator(".notice", { hasText: "That cannot be suggested" }).getByText("Close").click();
    await page.click("button:text-is('Suggest')");
    await ada.press("Control+b");
    await isTold();
    await page.click(".note-mark");
    await page.click("button:text-is('Remove')");
    await isTold();
    await comesToRead("mark", "Fees^");
  });
});

test("Ctrl-Shift-V pastes only the words", async (t) => {
  await create("plain", "Fees\nTerm \nEnd ", { op: "format", from: 0, to: 4, set: { bold: true } });
  const ada = await lawyerAt(t, browser, cluster.sites[0], "plain");
  await ada.select("", "Fees");
  await ada.press("Control+c", "Control+End", "Control+Shift+v");
  await ada.select("Term ");
  await ada.press("Control+v");
  await comesToRead("plain", "Fees*", "Term Fees*", "End Fees");
});

test("a resolved comment says by whom, and is reopened", async (t) => {
  const [site] = cluster.sites;
  await createDocument(cluster, "asked", "Fees");
  const review = site.client.review("asked", "Bo");
  await review.resolve((await review.comment({ base: (await site.client.read("asked")).version, from: 0, to: 4, text: "Net?" })).id);
  const { page } = await lawyerAt(t, browser, site, "asked");
  await page.getByRole("button", { name: "Show", exact: true }).click();
  await page.getByRole("menuitem", { name: "Show resolved" }).click();
  await page.waitForSelector(".card >> text=Resolved by Bo");
  await page.getByRole("button", { name: "Reopen" }).click();
  await eventually(async () => assert.equal((await review.comments({ fresh: true }).next()).value.resolved, false));
});

test("an administrator erases a document, once they have typed its name", async (t) => {
  const [site] = cluster.sites;
  await createDocument(cluster, "misfiled", "Fees");
  const { page } = await lawyerAt(t, browser, site, "misfiled");
  await page.getByRole("button", { name: "File", exact: true }).click();
  await page.getByRole("menuitem", { name: "Erase" }).click();
  assert.ok(await page.getByRole("button", { name: "Erase for good" }).isDisabled());
  await page.getByLabel("Type misfiled").fill("misfiled");
  await page.keyboard.press("Enter");
  await page.waitForSelector(".notice >> text=has been erased");
  await assert.rejects(site.client.read("misfiled", { fresh: true }), { code: "no_such_document" });
});
