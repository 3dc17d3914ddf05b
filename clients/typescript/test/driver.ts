// Runs the contribute command for internal/e2e/typescript_test.go, and prints what it encrypted, which
// the command line never does.
import assert from "node:assert/strict";
import { runContribute } from "../src/commands.js";

const { receiptPath, secrets } = await runContribute(process.argv.slice(2));
assert.ok(secrets !== null, "the upload was encrypted by an earlier process");
const noised = { values: secrets.plaintext.noisedValues, counts: secrets.plaintext.noisedCounts };
console.log(JSON.stringify({ receiptPath, contribution: secrets.contribution, noised }));
