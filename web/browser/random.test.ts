// Promise 7, at random: two people and two agents work in the same paragraphs while networks go silent and sites fail.
// Nothing that was saved may be lost or doubled, nothing unseen may be deleted, and each page must end equal to the cluster.
//
// A seed fixes everyone's choices, but not their timing. SEED=n starts from another, SEEDS=n runs so many, and BROWSER=Firefox uses that.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { Client, type HistoryEntry, type Suggestion } from "../src/client";
import { Random } from "../test/model";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch } from "./person";
import { startProxy } from "./proxy";
import { Ledger, type Outcome } from "./random/ledger";
import { agentEdits, networkGoesSilent, reviewerAccepts, siteFails } from "./random/others";
import { Typist } from "./random/typist";

const engine = process.env.BROWSER === "Firefox" ? "Firefox" : "Chromium";
const doc = "lease";

/** Four paragraphs. A Word document has a table before them. */
async function createContract(cluster: Cluster, isWord: boolean, ledger: Ledger): Promise<void> {
  const lines = (count: number, length: number) => Array.from({ length: count }, () => `${ledger.fresh(length)}\n`).join("");
  const [cells, paragraphs] = [lines(isWord ? 8 : 0, 4), lines(4, 20)];
  ledger.noteSaved(cells + paragraphs);
  if (!isWord) return createDocument(cluster, doc, paragraphs);
  const [{ client }] = cluster.sites;
  await createDocument(cluster, "source", cells + paragraphs);
  const operations = [{ op: "make_table", from: 0, to: cells.length, columns: 2 }];
  await client.write("source", "structure", { body: { id: "table:1", base: (await client.read("source")).version, operations } });
  await client.importWord(doc, await client.exportWord("source"));
}

async function readOutcome(client: Client): Promise<Outcome> {
  const { text } = await client.read(doc, { fresh: true });
  const suggestions = await client.listAll<Suggestion>(`/v1/docs/${doc}/suggestions`, "suggestions");
  const suggested = suggestions.flatMap(({ patches }) => patches.map((patch) => patch.new)).join("");
  return { text, suggested, history: await client.listAll<HistoryEntry>(`/v1/docs/${doc}/history`, "entries") };
}

/** Repeats each of the steps until `work` is done. */
async function amid(steps: (() => Promise<void>)[], work: Promise<unknown>): Promise<void> {
  let done = false;
  const repeat = async (step: () => Promise<void>) => {
    while (!done) await step();
  };
  await Promise.all([work, ...steps.map(repeat)].map((task) => task.finally(() => (done = true))));
}

async function play(t: TestContext, seed: number, isWord: boolean, ledger: Ledger): Promise<void> {
  const seeds = new Random(2 * seed + Number(isWord));
  const dice = () => new Random(seeds.below(2 ** 31));
  const cluster = await startCluster("--size=1000");
  t.after(() => cluster.stop());
  await createContract(cluster, isWord, ledger);
  const clientAt = (site: number) => new Client({ urls: [0, 1, 2].map((i) => cluster.sites[(site + i) % 3].url) });

  const steps: (() => Promise<void>)[] = [];
  const arrive = async (name: string, site: number) => {
    const [choices, silences] = [dice(), dice()];
    const [browser, proxy] = await Promise.all([launch(engine), startProxy()]);
    t.after(() => (proxy.stop(), browser.close()));
    steps.push(() => networkGoesSilent(proxy, name, silences, ledger));
    return Typist.arrive(browser, name, proxy.url, `${cluster.sites[site].url}/d/${doc}`, choices, ledger);
  };
  const people = await Promise.all(["Ada", "Bo"].map(arrive));
  for (const site of [0, 2]) {
    const [client, random] = [clientAt(site), dice()];
    steps.push(() => agentEdits(client, `agent-${site}`, doc, random, ledger));
  }
  const [reviewer, verdicts, faults] = [clientAt(1), dice(), dice()];
  let turn = faults.below(3);
  steps.push(() => reviewerAccepts(reviewer, doc, verdicts, ledger));
  steps.push(() => siteFails(cluster, (["cut", "kill", "wipe"] as const)[turn++ % 3], faults, ledger));

  await amid(steps, Promise.all(people.map((person) => person.work())));
  await Promise.all(people.map((person) => person.finish()));
  // A table command, or a request of a page that crashed, may still be on its way.
  const outcome = await eventually(async () => {
    const found = await readOutcome(reviewer);
    for (const person of people) await person.assertShows(found.text);
    for (const { client } of cluster.sites) assert.equal((await client.read(doc)).text, found.text);
    return found;
  });
  for await (const { id, author, state, patches } of reviewer.review(doc).history({ suggestions: true }))
    ledger.tell(`history: ${id} by ${author}, ${state}: ${JSON.stringify(patches)}`);
  ledger.tell(`still suggested: ${outcome.suggested}`);
  assert.deepEqual([...ledger.judge(outcome), ...people.flatMap((person) => person.troubles)], []);
}

const first = Number(process.env.SEED ?? 1);
for (let seed = first; seed < first + Number(process.env.SEEDS ?? 1); seed++) {
  describe(`seed ${seed} in ${engine}`, () => {
    for (const kind of ["plain", "Word"]) {
      test(`nothing is lost, doubled or deleted unseen in a ${kind} document`, async (t) => {
        const ledger = new Ledger();
        await play(t, seed, kind === "Word", ledger).catch((error) => {
          console.log(`Seed ${seed}, ${kind}:\n${ledger.story}`);
          throw error;
        });
      });
    }
  });
}
