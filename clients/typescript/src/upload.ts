// Delivery of the saved upload with its proof (docs/spec/wire/http.md, "Uploads").
import type { Api } from "./api.js";
import { checkReceipt } from "./checks.js";
import { computePartition } from "./sortition.js";
import { decodeMessage } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import { signCommitment, signPolynomialHash, signProjections, type Identity } from "./identity.js";
import {
  Admission,
  Commitment,
  getPolicyVersion,
  Phase,
  POLICY_VERSION,
  PolynomialHash,
  Projections,
  Seed,
  UploadRecord,
  UploadStatus,
  type Announcement,
  type Receipt,
  type Task,
} from "./messages.js";
import { createSpec, deriveParameters } from "./parameters.js";
import { Attempt, AttemptEndedError } from "./proof/attempt.js";
import { createProver, type Prover } from "./proof/prover.js";
import { createStatement } from "./proof/statement.js";
import type { Send } from "./replica-group.js";
import type { PendingUpload, ProofInputs, Storage } from "./storage.js";
import { FinalStatusError, RetryableError } from "./transport.js";

const MAX_COMMITMENT_COUNT = 20;
const MAX_ATTEMPTS_PER_REPLICA = 3;
const WITNESS_LIFETIME_MS = 3_600_000;
/** In an answer to the record or the ciphertext, these say that no receipt will come. */
const EXCLUSION_STATUSES = [404, 409, 410];

/** An attempt at one replica, with the seeds received so far. */
interface Exchange {
  attempt: Attempt;
  commitment: Commitment;
  projectionSeed?: Buffer;
  weightSeed?: Buffer;
}

export class Uploader {
  /** The newest task. After a rotation, the servers sign with its receipt key. */
  private leaseTask: Task | null = null;
  /** By `replica_nonce`, in hexadecimal. */
  private readonly exchanges = new Map<string, Exchange>();
  private prover: Prover | null = null;
  /** Whether step 5 has started at any replica. */
  private wasAdmitted = false;
  /** The status that ended all proving. */
  private refusal: FinalStatusError | null = null;

  /** `storage` must have a pending upload. */
  constructor(
    private readonly api: Api,
    private readonly storage: Storage,
    private readonly identity: Identity,
    private readonly log: (message: string) => void,
    private readonly fetchLeaseTask: (announcement: Announcement) => Promise<Task | null>,
  ) {}

  /**
   * Returns the verified receipt. If no receipt will come, it removes the upload from the
   * state and throws a FinalStatusError. After any other error the upload is still pending.
   * `firstNonce` is the one that has just come with the round key.
   */
  async deliverUpload(firstNonce: Buffer | null = null): Promise<Receipt> {
    const { task } = this.storage.state;
    // An upload of an earlier release only recovers its receipt.
    if (task !== null && getPolicyVersion(task.policy) < POLICY_VERSION) this.stopProving();
    const timer = this.scheduleWitnessErasure();
    try {
      if (firstNonce === null) await this.refreshLease();
      const receipt = await this.requestOutcome((send) => {
        const replicaNonce = firstNonce;
        firstNonce = null;
        return this.sendUpload(send, replicaNonce && { receipt: null, attemptCount: 0, replicaNonce });
      });
      return receipt ?? (await this.recoverReceipt());
    } finally {
      clearTimeout(timer);
    }
  }

  /** Fetches the newest task, and selects the upload's shard. Only a loss of state removes a shard. */
  private async refreshLease(): Promise<void> {
    const { round, record, shardIndex } = this.upload;
    const announcement = await this.api.waitForCursor({ round, phase: Phase.upload });
    this.leaseTask = await this.fetchLeaseTask(announcement);
    const shardCount = announcement.directory.shards.length;
    const index = shardIndex < shardCount ? shardIndex : computePartition(record.meterId, shardCount);
    this.api.selectShard(announcement, index, this.leaseTask);
  }

  private get upload(): PendingUpload {
    const { pendingUpload } = this.storage.state;
    if (pendingUpload === null) throw new Error("the state has no pending upload");
    return pendingUpload;
  }

  private scheduleWitnessErasure(): NodeJS.Timeout | undefined {
    const { proofInputs } = this.upload;
    if (proofInputs === null) return undefined;
    // A clock that was set back must not extend the lifetime.
    const ageMs = Date.now() - Number(proofInputs.encryptionTimeMs);
    if (ageMs >= 0 && ageMs < WITNESS_LIFETIME_MS)
      return setTimeout(this.stopProving.bind(this), WITNESS_LIFETIME_MS - ageMs);
    this.stopProving();
    return undefined;
  }

  /** Erases the witness, and the attempts, which contain it. */
  private stopProving(): void {
    this.exchanges.clear();
    this.prover = null;
    this.storage.saveState({ pendingUpload: { ...this.upload, proofInputs: null } });
  }

  /** Steps 1 to 5 with one replica. `knownStatus` replaces step 1. Returns null if no replica can get a proof any more. */
  private async sendUpload(send: Send, knownStatus: UploadStatus | null): Promise<Receipt | null> {
    const status = knownStatus ?? (await this.postRecord(send));
    if (status.receipt !== null) return status.receipt;
    if (this.upload.proofInputs === null && this.exchanges.size === 0) return null;
    const nonce = status.replicaNonce.toString("hex");
    const exchange = this.exchanges.get(nonce) ?? this.startExchange(status);
    this.exchanges.set(nonce, exchange);
    try {
      const { receipt } = await this.sendProof(send, exchange);
      checkCondition(receipt !== null, "the answer to the ciphertext has no receipt");
      return receipt;
    } catch (error) {
      if (error instanceof AttemptEndedError || (error instanceof FinalStatusError && error.status === 412)) {
        this.exchanges.delete(nonce);
        throw new RetryableError(error.message, "unavailable");
      }
      if (!(error instanceof FinalStatusError) || EXCLUSION_STATUSES.includes(error.status)) throw error;
      this.log(`starting no further attempt after ${error.message}`);
      this.refusal = error;
      this.stopProving();
      return null;
    }
  }

