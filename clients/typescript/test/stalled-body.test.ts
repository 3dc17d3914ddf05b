import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import https from "node:https";
import { syncBuiltinESMExports } from "node:module";
import { test } from "node:test";
import { EMPTY_KEYRING } from "../src/messages.js";
import { createHttpsTransport } from "../src/transport.js";

test("the wait time of a poll does not extend the timeout of its response's body", async (t) => {
  const setTimeout = t.mock.fn<(timeoutMs: number) => void>();
  const outgoing = Object.assign(new EventEmitter(), { setTimeout, destroy: t.mock.fn() });
  const request = t.mock.method(https, "request", () => outgoing);
  syncBuiltinESMExports();
  t.after(() => {
    request.mock.restore();
    syncBuiltinESMExports();
  });
  const transport = createHttpsTransport(Buffer.alloc(0), new AbortController().signal, () => EMPTY_KEYRING);
  const body = transport(
    "replica.invalid:1",
    { method: "GET", path: "/announcement/1/0", waitMs: 20_000 },
    4000,
  );
  outgoing.emit("response", new EventEmitter());
  outgoing.emit("timeout");
  await assert.rejects(body, /inactive for 4000 ms/);
  assert.deepEqual(
    setTimeout.mock.calls.map((call) => call.arguments),
    [[4000]],
  );
});
