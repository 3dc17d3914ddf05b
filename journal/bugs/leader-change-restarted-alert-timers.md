# A change of leader restarted the timers of alerts

An independent model that tested the operator's tools found this. In a real Prometheus, a pending `BlindcohortReplicaDown` started its five minutes again after a change of the coordinator's leader.

## Cause

An evaluation between the old leader's last scrape and the new one's first saw no series.

## Fix

The four rules that have a timer on the leader's metrics read each series' last value within a minute.

## Test and cost

The case "an evaluation between the scrapes of two leaders restarts no timer" in `deploy/prometheus/alerts_test.yml`. After a change of leader, these alerts can start or end a minute late.
