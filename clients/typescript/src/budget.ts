// Privacy accounting (docs/wire/meter.md, "Budget").
import type { Policy } from "./messages.js";

export function computeCost({ noiseMultiplier }: Policy): number {
  return 2 / (noiseMultiplier * noiseMultiplier) + 1e-12;
}

export function computeBudget({ epsilon, delta }: Policy): number {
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

/** Reports whether a meter that has used `spent` may take part in one more round. */
export function hasBudget(policy: Policy, spent: number): boolean {
  return spent + computeCost(policy) <= computeBudget(policy) * (1 + 1e-9);
}
