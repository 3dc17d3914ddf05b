// The state directory (docs/spec/wire/meter.md, "Durable state").
import { randomBytes } from "node:crypto";
import {
  closeSync,
  existsSync,
  fsyncSync,
  mkdirSync,
  mkdtempSync,
  openSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { join } from "node:path";
import { computeSha256 } from "./digests.js";
import {
  bytes,
  decodeMessage,
  defineAbsent,
  defineFixedBytes,
  defineList,
  defineOptional,
  defineStruct,
  defineVersions,
  f64,
  i32,
  i64,
  int,
  u32,
  u64,
  type Codec,
  type Decoded,
} from "./encoding.js";
import { checkCondition } from "./errors.js";
import { isSuccessor } from "./keyring.js";
import { Bundle, EMPTY_KEYRING, Keyring, ReceiptFile, Task, UploadRecord, type Receipt } from "./messages.js";

const CHECKSUM_SIZE = 32;
const TEMPORARY_SUFFIX = ".tmp";
const WRITER_PREFIX = "writer-";
const RECEIPT_SUFFIX = ".receipt";
const LOST_STATE_REMEDY =
  "Put the file back if it was moved, but never an older copy. Otherwise have the authority revoke the meter, " +
  "and enroll it under a new ID in an empty directory when the authority next resets the privacy budgets";

const Witness: Codec<Int32Array> = {
  encode: (entries) => defineList(i32).encode([...entries]),
  read: (reader) => Int32Array.from(defineList(i32).read(reader)),
};

/** What an attempt needs besides the ciphertext and the stored task, which is that of the upload's round. */
const ProofInputs = defineStruct({
  encryptionTimeMs: i64,
  rosterSize: int,
  publicKey: bytes,
  witness: Witness,
});
export type ProofInputs = Decoded<typeof ProofInputs>;

const uploadFields = {
  round: u64,
  shardIndex: int,
  receiptKey: defineFixedBytes(32),
  record: UploadRecord,
  ciphertext: bytes,
};
const PendingUpload = defineStruct({
  ...uploadFields,
  recordDigest: defineFixedBytes(32),
  commitmentCount: int,
  proofInputs: defineOptional(ProofInputs),
});
export type PendingUpload = Decoded<typeof PendingUpload>;

/** An upload of state version 1 has no witness, so it is discarded. Its charge stays. */
const discardedUpload: Codec<PendingUpload | null> = {
  encode: () => Buffer.of(0),
  read(reader) {
    defineOptional(defineStruct(uploadFields)).read(reader);
    return null;
  },
};

function defineState(version: number) {
  // The seed shares a file with the budget, so that losing the budget also loses the identity.
  return defineStruct({
    seed: defineFixedBytes(32),
    task: defineOptional(Task),
    bundle: defineOptional(Bundle),
    budgetEpoch: u32,
    spent: f64,
    spentDelta: version >= 2 ? f64 : defineAbsent(0),
    lastEncryptedRound: u64,
    pendingUpload: version >= 2 ? defineOptional(PendingUpload) : discardedUpload,
    /** Encryptions under the policy of lastEncryptedRound. */
    taskChargeCount: version >= 3 ? int : defineAbsent(0),
    /** The newest one, which may be that of the trust file or of a refused task. */
    keyring: version >= 4 ? Keyring : defineAbsent(EMPTY_KEYRING),
    /** A successor of `task` that does not admit the meter, such as a pilot of other meters. */
    refusedTask: version >= 5 ? defineOptional(Task) : defineAbsent<Task | null>(null),
  });
}
export type State = Decoded<ReturnType<typeof defineState>>;

const STATE_VERSION = 5;
const StateFile = defineVersions(STATE_VERSION, defineState, () => STATE_VERSION);

export class Storage {
  private constructor(
    private readonly directory: string,
    private current: State,
    /** The directory of the temporary files. */
    private readonly writerDirectory = directory,
  ) {}

  /** Opens `directory`, first creating it with a new seed if it has never had a state. */
  static openOrCreate(directory: string): Storage {
    mkdirSync(directory, { recursive: true, mode: 0o700 });
    if (readdirSync(directory).some((name) => name === "state" || name.endsWith(RECEIPT_SUFFIX)))
      return Storage.open(directory);
    const storage = new Storage(directory, {
      seed: randomBytes(32),
      task: null,
      bundle: null,
      budgetEpoch: 0,
      spent: 0,
      spentDelta: 0,
      lastEncryptedRound: 0n,
      pendingUpload: null,
      taskChargeCount: 0,
      keyring: EMPTY_KEYRING,
      refusedTask: null,
    });
    storage.saveState({});
    return storage;
  }

  /**
   * Opens `directory`, and makes every further write of an earlier caller fail, since its state would undo later charges.
   * Each caller renames its files out of its own subdirectory, which the next one removes before it reads the state.
   * Unlike a lock file, that needs no proof that a process has ended.
   */
  static takeOver(directory: string): Storage {
    findStateFile(directory);
    const writerDirectory = mkdtempSync(join(directory, WRITER_PREFIX));
    for (const name of readdirSync(directory))
      if (name.startsWith(WRITER_PREFIX) && join(directory, name) !== writerDirectory)
        rmSync(join(directory, name), { recursive: true, force: true, maxRetries: 3 });
    syncDirectory(directory); // an earlier caller may have renamed a charge without syncing it
    return new Storage(directory, Storage.open(directory).state, writerDirectory);
  }

  static open(directory: string): Storage {
    const path = findStateFile(directory);
    // An interrupted write may hold a witness.
    for (const name of readdirSync(directory))
      if (name.startsWith("state.") && name.endsWith(TEMPORARY_SUFFIX)) rmSync(join(directory, name));
    const content = readFileSync(path);
    const encoding = content.subarray(CHECKSUM_SIZE);
    checkCondition(
      computeSha256(encoding).equals(content.subarray(0, CHECKSUM_SIZE)),
      `${path} has an invalid checksum. ${LOST_STATE_REMEDY}`,
    );
    return new Storage(directory, decodeMessage(StateFile, encoding));
  }

  get state(): Readonly<State> {
    return this.current;
  }

  /** Throws after a later `takeOver`. */
  checkOwnership(): void {
    checkCondition(
      existsSync(this.writerDirectory),
      `another \`contribute\` has taken over ${this.directory}`,
    );
  }

  /** Ends the writes of the result of `takeOver`. */
  close(): void {
    if (this.writerDirectory !== this.directory)
      rmSync(this.writerDirectory, { recursive: true, force: true });
  }

  /** Applies all of `changes` in one atomic, durable write. */
  saveState(changes: Partial<State>): void {
    const next = { ...this.current, ...changes };
    const encoding = StateFile.encode(next);
    this.writeFile("state", Buffer.concat([computeSha256(encoding), encoding]));
    this.current = next;
  }

  /** Saves a checked keyring. Returns false, and changes nothing, if it does not succeed the stored one. */
  adoptKeyring(keyring: Keyring): boolean {
    if (!isSuccessor(keyring, this.current.keyring)) return false;
    if (keyring.sequence > this.current.keyring.sequence) this.saveState({ keyring });
    return true;
  }

  /** Saves a checked task. Only a higher budget epoch resets the spending. */
  saveTask(task: Task): void {
    const { budgetEpoch } = task.policy;
    const reset = budgetEpoch > this.current.budgetEpoch ? { budgetEpoch, spent: 0, spentDelta: 0 } : {};
    this.saveState({ task, refusedTask: null, ...reset });
  }

  /** Writes the receipt file, ends the pending upload, and returns the file's path. */
  saveReceipt(receipt: Receipt): string {
    const name = `${receipt.round}${RECEIPT_SUFFIX}`;
    this.writeFile(name, ReceiptFile.encode(receipt));
    this.saveState({ pendingUpload: null });
    return join(this.directory, name);
  }

  /** Completes an interrupted `saveReceipt`, which erases the witness. Returns the receipt's path, or null. */
  finishReceiptedUpload(): string | null {
    const { pendingUpload } = this.state;
    if (pendingUpload === null) return null;
    const path = join(this.directory, `${pendingUpload.round}${RECEIPT_SUFFIX}`);
    // The file is written again, because its directory may not have been synced.
    return existsSync(path) ? this.saveReceipt(decodeMessage(ReceiptFile, readFileSync(path))) : null;
  }

  /** Returns the receipt of the newest bundle's round, or null. */
  loadCurrentReceipt(): Receipt | null {
    const path = join(this.directory, `${this.state.bundle?.version ?? 0n}${RECEIPT_SUFFIX}`);
    return existsSync(path) ? decodeMessage(ReceiptFile, readFileSync(path)) : null;
  }

  /** Durably replaces the file with `name`. */
  private writeFile(name: string, content: Buffer): void {
    this.checkOwnership();
    const temporaryPath = join(
      this.writerDirectory,
      `${name}.${randomBytes(8).toString("hex")}${TEMPORARY_SUFFIX}`,
    );
    try {
      writeFileSync(temporaryPath, content, { mode: 0o600, flag: "wx", flush: true });
      renameSync(temporaryPath, join(this.directory, name));
    } finally {
      rmSync(temporaryPath, { force: true });
    }
    syncDirectory(this.directory);
  }
}

function syncDirectory(directory: string): void {
  const descriptor = openSync(directory, "r");
  try {
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
}

function findStateFile(directory: string): string {
  const path = join(directory, "state");
  checkCondition(
    existsSync(path),
    `${path} is missing; \`enroll\` creates it for a new meter. ${LOST_STATE_REMEDY}`,
  );
  return path;
}
