import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { startCluster } from "./cluster";
import { agentReplaces, lawyerAt, newest } from "./lawyer";
import { eventually, launch } from "./person";
import { unzip } from "./zip";

test("a named version has a date, gives a redline by clause, and is opened, downloaded and restored", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [site] = cluster.sites;
  await site.client.importWord("msa", new Blob([readFileSync("../internal/formats/docx/testdata/docxodus-contract-xrefs.docx")]));
  await site.client.setTitle("msa", "Services");
  const first = await newest(site, "msa");
  const ada = await lawyerAt(t, browser, site, "msa");
  const press = (name: string) => ada.page.getByRole("button", { name, exact: true }).last().click();
  await press("Versions");
  await ada.page.getByLabel("Name for this version").fill("draft");
  await press("Name");
  assert.match((await ada.page.textContent(".versions small"))!, /^Ada, \d/);

  await agentReplaces(site, "msa", "professional and workmanlike", "careful");
  await ada.page.waitForSelector(".ProseMirror >> text=careful", { state: "attached" });
  await press("Changes since");
  await ada.page.waitForSelector(".redline h3");
  assert.match((await ada.page.textContent(".redline .paragraphs"))!, /^2\.1 Statements of WorkProvider .*careful/);
  await press("Close");

  await press("Open");
  await ada.page.waitForSelector(".earlier >> text=workmanlike", { state: "attached" });
  const [download] = await Promise.all([ada.page.waitForEvent("download"), press("Download")]);
  assert.equal(download.suggestedFilename(), "Services (draft, clean).docx");
  assert.match(unzip(readFileSync(await download.path()), "word/document.xml"), /workmanlike/);
  await press("Restore…");
  await press("Restore");
  await eventually(async () => assert.deepEqual([await newest(site, "msa"), ada.troubles], [first, []]));
});
