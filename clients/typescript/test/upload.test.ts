// The upload exchange, for a meter that starts with the saved upload of the test vectors.
import assert from "node:assert/strict";
import crypto, { createHash, randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { beforeEach, mock, test, type TestContext } from "node:test";
import { computeSha256, hashTask } from "../src/digests.js";
import { decodeMessage } from "../src/encoding.js";
import {
  Admission,
  Announcement,
  Commitment,
  Phase,
  Receipt,
  UploadRecord,
  UploadStatus,
} from "../src/messages.js";
import { createStatement } from "../src/proof/statement.js";
import { computeWitness } from "../src/proof/witness.js";
import { Storage } from "../src/storage.js";
import { classifyStatus, RetryableError, type Request } from "../src/transport.js";
import { crash, createStateDirectory, runMeter, shard } from "./scripted-round.js";
import {
  authorityKey,
  computeRoundedInputs,
  decodeHex,
  deriveFromVector,
  encryption,
  round,
  roundVectors,
  task,
  bundleDigest,
} from "./vectors.js";

/** The expected route, how many replicas after the first it is sent to, and the response or failure. */
type Step = [route: string, replicaStep: number, response: Buffer | Error | (() => Buffer)];

const HOUR_MS = 3_600_000;
const [ciphertext, publicKey] = [encryption.ciphertext, encryption.publicKey].map(decodeHex);
const parameters = deriveFromVector(encryption.spec);
const witness = computeWitness(createStatement(parameters, publicKey, ciphertext), computeRoundedInputs());
const seed = decodeHex(roundVectors.attempt.projectionSeed);
const broken = new RetryableError("connection reset", "broken");
const receiptStatus = encodeReceiptStatus(roundVectors.receipt);

// An honest attempt ends early if none of its masks fits, which no script expects. Each test therefore has the same random bytes.
let drawCount = 0;
mock.method(crypto, "randomBytes", (size: number) =>
  createHash("shake256", { outputLength: size }).update(String(drawCount++)).digest(),
);
syncBuiltinESMExports();
beforeEach(() => {
  drawCount = 0;
});

function saveUpload(t: TestContext, { commitmentCount = 0, ageMs = 0 } = {}): string {
  assert.ok(witness !== null);
  const encryptionTimeMs = BigInt(Date.now() - ageMs);
  const pendingUpload = {
    round,
    shardIndex: 0,
    receiptKey: task.policy.receiptKey,
    record: decodeMessage(UploadRecord, decodeHex(roundVectors.record)),
    ciphertext,
    recordDigest: decodeHex(roundVectors.recordDigest),
    commitmentCount,
    proofInputs: { encryptionTimeMs, rosterSize: parameters.rosterSize, publicKey, witness },
  };
  return createStateDirectory(t, { task, lastEncryptedRound: round, pendingUpload });
}

function encodeReceiptStatus(encoding: string): Buffer {
  const receipt = decodeMessage(Receipt, decodeHex(encoding));
  return UploadStatus.encode({ receipt, attemptCount: 0, replicaNonce: Buffer.alloc(32) });
}

function encodeStatus(nonceByte: number, attemptCount = 0): Buffer {
  return UploadStatus.encode({ receipt: null, attemptCount, replicaNonce: Buffer.alloc(32, nonceByte) });
}

function encodeAdmission(offset = 0, columnSeed = seed): Buffer {
  return Admission.encode({ columnSeed, offset });
}

function createFailure(status: number): Error {
  return classifyStatus("request", status, { "retry-after": "0.01" });
}

/** Returns the five requests of an upload that gets `response` to its ciphertext. */
function listSteps(replicaStep: number, status: Buffer, response: Step[2]): Step[] {
  return [
    ["records", replicaStep, status],
    ["commitments", replicaStep, seed],
    ["projections", replicaStep, seed],
    ["polynomial-hashes", replicaStep, encodeAdmission()],
    ["ciphertexts", replicaStep, response],
  ];
}

/**
 * Checks that the meter sends exactly the requests of `script`, and then has a receipt or fails with
 * `expectedError`. Returns the requests of each route, with the saved upload at the time of each.
 */
async function runScript(directory: string, script: Step[], expectedError?: RegExp | Error) {
  const sent: (Request & {
    route: string;
    address: string;
    commitmentCount?: number;
    hasWitness: boolean;
  })[] = [];
  const outcome = runMeter(directory, (request, address) => {
    if (request.method === "GET") return null;
    const upload = Storage.open(directory).state.pendingUpload;
    const route = request.path.split("/")[3];
    const [expectedRoute, replicaStep, response] = script[sent.length];
    sent.push({
      ...request,
      route,
      address,
      commitmentCount: upload?.commitmentCount,
      hasWitness: Boolean(upload?.proofInputs),
    });
    const expectedAddress = shard[(shard.indexOf(sent[0].address) + replicaStep) % shard.length];
    assert.deepEqual([sent.length, route, address], [sent.length, expectedRoute, expectedAddress]);
    if (response instanceof Error) throw response;
    return typeof response === "function" ? response() : response;
  });
  if (expectedError) await assert.rejects(outcome, expectedError);
  else assert.equal(readFileSync((await outcome).receiptPath, "hex"), roundVectors.receiptFile);
  assert.equal(sent.length, script.length);
  if (expectedError !== crash) assert.equal(Storage.open(directory).state.pendingUpload, null);
  return (route: string) => sent.filter((request) => request.route === route);
}

function decodeCommitment({ body = Buffer.alloc(0) }: Request): Commitment {
  return decodeMessage(Commitment, body);
}

test("a broken link repeats unanswered requests and resumes the transfer, within one attempt", async (t) => {
  const getRequests = await runScript(saveUpload(t), [
    ["records", 0, encodeStatus(1)],
    ["commitments", 0, broken],
    ["records", 0, encodeStatus(1, 1)],
    ["commitments", 0, seed],
    ["projections", 0, broken],
    ["records", 0, createFailure(429)],
    ["records", 0, encodeStatus(1, 1)],
    ["projections", 0, seed],
    ["polynomial-hashes", 0, encodeAdmission()],
    ["ciphertexts", 0, broken],
    ["records", 0, encodeStatus(1, 1)],
    ["polynomial-hashes", 0, encodeAdmission(16_384)],
    ["ciphertexts", 0, receiptStatus],
  ]);
  for (const route of ["commitments", "projections", "polynomial-hashes"]) {
    const [first, second] = getRequests(route);
    assert.deepEqual([second.body, first.commitmentCount, second.commitmentCount], [first.body, 1, 1]);
  }
  const [whole, rest] = getRequests("ciphertexts");
  assert.deepEqual(whole.body?.subarray(0, ciphertext.length), ciphertext);
  assert.deepEqual(
    [`/v5${rest.path}`, rest.body],
    [roundVectors.attempt.ciphertextPath, whole.body.subarray(16_384)],
  );
  const polynomials = whole.body.subarray(ciphertext.length + 1).subarray(0, 13_624);
  assert.ok(getRequests("polynomial-hashes")[0].body?.includes(computeSha256(polynomials)));
});

test("each replica gets its own attempt, which continues when the meter returns to it", async (t) => {
  const getRequests = await runScript(saveUpload(t), [
    ...listSteps(0, encodeStatus(1), createFailure(503)),
    ...listSteps(1, encodeStatus(2, 2), encodeReceiptStatus(roundVectors.invalidReceipts[0].receipt)),
    ["records", 2, encodeStatus(3, 3)], // A fourth attempt would be reported.
    ["records", 0, encodeStatus(1, 1)],
    ["polynomial-hashes", 0, encodeAdmission()],
    ["ciphertexts", 0, receiptStatus],
  ]);
  const [first, second] = getRequests("commitments").map(decodeCommitment);
  assert.deepEqual([first.attemptIndex, second.attemptIndex, second.replicaNonce[0]], [0, 2, 2]);
  assert.notDeepEqual(first.commitment, second.commitment);
});

test("only the requests after a first transfer are marked as resent", async (t) => {
  const getRequests = await runScript(saveUpload(t), [
    ...listSteps(0, encodeStatus(1), seed).slice(0, 3),
    ["polynomial-hashes", 0, createFailure(503)],
    ...listSteps(1, encodeStatus(2), createFailure(503)),
    ...listSteps(2, encodeStatus(3), receiptStatus),
  ]);
  const listMarks = (route: string) => getRequests(route).map(({ isResend }) => isResend);
  assert.deepEqual(listMarks("records"), [false, false, true]);
  assert.deepEqual(listMarks("polynomial-hashes"), [false, false, true]);
  assert.deepEqual(listMarks("ciphertexts"), [false, true]);
});

test("a second column_seed or a 412 erases the attempt", async (t) => {
  const getRequests = await runScript(saveUpload(t), [
    ...listSteps(0, encodeStatus(1), broken),
    ["records", 0, encodeStatus(1, 1)],
    ["polynomial-hashes", 0, encodeAdmission(0, randomBytes(32))],
    ...listSteps(1, encodeStatus(1, 1), createFailure(412)),
    ...listSteps(2, encodeStatus(1, 2), receiptStatus),
  ]);
  const commitments = getRequests("commitments").map((request) =>
    decodeCommitment(request).commitment.toString("hex"),
  );
  assert.equal(new Set(commitments).size, 3);
});

test("a replica that changes its nonce gets 20 commitments in all, across reboots", async (t) => {
  const directory = saveUpload(t);
  const commitments = new Set<string>();
  for (let count = 1; count <= 20; count++) {
    const script: Step[] = [
      ["records", 0, encodeStatus(count)],
      ["commitments", 0, crash],
    ];
    const [request] = (await runScript(directory, script, crash))("commitments");
    assert.deepEqual([request.commitmentCount, request.hasWitness], [count, count < 20]);
    commitments.add(decodeCommitment(request).commitment.toString("hex"));
  }
  assert.equal(commitments.size, 20);
  const script: Step[] = [
    ["records", 0, encodeStatus(21)],
    ["records", 0, createFailure(410)],
  ];
  await runScript(directory, script, /waiting for the next round/);
});

test("the 20th attempt continues, and no other starts", async (t) => {
  await runScript(saveUpload(t, { commitmentCount: 19 }), [
    ...listSteps(0, encodeStatus(1), createFailure(503)),
    ["records", 1, encodeStatus(2)],
    ["records", 2, encodeStatus(3)],
    ["records", 0, encodeStatus(1, 1)],
    ["polynomial-hashes", 0, encodeAdmission()],
    ["ciphertexts", 0, receiptStatus],
  ]);
});

test("a 422 erases the witness, and the meter still recovers the receipt of an earlier attempt", async (t) => {
  const refusal = listSteps(0, encodeStatus(1), createFailure(422));
  const getRequests = await runScript(saveUpload(t), [
    ...refusal,
    ["records", 0, encodeStatus(1, 1)],
    ["records", 1, receiptStatus],
  ]);
  assert.deepEqual(
    getRequests("records").map(({ hasWitness }) => hasWitness),
    [true, false, false],
  );
  await runScript(saveUpload(t), [...refusal, ["records", 0, createFailure(410)]], /status 422/);
});

test("a 410 decides the outcome only in an answer to the record or the ciphertext", async (t) => {
  await runScript(saveUpload(t), [
    ["records", 0, encodeStatus(1)],
    ["commitments", 0, createFailure(410)],
    ["records", 1, receiptStatus],
  ]);
  await runScript(
    saveUpload(t),
    listSteps(0, encodeStatus(1), createFailure(410)),
    /waiting for the next round/,
  );
});

test("the witness is erased an hour after the encryption, at a start and while the meter retries", async (t) => {
  const expired: Step[] = [
    ["records", 0, encodeStatus(1)],
    ["records", 0, receiptStatus],
  ];
  const getRequests = await runScript(saveUpload(t, { ageMs: HOUR_MS }), expired);
  assert.equal(getRequests("records")[0].hasWitness, false);

  const directory = saveUpload(t);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const advanceClock = () => {
    t.mock.timers.tick(HOUR_MS - 60_000);
    assert.ok(Storage.open(directory).state.pendingUpload?.proofInputs);
    t.mock.timers.tick(60_000);
    return encodeStatus(1);
  };
  const getLaterRequests = await runScript(directory, [["records", 0, advanceClock], expired[1]]);
  assert.equal(getLaterRequests("records")[1].hasWitness, false);
});

test("a long series of broken transfers stays within one attempt", async (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => (nowMs += 100_000));
  await runScript(saveUpload(t), [
    ...listSteps(0, encodeStatus(1), broken),
    ["records", 0, encodeStatus(1, 1)],
    ["polynomial-hashes", 0, encodeAdmission()],
    ["ciphertexts", 0, broken],
    ["records", 0, encodeStatus(1, 1)],
    ["polynomial-hashes", 0, encodeAdmission()],
    ["ciphertexts", 0, receiptStatus],
  ]);
});

