# Review of the upload proof as built

The reviewer was a language model that wrote none of the code. This is not an outside audit. It read the code at
commit 868d880, and then the attribution of faults and the faster kernels up to e198075, to which the line numbers refer.

**Verdict: not clean.** The reviewer found no error in the proof's own soundness or zero knowledge. But two stolen keys
can still void every round, through the header check that precedes the proof.

## Findings

Tests reproduced the first three. The others come from reading the code or its disassembly.

### 1. High: errors in header hashes cancel within a batch

`isSumValid` (`internal/server/shard/headers.go:77`) compares the plain sum of a batch's header hashes with the hash of
the plain sum of its `c1`. Two meters of one shard each encrypt with the `c1` to which the other committed at check-in,
and send within the same 30 ms. The batch passes. One of them corrupts a byte of its proof, which gets a 400 and is no
evidence. The other gets a receipt for a `c1` that differs from its header hash. Every key holder's `VerifyHeaderSum`
must then refuse the sum, after all homes have paid for the round. The test ended with one receipt and no listed meter.

Checking the proofs first would not help, because the second meter can stay out of the sum in other ways. The smallest
fix multiplies each `c1` and hash by a fresh secret weight. Weights of 26 bits fit the hash's 128-bit coefficients, with
96 bits of `c1` and 64 entries.

### 2. Medium: a meter that abandons every permitted attempt is never listed

Only a commitment for a fourth attempt lists a meter (`internal/server/shard/proof.go:48`). A dishonest meter stops at
three, and so has nine unlisted attempts in every round. A faulty meter does the same: if a bit of its body flips before
it signs, no mask fits, and the real prover abandons each attempt after the first seed. It pays for every round, and nobody
learns of it. `docs/spec/validity.md` says that failed attempts identify the meter, which is true of neither.

The smallest fix lists, at the seal, a meter that has used three attempts on a replica and has no receipt. A bad link costs
only one attempt per replica. Reboots can cost three, so this is weaker evidence and needs its own kind, or several rounds.

### 3. Low: the decoder's integer product has no room for dishonest keys

`ComputeMask` multiplies `a_j` by the summed key modulo a 50-bit prime (`internal/crypto/lattice/internal/body/body.go:33`).
That width assumes random keys. Valid keys that are parallel to a row of `a_j` add up to about `D * 2^(bodyBits + 10.8)`.
`policy.Plan` accepts 8 slots of 20,061 values, a roster of 220,000, 100 participations and a `stolen_key_bound` of 4,850.
With that many valid uploads, one value decrypted to -21,233 instead of -4,850, without an error. It takes a 26-bit body and
more than about 4,700 stolen keys. `Derive` should refuse a spec whose product can exceed half of the prime.

### 4. Low: the saved witness

The rule is sound. The witness is bound to its ciphertext, the meter checks after a reboot that the round key is the one under
which it encrypted, each commitment is counted durably before it is sent, and a restored backup repeats no randomness. Its
erasure is weaker than the documents say:

- A power loss before the rename in the first write leaves the witness in `ledger.tmp`, until the ledger is next saved.
  The meter should remove that file when it starts.
- If the upload ends with an error while the meter is a key holder, `participate` waits for that role with no limit on the
  witness's age (`internal/meter/meter.go:210`). A breached coordinator can extend the hour to the daemon's watchdog of two hours.
  That wait should also run under `limitWitnessAge`.
- Replacing a file does not overwrite its blocks. A witness discloses the home's group through the counts, and its noise,
  which then no longer protects the other homes in that round's totals. `docs/spec/validity.md` says "nothing about other homes".
  It should say that reading the disk equals a stolen key for every round whose witness can be recovered.

### 5. Low: the ARMv7 binary branches on `u` and the keys

Lattigo's conditional subtractions compile to conditional moves on amd64 and arm64, and to branches on ARMv7: 32 in each
of its two NTT loops. They depend on `u` and `k`, which decrypt the upload, and not on the update or the slot. Each attempt repeats
them. The reviewer knows no attack from 20 timings of whole steps. The portable ring should use the project's own butterflies,
or `docs/spec/cryptography.md` should state this for ARMv7 as a fact.

### 6. Note: a breached replica can exclude a meter, and accuse any

A meter believes a 410 or a 422. A breached replica can also present an honest replica's nonce, and relay the meter's
commitments to use up its three attempts there. It cannot make the honest replica list the meter. But a fault carries no signed
message, so an operator cannot check a replica's own list. The threat model should say both.

## What was examined

