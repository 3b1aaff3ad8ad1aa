import type { PlayerPolicy } from "./player_policy";

/** The running session, and as many ended ones as the policy keeps. */
const MAX_SESSION_COUNT = 5;
const OUTCOME_ELEMENT_COUNT = 4;

/** Builds the members of a message from which a pole counts good sessions. */
export class SessionReporter {
  readonly #names: string[] = [];

  constructor(private readonly policy: PlayerPolicy) {}

  setSessionName(name: string): void {
    this.#names[this.policy.getSessionNumber() % MAX_SESSION_COUNT] = name;
  }

  getOutcome(now: number, sessionNumber = this.policy.getSessionNumber()): number[] {
    return Array.from({ length: OUTCOME_ELEMENT_COUNT }, (_, index) =>
      Math.round(this.policy.getOutcomeElement(sessionNumber, now, index)),
    );
  }

  /** Returns the ended sessions that the current connection has yet to carry, if any. */
  takeEndedSessions(now: number): [string, number[]][] | undefined {
    const sessions: [string, number[]][] = [];
    for (let number; (number = this.policy.takeEndedNumber()) >= 0;)
      sessions.push([this.#names[number % MAX_SESSION_COUNT] ?? "/", this.getOutcome(now, number)]);
    return sessions.length > 0 ? sessions : undefined;
  }
}
