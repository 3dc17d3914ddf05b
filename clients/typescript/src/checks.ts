// The mandatory checks (docs/spec/wire/meter.md, "Checks"). Each throws a ValidationError.
import { computeBudget, computeCost, computeFailureBudget, computeFailureCost } from "./budget.js";
import {
  computeHash,
  computeRoundHash,
  computeSha256,
  computeTaskId,
  hashBundle,
  hashPolicy,
  hashTask,
  type RoundContext,
} from "./digests.js";
import { checkCondition, checkRange } from "./errors.js";
import { checkSignature } from "./identity.js";
import { checkKeyring, isReceiptKeyRetired } from "./keyring.js";
import { checkRecipe, checkPublicData, decodeModels } from "./learning.js";
import {
  Certificate,
  UnsignedReceipt,
  type Announcement,
  type Bundle,
  getPolicyVersion,
  POLICY_VERSION,
  type Policy,
  type Receipt,
  type RoundKey,
  type Task,
} from "./messages.js";
import { computeDraw, computeRoundTimeMs, MAX_CLOCK_OFFSET_MS } from "./numbering.js";
import { createSpec, deriveParameters, type Parameters } from "./parameters.js";
import { getRoundKeyBound, isSampled } from "./sample.js";
import { checkProofExistence } from "./proof/layout.js";
import { checkConfirmations, computeRangeLimit, KEY_HOLDER_DRAW, VERIFIER_DRAW } from "./sortition.js";
import { decodePublicKey } from "./vrf.js";

const MAX_ANCESTOR_COUNT = 8192;

export function checkAnnouncement({ directory }: Announcement): void {
  checkCondition(directory.shards.length > 0, "directory has no shard");
  const groups = [directory.coordinator, ...directory.shards];
  checkCondition(
    groups.every((addresses) => addresses.length > 0),
    "directory has a group without an address",
  );
}

export function checkTask(task: Task, authorityKey: Buffer): void {
  const { policy, revocations, lease, pilotMeters } = task;
  checkRange("policy format version", getPolicyVersion(policy), POLICY_VERSION, POLICY_VERSION);
  checkSignature("policy", authorityKey, hashPolicy(policy), task.policySignature);
  checkSignature("revocation list", authorityKey, hashTask(task), task.revocationsSignature);
  checkRange("revocations.sequence", revocations.sequence, policy.minRevocationSequence, Infinity);
  checkRange("revoked meter count", revocations.meterIds.length, 0, 65_536);
  checkAscending("revocations.meter_ids", revocations.meterIds);
  checkRange("lease address count", lease.addresses.length, 0, 2048);
  checkAscending("lease.addresses", lease.addresses);
  checkRange("pilot range count", pilotMeters.length, 0, 16_384);
  checkAscending(
    "pilot_meters",
    pilotMeters.flatMap(({ first, last }) => (first === last ? [first] : [first, last])),
  );
  decodePublicKey("receipt_key", policy.receiptKey);
  checkKeyring(task.keyring, authorityKey);
  checkCondition(!isReceiptKeyRetired(task.keyring, policy.receiptKey), "the keyring retires receipt_key");
  for (const { lastTaskSequence } of task.keyring.receiptKeys)
    checkRange("last_task_sequence of a retired key", lastTaskSequence, 0, policy.sequence - 1);
  checkRange("ancestor count", task.chain.ancestors.length, 0, MAX_ANCESTOR_COUNT);
  checkPolicy(policy);
}

function checkAscending(name: string, values: number[] | string[]): void {
  checkCondition(
    values.every((value, index) => index === 0 || values[index - 1] < value),
    `${name} is not strictly ascending`,
  );
}

export function checkExpiry({ policy, lease }: Task): void {
  checkCondition(
    Date.now() < Number(lease.expiryUnix) * 1000,
    `task ${policy.sequence} expired at Unix time ${lease.expiryUnix}`,
  );
}

