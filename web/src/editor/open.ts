import { type Draft, isRefusal, newWriter, Session, type SetAside, Sync } from "../client";
import type { Visit } from "../pages/connect";
import type { Overlap } from "../sync/overlap";
import { claim, draftKey, draftKeys, loadDraft, storeDraft } from "./drafts";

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
    // The page before a reload may not have let go of its draft yet.
    const draft =
      (await claim(key, key === left?.key ? { signal: AbortSignal.timeout(patienceMs) } : { ifAvailable: true })) && loadDraft(key);
    if (draft) return { sync: await Session.resume(client, doc, draft), key, draft };
  }

  // A reload shows what this tab has saved, even at a site that is behind, unless no such site can be found.
  const caughtUp = left && (await client.read(doc, { after: [left.latest], signal: AbortSignal.timeout(patienceMs) }).catch(() => null));
  const writer = newWriter(me.secure ? me.name : "editor");
  const key = draftKey(doc, me, writer);
  const [snapshot] = await Promise.all([caughtUp ?? client.read(doc), claim(key)]);
  return { sync: new Sync(writer, snapshot), key };
}

/** Tells this tab's next page where this one left off. */
export function leave(doc: string, { key, sync }: Opened): void {
  sessionStorage.setItem(`left ${doc}`, JSON.stringify({ key, latest: sync.latest }));
}

/** What the open page is told of another tab's draft. */
export interface Finisher {
  overlaps(overlaps: Overlap[]): void;
  /** Takes over changes that only the person can place, and reports whether it could store them. */
  adopt(changes: readonly SetAside[]): boolean;
}

/** Finishes other tabs' drafts of the document as those tabs close. Their text arrives like anyone else's. */
export function finishDrafts({ client, me }: Visit, doc: string, own: string, author: string, page: Finisher): void {
  const seen = new Set([own]);
  async function finish(key: string): Promise<void> {
    const draft = (await claim(key)) && loadDraft(key);
    if (!draft) return;
    const host = {
      show: (_: unknown, overlaps: Overlap[]) => page.overlaps(overlaps),
      startOver: () => {},
      keep: (next?: Draft) => void storeDraft(key, next),
      schedule: (flush: () => void) => void setTimeout(flush),
    };
    const session = new Session(client, doc, await Session.resume(client, doc, draft), host, author);
    void session.run();
    await session.saved();
    session.close();
    const { setAside } = session.sync;
    if (setAside.length === 0 || page.adopt(setAside)) storeDraft(key, undefined);
  }
  function look(): void {
    for (const key of draftKeys(doc, me).filter((key) => !seen.has(key))) {
      seen.add(key);
      // A draft that the cluster refuses stays where it is, for a later visit.
      finish(key).catch((error) => isRefusal(error) || reportError(error));
    }
  }
  look();
  addEventListener("storage", look);
}
