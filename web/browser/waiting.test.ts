// What waits for a site is shown, is about what the person saw, and takes nothing from them when its answer comes late.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { pause } from "../src/client/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { lawyerAt, newest } from "./lawyer";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const press = ({ page }: Person, name: string) => page.getByRole("button", { name, exact: true }).last().click();

async function lawyerIn(t: TestContext, doc: string): Promise<Person> {
  await createDocument(cluster, doc, "Pay in 30 days.");
  return lawyerAt(t, browser, cluster.sites[0], doc);
}

async function visitorOf(t: TestContext, path: string): Promise<Person> {
  const ada = await Person.arrive(browser, "Ada");
  t.after(() => ada.computer.close());
  await ada.page.goto(cluster.sites[0].url + path);
  return ada;
}

test("a card whose decision is waiting says so, and takes no other", async (t) => {
  const [site] = cluster.sites;
  await createDocument(cluster, "card", `Pay in 30 days.${"\nMore.".repeat(300)}`);
  await site.client.replace("card", { base: (await site.client.read("card")).version, old: "30", new: "90", mode: "suggest" });
  const ada = await lawyerAt(t, browser, site, "card");
  await ada.page.waitForSelector(".of-suggestions");
  await ada.computer.setOffline(true);
  await press(ada, "Accept");
  await ada.page.focus(".ProseMirror");
  const scrollTo = (top: number) => ada.page.$eval(".sheet", (sheet, top) => sheet.scrollTo({ top, behavior: "instant" }), top);
  await scrollTo(1e6);
  await ada.page.waitForSelector(".of-suggestions", { state: "detached" });
  await scrollTo(0);
  await ada.page.waitForSelector(".of-suggestions[data-waiting='Waiting to accept a suggestion']");
  await press(ada, "Reject");
  await ada.page.waitForSelector(".notice >> text=You have decided this already");
  await press(ada, "Cancel it");
  await ada.page.waitForSelector(".of-suggestions:not([data-waiting])");
  await press(ada, "Reject");
  await ada.computer.setOffline(false);
  await ada.page.waitForSelector(".of-suggestions", { state: "detached" });
  assert.match(await newest(site, "card"), /30 days/);
});

test("a named version has no words that were typed later", async (t) => {
  const ada = await lawyerIn(t, "named");
  await press(ada, "Versions");
  await ada.computer.setOffline(true);
  const nameAndType = async (name: string, words: string) => {
    await ada.page.getByLabel("Name for this version").fill(name);
    await press(ada, "Name");
    await ada.page.focus(".ProseMirror");
    await ada.type(words);
  };
  await nameAndType("first", "One. ");
  await nameAndType("second", "Two. ");
  await ada.computer.setOffline(false);
  await ada.indicates("saved");
  await ada.reads(".panel label:has-text('From') option", "first");
  const { client } = cluster.sites[0];
  assert.equal((await client.call<{ text: string }>("/v1/docs/named/versions/first")).text, "Pay in 30 days.");
  await pause(1000);
  await assert.rejects(client.call("/v1/docs/named/versions/second", { query: { fresh: true } }));
});

test("a dialog that comes late takes no keys", async (t) => {
  const ada = await lawyerIn(t, "late");
  await press(ada, "Negotiation");
  await ada.computer.setOffline(true);
  await press(ada, "Send to the other side…");
  await ada.page.focus(".ProseMirror");
  await ada.type("nonpro");
  await ada.computer.setOffline(false);
  await ada.page.waitForSelector("dialog, .waiting [data-state=ready]");
  await ada.type("fit ");
  assert.equal(await ada.text(), "nonprofit Pay in 30 days.");
  await press(ada, "Continue");
  await ada.reads("dialog h2", "Send to the other side");
});

test("a cap replaces only the one that was shown, and outlasts a pause", async (t) => {
  const { client } = cluster.sites[0];
  const limit = async () => (await client.cap("agent:drafter")).limit;
  await client.setCap("agent:drafter", 900);
  const ada = await visitorOf(t, "/spend");
  await press(ada, "Limit drafter");
  await client.setCap("agent:drafter", 0);
  await ada.page.fill("dialog input", "1000");
  await press(ada, "Save");
  await ada.page.waitForSelector(".notice >> text=Someone else has just changed that cap");
  assert.equal(await limit(), 0);

  await client.setCap("agent:drafter", 700);
  await ada.page.waitForSelector(".caps td:text-is('700')");
  await press(ada, "Cap an agent or a matter");
  await ada.page.getByLabel("Its name or ID").fill("Drafter");
  await ada.page.getByLabel("Tokens a day").fill("0");
  await press(ada, "Save");
  await ada.page.waitForSelector("text=A pause stops spending");
  assert.equal(await limit(), 0);
  await ada.page.reload();
  await press(ada, "Resume drafter");
  await eventually(async () => assert.equal(await limit(), 700));
});

test("a matter that a colleague has changed is saved with both changes", async (t) => {
  const { client } = cluster.sites[0];
  await client.setMatter("acme", { team: [{ name: "ann", role: "editor" }] });
  const ada = await visitorOf(t, "/matters");
  await ada.page.click(".documents a");
  await press(ada, "Remove");
  await press(ada, "Add a member");
  await ada.type("bo");
  await client.setMatter("acme", { title: "Sale", team: ["ann", "cy"].map((name) => ({ name, role: "editor" })) });
  await press(ada, "Save");
  await ada.page.waitForSelector("text=Someone else has just changed this matter");
  await press(ada, "Save");
  await ada.page.waitForSelector("dialog", { state: "detached" });
  const { title, team } = await client.matter("acme");
  assert.deepEqual([title, team.map(({ name }) => name).sort()], ["Sale", ["bo", "cy"]]);
});

test("a change that is cancelled while its site is cut off is not made after the heal", async (t) => {
  const [site, ...others] = cluster.sites;
  await site.client.setMatter("cut", { restricted: true, team: [] });
  const ada = await visitorOf(t, "/matters");
  for (const { url } of others) await ada.computer.route(`${url}/**`, (route) => route.abort());
  await ada.page.click(".documents a:has-text('cut')");
  await ada.page.getByLabel("Restricted").uncheck();
  await cluster.order("cut", site);
  t.after(() => cluster.order("heal"));
  await press(ada, "Save");
  await ada.page.waitForSelector(".waiting [data-state=waiting]");
  await press(ada, "Cancel");
  await ada.page.waitForSelector(".waiting [data-state=cancelled]");
  await others[0].client.setMatter("meanwhile", { team: [] });
  await ada.page.waitForSelector("text=This site is stale");
  await cluster.order("heal");
  await ada.page.waitForSelector(".documents a:has-text('meanwhile')");
  await ada.page.waitForSelector("text=This site is stale", { state: "hidden" });
  assert.ok((await site.client.matter("cut")).restricted);
});
