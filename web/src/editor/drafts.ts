// Each tab stores its unsaved changes under its own key, and holds a lock on that key while it lives.
// Whoever gets the lock next finishes the draft, under the same edit IDs, so nothing is sent by two tabs or as two edits.

import type { Draft, Me } from "../client";

const owner = (me: Me) => `draft ${JSON.stringify(me.secure ? me.name : "")} `;
const prefix = (doc: string, me: Me) => `${owner(me)}${doc} `;
const keysFrom = (start: string) => Object.keys(localStorage).filter((key) => key.startsWith(start));

export const draftKey = (doc: string, me: Me, writer: string) => prefix(doc, me) + writer;

export const draftKeys = (doc: string, me: Me) => keysFrom(prefix(doc, me));

/** A tab's unsaved suggestions and comments are kept in the same way. */
export const outboxKey = (doc: string, me: Me, tab: string) => draftKey(`${doc}~outbox`, me, tab);

export const outboxKeys = (doc: string, me: Me) => draftKeys(`${doc}~outbox`, me);

/** The documents in which a person has unsaved changes on this computer. */
export const draftedDocuments = (me: Me) => [...new Set(keysFrom(owner(me)).map((key) => key.slice(owner(me).length).split(/[ ~]/)[0]))];

export function discardDrafts(me: Me): void {
  for (const key of keysFrom(owner(me))) localStorage.removeItem(key);
}

export function loadDraft<T = Draft>(key: string): T | undefined {
  return JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined;
}

/** Reports whether the browser had room. If not, no older draft is left to be mistaken for this one. */
export function storeDraft(key: string, draft: object | undefined): boolean {
  try {
    if (draft) localStorage.setItem(key, JSON.stringify(draft));
    else localStorage.removeItem(key);
    return true;
  } catch {
    localStorage.removeItem(key);
    return false;
  }
}

/** Takes a key for the life of this page. By default it waits for the tab that has it. */
export function claim(key: string, options: LockOptions = {}): Promise<boolean> {
  if (!navigator.locks) return Promise.resolve(claimWithoutLocks(key));
  return new Promise((resolve) => {
    navigator.locks.request(key, options, (lock) => (resolve(!!lock), lock && new Promise(() => {}))).catch(() => resolve(false));
  });
}

/** Plain HTTP beyond loopback has no locks. There a tab signs its key, and is given up for dead a day after its last sign of life. */
function claimWithoutLocks(key: string): boolean {
  const held = `held ${key}`;
  if (Date.now() - Number(localStorage.getItem(held)) < 86_400_000) return false;
  const sign = () => localStorage.setItem(held, String(Date.now()));
  sign();
  setInterval(sign, 60_000);
  addEventListener("pagehide", () => localStorage.removeItem(held));
  return true;
}
