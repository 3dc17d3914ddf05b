# Review of the servers' changes for large rounds

A reviewer who wrote none of these changes read them once against [the promises](../docs/promises.md). The verdicts rest on reading, except where a run is named. The assembly was not reviewed.

## Findings

**Stolen keys could choose the degraded replica every few seconds.** An observer kept its most recent suspicion, and meters control whether they are in a transfer. In the simulation, a load that changed its target
every 3 s degraded all three members in turn, and each turn resets a third of the meters' connections. Faked loss at one member also hid another's slow link. No data was at risk, but slow meters could have been charged without a receipt.
That cause now yields to every other one, and never displaces the degraded member: `TestClientsThatChangeTheirTargetDegradeOneMemberPerHoldTime` and `TestClientsCannotHideAnotherMembersFault` failed before.
Stolen keys can still cost a group one replica's capacity, and move that fault as hold times end. A second bad link to the meters now waits for the first one's hold time.

**The listed limit on copies had become too narrow.** A copy in other directories overwrites the original's witnesses. If no reboot follows, the original's disks look old, and a run showed that the group adopts
the commands of one copied disk. Directories that were moved and partly moved back look the same, so [the limit](../docs/known-issues.md#restored-and-copied-disks) names this case again.

## Verdicts

| Change | Verdict |
|---|---|
| Equal state digests accept a longer log | Sound. That log covers every later position of the other members, so their origins or digests are compared too. Only a history with the same state at the same position passes, which is the limit on copies |
| The witness names a device and an inode | A released witness still skips the rejoin rule. A bind mount keeps both numbers; a new device number costs one rejoin, and records no loss |
| An unknown outcome before the uploads | Sound. Released logs have that outcome only in the commands for a loss, which set their own halt afterward |
| No snapshot above 400,000 meters | Sound. The round's end requests one after any declined attempt. An empty disk catches up from the log, and a replacement waits, as documented. No cluster was run at that size for this review |
| A CRC instead of the second SHA-256 | Sound. The verifier still compares the SHA-256, and one request owns the buffer, so the CRC faces only memory faults |
| Pooled buffers and Merkle trees | A codec clears its bytes when it flushes, grows or is released. A tree holds salted hashes, is overwritten before use, and is released under the prover's lock |
| Ranks by registration | Only delay, at most a minute after the seal. Every attestation counts, and a meter registers after its upload. Anyone can ask whether a meter ID holds a rank |
| Votes in batches | Single votes already used the batch equation of ZIP 215, which the TypeScript client selects too. Each VRF proof keeps its own verdict |
| One pass for 16 header hashes | The weights have 52 bits in all, and the pass count follows from the sum's 128 bits |
| The projector's scalar fallback | It needs a value of about 2^23, which is far above the norm of any honest witness |

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestRoundBeforeItsUploadsIsReplacedAfterAPowerCut` | As strict. Its faults are unchanged, and it requires both the retry and the unknown outcome |
| The truncated log beside a lagging member | Stricter. The old faults must now end in recovery with one history, and the dispute's checks moved to a harder case |
| The coordinator's `TestSimulation` | Stricter. Its seeds and checks are unchanged, and more task changes are accepted |
| `TestWindowsKeepEightCoresBusy` | It keeps 90%, and adds the transfer window and a transit time. It has 100 batches instead of 60, which raises the figure, but a run with 60 also passes, at 95% and 91% |
| The shard's `TestReleasedLogsAndSnapshots` | As strict. The two removed fields are computed from their successors, and compared with the released values |
