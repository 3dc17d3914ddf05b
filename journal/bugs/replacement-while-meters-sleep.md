# Replacing every machine cut off the sleeping meters

**Found by** an independent model that tested the operator's tools.

**How it showed.** With a round interval above 90 s, meters sleep without a connection for up to three hours. After all three machines were replaced within that time, a meter woke up with no live address.

**Cause.** Nothing related a replacement to the addresses that sleeping meters know.

**Fix.** While a replica counts sleeping meters, or the round interval lets them sleep, `replace-replica` refuses to remove a serving replica if every other one is itself a replacement and has run for less than three hours plus the round timeout.
The refusal states the remaining time. A replica that is down is always replaced, and so a meter is still cut off if all machines that it knows are lost during one sleep. No server can reach it then.

**Tests.** `TestLastReplicaThatSleepingMetersKnowIsReplacedOnlyIfItIsDown` fails without the check. `TestRefusalToRemoveTheLastKnownReplicaEndsAtTheStatedTime` covers the remedy.

**Cost.** Moving a whole group takes four hours with the default schedule. The uptime stands in for the time of joining, which no log records, so a restart begins the wait again. A replica's status has the optional field `is_replacement`.

**Rejected.** Waiting until no meter sleeps never ends, because they go back to sleep.