/** Rejects a rollback from the `stored` task. */
export function checkTaskSuccession(task: Task, stored: Task): void {
  checkRange("policy.sequence", task.policy.sequence, stored.policy.sequence, Infinity);
  checkRange("revocations.sequence", task.revocations.sequence, stored.revocations.sequence, Infinity);
  checkCondition(
    task.policy.sequence > stored.policy.sequence ||
      hashPolicy(task.policy).equals(hashPolicy(stored.policy)),
    `policy ${task.policy.sequence} differs from the stored policy with that sequence`,
  );
  const { sequence, meterIds } = task.revocations;
  const revokedIds = new Set(meterIds);
  const omittedIds = stored.revocations.meterIds.filter((meterId) => !revokedIds.has(meterId));
  const remedy = "the authority's directory is an older copy, which `blindcohort authority recover` updates";
  checkCondition(
    omittedIds.length === 0,
    `revocation list ${sequence} omits revoked meters, starting with ${omittedIds.slice(0, 10).join(" ")}: ${remedy}`,
  );
  checkCondition(
    task.policy.sequence > stored.policy.sequence ||
      sequence > stored.revocations.sequence ||
      hashTask(task).equals(hashTask(stored)),
    `revocation list ${sequence} already has different content or a different lease: ${remedy}`,
  );
  checkCondition(
    isDescendant(task, stored),
    `task ${task.policy.sequence} does not descend from the stored task: ${remedy}`,
  );
}

/** The rule of docs/spec/wire/chain.md, for a `task` that has a chain. */
function isDescendant(task: Task, stored: Task): boolean {
  const storedId = computeTaskId(stored);
  const hasChain = getPolicyVersion(stored.policy) >= 5;
  const { signingUnixNano } = hasChain ? stored.chain : stored.policy;
  return (
    computeTaskId(task).equals(storedId) ||
    task.chain.ancestors.some(({ id }) => id.equals(storedId)) ||
    signingUnixNano < task.chain.overrideUnixNano ||
    (!hasChain && signingUnixNano <= task.chain.omittedUnixNano)
  );
}

export function checkPolicy(policy: Policy): void {
  const { minRosterSize, maxRosterSize, minEligibleCount, stolenKeyBound } = policy;
  const rangeLimit = computeRangeLimit(minEligibleCount);
  checkRecipe(policy.recipe);
  checkRange("epsilon", policy.epsilon, 0.01, 100);
  checkRange("delta", policy.delta, 1e-30, 1e-3);
  checkRange("noise_multiplier", policy.noiseMultiplier, Number.MIN_VALUE, 1e6);
  checkRange("min_upload_fraction", policy.minUploadFraction, 0.01, 1);
  checkRange("max_participations", policy.maxParticipations, 1, 100_000);
  checkRange(
    "max_participations * cost",
    policy.maxParticipations * computeCost(policy),
    0,
    computeBudget(policy),
  );
  checkRange("min_eligible_count", minEligibleCount, KEY_HOLDER_DRAW + VERIFIER_DRAW, minRosterSize);
  checkRange("max_roster_size", maxRosterSize, minRosterSize, Math.min(4_000_000, 19_200 * rangeLimit));
  checkRange("stolen_key_bound", stolenKeyBound, 0, 4_000_000);
  const minContributorCount = Math.floor(policy.minUploadFraction * minRosterSize);
  checkRange("stolen keys in a round", getRoundKeyBound(policy), 0, minContributorCount - 1);
  checkSample(policy);
  checkRange("max_round", policy.maxRound, 1, Infinity);
  checkRange("share_lifetime in seconds", Number(policy.shareLifetime) / 1e9, 60, 86_400);
  checkRange("draw_interval in seconds", Number(policy.drawInterval) / 1e9, 1, 10_800);
  checkCondition(policy.drawInterval % 1_000_000_000n === 0n, "draw_interval is not whole seconds");
  const ticketProbability = (isSampled(policy) ? policy.sampleFraction : 1) / minEligibleCount;
  const captureProbability =
    computeBinomialTail(20, stolenKeyBound, KEY_HOLDER_DRAW * ticketProbability) +
    rangeLimit * computeBinomialTail(18, stolenKeyBound, VERIFIER_DRAW * ticketProbability) +
    (isSampled(policy)
      ? computeBinomialTail(policy.sampledKeyBound + 1, stolenKeyBound, policy.sampleFraction)
      : 0);
  checkRange("committee capture probability", policy.maxRound * captureProbability, 0, 2 ** -20);
  const failureProbability = policy.maxParticipations * computeFailureCost(policy);
  checkRange("max_participations * failure_cost", failureProbability, 0, computeFailureBudget(policy));
  checkProofExistence(deriveParameters(createSpec(policy, minRosterSize)));
}