| Subject | Method | Result |
|---|---|---|
| Equations, lifts, levels, layout and bounds | Derived again from the code, and compared with the room in the parameters | Finding 3 |
| Every section of a ciphertext is proved | 3,000 flipped bits in 150 random shapes: 1 to 16 slots, 1 to 3,072 values, `q` of 80 to 100 bits, bodies of 14 to 26 bits | All refused; all honest uploads accepted |
| Seeds, attempt limits, resumed transfers, pooled buffers and paths to a receipt | Reading | Findings 1, 2 and 6 |
| One answer per seed, 20 commitments, fresh keys, reboots | Reading | Finding 4 |
| Branches | Execution counts of every source block of the prover, for 8 slots and for a zero witness, with and without assembly; disassembly of the arithmetic for three architectures | Counts vary only with the candidate index, the rejection of random words, and Lattigo's subtractions. Finding 5 |
| Addresses and allocations | Reading, with the assembly of the matrix kernels | None depends on the witness |
| Decoders | One minute with four workers each: the proof, the witness, the protocol and control messages, and the ledger | No failure |

Elapsed time was not measured, because the machine was overloaded. The rounds of the SHA-256 assembly and the deal proof
were not reviewed.

## Mutations

Each of 78 mutations removed or weakened one check, bound, challenge or source of randomness. Ten passed every test of the
proof's packages and the test vectors:

| Surviving mutations | Test that now fails |
|---|---|
| `g` is checked in only some cosets (3) | `TestGIsVerifiedInEveryCoset` |
| A seed has 16 random bits | `TestEveryBitOfASeedAndOfAColumnOffsetVaries` |
| A modulus just above a level's limit loses that level | `TestEquationHasTheLevelsOfItsWholeModulus` |
| One of the prover's three keys is constant, or all are equal (4) | `TestEveryAttemptHasThreeFreshKeys` |
| A saved witness beyond its bounds is proved | `TestSavedWitnessBeyondABoundGetsNoCommitment` |

Seventeen more failed only the test vectors. Ten of those, which weaken the weights or the choice of columns, now also fail
a direct test. At e198075, 77 of the mutations still apply, and each fails a test.

## Fixes

The reviewer's three tests are now regression tests.

