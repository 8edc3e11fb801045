// No key or choice does what its user did not mean.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { Random } from "../test/model";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { lawyerAt, newest } from "./lawyer";
import { eventually, launch, Person } from "./person";
import { wordFile } from "./word-file";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("no keys in the text decide a suggestion", async (t) => {
  const [site] = cluster.sites;
  const doc = "keys";
  await createDocument(cluster, doc, "Pay in 30 days.\na\nb\nContact:");
  const operations = [{ op: "make_table" as const, from: 16, to: 20, columns: 2 }];
  const { version: base } = await site.client.edit(doc, { base: (await site.client.read(doc)).version, patches: [], operations });
  await site.client.edit(doc, { base, mode: "suggest", patches: [{ at: 7, delete: 2, insert: "90" }] });
  const ada = await lawyerAt(t, browser, site, doc);
  await ada.page.waitForSelector(".of-suggestions");

  await ada.press("Control+End", "Tab");
  await ada.type("Jo Bloggs");
  await eventually(async () => assert.match(await newest(site, doc), /30 days[^]*Contact:\tJo Bloggs$/), 10_000);

  const random = new Random(Number(process.env.SEED ?? 1));
  const keys = ["Tab", "Tab", "Shift+Tab", "Space", "Space", "Enter", "x", "Home", "End", "ArrowLeft"];
  for (const place of ["b", "Jo"]) {
    await ada.select(`${place}`);
    await ada.press("Tab");
    for (let i = 0; i < 40; i++) {
      await ada.press(keys[random.below(keys.length)]);
      assert.ok(await ada.page.evaluate(() => document.activeElement!.matches(".ProseMirror")));
    }
  }
  await ada.press("Escape", "Tab", "Space", "Enter");
  assert.ok(await ada.page.evaluate(() => document.activeElement!.matches(".margin")));
  await ada.indicates("saved");
  assert.ok((await site.client.review(doc).suggestions({ fresh: true }).next()).value);
});

test("a dot in a title files no document in a matter", async (t) => {
  const [site] = cluster.sites;
  await site.client.setMatter("beta", { team: [] });
  const ada = await Person.arrive(browser, "Ada");
  t.after(() => ada.computer.close());
  await ada.page.goto(site.url);
  await ada.page.waitForSelector(".documents li");
  await ada.drop("Beta.v2 cover.docx", wordFile({ document: "<w:body><w:p><w:r><w:t>Dear Sir</w:t></w:r></w:p></w:body>" }));
  await ada.page.getByLabel("Matter", { exact: true }).selectOption("No matter");
  await ada.page.click("dialog button:text-is('Open')");
  await ada.page.waitForURL("**/d/*");
  assert.equal((await site.client.filing(ada.page.url().split("/").at(-1)!)).matter ?? "", "");
});
