# Erasing a key holder's secrets

## Problem

Erasure replaced the stored state and nothing else. A test that kept a reference to the key share found it
unchanged afterwards. Reading the code showed more copies: the 100 plaintext shares of a deal, the 20
decrypted ones, every buffer that `wire.Marshal` had outgrown, the input of `wire.Hash`, the memory store's
values, a copy of the seed in every copy of the state, and the error paths. The standard library also keeps
the X25519 key, which opens the recorded deals, in objects that no caller can clear.

## Options

| Option | Verdict |
|---|---|
| Clear our own buffers | Done everywhere. By itself it leaves the X25519 key, as the test shows. |
| `runtime/secret` | Not used. It needs `GOEXPERIMENT=runtimesecret` at build time and does nothing on ARMv7, which gateways use. It would also clear registers. |
| Allocate until every free slot is overwritten | Not built. A freed page can become part of any size class or of a stack, so no count of allocations is enough. |
| Write HPKE ourselves over buffers that we own | Not built: it replaces a reviewed library. |
| `//go:debug clobberfree=1` | Not tried; that directive takes only the compatibility settings, and the runtime reads this one at start-up. |
| **Execute the meter again with `GODEBUG=clobberfree=1`** | Chosen. It works in every build and covers all garbage. `gcshrinkstackoff=1` keeps a stack from being copied while it holds a secret. |

The stack is grown before a secret computation and cleared after it (128 KiB).

## Test

A child process acts as a key holder, with garbage collection off, and the parent searches its memory through
`/proc`. Without the setting, only the X25519 key may remain, which tests our own clearing and shows that the
search works. With it, nothing may.
