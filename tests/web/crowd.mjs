// Runs many viewers in one process, each from its own address. A "page" client downloads the page,
// and then runs the page's own Channel, Session and PlayerPolicy; only its decoder is a model. An
// "hls" client follows the live playlist, as a stock player does.
// Usage: node crowd.mjs OPTIONS_JSON; tests/e2e/access_site.py describes the options and the output.
import { once } from "node:events";
import { Agent, get } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";
import { gunzipSync } from "node:zlib";
import { createServer } from "vite";
import { WebSocket } from "ws";

const SEGMENT_SECONDS = 2;
const STATUS_INTERVAL_MS = 100;
const REQUEST_TIMEOUT_MS = 12_000;
const IDLE_CONNECTION_TIMEOUT_MS = 5000;
/** One thread with 800 viewers needs most of a core, and its stalls would count as freezes. */
const MAX_VIEWERS_PER_THREAD = 200;

/** Plays in real time whatever has been appended, and measures the time that it was frozen. */
class ModelSink {
  maxLayerCount = 4;
  startedAt = null;
  frozenSeconds = 0;
  #position = 0;
  #bufferEnd = 0;
  #advancedAt = 0;
  /** The playback rate of each appended segment, by its number. */
  #rates = new Map();

  async openStream() {}
  endStream() {}
  setPaused() {}
  setMuted() {}
  close() {}

