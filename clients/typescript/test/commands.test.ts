import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { runContribute } from "../src/commands.js";
import { decodeMessage } from "../src/encoding.js";
import { extractAuthorityKey } from "../src/identity.js";
import { Credential, Receipt, ReceiptFile } from "../src/messages.js";
import { Storage } from "../src/storage.js";
import { crash, createStateDirectory, runMeter } from "./scripted-round.js";
import { authorityKey, credential, decodeHex, round, roundVectors } from "./vectors.js";

/** Returns a certificate with the key of the vectors' authority. Its signature is invalid. */
function createTrustRoot(): Buffer {
  const path = new URL("../../../../testdata/released/39375743/authority/trust.pem", import.meta.url);
  const certificate = Buffer.from(new X509Certificate(readFileSync(path)).raw);
  authorityKey.copy(certificate, certificate.indexOf(extractAuthorityKey(certificate)));
  return certificate;
}

test("contribute erases the witness of a stored receipt without any server", async (t) => {
  const directory = createStateDirectory(t);
  const interrupted = runMeter(directory, ({ path }) => {
    if (path.endsWith("/records")) throw crash;
    return null;
  });
  await assert.rejects(interrupted, crash);
  const [trustPath, receiptPath] = [join(directory, "trust"), join(directory, `${round}.receipt`)];
  writeFileSync(trustPath, createTrustRoot());
  writeFileSync(receiptPath, ReceiptFile.encode(decodeMessage(Receipt, decodeHex(roundVectors.receipt))));
  const flags = {
    state: directory,
    trust: trustPath,
    credential: Credential.encode(credential).toString("hex"),
    update: "update.json",
    server: "seed.invalid:1",
  };
  const args = Object.entries(flags).map(([name, value]) => `--${name}=${value}`);
  const outcome = await runContribute([...args, "--timeout=1"], () => () => Promise.reject(crash));
  assert.equal(outcome.receiptPath, receiptPath);
  assert.equal(Storage.open(directory).state.pendingUpload, null);
});

test("contribute refuses a --server without a valid port", async () => {
  for (const address of ["host", "host:", "host:x", "host:65536", ":7000", "::1", "https://host:7000"])
    await assert.rejects(runContribute(["--server", "host:7000", "--server", address]), /expected HOST:PORT/);
  for (const address of ["shard-0.example:443", "127.0.0.1:65535", "[::1]:7000"])
    await assert.rejects(runContribute(["--server", address]), /--trust is required/);
});
