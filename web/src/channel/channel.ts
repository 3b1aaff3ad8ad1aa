import { Observable } from "../common/observable";
import {
  COPY_MESSAGE_TYPE,
  type Announcement,
  type CatalogMessage,
  type EndMessage,
  type Offer,
  type PoleMessage,
  type Subscription,
} from "./messages";
import { ACTIONS, createPlayerPolicy, VIEWER_STATES } from "./player_policy";
import { SegmentAssembler, type ReceivedSegment } from "./segment_assembler";
import { SessionReporter } from "./session_reporter";
import { closeSocket, SocketOpener } from "./socket_opener";

/** The pole counts as unreachable when attempts to connect have failed for this long. */
const OUTAGE_THRESHOLD_MS = 1500;
/** After a stall, a handshake can overtake the next 16 kB, which take this long at 330 kbit/s. */
const PART_TIMEOUT_MS = 400;
const MAX_TIMER_DELAY_MS = 60_000;

/** The video that a channel carries. It gets only the messages of its latest request. */
export interface Subscriber {
  getSubscription(): Subscription;
  hasCopy(segment: number): boolean;
  loadCopy(segment: number): void;
  startPlayback(): void;
  onSegment(segment: ReceivedSegment): void;
  onEnd(message: EndMessage): void;
  /** `name` is the version, or the name with all its versions, that the error is about. */
  onError(code: string, name?: string): void;
}

/** The page's connection to its pole. PlayerPolicy makes the decisions, and this class the I/O. */
export class Channel {
  readonly policy = createPlayerPolicy();
  readonly reporter = new SessionReporter(this.policy);
  readonly catalog = new Observable<CatalogMessage | undefined>(undefined);
  readonly announcements = new Observable<Announcement[]>([]);
  readonly offer = new Observable<Offer | undefined>(undefined);
  readonly poleName = new Observable("");
  readonly isReachable = new Observable(true);
  /** Rises with each connection, which may lead to another pole. */
  readonly connectionCount = new Observable(0);
  subscriber?: Subscriber;
  onCopyMessage?: (message: Uint8Array) => void;

  readonly #opener: SocketOpener;
  #socket?: WebSocket;
  /** It has opened, and has yet to replace `#socket`. */
  #openingSocket?: WebSocket;
  /** What `#openingSocket` has received, such as the announcements. */
  #earlyMessages: MessageEvent[] = [];
  #assembler?: SegmentAssembler;
  #hasSentCatalogTag = false;
  #policyTimer?: number;
  #outageTimer?: number;
  #isPolling = false;
  #probeController?: AbortController;

