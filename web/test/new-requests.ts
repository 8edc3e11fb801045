// Has one client make requests that release 0.3 would answer wrongly, for internal/check/clients. With none, it lists them.
import assert from "node:assert/strict";
import { Client } from "../src/client/client";

type Scene = Record<"credential" | "doc" | "base", string> & { urls: string[] };

const { urls, credential, doc, base }: Scene = JSON.parse(process.env.SCENE ?? '{"urls":[]}');
const client = new Client({ urls, credential, name: "root" });

const requests: Record<string, () => Promise<unknown>> = {
  matter: async () => {
    const names = [];
    for await (const { name } of client.documents(undefined, undefined, { matter: "acme" })) names.push(name);
    assert.deepEqual(names, ["acme.lease"]);
  },
  order: () => client.documents(undefined, undefined, { order: "changed" }).next(),
  needs: () => client.call("/v1/docs", { query: { needs: "me" } }),
  month: () => client.bill("2027-01", { by: "doc" }),
  mentions: () => client.review(doc).comment({ base, from: 0, to: 3, text: "Dropped?", mentions: ["ann"] }),
  replies: () => client.call(`/v1/docs/${doc}/comments/root:1/resolve`, { method: "POST", query: { replies: 0 } }),
};

const named = process.argv.slice(2);
if (named.length === 0) console.log(...Object.keys(requests));
for (const name of named) await requests[name]();