  /** Commits with fresh randomness, and counts the commitment durably before it can be sent. */
  private startExchange({ replicaNonce, attemptCount }: UploadStatus): Exchange {
    const { upload } = this;
    const { record, recordDigest, proofInputs } = upload;
    checkCondition(proofInputs !== null, "no commitment is left for this replica");
    checkRange("attempt_count", attemptCount, 0, MAX_ATTEMPTS_PER_REPLICA - 1);
    this.prover ??= this.loadProver(proofInputs);
    const attempt = new Attempt(this.prover);
    const commitmentCount = upload.commitmentCount + 1;
    const isLast = commitmentCount >= MAX_COMMITMENT_COUNT;
    if (isLast) this.prover = null;
    this.storage.saveState({
      pendingUpload: { ...upload, commitmentCount, proofInputs: isLast ? null : proofInputs },
    });
    const fields = { record, replicaNonce, attemptIndex: attemptCount, commitment: attempt.commitment };
    return { attempt, commitment: signCommitment(this.identity, recordDigest, fields) };
  }

  private loadProver({ rosterSize, publicKey, witness }: ProofInputs): Prover {
    const { task } = this.storage.state;
    if (task === null) throw new Error("the state has a pending upload and no task");
    const { ciphertext, recordDigest } = this.upload;
    const parameters = deriveParameters(createSpec(task.policy, rosterSize));
    return createProver(createStatement(parameters, publicKey, ciphertext), witness, recordDigest);
  }

  /** Steps 2 to 5. It skips steps 2 and 3 if they have an answer. */
  private async sendProof(send: Send, exchange: Exchange): Promise<UploadStatus> {
    const { round, record, ciphertext } = this.upload;
    const { meterId, ciphertextHash } = record;
    const { attempt } = exchange;
    const postMessage = (route: string, body: Buffer) =>
      send({ method: "POST", path: `/rounds/${round}/${route}`, body }).catch(deferExclusion);

    exchange.projectionSeed ??= decodeMessage(
      Seed,
      await postMessage("commitments", Commitment.encode(exchange.commitment)),
    );
    const attemptId = { meterId, projectionSeed: exchange.projectionSeed };
    const projections = signProjections(
      this.identity,
      attemptId,
      attempt.answerProjectionSeed(exchange.projectionSeed),
    );
    exchange.weightSeed ??= decodeMessage(
      Seed,
      await postMessage("projections", Projections.encode(projections)),
    );
    const hash = signPolynomialHash(this.identity, attemptId, attempt.answerWeightSeed(exchange.weightSeed));
    const { columnSeed, offset } = decodeMessage(
      Admission,
      await postMessage("polynomial-hashes", PolynomialHash.encode(hash)),
    );

    const content = Buffer.concat([ciphertext, attempt.answerColumnSeed(columnSeed)]);
    checkRange("offset", offset, 0, content.length);
    const [hashHex, seedHex] = [ciphertextHash, exchange.projectionSeed].map((value) =>
      value.toString("hex"),
    );
    const path = `/rounds/${round}/ciphertexts/${meterId}/${hashHex}/${seedHex}/${offset}`;
    const response = send({ method: "PUT", path, body: content.subarray(offset) });
    this.wasAdmitted = true;
    return this.verifyStatus(await response);
  }

  /** Asks for the outcome once uploads have closed, because an earlier attempt may have succeeded. */
  private async recoverReceipt(): Promise<Receipt> {
    await this.api.waitForCursor({ round: this.upload.round, phase: Phase.seal });
    return this.requestOutcome(async (send) => {
      const { receipt } = await this.postRecord(send);
      checkCondition(receipt !== null, "the replica still accepts uploads");
      return receipt;
    });
  }

  /** Retries `sendRequests`, and ends the upload if they show that no receipt will come. */
  private async requestOutcome<T>(sendRequests: (send: Send) => Promise<T>): Promise<T> {
    try {
      return await this.api.retryRequests((send) =>
        sendRequests((request) => send({ ...request, isResend: this.wasAdmitted })),
      );
    } catch (error) {
      if (!isExclusion(error)) throw error;
      this.storage.saveState({ pendingUpload: null });
      throw this.refusal ?? error;
    }
  }

  private async postRecord(send: Send): Promise<UploadStatus> {
    const { round, record } = this.upload;
    const path = `/rounds/${round}/records`;
    return this.verifyStatus(await send({ method: "POST", path, body: UploadRecord.encode(record) }));
  }

  private async verifyStatus(response: Buffer): Promise<UploadStatus> {
    const { round, record, receiptKey } = this.upload;
    const status = decodeMessage(UploadStatus, response);
    if (status.receipt === null) return status;
    try {
      checkReceipt(status.receipt, { ...record, round }, receiptKey);
    } catch (error) {
      await this.refreshLease();
      if (this.leaseTask === null) throw error;
      checkReceipt(status.receipt, { ...record, round }, this.leaseTask.policy.receiptKey);
    }
    return status;
  }
}

function isExclusion(error: unknown): error is FinalStatusError {
  return error instanceof FinalStatusError && EXCLUSION_STATUSES.includes(error.status);
}

/** Returns to step 1 after an exclusion status in steps 2 to 4, where it does not decide the outcome. */
function deferExclusion(error: unknown): never {
  throw isExclusion(error) ? new RetryableError(error.message, "unavailable") : error;
}
