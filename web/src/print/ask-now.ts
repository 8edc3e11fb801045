import type { Session } from "../client";
import type { Query } from "../client/link";
import { offlineMs } from "../editor/indicator";

/** Long enough to try every site. */
const patienceMs = 15_000;

/**
 * Asks about the document at the version that the view shows, and blocks until the answer comes. It gives nothing if there is none.
 * A browser prints as soon as it has told the page, so only this way can the paper be right.
 */
export type AskNow = <T>(route: string, query?: Query) => T | undefined;

export const seemsOnline = ({ silentMs }: Session) => silentMs <= offlineMs;

/** Moves the client to a node that answers, and reports whether there is one. */
export async function findAnsweringNode(session: Session): Promise<boolean> {
  if (!seemsOnline(session)) return false;
  const reading = session.client.read(session.doc, { to: 0, signal: AbortSignal.timeout(patienceMs) });
  return !!(await reading.catch(() => undefined));
}

/**
 * Such a request can have no time limit, so none is made unless the node is thought to answer.
 * That is judged beforehand, since a page that is blocked hears nothing, and soon seems offline.
 */
export function askingNow({ client, doc, sync }: Session, nodeAnswers: boolean): AskNow {
  return (route, query = {}) => {
    if (!nodeAnswers || sync.adrift) return undefined;
    const url = new URL(`/v1/docs/${doc}/${route}`, client.link.node.url);
    for (const [name, value] of Object.entries({ at: sync.version, ...query }))
      if (value !== undefined) url.searchParams.set(name, `${value}`);
    const request = new XMLHttpRequest();
    request.open("GET", url, false);
    if (client.credential) request.setRequestHeader("Authorization", `Bearer ${client.credential}`);
    try {
      request.send();
    } catch {
      return undefined;
    }
    return request.status === 200 ? JSON.parse(request.responseText) : undefined;
  };
}
