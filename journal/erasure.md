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

## Registers

A search of real meters after a round, built with `-tags purego`, sometimes found the second half of a 32-byte key: in 1 of about
500 meters in my runs. The first guess was that the upload ran outside `secret.Do`. It did not. Copying a key leaves its last 16 bytes in a
vector register, which portable code does not touch again for a long time. When the runtime preempts the goroutine with a signal, both
the kernel and the runtime save that register, in memory that no Go code can clear. The next preemption usually overwrites it, so three
attempts to provoke the fault with more signals or more collections found nothing. Sampling the memory outside the heap during the
round did: half of the ephemeral seed in 2 of 36 meters before the fix, and in none of 72 after it. The kernel's `getrandom` buffer
must be left out of that search, since it holds random bytes before the program has them.

| Option | Verdict |
|---|---|
| `GODEBUG=asyncpreemptoff=1` | Not enough. `SIGCHLD` and every other signal still save the registers. |
| Clear the registers in assembly | Not built. It needs code for each architecture, and does not cover a signal during the work. |
| **A thread per computation, which blocks signals and then exits** | Chosen. Its registers end with it. |

Linux sends the worker its parent-death signal when the thread that started it exits, so the worker now has a thread of its own. Stored
state, which includes the witness, and the worker's update also pass through `secret.Do`. It does nothing in the simulator.

## Test

A child process acts as a key holder, with garbage collection off, and the parent searches its memory through
`/proc`. Without the setting, only the X25519 key may remain, which tests our own clearing and shows that the
search works. With it, nothing may.
