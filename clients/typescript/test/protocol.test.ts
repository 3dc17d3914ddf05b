import assert from "node:assert/strict";
import { test } from "node:test";
import { computeBudget, computeCost, computeFailureCost } from "../src/budget.js";
import {
  checkBundle,
  checkPolicy,
  checkReceipt,
  checkRoundId,
  checkTask,
  checkTaskSuccession,
  computeBinomialTail,
  verifyRoundKey,
} from "../src/checks.js";
import { encryptCounts } from "../src/counts.js";
import {
  computeSha256,
  computeTaskId,
  hashBundle,
  hashCountContext,
  hashPolicy,
  hashTask,
} from "../src/digests.js";
import { decodeMessage, type Codec } from "../src/encoding.js";
import { ValidationError } from "../src/errors.js";
import {
  checkCredential,
  checkEnrollment,
  deriveKeys,
  signCheckIn,
  signCommitment,
  signPolynomialHash,
  signProjections,
  signRecord,
} from "../src/identity.js";
import * as messages from "../src/messages.js";
import { computeDraw, computeRoundTimeMs } from "../src/numbering.js";
import { createSpec, deriveParameters } from "../src/parameters.js";
import { computePartition, computeRangeLimit, computeSortitionInput, isKeyHolder } from "../src/sortition.js";
import { verifyVrfProof } from "../src/vrf.js";
import {
  applyEdit,
  authorityKey,
  bundle,
  convertToJson,
  credential,
  decodeHex,
  encryption,
  loadVectors,
  round,
  roundVectors,
  task,
} from "./vectors.js";

const context = { task, round };
const messageVectors = loadVectors("messages") as {
  cases: { name: string; type: string; encoding: string; valid: boolean; fields: unknown }[];
};
const codecs = { ...messages, Record: messages.UploadRecord } as unknown as Record<string, Codec<unknown>>;

for (const { name, type, encoding, valid, fields } of messageVectors.cases) {
  test(`messages.json: ${name}`, () => {
    const decodeCase = () => decodeMessage(codecs[type], decodeHex(encoding));
    if (valid) {
      assert.deepEqual(convertToJson(decodeCase()), fields);
      assert.equal(codecs[type].encode(decodeCase()).toString("hex"), encoding);
    } else {
      assert.throws(decodeCase, ValidationError);
    }
  });
}

test("a decoder throws only ValidationError on truncated or mutated input", () => {
  for (const { type, encoding } of messageVectors.cases.filter(({ valid }) => valid)) {
    const input = decodeHex(encoding);
    for (let offset = 0; offset < input.length; offset++) {
      assert.throws(() => decodeMessage(codecs[type], input.subarray(0, offset)), ValidationError);
      try {
        decodeMessage(codecs[type], applyEdit(input, { offset, removeCount: 1, insert: "7f" }));
      } catch (error) {
        assert.ok(error instanceof ValidationError, `${type} at offset ${offset}: ${String(error)}`);
      }
    }
  }
});

test("identity.json", () => {
  const { sortition, meters, invalidProofs, partitions, roundNumbers } = loadVectors("identity") as {
    sortition: Record<"sequence" | "roundNumber" | "minEligibleCount" | "rangeLimit", number> &
      Record<"seed" | "sortitionInput", string>;
    meters: Record<"seed" | "signingKey" | "vrfKey" | "credential" | "proof" | "output" | "role", string>[];
    invalidProofs: Record<"name" | "vrfKey" | "proof", string>[];
    roundNumbers: { roundNumber: number; timeUnix: string; draw: number; valid: boolean }[];
    partitions: Record<"meterId" | "count" | "partition", number>[];
  };
  const roundId = (BigInt(sortition.sequence) << 32n) + BigInt(sortition.roundNumber);
  const input = computeSortitionInput({ ...task.policy, seed: decodeHex(sortition.seed) }, roundId);
  assert.equal(input.toString("hex"), sortition.sortitionInput);
  assert.equal(computeRangeLimit(sortition.minEligibleCount), sortition.rangeLimit);
  for (const { roundNumber, timeUnix, draw, valid } of roundNumbers) {
    const id = (BigInt(sortition.sequence) << 32n) + BigInt(roundNumber);
    assert.equal(computeRoundTimeMs(task.policy, id), 1000 * Number(timeUnix));
    assert.equal(computeDraw(task.policy, id), draw);
    (valid ? assert.doesNotThrow : assert.throws)(() => {
      checkRoundId({ task, round: id });
    });
  }
  for (const meter of meters) {
    const { signingKey, vrfKey } = deriveKeys(decodeHex(meter.seed));
    assert.deepEqual(convertToJson([signingKey, vrfKey]), [meter.signingKey, meter.vrfKey]);
    checkCredential(decodeMessage(messages.Credential, decodeHex(meter.credential)), authorityKey);
    const output = verifyVrfProof(vrfKey, input, decodeHex(meter.proof));
    assert.equal(output.toString("hex"), meter.output);
    assert.equal(isKeyHolder(output, sortition.minEligibleCount), meter.role === "key_holder");
  }
  for (const { name, vrfKey, proof } of invalidProofs) {
    assert.throws(() => verifyVrfProof(decodeHex(vrfKey), input, decodeHex(proof)), ValidationError, name);
  }
  for (const { meterId, count, partition } of partitions)
    assert.equal(computePartition(meterId, count), partition);
});

