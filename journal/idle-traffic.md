# A meter's traffic while no round can open

## Problem

An idle meter used 57 MB a month, and one that a server refused 24 MB a day. The goal is 1 MB a month, while a fleet still starts promptly
when a scheduled round opens or the operator resumes.

Reading the code gave three causes: a poll every 30 s, whose answer lists every server; TCP keep-alive probes every 15 s, which Go's dialer
turns on by default; and a retry every 5 s after a refusal, which downloaded a refused task again each time.

## What 1 MB buys

A new connection with one small request costs about 2.2 KB with TLS and packet headers, even when it resumes its session. So a meter can
connect about every two hours. **No design tells a disconnected meter of a resumption sooner than that within this budget.** Promptness
needs either an open connection or a known time.

| Option | Verdict |
|---|---|
| Poll at an interval that grows with the pause | After ten minutes of pause a small fleet would need minutes to wake, although its servers have room to hold it |
| Hold every request for hours | Prompt and cheapest, but three servers cannot hold 300,000 connections, and a router may drop a silent one without notice |
| Keep-alive probes against such routers | One probe every five minutes takes the whole budget |
| Put the pause and the schedule into the directive | The directive's revision would have to rise with operator commands, which changes how stored logs replay |
| An outlook as soft state; hold where there is room, sleep where there is none, and sleep until a scheduled time | Built |

Only the last was built; the others were rejected on reasoning.

A fleet that trickles back after a long pause would have three rounds abandoned for too few check-ins, and the training would halt again. So
replicas count their sleeping meters, and the coordinator waits for them if the minimum roster needs them. A held meter counts as sleeping until its
next request, because its connection may be dead. The meters outside a pilot are counted only once the next task is published. Otherwise they would
block the pilot's own rounds.

## Measurements

`internal/meter/traffic_test.go` runs the real meter against the real listener for 30 days of virtual time. It counts 104 bytes of headers for each
segment and its acknowledgment, and 380 for each connection. The directory has 15 addresses. It counts no retransmissions.

| Bytes in 30 days | Longest delay 2.5 h | 3 h, and a short 429 in place of an unchanged announcement | Also no failover after a dropped hold |
|---|---|---|---|
| Paused, held | 312,093 | 177,782 | 177,782 |
| Paused, crowded server | 774,196 | 660,440 | 669,523 |
| Paused, a router drops connections after 5 minutes | 1,107,053 | 841,858 | 578,408 |
| Scheduled | 689,295 | 577,548 | 579,028 |
| Refused for its wire version | 683,518 | 573,888 | 573,888 |
| Refused by the task; on a crowded server | 514,667; 978,197 | 390,080; 851,670 | 391,500; 876,521 |

## Mistakes

- A hold that ends in silence after three hours looked like the second failure of one outage. The meter reported that no server was reachable, and
  `meter status` kept `unreachable` for as long as the next hold lasted. The interim response that announces a long hold now counts as an answer.
- A crowded server sent a meter that returned a moment before a scheduled opening away for another minute, because its delay grew with the age of the
  idle phase. One run in several of the test showed it. The age now restarts with the outlook.

## Forecasts during a long hold

The meter refreshed its forecast only between two polls, and a window needs silence ([meter-timing.md](meter-timing.md)). A long hold is now read in
slices of a second, and the same goroutine runs a due window between two slices. Nothing reads the socket meanwhile, so an answer that arrives in a window is
noticed at its fixed end.

## What remains

- Each publication of the weather is a new bundle, of about 50 KB with the default model. A daily one adds 1.5 MB a month.
- A meter that reaches no server, or only servers without a quorum, still tries about once a minute.
- A replica that restarts forgets its sleeping meters. A round that opens within three hours may then be abandoned, at no cost in budget.
- The TypeScript client does not send `Idle-Seconds`, and polls as before.
