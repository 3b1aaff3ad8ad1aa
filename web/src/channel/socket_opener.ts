/** Chromium counts failed and opened WebSockets over the current and the previous such period. */
const THROTTLE_PERIOD_MS = 120_000;
const MAX_THROTTLE_DELAY_MS = 5000;
const MAX_THROTTLE_EXPONENT = 16;

export function closeSocket(socket?: WebSocket): void {
  if (!socket) return;
  socket.onopen = socket.onmessage = socket.onclose = null;
  socket.close();
}

/**
 * Makes the attempts to open a WebSocket. After failed or cancelled ones, Chromium holds each back
 * for a random time, so an attempt outlives its replacement by the longest such delay.
 */
export class SocketOpener {
  readonly #attempts = new Set<WebSocket>();
  #newestAttempt?: WebSocket;
  #failureTimes: number[] = [];
  #successTimes: number[] = [];

  constructor(
    private readonly createSocket: () => WebSocket,
    private readonly onOpened: (socket: WebSocket) => void,
    private readonly onFailed: () => void,
  ) {}

  startAttempt(): void {
    const previous = this.#newestAttempt;
    if (previous) setTimeout(() => this.#endAttempt(previous), this.#computeMaxDelayMs());
    const socket = (this.#newestAttempt = this.createSocket());
    this.#attempts.add(socket);
    socket.onopen = () => {
      this.#attempts.delete(socket);
      this.#successTimes.push(performance.now());
      this.cancelAttempts();
      socket.onclose = null;
      this.onOpened(socket);
    };
    socket.onclose = () => {
      this.#endAttempt(socket);
      this.onFailed();
    };
  }

  cancelAttempts(): void {
    this.#attempts.forEach((socket) => this.#endAttempt(socket));
    this.#newestAttempt = undefined;
  }

  #endAttempt(socket: WebSocket): void {
    if (!this.#attempts.delete(socket)) return;
    closeSocket(socket);
    this.#failureTimes.push(performance.now());
  }

  /** An upper bound, from the rule in Chromium's services/network/websocket_throttler.cc. */
  #computeMaxDelayMs(): number {
    const now = performance.now();
    this.#failureTimes = this.#failureTimes.filter((time) => time > now - 2 * THROTTLE_PERIOD_MS);
    this.#successTimes = this.#successTimes.filter((time) => time > now - THROTTLE_PERIOD_MS);
    const exponent =
      this.#attempts.size + this.#failureTimes.length / (this.#successTimes.length + 1);
    return MAX_THROTTLE_DELAY_MS * Math.min(1, 2 ** (exponent - MAX_THROTTLE_EXPONENT));
  }
}
