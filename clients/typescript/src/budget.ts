// Privacy accounting (docs/spec/wire/meter.md, "Budget").
import { checkCondition } from "./errors.js";
import type { Policy } from "./messages.js";
import {
  CANARY_COUNT,
  computeValueBound,
  createSpec,
  DEAL_FLOODING_BOUND,
  deriveParameters,
  getBoundedLengths,
  HEADER_DEGREE,
  UPLOAD_NOISE_BOUNDS,
  type Parameters,
} from "./parameters.js";

export function computeCost({ noiseMultiplier }: Policy): number {
  return Math.max(2 ** -18, 2 / (noiseMultiplier * noiseMultiplier) + 1e-12);
}

export function computeBudget({ epsilon, delta }: Policy): number {
  const divergence = convertToRho(epsilon, delta) / 2 ** 18;
  const logInverseDelta = epsilon - Math.log(0.01 * delta);
  const order = Math.min(100_000, 1 + Math.sqrt(logInverseDelta / divergence));
  const stepEpsilon = order * divergence + logInverseDelta / (order - 1);
  return convertToRho(epsilon - 2 * stepEpsilon, delta * (Math.exp(-stepEpsilon) - 0.12));
}

export function computeFailureBudget({ delta }: Policy): number {
  return 0.1 * delta;
}

/** Returns the part of delta that one upload costs. It throws if the policy has no parameters. */
export function computeFailureCost(policy: Policy): number {
  const [smallest, largest] = [policy.minRosterSize, policy.maxRosterSize].map((rosterSize) =>
    deriveParameters(createSpec(policy, rosterSize)),
  );
  const distance =
    policy.maxRosterSize * Math.max(computeNoiseDistance(smallest), computeNoiseDistance(largest));
  const margin = Math.max(0, Math.sqrt(-Math.log(distance)) - Math.sqrt(computeCost(policy)));
  return distance + Math.exp(-margin * margin) + computeExposureProbability(largest);
}

function computeNoiseDistance(parameters: Parameters): number {
  const { clipNorm, noiseSigma, valueSigma, dimension } = parameters;
  const computeGaussianTail = (x: number) => Math.exp((-x * x) / 2) / (x * Math.sqrt(2 * Math.PI));
  const [rowsTail, remaindersTail] = getBoundedLengths(parameters).map((length) => {
    if (length === 0) return 0;
    const noncentrality = (clipNorm / valueSigma) ** 2;
    const limit = computeValueBound(parameters, length) / valueSigma ** 2;
    const tilt = (2 * limit) / (length + Math.sqrt(length ** 2 + 4 * noncentrality * limit));
    return Math.exp((length * Math.log(tilt) - (1 - 1 / tilt) * (limit - noncentrality * tilt)) / 2);
  });
  const countTail = computeGaussianTail(8.5) + computeGaussianTail(8.5 + clipNorm / noiseSigma);
  return 2 * (countTail + rowsTail + (dimension + 1) * 2 ** -75) + remaindersTail + 2 ** -59;
}

function computeExposureProbability({
  modulusBits,
  extraBits,
  headerSigma,
  stolenKeyBound,
}: Parameters): number {
  const canaryBound = Math.floor(
    (8.5 * Math.sqrt(81_921) + 64 * DEAL_FLOODING_BOUND) * headerSigma +
      stolenKeyBound * UPLOAD_NOISE_BOUNDS[extraBits],
  );
  let probability = 1;
  for (let j = 0; j < CANARY_COUNT; j++) {
    const fraction = 1 - (Math.ceil(38.4 * (modulusBits - 2)) + j) / HEADER_DEGREE;
    const capacity = Math.sin((Math.PI * fraction) / 2);
    const sigma = 2 ** 30 * headerSigma * Math.sqrt(fraction / (2 * j + 1)) * capacity ** j;
    probability *= Math.min(1, (2 * canaryBound) / (sigma * Math.sqrt(2 * Math.PI)));
  }
  return Math.max(probability, 2 ** -48);
}

function convertToRho(epsilon: number, delta: number): number {
  const evaluateOrder = (logarithm: number): number => {
    const a = 1 + Math.exp(logarithm);
    return (epsilon - Math.log(1 - 1 / a) + (Math.log(delta) + Math.log(a)) / (a - 1)) / a;
  };
  let [low, high] = [-12, 24];
  while (high - low > 1e-7) {
    const third = (high - low) / 3;
    if (evaluateOrder(low + third) < evaluateOrder(high - third)) low += third;
    else high -= third;
  }
  return evaluateOrder((low + high) / 2);
}

export interface Spending {
  spent: number;
  spentDelta: number;
  lastEncryptedRound: bigint;
  taskChargeCount: number;
}

/** Returns the spending after an encryption in `round`. It throws if that exceeds a budget or max_participations. */
export function chargeEncryption(policy: Policy, round: bigint, before: Spending): Spending {
  const isSameTask = before.lastEncryptedRound >> 32n === round >> 32n;
  const taskChargeCount = (isSameTask ? before.taskChargeCount : 0) + 1;
  checkCondition(
    taskChargeCount <= policy.maxParticipations,
    `the meter has taken part in max_participations ${policy.maxParticipations} rounds of the task`,
  );
  const spent = before.spent + computeCost(policy);
  const spentDelta = before.spentDelta + computeFailureCost(policy);
  checkCondition(
    spent <= computeBudget(policy) * (1 + 1e-9) && spentDelta <= computeFailureBudget(policy) * (1 + 1e-9),
    `privacy budget is exhausted: spent is ${before.spent} and spent_delta is ${before.spentDelta}`,
  );
  return { spent, spentDelta, lastEncryptedRound: round, taskChargeCount };
}
