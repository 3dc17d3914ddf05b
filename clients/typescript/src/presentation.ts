// Presenting a receipt until its round ends (docs/spec/wire/http.md, "Presenting a receipt").
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { listAllowedAddresses } from "./api.js";
import { checkAnnouncement } from "./checks.js";
import { decodeMessage } from "./encoding.js";
import { Announcement, Phase, Receipt, type Task } from "./messages.js";
import type { Environment } from "./replica-group.js";
import { computePartition } from "./sortition.js";
import { FinalStatusError } from "./transport.js";

const WAIT_MS = 20_000;
const TIMEOUT_MS = 4000;
const DELAY_MS = 1000;

/**
 * Returns once a server announces a later round than the receipt's, or every replica of the shard has answered with a
 * final status. `shard` is empty if it is not known. Neither the timeout nor the delay grows.
 */
export async function presentReceipt(
  receipt: Receipt,
  task: Task | null,
  configuredAddresses: string[],
  shard: string[],
  { transport, signal, log }: Environment,
): Promise<void> {
  const path = `/announcement/${receipt.round + 1n}/${Phase.idle}`;
  const request = { method: "GET", path, receipt: Receipt.encode(receipt) } as const;
  const refusingAddresses = new Set<string>();

  /** Polls a replica of the shard until it fails, and any other server once. */
  async function pollServer(address: string): Promise<"ended" | "answered" | "failed"> {
    refusingAddresses.delete(address);
    try {
      for (let waitMs = 0; waitMs === 0 || shard.includes(address); waitMs = WAIT_MS) {
        const response = await transport(address, { ...request, waitMs }, TIMEOUT_MS);
        const announcement = decodeMessage(Announcement, response);
        checkAnnouncement(announcement);
        if (announcement.round > receipt.round) return "ended";
        const { shards } = announcement.directory;
        const announced = shards[computePartition(receipt.meterId, shards.length)];
        shard = listAllowedAddresses(announced, configuredAddresses, task);
        await sleep(DELAY_MS, undefined, { signal });
      }
      return "answered";
    } catch (error) {
      signal.throwIfAborted();
      if (error instanceof FinalStatusError) refusingAddresses.add(address);
      log(`the receipt was not presented: ${String(error)}`);
      await sleep(DELAY_MS, undefined, { signal });
      return "failed";
    }
  }

  const leaseAddresses = task?.lease.addresses ?? [];
  for (let index = randomInt(2 ** 32); ; index++) {
    for (const address of shard.map((_, offset) => shard[(index + offset) % shard.length]))
      if ((await pollServer(address)) === "ended") return;
    // Any server names the shard, also after it has moved.
    let result = await pollServer(configuredAddresses[index % configuredAddresses.length]);
    if (result === "failed" && leaseAddresses.length > 0)
      result = await pollServer(leaseAddresses[index % leaseAddresses.length]);
    if (result === "ended") return;
    if ((shard.length > 0 ? shard : configuredAddresses).every((address) => refusingAddresses.has(address))) {
      log("ending the presentation, which every replica has refused");
      return;
    }
  }
}
