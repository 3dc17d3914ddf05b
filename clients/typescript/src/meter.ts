// The steps of a round (docs/spec/wire/meter.md, "A round").
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Api, isBefore, type PollAnswer, type UploadOffer } from "./api.js";
import { chargeEncryption } from "./budget.js";
import {
  checkBundle,
  checkExpiry,
  checkRoundId,
  checkTask,
  checkTaskSuccession,
  checkVersionTime,
  verifyRoundKey,
} from "./checks.js";
import { encryptCounts } from "./counts.js";
import { formatStoredBundle, hashBundle, hashCountContext, hashTask, type RoundContext } from "./digests.js";
import {
  addNoise,
  computeHeader,
  encryptPlaintext,
  sampleHeaderRandomness,
  sampleUploadRandomness,
  type Contribution,
  type Header,
  type Plaintext,
} from "./encryption.js";
import { checkCondition } from "./errors.js";
import { deriveGenerators, hashHeader, type Generators } from "./header-hash.js";
import {
  checkEnrollment,
  checkCredential,
  deriveKeys,
  signCheckIn,
  signRecord,
  type Identity,
} from "./identity.js";
import { quantizeUpdate, selectUploadValues } from "./learning.js";
import {
  Phase,
  type Announcement,
  type Bundle,
  type Credential,
  type Recipe,
  type Task,
} from "./messages.js";
import { computeDraw, computeRoundTimeMs, hasUsedDraw, MAX_CLOCK_OFFSET_MS } from "./numbering.js";
import { createSpec, deriveParameters, type Parameters } from "./parameters.js";
import { presentReceipt } from "./presentation.js";
import { createStatement } from "./proof/statement.js";
import { computeWitness } from "./proof/witness.js";
import { UnreachableError, type Environment } from "./replica-group.js";
import { computeSleepMs, mayJoinDraw } from "./sample.js";
import { computePartition } from "./sortition.js";
import type { Storage } from "./storage.js";
import { FinalStatusError } from "./transport.js";
import { Uploader } from "./upload.js";

/** After a longer download of the key, a replica no longer counts the meter as one that is about to upload. */
const SILENCE_TIMEOUT_MS = 6000;

export interface Update {
  slot: number;
  values: Float32Array;
}

export interface MeterOptions extends Environment {
  storage: Storage;
  authorityKey: Buffer;
  credential: Credential;
  /** Public addresses of any replicas, as "host:port". */
  addresses: string[];
  /** Called once after check-in. If it throws, the meter uploads zeros with weight 0. */
  getUpdate: () => Update;
}

export interface Outcome {
  receiptPath: string;
  /** What was encrypted, for tests. It is private, and null if an earlier process encrypted it. */
  secrets: { contribution: Contribution; plaintext: Plaintext } | null;
}

export class Meter {
  private readonly api: Api;
  private readonly storage: Storage;
  private readonly identity: Identity;

  constructor(private readonly options: MeterOptions) {
    const { storage, credential } = options;
    const keys = deriveKeys(storage.state.seed);
    checkCredential(credential, options.authorityKey);
    checkCondition(
      credential.signingKey.equals(keys.signingKey),
      `credential of meter ${credential.meterId} is for another signing_key`,
    );
    checkCondition(
      !credential.eligible,
      `credential of meter ${credential.meterId} is eligible for committees, expected not eligible`,
    );
    this.api = new Api(options.addresses, {
      ...options,
      isCharged: () => storage.state.pendingUpload !== null,
    });
    this.storage = storage;
    this.identity = { keys, credential };
  }

  /** Finishes the pending upload, or else joins rounds until one issues a receipt. */
  async obtainReceipt(): Promise<Outcome> {
    for (;;) {
      try {
        return await this.runRounds();
      } catch (error) {
        if (!(error instanceof UnreachableError)) throw error;
        this.options.log(`asking the configured servers again after ${error.message}`);
      }
    }
  }

  /** Presents the stored receipt of the newest bundle's round, if there is one, until that round ends. */
  async presentReceipt(): Promise<void> {
    const receipt = this.storage.loadCurrentReceipt();
    if (receipt === null) return;
    this.options.log(`presenting the receipt until round ${receipt.round} ends`);
    await presentReceipt(
      receipt,
      this.storage.state.task,
      this.options.addresses,
      this.api.getShardAddresses(),
      this.options,
    );
  }

