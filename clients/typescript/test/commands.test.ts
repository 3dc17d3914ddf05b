import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import fs, { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { join } from "node:path";
import { test } from "node:test";
import { readUpdate, runContribute } from "../src/commands.js";
import { decodeMessage } from "../src/encoding.js";
import { extractAuthorityKey } from "../src/identity.js";
import { Credential, Phase, Receipt, ReceiptFile } from "../src/messages.js";
import { Storage } from "../src/storage.js";
import type { Transport } from "../src/transport.js";
import { crash, createStateDirectory, getDefaultResponse, runMeter } from "./scripted-round.js";
import { authorityKey, credential, decodeHex, round, roundVectors } from "./vectors.js";

/** Returns a certificate with the key of the vectors' authority. Its signature is invalid. */
function createTrustRoot(): Buffer {
  const path = new URL("../../../../testdata/released/39375743/authority/trust.pem", import.meta.url);
  const certificate = Buffer.from(new X509Certificate(readFileSync(path)).raw);
  authorityKey.copy(certificate, certificate.indexOf(extractAuthorityKey(certificate)));
  return certificate;
}

/** Writes the trust file into the state directory, and returns the arguments of contribute. */
function prepareArguments(directory: string): string[] {
  const trustPath = join(directory, "trust");
  writeFileSync(trustPath, createTrustRoot());
  const flags = {
    state: directory,
    trust: trustPath,
    credential: Credential.encode(credential).toString("hex"),
    update: join(directory, "update.json"),
    server: "seed.invalid:1",
  };
  return Object.entries(flags).map(([name, value]) => `--${name}=${value}`);
}

test("contribute erases the witness of a stored receipt without any server", async (t) => {
  const directory = createStateDirectory(t);
  const interrupted = runMeter(directory, ({ path }) => {
    if (path.endsWith("/records")) throw crash;
    return null;
  });
  await assert.rejects(interrupted, crash);
  const receiptPath = join(directory, `${round}.receipt`);
  writeFileSync(receiptPath, ReceiptFile.encode(decodeMessage(Receipt, decodeHex(roundVectors.receipt))));
  const args = prepareArguments(directory);
  const outcome = await runContribute([...args, "--timeout=1"], () => () => Promise.reject(crash));
  assert.equal(outcome.receiptPath, receiptPath);
  assert.equal(Storage.open(directory).state.pendingUpload, null);
});

for (const heldPrefix of ["/task/", `/announcement/${round}/${Phase.checkIn}`, `/rounds/${round}/key`])
  test(`a second contribute takes over from one that waits for ${heldPrefix}`, async (t) => {
    const directory = createStateDirectory(t);
    const args = prepareArguments(directory);
    const transport: Transport = (_, request) =>
      request.path.endsWith("/records")
        ? Promise.reject(crash)
        : Promise.resolve(getDefaultResponse(request));
    let chargedState: Buffer | undefined;
    const first = runContribute(args, () => async (address, request, timeoutMs) => {
      assert.ok(chargedState === undefined || request.method === "GET", `the first has sent ${request.path}`);
      if (request.path.startsWith(heldPrefix)) {
        await assert.rejects(
          runContribute(args, () => transport),
          crash,
        );
        chargedState = readFileSync(join(directory, "state"));
      }
      return transport(address, request, timeoutMs);
    });
    await assert.rejects(first, /another `contribute` has taken over/);
    assert.deepEqual(readFileSync(join(directory, "state")), chargedState);
    assert.equal(Storage.open(directory).state.taskChargeCount, 1);
    assert.deepEqual(readdirSync(directory), ["state", "trust"]);
  });

test("a takeover syncs the state that an earlier process has only renamed", (t) => {
  const directory = createStateDirectory(t);
  const syncedInodes: number[] = [];
  t.mock.method(fs, "fsyncSync", (descriptor: number) => syncedInodes.push(fs.fstatSync(descriptor).ino));
  syncBuiltinESMExports();
  t.after(() => {
    t.mock.restoreAll();
    syncBuiltinESMExports();
  });
  Storage.takeOver(directory).close();
  assert.deepEqual(syncedInodes, [fs.statSync(directory).ino]);
});

test("an update file may start with a byte order mark", (t) => {
  const path = join(createStateDirectory(t), "update.json");
  writeFileSync(path, '\ufeff{ "slot": 1, "values": [0.5] }');
  assert.deepEqual(readUpdate(path), { slot: 1, values: Float32Array.of(0.5) });
});

test("contribute refuses a --server without a valid port", async () => {
  for (const address of ["host", "host:", "host:x", "host:65536", ":7000", "::1", "https://host:7000"])
    await assert.rejects(runContribute(["--server", "host:7000", "--server", address]), /expected HOST:PORT/);
  for (const address of ["shard-0.example:443", "127.0.0.1:65535", "[::1]:7000"])
    await assert.rejects(runContribute(["--server", address]), /--trust is required/);
});
