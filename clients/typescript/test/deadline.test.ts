// The upload's deadline, which the meter checks before it charges its budget.
import assert from "node:assert/strict";
import { test } from "node:test";
import { computeCost } from "../src/budget.js";
import { Storage } from "../src/storage.js";
import { classifyStatus } from "../src/transport.js";
import { crash, createStateDirectory, runMeter } from "./scripted-round.js";
import { task } from "./vectors.js";

const WINDOW_MS = 300_000;

for (const { name, keyMs, downloadMs, probeMs, isCharged } of [
  { name: "an open window needs no probe", keyMs: WINDOW_MS, downloadMs: 0, probeMs: null, isCharged: true },
  { name: "an ended window costs nothing", keyMs: 0, downloadMs: 0, probeMs: 0, isCharged: false },
  { name: "an extended window is joined", keyMs: 0, downloadMs: 0, probeMs: WINDOW_MS, isCharged: true },
  { name: "a slow link costs nothing", keyMs: 5001, downloadMs: 5000, probeMs: 1, isCharged: false },
  {
    name: "a seal during a slow download costs nothing",
    keyMs: WINDOW_MS,
    downloadMs: 7000,
    probeMs: null,
    isCharged: false,
  },
]) {
  test(name, async (t) => {
    let nowMs = performance.now();
    t.mock.method(performance, "now", () => nowMs);
    const directory = createStateDirectory(t);
    const outcome = runMeter(directory, ({ path, onUploadTime }) => {
      if (path.endsWith("/records")) throw crash;
      if (path.endsWith("/key")) {
        onUploadTime?.(keyMs);
        nowMs += downloadMs;
      }
      if (!path.endsWith("/probes")) return null;
      if (probeMs === null) throw classifyStatus("probe", 410);
      onUploadTime?.(probeMs);
      return Buffer.alloc(0);
    });
    await assert.rejects(outcome, isCharged ? crash : /waiting for the next round/);
    assert.equal(Storage.open(directory).state.spent, isCharged ? computeCost(task.policy) : 0);
  });
}
