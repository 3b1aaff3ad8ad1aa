import type { ResolvedStream } from "../common/api";
import { sleep, waitForEvent, withTimeout } from "../common/async";
import { Observable } from "../common/observable";

export const MAX_STORE_BYTES = 256 * 2 ** 20;
/** The segment number of a stream's initialisation segment, which has its signed records. */
export const INIT_SEGMENT = 0xffff_ffff;
/** IndexedDB can hang. Playback then goes on without it, and its backlog stays bounded. */
const INDEX_TIMEOUT_MS = 500;
const READ_TIMEOUT_MS = 3000;
const MAX_PENDING_CHANGE_COUNT = 32;

/** Describes one stored segment. */
export interface Copy {
  stream: ResolvedStream;
  segment: number;
  layerCount: number;
  byteCount: number;
  savedAt: number;
}

/** The stored copies, oldest first. It stays empty where the browser denies storage. */
export const copies = new Observable<Copy[]>([]);

function formatKey(stream: ResolvedStream, segment: number): string {
  return `${stream.id}/${segment}`;
}

async function getResult<Value>(request: IDBRequest<Value>): Promise<Value> {
  await waitForEvent(request, "success");
  return request.result;
}

async function openDatabase(): Promise<IDBDatabase> {
  const request = indexedDB.open("copies");
  request.onupgradeneeded = () => {
    for (const name of ["index", "bodies"]) request.result.createObjectStore(name);
  };
  return await getResult(request);
}

let database: Promise<IDBDatabase> | undefined;

/** Resolves to undefined if the transaction fails: playback goes on without the store. */
async function runTransaction<Value>(
  mode: IDBTransactionMode,
  run: (index: IDBObjectStore, bodies: IDBObjectStore) => IDBRequest<Value>,
): Promise<Value | undefined> {
  try {
    const transaction = (await (database ??= openDatabase())).transaction(
      ["index", "bodies"],
      mode,
    );
    const request = run(transaction.objectStore("index"), transaction.objectStore("bodies"));
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = reject;
    });
    return request.result;
  } catch {
    // Safari closes the connection of a page that has been in the background.
    database = undefined;
  }
}

async function loadIndex(): Promise<void> {
  const stored = await runTransaction<Copy[]>(
    "readonly",
    (index) => index.getAll() as IDBRequest<Copy[]>,
  );
  copies.value = stored?.sort((left, right) => left.savedAt - right.savedAt) ?? [];
}

/** Changes run one at a time, so that each sees the index that the previous one left. */
let changeQueue = loadIndex();
let pendingChangeCount = 0;
const indexLoaded = Promise.race([changeQueue, sleep(INDEX_TIMEOUT_MS)]);

function enqueueChange(change: () => Promise<void>): void {
  pendingChangeCount++;
  changeQueue = changeQueue.then(change).finally(() => pendingChangeCount--);
}

// Another tab may have changed the store.
addEventListener("visibilitychange", () => enqueueChange(loadIndex));

export function waitForIndex(): Promise<void> {
  return indexLoaded;
}

export function countBytes(selected: Copy[]): number {
  return selected.reduce((sum, copy) => sum + copy.byteCount, 0);
}

export function findCopy(stream: ResolvedStream, segment: number): Copy | undefined {
  return copies.value.find((copy) => copy.segment === segment && copy.stream.id === stream.id);
}

export function readBody({ stream, segment }: Copy): Promise<ArrayBuffer | undefined> {
  const body = runTransaction(
    "readonly",
    (_, bodies) => bodies.get(formatKey(stream, segment)) as IDBRequest<ArrayBuffer>,
  );
  return withTimeout(body, READ_TIMEOUT_MS).catch(() => undefined);
}

async function eraseCopies(isSelected: (copy: Copy) => boolean): Promise<void> {
  const erased = new Set(copies.value.filter(isSelected));
  if (erased.size === 0) return;
  copies.value = copies.value.filter((copy) => !erased.has(copy));
  await runTransaction("readwrite", (index, bodies) => {
    for (const { stream, segment } of erased) {
      for (const store of [index, bodies]) store.delete(formatKey(stream, segment));
    }
    return index.count();
  });
}

/** Erases the oldest segments. An initialisation segment goes with the last segment of its stream. */
async function evictCopies(maxByteCount: number, keptStreamId: string): Promise<void> {
  let excessBytes = countBytes(copies.value) - maxByteCount;
  if (excessBytes <= 0) return;
  await eraseCopies(({ segment, byteCount }) => {
    if (segment === INIT_SEGMENT || excessBytes <= 0) return false;
    excessBytes -= byteCount;
    return true;
  });
  const segments = copies.value.filter(({ segment }) => segment !== INIT_SEGMENT);
  const usedIds = new Set([keptStreamId, ...segments.map(({ stream }) => stream.id)]);
  await eraseCopies(({ stream }) => !usedIds.has(stream.id));
}

/** Replaces a stored copy only if it has fewer layers. */
export function saveCopy(
  stream: ResolvedStream,
  segment: number,
  layerCount: number,
  body: ArrayBuffer,
): void {
  const copy = { stream, segment, layerCount, byteCount: body.byteLength, savedAt: Date.now() };
  if (pendingChangeCount >= MAX_PENDING_CHANGE_COUNT) return;
  enqueueChange(async () => {
    const replaced = findCopy(stream, segment);
    if (replaced && replaced.layerCount >= layerCount) return;
    await evictCopies(MAX_STORE_BYTES - copy.byteCount, stream.id);
    const savedKey = await runTransaction("readwrite", (index, bodies) => {
      bodies.put(body, formatKey(stream, segment));
      return index.put(copy, formatKey(stream, segment));
    });
    if (savedKey) copies.value = [...copies.value.filter((other) => other !== replaced), copy];
    // The browser's quota is below MAX_STORE_BYTES.
    else await evictCopies(countBytes(copies.value) - 2 * copy.byteCount, stream.id);
  });
}

export function deleteCopies(isSelected: (copy: Copy) => boolean): void {
  enqueueChange(() => eraseCopies(isSelected));
}
