// Has one client do the operations that are named, for internal/check/clients. With none, it lists them.
import assert from "node:assert";
import { openAsBlob } from "node:fs";
import type { WatchEvent } from "../src/api/protocol";
import { Client } from "../src/client/client";

type Scene = Record<"credential" | "doc" | "first" | "base" | "listed" | "file", string> & { urls: string[] };

const { urls, credential, doc, first, base, listed, file }: Scene = JSON.parse(process.env.SCENE ?? '{"urls":[]}');
const client = new Client({ urls, credential, name: "root" });
const [review, negotiation, path] = [client.review(doc), client.negotiation(doc), `/v1/docs/${doc}`];

const withBothEdits = "Pay now in 60 days.";

async function firstWatched(): Promise<string | undefined> {
  const stop = new AbortController();
  let text: string | undefined;
  const receive = (events: WatchEvent[]) => {
    for (const event of events) if (event.type === "reset") stop.abort((text ??= event.data.text));
  };
  await client.watch(doc, () => undefined, receive, stop.signal).catch(() => {});
  return text;
}

const operations: Record<string, () => Promise<unknown>> = {
  createDocument: () => client.create(`${doc}-new`),
  importWord: async () => client.importWord(`${doc}-new`, await openAsBlob(file)),
  erase: () => client.erase(doc),
  edit: () => client.edit(doc, { base, patches: [{ at: 4, insert: "now " }] }),
  replace: () => client.replace(doc, { base, old: "30", new: "60" }),
  editStructure: () => review.addNote(base, 3, "Net."),
  accept: () => review.accept(listed),
  reject: () => review.reject(listed),
  settle: async () => review.settle((await review.conflicts({ fresh: true }).next()).value, "60"),
  counter: () => review.counter({ id: listed, version: base }, "60"),
  restoreEarlier: () => review.restore(base, first),
  revert: () => review.revert("ann", "2001-09-09T00:00:00Z"),
  sendTurn: () => negotiation.send({ as: "Us", against: "none" }),
  receiveReply: async () => negotiation.receive("root:turn", await openAsBlob(file)),
  comment: () => review.comment({ base, from: 0, to: 3, text: "Why?" }),
  amendComment: () => review.amend({ id: "root:1", revision: 0 }, { text: "How?" }),
  deleteComment: () => review.deleteComment("root:1"),
  resolve: () => review.resolve("root:1"),
  reopenComment: () => review.reopen("root:1"),
  setTitle: () => client.setTitle(doc, "Lease"),
  setSeen: () => client.markSeen(doc, base),
  setBudget: () => client.changeSetting(`${path}/budget`, { method: "PUT", body: { limit: 500 } }),
  placeLegalHold: () => client.changeSetting(`${path}/legal-hold`, { method: "PUT" }),
  liftLegalHold: () => client.changeSetting(`${path}/legal-hold`, { method: "DELETE" }),
  setLimit: () => client.changeSetting("/v1/pool/limit", { method: "PUT", body: { limit: 16_000_000 } }),
  setRetention: () => client.changeSetting("/v1/admin/retention", { method: "PUT", body: { seconds: 86_400_000 } }),
  setMatter: () => client.setMatter(doc, { title: "Lease" }),
  setCap: () => client.setCap(`matter:${doc}`, 500),
  setPrices: () => client.setPrices(doc, [{ from: "2027-01-01T00:00:00Z", input: 0, cache_read: 0, cache_write: 0, output: 15_000_000 }]),
  refile: () => client.refile(doc, doc),
  share: () => client.share(doc, { id: "s", name: "ann", role: "reader" }),
  unshare: () => client.unshare(doc, "s"),
  raiseWall: () => client.raiseWall({ id: doc, docs: [doc], names: ["ann"] }),
  liftWall: () => client.liftWall(doc),
  revoke: () => client.revoke({ name: doc }),

  read: () => client.read(doc),
  readOwn: async () => assert.equal((await client.read(doc)).text, withBothEdits),
  watchOwn: async () => assert.equal(await firstWatched(), withBothEdits),
  readSlice: () => client.slice(doc, { from: 0, to: 3 }),
  listTurns: () => negotiation.turns(),
  listSuggestions: () => review.suggestions().next(),
  listConflicts: () => review.conflicts().next(),
  listComments: () => review.comments().next(),
  listToCheck: () => review.toCheck().next(),
  listHistory: () => review.history().next(),
};

const named = process.argv.slice(2);
if (named.length === 0) console.log(...Object.keys(operations));
for (const name of named) await operations[name]();
