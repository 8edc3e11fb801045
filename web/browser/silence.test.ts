// Promise 7 in Chromium, against three real nodes: a lawyer edits while her network is silent, and an agent rewrites the same words.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser } from "playwright-core";
import { pause } from "../src/client/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";
import { type Silence, startProxy } from "./proxy";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=20000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Longer than a node keeps single edits for a watcher that comes back, so that the editor has to catch up. */
const absenceMs = 6000;

const cases = [
  { lead: "Pay within ", was: "30", tail: " days.", lawyer: "14", agent: "90" },
  { lead: "The price is EUR ", was: "100,000", tail: ".", lawyer: "80,000", agent: "150,000" },
  {
    lead: "1. ",
    was: "The Seller shall indemnify the Buyer.",
    tail: " End",
    lawyer: "",
    agent: "The Seller shall not indemnify the Buyer.",
  },
];

const ways: Record<string, (person: Person, lead: string, was: string) => Promise<void>> = {
  async Backspace(person, lead, was) {
    await person.select(lead + was);
    for (const _ of was) await person.page.keyboard.press("Backspace");
  },
  async Delete(person, lead, was) {
    await person.select(lead);
    for (const _ of was) await person.page.keyboard.press("Delete");
  },
  overtyping: (person, lead, was) => person.select(lead, was),
};

const [days, price, sentence] = cases;
const runs: ((typeof cases)[0] & { way: string; silence: Silence })[] = [
  { ...days, way: "Delete", silence: "both ways" },
  { ...price, way: "Backspace", silence: "both ways" },
  { ...sentence, way: "Backspace", silence: "both ways" },
  { ...days, way: "Backspace", silence: "answers" },
  { ...price, way: "Delete", silence: "answers" },
  { ...sentence, way: "Delete", silence: "answers" },
  { ...days, way: "overtyping", silence: "both ways" },
];

describe("after a silent network", { concurrency: true }, () => {
  runs.forEach(({ lead, was, tail, lawyer, agent, way, silence }, n) => {
    test(`"${was}" changed by ${way}, with ${silence} lost, leaves the agent's "${agent}" whole`, async (t) => {
      const doc = `silence-${n}`;
      const [varnholm, , northmoor] = cluster.sites;
      await createDocument(cluster, doc, lead + was + tail);
      const { version: base } = await northmoor.client.read(doc);
      const proxy = await startProxy();
      const ada = await Person.arrive(browser, "Ada", proxy.url);
      t.after(async () => {
        await ada.computer.close();
        proxy.stop();
      });
      await ada.open(`${varnholm.url}/d/${doc}`);
      // Once a keystroke has come back the stream is live, so her first one after the silence is sent at once.
      await ada.select(tail);
      await ada.type("!");
      await ada.indicates("saved");
      await eventually(async () => assert.ok((await northmoor.client.read(doc)).text.endsWith("!")));
      await pause(500); // The page takes in the stream's events only when she pauses.

      proxy.goSilent(silence);
      await ways[way](ada, lead, was);
      await ada.type(lawyer);
      await northmoor.client.call(`/v1/docs/${doc}/replace`, { body: { id: "agent:1", base, old: was, new: agent, tokens: 10 } });
      await Promise.all([ada.indicates("offline"), pause(absenceMs)]);
      assert.equal(await ada.text(), `${lead}${lawyer}${tail}!`);
      proxy.restore();

      await ada.indicates("saved");
      const text = await eventually(async () => {
        const { text } = await northmoor.client.read(doc, { fresh: true });
        assert.equal(await ada.text(), text);
        return text;
      });
      const middle = text.slice(lead.length, -tail.length - 1);
      assert.ok([lawyer + agent, agent + lawyer].includes(middle), `it ends as "${text}"`);
      assert.equal(text, `${lead}${middle}${tail}!`);
      assert.deepEqual(await ada.page.locator(".review dd").allTextContents(), [was, lawyer || "nothing", agent]);
      await ada.page.click(".review >> text=Show");
      assert.equal(await ada.page.evaluate(() => String(getSelection())), middle);
      assert.deepEqual(ada.troubles, []);
    });
  });
});

test("of two titles the later stays, though the earlier is slow on its way", async (t) => {
  const [{ url, client }] = cluster.sites;
  await createDocument(cluster, "renamed", "Terms.");
  const ada = await Person.arrive(browser, "Ada");
  t.after(() => ada.computer.close());
  await ada.open(`${url}/d/renamed`);
  let answered = 0;
  let arrive = () => {};
  const slow = new Promise<void>((resolve) => (arrive = resolve));
  await ada.page.route("**/renamed/title", async (route) => {
    const isChange = route.request().method() === "PUT";
    if (route.request().postData()?.includes("Draft")) await slow;
    const response = await route.fetch();
    if (isChange && response.ok()) answered++;
    await route.fulfill({ response });
  });
  for (const title of ["Draft", "Final"]) {
    await ada.page.fill("[aria-label=Title]", title);
    await ada.press("Enter");
  }
  await Promise.all([ada.indicates("saving"), pause(1500)]);
  arrive();
  await eventually(async () => assert.ok(answered >= 2));
  await ada.indicates("saved");
  assert.equal((await client.call<{ title: string }>("/v1/docs/renamed/title", { query: { fresh: true } })).title, "Final");
  await ada.page.unrouteAll({ behavior: "ignoreErrors" });
});
