// Serves the attendee's page from a cache, so that it opens with no network. The build prepends
// CACHE_NAME, which changes with any file's content, and CACHED_PATHS.
/* global CACHE_NAME, CACHED_PATHS */

async function fillCache() {
  await (await caches.open(CACHE_NAME)).addAll(CACHED_PATHS);
  await self.skipWaiting();
}

async function deleteOtherCaches() {
  for (const name of await caches.keys()) if (name !== CACHE_NAME) await caches.delete(name);
}

addEventListener("install", (event) => event.waitUntil(fillCache()));
addEventListener("activate", (event) => event.waitUntil(deleteOtherCaches()));
addEventListener("fetch", (event) => {
  const { pathname } = new URL(event.request.url);
  if (!CACHED_PATHS.includes(pathname)) return;
  const cached = caches.match(pathname, { cacheName: CACHE_NAME, ignoreVary: true });
  event.respondWith(cached.then((response) => response ?? fetch(event.request)));
});
