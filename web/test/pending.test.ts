import assert from "node:assert/strict";
import { test } from "node:test";
import type { Held, Session } from "../src/client";
import { pause } from "../src/client/client";
import type { Outgoing } from "../src/review/outbox";
import { PendingOperations } from "../src/structure/pending";
import { FlatText } from "../src/view/flat-text";

test("formatting whose answer is lost keeps its ID in the draft when more follows", async () => {
  const held = new Set<Held<Outgoing>>();
  const sent: string[] = [];
  let ids = 0;
  const session = {
    client: {
      nextID: () => `ann:${++ids}`,
      call: (_: string, { body }: { body: { id: string } }) => new Promise(() => sent.push(body.id)),
    },
    sync: { settled: true, toOffset: (position: number) => position },
    hold: (item: Held<Outgoing>) => held.add(item),
    release: (item: Held<Outgoing>) => held.delete(item),
  } as unknown as Session;
  const pending = new PendingOperations(session, new FlatText("One two three\n"), assert.fail);
  pending.add([{ op: "format", from: 0, to: 3, set: { bold: true } }]);
  await pause(0);
  pending.add([{ op: "format", from: 5, to: 8, set: { italic: true } }]);
  await pause(0);
  const bold = [...held].filter(({ changes }) => changes.some(({ from }) => from === 0));
  assert.deepEqual(
    bold.map(({ what }) => what.id),
    sent,
  );
});