| Finding | Fix | Test |
|---|---|---|
| 1 | `AreHeaderHashesValid` weights each entry with 26 fresh random bits, in every step of the bisection. A `c1` of more than 96 bits gets narrower weights and two passes. A batch of 64 took 2.8 to 3.1 ms instead of 1.5 to 1.6 ms on an overloaded machine, or 22 µs more per upload. | `TestHeaderHashErrorsCannotCancelInABatch`, `TestFullBatchOfTheLargestHeadersDoesNotOverflow` |
| 2 | Each replica [judges the attempts at the seal](attribution.md#judging-attempts-at-the-seal). | `TestMeterThatAbandonsEveryPermittedAttemptIsListed`, `TestAbandonedAttemptsAreJudgedAtTheSeal` |
| 3 | The decoder needs the key only modulo 2^26, and multiplies it in two limbs of 13 bits. That is exact for every key, so `Derive` needs no rule. | `TestKeysParallelToThePublicPolynomialDecryptExactly` |
| 4 | Both clients remove temporary files at start. The waits for the key holder and the verifier run under `limitWitnessAge`. `docs/spec/validity.md` counts a recovered witness as a stolen key. | `TestStartRemovesInterruptedWrites`, `TestStalledKeyHolderDoesNotKeepTheWitness` |
| 5 | The portable ring has its own butterflies, on Lattigo's tables; the 32-byte multipliers of the matrix kernels would have cost a meter 256 KiB per ring. A product of degree 4,096 took 121 to 156 µs instead of 85 to 120 µs. Two conditional reductions of secrets in package `header` are now masks too. | The ARMv7 disassembly; `TestMultiplyMatchesPortableAndDefinition` |

We compared every later check with the shard's, in search of another way to void a round, and found none:

| Later check | Why a receipted upload passes it |
|---|---|
| A verifier's batch of signatures | ZIP 215 makes single and batch verification agree, and both check the same task's revocations. |
| Order, uniqueness and range of the meters | The shard's state has one entry per meter, and the meter's ID fixes its shard. |
| Encodings of the header hash and the counts | The batch check decodes the hash. The counts equal the ciphertext's, whose padding is checked. |
| The roster's commitments | The record must open its commitment. |
| The limit on the summed `c1` | It holds for any values of that width. |
| Tickets | The check-in verifies them with the same function. An unusable encryption key gets zeros. |

Two further changes came with these. `server.Environment` no longer lets a test replace the verifier: the hostile test takes over a
replica's certificate and disk, and proposes its own log entries. The lattice package's `FuzzDecoders` had stalled at 150 executions,
apparently in minimizing a byte slice through slow decoders. With arguments of fixed size and one decoder per input it made 45,000 in 20 s.

## Second review

Another language model, which wrote none of the code, reviewed the fixes and the tuned kernels at commit 3318890.

**Verdict: not clean.** The six findings are closed, and the reviewer found no error in soundness, zero knowledge or the
kernels. It found one further way to void a round, and two statements that are too strong.

### 7. Medium: stolen meters can reserve every upload buffer of a shard

A repeated polynomial hash renews a reservation (`internal/server/shard/transfers.go:137`), and only idle ones are evicted
(line 175). One small request every 10 s, or one byte of the body per minute, holds a buffer until the seal. That takes one
attempt per replica, so nobody is listed. Nothing relates `upload_buffer_mib` to `stolen_key_bound`:

| Default policy and buffer size | Stolen keys | Buffers | An honest meter, in a test of the transfer table |
|---|---|---|---|
| 40,000 meters | 320 | About 1,860 | Is admitted |
| 40,000 meters, 45,000 parameters | 320 | 280 | Is refused for the whole upload window |
| 300,000 meters | 2,400 | 1,676 | Is refused for the whole upload window |

The keys must belong to one shard. In the second row that shard has a quarter of the roster, so 7% of dropouts then leave too
few uploads, after the homes have paid. A full table should evict its oldest reservation beyond a fixed age, held or not, and
prefer the waiting meters to the evicted one.

**Fix.** Nothing new is evicted. Until its last byte, a stolen meter can behave exactly like a meter that needs the whole upload
window, so the table needs room for both. It now has `stolen_key_bound` slots in an unlinked file, which it uses when the buffers
are taken. A spilled upload is in memory only while it is verified and committed, and at most one window of them at a time.
The review's test now admits the honest meter in all three rows. These options were analyzed, not built:

| Option | Why not |
|---|---|
| Evict the oldest transfer, and admit its meter last | An age limit of seconds evicts honest slow links, and one of minutes lets stolen meters hold the table for the window. Unused stolen keys also count as waiting meters |
| Evict below a minimum rate | Stolen meters send at that rate |
| Charge only the bytes received | Stolen meters send all bytes but one |
| Reserve memory for `stolen_key_bound` more transfers | 480 MB more at 300,000 meters, and gigabytes for large models |

### 8. Low: the documents promise too much

- The gate's 2^-40 in `docs/promises.md`, and "every released total" in the threat model, assume that no invalid upload has
  passed. The threat model says that one could spoil its round, but not that it could inflate a count.
- The README says that stolen keys cannot spoil a round, and omits that they can stall one as key holders.

### What held

| Subject | Method | Result |
|---|---|---|
| Weighted header batch | Reading: overflow at 128 bits, the fixed first weight, bisection and repeated requests | A failed check ends the attempt, so the bound of 2^-23 holds |
| Abandoned attempts | Reading every cause of a new attempt, in both clients | Lost responses, late copies, failovers and other meters cause none. Only the documented reboots list an honest meter |
| Summed key; witness erasure | Reading, and the regression tests | A product stays below 2^48; every wait with a witness has a deadline |
| IFMA, FMA and portable NTT and matrix kernels | Range invariants derived again; 60,000 matrices and 600 ring products of extreme residues, with a guard page after the matrices | Exact on all three paths |
| `Unpack`, `Add` and `AddWide` | Widths 1 to 64 and lengths 1 to 1,100, against a bitwise decoder and before a guard page | Equal on all three paths, so the verifier decodes as the sum does |
| SHA-256 assembly | Reading; columns of 1 to 1,000 words against the standard library, before a guard page | Equal with AVX-512 and the SHA extensions. The verifier does not use it |
| Constant time | Reading the assembly; the ARMv7 branches of `polynomial` and `field`; the timing test with IFMA | No dependence on the witness |

The reviewer ran no cluster, no mutations and no ARM processor, and did not derive the parameters' room again.

## Third review: the fixes

A reviewer who wrote none of the code checked the fixes of the second review, and every later change on the path of the proofs.
The faults are closed, and no new one was found.

| Subject | Method | Result |
|---|---|---|
| Verified bytes are the logged bytes | Reading | A slot is read once, into a private buffer that both the verifier and the log use. A disk that returns another ciphertext fails its hash, which accuses nobody |
| Slots | 162,000 concurrent requests under the race detector, with resumed, rewound and replaced transfers, phase changes and a failing file | All 29,538 loads from a slot had the meter's own bytes. Slots that overlap by one byte fail the same test |
| Canceled inbox or review | Reading both sides | The member gets 503 or a broken connection and repeats the request, without resuming the old inbox. After 410 it polls the progress |
| Header batches | Reading | A full batch has 4 to 64 entries, so the bound of 2^-23 holds |
| Shared header scheme; hash without a table | Reading | The cache key is every input of an immutable scheme. Only public values are hashed |
| Three tests with races removed | Reading, and two mutations of the worker | The replica test repeats only a documented refusal, and checks the same keys. The erasure test keeps its control. The worker test now accepts a worker that is killed at its timeout, which `TestWorkContinuesAcrossCalls` does not |

Three limits remain, all found by reading:

- A stolen meter can repeat a complete transfer with a wrong hash, and so take turns in the admission window without being
  listed. That costs it a whole upload per turn, and delays honest meters.
- The slots share a disk with the log. Their file is closed while the seal is applied, and that delay was not measured.
- `reserve` does not check the cursor again after `interruptLocked`. A slot of the last round's size would need a replica to
  pass a whole round and fill its buffers within 0.5 s, and the overlap would only fail a hash.

The reviewer ran no cluster, and did not fill a real disk.
