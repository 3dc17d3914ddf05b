// The meter between its receipt and the end of that round.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hashTask } from "../src/digests.js";
import { decodeMessage } from "../src/encoding.js";
import { Announcement, Bundle, Phase, Receipt } from "../src/messages.js";
import { Storage } from "../src/storage.js";
import { classifyStatus, RetryableError } from "../src/transport.js";
import { crash, createMeter, createStateDirectory, shard } from "./scripted-round.js";
import { bundleDigest, credential, decodeHex, round, roundVectors, task } from "./vectors.js";

test("a stored receipt is presented to each replica of the shard until the round ends", async (t) => {
  const bundle = decodeMessage(Bundle, decodeHex(roundVectors.bundle));
  const directory = createStateDirectory(t, { task, bundle });
  const { meterId } = credential;
  const receipt = { round, meterId, ciphertextHash: Buffer.alloc(32), signature: Buffer.alloc(64) };
  Storage.open(directory).saveReceipt(receipt);
  const addresses: string[] = [];
  await createMeter(directory, (request, address) => {
    assert.deepEqual(request.receipt, Receipt.encode(receipt));
    if (shard.includes(address) && addresses.push(address) < shard.length)
      throw new RetryableError("deferred", "overloaded", 60_000);
    return Announcement.encode({
      round: addresses.length === shard.length ? round + 1n : round,
      phase: Phase.idle,
      taskDigest: hashTask(task),
      bundleDigest,
      directory: { coordinator: shard, shards: [[...shard, "device-0.home.invalid:80"]] },
      rangeCount: 0,
      uploadTime: 0n,
    });
  }).presentReceipt();
  assert.deepEqual(addresses.toSorted(), shard.toSorted());
});

function saveReceipt(t: TestContext): string {
  const bundle = decodeMessage(Bundle, decodeHex(roundVectors.bundle));
  const directory = createStateDirectory(t, { task, bundle });
  const { meterId } = credential;
  Storage.open(directory).saveReceipt({
    round,
    meterId,
    ciphertextHash: Buffer.alloc(32),
    signature: Buffer.alloc(64),
  });
  return directory;
}

function encodeAnnouncement(announcedRound: bigint): Buffer {
  return Announcement.encode({
    round: announcedRound,
    phase: Phase.idle,
    taskDigest: hashTask(task),
    bundleDigest,
    directory: { coordinator: shard, shards: [shard] },
    rangeCount: 0,
    uploadTime: 0n,
  });
}

test("the presentation ends once every replica of the shard has answered with a final status", async (t) => {
  const addresses: string[] = [];
  await createMeter(saveReceipt(t), (_, address) => {
    if (!shard.includes(address))
      return encodeAnnouncement(addresses.length > shard.length ? round + 1n : round);
    addresses.push(address);
    throw classifyStatus("announcement", 400);
  }).presentReceipt();
  assert.deepEqual(addresses.toSorted(), shard.toSorted());
});

test("a final status of some replicas does not end the presentation", async (t) => {
  let lastReplicaPollCount = 0;
  await createMeter(saveReceipt(t), (_, address) => {
    if (!shard.includes(address)) return encodeAnnouncement(round);
    if (address === shard[0] && ++lastReplicaPollCount === 2) return encodeAnnouncement(round + 1n);
    throw classifyStatus("announcement", address === shard[0] ? 503 : 400);
  }).presentReceipt();
  assert.equal(lastReplicaPollCount, 2);
});

test("a stored receipt is presented to the task's servers while the configured ones are down", async (t) => {
  const addresses: string[] = [];
  await createMeter(saveReceipt(t), (_, address) => {
    if (addresses.push(address) === 1) throw new RetryableError("connection refused", "unavailable");
    return encodeAnnouncement(round + 1n);
  }).presentReceipt();
  assert.ok(task.lease.addresses.includes(addresses[1]), `dialed ${addresses.join(", ")}`);
});

test("a receipt is presented first to the shard that the meter has used", async (t) => {
  const directory = saveReceipt(t);
  const addresses: string[] = [];
  const meter = createMeter(directory, ({ path, receipt }, address) => {
    if (path.endsWith("/check-ins")) throw crash;
    if (receipt === undefined) return null;
    addresses.push(address);
    return encodeAnnouncement(round + 1n);
  });
  await assert.rejects(meter.obtainReceipt(), crash);
  await meter.presentReceipt();
  assert.ok(shard.includes(addresses[0]), `dialed ${addresses.join(", ")}`);
});