  constructor(
    createSocket: () => WebSocket,
    private readonly sendRequest: (path: string, options: RequestInit) => Promise<{ ok: boolean }>,
  ) {
    this.#opener = new SocketOpener(
      createSocket,
      (socket) => this.#onSocketOpened(socket),
      () => this.policy.onAttemptFailed(),
    );
    this.runPolicy();
  }

  /** Carries out the actions that are due. Call it after each event that `policy` is told of. */
  runPolicy(): void {
    if (this.#isPolling) return;
    this.#isPolling = true;
    try {
      while (this.#runNextAction());
    } finally {
      this.#isPolling = false;
      clearTimeout(this.#policyTimer);
      const delayMs = Math.min(this.policy.getTimeout() - performance.now(), MAX_TIMER_DELAY_MS);
      this.#policyTimer = setTimeout(() => this.runPolicy(), Math.max(1, Math.ceil(delayMs)));
    }
  }

  stopWatching(): void {
    this.subscriber = undefined;
    this.policy.stopWatching(performance.now());
    this.runPolicy();
  }

  sendCopyMessage(message: Uint8Array): void {
    this.#socket?.send(message);
  }

  /** Returns false if no action is due. */
  #runNextAction(): boolean {
    const segment = this.policy.getNextSegment();
    const hasCopy = this.subscriber?.hasCopy(segment) ?? false;
    const action = ACTIONS[this.policy.pollAction(performance.now(), hasCopy)];
    if (action === "open_connection") this.#openConnection();
    if (action === "cancel_connection") this.#cancelConnection();
    if (action === "close_connection") this.#closeConnection();
    if (action === "send_status") this.#sendStatus();
    if (action === "send_subscription") this.#sendStatus(this.subscriber?.getSubscription());
    if (action === "start_playback") this.subscriber?.startPlayback();
    if (action === "load_copy") this.subscriber?.loadCopy(segment);
    if (action === "send_probe") void this.#sendProbe();
    return action !== "none";
  }

  async #sendProbe(): Promise<void> {
    this.#probeController?.abort();
    const { signal } = (this.#probeController = new AbortController());
    const response = await this.sendRequest("/api/site", { method: "HEAD", signal }).catch(
      () => undefined,
    );
    if (response?.ok) this.policy.onProbeAnswered();
    else if (!signal.aborted) this.policy.onAttemptFailed();
    this.runPolicy();
  }

  #openConnection(): void {
    if (this.#isAdoptionPending()) return;
    this.#outageTimer ??= setTimeout(() => (this.isReachable.value = false), OUTAGE_THRESHOLD_MS);
    this.#opener.startAttempt();
  }

  #onSocketOpened(socket: WebSocket): void {
    this.#openingSocket = socket;
    socket.binaryType = "arraybuffer";
    this.#earlyMessages = [];
    socket.onmessage = (event) => this.#earlyMessages.push(event);
    // If the old connection resumes meanwhile, the policy cancels this one.
    const hasPartialSegment = this.#socket && this.#assembler?.hasPartialSegment();
    if (!hasPartialSegment) return this.#adoptConnection(socket);
    const adoptIfPending = () => socket === this.#openingSocket && this.#adoptPendingConnection();
    setTimeout(adoptIfPending, PART_TIMEOUT_MS);
  }

  #isAdoptionPending(): boolean {
    const socket = this.#openingSocket;
    return socket !== undefined && socket.readyState === socket.OPEN;
  }

  #adoptPendingConnection(): void {
    if (this.#isAdoptionPending()) this.#adoptConnection(this.#openingSocket!);
  }

  #cancelConnection(): void {
    this.#opener.cancelAttempts();
    closeSocket(this.#openingSocket);
    this.#openingSocket = undefined;
  }

  #closeConnection(): void {
    closeSocket(this.#socket);
    this.#socket = undefined;
  }

  #adoptConnection(socket: WebSocket): void {
    this.#closeConnection();
    this.#socket = socket;
    this.#openingSocket = undefined;
    this.#hasSentCatalogTag = false;
    const assembler = new SegmentAssembler((segment) =>
      this.#findSubscriber(segment.header)?.onSegment(segment),
    );
    this.#assembler = assembler;
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      this.policy.onMessage(performance.now());
      clearTimeout(this.#outageTimer);
      this.#outageTimer = undefined;
      if (!this.isReachable.value) this.isReachable.value = true;
      if (typeof data === "string") this.#onText(JSON.parse(data) as PoleMessage, assembler);
      else this.#onBinary(new Uint8Array(data), assembler);
      if (assembler.hasPartialSegment()) this.policy.onPart(performance.now());
      this.runPolicy();
    };
    socket.onclose = () => {
      this.#socket = undefined;
      this.policy.onConnectionClosed();
      this.#adoptPendingConnection();
      this.runPolicy();
    };
    this.policy.onConnectionOpened(performance.now());
    this.runPolicy();
    this.connectionCount.value++;
    for (const event of this.#earlyMessages.splice(0)) socket.onmessage(event);
  }

  #onText(message: PoleMessage, assembler: SegmentAssembler): void {
    if (message.type === "receipt") this.#socket?.send(JSON.stringify(message));
    if (message.type === "catalog") this.catalog.value = message;
    if (message.type === "announcements") this.announcements.value = message.announcements;
    if (message.type === "pole") this.poleName.value = message.name;
    if (message.type === "offer") this.offer.value = message.offer;
    if (message.type === "stream" || message.type === "segment") assembler.addHeader(message);
    if (message.type === "end") this.#findSubscriber(message)?.onEnd(message);
    if (message.type === "error")
      this.#findSubscriber(message)?.onError(message.code, message.name);
  }

  #onBinary(message: Uint8Array, assembler: SegmentAssembler): void {
    if (message[0] === COPY_MESSAGE_TYPE) this.onCopyMessage?.(message.subarray(1));
    else assembler.addBytes(message[0]!, message.subarray(1));
  }

  #findSubscriber({ request }: { request: number }): Subscriber | undefined {
    return request === this.policy.getRequestId() ? this.subscriber : undefined;
  }

  #sendStatus(subscription?: Subscription): void {
    const { policy } = this;
    const now = performance.now();
    const state = VIEWER_STATES[policy.getState()];
    const playback = state !== "idle" && {
      request: policy.getRequestId(),
      segment: policy.getNextSegment(),
      quarter: policy.getNextQuarter() || undefined,
      buffer_ms: Math.round(policy.getBufferedTime(now)),
      waited_ms: Math.round(policy.getWaitedTime(now)),
      session: this.reporter.getOutcome(now),
      watch: subscription,
    };
    const catalog = this.#hasSentCatalogTag ? undefined : (this.catalog.value?.tag ?? "");
    this.#hasSentCatalogTag = true;
    const ended = this.reporter.takeEndedSessions(now);
    const silenceMs = Math.round(policy.getSilenceTime()) || undefined;
    this.#socket?.send(
      JSON.stringify({ state, ...playback, ended, catalog, silence_ms: silenceMs }),
    );
  }
}

let pageChannel: Channel | undefined;

/** Returns the one channel of this page, which the first call opens. */
export function getChannel(): Channel {
  const url = `${location.origin.replace("http", "ws")}/channel?slices=1`;
  return (pageChannel ??= new Channel(
    () => new WebSocket(url),
    (path, options) => fetch(path, options),
  ));
}
