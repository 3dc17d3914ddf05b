import assert from "node:assert/strict";
import { test } from "node:test";
import { runContribute } from "../src/commands.js";

test("contribute refuses a --server without a valid port", async () => {
  for (const address of ["host", "host:", "host:x", "host:65536", ":7000", "::1", "https://host:7000"])
    await assert.rejects(runContribute(["--server", "host:7000", "--server", address]), /expected HOST:PORT/);
  for (const address of ["shard-0.example:443", "127.0.0.1:65535", "[::1]:7000"])
    await assert.rejects(runContribute(["--server", address]), /--trust is required/);
});
