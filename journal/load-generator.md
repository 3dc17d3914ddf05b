# The load generator's own cost

On one machine the simulated meters take most of the CPU time, and on separate machines they can limit a round. This entry separates
what the simulator adds from what real meters must do. None of it is a gain of the product.

## Where the time goes

A profile of 8,000 meters with AVX-512 had 19 ms a meter. The meters' computations were 74%, their TLS and HTTP 12%, and the
collector 2%. What only the simulator does, such as generating readings, emulating links and summing plaintexts, was about 3%. A meter that
waits for the round key holds about 70 KB of live heap, of which 20 KB is its TLS input buffer and 15 KB its update. So there was little
to gain, and sharing more work among meters would only have made the benchmark less true.

## Changes, each measured alone

Other jobs kept the machine at a load average of 40 to 320, and sequential runs of one build differed by a factor of two in wall time.
The variants therefore ran at the same time, three times, on `reference.toml` cut to 8,000 meters. The figures are CPU seconds.

| Variant | Load processes | Servers |
|---|---|---|
| All changes | 139, 146, 141 | 46, 48, 44 |
| A semaphore for the cores, as before, instead of one worker per core | 140, 147, 142 | 47, 49, 44 |
| Check-in, training and encryption in one queue, as before | 137, 143, 142 | 45, 48, 44 |
| The driver polls every 20 or 100 ms, as before, instead of 40 or 250 ms | 141, 145, 142 | 46, 49, 45 |

No difference is above the noise, in wall time either. A prototype had gained 1.5 ms a meter from the workers, by leaving fewer cores idle.
A machine without idle cores cannot show that, so the gain is unconfirmed. The workers stay because they are no more code. The
priorities stay because they let training fill the time of key generation, which is also unmeasured on an idle machine.

With 16,000 meters, two sequential runs each of `GOGC=400`, one network thread instead of two, and a lower process priority saved no CPU time.
`GOGC=400` took 1.6 GB a process instead of 1.1. None was kept.

## Timeouts of a starved process

When thousands of meters wake at once, their handshakes share the process's cores, and all of them are late together. A limit on
concurrent handshakes would also throttle the load on a slow server, which is what a benchmark must not do. Instead a meter yields to
the scheduler, one at a time, before its first request and before it asks for the round key. That delays it only while other goroutines are runnable.

| 11,000 meters at once, first minute, one run each | Timeouts without | With |
|---|---|---|
| On two cores | 0 | 0 |
| On one core, as with 1,000,000 meters on 12 machines | 232 | 50 |

The wait is counted in `load_wait_p50_s`, and the time to a receipt starts before it.