const taskVectors = loadVectors("tasks") as {
  cases: ({ valid: boolean; cost: number; budget: number; failureCost: number } & Record<
    "name" | "task" | "taskDigest" | "policyDigest",
    string
  >)[];
};
for (const expected of taskVectors.cases) {
  test(`tasks.json: ${expected.name}`, () => {
    const candidate = decodeMessage(messages.Task, decodeHex(expected.task));
    if (!expected.valid) {
      assert.throws(() => {
        checkTask(candidate, authorityKey);
      }, ValidationError);
      return;
    }
    checkTask(candidate, authorityKey);
    assert.equal(hashTask(candidate).toString("hex"), expected.taskDigest);
    assert.equal(hashPolicy(candidate.policy).toString("hex"), expected.policyDigest);
    assert.ok(Math.abs(computeCost(candidate.policy) - expected.cost) < 1e-9);
    assert.ok(Math.abs(computeBudget(candidate.policy) - expected.budget) < 1e-9);
    assert.ok(Math.abs(computeFailureCost(candidate.policy) - expected.failureCost) < 1e-16);
  });
}

test("a policy whose encryption parameters have no proof is rejected", () => {
  const policy = { ...task.policy, noiseMultiplier: 2000 };
  deriveParameters(createSpec(policy, policy.minRosterSize));
  checkPolicy(task.policy);
  assert.throws(() => {
    checkPolicy(policy);
  }, /candidate_count/);
});

test("the binomial tail matches a count of outcomes", () => {
  assert.ok(Math.abs(computeBinomialTail(18, 20, 0.5) * 2 ** 20 - (190 + 20 + 1)) < 1e-9);
  assert.equal(computeBinomialTail(18, 17, 0.5), 0);
});

const childChain = { ...task.chain, ancestors: [{ id: computeTaskId(task), signingUnixNano: 0n }] };

const { descents } = loadVectors("tasks") as {
  descents: ({ valid: boolean } & Record<"name" | "storedTask" | "storedTaskId" | "task", string>)[];
};
for (const expected of descents) {
  test(`tasks.json, descent: ${expected.name}`, () => {
    const stored = decodeMessage(messages.Task, decodeHex(expected.storedTask));
    const checkCase = () => {
      checkTaskSuccession(decodeMessage(messages.Task, decodeHex(expected.task)), stored);
    };
    assert.equal(computeTaskId(stored).toString("hex"), expected.storedTaskId);
    if (expected.valid) checkCase();
    else assert.throws(checkCase, /does not descend/);
  });
}

test("rollbacks and rounds outside the policy are rejected", () => {
  const { policy, revocations } = task;
  for (const change of [
    { policy: { ...policy, sequence: policy.sequence - 1 } },
    { policy: { ...policy, epsilon: 5 } },
    { revocations: { ...revocations, sequence: revocations.sequence - 1 } },
    { revocations: { ...revocations, sequence: revocations.sequence + 1, meterIds: [] } },
    { lease: { ...task.lease, addresses: [] } },
  ]) {
    assert.throws(() => {
      checkTaskSuccession({ ...task, chain: childChain, ...change }, task);
    }, ValidationError);
  }
  for (const invalidRound of [round + (1n << 32n), (round >> 32n) << 32n]) {
    assert.throws(() => {
      checkRoundId({ task, round: invalidRound });
    }, ValidationError);
  }
  assert.throws(() => {
    checkBundle(bundle, policy, bundle);
  }, /not above the stored one/);
});

