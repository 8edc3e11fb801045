// What goes on around the people: agents, a reviewer and faults. Each takes one step when it is called.

import assert from "node:assert/strict";
import { type Client, isFinal } from "../../src/client";
import { pause } from "../../src/client/client";
import type { Random } from "../../test/model";
import type { Cluster } from "../cluster";
import { eventually } from "../person";
import type { startProxy } from "../proxy";
import type { Ledger } from "./ledger";

type Proxy = Awaited<ReturnType<typeof startProxy>>;

/** Puts a few letters among the others, sometimes in the place of some. */
export async function agentEdits(client: Client, author: string, doc: string, random: Random, ledger: Ledger): Promise<void> {
  const { text, version: base } = await client.read(doc);
  const at = random.below(text.length);
  const [old] = /^[^\n]*/.exec(text.slice(at, at + (random.oneIn(3) ? 1 + random.below(3) : 0)))!;
  const insert = ledger.fresh(1 + random.below(2));
  ledger.choose(author, old);
  await client.edit(doc, { base, author, patches: [{ at, delete: old.length, insert }] });
  ledger.noteSaved(insert);
  ledger.tell(`${author} has put ${insert}${old && ` for ${old}`}`);
  await pause(random.below(400));
}

export async function reviewerAccepts(client: Client, doc: string, random: Random, ledger: Ledger): Promise<void> {
  const review = client.review(doc, "Reviewer");
  for await (const { id, state } of review.suggestions()) {
    if (state !== "pending" || random.oneIn(2)) continue;
    const answer = await review.accept(id).catch((error) => (isFinal(error) ? { state: error.code } : Promise.reject(error)));
    ledger.tell(`the reviewer finds ${id} ${answer.state}`);
  }
  await pause(random.below(1500));
}

export async function networkGoesSilent(proxy: Proxy, whose: string, random: Random, ledger: Ledger): Promise<void> {
  await pause(2000 + random.below(8000));
  const kind = random.oneIn(2) ? "answers" : "both ways";
  ledger.tell(`${whose}'s network loses ${kind}`);
  proxy.goSilent(kind);
  await pause(500 + random.below(3500));
  proxy.restore();
  ledger.tell(`${whose}'s network is back`);
}

/** One site at a time, as the promises allow. */
export async function siteFails(cluster: Cluster, fault: "cut" | "kill" | "wipe", random: Random, ledger: Ledger): Promise<void> {
  await pause(1000 + random.below(4000));
  const site = cluster.sites[random.below(3)];
  ledger.tell(`${site.name}: ${fault}`);
  await cluster.order(fault, site);
  await pause(500 + random.below(2500));
  await cluster.order(fault === "cut" ? "heal" : "restart", site);
  await eventually(async () => {
    const { ready, backfilled } = await (await fetch(`${site.url}/v1/status`)).json();
    assert.ok(ready && backfilled, `${site.name} has not recovered`);
  });
  ledger.tell(`${site.name} is back`);
}
