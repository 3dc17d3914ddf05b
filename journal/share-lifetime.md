# The lifetime of a key share

## Problem

A member erased its share only when a server told it that the round had ended. A breached server could withhold that from 20
members and collect their disks at leisure. `TestSecretsExpireWithoutTheServer` and `TestSecretsExpireAtBoot` both failed
before the change.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What is stored | An expiry time: a clock that steps back before a reboot extends it without limit | The age so far and the clock at its last measurement |
| A clock that has stepped back | Erase at once: a correction of one second after a power cut would cost the whole committee | Count the step as elapsed time |
| A gateway that boots with the same time again and again | | Save the age 32 times per lifetime, and charge each boot one such interval |
| Where | In the key holder's state: each save would leave another copy of the share in flash | A file of its own. It costs a ticket holder one more fsync before its check-in, and the state's format is unchanged |
| A released state, whose age is unknown | Another two hours | Erase at boot. Its task permits no further round anyway |
| Who erases | The timer itself: it could clear the seed under a running dealer, whose polynomials would then be public. A timer that outlives a simulated reboot would also overwrite the next boot's state | The timer cancels the meter's current call, which erases when all its goroutines have returned |

The coordinator measured a round's age in each replica's memory, so after a restart of all replicas it would have kept uploads open, and
charged meters, for a key that no longer existed. It now logs the opening time, which costs one entry per round. Capping
`round_timeout` when it is set was rejected, because a later task can shorten the lifetime; the lower of the two applies instead.

`TestKeyHolderFinishesRoundAfterExpiry` kept a share for the 30 days of a lease. It now gives the member a ticket from the lease's last minute, and
expects the same.
