// The commands of the command line, as functions of their arguments.
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { decodeMessage } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import { deriveKeys, extractAuthorityKey, formatEnrollment } from "./identity.js";
import { extractKeyring } from "./keyring.js";
import { Credential } from "./messages.js";
import { Meter, type Outcome, type Update } from "./meter.js";
import { Storage } from "./storage.js";
import { createHttpsTransport } from "./transport.js";

const stringOption = { type: "string" } as const;

function requireOption<T>(name: string, value: T | undefined): T {
  checkCondition(value !== undefined, `--${name} is required`);
  return value;
}

function parseInteger(name: string, text: string, minimum: number, maximum: number): number {
  checkCondition(/^\d+$/.test(text), `--${name} is "${text}", expected an integer`);
  checkRange(`--${name}`, Number(text), minimum, maximum);
  return Number(text);
}

function checkServerAddress(address: string): void {
  const port = /^(?:[\w.-]+|\[[\da-f:.]+\]):(\d+)$/i.exec(address)?.[1];
  checkCondition(Number(port) <= 65535, `--server is "${address}", expected HOST:PORT`);
}

export function readUpdate(path: string): Update {
  const { slot, values } = JSON.parse(new TextDecoder().decode(readFileSync(path))) as Record<
    string,
    unknown
  >;
  checkCondition(
    typeof slot === "number" && Array.isArray(values),
    `${path} lacks a numeric "slot" or an array "values"`,
  );
  return { slot, values: Float32Array.from(values, (value) => (typeof value === "number" ? value : NaN)) };
}

/** Creates the keys unless they exist, and returns the enrollment file. */
export function runEnroll(args: string[]): string {
  const { values } = parseArgs({ args, options: { state: stringOption, "meter-id": stringOption } });
  const meterId = parseInteger("meter-id", requireOption("meter-id", values["meter-id"]), 0, 2 ** 32 - 1);
  const storage = Storage.openOrCreate(requireOption("state", values.state));
  return formatEnrollment(meterId, deriveKeys(storage.state.seed));
}

/** Contributes to one round, and returns when that ends. Tests inject faults through `createTransport`. */
export async function runContribute(
  args: string[],
  createTransport = createHttpsTransport,
): Promise<Outcome> {
  const { values } = parseArgs({
    args,
    options: {
      state: stringOption,
      trust: stringOption,
      credential: stringOption,
      update: stringOption,
      server: { type: "string", multiple: true },
      timeout: { type: "string", default: "86400" },
    },
  });
  const addresses = requireOption("server", values.server);
  addresses.forEach(checkServerAddress);
  const trustRoot = readFileSync(requireOption("trust", values.trust));
  const updatePath = requireOption("update", values.update);
  const signal = AbortSignal.timeout(1000 * parseInteger("timeout", values.timeout, 1, 2_000_000));
  const storage = Storage.takeOver(requireOption("state", values.state));
  try {
    const authorityKey = extractAuthorityKey(trustRoot);
    storage.adoptKeyring(extractKeyring(trustRoot, authorityKey));
    const meter = new Meter({
      storage,
      authorityKey,
      credential: decodeMessage(
        Credential,
        Buffer.from(requireOption("credential", values.credential), "hex"),
      ),
      addresses,
      getUpdate: () => readUpdate(updatePath),
      transport: createTransport(trustRoot, signal, () => storage.state.keyring),
      signal,
      log: console.error,
    });
    const receiptPath = storage.finishReceiptedUpload();
    let outcome: Outcome | undefined = receiptPath === null ? undefined : { receiptPath, secrets: null };
    try {
      if (outcome === undefined) {
        await meter.presentReceipt(); // of a run that was interrupted
        outcome = await meter.obtainReceipt();
      }
      await meter.presentReceipt();
    } catch (error) {
      if (!signal.aborted) throw error;
      checkCondition(outcome !== undefined, `no receipt within --timeout ${values.timeout} seconds`);
      console.error(`the receipt's round has not ended within --timeout ${values.timeout} seconds`);
    }
    return outcome;
  } finally {
    storage.close();
  }
}
