// The meter's keys, the messages that it signs, and signature checks.
import { X509Certificate } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { computeHash, computeRoundHash, computeSha256, type RoundContext } from "./digests.js";
import { int, u32 } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import {
  AttemptId,
  UnsignedCredential,
  UnsignedRecord,
  type CheckIn,
  type Commitment,
  type Credential,
  type PolynomialHash,
  type Projections,
  type Task,
  type UploadRecord,
} from "./messages.js";
import { computeDraw } from "./numbering.js";
import { isSampled, proveDraw } from "./sample.js";

export interface Keys {
  signingSecret: Buffer;
  signingKey: Buffer;
  vrfSecret: Buffer;
  vrfKey: Buffer;
}

export interface Identity {
  keys: Keys;
  credential: Credential;
}

export function deriveKeys(seed: Buffer): Keys {
  const signingSecret = computeHash("meter-signing-key", seed);
  const vrfSecret = computeHash("meter-vrf-key", seed);
  return {
    signingSecret,
    vrfSecret,
    signingKey: Buffer.from(ed25519.getPublicKey(signingSecret)),
    vrfKey: Buffer.from(ed25519.getPublicKey(vrfSecret)),
  };
}

/** Returns the CSV file for the authority. The meter is not eligible for committees. */
export function formatEnrollment(meterId: number, keys: Keys): string {
  const row = [meterId, keys.signingKey.toString("hex"), keys.vrfKey.toString("hex"), false];
  return `meter_id,signing_key,vrf_key,eligible\n${row.join(",")}\n`;
}

export function extractAuthorityKey(trustRoot: Buffer): Buffer {
  return extractCertificateKey(new X509Certificate(trustRoot));
}

export function extractCertificateKey(certificate: X509Certificate): Buffer {
  return certificate.publicKey.export({ type: "spki", format: "der" }).subarray(-32);
}

export function checkSignature(name: string, key: Buffer, digest: Buffer, signature: Buffer): void {
  checkCondition(
    ed25519.verify(signature, digest, key, { zip215: true }),
    `${name} has an invalid signature`,
  );
}

export function checkCredential(credential: Credential, authorityKey: Buffer): void {
  const digest = computeHash("credential", UnsignedCredential.encode(credential));
  checkSignature(`credential of meter ${credential.meterId}`, authorityKey, digest, credential.signature);
}

function signDigest({ keys }: Identity, digest: Buffer): Buffer {
  return Buffer.from(ed25519.sign(digest, keys.signingSecret));
}

export function signCheckIn(identity: Identity, context: RoundContext, headerHash: Buffer): CheckIn {
  const { credential } = identity;
  const commitment = computeRoundHash(context, "commitment", u32.encode(credential.meterId), headerHash);
  const signature = signDigest(identity, computeRoundHash(context, "check-in", commitment));
  const { policy } = context.task;
  const sampleProof = isSampled(policy)
    ? proveDraw(identity, policy, computeDraw(policy, context.round)).proof
    : null;
  return { credential, commitment, signature, ticket: null, sampleProof, takesTurn: false };
}

export function signRecord(
  identity: Identity,
  context: RoundContext,
  certificateDigest: Buffer,
  upload: { headerHash: Buffer; counts: Buffer; ciphertext: Buffer },
): { record: UploadRecord; recordDigest: Buffer } {
  const record = {
    meterId: identity.credential.meterId,
    headerHash: upload.headerHash,
    counts: upload.counts,
    ciphertextHash: computeSha256(upload.ciphertext),
  };
  const recordDigest = computeRoundHash(context, "record", certificateDigest, UnsignedRecord.encode(record));
  return { record: { ...record, signature: signDigest(identity, recordDigest) }, recordDigest };
}

export function signCommitment(
  identity: Identity,
  recordDigest: Buffer,
  fields: Omit<Commitment, "signature">,
): Commitment {
  const { replicaNonce, attemptIndex, commitment } = fields;
  const digest = computeHash(
    "proof-commitment",
    recordDigest,
    replicaNonce,
    int.encode(attemptIndex),
    commitment,
  );
  return { ...fields, signature: signDigest(identity, digest) };
}

export function signProjections(identity: Identity, attempt: AttemptId, projections: Buffer): Projections {
  const digest = computeHash("proof-projections", AttemptId.encode(attempt), projections);
  return { attempt, projections, signature: signDigest(identity, digest) };
}

export function signPolynomialHash(
  identity: Identity,
  attempt: AttemptId,
  { polynomialHash, transcriptHash }: { polynomialHash: Buffer; transcriptHash: Buffer },
): PolynomialHash {
  return { attempt, hash: polynomialHash, signature: signDigest(identity, transcriptHash) };
}

/** Rejects a pilot of other meters, and a task that the authority had replaced when it issued `credential`. */
export function checkEnrollment({ policy, revocations, pilotMeters }: Task, credential: Credential): void {
  const { meterId } = credential;
  checkCondition(
    pilotMeters.length === 0 || pilotMeters.some(({ first, last }) => first <= meterId && meterId <= last),
    `task ${policy.sequence} is a pilot that does not name meter ${meterId}`,
  );
  checkRange("policy.sequence", policy.sequence, credential.firstSequence - 1, Infinity);
  checkRange("revocations.sequence", revocations.sequence, credential.minRevocationSequence, Infinity);
}