  private async runRounds(): Promise<Outcome> {
    if (this.storage.state.pendingUpload !== null) {
      const receiptPath = await this.deliverUpload();
      if (receiptPath !== null) return { receiptPath, secrets: null };
    }

    const generators = deriveGenerators();
    let lastRound = this.storage.state.lastEncryptedRound;
    for (;;) {
      this.options.log(`waiting for a round after ${lastRound}`);
      const version = this.storage.state.bundle?.version ?? 0n;
      const minRound = version > lastRound ? version : lastRound + 1n;
      const { task: storedTask, bundle: storedBundle } = this.storage.state;
      const answer = await this.api.waitForAnnouncement(
        { round: minRound, phase: Phase.idle },
        storedTask === null ? undefined : formatStoredBundle(storedTask, storedBundle),
        this.checkAnnouncedExpiry,
      );
      const { announcement } = answer;
      const { round, phase } = announcement;
      const shardIndex = this.computeShardIndex(announcement);
      // An announcement is not signed, so the meter skips a round only if it has that round's bundle.
      const task = await this.synchronizeTask(announcement);
      if (task !== null) this.api.selectShard(announcement, shardIndex, task);
      const bundle = task && (await this.synchronizeBundle({ task, round }, answer));
      if (task === null || bundle === null) {
        await this.api.delayPoll();
        continue;
      }
      checkExpiry(task);
      const draw = computeDraw(task.policy, round);
      if (!mayJoinDraw(this.identity, task.policy, draw)) {
        const nowMs = Date.now();
        const sleepMs = computeSleepMs(this.identity, task.policy, draw, nowMs);
        if (sleepMs > 0) {
          this.options.log(
            `sleeping for ${Math.round(sleepMs / 1000)} s: round ${round} does not sample the meter`,
          );
          await sleep(Math.max(nowMs + sleepMs - Date.now(), 0), undefined, { signal: this.options.signal });
          continue;
        }
      } else if (phase <= Phase.checkIn) {
        try {
          const outcome = await this.joinRound({ task, round }, bundle, generators);
          if (outcome !== null) return outcome;
        } catch (error) {
          this.handleExclusion(error);
        }
      }
      lastRound = round;
    }
  }

  /** Step 2. Returns null if the announcement is out of date. */
  private async synchronizeTask({ round, taskDigest }: Announcement): Promise<Task | null> {
    const stored = this.storage.state.task;
    const isStored = stored !== null && hashTask(stored).equals(taskDigest);
    const task = isStored ? stored : await this.api.fetchTask(round);
    if (task === null) return null;
    this.verifyTask(task);
    const newest = this.storage.state.refusedTask ?? stored;
    // A refused task replaces the stored one too.
    if (newest !== null && newest !== task) checkTaskSuccession(task, newest);
    const { credential } = this.identity;
    try {
      checkEnrollment(task, credential);
    } catch (error) {
      if (!isStored && task.revocations.sequence >= credential.minRevocationSequence)
        this.storage.saveState({ refusedTask: task });
      throw error;
    }
    if (isStored) return task;
    this.storage.saveTask(task);
    return hashTask(task).equals(taskDigest) ? task : null;
  }

  /** Checks `task` and adopts its keyring, which also binds a meter that goes on to refuse the task. */
  private verifyTask(task: Task): void {
    checkTask(task, this.options.authorityKey);
    checkCondition(
      this.storage.adoptKeyring(task.keyring),
      `keyring ${task.keyring.sequence} does not succeed keyring ${this.storage.state.keyring.sequence}`,
    );
  }

  /** Step 3. Returns null if the announcement is out of date or the download is damaged. */
  private async synchronizeBundle(context: RoundContext, answer: PollAnswer): Promise<Bundle | null> {
    checkRoundId(context);
    const stored = this.storage.state.bundle;
    if (stored?.version === context.round) return stored;
    checkVersionTime(context);
    const bundle = answer.bundle ?? (await this.api.fetchBundle(context.round));
    if (bundle?.version !== context.round) return null;
    if (!hashBundle(bundle).equals(answer.announcement.bundleDigest)) {
      this.options.log(`discarding bundle ${bundle.version}, which does not have the announced digest`);
      this.api.switchReplica();
      return null;
    }
    checkBundle(bundle, context.task.policy, stored);
    this.storage.saveState({ bundle });
    return bundle;
  }