test("an upload whose shard is no longer in the directory ends at another shard", async (t) => {
  const directory = saveUpload(t);
  const storage = Storage.open(directory);
  assert.ok(storage.state.pendingUpload !== null);
  storage.saveState({ pendingUpload: { ...storage.state.pendingUpload, shardIndex: 1 } });
  await runScript(directory, [["records", 0, createFailure(404)]], /waiting for the next round/);
});

test("a receipt is accepted under the key of a task that is published during the upload", async (t) => {
  const directory = saveUpload(t);
  const [storage, receiptKey] = [Storage.open(directory), authorityKey];
  assert.ok(storage.state.pendingUpload !== null);
  const earlier = {
    ...task,
    policy: { ...task.policy, sequence: task.policy.sequence - 1, receiptKey },
    chain: { ...task.chain, signingUnixNano: task.chain.overrideUnixNano - 1n },
  };
  storage.saveState({ task: earlier, pendingUpload: { ...storage.state.pendingUpload, receiptKey } });
  let recordCount = 0;
  const { receiptPath } = await runMeter(directory, ({ path }) => {
    if (path.endsWith("/records")) {
      assert.ok(recordCount++ < 3, "the meter still refuses the receipt");
      return receiptStatus;
    }
    if (recordCount > 0 || !path.startsWith("/announcement/")) return null;
    return Announcement.encode({
      round,
      phase: Phase.upload,
      taskDigest: hashTask(earlier),
      bundleDigest,
      directory: { coordinator: shard, shards: [shard] },
      rangeCount: 0,
      uploadTime: 0n,
    });
  });
  assert.equal(readFileSync(receiptPath, "hex"), roundVectors.receiptFile);
});
