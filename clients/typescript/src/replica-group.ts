// Retries and failover within one group of replicas (docs/spec/wire/http.md, "Retries").
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { ValidationError } from "./errors.js";
import { RetryableError, type Request, type Transport } from "./transport.js";

const INITIAL_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 5000;
const INITIAL_TIMEOUT_MS = 4000;
const MAX_TIMEOUT_MS = 60_000;
const MAX_OUTAGE_MS = 30_000;
/** How long a replica may queue or defer a request that is not held. It doubles with each move to the next one. */
const INITIAL_QUEUE_TIMEOUT_MS = 30_000;
/** A charged meter reaches a serving replica within this time: one silence or return delay, two connection attempts and three backoffs. */
export const MAX_RETRY_GAP_MS = 20_000;
const MAX_CHARGED_SILENCE_MS = MAX_RETRY_GAP_MS / 2;
const MAX_CHARGED_CONNECT_MS = MAX_RETRY_GAP_MS / 8;
const MAX_CHARGED_BACKOFF_MS = Math.floor(MAX_RETRY_GAP_MS / 12);
/** After this many short connection attempts, the next may take MAX_CHARGED_SILENCE_MS, which suits a long round trip. */
const MAX_SHORT_CONNECT_COUNT = 3;
/** MAX_RETRY_GAP_MS holds while at most this many replicas are silent. */
const MAX_SILENT_REPLICA_COUNT = 2;

/** The shard has not served for MAX_OUTAGE_MS, and the group has switched to its fallback addresses. */
export class UnreachableError extends Error {}

export interface Environment {
  transport: Transport;
  /** Ends retries and waits. */
  signal: AbortSignal;
  log: (message: string) => void;
  /** Whether the meter has spent privacy budget on an upload that has no outcome yet. */
  isCharged?: () => boolean;
}

/** Sends a request to the current replica. */
export type Send = (request: Request) => Promise<Buffer>;

export class ReplicaGroup {
  private replicaIndex = randomInt(2 ** 32);
  private readonly firstAddresses: string[];
  private fallbackAddresses: string[];

  constructor(
    public addresses: string[],
    private readonly environment: Environment,
  ) {
    this.firstAddresses = addresses;
    this.fallbackAddresses = addresses;
  }

  /** Sets the addresses that the fallback tries after the first ones, which may be down for good. */
  setFallbackAddresses(addresses: string[]): void {
    this.fallbackAddresses = [...new Set([...this.firstAddresses, ...addresses])];
  }

  /** Directs further requests to the fallback addresses, starting with one of the first addresses. */
  selectFallback(): void {
    this.addresses = this.fallbackAddresses;
    this.replicaIndex %= this.firstAddresses.length;
  }

  switchReplica(): void {
    this.replicaIndex++;
  }

  isFallbackSelected(): boolean {
    return this.addresses === this.fallbackAddresses;
  }

  /**
   * Repeats `sendRequests` until it succeeds or gets a final status. All requests of one call go to the
   * same replica. A response that fails validation moves on to the next one.
   */
  async retryRequests<T>(sendRequests: (send: Send) => Promise<T>): Promise<T> {
    const { transport, signal, log } = this.environment;
    let timeoutMs = INITIAL_TIMEOUT_MS;
    let outageStartMs = Infinity;
    let queueTimeoutMs = INITIAL_QUEUE_TIMEOUT_MS;
    let deferralStartMs = Infinity;
    let hasFollowed = false;
    let shortConnectCount = 0;
    let ciphertextTimeoutCount = 0;
    for (let failureCount = 1; ; failureCount++) {
      const address = this.addresses[this.replicaIndex % this.addresses.length];
      const isCharged = this.environment.isCharged?.() ?? false;
      const isShortConnect = shortConnectCount < MAX_SHORT_CONNECT_COUNT;
      const connectTimeoutMs = isShortConnect ? MAX_CHARGED_CONNECT_MS : MAX_CHARGED_SILENCE_MS;
      let requestQueueTimeoutMs = Infinity;
      let method: Request["method"] | undefined;
      try {
        return await sendRequests(async (request) => {
          requestQueueTimeoutMs = request.waitMs || this.addresses.length === 1 ? Infinity : queueTimeoutMs;
          ({ method } = request);
          // Node.js cannot see acknowledgments. Only more timeouts of the ciphertext than replicas may be silent show a slow link.
          const doublingCount = method === "PUT" ? ciphertextTimeoutCount - MAX_SILENT_REPLICA_COUNT : 0;
          const maxSilenceMs = MAX_CHARGED_SILENCE_MS * 2 ** Math.max(doublingCount, 0);
          const response = await transport(
            address,
            { ...request, queueTimeoutMs: requestQueueTimeoutMs, ...(isCharged && { connectTimeoutMs }) },
            isCharged ? Math.min(timeoutMs, maxSilenceMs) : timeoutMs,
          );
          outageStartMs = Infinity;
          return response;
        });
      } catch (error) {
        signal.throwIfAborted();
        const failure =
          error instanceof ValidationError
            ? new RetryableError(`${address}: ${error.message}`, "unavailable")
            : error;
        if (!(failure instanceof RetryableError)) throw failure;
        const nowMs = performance.now();
        const isDeferral = failure.kind === "overloaded";
        outageStartMs = isDeferral || failure.kind === "queued" ? Infinity : Math.min(outageStartMs, nowMs);
        if (nowMs - outageStartMs > MAX_OUTAGE_MS && !this.isFallbackSelected()) {
          this.selectFallback(); // the directory is not signed, and may be false or outdated
          throw new UnreachableError(failure.message);
        }
        log(`retrying after ${failure.message}`);
        const isSlow =
          failure.kind === "queued" ||
          (isDeferral && nowMs + failure.retryAfterMs - deferralStartMs > requestQueueTimeoutMs);
        if (isSlow) queueTimeoutMs *= 2;
        deferralStartMs = isDeferral && !isSlow ? Math.min(deferralStartMs, nowMs) : Infinity;
        const keepsReplica = (isDeferral && !isSlow) || (failure.kind === "broken" && failureCount % 3 !== 0);
        // Only the first recommendation counts, so that two replicas cannot keep the meter from a third.
        if (!hasFollowed && failure.nextAddress !== address && this.addresses.includes(failure.nextAddress)) {
          this.replicaIndex = this.addresses.indexOf(failure.nextAddress);
          hasFollowed = true;
        } else if (!keepsReplica) this.replicaIndex++;
        if (failure.kind === "timeout") timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
        if (failure.kind === "timeout" && method === "PUT") ciphertextTimeoutCount++;
        shortConnectCount = failure.kind === "unanswered" && isShortConnect ? shortConnectCount + 1 : 0;
        const maxBackoffMs = isCharged ? MAX_CHARGED_BACKOFF_MS : MAX_BACKOFF_MS;
        const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** (failureCount - 1), maxBackoffMs);
        const retryAfterMs = Math.min(failure.retryAfterMs, isCharged ? MAX_CHARGED_SILENCE_MS : Infinity);
        await sleep(retryAfterMs + randomInt(backoffMs / 2, backoffMs), undefined, { signal });
      }
    }
  }
}
