import { type Draft, newTypist, Session, Sync } from "../client";
import { mayChangeText, type Visit } from "../ui/visit";
import { claim, claimBack, draftKey, draftKeys, loadDraft } from "./drafts";

const patienceMs = 10_000;

export interface Opened {
  sync: Sync;
  /** Where its draft is stored. */
  key: string;
  /** The draft that it carries on from. */
  draft?: Draft;
}

/** Opens a document: where an earlier page left off, if it left something unsaved. */
export async function open({ client, me }: Visit, doc: string): Promise<Opened> {
  const left: { key: string; latest: string } | null = JSON.parse(sessionStorage.getItem(`left ${doc}`) ?? "null");
  sessionStorage.removeItem(`left ${doc}`); // A duplicate of this tab would inherit it.
  for (const key of draftKeys(doc, me).sort((a, b) => Number(b === left?.key) - Number(a === left?.key))) {
    const release = await (key === left?.key ? claimBack(key, AbortSignal.timeout(patienceMs)) : claim(key, { ifAvailable: true }));
    const draft = release && loadDraft(key);
    if (draft) return { sync: await resume({ client, me }, doc, draft), key, draft };
    release?.();
  }

  // A reload shows what this tab has saved, even at a site that is behind, unless no such site can be found.
  const caughtUp = left && (await client.read(doc, { after: [left.latest], signal: AbortSignal.timeout(patienceMs) }).catch(() => null));
  const writer = newTypist(me.secure ? me.name : "editor");
  const key = draftKey(doc, me, writer);
  const [snapshot] = await Promise.all([caughtUp ?? client.read(doc), claim(key)]);
  return { sync: new Sync(writer, snapshot), key };
}

/** What the person may no longer save is set aside. It must not pass for the contract, or enter it unasked once they may edit again. */
export function resume({ client, me }: Visit, doc: string, draft: Draft, signal?: AbortSignal): Promise<Sync> {
  return Session.resume(client, doc, mayChangeText(me) ? draft : { ...draft, exactlyAt: undefined }, signal);
}

/** Tells this tab's next page where this one left off. */
export function leave(doc: string, { key, sync }: Opened): void {
  sessionStorage.setItem(`left ${doc}`, JSON.stringify({ key, latest: sync.latest }));
}
