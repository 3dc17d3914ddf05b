import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeMessage } from "../src/encoding.js";
import { deriveKeys, signCheckIn } from "../src/identity.js";
import { CheckIn, Credential, Task } from "../src/messages.js";
import { computeDraw, computeRoundTimeMs } from "../src/numbering.js";
import { computeSleepMs, mayJoinDraw } from "../src/sample.js";
import { decodeHex, loadVectors } from "./vectors.js";

const vectors = loadVectors("sample") as Record<"task" | "headerHash", string> & {
  roundNumber: number;
  draw: number;
  meters: (Record<"seed" | "credential" | "checkIn", string> & { valid: boolean })[];
};
const task = decodeMessage(Task, decodeHex(vectors.task));
const { policy } = task;
const round = (BigInt(policy.sequence) << 32n) + BigInt(vectors.roundNumber);
const meters = vectors.meters.map(({ seed, credential, checkIn, valid }) => ({
  identity: {
    keys: deriveKeys(decodeHex(seed)),
    credential: decodeMessage(Credential, decodeHex(credential)),
  },
  checkIn,
  valid,
}));

test("sample.json", () => {
  assert.equal(computeDraw(policy, round), vectors.draw);
  for (const { identity, checkIn, valid } of meters) {
    assert.equal(mayJoinDraw(identity, policy, vectors.draw), valid);
    const signed = signCheckIn(identity, { task, round }, decodeHex(vectors.headerHash));
    assert.equal(CheckIn.encode(signed).toString("hex"), checkIn);
    assert.deepEqual(decodeMessage(CheckIn, decodeHex(checkIn)), signed);
  }
});

test("a meter wakes before its draw, and otherwise within an hour", () => {
  const startMs = computeRoundTimeMs(policy, 0n) + (vectors.draw * Number(policy.drawInterval)) / 1e6;
  for (const { identity, valid } of meters) {
    const sleepMs = computeSleepMs(identity, policy, vectors.draw, startMs - 600_000);
    assert.ok(valid ? sleepMs === 540_000 : sleepMs > 600_000 && sleepMs < 3_600_000, `${sleepMs} ms`);
  }
});

test("the number of evaluated draws does not show the next one that samples the meter", () => {
  const frequent = { ...policy, drawInterval: 300_000_000_000n };
  const startMs = computeRoundTimeMs(frequent, 0n) + vectors.draw * 300_000;
  for (const { identity } of meters) {
    let count = 0;
    const counting = {
      credential: identity.credential,
      get keys() {
        count++;
        return identity.keys;
      },
    };
    computeSleepMs(counting, frequent, vectors.draw, startMs - 600_000);
    assert.ok(count >= 8, `${count} draws, expected at least the 8 before the earliest refresh`);
  }
});
