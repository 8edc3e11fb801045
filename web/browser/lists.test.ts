// A list is whole, and is the answer to what was last asked.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { lawyerAt } from "./lawyer";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const newestVersion = async (doc: string) => (await cluster.sites[0].client.read(doc)).version;

test("Find goes to a clause beyond the outline's first page", async (t) => {
  const [site] = cluster.sites;
  await createDocument(cluster, "long", "Term\nFees\nLaw");
  const operations = [{ op: "paragraph" as const, from: 0, to: 13, set: { list: "legal" } }];
  await site.client.edit("long", { base: await newestVersion("long"), patches: [], operations });
  const ada = await Person.arrive(browser, "Ada");
  t.after(() => ada.computer.close());
  await ada.page.route("**/outline?*", (route) =>
    route.continue({
      url: route
        .request()
        .url()
        .replace(/limit=\d+/, "limit=2"),
    }),
  );
  await ada.open(`${site.url}/d/long`);
  await ada.press("Control+f", "3");
  await ada.page.waitForSelector("text=Go to 3");
  const headings = async () => (await ada.page.textContent(".outline"))!.match(/Term|Fees|Law/g);
  await eventually(async () => assert.deepEqual(await headings(), ["Term", "Fees", "Law"]));
});

test("Find has the words that a note was given while it was open", async (t) => {
  const [site] = cluster.sites;
  const review = site.client.review("noted");
  await createDocument(cluster, "noted", "Fees");
  await review.addNote(await newestVersion("noted"), 4, "In euros.");
  const ada = await lawyerAt(t, browser, site, "noted");
  await ada.press("Control+f");
  await ada.type("euros");
  await ada.page.waitForSelector(".find >> text=1 in notes");
  const { paragraphs } = await site.client.call<{ paragraphs: { objects: { id: string }[] }[] }>("/v1/docs/noted/structure");
  await review.editNote(await newestVersion("noted"), paragraphs[0].objects[0].id, "In pounds.");
  await ada.page.waitForSelector(".find >> text=Not found");
  await ada.press("Control+a");
  await ada.type("pounds");
  await ada.page.waitForSelector(".find >> text=1 in notes");
});

test("a search that is refused leaves no earlier list", async (t) => {
  const ada = await Person.arrive(browser, "Ada");
  t.after(() => ada.computer.close());
  await ada.page.goto(cluster.sites[0].url);
  await ada.page.waitForSelector(".documents li a");
  await ada.page.fill("[type=search]", Array.from({ length: 40 }, (_, i) => `word${i}`).join(" "));
  await ada.reads(".documents li a");
});

test("what comes to a hidden tab does not count as seen", async (t) => {
  const [site] = cluster.sites;
  await createDocument(cluster, "unseen", "Pay in 30 days.");
  const ada = await lawyerAt(t, browser, site, "unseen");
  await eventually(async () => assert.ok(await site.client.seen("unseen", "Ada")));
  await ada.page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await site.client.replace("unseen", { base: await newestVersion("unseen"), old: "30", new: "90" });
  await eventually(async () => assert.equal(await ada.text(), "Pay in 90 days."));
  await ada.reload();
  await ada.page.waitForSelector("text=1 change since your last visit");
});
