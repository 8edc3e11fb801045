// A service worker that lets a page load while its own node is down. Unsaved text is stored under this
// node's origin, so only a page from here can take it to another site.

declare const ASSETS: string[];

interface WorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const policy = "Content-Security-Policy";
const reachable = /(?<=connect-src )[^;]*/;

const worker = self as unknown as {
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
  skipWaiting(): Promise<void>;
};

worker.addEventListener("install", (event) => event.waitUntil(install()));

worker.addEventListener("fetch", (event) => {
  const { request } = event;
  const { pathname } = new URL(request.url);
  if (ASSETS.includes(pathname)) event.respondWith(caches.match(pathname, { ignoreVary: true }).then((kept) => kept ?? fetch(request)));
  else if (request.mode === "navigate" && /^\/($|cluster$|access$|matters$|spend$|d\/)/.test(pathname)) event.respondWith(page(request));
});

async function install(): Promise<void> {
  const cache = await caches.open("pages");
  await cache.addAll(["/", ...ASSETS]);
  for (const request of await cache.keys()) {
    if (!["/", ...ASSETS].includes(new URL(request.url).pathname)) await cache.delete(request);
  }
  await worker.skipWaiting();
}

/** Every page is the same file. The kept copy is renewed each time, because its policy lists the other nodes. */
async function page(request: Request): Promise<Response> {
  const cache = await caches.open("pages");
  const kept = await cache.match("/", { ignoreVary: true });
  const response = await fetch(request.url, { signal: AbortSignal.timeout(3000) }).catch(() => undefined);
  if (!response || response.status >= 500) return kept ?? Response.error();
  if (!response.ok) return response;
  const renewed = kept ? withNodesOf(kept, response) : response;
  await cache.put("/", renewed.clone());
  return renewed;
}

/** A node that has restarted lists only the nodes that it has met since, just when the page most needs the rest. */
function withNodesOf(kept: Response, response: Response): Response {
  const nodesOf = ({ headers }: Response) => reachable.exec(headers.get(policy) ?? "")?.[0].split(" ") ?? [];
  const [known, listed] = [nodesOf(kept), nodesOf(response)];
  if (listed.length >= known.length) return response;
  const headers = new Headers(response.headers);
  headers.set(policy, headers.get(policy)!.replace(reachable, [...new Set([...listed, ...known])].join(" ")));
  return new Response(response.body, { headers });
}

export {};
