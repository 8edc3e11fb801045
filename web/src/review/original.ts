// A conflict lists only words, and a settlement takes only words. The formatting, notes and links of the original
// are in the version before its first rival, from which they are put back once it is settled with those words.

import type { CatchUp, Patch, Session, Slice } from "../client";
import { countPoints } from "../sync/change";
import type { ConflictMark } from "./marks";

type Listed = ConflictMark["item"];

const growthOf = ({ insert = "", delete: count = 0 }: Patch) => countPoints(insert) - count;

async function patchesBetween({ client, doc }: Session, since: string, at: string): Promise<Patch[]> {
  return (await client.call<CatchUp>(`/v1/docs/${doc}/catch-up`, { body: { since, at } })).others;
}

/** The slice at an offset of a version, if it has just these words. */
async function sliceWith({ client, doc }: Session, words: string, at: string, from: number): Promise<Slice | undefined> {
  const slice = await client.slice(doc, { at, from, to: from + countPoints(words) });
  return slice.text === words ? slice : undefined;
}

/** It throws if that version has been forgotten. */
export async function findOriginal(session: Session, { version, from, to, rivals, before = "" }: Listed): Promise<Slice | undefined> {
  const review = session.client.review(session.doc);
  const unseen = new Set(rivals.map(({ id }) => id));
  let first: { id: string; version: string } | undefined;
  for await (const entry of review.history({ at: version, from, to })) {
    if (unseen.delete(entry.id)) first = entry;
    if (unseen.size === 0) break;
  }
  if (!first) return undefined;
  for await (const { id, version: earlier } of review.history({ at: first.version })) {
    if (id === first.id) continue;
    let start = from;
    for (const patch of await patchesBetween(session, earlier, version)) if (patch.at + from - start < from) start -= growthOf(patch);
    return sliceWith(session, before, earlier, start);
  }
  return undefined;
}

/** The request that gives the words of a settlement, which `settled` has, the structure of the original. */
export async function puttingBack(session: Session, { version, from }: Listed, slice: Slice, settled: string): Promise<object | undefined> {
  const at = (await patchesBetween(session, version, settled)).reduce((sum, patch) => sum + (patch.at < from ? growthOf(patch) : 0), from);
  const patches = [{ at, delete: countPoints(slice.text), slice }];
  return (await sliceWith(session, slice.text, settled, at)) && { base: settled, author: session.author, patches, undo: true };
}
