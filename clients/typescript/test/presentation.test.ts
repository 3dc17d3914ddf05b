// The meter between its receipt and the end of that round.
import assert from "node:assert/strict";
import { test } from "node:test";
import { hashTask } from "../src/digests.js";
import { decodeMessage } from "../src/encoding.js";
import { Announcement, Bundle, Phase, Receipt } from "../src/messages.js";
import { Storage } from "../src/storage.js";
import { RetryableError } from "../src/transport.js";
import { createMeter, createStateDirectory, shard } from "./scripted-round.js";
import { credential, decodeHex, round, roundVectors, task } from "./vectors.js";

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
      directory: { coordinator: shard, shards: [[...shard, "device-0.home.invalid:80"]] },
      rangeCount: 0,
      uploadTime: 0n,
    });
  }).presentReceipt();
  assert.deepEqual(addresses.toSorted(), shard.toSorted());
});
