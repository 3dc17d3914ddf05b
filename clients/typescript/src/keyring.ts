// Revoked certificates and retired receipt keys (docs/spec/wire/keyring.md).
import type { X509Certificate } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { computeHash } from "./digests.js";
import { decodeMessage } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import { checkSignature, extractCertificateKey } from "./identity.js";
import { EMPTY_KEYRING, Keyring, UnsignedKeyring } from "./messages.js";

function hashKeyring(keyring: Keyring): Buffer {
  return computeHash("keyring", UnsignedKeyring.encode(keyring));
}

export function checkKeyring(keyring: Keyring, authorityKey: Buffer): void {
  if (keyring.sequence === 0) return;
  for (const list of [keyring.revokedKeys, keyring.revokedNames, keyring.receiptKeys])
    checkRange("length of a keyring's list", list.length, 0, 1024);
  checkSignature("keyring", authorityKey, hashKeyring(keyring), keyring.signature);
}

/** Returns the checked keyring of a trust file. */
export function extractKeyring(trustFile: Buffer, authorityKey: Buffer): Keyring {
  const block = /-----BEGIN BLINDCOHORT KEYRING V1-----([^-]*)/.exec(trustFile.toString());
  const keyring = block === null ? EMPTY_KEYRING : decodeMessage(Keyring, Buffer.from(block[1], "base64"));
  checkKeyring(keyring, authorityKey);
  return keyring;
}

export function isReceiptKeyRetired({ receiptKeys }: Keyring, receiptKey: Buffer): boolean {
  return receiptKeys.some(({ key }) => key.equals(receiptKey));
}

function isKeyRevoked({ revokedKeys }: Keyring, certificateKey: Buffer): boolean {
  return revokedKeys.some((key) => key.equals(certificateKey));
}

function isNameRevoked({ revokedNames }: Keyring, name: string, issuanceSequence: number): boolean {
  return revokedNames.some((revoked) => revoked.name === name && issuanceSequence < revoked.sequence);
}

function includesRevocation(keyring: Keyring, revoked: Keyring["revokedNames"][number]): boolean {
  return (
    keyring.revokedNames.some((entry) => isDeepStrictEqual(entry, revoked)) ||
    isNameRevoked(keyring, revoked.name, revoked.sequence)
  );
}

/** Reports whether `next` equals `current`, or is later and has all its revocations and retirements. */
export function isSuccessor(next: Keyring, current: Keyring): boolean {
  if (next.sequence <= current.sequence) return hashKeyring(next).equals(hashKeyring(current));
  return (
    current.revokedKeys.every((key) => isKeyRevoked(next, key)) &&
    current.revokedNames.every((revoked) => includesRevocation(next, revoked)) &&
    current.receiptKeys.every(({ key }) => isReceiptKeyRetired(next, key))
  );
}

/** Rejects a certificate that TLS has verified, if it has since expired or is revoked. */
export function checkServer(certificate: X509Certificate, keyring: Keyring): void {
  const name = certificate.subject.replace("CN=", "");
  const issuanceSequence = Number(/URI:blindcohort:(\d+)/.exec(certificate.subjectAltName ?? "")?.[1] ?? 0);
  checkCondition(Date.now() <= Date.parse(certificate.validTo), `certificate ${name} has expired`);
  checkCondition(
    !isKeyRevoked(keyring, extractCertificateKey(certificate)) &&
      !isNameRevoked(keyring, name, issuanceSequence),
    `certificate ${name} is revoked`,
  );
}
