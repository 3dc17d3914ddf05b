import assert from "node:assert/strict";
import { copyFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { computeBudget, computeCost, computeFailureBudget, computeFailureCost } from "../src/budget.js";
import { runEnroll } from "../src/commands.js";
import { formatStoredBundle } from "../src/digests.js";
import { Storage } from "../src/storage.js";
import { classifyStatus, type Request } from "../src/transport.js";
import { crash, createStateDirectory, getDefaultResponse, roundTimeMs, runMeter } from "./scripted-round.js";
import { applyEdit, credential, decodeHex, round, roundVectors, task } from "./vectors.js";

test("without an update, the meter saves its charge and witness before it sends, and resends the same record after a crash", async (t) => {
  const directory = createStateDirectory(t);
  const records: unknown[] = [];
  for (const failure of [crash, classifyStatus("record", 410)]) {
    const outcome = runMeter(directory, ({ path, body }) => {
      if (!path.endsWith("/records")) return null;
      const { spent, spentDelta, pendingUpload } = Storage.open(directory).state;
      assert.deepEqual([spent, spentDelta], [computeCost(task.policy), computeFailureCost(task.policy)]);
      assert.ok(pendingUpload?.proofInputs?.witness.some((entry) => entry !== 0));
      records.push(body);
      throw failure;
    });
    await assert.rejects(outcome, failure === crash ? crash : /waiting for the next round/);
  }
  assert.deepEqual(records, [records[0], records[0]]);
  const { state } = Storage.open(directory);
  assert.deepEqual([state.pendingUpload, state.spent], [null, computeCost(task.policy)]);
});

test("opening the state removes an interrupted write", (t) => {
  const directory = createStateDirectory(t);
  writeFileSync(join(directory, "state.tmp"), "witness");
  Storage.open(directory);
  assert.ok(!existsSync(join(directory, "state.tmp")));
});

test("an invalid round key stops the meter before it encrypts", async (t) => {
  const directory = createStateDirectory(t);
  const roundKey = applyEdit(decodeHex(roundVectors.roundKey), roundVectors.invalidRoundKeys[0].edit);
  await assert.rejects(
    runMeter(directory, ({ path }) => (path.endsWith("/key") ? roundKey : null)),
    /public_key_hash/,
  );
  assert.equal(Storage.open(directory).state.spent, 0);
});

for (const spending of [
  { spent: computeBudget(task.policy) },
  { spentDelta: computeFailureBudget(task.policy) },
]) {
  test(`an exhausted ${Object.keys(spending)[0]} prevents check-in, and only a higher epoch resets it`, async (t) => {
    const { policy } = task;
    const directory = createStateDirectory(t, { budgetEpoch: policy.budgetEpoch, ...spending });
    const outcome = runMeter(directory, ({ method }) => {
      assert.equal(method, "GET");
      return null;
    });
    await assert.rejects(outcome, /budget is exhausted/);
    Storage.open(directory).saveTask({ ...task, policy: { ...policy, budgetEpoch: policy.budgetEpoch + 1 } });
    const { spent, spentDelta } = Storage.open(directory).state;
    assert.deepEqual([spent, spentDelta], [0, 0]);
  });
}

test("max_participations prevents check-in, and counts each task separately", async (t) => {
  const taskChargeCount = task.policy.maxParticipations;
  const handleRequest = ({ path }: Request) => {
    if (path.endsWith("/records")) throw crash;
    return null;
  };
  const spentDirectory = createStateDirectory(t, { lastEncryptedRound: round - 1n, taskChargeCount });
  await assert.rejects(runMeter(spentDirectory, handleRequest), /max_participations/);

  const directory = createStateDirectory(t, { lastEncryptedRound: round - (1n << 32n), taskChargeCount });
  await assert.rejects(runMeter(directory, handleRequest), crash);
  assert.equal(Storage.open(directory).state.taskChargeCount, 1);
});

test("an expired task prevents check-in, and also encryption after a check-in", async (t) => {
  for (const lastPath of ["/task/", "/check-ins"]) {
    const directory = createStateDirectory(t);
    const clock = t.mock.method(Date, "now", () => roundTimeMs);
    const posts: string[] = [];
    const outcome = runMeter(directory, ({ method, path }) => {
      if (method !== "GET") posts.push(path);
      if (path.includes(lastPath)) clock.mock.mockImplementation(() => Number(task.lease.expiryUnix) * 1000);
      return null;
    });
    await assert.rejects(outcome, /expired/);
    clock.mock.restore();
    assert.equal(posts.length, lastPath === "/check-ins" ? 1 : 0);
    assert.equal(Storage.open(directory).state.spent, 0);
  }
});

test("the wait for a check-in ends when the task expires", async (t) => {
  const clock = t.mock.method(Date, "now", () => roundTimeMs);
  let pollCount = 0;
  const outcome = runMeter(createStateDirectory(t), (request) => {
    if (request.path !== `/announcement/${round}/1`) return null;
    if (pollCount++ > 0) throw crash;
    clock.mock.mockImplementation(() => Number(task.lease.expiryUnix) * 1000);
    return getDefaultResponse({ ...request, path: `/announcement/${round}/0` });
  });
  await assert.rejects(outcome, /expired/);
});

for (const [name, lastPath, offsetSeconds, expectedError, expectedPostCount] of [
  ["a version over an hour ahead is not saved", "/task/", -3601, /ahead of the clock/, 0],
  ["a round over an hour old gets no check-in", "/task/", 3601, /waiting for the next round/, 0],
  [
    "nothing is encrypted share_lifetime after the check-in",
    "/check-ins",
    7200,
    /waiting for the next round/,
    1,
  ],
] as const) {
  test(name, async (t) => {
    const directory = createStateDirectory(t);
    const clock = t.mock.method(Date, "now", () => roundTimeMs);
    let postCount = 0;
    const outcome = runMeter(directory, ({ method, path }) => {
      if (method !== "GET") postCount++;
      if (path.includes(lastPath)) clock.mock.mockImplementation(() => roundTimeMs + 1000 * offsetSeconds);
      return null;
    });
    await assert.rejects(outcome, expectedError);
    const { spent, bundle } = Storage.open(directory).state;
    assert.deepEqual([postCount, spent, bundle === null], [expectedPostCount, 0, offsetSeconds < 0]);
  });
}

test("a draw under which the meter has encrypted gets no check-in", async (t) => {
  const outcome = runMeter(createStateDirectory(t, { lastEncryptedRound: round - 8n }), ({ method }) => {
    assert.equal(method, "GET");
    return null;
  });
  await assert.rejects(outcome, /waiting for the next round/);
});

test("a bundle without the announced digest is fetched again from another replica", async (t) => {
  const directory = createStateDirectory(t);
  const damaged = decodeHex(roundVectors.bundle);
  damaged[11] ^= 2; // the step
  const addresses = new Set<string>();
  const outcome = runMeter(directory, ({ path }, address) => {
    if (!path.startsWith("/bundle/")) return null;
    if (addresses.add(address).size > 1) throw crash;
    return damaged;
  });
  await assert.rejects(outcome, crash);
  assert.equal(Storage.open(directory).state.bundle, null);
});

test("a bundle that comes with the announcement is checked, and is not fetched", async (t) => {
  const directory = createStateDirectory(t);
  const damaged = decodeHex(roundVectors.bundle);
  damaged[11] ^= 2; // the step
  const bundles = [damaged, damaged, decodeHex(roundVectors.bundle)];
  const sources: string[] = [];
  const outcome = runMeter(directory, (request) => {
    if (request.path.endsWith("/check-ins")) throw crash;
    if (request.storedBundle === undefined && !request.path.startsWith("/bundle/")) return null;
    if (request.storedBundle !== undefined) request.onAnnouncement?.(getDefaultResponse(request));
    return bundles[sources.push(request.storedBundle ?? "fetch") - 1];
  });
  await assert.rejects(outcome, crash);
  const withoutBundle = `${(round >> 32n) << 32n}-0`;
  assert.deepEqual(sources, ["fetch", withoutBundle, withoutBundle]);
  assert.equal(formatStoredBundle(task, Storage.open(directory).state.bundle), roundVectors.storedBundle);
});

test("state of version 1 keeps its keys and its budget, and its pending upload is not sent", async (t) => {
  // The storage code of the first release wrote this file, with a task, a bundle and a pending upload.
  const directory = createStateDirectory(t);
  copyFileSync(new URL("../../test/state-version-1.bin", import.meta.url), join(directory, "state"));
  const before = Storage.open(directory).state;
  const lastRound = (2n << 32n) + 7n;
  assert.deepEqual([before.task?.policy.isVersion1, before.bundle?.version], [true, lastRound]);
  const outcome = runMeter(directory, ({ method }) => {
    assert.equal(method, "GET");
    return null;
  });
  await assert.rejects(outcome, /budget is exhausted/);
  const { state } = Storage.open(directory);
  assert.deepEqual(
    [state.seed, state.task, state.budgetEpoch, state.spent, state.spentDelta, state.lastEncryptedRound],
    [before.seed, task, 1, 0.26, 0, lastRound],
  );
});

test("state of version 2 keeps its keys and its budget", (t) => {
  // The storage code of the second release wrote this file.
  const directory = createStateDirectory(t);
  copyFileSync(new URL("../../test/state-version-2.bin", import.meta.url), join(directory, "state"));
  Storage.open(directory).saveState({});
  const { state } = Storage.open(directory);
  assert.deepEqual(
    [state.seed, state.task?.policy.sequence, state.spent, state.spentDelta, state.taskChargeCount],
    [Buffer.alloc(32, 7), task.policy.sequence, 0.25, 1e-10, 0],
  );
});

test("enrollment keeps existing keys, and corrupt state is refused", (t) => {
  const directory = createStateDirectory(t);
  const enrollMeter = () => runEnroll(["--state", directory, "--meter-id", "20000"]);
  const row = `20000,${credential.signingKey.toString("hex")},${credential.vrfKey.toString("hex")},false`;
  assert.equal(enrollMeter(), `meter_id,signing_key,vrf_key,eligible\n${row}\n`);
  const path = join(directory, "state");
  writeFileSync(path, readFileSync(path).subarray(0, -1));
  assert.throws(enrollMeter, /invalid checksum/);
});

test("the nonce that comes with the round key replaces the record", async (t) => {
  const nonce = Buffer.alloc(32, 7);
  const paths: string[] = [];
  const outcome = runMeter(createStateDirectory(t), ({ path, body, onNonce }) => {
    paths.push(path.split("/").at(-1) ?? "");
    onNonce?.(nonce);
    if (!path.endsWith("/commitments")) return null;
    assert.ok(body?.includes(nonce), "the commitment names the nonce");
    throw crash;
  });
  await assert.rejects(outcome, crash);
  assert.deepEqual(paths.slice(-3), ["check-ins", "key", "commitments"]);
});
