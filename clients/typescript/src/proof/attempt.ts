// One attempt, which answers one seed per step (docs/spec/wire/proof.md). Two answers disclose the update.
import { randomBytes } from "node:crypto";
import { computeHash, computeSha256 } from "../digests.js";
import {
  computeCommitment,
  computeConstraint,
  computePolynomials,
  computeProjections,
  computeProof,
  type AttemptKeys,
  type Committed,
  type Projected,
  type Prover,
} from "./prover.js";

/** The attempt has ended, and gives no further answer. */
export class AttemptEndedError extends Error {}

interface Answer<T> {
  seed: Buffer;
  value: T;
}

interface Progress {
  committed: Committed;
  projected?: Answer<Projected | null>;
  polynomials?: Answer<Buffer>;
  proof?: Answer<Buffer>;
}

function sampleAttemptKeys(): AttemptKeys {
  return { masks: randomBytes(32), polynomials: randomBytes(32), salts: randomBytes(32) };
}

/** Call the `answer` methods in their order here. Each may be called again with the same seed. */
export class Attempt {
  readonly commitment: Buffer;
  /** Null once the attempt has ended. */
  private progress: Progress | null;

  /** Only test vectors may supply `keys`. */
  constructor(prover: Prover, keys = sampleAttemptKeys()) {
    this.progress = { committed: computeCommitment(prover, keys) };
    this.commitment = this.progress.committed.commitment;
  }

  /** Returns `projections`. */
  answerProjectionSeed(seed: Buffer): Buffer {
    const progress = this.getProgress();
    progress.projected ??= { seed, value: computeProjections(progress.committed, seed) };
    const projected = this.repeatAnswer("projection_seed", progress.projected, seed);
    return projected?.projections ?? this.endAttempt("no candidate has every z in range");
  }

  /** Returns `polynomial_hash`, and the `transcript_hash` that the meter signs. */
  answerWeightSeed(seed: Buffer): { polynomialHash: Buffer; transcriptHash: Buffer } {
    const progress = this.getProgress();
    const { committed, projected } = progress;
    if (!projected?.value) return this.endAttempt("weight_seed came before projection_seed");
    progress.polynomials ??= {
      seed,
      value: computePolynomials(committed, computeConstraint(committed, projected.value, seed)),
    };
    const polynomialHash = computeSha256(this.repeatAnswer("weight_seed", progress.polynomials, seed));
    const transcript = [
      committed.prover.binding,
      this.commitment,
      projected.seed,
      projected.value.projections,
      seed,
      polynomialHash,
    ];
    return { polynomialHash, transcriptHash: computeHash("validity transcript", ...transcript) };
  }

  /** Returns `proof`. */
  answerColumnSeed(seed: Buffer): Buffer {
    const progress = this.getProgress();
    if (!progress.polynomials) return this.endAttempt("column_seed came before weight_seed");
    progress.proof ??= { seed, value: computeProof(progress.committed, progress.polynomials.value, seed) };
    return this.repeatAnswer("column_seed", progress.proof, seed);
  }

  private getProgress(): Progress {
    return this.progress ?? this.endAttempt("it had ended before");
  }

  private repeatAnswer<T>(name: string, answer: Answer<T>, seed: Buffer): T {
    return answer.seed.equals(seed) ? answer.value : this.endAttempt(`${name} differs from the answered one`);
  }

  private endAttempt(reason: string): never {
    this.progress = null;
    throw new AttemptEndedError(`the proof attempt ends: ${reason}`);
  }
}
