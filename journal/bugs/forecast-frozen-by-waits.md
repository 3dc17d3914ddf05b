# The forecast was not refreshed during some waits

Independent models that tested the clients and the file readers found this. A meter that was cut off during its upload refreshed its forecast after 646 s, with
`--refresh-interval 5s`. A meter that waited for a round took 30 s with an interval of 1 s. By the code, a verifier in a stalled round took two hours.

## Cause

A refresh runs in an idle call. The upload's retries and the verifier's requests had none, and a poll had them only if it was held beyond its `Wait`.

## Fix

Every poll now makes an idle call each second. An upload and a verifier make them once they have run for 10 s, so that a healthy upload is not delayed.
A verifier has two goroutines, and a lock keeps one from sending or reading while the other runs a refresh. No call depends on the readings, and each refresh still takes 0.6 s.

The first fix missed the retries of the check-in and of the downloads of the task, the bundle and the round key, as an independent model that tested it found. They now follow the same 10 s rule.

## Tests and cost

`TestIdleCallsContinueDuringHeldPolls` and `TestIdleCallsContinueInStalledRound`. A waiting meter wakes once a second. There is still no call while a connection is being opened.
