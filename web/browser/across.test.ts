// docs/guides/search.md, in the page: Needs me, search, the last visit, mentions, and finding a comment.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Comment } from "../src/client";
import { createDocument, startCluster } from "./cluster";
import { agentReplaces, newest } from "./lawyer";
import { eventually, launch, Person } from "./person";

test("across documents", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [here] = cluster.sites;
  const { client, url } = here;
  const filler = Array.from({ length: 400 }, (_, i) => `Clause ${i} says nothing new.\n`).join("");
  await createDocument(cluster, "acme.lease", `Pay within 30 days.\n${filler}Liability for 😀 gross negligence is capped.\n`);
  await createDocument(cluster, "bolt.loan", "Negligence that is gross voids the loan.\n");
  await client.setTitle("acme.lease", "Lease of the yard");
  const team = [{ name: "Ada", role: "editor" }];
  await eventually(() => client.events()); // A new cluster turns its format on a moment after it is ready.
  await client.setMatter("acme", { client: "Acme Ltd", title: "The yard", team });
  const comment = async (doc: string, from: number, text: string, mentions?: string[]) =>
    client.review(doc, "Bo Lind").comment({ base: (await client.read(doc, { to: 0 })).version, from, to: from + 3, text, mentions });
  const comments = (doc: string) => client.listAll<Comment>(`/v1/docs/${doc}/comments`, "comments");

  const ada = await Person.arrive(browser, "Ada");
  const { page } = ada;
  /** With QUILLMESH_SCREENS, for a person to look at. */
  const picture = (name: string) =>
    process.env.QUILLMESH_SCREENS && page.screenshot({ path: `${process.env.QUILLMESH_SCREENS}/${name}.png` });

  await t.test("the first page says what needs her, by matter, as it happens", async () => {
    await page.goto(url);
    await ada.reads(".needs .lede", "Nothing is waiting for you.");
    await comment("bolt.loan", 0, "Is this right?", ["Ada"]);
    await comment("acme.lease", 20 + filler.length, "The cap is low.");
    const { version: base } = await client.read("acme.lease", { to: 0 });
    await client.replace("acme.lease", { base, old: "Pay", new: "Remit", mode: "suggest" });
    await ada.reads(".needs h3", "Acme Ltd: The yard", "bolt");
    await ada.reads(".needs .title", "Lease of the yard", "bolt.loan");
    await ada.reads(".needs .counts", "1 comment · 1 suggestion", "1 comment");
    await picture("needs-me");
  });

  await t.test("a search leads to its words", async () => {
    await page.fill("[type=search]", "GROSS negligence");
    await ada.reads(".hits .title", "Lease of the yard", "bolt.loan");
    await picture("search");
    await page.fill("[type=search]", '"gross negligence"');
    await ada.reads(".hits mark", "gross negligence");
    await page.click(".hits a");
    await eventually(async () => assert.equal(await page.evaluate(() => String(getSelection())), "gross negligence"));
  });

  await t.test("Back returns to that search", async () => {
    await page.goBack();
    await ada.reads(".hits mark", "gross negligence");
    assert.equal(await page.inputValue("[type=search]"), '"gross negligence"');
    await page.click(".hits a");
    await eventually(async () => assert.equal(await page.evaluate(() => String(getSelection())), "gross negligence"));
  });

  await t.test("a change since her last visit is shown until she has looked, and her own is not", async () => {
    await eventually(async () => assert.ok(await client.seen("acme.lease", "Ada")));
    await ada.select("", "capped");
    await ada.type("limited");
    await eventually(async () => assert.match(await newest(here, "acme.lease"), /is limited\./));
    await ada.indicates("saved");
    await page.goto(url);
    await agentReplaces(here, "acme.lease", "30 days", "90 days");
    await ada.open(`${url}/d/acme.lease`);
    await ada.reload();
    await ada.reads(".last-visit button", "1 change since your last visit", "×");
    await page.click(".last-visit button");
    await ada.reads(".redline :is(del, ins)", "30", "90");
    await picture("last-visit");
    const { version } = await client.read("acme.lease", { to: 0, fresh: true });
    await eventually(async () => assert.equal(await client.seen("acme.lease", "Ada"), version));
    await ada.reload();
  });

  await t.test("the list of comments and a comment's link lead to one that is far away", async () => {
    await page.click(".review-bar >> text=Show");
    await page.click("text=List all the comments");
    await page.click(".comment-list >> text=The cap is low.");
    await ada.reads(".card:focus .remark > p", "The cap is low.");
    await picture("comments");
    const link = await page.getAttribute(".card:focus .permalink", "href");
    await page.goto(url);
    await ada.open(link!);
    await ada.reads(".card:focus .remark > p", "The cap is low.");
  });

  await t.test("typing @ offers people, and whoever is named is needed", async () => {
    await page.getByRole("textbox", { name: "Reply" }).click();
    await ada.type("Write to a@b.example, @b");
    await ada.reads(".mentions li", "Bo Lind");
    await picture("mention");
    await ada.press("Enter");
    await ada.type("and @drafter.");
    await ada.press("Control+Enter");
    await eventually(async () => {
      const [{ text, mentions }] = (await comments("acme.lease"))[0].replies;
      assert.deepEqual([text, mentions], ["Write to a@b.example, @Bo Lind and @drafter.", ["Bo Lind", "drafter"]]);
    });
    await ada.open(`${url}/d/bolt.loan`);
    await ada.select("", "voids");
    await page.getByRole("button", { name: "Comment", exact: true }).click();
    await ada.type("@Cy?");
    await ada.press("Control+Enter");
    await eventually(async () =>
      assert.deepEqual(
        (await client.needsMe({ author: "Cy" })).docs.map(({ name }) => name),
        ["bolt.loan"],
      ),
    );
  });

  await t.test("a new document from this one has its words, and none of its comments", async () => {
    await page.getByRole("button", { name: "File", exact: true }).click();
    await page.click("text=New from this document");
    await page.getByLabel("Title of the new document").fill("Second loan");
    await page.click("dialog button:text-is('Create')");
    await page.getByLabel("Matter", { exact: true }).selectOption("acme");
    await page.click("dialog button:text-is('Add it')");
    await page.waitForURL("**/d/acme.second-loan");
    assert.equal((await newest(here, "acme.second-loan")).trim(), "Negligence that is gross voids the loan.");
    assert.deepEqual(await comments("acme.second-loan"), []);
  });

  await t.test("a mention that only an old node could be asked for is said to be dropped", async () => {
    const json = { code: "not_found", detail: "no such path: /openapi.json lists them" };
    const headers = { "Access-Control-Allow-Origin": "*" };
    await page.route("**/since-0.4/**/comments", (route) => route.fulfill({ status: 404, json, headers }));
    await createDocument(cluster, "upgrading", "Pay within 30 days.\n");
    await ada.open(`${url}/d/upgrading`);
    await ada.select("", "within");
    await page.getByRole("button", { name: "Comment", exact: true }).click();
    await ada.type("@Cy?");
    await ada.press("Control+Enter");
    await page.getByText("those it mentions will not be told").first().waitFor();
  });
});
