# Three tests failed at a load average of 390

**Found by** a run of CI beside eight other workloads on 32 cores. Each failed once. Only the first cause shows in its output; the others are inferred from the code.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `TestOlderRequestIsToldToUpgrade` | `status` said that no replica leads, above a table that listed the leader, and advised to start unreachable replicas. | An election ended between its timeout and its probes. This is a bug of the program. | If a probe finds a leader after the default timeout, `status` asks again. If that fails too, it names the timeout first. `TestLeaderThatIsElectedAtTheTimeoutIsAsked` fails without this. |
| `TestRotationKeepsBothOccurrencesOfTheRepeatedHour` | The first file's two hours were missing. | The worker abandons a read without progress for 2 s, and retries it at the next refresh. The test had rotated the file by then. | The in-process fixture never abandons a read. `TestBlockedReadIsReportedAndRetried` keeps the real limit. |
| `TestRoundSurvivesASelectiveDealerAndThirtyLostMembers` | The round was published, and the dealer was not suspected. | The coordinator replaces a deal whose shares a lagging replica cannot serve, so nobody was cheated. 18 runs on five shared cores did not repeat it. | If the certified deals lack the dealer's, the test checks that round's result and repeats it, at most three times. Its assertions are unchanged. |

**Cost.** `status` takes up to 7 s longer if a replica claims to lead and does not answer.
