// Serves the attendee's page from a cache, so that it opens with no network. The WebAssembly
// decoders join the cache only once a browser has needed them. The build prepends CACHE_NAME, which
// changes with the page.
/* global CACHE_NAME */

const CACHE_TIMEOUT_MS = 1000;

async function cachePage() {
  await (await caches.open(CACHE_NAME)).add("/");
  await self.skipWaiting();
}

async function deleteOtherCaches() {
  for (const name of await caches.keys()) if (name !== CACHE_NAME) await caches.delete(name);
}

async function readCache(path) {
  return await (await caches.open(CACHE_NAME)).match(path, { ignoreVary: true });
}

async function writeCache(path, response) {
  await (await caches.open(CACHE_NAME)).put(path, response);
}

/** The cache is optional: its failure or delay must not fail the request. */
async function fetchThroughCache(request, path) {
  const pendingCached = readCache(path).catch(() => undefined);
  const timeout = new Promise((resolve) => setTimeout(resolve, CACHE_TIMEOUT_MS));
  const cached = await Promise.race([pendingCached, timeout]);
  if (cached) return cached;
  try {
    const response = await fetch(request);
    if (response.ok) writeCache(path, response.clone()).catch(console.warn);
    return response;
  } catch {
    return (await pendingCached) ?? Response.error();
  }
}

addEventListener("install", (event) => event.waitUntil(cachePage()));
addEventListener("activate", (event) => event.waitUntil(deleteOtherCaches()));
addEventListener("fetch", (event) => {
  const { pathname } = new URL(event.request.url);
  if (pathname === "/" || pathname.startsWith("/assets/"))
    event.respondWith(fetchThroughCache(event.request, pathname));
});
