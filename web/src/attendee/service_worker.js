// Serves the attendee's page from a cache, so that it opens with no network. The WebAssembly
// decoders join the cache only once a browser has needed them. The build prepends CACHE_NAME, which
// changes with the page.
/* global CACHE_NAME */

async function cachePage() {
  await (await caches.open(CACHE_NAME)).add("/");
  await self.skipWaiting();
}

async function deleteOtherCaches() {
  for (const name of await caches.keys()) if (name !== CACHE_NAME) await caches.delete(name);
}

/** The cache is optional: its failure must not fail the request. */
async function fetchThroughCache(request, path) {
  const cache = await caches.open(CACHE_NAME).catch(() => undefined);
  const cached = await cache?.match(path, { ignoreVary: true }).catch(() => undefined);
  if (cached) return cached;
  const response = await fetch(request);
  if (response.ok) cache?.put(path, response.clone()).catch(console.warn);
  return response;
}

addEventListener("install", (event) => event.waitUntil(cachePage()));
addEventListener("activate", (event) => event.waitUntil(deleteOtherCaches()));
addEventListener("fetch", (event) => {
  const { pathname } = new URL(event.request.url);
  if (pathname === "/" || pathname.startsWith("/assets/"))
    event.respondWith(fetchThroughCache(event.request, pathname));
});
