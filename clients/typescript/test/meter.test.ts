// The meter against a scripted transport that serves the round of the test vectors.
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { computeBudget, computeCost } from "../src/budget.js";
import { runEnroll } from "../src/commands.js";
import { hashTask } from "../src/digests.js";
import { decodeMessage } from "../src/encoding.js";
import { Announcement, Receipt, UploadRecord, UploadStatus } from "../src/messages.js";
import { Meter } from "../src/meter.js";
import { Storage, type State } from "../src/storage.js";
import { classifyStatus, RetryableError, type Request } from "../src/transport.js";
import {
  applyEdit,
  authorityKey,
  credential,
  decodeHex,
  loadVectors,
  round,
  roundVectors,
  task,
} from "./vectors.js";

/** Answers a request, or returns null for the default answer. */
type Handler = (request: Request, address: string) => Buffer | null;

const shard = task.lease.addresses.slice(0, 3);
const homeAddresses = Array.from({ length: 1000 }, (_, index) => `device-${index}.home.invalid:80`);
const crash = new Error("simulated crash");
const pendingUpload = {
  round,
  shardIndex: 0,
  receiptKey: task.policy.receiptKey,
  record: decodeMessage(UploadRecord, decodeHex(roundVectors.record)),
  ciphertext: decodeHex((loadVectors("encryption") as { ciphertext: string }).ciphertext),
};

function createStateDirectory(t: TestContext, changes: Partial<State> = {}): string {
  const directory = mkdtempSync(join(tmpdir(), "blindcohort-"));
  t.after(() => {
    rmSync(directory, { recursive: true });
  });
  Storage.openOrCreate(directory).saveState({ seed: decodeHex(roundVectors.meterSeed), ...changes });
  return directory;
}

function getDefaultResponse({ path }: Request): Buffer {
  if (path.startsWith(`/v2/announcement/${round + 1n}/`)) throw new Error("waiting for the next round");
  if (path.startsWith("/v2/announcement/")) {
    const phase = Number(path.split("/").at(-1));
    const directory = { coordinator: shard, shards: [[...shard, ...homeAddresses]] };
    return Announcement.encode({
      round,
      phase,
      taskDigest: hashTask(task),
      directory,
      rangeCount: 0,
      uploadTime: 0n,
    });
  }
  if (path.startsWith("/v2/task/")) return decodeHex(roundVectors.task);
  if (path.startsWith("/v2/bundle/")) return decodeHex(roundVectors.bundle);
  if (path.endsWith("/key")) return decodeHex(roundVectors.roundKey);
  if (path.endsWith("/check-ins")) return Buffer.alloc(0);
  throw new Error(`unexpected request ${path}`);
}

function runMeter(directory: string, handleRequest: Handler) {
  return new Meter({
    storage: Storage.open(directory),
    authorityKey,
    credential,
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
  }).obtainReceipt();
}

function encodeReceiptStatus(receipt: string): Buffer {
  return UploadStatus.encode({ receipt: decodeMessage(Receipt, decodeHex(receipt)), offset: 0 });
}

test("without an update, the meter is charged before it sends, and resends the same record after a crash", async (t) => {
  const directory = createStateDirectory(t);
  const records: unknown[] = [];
  for (const failure of [crash, classifyStatus("record", 410, undefined)]) {
    const outcome = runMeter(directory, ({ path, body }) => {
      if (!path.endsWith("/records")) return null;
      assert.equal(Storage.open(directory).state.spent, computeCost(task.policy));
      records.push(body);
      throw failure;
    });
    await assert.rejects(outcome, failure === crash ? crash : /waiting for the next round/);
  }
  assert.deepEqual(records, [records[0], records[0]]);
  const { state } = Storage.open(directory);
  assert.deepEqual([state.pendingUpload, state.spent], [null, computeCost(task.policy)]);
});

test("an upload resumes on the same replica, and fails over after a 503 or an invalid receipt", async (t) => {
  const directory = createStateDirectory(t, { task, pendingUpload });
  const failWith = (error: Error) => () => {
    throw error;
  };
  const reportOffset = (offset: number) => () => UploadStatus.encode({ receipt: null, offset });
  const script: [method: string, replicaStep: number, respond: (request: Request) => Buffer][] = [
    ["POST", 0, failWith(classifyStatus("record", 503, undefined))],
    ["POST", 1, reportOffset(0)],
    ["PUT", 1, failWith(new RetryableError("connection reset", "broken"))],
    ["POST", 1, failWith(classifyStatus("record", 429, "0.01"))],
    ["POST", 1, () => encodeReceiptStatus(roundVectors.invalidReceipts[0].receipt)],
    ["POST", 2, reportOffset(16_384)],
    [
      "PUT",
      2,
      ({ path, body }) => {
        assert.match(path, /\/16384$/);
        assert.deepEqual(body, pendingUpload.ciphertext.subarray(16_384));
        return encodeReceiptStatus(roundVectors.receipt);
      },
    ],
  ];
  const addresses: string[] = [];
  const { receiptPath } = await runMeter(directory, (request, address) => {
    if (request.method === "GET") return null;
    const [method, replicaStep, respond] = script[addresses.push(address) - 1];
    assert.deepEqual(
      [request.method, address],
      [method, shard[(shard.indexOf(addresses[0]) + replicaStep) % 3]],
    );
    return respond(request);
  });
  assert.equal(addresses.length, script.length);
  assert.equal(readFileSync(receiptPath, "hex"), roundVectors.receiptFile);
  assert.equal(Storage.open(directory).state.pendingUpload, null);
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

test("an exhausted budget prevents check-in, and only a higher epoch resets it", async (t) => {
  const { policy } = task;
  const directory = createStateDirectory(t, {
    budgetEpoch: policy.budgetEpoch,
    spent: computeBudget(policy),
  });
  const outcome = runMeter(directory, ({ method }) => {
    assert.equal(method, "GET");
    return null;
  });
  await assert.rejects(outcome, /budget is exhausted/);
  Storage.open(directory).saveTask({ ...task, policy: { ...policy, budgetEpoch: policy.budgetEpoch + 1 } });
  assert.equal(Storage.open(directory).state.spent, 0);
});

test("an expired task prevents check-in, and also encryption after a check-in", async (t) => {
  for (const lastPath of ["/task/", "/check-ins"]) {
    const directory = createStateDirectory(t);
    const clock = t.mock.method(Date, "now", () => 0);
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

test("state with a version 1 task keeps its budget, and its pending upload is not sent", async (t) => {
  const { policy } = task;
  const directory = createStateDirectory(t, {
    task: { ...task, policy: { ...policy, isVersion1: true, sequence: policy.sequence - 1 } },
    budgetEpoch: policy.budgetEpoch,
    spent: computeBudget(policy),
    pendingUpload,
  });
  await assert.rejects(
    runMeter(directory, () => null),
    /budget is exhausted/,
  );
  assert.deepEqual(Storage.open(directory).state.task, task);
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
