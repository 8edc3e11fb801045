// A real node as the venue of a race on a virtual clock. It gets each edit at once, and the race says when each page hears of it.

import { type ChangeEvent, routeOf } from "../src/api/protocol";
import type { Client, Conflict } from "../src/client";
import type { Venue } from "../test/retyping/race";

export async function atNode(client: Client, doc: string, text: string): Promise<Venue & { close(): void }> {
  const { version: base } = await client.create(doc);
  const { version } = await client.edit(doc, { base, patches: [{ at: 0, insert: text }] });
  const [events, closed] = [new Map<string | undefined, ChangeEvent>(), new AbortController()];
  let heard = () => {};
  const hearing = async (isEnough: () => boolean) => {
    while (!isEnough()) {
      if (events.has(undefined)) throw new Error("the watch broke and was sent a catch-up, which names no edit");
      await new Promise<void>((resolve) => (heard = resolve));
    }
  };
  let isLive = false;
  const stream = client.watch(
    doc,
    () => version,
    (all) => {
      for (const { type, data } of all) if (type === "change") events.set(data.edits[0]?.id, data);
      isLive ||= all.length > 0;
      heard();
    },
    closed.signal,
  );
  stream.catch((error) => closed.signal.aborted || Promise.reject(error));
  await hearing(() => isLive);
  return {
    echoMs: (linkMs) => linkMs,
    read: () => client.read(doc),
    async post(edit) {
      await client.call(`/v1/docs/${doc}/${routeOf(edit)}`, { body: edit });
      await hearing(() => events.has(edit.id));
    },
    event: (_, { id }) => events.get(id)!,
    conflicts: () => client.listAll<Conflict>(`/v1/docs/${doc}/conflicts`, "conflicts"),
    close: () => closed.abort(),
  };
}
