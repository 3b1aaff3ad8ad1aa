import type { Channel } from "../channel/channel";
import { VIEWER_STATES } from "../channel/player_policy";
import { isSharing, settings } from "../common/settings";
import {
  decodePoleMessage,
  encodeChunks,
  encodeOffer,
  getSegmentKey,
  type ReadRequest,
} from "./copy_messages";
import { copies, INIT_SEGMENT, readBody } from "./copy_store";

/** Keeps the first offer out of the way of a video that is starting or resuming. */
const FIRST_OFFER_DELAY_MS = 3000;
/** A viewer is moved when poles are full, so it waits one to three times this long, like a node. */
const WATCHING_OFFER_DELAY_MS = 10_000;
/** The pole does not reply to an offer that exceeds its rate limit. */
const OFFER_RETRY_DELAY_MS = 60_000;

/** Offers the stored copies to the pole and uploads what it asks for, while sharing is on. */
export function startSharing(channel: Channel): void {
  let offerTimer: number | undefined;
  const isActive = () => isSharing(settings.value) && copies.value.length > 0;

  function scheduleOffer(delayMs: number): void {
    clearTimeout(offerTimer);
    offerTimer = isActive() ? setTimeout(sendOffer, delayMs) : undefined;
  }

  function sendOffer(): void {
    // The record of a feed says that it is live, which may no longer be true.
    const offered = copies.value.filter(
      ({ segment, stream }) => segment !== INIT_SEGMENT || stream.kind === "clip",
    );
    channel.sendCopyMessage(encodeOffer(offered));
    scheduleOffer(OFFER_RETRY_DELAY_MS);
  }

  async function answerRead(read: ReadRequest): Promise<void> {
    const connectionCount = channel.connectionCount.value;
    const copy = copies.value.findLast((candidate) => {
      const { streamId, segment } = getSegmentKey(candidate);
      return streamId === read.streamId && segment === read.segment;
    });
    const body = new Uint8Array((copy && (await readBody(copy))) ?? new ArrayBuffer(0));
    if (!isActive() || channel.connectionCount.value !== connectionCount) return;
    for (const chunk of encodeChunks(read, body)) channel.sendCopyMessage(chunk);
  }

  function updateOffer(): void {
    if (isActive() === (offerTimer !== undefined)) return;
    if (!isActive()) channel.sendCopyMessage(encodeOffer([]));
    scheduleOffer(FIRST_OFFER_DELAY_MS);
  }

  channel.onCopyMessage = (message) => {
    const { nextOfferDelayMs, read } = decodePoleMessage(message);
    if (read) void answerRead(read);
    if (nextOfferDelayMs) scheduleOffer(nextOfferDelayMs);
  };
  channel.connectionCount.addListener(() => {
    const state = VIEWER_STATES[channel.policy.getState()];
    const isWatching = state === "playing" || state === "stalled";
    scheduleOffer(
      isWatching ? WATCHING_OFFER_DELAY_MS * (1 + 2 * Math.random()) : FIRST_OFFER_DELAY_MS,
    );
  });
  settings.addListener(updateOffer);
  copies.addListener(updateOffer);
}