  /** Steps 4 to 8. Returns null if the round goes on without this meter. */
  private async joinRound(
    context: RoundContext,
    bundle: Bundle,
    generators: Generators,
  ): Promise<Outcome | null> {
    const { round } = context;
    const { policy } = context.task;
    if (bundle.measurement.length > 0) {
      this.options.log("skipping the round: it is a measurement round, and this client only trains");
      return null;
    }
    if (hasUsedDraw(policy, round, this.storage.state.lastEncryptedRound)) return null;
    const charge = chargeEncryption(policy, round, this.storage.state);
    const header = computeHeader(
      deriveParameters(createSpec(policy, policy.maxRosterSize)),
      sampleHeaderRandomness(),
    );
    const headerHash = hashHeader(generators, header.c1);
    this.options.log(`ready to check in to round ${round}`);
    const announcement = await this.waitForPhase(round, Phase.checkIn);
    if (announcement === null) return null;
    // A shard can be added until the round opens.
    const shardIndex = this.computeShardIndex(announcement);
    this.api.selectShard(announcement, shardIndex, context.task);
    checkExpiry(context.task);
    const [checkInTimeMs, checkInUptimeMs] = [Date.now(), performance.now()];
    if (Math.abs(checkInTimeMs - computeRoundTimeMs(policy, round)) > MAX_CLOCK_OFFSET_MS) {
      this.options.log("skipping the round: its time differs from the clock by over an hour");
      return null;
    }
    this.storage.checkOwnership(); // A second check-in would keep the new owner out of the round.
    const checkIn = signCheckIn(this.identity, context, headerHash);
    await this.retryDuringOutage(context, shardIndex, () => this.api.postCheckIn(round, checkIn));

    const update = this.loadUpdate();
    const keyOffer = await this.retryDuringOutage(context, shardIndex, () => this.api.fetchRoundKey(round));
    const { certificateDigest, parameters, latticeKey, countKey } = verifyRoundKey(
      keyOffer.roundKey,
      context,
      bundle,
      this.options.authorityKey,
    );
    const { slotCount, dimension, bodyBits, droppedBits } = parameters;
    const minUploadSize = (slotCount * dimension * (bodyBits - droppedBits)) / 8;
    const uploadMs = (keyOffer.downloadMs * minUploadSize) / keyOffer.size;
    const fitsWindow = ({ deadlineMs }: UploadOffer) => performance.now() + uploadMs < deadlineMs;
    // An outage during the download has extended the phase. The phase may also have ended during a slow one.
    const offer =
      fitsWindow(keyOffer) && keyOffer.downloadMs <= SILENCE_TIMEOUT_MS
        ? keyOffer
        : await this.retryDuringOutage(context, shardIndex, () => this.api.postProbe(round));
    if (!fitsWindow(offer)) {
      this.options.log("skipping the round: the upload would end after its deadline");
      return null;
    }

    checkExpiry(context.task);
    const checkInAgeMs = Math.max(Math.abs(Date.now() - checkInTimeMs), performance.now() - checkInUptimeMs);
    if (checkInAgeMs >= Number(policy.shareLifetime) / 1e6) {
      this.options.log("skipping the round: share_lifetime has passed since the check-in");
      return null;
    }
    const contribution = createContribution(update, bundle.step, policy.recipe, parameters);
    if (contribution.weight === 0)
      this.options.log(
        `uploading weight 0: expected a slot below ${parameters.slotCount} and ${policy.recipe.weightCount + policy.recipe.signatureCount + policy.recipe.metricCount} finite values`,
      );
    const encrypted = encryptContribution(parameters, latticeKey, header, contribution);
    const { plaintext, ciphertext, witness } = encrypted;
    if (witness === null) {
      this.storage.saveState(charge);
      this.options.log("skipping the round: the witness exceeds a bound");
      return null;
    }
    const countContext = hashCountContext(context, certificateDigest, this.identity.credential.meterId);
    const { noisedCounts } = plaintext;
    const countInputs = { parameters, countKey, countContext, noisedCounts, seed: randomBytes(32) };
    const counts = Buffer.concat([encrypted.counts, encryptCounts(countInputs)]);
    const pendingUpload = {
      ...signRecord(this.identity, context, certificateDigest, { headerHash, counts, ciphertext }),
      round,
      shardIndex,
      receiptKey: policy.receiptKey,
      ciphertext,
      commitmentCount: 0,
      proofInputs: {
        encryptionTimeMs: BigInt(Date.now()),
        rosterSize: parameters.rosterSize,
        publicKey: latticeKey,
        witness,
      },
    };
    this.storage.saveState({ ...charge, pendingUpload });

    const receiptPath = await this.deliverUpload(offer.replicaNonce);
    return receiptPath === null ? null : { receiptPath, secrets: { contribution, plaintext } };
  }

