// Leaving a replica that queues or defers a request.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, get } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { ReplicaGroup } from "../src/replica-group.js";
import { classifyStatus, limitQueueTime, RetryableError, type Request } from "../src/transport.js";

/** Fails `failureCount` attempts, each after 20 s, and returns the queue timeout and the replica of every attempt. */
async function listAttempts(t: TestContext, kind: RetryableError["kind"], failureCount: number, waitMs = 0) {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const [addresses, timeouts]: [string[], Request["queueTimeoutMs"][]] = [[], []];
  const group = new ReplicaGroup([], {
    transport: (address, { queueTimeoutMs }) => {
      nowMs += 20_000;
      timeouts.push(queueTimeoutMs);
      return addresses.push(address) > failureCount
        ? Promise.resolve(Buffer.alloc(0))
        : Promise.reject(new RetryableError("busy", kind));
    },
    signal: AbortSignal.timeout(60_000),
    log: () => undefined,
  });
  group.addresses = ["a.invalid:1", "b.invalid:1", "c.invalid:1"];
  await group.retryRequests((send) => send({ method: "GET", path: "/", waitMs }));
  const distinctAddresses = [...new Set(addresses)];
  return { timeouts, replicaIndexes: addresses.map((address) => distinctAddresses.indexOf(address)) };
}

test("a request leaves a replica that has deferred it for 30 s, and the next after 60 s", async (t) => {
  const { replicaIndexes } = await listAttempts(t, "overloaded", 8);
  assert.deepEqual(replicaIndexes, [0, 0, 0, 1, 1, 1, 1, 1, 2]);
});

test("a held request stays with a replica that defers it", async (t) => {
  const { timeouts, replicaIndexes } = await listAttempts(t, "overloaded", 3, 20_000);
  assert.deepEqual([replicaIndexes, timeouts[0]], [[0, 0, 0, 0], Infinity]);
});

test("a queue timeout moves the request with twice the timeout, and is no outage", async (t) => {
  assert.deepEqual(await listAttempts(t, "queued", 3), {
    timeouts: [30_000, 60_000, 120_000, 240_000],
    replicaIndexes: [0, 1, 2, 0],
  });
});

test("Next-Replica is followed once, and only to another address of the group", async () => {
  const addresses = ["a.invalid:1", "b.invalid:1", "c.invalid:1"];
  for (const [getNextAddress, expectedSteps] of [
    [(index: number) => addresses[(index + 2) % 3], [0, 2, 0]],
    [(index: number) => addresses[index], [0, 1, 2]],
    [() => "device.home.invalid:80", [0, 1, 2]],
  ] as const) {
    const indexes: number[] = [];
    const group = new ReplicaGroup(addresses, {
      transport: (address) =>
        indexes.push(addresses.indexOf(address)) > 2
          ? Promise.resolve(Buffer.alloc(0))
          : Promise.reject(
              classifyStatus("request", 503, { "next-replica": getNextAddress(addresses.indexOf(address)) }),
            ),
      signal: AbortSignal.timeout(60_000),
      log: () => undefined,
    });
    await group.retryRequests((send) => send({ method: "GET", path: "/" }));
    assert.deepEqual(
      indexes,
      expectedSteps.map((step) => (indexes[0] + step) % 3),
    );
  }
});

test("the queue timeout starts at the first status 102, and grows by the time until then", async (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const server = createServer((_, response) => {
    for (let count = 0; count < 5; count++) response.writeProcessing();
    response.end();
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const outgoing = get({ host: "127.0.0.1", port: (server.address() as AddressInfo).port, agent: false });
  outgoing.on("information", () => (nowMs += 15_000));
  const timeoutTimes: number[] = [];
  limitQueueTime(outgoing, 30_000, () => timeoutTimes.push(nowMs));
  await once(outgoing, "response");
  outgoing.destroy();
  assert.deepEqual(timeoutTimes, [75_000]);
});

test("a charged meter limits its timeouts, and every fourth connection attempt is long", async () => {
  const kinds = ["timeout", "timeout", "unanswered", "unanswered", "unanswered", "unanswered"] as const;
  const attempts: [Request["connectTimeoutMs"], number][] = [];
  const group = new ReplicaGroup(["a.invalid:1", "b.invalid:1", "c.invalid:1"], {
    transport: (_, { connectTimeoutMs }, timeoutMs) =>
      attempts.push([connectTimeoutMs, timeoutMs]) > kinds.length
        ? Promise.resolve(Buffer.alloc(0))
        : Promise.reject(new RetryableError("silent", kinds[attempts.length - 1])),
    signal: AbortSignal.timeout(60_000),
    log: () => undefined,
    isCharged: () => true,
  });
  await group.retryRequests((send) => send({ method: "POST", path: "/" }));
  assert.deepEqual(
    attempts.map(([connectTimeoutMs]) => connectTimeoutMs),
    [2500, 2500, 2500, 2500, 2500, 10_000, 2500],
  );
  assert.deepEqual(
    attempts.map(([, timeoutMs]) => timeoutMs),
    [4000, 8000, 10_000, 10_000, 10_000, 10_000, 10_000],
  );
});

test("a charged meter limits the ciphertext's timeout until three transfers have timed out", async () => {
  const outageTimeoutCount = 4;
  const ciphertextTimeouts: number[] = [];
  let recordCount = 0;
  const group = new ReplicaGroup(["a.invalid:1", "b.invalid:1", "c.invalid:1"], {
    transport: (_, { method }, timeoutMs) =>
      (method === "PUT" ? ciphertextTimeouts.push(timeoutMs) > 4 : ++recordCount > outageTimeoutCount)
        ? Promise.resolve(Buffer.alloc(0))
        : Promise.reject(new RetryableError("silent", "timeout")),
    signal: AbortSignal.timeout(600_000),
    log: () => undefined,
    isCharged: () => true,
  });
  await group.retryRequests(async (send) => {
    await send({ method: "POST", path: "/" });
    await send({ method: "PUT", path: "/" });
  });
  assert.deepEqual(ciphertextTimeouts, [10_000, 10_000, 10_000, 20_000, 40_000]);
});
