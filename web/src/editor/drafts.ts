// Each tab stores its unsaved changes under its own key, and holds a lock on that key while it lives.
// Whoever gets the lock next finishes the draft, under the same edit IDs, so nothing is sent by two tabs or as two edits.

import type { Draft, Me } from "../client";

const askingChannel = "drafts";
const askEveryMs = 100;

type Release = () => void;

let signingOut: BroadcastChannel | undefined;
let isSignedOut = false;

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

/** The person's other tabs are told, since they would go on showing the text, and store their drafts again. */
export function discardDrafts(me: Me): void {
  signingOut?.postMessage(keysFrom(owner(me)).length > 0 ? owner(me) : { withoutDrafts: owner(me) });
  stopKeeping(me);
}

/** `discards` says whether the person has agreed to lose what is unsaved. */
export function onSigningOut(me: Me, listener: (discards: boolean) => void): void {
  signingOut = new BroadcastChannel("signing out");
  signingOut.onmessage = ({ data }) => {
    if (data === owner(me)) stopKeeping(me);
    if ((data.withoutDrafts ?? data) === owner(me)) listener(data === owner(me));
  };
}

function stopKeeping(me: Me): void {
  isSignedOut = true;
  for (const key of keysFrom(owner(me))) localStorage.removeItem(key);
}

export function loadDraft<T = Draft>(key: string): T | undefined {
  return JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined;
}

/** Reports whether the browser had room. If not, no older draft is left to be mistaken for this one. */
export function storeDraft(key: string, draft: object | undefined): boolean {
  try {
    if (draft && !isSignedOut) localStorage.setItem(key, JSON.stringify(draft));
    else localStorage.removeItem(key);
    return true;
  } catch {
    localStorage.removeItem(key);
    return false;
  }
}

/** Takes a key, and gives the way to let go of it. By default it waits for the tab that has it. */
export function claim(key: string, options: LockOptions = {}): Promise<Release | undefined> {
  if (!navigator.locks) return Promise.resolve(claimWithoutLocks(key));
  return new Promise((resolve) => {
    const hold = (lock: Lock | null) => (lock ? new Promise<void>((release) => resolve(release)) : resolve(undefined));
    navigator.locks.request(key, options, hold).catch(() => resolve(undefined));
  });
}

/** Takes the key that this tab had before a reload. Another tab that has begun to finish its draft gives it up. */
export async function claimBack(key: string, signal: AbortSignal): Promise<Release | undefined> {
  const channel = new BroadcastChannel(askingChannel);
  const asking = setInterval(() => channel.postMessage(key), askEveryMs);
  const release = await claim(key, { signal });
  clearInterval(asking);
  channel.close();
  return release;
}

export function onAskedBack(listener: (key: string) => void): void {
  new BroadcastChannel(askingChannel).onmessage = ({ data }) => listener(data);
}

/** Plain HTTP beyond loopback has no locks. There a tab signs its key, and is given up for dead a day after its last sign of life. */
function claimWithoutLocks(key: string): Release | undefined {
  const held = `held ${key}`;
  if (Date.now() - Number(localStorage.getItem(held)) < 86_400_000) return undefined;
  const sign = () => localStorage.setItem(held, String(Date.now()));
  sign();
  const signing = setInterval(sign, 60_000);
  const release = () => {
    clearInterval(signing);
    removeEventListener("pagehide", release);
    localStorage.removeItem(held);
  };
  addEventListener("pagehide", release);
  return release;
}

/** A tab that has unsaved work only in its memory says so with a lock, which ends with the tab as the work does. */
export class Unstored {
  /** Whether another tab had any, when last asked. */
  elsewhere = false;

  private anyTab: string;
  private thisTab: string;
  private lock?: Promise<Release | undefined>;

  constructor(doc: string, me: Me, ownKey: string) {
    this.anyTab = `unstored ${prefix(doc, me)}`;
    this.thisTab = `unstored ${ownKey}`;
  }

  async exchange(here: boolean): Promise<void> {
    if (!navigator.locks) return;
    if (!here) void this.lock?.then((release) => release?.());
    this.lock = here ? (this.lock ?? claim(this.thisTab)) : undefined;
    const { held = [] } = await navigator.locks.query();
    this.elsewhere = held.some(({ name }) => name !== this.thisTab && name?.startsWith(this.anyTab));
  }
}
