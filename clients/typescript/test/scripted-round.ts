// Runs the meter against a scripted transport that serves the round of the test vectors.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { mock, type TestContext } from "node:test";
import { hashTask } from "../src/digests.js";
import { Announcement } from "../src/messages.js";
import { Meter, type Outcome } from "../src/meter.js";
import { computeRoundTimeMs } from "../src/numbering.js";
import { Storage, type State } from "../src/storage.js";
import type { Request } from "../src/transport.js";
import { authorityKey, bundleDigest, credential, decodeHex, round, roundVectors, task } from "./vectors.js";

/** Answers a request, or returns null for the default answer. */
export type Handler = (request: Request, address: string) => Buffer | null;

export const shard = task.lease.addresses.slice(0, 3);
const homeAddresses = Array.from({ length: 1000 }, (_, index) => `device-${index}.home.invalid:80`);
export const crash = new Error("simulated crash");

export const roundTimeMs = computeRoundTimeMs(task.policy, round);
mock.method(Date, "now", () => roundTimeMs + Math.floor(performance.now()));

export function createStateDirectory(t: TestContext, changes: Partial<State> = {}): string {
  const directory = mkdtempSync(join(tmpdir(), "blindcohort-"));
  t.after(() => {
    rmSync(directory, { recursive: true });
  });
  Storage.openOrCreate(directory).saveState({ seed: decodeHex(roundVectors.meterSeed), ...changes });
  return directory;
}

export function getDefaultResponse({ path }: Request): Buffer {
  if (path.startsWith(`/announcement/${round + 1n}/`)) throw new Error("waiting for the next round");
  if (path.startsWith("/announcement/")) {
    const phase = Number(path.split("/").at(-1));
    const directory = { coordinator: shard, shards: [[...shard, ...homeAddresses]] };
    return Announcement.encode({
      round,
      phase,
      taskDigest: hashTask(task),
      bundleDigest,
      directory,
      rangeCount: 0,
      uploadTime: 0n,
    });
  }
  if (path.startsWith("/task/")) return decodeHex(roundVectors.task);
  if (path.startsWith("/bundle/")) return decodeHex(roundVectors.bundle);
  if (path.endsWith("/key")) return decodeHex(roundVectors.roundKey);
  if (path.endsWith("/check-ins")) return Buffer.alloc(0);
  throw new Error(`unexpected request ${path}`);
}

export function runMeter(directory: string, handleRequest: Handler): Promise<Outcome> {
  return createMeter(directory, handleRequest).obtainReceipt();
}

export function createMeter(directory: string, handleRequest: Handler, ownCredential = credential): Meter {
  return new Meter({
    storage: Storage.open(directory),
    authorityKey,
    credential: ownCredential,
    addresses: ["seed.invalid:1"],
    getUpdate: () => {
      throw new Error("no readings");
    },
    transport: (address, request) => {
      assert.ok(!homeAddresses.includes(address), `dialed ${address}, which the task does not allow`);
      return Promise.resolve().then(() => handleRequest(request, address) ?? getDefaultResponse(request));
    },
    signal: AbortSignal.timeout(60_000),
    log: () => undefined,
  });
}