  async seekTo(position) {
    this.#advancePosition();
    // Skipped video counts as frozen.
    if (this.startedAt !== null) this.frozenSeconds += Math.max(0, position - this.#position);
    this.#position = position;
    this.#bufferEnd = position - (position % SEGMENT_SECONDS);
  }

  async appendSegment(_, rate) {
    this.#advancePosition();
    this.startedAt ??= performance.now();
    this.#rates.set(Math.round(this.#bufferEnd / SEGMENT_SECONDS), rate);
    this.#bufferEnd += SEGMENT_SECONDS;
  }

  getStatus() {
    this.#advancePosition();
    return { position: this.#position, isPaused: false, hasEnded: false };
  }

  getBuffer() {
    this.#advancePosition();
    return this.#bufferEnd - this.#position;
  }

  #advancePosition() {
    const now = performance.now();
    const elapsedSeconds = this.startedAt === null ? 0 : (now - this.#advancedAt) / 1000;
    const rate = this.#rates.get(Math.floor(this.#position / SEGMENT_SECONDS)) ?? 1;
    const bufferedSeconds = Math.max(0, this.#bufferEnd - this.#position) / rate;
    const playedSeconds = Math.min(elapsedSeconds, bufferedSeconds);
    this.#position += playedSeconds * rate;
    this.frozenSeconds += elapsedSeconds - playedSeconds;
    this.#advancedAt = now;
  }
}

async function loadPageModules() {
  Object.assign(globalThis, { addEventListener() {}, document: { hidden: false } });
  const vite = await createServer({
    root: fileURLToPath(new URL("../../web", import.meta.url)),
    server: { middlewareMode: true, watch: null, ws: false },
    optimizeDeps: { noDiscovery: true },
    logLevel: "error",
  });
  const { Channel } = await vite.ssrLoadModule("/src/channel/channel.ts");
  const { Session } = await vite.ssrLoadModule("/src/playback/session.ts");
  await vite.close();
  return { Channel, Session };
}

async function fetchFile(url, agent) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const request = get(url, { agent, signal, headers: { "Accept-Encoding": "gzip" } });
  const [response] = await once(request, "response");
  // The response's stream reports any later error too.
  request.on("error", () => {});
  const body = await buffer(response);
  const isCompressed = response.headers["content-encoding"] === "gzip";
  return { status: response.statusCode, body: isCompressed ? gunzipSync(body) : body };
}

async function fetchPlaylistUrls(url, agent) {
  const { status, body } = await fetchFile(url, agent);
  if (status !== 200) throw new Error(`${url} returned status ${status}: ${body}`);
  const lines = String(body).split("\n");
  return lines.filter((line) => /^[^#]/.test(line)).map((line) => new URL(line, url).href);
}

async function runHlsClient({ name, agent, sink, result }) {
  await sleep(1000 * options.browse_s);
  const tappedAt = performance.now();
  const [mediaUrl] = await fetchPlaylistUrls(`${options.url}/hls${name}/index.m3u8`, agent);
  let lastUrl;
  while (performance.now() < endsAt) {
    const urls = await fetchPlaylistUrls(mediaUrl, agent);
    // RFC 8216, section 6.3.3: playback starts three segments before the end.
    for (lastUrl of urls.slice(lastUrl ? urls.indexOf(lastUrl) + 1 : -3)) {
      const { status, body } = await fetchFile(lastUrl, agent);
      result.was_refused = status === 503 && body.includes("over_capacity");
      if (result.was_refused) return tappedAt;
      if (status !== 200) continue;
      await sink.appendSegment();
      result.segment_count++;
    }
    await sleep((1000 * SEGMENT_SECONDS) / 2);
  }
  return tappedAt;
}

async function runPageClient({ name, agent, sink, result }) {
  await fetchFile(options.url, agent);
  let liveOrigin;
  const createSocket = () => {
    const { localAddress } = agent.options;
    const socket = new WebSocket(`${options.url}/channel`, { localAddress });
    socket.on("error", () => {});
    socket.on("message", (data, isBinary) => {
      const message = isBinary ? {} : JSON.parse(data);
      if (message.code === "over_capacity") result.was_refused = true;
      if (message.type !== "segment") return;
      const { number, layers, size, is_jump } = message;
      const time_s = (performance.now() - startedAt) / 1000;
      result.segments.push({ time_s, number, layers, size, is_jump, buffer_s: sink.getBuffer() });
      result.segment_count++;
      if (message.live_ms > 0)
        liveOrigin = Math.min(liveOrigin ?? Infinity, performance.now() - message.live_ms);
    });
    return socket;
  };
  const channel = new Channel(createSocket, async (path, { method, signal }) => {
    const [response] = await once(get(options.url + path, { agent, method, signal }), "response");
    response.resume().req.on("error", () => {});
    return { ok: response.statusCode === 200 };
  });
  const removeListener = channel.catalog.addListener((catalog) => {
    if (!catalog) return;
    removeListener();
    // A full pole has no airtime for thumbnails, so their requests may time out.
    for (const stage of catalog.stages.streams)
      fetchFile(`${options.url}/hls${stage.versioned_name}/thumbnail.mp4`, agent).catch(() => {});
  });
  await sleep(1000 * options.browse_s);

  const tappedAt = performance.now();
  const session = new Session(name, channel, [() => sink]);
  while (performance.now() < endsAt) {
    const expectedAt = performance.now() + STATUS_INTERVAL_MS;
    await sleep(STATUS_INTERVAL_MS);
    result.max_timer_lag_s = Math.max(
      result.max_timer_lag_s,
      (performance.now() - expectedAt) / 1000,
    );
    const { position } = session.pollStatus();
    if (liveOrigin === undefined || sink.startedAt === null) continue;
    const delaySeconds = (performance.now() - liveOrigin) / 1000 - position;
    result.max_delay_s = Math.max(result.max_delay_s, delaySeconds);
  }
  return tappedAt;
}

async function runViewer(index) {
  const localAddress = options.addresses[index];
  await sleep(1000 * options.arrival_times_s[index]);
  const agent = new Agent({ localAddress, keepAlive: true, timeout: IDLE_CONNECTION_TIMEOUT_MS });
  const sink = new ModelSink();
  const result = {
    was_refused: false,
    segment_count: 0,
    max_delay_s: 0,
    max_timer_lag_s: 0,
    segments: [],
  };
  const clientKind = options.client_kinds[index % options.client_kinds.length];
  const runClient = { page: runPageClient, hls: runHlsClient }[clientKind];
  const tappedAt = await runClient({ name: options.names[index], agent, sink, result });
  sink.getStatus();
  const hasStarted = sink.startedAt !== null;
  return {
    ...result,
    tapped_at_s: (tappedAt - startedAt) / 1000,
    startup_s: hasStarted ? (sink.startedAt - tappedAt) / 1000 : null,
    watched_s: hasStarted ? (performance.now() - sink.startedAt) / 1000 : 0,
    frozen_s: sink.frozenSeconds,
  };
}

async function runThreads() {
  const threadCount = Math.ceil(options.addresses.length / MAX_VIEWERS_PER_THREAD);
  const workers = Array.from({ length: threadCount }, (_, threadIndex) => {
    const indices = [...options.addresses.keys()].filter(
      (index) => index % threadCount === threadIndex,
    );
    return new Worker(new URL(import.meta.url), { workerData: { options, indices } });
  });
  const receiveMessages = () => Promise.all(workers.map((worker) => once(worker, "message")));
  await receiveMessages();
  for (const worker of workers) worker.postMessage("start");
  const results = (await receiveMessages()).flat(2);
  // The channels would keep the process alive.
  process.stdout.write(JSON.stringify(results), () => process.exit());
}

const options = isMainThread ? JSON.parse(process.argv[2]) : workerData.options;
let Channel, Session, startedAt, endsAt;
if (isMainThread) {
  await runThreads();
} else {
  ({ Channel, Session } = await loadPageModules());
  parentPort.postMessage("ready");
  await once(parentPort, "message");
  startedAt = performance.now();
  endsAt = startedAt + 1000 * options.duration_s;
  parentPort.postMessage(await Promise.all(workerData.indices.map(runViewer)));
}
