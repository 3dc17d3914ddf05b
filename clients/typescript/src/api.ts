// The routes that a contributor uses before its upload (docs/spec/wire/http.md).
import { setTimeout as sleep } from "node:timers/promises";
import { checkAnnouncement } from "./checks.js";
import { decodeMessage, type Codec } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import { Announcement, Bundle, CheckIn, RoundKey, Task } from "./messages.js";
import { ReplicaGroup, type Environment, type Send } from "./replica-group.js";
import { RetryableError, type Request } from "./transport.js";

const WAIT_MS = 20_000;
/** The coordinator waits only briefly for the meters of a silent replica to upload elsewhere. */
const KEY_WAIT_MS = 3_000;
const NONCE_SIZE = 32;
const MAX_BUNDLE_SIZE = 4 << 20;
const POLL_DELAY_MS = 200;
/** How often replicas may lack the announced task or bundle before the announcement counts as false. */
const MAX_UNAVAILABLE_COUNT = 6;

export interface Cursor {
  round: bigint;
  phase: number;
}

export interface PollAnswer {
  announcement: Announcement;
  bundle: Bundle | null;
}

/** The headers of the round key, or of a probe. */
export interface UploadOffer {
  /** Of the replica that has answered, unless that is no shard's. */
  replicaNonce: Buffer | null;
  /** The end of the upload window by `performance.now()`, or Infinity if the server states none. */
  deadlineMs: number;
}

export interface KeyOffer extends UploadOffer {
  roundKey: RoundKey;
  /** The size of the key, and the time from its headers to its end. */
  size: number;
  downloadMs: number;
}

async function requestOffer(send: Send, request: Request) {
  const offer: UploadOffer = { replicaNonce: null, deadlineMs: Infinity };
  let headerTimeMs: number | undefined;
  const body = await send({
    ...request,
    onNonce: (nonce) => (offer.replicaNonce = nonce.length === NONCE_SIZE ? nonce : null),
    onUploadTime: (uploadTimeMs) => {
      headerTimeMs = performance.now();
      offer.deadlineMs = headerTimeMs + uploadTimeMs;
    },
  });
  return { offer, body, downloadMs: headerTimeMs === undefined ? 0 : performance.now() - headerTimeMs };
}

export function isBefore(left: Cursor, right: Cursor): boolean {
  return left.round < right.round || (left.round === right.round && left.phase < right.phase);
}

/** Returns those of `announced` that are configured or in `task`'s lease. */
export function listAllowedAddresses(announced: string[], configured: string[], task: Task | null): string[] {
  const allowed = new Set([...configured, ...(task?.lease.addresses ?? [])]);
  return announced.filter((address) => allowed.has(address));
}

export class Api {
  private readonly group: ReplicaGroup;

  constructor(
    private readonly configuredAddresses: string[],
    private readonly environment: Environment,
  ) {
    this.group = new ReplicaGroup(configuredAddresses, environment);
  }

  /** Directs all further requests to the addresses of one shard that are configured or in `task`'s lease. */
  selectShard({ directory }: Announcement, shardIndex: number, task: Task | null): void {
    checkRange("shard index", shardIndex, 0, directory.shards.length - 1);
    const addresses = listAllowedAddresses(directory.shards[shardIndex], this.configuredAddresses, task);
    checkCondition(
      addresses.length > 0,
      `shard ${shardIndex} has no address that the task allows or that --server names`,
    );
    this.group.addresses = addresses;
    const coordinator = listAllowedAddresses(directory.coordinator, this.configuredAddresses, task);
    this.group.setFallbackAddresses([...coordinator, ...addresses]);
  }

  /** Returns the addresses of the selected shard, or none while requests go to the fallback addresses. */
  getShardAddresses(): string[] {
    return this.group.isFallbackSelected() ? [] : this.group.addresses;
  }

  /** Returns the first announcement that is not before `cursor`. */
  async waitForCursor(cursor: Cursor): Promise<Announcement> {
    return (await this.waitForAnnouncement(cursor)).announcement;
  }

