# Sampled rounds

## Problem

With 3,000,000 homes and a million online, every round had to take the whole million or be a pilot. A roster of 40,000 protects 800,000
meters, because every stolen key in the fleet could enter every round. Rounds of a million spend an always-online home's budget in 32 rounds.

## Design

The policy signs a `sample_fraction` q. Bytes 8 to 15 of a meter's VRF output for a draw say whether it is in that draw's sample. Bytes 0 to 7
give its role, as before, and a role counts only inside the sample. `stolen_key_bound` F remains the number of stolen keys in the fleet. The new
`sampled_key_bound` S is the most of them in one round, and replaces F in the noise, the encryption and the release threshold.

## Argument

Assumptions: the VRF is pseudorandom and has one output per key and input; the authority draws the seed honestly; and the attacker holds at most F
keys, which it chooses without knowing their outputs for the draws in question. It controls all servers, and picks any of the D = `max_round` draws.

1. **Outputs are fixed and independent.** The VRF input is the hash of the seed, the task's sequence and the draw. A server chooses only the draw,
   and `NewRound` refuses one from D on. `IsInSample` refuses a credential issued after the policy, so every counted VRF key predates the seed. For each draw,
   the F outputs are thus independent and uniform, and the two byte ranges of one output are independent of each other.
2. **Three bad events per draw.** With E = `min_eligible_count` and R ranges: over S stolen keys are sampled, `Binomial(F, q) > S`; 20 are sampled and key holders,
   `Binomial(F, 140q/E) >= 20`; or 18 are sampled and verifiers of one range, `R * Binomial(F, 64q/E) >= 18`. The threshold is `floor(q * 2^64)`, so the true probability is at most q.
3. **The server's choice.** `CaptureProbability` is D times the sum of the three. A union bound needs no independence between the events or the draws, and covers a server that
   evaluates all stolen keys for all draws in advance. Every party refuses a policy above 2^-20. The bound trusts no clock.
4. **Without a bad event, at most S stolen keys contribute.** Each range's summary has 18 attestations, and `VerifyVote` requires each signer to be sampled, so one is honest. That verifier
   (`RangeVerifier.addPage`) has checked a sample proof, under the VRF key of the signed credential, for every record that it counts, and that the records' meters are distinct.
   Key holders endorse only the sum of exactly those records. So of the `min_upload_fraction` of the roster that must upload, all but S add honest noise, and at most S uploads are at the
   proof's bounds. These are the only uses of the stolen keys' number in the noise, the encryption and the gate; all read it from `LatticeSpec`.
5. **Entries without a record need no proof.** They raise the roster size, which lowers each meter's noise, but they raise the required number of records in proportion.
6. **Proof attempts still count F keys,** times `max_participations`. A stolen key can be sampled that often, so the sample earns no credit here.
7. **The shards check the proof too,** at check-in. Safety does not need that. It keeps a stolen key outside the sample from getting a receipt that no verifier would attest to.

A home's epsilon is unchanged: the server sees who takes part, so **there is no amplification by sampling**. A home pays only for its uploads, as before.

**What the secrecy buys, and where it ends.** A public sample would let the attacker spend its F thefts inside one round's 40,000 meters, and S would have to be F.
A meter discloses that it is in a sample when it wakes, at most a minute before the draw's interval. A breached server can advance that by an hour, with a false time or version, and can use the draw until
an hour after the interval, plus `share_lifetime`. Keys stolen within those hours, and chosen by that knowledge, are outside the bound. The committee has the same limit, and there 20 such keys suffice.
The refreshes' times are independent of later draws. The sample proof also shows a verifier's role at check-in; a server could already get that proof by reporting the upload phase.

| `plan --fleet-size 3000000` | Rounds | `stolen_key_bound` | Per round | Meters admitted |
|---|---|---|---|---|
| `--online-count 40000` | 32,000 to 60,000 | 320 | 320 | 800,000: a pilot |
| `--online-count 1000000 --round-size 40000` | The same | 5,480 | 320; the mean is 219 | 14,552,000 |

The second row's bound is 2.4e-7 over 8,640 draws, nearly all from the first event, to which `plan` gives 2^-22. `TestSampledCaptureProbabilityMatchesExactArithmetic` recomputes it with 512 bits.

## When a meter is awake

A meter outside the sample must send nothing, so it has to know when its draws can occur.

| Option | Verdict |
|---|---|
| Keep eight draws available at once | A meter must be connected for eight intervals per draw: 28% of the fleet at q = 0.04 |
| The meter names its next draw, and the server says when to return | Discloses every sample in advance |
| One sample per interval, and eight committees within it | Every vote needs two VRF proofs, and a burst of rounds charges the same homes |
| **One draw per interval, whose round opens in the first half** | Built. About 5% of the fleet is connected. A replaced committee waits for the next interval, so the default is five minutes |

Only the last was built. Three things follow from it:

- A meter whose clock is a minute slow would miss every round. It takes the offset from a server's `Date` header, limited to an hour, and uses it only to wake.
- A million meters refresh 330 times a second. A shard would take them for arrivals and never close check-in, so they ask the coordinator.
- Sleeping meters do not know a new task's seed. Its first rounds would be abandoned and halt the training, so the coordinator waits an hour after it publishes the successor of a sampled task.

S is signed instead of derived, because it sizes the ciphertext, and two implementations' binomial tails can differ in the last bit.

## Cost

About 32 verifiers check each sample proof, and so does a shard. One at a time, that took 107 µs per proof, and more than doubled a verifier's time: 750 ms for a range of 4,000.
The proof's challenge is a hash of two points, so RFC 9381 proofs cannot be added up into one equation. A proof that carried those points could, but would be a format of our own.
`vrf.VerifyClaims` instead computes each proof's points exactly, one per vector lane.

| Minimum per proof, on a busy Zen 5 core | µs |
|---|---|
| Before | 107 |
| One inversion for all encodings, and none for the canonical check; this part also helps ARM | 90 |
| The same with AVX-512 lanes, in a page of 256 | 32 |

`scenarios/sampled.toml` passed with every eligible meter receipted in all three rounds, before that change. The machine was several times overloaded, so its round times of 114 to 176 s mean little.
