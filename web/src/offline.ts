// A service worker that lets a page load while its own node is down. Unsaved text is stored under this
// node's origin, so only a page from here can take it to another site.

declare const ASSETS: string[];

interface WorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const worker = self as unknown as {
  addEventListener(type: string, listener: (event: WorkerEvent) => void): void;
  skipWaiting(): Promise<void>;
};

worker.addEventListener("install", (event) => event.waitUntil(install()));

worker.addEventListener("fetch", (event) => {
  const { request } = event;
  const { pathname } = new URL(request.url);
  if (ASSETS.includes(pathname)) event.respondWith(caches.match(pathname, { ignoreVary: true }).then((kept) => kept ?? fetch(request)));
  else if (request.mode === "navigate" && /^\/($|cluster$|access$|d\/)/.test(pathname)) event.respondWith(page(request));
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
  const response = await fetch(request.url, { signal: AbortSignal.timeout(3000) }).catch(() => undefined);
  if (response?.ok) await cache.put("/", response.clone());
  if (response && response.status < 500) return response;
  return (await cache.match("/", { ignoreVary: true })) ?? Response.error();
}

export {};
