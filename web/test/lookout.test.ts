import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client } from "../src/client";

/** The milliseconds that a node takes to say that it is ready, to begin any other answer, and to end that. */
type Pace = { ready: number; work: number; isCutOff?: boolean; restAfter?: number };
const frozen: Pace = { ready: 1e9, work: 1e9 };

function inTwoParts(pauseMs: number) {
  return new ReadableStream({
    async start(stream) {
      stream.enqueue(new TextEncoder().encode("{"));
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
      stream.enqueue(new TextEncoder().encode("}"));
      stream.close();
    },
  });
}

/** Gives nodes of those paces on a virtual clock. A watch sends one status, and no more. */
function paced(t: TestContext, paces: Pace[]) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  const asked: number[] = [];
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (url: URL) => {
    const node = Number(url.host.slice(1));
    const isQuestion = url.pathname === "/readyz";
    if (!isQuestion) asked.push(node);
    await new Promise((resolve) => setTimeout(resolve, isQuestion ? paces[node].ready : paces[node].work));
    const status = new TextEncoder().encode('event: status\ndata: {"version":"v"}\n\n');
    if (url.pathname.endsWith("/watch")) return new Response(new ReadableStream({ start: (stream) => stream.enqueue(status) }));
    const { restAfter } = paces[node];
    if (!isQuestion && restAfter) return new Response(inTwoParts(restAfter));
    return new Response("{}", { status: isQuestion && paces[node].isCutOff ? 503 : 200 });
  });
  const timeOf = async (work: Promise<unknown>) => {
    let hasEnded = false;
    void work.then(() => (hasEnded = true));
    for (await setImmediate(); !hasEnded && now < 60_000; await setImmediate()) {
      now += 10;
      t.mock.timers.tick(10);
    }
    return now;
  };
  return { client: new Client({ urls: paces.map((_, i) => `http://n${i}`) }), asked, timeOf };
}

const edit = { base: "v", patches: [{ at: 0, insert: "x" }] };
const sound: Pace = { ready: 160, work: 240 };

for (const [name, paces] of Object.entries({
  "a frozen node": [frozen, sound],
  "a node that is cut off": [{ ready: 0, work: 3000, isCutOff: true }, sound],
  "a frozen site": [frozen, frozen, frozen, frozen, sound],
})) {
  test(`an edit leaves ${name} within a second`, async (t) => {
    const { client, asked, timeOf } = paced(t, paces);
    assert.ok((await timeOf(client.edit("d", edit))) <= 1000);
    assert.deepEqual(asked, [0, paces.length - 1]);
  });
}

test("a slow cluster gets no edit twice", async (t) => {
  const { client, asked, timeOf } = paced(
    t,
    [900, 800, 800].map((ready) => ({ ready, work: 4000 })),
  );
  await timeOf(client.edit("d", edit));
  assert.deepEqual(asked, [0]);
});

test("an answer that has begun is not given up for another node", async (t) => {
  const { client, asked, timeOf } = paced(t, [{ ready: 0, work: 0, isCutOff: true, restAfter: 2000 }, sound]);
  await timeOf(client.call("/v1/pool", {}));
  assert.deepEqual(asked, [0]);
});

test("a watch leaves a frozen node within a second", async (t) => {
  const { client, asked, timeOf } = paced(t, [
    { ...frozen, work: 0 },
    { ready: 0, work: 0 },
  ]);
  const stop = new AbortController();
  const watching = client.watch(
    "d",
    () => "v",
    () => asked.length === 2 && stop.abort(),
    stop.signal,
  );
  assert.ok((await timeOf(watching.catch(() => {}))) <= 800);
  assert.deepEqual(asked, [0, 1]);
});
