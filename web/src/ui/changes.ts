// The one way in which the page sends a change that is not typing. What it last says of a change is what the cluster ends with.
//
// A request that has left cannot be called back, and a browser cannot tell one that was lost from one whose answer was.
// So nothing leaves until a site has shown that it could save it. See journal/decisions/sending-changes.md.

import { type Client, isFinal, isRefusal } from "../client";
import { WaitingLine } from "./waiting";
import { sentence } from "./words";

/** After so long, the person may have turned to something else, and miss a refusal that is shown only where they asked. */
const attentionMs = 2000;

/** The person has stopped a request before anything was changed. */
export class Cancelled extends Error {
  constructor() {
    super("That was cancelled, and nothing was changed.");
  }
}

export interface Terms<T> {
  /** Closing it cancels the change. */
  dialog?: HTMLDialogElement;
  /** It shuts someone out, so it goes to any site that answers, even one that cannot be sure of the rest. */
  isUrgent?: boolean;
  /** The browser stores it, and the next page sends it if this one goes. */
  isKept?: boolean;
  /** What follows takes the focus. See `fetchFor`. */
  interrupts?: boolean;
  /** What came of it, if "It was done" might not be true. */
  describe?(result: T): string;
}

/** The changes that leaving the page would lose, or leave in doubt. */
const atRisk = new Set<WaitingLine>();
let keysTyped = 0;

export function guardChanges(): void {
  addEventListener("beforeunload", (event) => atRisk.size > 0 && event.preventDefault());
  const count = ({ key, repeat, ctrlKey, metaKey }: KeyboardEvent) => key.length === 1 && !repeat && !ctrlKey && !metaKey && keysTyped++;
  addEventListener("keydown", count, true);
}

/**
 * Makes a change, which is listed as `what` until it is answered. `work` must name the version that the person saw when they asked.
 * It throws `Cancelled` if that never began. Once begun it goes on to its answer, but should take no further step after `cancelled`.
 */
export async function change<T>(
  client: Client,
  what: string,
  work: (cancelled: AbortSignal) => Promise<T>,
  terms: Terms<T> = {},
): Promise<T> {
  const [line, stop, began, attended] = [new WaitingLine(what), new AbortController(), performance.now(), attention(what)];
  const cancel = () => stop.abort(new Cancelled());
  const doubt = () => line.say("doubt", "It had been sent already, so it may have happened. This page will say once a site answers.");
  terms.dialog?.addEventListener("close", cancel);
  if (!terms.isKept) atRisk.add(line);
  try {
    line.say("waiting", "Waiting for a site. It is not saved yet.", ["Cancel it", cancel]);
    await unlessCancelled(untilSiteCanSave(client, stop.signal, terms.isUrgent), stop.signal);
    if (terms.dialog?.open === false) throw new Cancelled(); // Its event comes a moment later.
    line.say("sent", "Waiting for the site's answer.", ["Cancel it", cancel]);
    stop.signal.addEventListener("abort", doubt);
    const result = await work(stop.signal);
    if (stop.signal.aborted) line.end("done", `It had been sent before you cancelled. ${terms.describe?.(result) ?? "It was done."}`);
    else line.remove();
    return result;
  } catch (error) {
    const why = sentence((error as Error).message);
    if (error instanceof Cancelled) line.end("cancelled", "Cancelled. Nothing was changed.");
    else if (!stop.signal.aborted && performance.now() - began < attentionMs) line.remove();
    else line.end("refused", isRefusal(error) ? `It was refused. ${why}` : why);
    throw error;
  } finally {
    atRisk.delete(line);
    terms.dialog?.removeEventListener("close", cancel);
    if (terms.interrupts && !stop.signal.aborted) await attended();
  }
}

/**
 * Reads what a dialog or a download needs, and lists that as `what` meanwhile. If the person has gone on typing, the answer
 * waits for them, since a dialog would swallow their next keys. It throws `Cancelled` if they give up.
 */
export async function fetchFor<T>(what: string, read: (cancelled: AbortSignal) => Promise<T>): Promise<T> {
  const [line, stop, attended] = [new WaitingLine(what), new AbortController(), attention(what)];
  line.say("waiting", "Waiting for a site.", ["Cancel it", () => stop.abort(new Cancelled())]);
  const answer = await unlessCancelled(read(stop.signal), stop.signal).finally(() => line.remove());
  await attended();
  return answer;
}

/** Gives what to wait for before an answer takes the focus. That is a press of Continue, if the person types between now and then. */
export function attention(what: string): () => Promise<void> {
  const keysBefore = keysTyped;
  return async () => {
    if (keysTyped === keysBefore) return;
    const line = new WaitingLine(what);
    await new Promise<void>((resolve) => line.say("ready", "A site has answered.", ["Continue", resolve]));
    line.remove();
  };
}

/** A fresh read takes two sites, as a change does. After a refusal, the change itself will be told what is wrong. */
async function untilSiteCanSave(client: Client, signal: AbortSignal, isUrgent = false): Promise<void> {
  const asking = isUrgent ? client.call("/v1/me", {}, signal) : client.call("/v1/matters", { query: { limit: 1, fresh: true } }, signal);
  await asking.catch((error: unknown) => isFinal(error) || Promise.reject(error));
}

/** The client looks at its signal only between attempts, and one into a silent network lasts for seconds. */
function unlessCancelled<T>(work: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    signal.addEventListener("abort", () => reject(signal.reason));
    work.then(resolve, reject);
  });
}