  /**
   * Repeats `send` after an UnreachableError while the servers announce the same round and shard index.
   * Starting the round again would lose the randomness to which the check-in commits.
   */
  private async retryDuringOutage<T>(
    { task, round }: RoundContext,
    shardIndex: number,
    send: () => Promise<T>,
  ): Promise<T> {
    for (;;) {
      try {
        return await send();
      } catch (error) {
        if (!(error instanceof UnreachableError)) throw error;
        const announcement = await this.api.waitForCursor({ round, phase: Phase.idle });
        const announcedIndex = this.computeShardIndex(announcement);
        const isSameRound = announcement.round === round && announcement.taskDigest.equals(hashTask(task));
        if (!isSameRound || announcedIndex !== shardIndex) throw error;
        this.api.selectShard(announcement, shardIndex, task);
      }
    }
  }

  private computeShardIndex({ directory }: Announcement): number {
    return computePartition(this.identity.credential.meterId, directory.shards.length);
  }

  /** Returns the announcement of `phase`, or null if the round has already passed it. */
  private async waitForPhase(round: bigint, phase: number): Promise<Announcement | null> {
    const cursor = { round, phase };
    const { announcement } = await this.api.waitForAnnouncement(cursor, undefined, this.checkAnnouncedExpiry);
    return isBefore(cursor, announcement) ? null : announcement;
  }

  /** Throws if the stored task has expired and is still announced, because no round opens under it. */
  private readonly checkAnnouncedExpiry = ({ taskDigest }: Announcement): void => {
    const { task } = this.storage.state;
    if (task !== null && hashTask(task).equals(taskDigest)) checkExpiry(task);
  };

  private loadUpdate(): Update | null {
    try {
      return this.options.getUpdate();
    } catch (error) {
      this.options.log(`no update: ${String(error)}`);
      return null;
    }
  }

  /** Step 8. Returns the path of the receipt file, or null if no receipt will come. */
  private async deliverUpload(firstNonce: Buffer | null = null): Promise<string | null> {
    const uploader = new Uploader(this.api, this.storage, this.identity, this.options.log, (announcement) =>
      this.fetchLeaseTask(announcement),
    );
    try {
      return this.storage.saveReceipt(await uploader.deliverUpload(firstNonce));
    } catch (error) {
      if (this.storage.state.pendingUpload !== null) throw error;
      this.handleExclusion(error);
      return null;
    }
  }

  /** Returns the task whose lease applies to the announced directory. The proof needs the stored one, which stays. */
  private async fetchLeaseTask({ round, taskDigest }: Announcement): Promise<Task | null> {
    const stored = this.storage.state.task;
    if (stored === null || hashTask(stored).equals(taskDigest)) return stored;
    const task = await this.api.fetchTask(round);
    if (task === null) return stored;
    try {
      this.verifyTask(task);
      checkTaskSuccession(task, this.storage.state.refusedTask ?? stored);
      return task;
    } catch (error) {
      this.options.log(`keeping the stored lease: ${String(error)}`);
      return stored;
    }
  }

  /** Logs a status that only excludes the meter from one round, and rethrows any other error. */
  private handleExclusion(error: unknown): void {
    if (!(error instanceof FinalStatusError && [404, 409, 410, 421].includes(error.status))) throw error;
    this.options.log(`skipping the round after ${error.message}`);
  }
}

function encryptContribution(
  parameters: Parameters,
  publicKey: Buffer,
  header: Header,
  contribution: Contribution,
) {
  const noised = addNoise(parameters, contribution);
  const randomness = sampleUploadRandomness(parameters);
  const { ciphertext, counts, rounded } = encryptPlaintext(parameters, publicKey, header, randomness, noised);
  const statement = createStatement(parameters, publicKey, ciphertext);
  const witness = computeWitness(statement, { ...rounded, ...randomness, u: header.u });
  return { plaintext: rounded, ciphertext, counts, witness };
}

/** A missing or invalid update becomes zeros with weight 0, so that the traffic does not reveal it. */
function createContribution(
  update: Update | null,
  step: number,
  recipe: Recipe,
  parameters: Parameters,
): Contribution {
  const hasSlot =
    update !== null &&
    Number.isInteger(update.slot) &&
    update.slot >= 0 &&
    update.slot < parameters.slotCount;
  const { slot, values } = hasSlot ? update : { slot: 0, values: new Float32Array() };
  return { slot, ...quantizeUpdate(selectUploadValues(values, step, recipe), step, parameters) };
}
