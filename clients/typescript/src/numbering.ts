// The time and the draw of a round number (docs/spec/wire/messages.md, "Round numbers").
import type { Policy } from "./messages.js";

const DRAW_INDEX_COUNT = 8n;
const SECOND_NS = 1_000_000_000n;
export const MAX_CLOCK_OFFSET_MS = 3_600_000;

export function computeDraw(policy: Pick<Policy, "drawInterval" | "sampleFraction">, round: bigint): number {
  const number = BigInt.asUintN(32, round);
  const drawIndex = policy.sampleFraction === 0 ? number % DRAW_INDEX_COUNT : 0n;
  return Number(number / DRAW_INDEX_COUNT / (policy.drawInterval / SECOND_NS) + drawIndex);
}

export function computeRoundTimeMs(policy: Pick<Policy, "signingUnixNano">, round: bigint): number {
  return 1000 * Number(policy.signingUnixNano / SECOND_NS + BigInt.asUintN(32, round) / DRAW_INDEX_COUNT);
}

/** Reports whether the meter has encrypted under the draw of `round`, or a later draw of the same task. */
export function hasUsedDraw(policy: Policy, round: bigint, lastEncryptedRound: bigint): boolean {
  return (
    round >> 32n === lastEncryptedRound >> 32n &&
    computeDraw(policy, round) <= computeDraw(policy, lastEncryptedRound)
  );
}
