// An agent on the npm MCP client. It rewrites one clause, repeats that call at a second
// site as if the answer had been lost, and prints how many bytes of answers it read.
//
//   node agent.mjs stdio|http QUILLMESH URL OTHER_URL HEADING
import assert from "node:assert/strict";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import { StreamableHTTPClientTransport } from "@modelcontextprotocol/sdk/client/streamableHttp.js";

const [kind, quillmesh, url, otherURL, heading] = process.argv.slice(2);
const doc = "contract";
let bytesRead = 0;

async function connect(url) {
  const client = new Client({ name: "test", version: "1" });
  await client.connect(
    kind === "stdio"
      ? new StdioClientTransport({ command: quillmesh, args: ["mcp", "--url", url] })
      : new StreamableHTTPClientTransport(new URL("/mcp", url)),
  );
  await client.listTools(); // from now on the client checks each answer against its schema
  return client;
}

async function call(client, name, args) {
  const result = await client.callTool({ name, arguments: args });
  const text = result.content.map((part) => part.text).join("");
  bytesRead += Buffer.byteLength(text);
  return result.isError ? { refused: text } : result.structuredContent;
}

const here = await connect(url);
const there = await connect(otherURL);

const found = await call(here, "search", { doc, q: heading });
assert.equal(found.total, 1, JSON.stringify(found));
const { version, headings } = await call(here, "outline", { doc, from: found.matches[0].from - 10, limit: 1 });
const { from, to } = headings[0];
const clause = await call(here, "read", { doc, from, to, at: version });
assert.match(clause.text, /may terminate/);

const hold = await call(here, "reserve", { doc, tokens: 2000 });
assert.equal((await call(here, "pool", {})).held, 2000);

const edit = { doc, base: version, from, to, new: "shall not terminate", tokens: 180, reservation: hold.reservation };
assert.match((await call(here, "replace", { ...edit, old: "might terminate" })).refused, /^no_match: /);
assert.match((await call(here, "replace", { ...edit, old: "Buyer" })).refused, /^ambiguous: .*\nfrom \d+ to \d+/);

const first = await call(here, "replace", { ...edit, old: "may terminate" });
assert.deepEqual([first.tokens, first.duplicate], [180, false], JSON.stringify(first));
const again = await call(there, "replace", { ...edit, old: "may terminate" });
assert.equal(again.id, first.id, JSON.stringify(again));

const bytesForOneEdit = bytesRead;

const rival = await call(here, "rewrite", { doc, base: version, from, to, old: "may terminate", new: "must terminate", tokens: 90, reason: "Firmer." });
assert.deepEqual([rival.state, rival.current?.text], ["outdated", "shall not terminate"], JSON.stringify(rival));
await call(here, "comment", { doc, base: version, from, to, text: "Who may terminate?" });
const { suggestions, comments } = await call(here, "review", { doc, from, to: to + 20 });
assert.deepEqual([suggestions[0].reason, comments[0].text], ["Firmer.", "Who may terminate?"]);
const { entries } = await call(here, "history", { doc, from, to });
assert.deepEqual([entries[0].id, entries[0].tokens], [first.id, 180], JSON.stringify(entries));

await Promise.all([here.close(), there.close()]);
console.log(bytesForOneEdit);
