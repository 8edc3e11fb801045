// docs/editor.md: who a comment is for, what its author can do with it, and that what is typed in its box stays there.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Comment } from "../src/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { lawyerAt, newest } from "./lawyer";
import { eventually, launch } from "./person";
import { unzip } from "./zip";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const terms = "Pay within 30 days.\nDeliver at once.\n";

/** Bo has commented on both lines. */
async function commented(t: TestContext, doc: string) {
  const [here] = cluster.sites;
  await createDocument(cluster, doc, terms);
  const [bo, { version: base }] = [here.client.review(doc, "Bo"), await here.client.read(doc)];
  const { id } = await bo.comment({ base, from: 0, to: 3, text: "Who pays?" });
  await bo.comment({ base, from: 20, to: 27, text: "Where to?" });
  const ada = await lawyerAt(t, browser, here, doc);
  const card = (words: string) => ada.page.locator(".margin .card", { hasText: words });
  const listed = async () => {
    const comments = await here.client.listAll<Comment>(`/v1/docs/${doc}/comments`, "comments");
    return comments
      .flatMap((comment) => [comment, ...(comment.replies ?? [])])
      .map(({ text, external }) => `${text}${external ? " (out)" : ""}`);
  };
  const wantListed = (...wanted: string[]) => eventually(async () => assert.deepEqual(await listed(), wanted));
  return { ada, bo, id, card, wantListed, text: () => newest(here, doc) };
}

test("a comment says who it is for, and its author can reword, share and delete it", async (t) => {
  const { ada, card, wantListed } = await commented(t, "audience");
  const press = (words: string, button: string) => card(words).locator(`button:text-is("${button}")`).click();
  const download = async (choice: string) => {
    await ada.page.click('.toolbar button:text-is("File")');
    const [file] = await Promise.all([ada.page.waitForEvent("download"), ada.page.click(`.menu >> text=${choice}`)]);
    return unzip(readFileSync(await file.path()), "word/comments.xml");
  };
  await ada.select("within ", "30");
  await ada.press("Control+Alt+m");
  await ada.type("We could take 45");
  await ada.press("Control+Enter");
  await card("take 45").locator('.audience:text-is("Internal")').click();
  assert.equal(await card("Who pays?").locator(".own").count(), 0);

  await press("take 45", "Edit");
  await ada.press("Control+a");
  await ada.type("Too short");
  await ada.press("Control+Enter");
  await press("Too short", "Share");
  await card("Too short").getByText("The other side sees this").waitFor();
  await card("Too short").locator("textarea").fill("By far");
  await card("Too short").getByLabel("Show to the other side").check();
  await press("Too short", "Reply");
  await wantListed("Who pays?", "Too short (out)", "By far (out)", "Where to?");
  const outgoing = await download("changes and shared comments");
  assert.match(outgoing, /Too short.*By far/s);
  assert.doesNotMatch(outgoing, /Who pays|take 45/);
  assert.match(await download("our own copy"), /Internal.*Who pays/s);

  await card("Too short").locator("button:text-is('Delete')").first().click();
  await wantListed("Who pays?", "Where to?");
});

test("a reply stays in its box while colleagues reply and resolve, and through a reload", async (t) => {
  const { ada, bo, id, card, wantListed, text } = await commented(t, "draft");
  const box = card("Who pays?").locator("textarea");
  await card("Who pays?").click();
  await box.click();
  await ada.type("The ");
  await bo.reply(id, "Anyone?");
  await card("Anyone?").waitFor();
  await ada.type("Buyer ");
  await ada.reload();
  await box.click();
  await ada.press("End");

  await bo.resolve(id);
  await bo.comment({ base: (await cluster.sites[0].client.read("draft")).version, from: 31, to: 35, text: "When?" });
  await card("When?").waitFor();
  await ada.type("does.");
  await ada.press("Control+Enter");
  await wantListed("Who pays?", "Anyone?", "The Buyer does.", "Where to?", "When?");
  assert.equal(await text(), terms);
});

test("a new comment outlasts a reload but not Cancel, and a second Enter does not reach its words", async (t) => {
  const { ada, wantListed, text } = await commented(t, "new");
  const fresh = ada.page.getByLabel("New comment");
  const begin = async (words: string) => {
    await ada.select("within ", "30");
    await ada.press("Control+Alt+m");
    await ada.type(words);
  };
  await begin("Never mind");
  await fresh.getByText("Cancel").click();
  await begin("Too short");
  await ada.reload();
  assert.equal(await fresh.locator("textarea").inputValue(), "Too short");
  await fresh.locator("textarea").click();
  await ada.press("Tab", "Tab", "Enter", "Enter");
  await wantListed("Who pays?", "Too short", "Where to?");
  await ada.indicates("saved");
  assert.equal(await text(), terms);
});

test("a comment's card follows its words when an undo or a restore brings them back", async (t) => {
  const { ada, card } = await commented(t, "back");
  const { client } = cluster.sites[0];
  const newestVersion = async () => (await client.read("back", { fresh: true })).version;
  const [version, warning] = [await newestVersion(), card("Who pays?").getByText("On words that are gone")];
  const restore = async () => client.call("/v1/docs/back/restore", { body: { id: "bo:9", base: await newestVersion(), version } });
  for (const bringBack of [() => ada.press("Control+z"), restore]) {
    await ada.select("", "Pay within");
    await ada.press("Delete");
    await eventually(async () => assert.equal(await newest(cluster.sites[0], "back"), terms.slice("Pay within".length)));
    await warning.waitFor();
    await bringBack();
    await warning.waitFor({ state: "detached" });
    await card("Who pays?").waitFor();
  }
});

test("a colleague's comment can be made internal, and not shared again", async (t) => {
  const { bo, id, card, wantListed } = await commented(t, "withdrawn");
  await bo.amend({ id, revision: 0 }, { external: true });
  await card("Who pays?").getByText("The other side sees this").click();
  assert.deepEqual(await card("Who pays?").locator(".own button").allTextContents(), ["Make internal"]);
  await card("Who pays?").locator("button:text-is('Make internal')").click();
  await wantListed("Who pays?", "Where to?");
  await card("Who pays?").locator(".own").waitFor({ state: "detached" });
});
