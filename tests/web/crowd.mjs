// Runs many viewers in one process, each from its own address. A viewer downloads the page, and
// then runs the page's own Channel, Session and PlayerPolicy; only its decoder is a model.
// Usage: node crowd.mjs OPTIONS_JSON; tests/e2e/access_site.py describes the options and the output.
import { get } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { createServer } from "vite";
import { WebSocket } from "ws";

const SEGMENT_SECONDS = 2;
const STATUS_INTERVAL_MS = 100;
const REQUEST_TIMEOUT_MS = 12_000;

/** Plays in real time whatever has been appended, and measures the time that it was frozen. */
class ModelSink {
  maxLayerCount = 4;
  startedAt = null;
  frozenSeconds = 0;
  #position = 0;
  #bufferEnd = 0;
  #advancedAt = 0;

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

  async appendSegment() {
    this.#advancePosition();
    this.startedAt ??= performance.now();
    this.#bufferEnd += SEGMENT_SECONDS;
  }

  getStatus() {
    this.#advancePosition();
    return { position: this.#position, isPaused: false, hasEnded: false };
  }

  #advancePosition() {
    const now = performance.now();
    const elapsedSeconds = this.startedAt === null ? 0 : (now - this.#advancedAt) / 1000;
    const playedSeconds = Math.min(elapsedSeconds, Math.max(0, this.#bufferEnd - this.#position));
    this.#position += playedSeconds;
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

function downloadFile(url, localAddress) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  return new Promise((resolve, reject) => {
    const options = { localAddress, signal, agent: false, headers: { "Accept-Encoding": "gzip" } };
    get(url, options, (response) => response.resume().on("end", resolve)).on("error", reject);
  });
}

async function runViewer({ Channel, Session }, options, index, endsAt) {
  const localAddress = options.addresses[index];
  await sleep(1000 * options.arrival_times_s[index]);
  await downloadFile(options.url, localAddress);
  const result = { connection_count: 0, layer_sum: 0, segment_count: 0, max_delay_s: 0 };
  let liveOrigin;
  const channel = new Channel(() => {
    result.connection_count++;
    const socket = new WebSocket(`${options.url}/channel`, { localAddress });
    socket.on("error", () => {});
    socket.on("message", (data, isBinary) => {
      const message = isBinary ? {} : JSON.parse(data);
      if (message.code === "over_capacity") result.was_refused = true;
      if (message.type !== "segment") return;
      result.layer_sum += message.layers;
      result.segment_count++;
      if (message.live_ms > 0)
        liveOrigin = Math.min(liveOrigin ?? Infinity, performance.now() - message.live_ms);
    });
    return socket;
  });
  let hasRequestedThumbnails = false;
  channel.catalog.addListener((catalog) => {
    if (!catalog || hasRequestedThumbnails) return;
    hasRequestedThumbnails = true;
    for (const stage of catalog.stages.streams) {
      const url = `${options.url}/hls${stage.versioned_name}/thumbnail.mp4`;
      downloadFile(url, localAddress).catch(() => {});
    }
  });
  await sleep(1000 * options.browse_s);

  const sink = new ModelSink();
  const tappedAt = performance.now();
  const session = new Session(options.name, channel, [() => sink]);
  while (performance.now() < endsAt) {
    await sleep(STATUS_INTERVAL_MS);
    const { position } = session.pollStatus();
    if (liveOrigin === undefined || sink.startedAt === null) continue;
    const delaySeconds = (performance.now() - liveOrigin) / 1000 - position;
    result.max_delay_s = Math.max(result.max_delay_s, delaySeconds);
  }
  const hasStarted = sink.startedAt !== null;
  return {
    ...result,
    was_refused: result.was_refused ?? false,
    startup_s: hasStarted ? (sink.startedAt - tappedAt) / 1000 : null,
    watched_s: hasStarted ? (endsAt - sink.startedAt) / 1000 : 0,
    frozen_s: sink.frozenSeconds,
  };
}

const options = JSON.parse(process.argv[2]);
const modules = await loadPageModules();
const endsAt = performance.now() + 1000 * options.duration_s;
const results = await Promise.all(
  options.arrival_times_s.map((_, index) => runViewer(modules, options, index, endsAt)),
);
// The channels would keep the process alive.
process.stdout.write(JSON.stringify(results), () => process.exit());
