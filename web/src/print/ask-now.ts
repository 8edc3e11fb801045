import type { Session } from "../client";
import type { Query } from "../client/link";
import { offlineMs } from "../editor/indicator";

/**
 * Asks about the document at the version that the view shows, and blocks until the answer comes. It gives nothing if there is none.
 * A browser prints as soon as it has told the page, so only this way can the paper be right.
 */
export function askNow<T>({ client, doc, sync, silentMs }: Session, route: string, query: Query = {}): T | undefined {
  if (silentMs > offlineMs || sync.adrift) return undefined; // Such a request can have no time limit.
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
}
