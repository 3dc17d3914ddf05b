# The promises, checked after the fixes of 80f7871

**Problem.** Receipts now wait for the coordinator's checkpoint, requests are relayed around a failed link, members without a share
endorse, shares expire, and shards limit participations. A language model that wrote none of that code recorded histories under faults,
judged them with `blindcohort check` against [the promises](../docs/promises.md), tried its own variants of each fix, and read the changed tests.

**Result.** No published round lacked a receipted update or had a wrong or thin total, and no search found a secret. Commit 28de446, which has
all the fixes, was still not clean: see [the findings](#findings). Their fixes were verified on later commits. No limit or seed was changed, and no failed run was repeated on the same commit.

The machines were virtual, with 8 cores each, or 4 for the servers of the runs on separate machines. Commit f73fdd1 has the product code of 28de446, and adds cut links to the simulator.

## Runs on one machine each

| Commit | Run | Rounds | Faults | Totals | Included receipts | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 28de446 | `random_faults`, seeds 1801 to 1806; the even ones with six dishonest meters, one a selective dealer | 120 | 222 | 240 | 88,688 | No violation |
| 28de446 | The nine scenarios of [the previous check](promise-check-with-proofs.md) | 34 | 31 | 75 | 55,873 | No violation |
| 28de446 | A selective dealer, and 30 key holders lost during uploads, at the seal or in decryption | 8 | 8 | 16 | 6,057 | No violation |
| 28de446 | The same with power losses of key holders and leaders, then with the loss in key generation | 6 | 14 | 10 | 3,763 | Round 6 stalled: finding 3 |
| 28de446 | Every meter in all 4 of `max_participations` rounds, with server faults and abnormal retries | 4 | 3 | 8 | 3,040 | No meter was refused |
| f73fdd1 | `link_faults`, `selective_dealer`, and 20 cuts between four pairs of ends at five points of a round | 29 | 29 | 49 | 20,591 | No violation; the 20 rounds took 7 to 16 s |
| f73fdd1 | `random_faults` with cut links, seeds 1851 and 1852 | 40 | 98 | 80 | 29,566 | No violation |

The searches covered 12 GB of disks and 15 GB of traffic. Two of the 160 random rounds gave receipts to only 0.965 and 0.969 of the eligible
meters. In both, 30 key holders were cut off or paused around the start of check-in. That scenario sets no limit.

## A shard on old disks

A script ran nine server processes under 1,200 simulated meters, copied the data directories of one shard during the uploads, and later restored
them and removed the witnesses. Its power cut is a SIGKILL of every server. In each case a second round followed and was exact.

| Restored | When | Outcome on 28de446 |
| --- | --- | --- |
| Two replicas; the third is behind | The coordinator is healthy | Refused, 16 receipts missing |
| The same | The coordinator is paused from before the copy | Published with all 1,200 |
| The same | The coordinator is paused from just before the restore | Refused, 110 missing |
| The same | In a power cut | Refused, 102 missing |
| Two replicas; the third is current | The coordinator is healthy | Published with all 1,200 |
| All three | In a power cut 20, 60 and 150 ms after the copy | Refused, 2, 3 and 16 missing |
| All three | In a power cut at the seal, and in decryption | Refused, 27 and 306 missing |
| All three, copied while uploads waited for a paused coordinator | At the seal | Published with all 1,200 |

`simulate` exits 1 after each refusal, and `check` reported `completion` for three of them, because neither knows of a fault that comes from
outside. `check` reported nothing else. The summary of a refused round can count a few uploads whose receipts no meter has got.

## Runs on separate machines

Three machines each ran one replica of the coordinator and of two shards, on 28de446. Two more ran 8,000 meters with uneven traffic and 1%
reboots. Every round had a selective dealer and two invalid uploads, and lost 30 key holders at the seal. A round without a server fault took 20 to 23 s.

| Faults | Rounds | Round, s | Included receipts | Lowest share of the eligible |
| --- | --- | --- | --- | --- |
| Eight cuts of 35 to 40 s: each of the three links both ways, and five directions alone | 16 | 20 to 42 | 124,593 | 0.9998 |
| Seven power losses of all machines, six of one, and three pauses of 6 s | 10 | 23 to 48 | 77,834 | 1.0000 |

All 78 totals were exact, and all 26 thin slots were refused. No honest meter was listed or suspected. During the cuts the leaders of the coordinator and of one shard were on different machines.

## Other fixes, tried by hand

| Fix | Observation on 28de446 |
| --- | --- |
| Share lifetime | With all servers paused and the clock four days ahead, a rebooted member erased its share at once, and five running ones within 240 s. A reboot in time kept it. The coordinator abandoned the round |
| Pilots | Among 40,000 enrolled, a pilot's policy is refused without ranges and with ranges for all. `plan` admits 300,000 for 40,000 online |
| Worker | Under SIGTERM, SIGINT or SIGKILL every 7 s, one with its program file removed, three meters had three receipts each and logged no empty update |
| `meter status` | It reported `revoked`, `disk_full` and `unreachable`, which cleared again. Paused servers took 30 to 60 s to show |
| Clock step | The skipped rows counted once the servers answered again. A meter that is retrying an upload runs no refresh |
| Heap erasure; loopback | Erasure is on with flags before `meter`. A loopback listener with remote members is refused, and the message names both keys |
| Readings | Kinds 25 to 30 give their values; 26, 27 and 30 do so with the option that the refusal names. For about 95 variants, see finding 1 |

Not tried, beyond the authors' tests: a worker that cannot start, the clearing of `round_failed`, a long queue of 429s, and the round of 300,000 in which honest meters were listed.

## Findings

1. **Readings were still misread silently.** Any word after `(UTC+01:00)` counted as a place, so `Time (UTC+01:00) no DST`, which 80f7871 refused, was read as
   local time. A lone `2.8.0 [kWh]` or `A- [kWh]` was read as import, and `2506160000` as a time in 2049. Fixed in f77e9a9.
   **Open:** of two homes whose `type` is `Electric` and `Gas`, one is dropped with a warning.
2. **A published round was reported as abandoned.** The coordinator returned to copies older than the share lifetime, as any real backup is, and the expiry
   preceded its first comparison with a shard. Each of the two fixes had passed its own test. Fixed in 6f94a3e.
3. **One dealer still stalled a round if the 30 members were lost before the certificate.** The round waited at 59 of 60 signatures until I stopped it after more than two minutes. No meter
   had been charged. Since 2835a0d the committee is replaced, which took 18 and 19 s.
4. **Two end-to-end tests failed.** `TestMaintenanceKeepsTotalsExact` expected a revoked meter to check in, and `TestMeterStatusReportsOutageAndRevocation` failed in one of two runs.
   Fixed in 1209ee6; the former still requires the server's 403.
5. **After batch sums, `disks` had no evidence,** because the search's positive control was a stored ciphertext. Fixed in 7ccf9f8.

## Changed tests

| Test | Judgment |
| --- | --- |
| `TestKeyHolderFinishesRoundAfterExpiry` | As strict: the member still answers after the lease has ended |
| The cases of `lostmajority_test.go` and `lostreceipts_test.go`, and the two tests of active uploads | As strict or stricter. Where the coordinator is down, they wait for commits instead of receipts |
| The shard's simulation | Slightly weaker: it compares a sum with the receipts only if all its uploads were confirmed, which held for 8 of 11 sums with uploads in a short run |
| The readers' Open-Meteo and commodity cases | As strict for the new rules; they now also run the suggested remedies |
| `testdata/field/weather/22` | Right, but **the unmodified file no longer meets its stated expectation**: forecast errors differ from the reference's by up to 0.0005 |

The original file 22 has the reference's radiation at the same timestamps. Open-Meteo's radiation belongs to the preceding hour, so the two are equal only
if a plain `irradiance` column means the preceding hour too. That reading satisfies both, but it would move every existing weather file by an hour, against
the meaning that 80f7871 gave the column. The sample was written without that rule in mind, so moving its radiation is the right change.

## A first look at the speed work

On 74c6aaf and 2835a0d, 113 rounds with 210 faults (seeds 1861 to 1863, the 20 cuts, the dealer runs and four fault scenarios) had 222 exact totals and no
violation of a check, apart from finding 5. Two of them were abandoned by the replacement of finding 3. The eleven cases of old disks published no wrong round on 74c6aaf.
In the one at the seal, `check` reported `inclusion` for the refused round: verifiers attested to different counts of one range, presumably because they now fetch records during
the uploads, and the shard then lost some. I did not establish that.
