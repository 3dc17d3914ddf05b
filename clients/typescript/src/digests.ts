// Domain-separated hashes (docs/spec/wire.md and docs/spec/wire/messages.md).
import { createHash } from "node:crypto";
import { u32, u64 } from "./encoding.js";
import {
  Bundle,
  Chain,
  EMPTY_KEYRING,
  getPolicyVersion,
  Keyring,
  Lease,
  MeterRanges,
  Policy,
  Revocations,
  type Task,
} from "./messages.js";

/** A round and the task that governs it. */
export interface RoundContext {
  task: Task;
  round: bigint;
}

export function computeSha256(...parts: Uint8Array[]): Buffer {
  return createHash("sha256").update(Buffer.concat(parts)).digest();
}

export function computeSha512(...parts: Uint8Array[]): Buffer {
  return createHash("sha512").update(Buffer.concat(parts)).digest();
}

export function encodeLabel(label: string): Buffer {
  return Buffer.from(`blindcohort/1/${label}\0`);
}

/** The specification's `Hash`. */
export function computeHash(label: string, ...parts: Uint8Array[]): Buffer {
  return computeSha256(encodeLabel(label), ...parts);
}

/** The specification's `RoundHash`. */
export function computeRoundHash(
  { task, round }: RoundContext,
  label: string,
  ...parts: Uint8Array[]
): Buffer {
  return computeHash(label, hashTask(task), u64.encode(round), ...parts);
}

export function hashPolicy(policy: Policy): Buffer {
  return computeHash("policy", Policy.encode(policy));
}

export function hashTask(task: Task): Buffer {
  const { policy, revocations, lease, pilotMeters, keyring, chain } = task;
  // Each version after the first has added one field.
  const addedFields = [
    Lease.encode(lease),
    MeterRanges.encode(pilotMeters),
    Keyring.encode(keyring),
    Chain.encode(chain),
  ];
  return computeHash(
    "task",
    Policy.encode(policy),
    Revocations.encode(revocations),
    ...addedFields.slice(0, getPolicyVersion(policy) - 1),
  );
}

export function computeTaskId(task: Task): Buffer {
  return hashTask({ ...task, keyring: EMPTY_KEYRING });
}

/** Returns the value of the `Stored-Bundle` header. */
export function formatStoredBundle(task: Task, bundle: Bundle | null): string {
  const firstVersion = BigInt(task.policy.sequence) << 32n;
  if (bundle === null || bundle.version < firstVersion) return `${firstVersion}-0`;
  const digest = computeSha256(Bundle.encode(bundle).subarray(8));
  return `${bundle.version}-${digest.readBigUInt64BE().toString(16)}`;
}

export function hashBundle(bundle: Bundle): Buffer {
  return computeHash("bundle", Bundle.encode(bundle));
}

export function hashCountContext(context: RoundContext, certificateDigest: Buffer, meterId: number): Buffer {
  return computeRoundHash(context, "count-context", certificateDigest, u32.encode(meterId));
}
