# A dashboard that says when it is wrong

## Problem

The page had no script and reloaded itself every 3 s. In Chromium, a paused replica left a green "running" for 150 s, because the browser
keeps the old page while the reload hangs. A killed replica gave the browser's error page, which has no reload tag, so the page did not
return with the replica. Every reload also lost the scroll position and the focus.

## Updating

Only a script can outlive a failed request, so the page now has one of 60 lines. It fetches the same HTML every 2 s with a timeout of 3 s,
and patches the nodes that differ. The server's template remains the only place that renders or escapes text. A JSON endpoint with rendering
in the browser would have duplicated the template, and replacing the whole body would still lose the focus; neither was built.

On a local cluster of nine servers, the notice appeared 5.0 s after `SIGSTOP` and was gone 1.9 s after `SIGCONT`. Pausing two replicas of a
shard showed the outage after 4.0 s.

## Loss

One line per slot was mostly noise, and jumps when meters change slots. The chart now shows the mean over the released slots, weighted by
size. The noise of that mean follows from the task's parameters, and a test compares the formula with 400 decodings of pure noise. With 3,000
meters and 4 slots, 18 rounds read "fell by 15.1% ± 4.9%".

## Whether training can go on

The bound on epsilon reaches its limit while most meters still have budget: it read 4.00 of 4 when 2,993 of 3,000 checked in. Only meters
with budget check in, so the first attempt showed the latest roster instead. That was wrong in the next run, in which the same 2,000 meters
uploaded in every round and all stopped at once: the page said that enough meters had budget, above a check-in count of 0. Now it warns when
the most active meters reach the limit, and a check-in that stays short for 15 s replaces the verdict.

## The evaluation report

With one seed, London's epsilon 1 seemed to beat training without noise. The report now trains three times, which triples its time, and draws
the range. Short histories had been scored on every eighth day to save time, and on that sample could look better than full ones; they now use
all test days. In a run of 24 rounds on London, the shared model's error is 0.2381, 0.2137, 0.1985 and 0.1977 with 1, 3, 7 and 14 days of
history, and 0.1966 with all of it.
