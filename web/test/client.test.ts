import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client, GivenUp, isRefusal, Uncertain } from "../src/client";
import { Link } from "../src/client/link";

type Reply = [status: number, body: object | string, headers?: Record<string, string>] | "hang up";

/** A node that gives these replies in turn, and records what it was asked. */
async function node(t: TestContext, ...replies: Reply[]) {
  const asked: string[] = [];
  const server = createServer(async (request, response) => {
    if (request.url!.startsWith("/readyz")) return void response.end();
    asked.push(`${request.url} ${await text(request)}`.trim());
    const reply = replies.shift()!;
    if (reply === "hang up") response.destroy();
    else {
      const [status, body, headers] = reply;
      response.writeHead(status, { Connection: "close", ...headers }).end(typeof body === "string" ? body : JSON.stringify(body));
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return { asked, url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
}

const edit = { base: "v0", patches: [{ at: 0, insert: "x" }], tokens: 5 };

test("an edit with no definite answer goes unchanged to the next site", async (t) => {
  const nodes = [await node(t, "hang up"), await node(t, [503, { code: "cut_off" }]), await node(t, [200, { version: "v1" }], [200, {}])];
  const client = new Client({ urls: nodes.map((n) => n.url), name: "ada" });
  assert.equal((await client.edit("d", edit)).version, "v1");
  await client.edit("d", edit);
  assert.match(nodes[0].asked[0], /"id":"ada\/\w{12}:1"/);
  for (const { asked } of nodes) assert.equal(asked[0], nodes[0].asked[0]);
  assert.match(nodes[2].asked[1], /:2"/);
});

test("edits go to an owner that was given, while it works", async (t) => {
  const [stranger, far, owner] = [await node(t), await node(t, [200, {}], [200, {}]), await node(t, [200, {}], "hang up")];
  const near = await node(t, [200, { owner: stranger.url }], [200, { owner: owner.url }], [200, {}]);
  const client = new Client({ urls: [near.url, far.url, owner.url] });
  for (const doc of ["d", "d", "d", "other", "d", "d"]) await client.edit(doc, edit);
  const numbers = [stranger, near, owner, far].map(({ asked }) => asked.map((request) => /:(\d)"/.exec(request)![1]).join(""));
  assert.deepEqual(numbers, ["", "124", "35", "56"]);
});

test("a write that is given up has its ID, and can be sent again as it was", async (t) => {
  const { url, asked } = await node(t, "hang up", [200, { version: "v1" }]);
  const stop = new AbortController();
  const sending = new Client({ urls: [url] }).negotiation("d").send({ as: "Us" }, stop.signal);
  stop.abort(new DOMException("Too slow", "TimeoutError"));
  const error: unknown = await sending.catch((error: unknown) => error);
  assert.ok(error instanceof GivenUp && error.name === "TimeoutError" && asked[0].includes(error.id!));
  assert.deepEqual([await error.retry(), asked[1]], [{ version: "v1" }, asked[0]]);
});

test("a reply that was received is in the next list", async (t) => {
  const { url, asked } = await node(t, [201, { suggestions: 1 }], [200, {}]);
  const client = new Client({ urls: [url] });
  await client.negotiation("d").receive("t", new Blob(["file"]));
  await client.review("d").suggestions().next();
  assert.match(asked[1], /fresh=true/);
});

test("a mistake in the program's own code ends its call, and moves to no other site", async (t) => {
  const status: Reply = [200, 'event: status\ndata: {"version":"v0","from":0}\n\n'];
  const [near, far] = [await node(t, status, status), await node(t, [404, {}])];
  const [client, mistake] = [new Client({ urls: [near.url, far.url] }), new TypeError("a mistake")];
  const fail = () => {
    throw mistake;
  };
  await assert.rejects(
    client.watch("d", () => "v0", fail),
    mistake,
  );
  await assert.rejects(client.watchRange("d", { from: 0, to: 1 }, fail), mistake);
  await assert.rejects(client.watch("d", fail, fail), mistake);
  await assert.rejects(client.edit("d", Object.assign({ toJSON: fail }, edit)), mistake);
  assert.deepEqual(far.asked, []);
});

test("a client reads on after its own version was given up", async (t) => {
  const gone: Reply = [410, { code: "version_too_old" }];
  const { url, asked } = await node(t, [200, { version: "v9" }], gone, [200, { version: "v1" }], gone);
  const client = new Client({ urls: [url] });
  await client.edit("d", edit);
  assert.equal((await client.read("d")).version, "v1");
  await assert.rejects(client.read("d", { after: ["v9"] }), { code: "version_too_old" });
  assert.deepEqual(asked.slice(1), ["/v1/docs/d?after=v9", "/v1/docs/d?fresh=true", "/v1/docs/d?after=v9"]);
});

test("a node is left only once it has shed a request twice", async (t) => {
  const shed: Reply = [503, { code: "overloaded" }];
  const [near, far] = [await node(t, shed, [200, {}], [200, {}], shed, shed), await node(t, [200, {}], [200, {}])];
  const client = new Client({ urls: [near.url, far.url] });
  await Promise.all([client.call("/a"), client.call("/b")]);
  await client.call("/c");
  assert.deepEqual(far.asked, ["/c"]);
});

test("a refusal is final", async (t) => {
  const nodes = [await node(t, [429, { code: "no_headroom", detail: "wait" }]), await node(t)];
  await assert.rejects(new Client({ urls: nodes.map((n) => n.url) }).edit("d", edit), {
    status: 429,
    code: "no_headroom",
    message: "wait",
  });
  assert.deepEqual(nodes[1].asked, []);
});

test("a read at another site includes every edit of the client's, and the next read includes that one", async (t) => {
  const first = await node(t, [200, { version: "v1" }], [200, { version: "v2" }], "hang up");
  const second = await node(t, [200, { version: "v3" }], [200, {}]);
  const client = new Client({ urls: [first.url, second.url] });
  await client.edit("d", edit);
  await client.edit("d", edit);
  await client.read("d");
  await client.read("d");
  assert.deepEqual(second.asked, ["/v1/docs/d?fresh=true", "/v1/docs/d?after=v3"]);
});

test("after many unrelated edits one fresh read stands for them all", async (t) => {
  const only = await node(t, ...Array.from({ length: 8 }, (_, i): Reply => [200, { version: `v${i + 1}` }]));
  const client = new Client({ urls: [only.url] });
  for (let i = 0; i < 7; i++) await client.edit("d", edit);
  await client.read("d");
  assert.equal(only.asked[7], "/v1/docs/d?fresh=true");
});

test("edits that are made together share a request, and each keeps its own outcome", async (t) => {
  const results = [
    { status: 200, version: "v1" },
    { status: 429, code: "no_headroom" },
    { status: 503, code: "behind" },
  ];
  const [first, second] = [await node(t, [200, { results }]), await node(t, [200, { version: "v2" }])];
  const client = new Client({ urls: [first.url, second.url] });
  const outcomes = ["a", "b", "c"].map((doc) =>
    client.edit(doc, edit).then(
      (ack) => ack.version,
      (error) => error.code,
    ),
  );
  assert.deepEqual(await Promise.all(outcomes), ["v1", "no_headroom", "v2"]);
  assert.match(first.asked[0], /^\/v1\/edits .*"doc":"a".*"doc":"b".*:3","doc":"c"/);
  assert.match(second.asked[0], /^\/v1\/docs\/c\/edits .*:3"/);
});

test("a node without batches gets the edits singly", async (t) => {
  const only = await node(t, [404, { code: "not_found" }], [200, { version: "v1" }], [200, { version: "v1" }]);
  const client = new Client({ urls: [only.url] });
  await Promise.all([client.edit("d", edit), client.edit("d", edit)]);
  assert.equal(only.asked.length, 3);
});

test("a watch of a range goes on at another site from where the range has moved to", async (t) => {
  const event = (type: string, data: object) => `event: ${type}\ndata: ${JSON.stringify(data)}\n\n`;
  const stream = [
    event("reset", { version: "v1", from: 10, text: "a😀c" }),
    event("change", { version: "v2", from: 8, edits: [{ patches: [{ at: 0, delete: 1, insert: "😀😀😀" }] }] }),
    event("status", { version: "v3", from: 20 }),
  ];
  const [first, second] = [await node(t, [200, stream.join("")]), await node(t, [410, { code: "version_too_old" }])];
  const seen: string[] = [];
  const client = new Client({ urls: [first.url, second.url] });
  const watching = client.watchRange("d", { from: 10, to: 99, every: 50 }, (events) => seen.push(...events.map((e) => e.type)));
  await assert.rejects(watching, { status: 410 });
  assert.deepEqual(seen, ["reset", "change", "status"]);
  assert.deepEqual(second.asked, ["/v1/docs/d/watch?from=20&to=25&every=50&at=v3"]);
});

test("a refusal of a credential that has since been replaced is not passed on", async (t) => {
  const { url } = await node(t, [401, { code: "unauthorized" }], [200, { version: "v1" }], [401, { code: "unauthorized" }]);
  const client = new Client({ urls: [url], credential: "old" });
  const creating = client.create("d");
  client.credential = "new";
  assert.equal((await creating).version, "v1");
  await assert.rejects(client.create("d"), { status: 401 });
});

test("only a refusal that follows an unanswered attempt is uncertain", async (t) => {
  const refusal: Reply = [429, { code: "no_headroom" }];
  const [first, second] = [await node(t, "hang up"), await node(t, refusal, refusal)];
  const client = new Client({ urls: [first.url, second.url] });
  await assert.rejects(client.edit("d", { ...edit, id: "ada:7" }), { status: 429, uncertain: true, id: "ada:7" });
  await assert.rejects(client.edit("d", edit), (error) => !(error instanceof Uncertain));
});

test("an uncertain write does not pass for one that was refused", async (t) => {
  const refusal: Reply = [429, { code: "no_headroom" }];
  const [first, second] = [await node(t, "hang up"), await node(t, refusal, refusal)];
  const client = new Client({ urls: [first.url, second.url] });
  await assert.rejects(client.edit("d", edit), (error) => error instanceof Uncertain && !isRefusal(error));
  await assert.rejects(client.edit("d", edit), isRefusal);
});

test("a write whose ID is in use does not pass for one that was refused", async (t) => {
  const { url } = await node(t, [409, { code: "id_reused" }]);
  await assert.rejects(new Client({ urls: [url] }).edit("d", edit), (error) => !isRefusal(error));
});

test("a watch does not start at a site that lacks the client's edit", async (t) => {
  const behind = await node(t, [200, { version: "v1" }], [503, { code: "behind" }]);
  const current = await node(t, [200, {}], [404, {}], [200, {}], [404, {}]);
  const client = new Client({ urls: [behind.url, current.url] });
  const ignore = () => undefined;
  await client.edit("d", edit);
  await assert.rejects(client.watch("d", ignore, ignore));
  await assert.rejects(client.watchRange("d", { from: 0, to: 1 }, ignore));
  const check = "/v1/docs/d?after=v1&to=0";
  assert.deepEqual(current.asked, [check, "/v1/docs/d/watch?cursors=true", check, "/v1/docs/d/watch?from=0&to=1"]);
});

test("no name takes a request to another path", async (t) => {
  const only = await node(t, ...Array.from({ length: 10 }, (): Reply => [200, {}]));
  const client = new Client({ urls: [only.url] });
  await client.unshare("lease", "../../lease");
  await client.unshare("lease", "..");
  await client.unshare("lease#2", "s");
  await client.erase("lease?old");
  await client.erase("old/../lease");
  assert.deepEqual(only.asked, [
    "/v1/docs/lease/shares?id=..%2F..%2Flease&fresh=true",
    "/v1/docs/lease/shares/%7F..%2F%7F..%2Flease",
    "/v1/docs/lease/shares?id=..&fresh=true",
    "/v1/docs/lease/shares/%00..",
    "/v1/docs/lease%232/shares?id=s&fresh=true",
    "/v1/docs/lease%232/shares/s",
    "/v1/docs/lease%3Fold/legal-hold?fresh=true",
    "/v1/docs/lease%3Fold",
    "/v1/docs/old%2F%7F..%2Flease/legal-hold?fresh=true",
    "/v1/docs/old%2F%7F..%2Flease",
  ]);
});

test("a list from a stale site says so", async (t) => {
  let stale = false;
  const server = createServer((_, response) => response.writeHead(200, { Connection: "close", "Quillmesh-Stale": `${stale}` }).end("{}"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const client = new Client({ urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] });
  for (stale of [false, true]) {
    let told = 0;
    await client.shares("lease", () => told++);
    await client.listAll("/v1/admin/walls", "walls", () => told++);
    await client.documents(undefined, () => told++).next();
    const review = client.review("lease");
    await review.comments({ onStale: () => told++ }).next();
    await review.history({ onStale: () => told++ }).next();
    assert.equal(told, stale ? 5 : 0);
  }
});

for (const [what, status, ask] of [
  ["a watch", 200, (link: Link) => link.stream("/watch").next()],
  ["a file", 200, (link: Link) => link.file("/docx")],
  ["a refusal", 409, (link: Link) => link.json("/edits")],
] as const) {
  test(`${what} ends when its node is left, though fetch never settles the read`, async (t) => {
    t.mock.method(globalThis, "fetch", async () => new Response(new ReadableStream(), { status }));
    const leave = new AbortController();
    const outcome = ask(new Link({ url: "http://127.0.0.1:1", site: "" }, undefined, leave.signal)).catch((error) => error);
    await setImmediate();
    leave.abort("left");
    assert.equal(await Promise.race([outcome, setImmediate("still waiting")]), "left");
  });
}

test("a change of a setting keeps its version and its key at the next site, and is not made again if that has changed", async (t) => {
  const sent: string[] = [];
  const siteThatAnswers = async (status: number, code: string) => {
    const server = createServer(({ method, headers }, response) => {
      if (method === "GET") return void response.writeHead(200, { Connection: "close", ETag: '"read"' }).end("{}");
      sent.push(`${headers["if-match"]} ${headers["idempotency-key"]}`);
      response.writeHead(status, { Connection: "close" }).end(JSON.stringify({ code }));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close());
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  };
  const urls = [await siteThatAnswers(503, "cut_off"), await siteThatAnswers(412, "changed")];
  const changes: ((client: Client) => Promise<unknown>)[] = [
    (client) => client.setTitle("lease", "Final"),
    (client) => client.erase("lease"),
    (client) => client.unshare("lease", "s"),
    (client) => client.liftWall("w"),
    (client) => client.revoke({ name: "ann" }),
  ];
  for (const change of changes) {
    sent.length = 0;
    await assert.rejects(change(new Client({ urls })), { code: "changed" });
    assert.match(sent[0], /^"read" \w{24}$/);
    assert.deepEqual(sent, [sent[0], sent[0]]);
  }
});

test("a file is fetched elsewhere if its node has frozen, and its signal ends the wait at once", async (t) => {
  const frozen = createServer(() => {});
  await once(frozen.listen(0, "127.0.0.1"), "listening");
  t.after(() => (frozen.closeAllConnections(), frozen.close()));
  const urls = [`http://127.0.0.1:${(frozen.address() as AddressInfo).port}`, (await node(t, [200, "the file"])).url];
  const began = Date.now();
  await assert.rejects(new Client({ urls }).exportWord("d", {}, AbortSignal.timeout(50)), { name: "TimeoutError" });
  assert.ok(Date.now() - began < 5000);
  assert.equal(await (await new Client({ urls }).exportWord("d", {}, AbortSignal.timeout(30_000))).text(), "the file");
});

test("lines that lack the end mark which their node announced are an error", async (t) => {
  const marked = { "Quillmesh-End-Mark": "END" };
  const { url, asked } = await node(t, [200, "a\nb\nEND\n", marked], [200, "a\n", marked], [200, "", marked], [200, "a\nb\n"]);
  const { link } = new Client({ urls: [url] });
  assert.equal(await link.lines("/v1/pool/charges"), "a\nb\n");
  await assert.rejects(link.lines("/v1/pool/charges"), /broke off/);
  await assert.rejects(link.lines("/v1/pool/charges"), /broke off/);
  assert.equal(await link.lines("/v1/pool/charges"), "a\nb\n", "a node of release 0.3 announces none");
  assert.equal(asked[0], "/v1/pool/charges?end_mark=true");
});

test("an ETag that a proxy has marked as weak is kept without that mark", async (t) => {
  const { url } = await node(t, [200, { title: "Lease" }, { ETag: 'W/"x1"' }]);
  assert.equal((await new Client({ urls: [url] }).describe("d")).etag, '"x1"');
});

test("a follower goes on at another node from the last cursor of a whole event", async (t) => {
  const sent = (doc: string, rest: string) => `event: changed\ndata: {"kind":"changed","doc":"${doc}"}\n${rest}`;
  const near = await node(t, [200, { events: [], next: "c0" }], [200, sent("a", "id: c1\n\n") + sent("b", "\n") + sent("c", "id: c2\n")]);
  const far = await node(t, [200, sent("b", "\n") + sent("c", "id: c2\n\n")], [401, { code: "unauthenticated" }]);
  const told: string[] = [];
  const client = new Client({ urls: [near.url, far.url] });
  const stop = new AbortController();
  const following = client.follow(
    { toMe: true, kinds: ["changed", "comment"] },
    ({ events, cursor }) => {
      told.push(...events.map(({ doc }) => doc!));
      if (cursor === "c2") stop.abort();
    },
    stop.signal,
  );
  await assert.rejects(following);
  assert.deepEqual(told, ["a", "b", "b", "c"]);
  assert.match(near.asked[1], /after=c0/);
  assert.match(far.asked[0], /after=c1.*kinds=changed%2Ccomment&to=me/);
});
