// Presenting a receipt until its round ends (docs/wire/http.md, "Presenting a receipt").
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { listAllowedAddresses } from "./api.js";
import { checkAnnouncement } from "./checks.js";
import { decodeMessage } from "./encoding.js";
import { Announcement, Phase, Receipt, type Task } from "./messages.js";
import type { Environment } from "./replica-group.js";
import { computePartition } from "./sortition.js";

// One held poll and five unheld attempts take at most 50 s, which is within the shortest window of a rebooted shard.
const WAIT_MS = 20_000;
const TIMEOUT_MS = 4000;
const DELAY_MS = 1000;

/** Returns once a server announces a later round than the receipt's. Neither its timeout nor its delay grows. */
export async function presentReceipt(
  receipt: Receipt,
  task: Task | null,
  configuredAddresses: string[],
  { transport, signal, log }: Environment,
): Promise<void> {
  const path = `/announcement/${receipt.round + 1n}/${Phase.idle}`;
  const request = { method: "GET", path, receipt: Receipt.encode(receipt) } as const;
  let shard: string[] = [];
  for (let index = randomInt(2 ** 32); ; index++) {
    // A configured server names the shard, also after it has moved.
    const replicas = shard.map((_, offset) => shard[(index + offset) % shard.length]);
    for (const address of [...replicas, configuredAddresses[index % configuredAddresses.length]]) {
      try {
        for (let waitMs = 0; waitMs === 0 || shard.includes(address); waitMs = WAIT_MS) {
          const response = await transport(address, { ...request, waitMs }, TIMEOUT_MS);
          const announcement = decodeMessage(Announcement, response);
          checkAnnouncement(announcement);
          if (announcement.round > receipt.round) return;
          const { shards } = announcement.directory;
          const announced = shards[computePartition(receipt.meterId, shards.length)];
          shard = listAllowedAddresses(announced, configuredAddresses, task);
          await sleep(DELAY_MS, undefined, { signal });
        }
      } catch (error) {
        signal.throwIfAborted();
        log(`presenting the receipt again after ${String(error)}`);
        await sleep(DELAY_MS, undefined, { signal });
      }
    }
  }
}