  /**
   * Like `waitForCursor`. With `storedBundle`, the meter's shard may attach a newer bundle, which is not checked yet.
   * `checkEarlier` gets each announcement before `cursor`, and ends the wait if it throws.
   */
  async waitForAnnouncement(
    cursor: Cursor,
    storedBundle?: string,
    checkEarlier?: (announcement: Announcement) => void,
  ): Promise<PollAnswer> {
    const path = `/announcement/${cursor.round}/${cursor.phase}`;
    for (;;) {
      const answer = await this.group.retryRequests(async (send) => {
        const headers: Buffer[] = [];
        const body = await send({
          method: "GET",
          path,
          waitMs: WAIT_MS,
          ...(storedBundle &&
            this.getShardAddresses().length > 0 && { storedBundle, maxResponseSize: MAX_BUNDLE_SIZE }),
          onAnnouncement: (encoded) => headers.push(encoded),
        });
        const announcement = decodeMessage(Announcement, headers.at(0) ?? body);
        checkAnnouncement(announcement);
        return { announcement, bundle: headers.length > 0 ? decodeMessage(Bundle, body) : null };
      });
      if (!isBefore(answer.announcement, cursor)) return answer;
      checkEarlier?.(answer.announcement);
      await this.delayPoll();
    }
  }

  switchReplica(): void {
    this.group.switchReplica();
  }

  delayPoll(): Promise<void> {
    return sleep(POLL_DELAY_MS, undefined, { signal: this.environment.signal });
  }

  fetchTask(round: bigint): Promise<Task | null> {
    return this.fetchAnnounced(Task, `/task/since/${round}`, 2 << 20);
  }

  fetchBundle(round: bigint): Promise<Bundle | null> {
    return this.fetchAnnounced(Bundle, `/bundle/after/${round - 1n}`, MAX_BUNDLE_SIZE);
  }

  /** Waits for the upload phase. Throws a FinalStatusError with status 410 if that has ended. */
  fetchRoundKey(round: bigint): Promise<KeyOffer> {
    return this.group.retryRequests(async (send) => {
      const { offer, body, downloadMs } = await requestOffer(send, {
        method: "GET",
        path: `/rounds/${round}/key`,
        waitMs: KEY_WAIT_MS,
        maxResponseSize: 256 << 10,
      });
      return { ...offer, roundKey: decodeMessage(RoundKey, body), size: body.length, downloadMs };
    });
  }

  /** Returns the current headers of the round key. A FinalStatusError of 410 says that the uploads have closed. */
  async postProbe(round: bigint): Promise<UploadOffer> {
    const request: Request = { method: "POST", path: `/rounds/${round}/probes`, body: Buffer.alloc(0) };
    return (await this.group.retryRequests((send) => requestOffer(send, request))).offer;
  }

  async postCheckIn(round: bigint, checkIn: CheckIn): Promise<void> {
    const path = `/rounds/${round}/check-ins`;
    await this.group.retryRequests((send) => send({ method: "POST", path, body: CheckIn.encode(checkIn) }));
  }

  retryRequests<T>(sendRequests: (send: Send) => Promise<T>): Promise<T> {
    return this.group.retryRequests(sendRequests);
  }

  /** Returns null, and selects the fallback addresses, if no replica has what an announcement promised. */
  private fetchAnnounced<T>(codec: Codec<T>, path: string, maxResponseSize: number): Promise<T | null> {
    let unavailableCount = 0;
    return this.group.retryRequests(async (send) => {
      try {
        return decodeMessage(codec, await send({ method: "GET", path, maxResponseSize }));
      } catch (error) {
        const isUnavailable = error instanceof RetryableError && error.kind === "unavailable";
        if (!isUnavailable || ++unavailableCount < MAX_UNAVAILABLE_COUNT) throw error;
        this.group.selectFallback();
        return null;
      }
    });
  }
}
