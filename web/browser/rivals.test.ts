// Promise 8 in the editor: whenever two people type over the same words, both wordings stay whole, and every site lists them.
//
// OFFSETS=n tries so many delays between their first keys, evenly from 0 to 2 s.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import type { Structure } from "../src/api/layout";
import type { Conflict } from "../src/client";
import { pause } from "../src/client/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { newest } from "./lawyer";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;
let ada: Person;
let bo: Person;

before(async () => {
  [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  [ada, bo] = await Promise.all([Person.arrive(browser, "Ada"), Person.arrive(browser, "Bo")]);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const [old, hers, his] = ["two (2) years", "one (1) year", "five (5) years"];
const keyMs = 110;

const bothOpen = (doc: string) => Promise.all([ada.open(`${cluster.sites[0].url}/d/${doc}`), bo.open(`${cluster.sites[2].url}/d/${doc}`)]);

async function bothSelect(doc: string): Promise<void> {
  await createDocument(cluster, doc, `😀 For ${old}, in all.\n`);
  await bothOpen(doc);
  await Promise.all([ada.select("For ", old), bo.select("For ", old)]);
}

const shows = (person: Person, words: string) => eventually(async () => assert.ok((await person.text()).includes(words)));

/** The wordings of each conflict, once all is saved. Every site must list the same. */
async function listed(doc: string): Promise<Record<string, string | undefined>[]> {
  await Promise.all([ada.indicates("saved"), bo.indicates("saved")]);
  const answers = cluster.sites.map(({ client }) =>
    client.call<{ conflicts: Conflict[] }>(`/v1/docs/${doc}/conflicts`, { query: { fresh: true } }),
  );
  const [first, ...others] = (await Promise.all(answers)).map(({ conflicts }) => conflicts ?? []);
  assert.deepEqual([others, ada.troubles, bo.troubles], [[first, first], [], []]);
  return first.map(({ before, wordings }) => ({ before, ...Object.fromEntries(wordings.map(({ author, text }) => [author, text])) }));
}

const offsets = Number(process.env.OFFSETS ?? 9);
for (let i = 0; i < offsets; i++) {
  const ms = Math.round((2000 * i) / (offsets - 1));
  test(`two people type over the same words, ${ms} ms apart`, async () => {
    const doc = `apart-${ms}`;
    await bothSelect(doc);
    await Promise.all([bo.page.keyboard.type(his, { delay: keyMs }), pause(ms).then(() => ada.page.keyboard.type(hers, { delay: keyMs }))]);
    assert.deepEqual(await listed(doc), [{ before: old, Ada: hers, Bo: his }]);
    const text = await newest(cluster.sites[1], doc);
    assert.ok([hers + his, his + hers].map((both) => `😀 For ${both}, in all.\n`).includes(text), text);
  });
}

test("she types over a selection whose first word he is still retyping", async () => {
  await bothSelect("front");
  await bo.select("For ", "two");
  await bo.type("fi");
  await shows(ada, "For fi (2)");
  await Promise.all([ada.type(hers), bo.type("ve")]);
  assert.deepEqual(await listed("front"), [{ before: old, Ada: hers, Bo: "five (2) years" }]);
  assert.equal(await newest(cluster.sites[1], "front"), `😀 For ${hers}five, in all.\n`);
});

test("she types over a selection whose middle he has retyped", async () => {
  await bothSelect("middle");
  await bo.select("two (", "2");
  await bo.type("II");
  await shows(ada, "(II)");
  await ada.type(hers);
  assert.deepEqual(await listed("middle"), [{ before: old, Ada: hers, Bo: "two (II) years" }]);
  assert.equal(await newest(cluster.sites[1], "middle"), `😀 For ${hers}II, in all.\n`);
});

test("she types over a selection to which he has added", async () => {
  await bothSelect("added");
  await bo.select("(2) ");
  await bo.type("full ");
  await shows(ada, "full ");
  await ada.type(hers);
  assert.deepEqual(await listed("added"), [{ before: old, Ada: hers, Bo: "two (2) full years" }]);
});

test("she types over a selection that he has deleted letter by letter, and reloads before it is saved", async () => {
  await bothSelect("reloaded");
  await bo.select(old);
  await bo.press(...Array<string>(old.length).fill("Backspace"));
  await bo.type(his);
  await shows(ada, `For ${his},`);
  await ada.page.route(/\/(edits|structure)$/, (route) => route.abort());
  await ada.type(hers);
  await ada.reload();
  await ada.page.unrouteAll();
  assert.deepEqual(await listed("reloaded"), [{ before: old, Ada: hers, Bo: his }]);
});

for (const reloads of [false, true]) {
  test(`one person types over the same words in two tabs${reloads ? ", and reloads before any answer" : ""}`, async (t) => {
    const doc = `tabs-${reloads}`;
    await bothSelect(doc);
    const other = await (await ada.newTab()).open(ada.page.url());
    t.after(() => other.page.close());
    await other.select("For ", old);
    await other.type(his);
    await shows(ada, his);
    await ada.page.bringToFront();
    if (reloads) await ada.page.route(/\/(edits|structure)$/, (route) => route.abort());
    await ada.type(hers);
    if (reloads) await ada.reload();
    await ada.page.unrouteAll();
    assert.equal((await listed(doc)).length, 1);
    const [{ wordings }] = await cluster.sites[0].client.listAll<Conflict>(`/v1/docs/${doc}/conflicts`, "conflicts");
    assert.deepEqual(wordings.map(({ text }) => text).sort(), [his, hers]);
    assert.equal(await newest(cluster.sites[1], doc), `😀 For ${hers}${his}, in all.\n`);
  });
}

test("her words keep the look of those that both retype", async () => {
  await bothSelect("bold");
  await ada.select("", "😀 For two (2) years,");
  await ada.press("Control+b");
  await bo.page.waitForSelector(".ProseMirror p span");
  await Promise.all([ada.select("For ", old), bo.select("For ", old)]);
  await bo.type(his);
  await shows(ada, his);
  await ada.type(hers);
  assert.deepEqual(await listed("bold"), [{ before: old, Ada: hers, Bo: his }]);
  const { paragraphs } = await cluster.sites[0].client.call<Structure>("/v1/docs/bold/structure", { query: { fresh: true } });
  assert.deepEqual(paragraphs![0].runs, [{ from: 0, to: 7 + hers.length + his.length, format: { bold: true } }]);
});

test("nothing is listed if she moves the cursor after his words have come", async () => {
  await bothSelect("seen");
  await bo.type(his);
  await shows(ada, his);
  await ada.press("ArrowLeft", "ArrowRight");
  await ada.type("up to ");
  assert.deepEqual(await listed("seen"), []);
});

test("in a Word file, the note behind the words that both retype stays in the text", async () => {
  const [{ client }] = cluster.sites;
  await client.importWord("noted", new Blob([readFileSync("../internal/formats/docx/testdata/docxodus-xref-footnotes.docx")]));
  const read = async () => (await client.call<Structure>("/v1/docs/noted/structure", { query: { fresh: true } })).paragraphs!;
  const notes = async () => (await read()).flatMap(({ objects = [] }) => objects);
  const was = await notes();
  const [, lead, word] = /(\S+ )(\S+)$/.exec((await newest(cluster.sites[2], "noted")).slice(0, was[0].at))!;
  await bothOpen("noted");
  await Promise.all([ada.select(lead, word), bo.select(lead, word)]);
  await bo.type(his);
  await shows(ada, his);
  await ada.type(hers);
  assert.deepEqual(await listed("noted"), [{ before: word, Ada: hers, Bo: his }]);
  const ids = (all: typeof was) => all.map(({ id }) => id);
  assert.deepEqual([ids(await notes()), await client.listAll("/v1/docs/noted/to-check", "items")], [ids(was), []]);
});
