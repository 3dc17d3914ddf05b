// The meter after a fault of its files, or a false announcement.
import assert from "node:assert/strict";
import { readFileSync, rmSync, statSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { computeHash, computeSha256, hashTask } from "../src/digests.js";
import { decodeMessage } from "../src/encoding.js";
import { Announcement, Phase, Receipt, ReceiptFile, UnsignedCredential } from "../src/messages.js";
import { computePartition } from "../src/sortition.js";
import { Storage } from "../src/storage.js";
import { classifyStatus } from "../src/transport.js";
import { crash, createMeter, createStateDirectory, runMeter, shard, type Handler } from "./scripted-round.js";
import { bundleDigest, credential, decodeHex, round, roundVectors, task } from "./vectors.js";

const crashAtRecord: Handler = ({ path }) => {
  if (path.endsWith("/records")) throw crash;
  return null;
};

test("a state that is missing beside a receipt is an error with a remedy", (t) => {
  const directory = createStateDirectory(t);
  writeFileSync(join(directory, `${round}.receipt`), "");
  rmSync(join(directory, "state"));
  assert.throws(() => Storage.open(directory), /is missing.*new ID/);
  assert.throws(() => Storage.openOrCreate(directory), /is missing.*new ID/);
});

test("the state is not written through an existing temporary file", (t) => {
  const directory = createStateDirectory(t);
  const storage = Storage.open(directory);
  writeFileSync(join(directory, "public"), "", { mode: 0o644 });
  symlinkSync("public", join(directory, "state.tmp"));
  storage.saveState({});
  assert.equal(readFileSync(join(directory, "public")).length, 0);
  assert.equal(statSync(join(directory, "state")).mode & 0o777, 0o600);
});

test("only an exclusion of the record ends the pending upload", async (t) => {
  const directory = createStateDirectory(t);
  await assert.rejects(runMeter(directory, crashAtRecord), crash);
  for (const [route, status] of [
    ["/announcement/", 404],
    ["/announcement/", 400],
    ["/records", 400],
    ["/records", 421],
  ] as const) {
    const failure = classifyStatus(route, status);
    const outcome = runMeter(directory, ({ path }) => {
      if (path.includes(route)) throw failure;
      return null;
    });
    await assert.rejects(outcome, failure);
    assert.notEqual(Storage.open(directory).state.pendingUpload, null);
  }
});

test("a pending upload whose receipt is on disk ends without a request", async (t) => {
  const directory = createStateDirectory(t);
  await assert.rejects(runMeter(directory, crashAtRecord), crash);
  assert.equal(Storage.open(directory).finishReceiptedUpload(), null);
  const path = join(directory, `${round}.receipt`);
  writeFileSync(path, ReceiptFile.encode(decodeMessage(Receipt, decodeHex(roundVectors.receipt))));
  assert.equal(Storage.open(directory).finishReceiptedUpload(), path);
  assert.equal(Storage.open(directory).state.pendingUpload, null);
});

test("a task must descend from a pilot that has excluded the meter", async (t) => {
  const authoritySecret = computeSha256(Buffer.from("test vectors/authority/0"));
  const excluded = { ...credential, meterId: credential.meterId + 1 };
  const digest = computeHash("credential", UnsignedCredential.encode(excluded));
  excluded.signature = Buffer.from(ed25519.sign(digest, authoritySecret));
  const directory = createStateDirectory(t);
  const excludedMeter = createMeter(directory, () => null, excluded);
  await assert.rejects(excludedMeter.obtainReceipt(), /does not name/);
  assert.deepEqual(Storage.open(directory).state.refusedTask, task);

  const refusedTask = { ...task, policy: { ...task.policy, sequence: task.policy.sequence - 1 } };
  await assert.rejects(runMeter(createStateDirectory(t, { refusedTask }), crashAtRecord), /does not descend/);
});

test("the stored task gets no bundle and no check-in once a refused task has replaced it", async (t) => {
  const refusedTask = { ...task, policy: { ...task.policy, sequence: task.policy.sequence + 1 } };
  const directory = createStateDirectory(t, { task, refusedTask });
  await assert.rejects(runMeter(directory, crashAtRecord), /policy\.sequence/);
  assert.equal(Storage.open(directory).state.bundle, null);
});

test("a pending upload reaches a shard that only the announced task allows", async (t) => {
  const directory = createStateDirectory(t);
  await assert.rejects(runMeter(directory, crashAtRecord), crash);
  const earlier = {
    ...task,
    policy: { ...task.policy, sequence: task.policy.sequence - 1 },
    lease: { ...task.lease, addresses: [] },
    chain: { ...task.chain, signingUnixNano: task.chain.overrideUnixNano - 1n },
  };
  Storage.open(directory).saveState({ task: earlier });
  await assert.rejects(runMeter(directory, crashAtRecord), crash);
  assert.deepEqual(Storage.open(directory).state.task, earlier);
});

for (const phase of [Phase.idle, Phase.seal]) {
  test(`one false announcement of phase ${phase} does not keep the meter from the current round`, async (t) => {
    const falseRound = round + 1n;
    let pollCount = 0;
    const outcome = runMeter(createStateDirectory(t), (request, address) => {
      if (request.path === `/bundle/after/${round}`) throw classifyStatus("bundle", 503);
      if (!request.path.startsWith("/announcement/") || pollCount++ > 0)
        return crashAtRecord(request, address);
      const directory = { coordinator: shard, shards: [shard] };
      return Announcement.encode({
        round: falseRound,
        phase,
        taskDigest: hashTask(task),
        bundleDigest,
        directory,
        rangeCount: 0,
        uploadTime: 0n,
      });
    });
    await assert.rejects(outcome, crash);
  });
}

test("the meter returns to its configured servers when its shard stays unreachable", async (t) => {
  let [nowMs, configuredPollCount] = [0, 0];
  t.mock.method(performance, "now", () => nowMs);
  const outcome = runMeter(createStateDirectory(t), (request, address) => {
    if (!request.path.startsWith("/announcement/")) return crashAtRecord(request, address);
    if (!shard.includes(address)) configuredPollCount++;
    else if (configuredPollCount < 2) {
      nowMs += 40_000;
      assert.ok(nowMs < 200_000, "the meter still dials only its shard");
      throw classifyStatus("announcement", 503);
    }
    return null;
  });
  await assert.rejects(outcome, crash);
});

for (const suffix of ["/check-ins", "/key"]) {
  test(`the meter keeps its check-in during a shard outage that starts at ${suffix}`, async (t) => {
    let [nowMs, failureCount] = [0, 0];
    t.mock.method(performance, "now", () => nowMs);
    const checkIns = new Set<string | undefined>();
    const outcome = runMeter(createStateDirectory(t), (request, address) => {
      if (request.path.endsWith("/check-ins")) checkIns.add(request.body?.toString("hex"));
      if (!request.path.endsWith(suffix) || failureCount++ >= 4) return crashAtRecord(request, address);
      nowMs += 40_000;
      throw classifyStatus(request.path, 503);
    });
    await assert.rejects(outcome, crash);
    assert.equal(checkIns.size, 1, "number of distinct check-ins");
  });
}

for (const suffix of [`/${Phase.checkIn}`, "/key", `/${Phase.upload}`, "/records"]) {
  test(`the meter returns to its shard without a configured server after an outage at ${suffix}`, async (t) => {
    let [nowMs, failureCount, configuredFailureCount] = [0, 0, 0];
    t.mock.method(performance, "now", () => nowMs);
    const outcome = runMeter(createStateDirectory(t), (request, address) => {
      if (failureCount > 0 && !shard.includes(address)) {
        assert.ok(++configuredFailureCount < 4, "the meter dials only its configured server");
      } else if (!request.path.endsWith(suffix) || failureCount++ >= 2) {
        return crashAtRecord(request, address);
      }
      nowMs += 40_000;
      throw classifyStatus(request.path, 503);
    });
    await assert.rejects(outcome, crash);
    assert.equal(configuredFailureCount, 1, "number of requests to the configured server after the outage");
  });
}

test("the meter checks in at a shard that was added while it waited", async (t) => {
  const shards = [[shard[0]]];
  while (computePartition(credential.meterId, shards.length) === 0) shards.push([shard[1]]);
  const outcome = runMeter(createStateDirectory(t), (request, address) => {
    const { method, path } = request;
    if (method === "POST" && address !== shard[1]) throw classifyStatus(path, 421);
    if (!path.startsWith("/announcement/") || path.includes(`/${round + 1n}/`))
      return crashAtRecord(request, address);
    const phase = Number(path.split("/").at(-1));
    return Announcement.encode({
      round,
      phase,
      taskDigest: hashTask(task),
      bundleDigest,
      directory: { coordinator: shard, shards: shard.includes(address) ? shards : shards.slice(0, 1) },
      rangeCount: 0,
      uploadTime: 0n,
    });
  });
  await assert.rejects(outcome, crash);
});