test("a task older than the enrollment is rejected", () => {
  const current = {
    ...credential,
    firstSequence: task.policy.sequence + 1,
    minRevocationSequence: task.revocations.sequence,
  };
  checkEnrollment(task, current);
  for (const field of ["firstSequence", "minRevocationSequence"] as const) {
    assert.throws(() => {
      checkEnrollment(task, { ...current, [field]: current[field] + 1 });
    }, ValidationError);
  }
});

test("a pilot of other meters is rejected", () => {
  assert.throws(() => {
    checkEnrollment(task, { ...credential, meterId: credential.meterId + 1 });
  }, /does not name/);
});

test("round.json: the meter's messages", () => {
  const identity = { keys: deriveKeys(decodeHex(roundVectors.meterSeed)), credential };
  const headerHash = decodeHex(roundVectors.headerHash);
  checkRoundId(context);
  checkBundle(bundle, task.policy, null);
  assert.equal(hashBundle(bundle).toString("hex"), roundVectors.bundleDigest);
  assert.equal(
    messages.CheckIn.encode(signCheckIn(identity, context, headerHash)).toString("hex"),
    roundVectors.checkIn,
  );

  const roundKey = decodeMessage(messages.RoundKey, decodeHex(roundVectors.roundKey));
  const { certificateDigest, parameters, countKey } = verifyRoundKey(roundKey, context, bundle, authorityKey);
  assert.equal(certificateDigest.toString("hex"), roundVectors.certificateDigest);

  const { counts } = decodeMessage(messages.UploadRecord, decodeHex(roundVectors.record));
  const ciphertext = decodeHex(encryption.ciphertext);
  const countContext = hashCountContext(context, certificateDigest, credential.meterId);
  const { noisedCounts } = encryption.inputs;
  const encryptedCounts = encryptCounts({
    parameters,
    countKey,
    countContext,
    noisedCounts,
    seed: computeSha256(ciphertext),
  });
  assert.deepEqual(encryptedCounts, counts.subarray(-encryptedCounts.length));
  const { record, recordDigest } = signRecord(identity, context, certificateDigest, {
    headerHash,
    counts,
    ciphertext,
  });
  assert.equal(messages.UploadRecord.encode(record).toString("hex"), roundVectors.record);
  assert.equal(recordDigest.toString("hex"), roundVectors.recordDigest);

  const { inputs, ...expected } = roundVectors.attempt;
  const { replicaNonce, attemptCount } = decodeMessage(
    messages.UploadStatus,
    decodeHex(expected.uploadStatus),
  );
  const fields = {
    record,
    replicaNonce,
    attemptIndex: attemptCount,
    commitment: decodeHex(inputs.commitment),
  };
  const attemptId = { meterId: record.meterId, projectionSeed: decodeHex(expected.projectionSeed) };
  const hashes = {
    polynomialHash: decodeHex(inputs.polynomialHash),
    transcriptHash: decodeHex(expected.transcriptDigest),
  };
  assert.deepEqual(
    convertToJson([
      messages.Commitment.encode(signCommitment(identity, recordDigest, fields)),
      messages.Projections.encode(signProjections(identity, attemptId, decodeHex(inputs.projections))),
      messages.PolynomialHash.encode(signPolynomialHash(identity, attemptId, hashes)),
    ]),
    [expected.commitmentMessage, expected.projectionsMessage, expected.polynomialHashMessage],
  );
});

for (const { name, edit } of roundVectors.invalidRoundKeys) {
  test(`round.json: ${name}`, () => {
    const roundKey = decodeMessage(messages.RoundKey, applyEdit(decodeHex(roundVectors.roundKey), edit));
    assert.throws(() => verifyRoundKey(roundKey, context, bundle, authorityKey), ValidationError);
  });
}

test("round.json: receipts", () => {
  const { meterId, ciphertextHash } = decodeMessage(messages.UploadRecord, decodeHex(roundVectors.record));
  const verifyReceipt = (encoding: string) => {
    const receipt = decodeMessage(messages.Receipt, decodeHex(encoding));
    checkReceipt(receipt, { round, meterId, ciphertextHash }, task.policy.receiptKey);
    return receipt;
  };
  assert.equal(
    messages.ReceiptFile.encode(verifyReceipt(roundVectors.receipt)).toString("hex"),
    roundVectors.receiptFile,
  );
  for (const { name, receipt } of roundVectors.invalidReceipts)
    assert.throws(() => verifyReceipt(receipt), ValidationError, name);
});
