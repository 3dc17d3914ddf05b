// Runs the contribute command for internal/tests/e2e/typescript_test.go, and prints what it encrypted, which
// the command line never does. It loses the first response to each step of the proof, so that the
// client repeats requests and fails over with real replicas.
import assert from "node:assert/strict";
import { runContribute } from "../src/commands.js";
import { createHttpsTransport, RetryableError, type Transport } from "../src/transport.js";

const lossyRoutes = new Set(["commitments", "projections", "polynomial-hashes", "ciphertexts"]);
let presentationCount = 0;

function createLossyTransport(...settings: Parameters<typeof createHttpsTransport>): Transport {
  const transport = createHttpsTransport(...settings);
  return async (address, request, timeoutMs) => {
    const response = await transport(address, request, timeoutMs);
    if (request.receipt) presentationCount++;
    const route = request.path.split("/")[3];
    if (lossyRoutes.delete(route))
      throw new RetryableError(`${address}: lost response to ${route}`, "broken");
    return response;
  };
}

const { receiptPath, secrets } = await runContribute(process.argv.slice(2), createLossyTransport);
assert.deepEqual([...lossyRoutes], [], "routes that the client did not use");
assert.ok(presentationCount > 0, "no server has answered a poll with the receipt");
assert.ok(secrets !== null, "the upload was encrypted by an earlier process");
const noised = { values: secrets.plaintext.noisedValues, counts: secrets.plaintext.noisedCounts };
console.log(JSON.stringify({ receiptPath, contribution: secrets.contribution, noised }));
