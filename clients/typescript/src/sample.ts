// Sampled rounds (docs/spec/wire/messages.md, "Sortition", and docs/spec/wire/meter.md, "Sampled tasks").
import { randomInt } from "node:crypto";
import { computeHash } from "./digests.js";
import { u32 } from "./encoding.js";
import type { Identity } from "./identity.js";
import type { Credential, Policy } from "./messages.js";
import { computeRoundTimeMs } from "./numbering.js";
import { proveVrf } from "./vrf.js";

const MIN_REFRESH_DELAY_MS = 45 * 60_000;
const MAX_REFRESH_DELAY_MS = 55 * 60_000;
const MAX_WAKE_LEAD_MS = 60_000;

export function isSampled(policy: Pick<Policy, "sampleFraction">): boolean {
  return policy.sampleFraction !== 0;
}

/** Returns the most stolen keys in one round. */
export function getRoundKeyBound(policy: Policy): number {
  return isSampled(policy) ? policy.sampledKeyBound : policy.stolenKeyBound;
}

export function hashDraw(policy: Policy, draw: number): Buffer {
  return computeHash("sortition", policy.seed, u32.encode(policy.sequence), u32.encode(draw));
}

export function proveDraw({ keys }: Identity, policy: Policy, draw: number): ReturnType<typeof proveVrf> {
  return proveVrf(keys.vrfSecret, hashDraw(policy, draw));
}

export function isInSample(policy: Policy, credential: Credential, vrfOutput: Buffer): boolean {
  return (
    !isSampled(policy) ||
    (credential.firstSequence <= policy.sequence &&
      vrfOutput.readBigUInt64BE(8) < BigInt(Math.floor(policy.sampleFraction * 2 ** 64)))
  );
}

export function mayJoinDraw(identity: Identity, policy: Policy, draw: number): boolean {
  return (
    !isSampled(policy) || isInSample(policy, identity.credential, proveDraw(identity, policy, draw).output)
  );
}

/**
 * Returns the time until the next refresh, or until shortly before the meter's next draw from `minDraw` on.
 * Unless a draw is due, it evaluates all draws before the refresh, because a server can time the search by closing the connection.
 */
export function computeSleepMs(identity: Identity, policy: Policy, minDraw: number, nowMs: number): number {
  const intervalMs = Number(policy.drawInterval) / 1e6;
  const elapsedMs = nowMs - computeRoundTimeMs(policy, 0n);
  const refreshDelayMs = randomInt(MIN_REFRESH_DELAY_MS, MAX_REFRESH_DELAY_MS);
  let sleepMs = refreshDelayMs;
  for (let draw = Math.max(minDraw, Math.floor(elapsedMs / intervalMs)); draw < policy.maxRound; draw++) {
    const delayMs = draw * intervalMs - elapsedMs - Math.min(MAX_WAKE_LEAD_MS, intervalMs / 5);
    if (delayMs > refreshDelayMs) break;
    if (mayJoinDraw(identity, policy, draw)) sleepMs = Math.min(sleepMs, delayMs);
    if (sleepMs <= 0) return 0;
  }
  return sleepMs;
}
