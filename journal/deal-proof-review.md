# Review of the deal proof as built

The reviewer was a language model that wrote none of the code. This is not an outside audit. It read the code at
commit e198075, to which the line numbers refer: `keyshare`, `dealproof`, `shamir`, the header's deal layout, sizing and
tolerance, the key holder, the committee's messages, and the coordinator's relay and committee commands. It did not
read the assembly kernels, and it measured no timing.

**Verdict: not clean.** The reviewer found no error in the proof's soundness or zero knowledge. But one stolen key
holder can exhaust the coordinator's memory, a few can stall rounds without being listed, and the ARMv7 build branches
on a dealer's secrets.

## Findings

Tests reproduced findings 1, 2 and 5. The others come from reading the code or its disassembly.

### 1. High: one key holder can exhaust the memory of every coordinator replica

`sendDeals` (`internal/server/coordinator/relay.go:178`) encodes a new copy of the inbox for each request, and holds it
until the client has read it. Nothing limits a member's concurrent requests. In a test with 2 slots, 100 unread responses
to one member held 255 MiB. With the reference set an inbox has 4.2 MB, so the default 6,000 connections would hold 25 GB,
against a budget of 48 KiB each. The threat model says that a server stays within its memory. `complain`, `release` and
`fetch-tally` have the same fault with smaller buffers.

Fix: in `serveMessage`, allow each member a small constant number of concurrent requests. A new request should cancel
the oldest one, so that a member with a broken connection is not locked out.

### 2. Medium: a few key holders can stall rounds with complaints, and are not listed

A complaint without proof (`commands_committee.go:132`) withdraws the certificate. No spare deal is kept (line 63), so
the round waits for another upload of 15.5 MB, and every member downloads and verifies all 20 deals again
(`internal/meter/keyholder/review.go:26`). A stolen key can do this three times in sequence: twice by complaint, and once
with its own undecryptable deal. Nineteen keys cause 57 restarts, and 240 MB of downloads per key holder. At an assumed
1 Mbit/s a restart takes 160 s, so eight keys exceed the default round timeout of one hour. Three such rounds halt
training. The complainants are not recorded anywhere that an operator can see. Stalling by silence, which the threat
model describes, needs 41 keys.

Fix: show both parties to each discard without proof as suspects, without calling either faulty, and state the limit.
Keeping the spare deals, and fetching only the deals that changed, would remove most of the cost.

### 3. Medium: the ARMv7 build branches on the sign of every secret coefficient

`SetLarge` (`internal/crypto/lattice/internal/header/residues.go:52`) calls Lattigo's `BRedAdd`. Its `if r >= q` is a
conditional move on amd64 and arm64, and a branch on ARMv7, which is a release target. For a small value, that branch is
taken exactly if the value is negative. It is executed for each coefficient of `s`, and for the flooding and the masks.
`ComposeInteger` (`scheme.go:127`) also branches, on projections that may be rejected, and the NTT on `s` and on its shares.
`docs/spec/deals.md` says that no branch depends on a secret, and `docs/spec/cryptography.md` excepts only the NTT.

Fix: use `BRedAddLazy` and `MRedLazy`, followed by `polynomial.Reduce`. Replace the NTT on ARMv7, or state its exception
in `docs/spec/deals.md`.

### 4. Low: one dealer that cheats the slowest members stalls the round by itself

The threat model says that such a dealer removes the tolerance for dropouts. But the dealer is the 60th member to accept.
It can then withhold its signature, and the phase cannot return to the deals (`commands_committee.go:93` and `132`).
Each further stolen or absent member lowers the number of members that it must cheat by one. With undecryptable shares
it is not listed. It succeeds only if no cheated member complains before the 60th acceptance.

Fix: state this. The suspects of finding 2 should include dealers against whom late complaints arrive.

### 5. Low: a key holder can append to the log without limit

`isComplaintSettled` (`commands_committee.go:149`) is false for a complaint about a signed deal that was never submitted,
so each repetition is logged. `storeReview`, `storeSignature` and `storeEndorsement` (`relay.go:186`, `220` and `233`) have
no check for repetitions at all.

Fix: propose only a command that would change the replica's current state, once that state is recent enough to tell.

## How the findings were fixed

**1. Memory.** The fault was wider than reported: the committee and the evidence, which need no key, were also encoded
per request. `Call.WriteMessage` now streams every message from the immutable state through a buffer of 2 KiB
(`wire.Write`). Streaming alone would have been worse for the inbox, because a blocked response then keeps all 20 deals
(310 MB) alive after their round. A member's requests therefore end with the round. A member also has one request per
kind, and a new one cancels the old, which bounds the bodies of `complain`, `gate` and `release`. That replaced the
refusal of a second deal in transit, which locked a dealer out for a minute after a lost connection. Ranges and
bundles were already shared among requests; a slow reader still keeps one of them alive after its round.

**2. Restarts.** The number of restarts is unchanged. The coordinator now records each complaint without proof, lists
a dealer about which 20 members have complained, and names both sides in the reason of a timeout. The review's test
expected the complainants in the fault list. That list leads to revocation, and cheated honest members send the same
messages, so the test now expects them in the reason and the list to be empty. These options were analyzed, not built:

| Option | Gain | Why not |
|---|---|---|
| Discard nothing until 20 members have complained | False complaints alone restart nothing: about 19 restarts, not 57 | One dealer could deny any 19 members their key shares on any link. With 19 keys, three absent members would stall a round for certain |
| One restart per complainant | 38 restarts | Bad deals could exhaust the complaints of 19 honest members, not nine |
| Keep the six spare deals | The first six restarts need no upload | 93 MB more per replica, and a later spare may be a stolen key's |
| Fetch only the changed deals | 32 of the 160 s | A member would have to keep 20 secret shares, not their sum |