function checkSample(policy: Policy): void {
  checkRange("sampled_key_bound", policy.sampledKeyBound, 0, isSampled(policy) ? policy.stolenKeyBound : 0);
  if (!isSampled(policy)) return;
  checkRange("sample_fraction", policy.sampleFraction, 1e-4, 1 - 2 ** -53);
  checkRange("draw_interval with a sample, in seconds", Number(policy.drawInterval) / 1e9, 5, Infinity);
}

/** Returns the probability of at least `minSuccessCount` successes, which must be 1 or more. */
export function computeBinomialTail(
  minSuccessCount: number,
  trialCount: number,
  probability: number,
): number {
  const logOdds = Math.log(probability / (1 - probability));
  let logTerm = trialCount * Math.log1p(-probability);
  let tail = 0;
  for (let successCount = 1; successCount <= trialCount; successCount++) {
    logTerm += Math.log((trialCount - successCount + 1) / successCount) + logOdds;
    if (successCount >= minSuccessCount) tail += Math.exp(logTerm);
  }
  return tail;
}

export function checkRoundId({ task: { policy }, round }: RoundContext): void {
  checkRange("policy sequence of the round ID", Number(round >> 32n), policy.sequence, policy.sequence);
  checkRange("round_number", Number(BigInt.asUintN(32, round)), 1, Infinity);
  checkRange("draw", computeDraw(policy, round), 0, policy.maxRound - 1);
}

export function checkVersionTime({ task: { policy }, round }: RoundContext): void {
  checkCondition(
    computeRoundTimeMs(policy, round) - Date.now() <= MAX_CLOCK_OFFSET_MS,
    `bundle version ${round} is over an hour ahead of the clock`,
  );
}

export function checkBundle(bundle: Bundle, policy: Policy, stored: Bundle | null): void {
  checkCondition(
    stored === null || bundle.version > stored.version,
    `bundle version ${bundle.version} is not above the stored one`,
  );
  checkRange(
    "policy sequence of the bundle",
    Number(bundle.version >> 32n),
    policy.sequence,
    policy.sequence,
  );
  checkRange("step", bundle.step, 1, Infinity);
  decodeModels(bundle.models, policy.recipe);
  checkPublicData(bundle.publicData);
}

/** Checks the round key, and returns what the upload needs from its certificate. */
export function verifyRoundKey(
  { certificate, publicKey, confirmations }: RoundKey,
  context: RoundContext,
  bundle: Bundle,
  authorityKey: Buffer,
): { certificateDigest: Buffer; parameters: Parameters; latticeKey: Buffer; countKey: Buffer } {
  const { policy } = context.task;
  const certificateDigest = computeRoundHash(context, "certificate", Certificate.encode(certificate));
  checkCondition(
    computeSha256(publicKey).equals(certificate.publicKeyHash),
    "public_key does not match public_key_hash",
  );
  const confirmationDigest = computeRoundHash(context, "confirmation", certificateDigest);
  checkConfirmations(confirmations, confirmationDigest, context, authorityKey);
  checkCondition(
    hashBundle(bundle).equals(certificate.bundleDigest),
    `bundle_digest is not that of bundle ${bundle.version}`,
  );
  checkRange("roster_size", certificate.rosterSize, policy.minRosterSize, policy.maxRosterSize);
  const parameters = deriveParameters(createSpec(policy, certificate.rosterSize));
  const size = parameters.publicKeySize + 32 * parameters.slotCount;
  checkRange("public_key size", publicKey.length, size, size);
  checkRange("public_key version", publicKey[0], 1, 1);
  const latticeKey = publicKey.subarray(0, parameters.publicKeySize);
  return { certificateDigest, parameters, latticeKey, countKey: publicKey.subarray(latticeKey.length) };
}

export function checkReceipt(receipt: Receipt, expected: UnsignedReceipt, receiptKey: Buffer): void {
  const encoding = UnsignedReceipt.encode(receipt);
  checkCondition(
    encoding.equals(UnsignedReceipt.encode(expected)),
    `receipt of meter ${receipt.meterId} in round ${receipt.round} is for another upload`,
  );
  checkSignature("receipt", receiptKey, computeHash("receipt", encoding), receipt.signature);
}
