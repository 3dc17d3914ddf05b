// Shard assignment, role draws and key-holder quorums (docs/spec/wire/messages.md).
import { computeSha256, type RoundContext } from "./digests.js";
import { u32 } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import { checkCredential, checkEnrollment, checkSignature } from "./identity.js";
import type { Policy, Vote } from "./messages.js";
import { computeDraw } from "./numbering.js";
import { hashDraw, isInSample } from "./sample.js";
import { verifyVrfProof } from "./vrf.js";

/** The expected numbers of key holders, and of verifiers of one range, among `min_eligible_count` meters. */
export const KEY_HOLDER_DRAW = 140;
export const VERIFIER_DRAW = 64;

export function computePartition(meterId: number, count: number): number {
  return Number(computeSha256(u32.encode(meterId)).readBigUInt64BE() % BigInt(count));
}

export function computeRangeLimit(minEligibleCount: number): number {
  return Math.min(256, Math.floor((minEligibleCount - KEY_HOLDER_DRAW) / VERIFIER_DRAW));
}

export function computeSortitionInput(policy: Policy, round: bigint): Buffer {
  return hashDraw(policy, computeDraw(policy, round));
}

export function isKeyHolder(vrfOutput: Buffer, minEligibleCount: number): boolean {
  return (vrfOutput.readBigUInt64BE() * BigInt(minEligibleCount)) >> 64n < KEY_HOLDER_DRAW;
}

export function checkConfirmations(
  confirmations: Vote[],
  digest: Buffer,
  context: RoundContext,
  authorityKey: Buffer,
): void {
  const { policy, revocations } = context.task;
  const input = computeSortitionInput(policy, context.round);
  const voterIds = new Set<number>();
  checkRange("confirmation count", confirmations.length, 20, 100);
  for (const { credential, proof, signature } of confirmations) {
    const voter = `voter ${credential.meterId}`;
    checkCondition(!voterIds.has(credential.meterId), `${voter} is repeated`);
    voterIds.add(credential.meterId);
    checkCredential(credential, authorityKey);
    checkCondition(!revocations.meterIds.includes(credential.meterId), `${voter} is revoked`);
    checkEnrollment(context.task, credential);
    checkCondition(
      credential.eligible && credential.firstSequence <= policy.sequence,
      `${voter} is not eligible`,
    );
    const output = verifyVrfProof(credential.vrfKey, input, proof);
    checkCondition(isInSample(policy, credential, output), `${voter} is not in the sample`);
    checkCondition(isKeyHolder(output, policy.minEligibleCount), `${voter} is not a key holder`);
    checkSignature(`vote of ${voter}`, credential.signingKey, digest, signature);
  }
}