**3. Branches.** `SetLarge`, `ComposeInteger` and the portable NTT now use lazy reductions and a masked correction; that
change came with the [review of the upload proof](upload-proof-review.md). In the disassembly for ARMv7, arm64 and amd64,
the first two have only loop conditions, bounds checks and stack checks. The conditional branches that the compiler
emits for `keyshare`, `dealproof`, `header`, `shamir`, `polynomial` and `packing` were also mapped to their source lines.
The only branching reduction left is in `Decompress`, whose input is public. No test repeats this check.

**4. Late complaints.** Returning to the deals after the 60th acceptance would not help. Members sign once per round, so
after 41 signatures no other certificate can be completed, and the dealer decides when the 60th acceptance arrives.
The 40 cheated members' complaints now list the dealer. `docs/spec/deals.md` states the limit.

**5. Log growth.** The relay applies each command of a member or verifier to a copy of the state, and proposes it only
if the copy differs. Before it drops one, it waits for a read barrier and tries again, because a lagging replica's state
is no evidence. This replaced the separate checks for complaints, gate shares and releases, and covers attestations,
which had none. Repetitions that are in flight before the first is applied can still be logged.

The sweep of 20,160 layouts is now `TestDealBoundsHoldForEveryHeader`.

## What held

**Soundness.**

- The context, the piece and all share hashes precede the selectors. The projections precede the weights. Every mask is
  inside a share's hash. The constraint masks need no degree check, because they are fixed before the weights.
- A sweep covered 20,160 layouts: 1 to 16 slots, every `q` from 80 to 100 bits, and every binade of the noise sigma. The
  largest squared norm that the projections permit is 0.93 `q`, at 80 bits and a range of 2^37. Nineteen deals use at most
  0.996 of the flooding allowance. No accumulator overflows, and the combinations always have 221 bits. Both margins are
  thin, and the repository's test checks only three parameter sets.
- The proved norms of `s` and `e` are those that `computeNoiseAllowance` uses. Nineteen parallel deals at their bounds
  give a flooding divergence of 2^-36.4, within the 2^-36 of `docs/privacy.md`.
- A member stores a certificate only together with the sum of 20 shares that it has verified, and signs only the stored
  one. The certificate covers each commitment and, through the committee, each piece. Reboots, discards and
  equivocation do not change that.

**Zero knowledge.**

- Given 19 shares, the masks make both kinds of combination uniform. Rejected attempts are not published, and their
  number does not depend on the witness. Share hashes have no salt, so 19 members can test a guess of the whole witness.
  That is harmless, because the piece already tests a guess of `s`.
- A seed is dealt to one committee, which is fixed on disk first. A second deal is identical. Shares are computed on the
  sender's goroutine, so erasure cannot overlap with it.
- A member discloses only a plaintext that was sealed under the accused dealer's index. For a malformed commitment,
  the HPKE `info` is the only thing that keeps an honest dealer's share out of a complaint; a test covers that case.
- An accusation needs the dealer's signature, and either a malformed commitment or a share with the committed hash.
  A coordinator that replaces shares, which the envelope no longer covers, causes only complaints without proof.

**Timing.** In the amd64 and arm64 disassembly of the Go code that deals and verifies, no `if` depends on a valid secret,
except the acceptance of an attempt. Divisions and table addresses depend on no witness.

## Second review

Another language model, which wrote none of the code, reviewed the fixes at commit 3318890. The
[second review of the upload proof](upload-proof-review.md#second-review) covers the shared kernels.

**Verdict: not clean.** Findings 2 to 5 are closed or stated as limits. Finding 1 remains in a smaller form.

### 6. Low: slow key holders keep discarded deals in memory

A member's request ends with the round, but not with the proposal that it refers to. A review whose body stalls keeps its
state (`internal/server/coordinator/relay.go:66`), and an unread inbox keeps each deal's whole log entry (line 190). In a
test, a discarded deal survived garbage collection in both cases, and not without a request. Nineteen keys can discard 57 deals
and keep all of them: with the 20 current ones that is 1.2 GB, where `docs/operations.md` says under 1 GiB.

Fix: cancel `fetch-deals` and `review` requests when a deal is discarded.

That is how it was fixed. Both requests watch the number of discarded deals, and an honest member repeats a canceled one. Dropping
the state, as `deal` and `complain` do, would not have released an inbox. The review's test is `TestSlowMemberDoesNotRetainADiscardedDeal`.

### 7. Low: a listed dealer can have affected its round

`docs/operations.md` says of every listed meter that its deals were refused and the rounds are unaffected. The deal of one
that 20 late complaints list is part of the key, and may have stalled the round. The manual now says so.

### What held

These results come from reading the code and running its tests.

- **Dropped commands.** A command is dropped only if it changes nothing after a read barrier, which is the same as applying it
  at that point of the log. No previewed command modifies what its copy shares with the state.
- **One request per member and kind.** Only a signed envelope cancels a request, and no other meter sees an envelope.
- **Streaming.** Every streamed message is immutable, and none is written under a lock.
- **Twenty complaints.** Members are counted once each. With honest servers only the dealer can supply its shares, so no honest
  member complains about an honest deal.
- **The changed test of finding 2** is right. A cheated honest member sends the same complaint as a stolen one, so the original
  expectation would have listed honest meters. The new test requires the exact complainants and an empty fault list. It is
  narrower in one respect, which `docs/spec/deals.md` states: restarts that end before the timeout name nobody.
