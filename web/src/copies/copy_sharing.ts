import { isSharing, settings } from "../common/settings";
import {
  decodePoleMessage,
  encodeChunks,
  encodeOffer,
  getSegmentKey,
  type ReadRequest,
} from "./copy_messages";
import { copies, INIT_SEGMENT, readBody } from "./copy_store";

const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 60_000;

let socket: WebSocket | undefined;
let timer: number | undefined;
let retryDelayMs = MIN_RETRY_DELAY_MS;

function sendOffer(): void {
  // The record of a feed says that it is live, which may no longer be true.
  const offered = copies.value.filter(
    ({ segment, stream }) => segment !== INIT_SEGMENT || stream.kind === "clip",
  );
  socket?.send(encodeOffer(offered));
}

async function answerRead(pole: WebSocket, read: ReadRequest): Promise<void> {
  const copy = copies.value.findLast((candidate) => {
    const { streamId, segment } = getSegmentKey(candidate);
    return streamId === read.streamId && segment === read.segment;
  });
  const body = new Uint8Array((copy && (await readBody(copy))) ?? new ArrayBuffer(0));
  if (pole === socket) for (const chunk of encodeChunks(read, body)) pole.send(chunk);
}

function openSocket(): void {
  const pole = (socket = new WebSocket(`${location.origin.replace("http", "ws")}/copies`));
  pole.binaryType = "arraybuffer";
  pole.onopen = sendOffer;
  pole.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
    const { nextOfferDelayMs, read } = decodePoleMessage(data);
    if (read) void answerRead(pole, read);
    if (nextOfferDelayMs) timer = setTimeout(sendOffer, nextOfferDelayMs);
    retryDelayMs = MIN_RETRY_DELAY_MS;
  };
  pole.onclose = () => {
    closeSocket();
    timer = setTimeout(openSocket, retryDelayMs * (1 + Math.random()));
    retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
  };
}

function closeSocket(): void {
  clearTimeout(timer);
  if (socket) socket.onclose = null;
  socket?.close();
  socket = timer = undefined;
}

function updateConnection(): void {
  if (!isSharing(settings.value) || copies.value.length === 0) closeSocket();
  // The delay keeps the handshake out of the way of a video that is starting.
  else timer ??= setTimeout(openSocket, 3 * MIN_RETRY_DELAY_MS);
}

/** Offers the stored copies to the pole and uploads what it asks for, while sharing is on. */
export function startSharing(): void {
  settings.addListener(updateConnection);
  copies.addListener(updateConnection);
}
