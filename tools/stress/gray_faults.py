"""Runs one round under each gray fault. Usage: gray_faults.py RUN_NAME FAULT_TIMEOUT_SECONDS SPECIFICATION ...

A specification is one of these. TARGET is {coordinator,shard,site}_{leader,follower}.
The fault starts before the round, or with the suffix @PHASE in that phase.
  healthy
  dead:TARGET
  mtu:TARGET:MAX_PACKET_BYTES
  disk:TARGET:SYNC_DELAY_MS
  cpu:TARGET:STOPPED_MS:RUNNING_MS
  loss:TARGET:PERCENT
  rate:TARGET:KBIT_PER_SECOND
  meter_loss:TARGET:PERCENT
  meter_rate:TARGET:KBIT_PER_SECOND
  crash:TARGET:DOWN_MS:UP_MS
  reboot:TARGET:DOWN_MS:UP_MS
  flap:TARGET:DOWN_MS:UP_MS"""

import sys

from measured_cluster import MeasuredCluster

specifications = sys.argv[3:]
with MeasuredCluster(sys.argv[1]) as cluster:
    cluster.start_all(
        has_sync_filter=any(text.startswith("disk") for text in specifications),
        has_offload=not any(text.startswith(("loss", "rate", "meter_", "mtu")) for text in specifications),
    )
    for specification in specifications:
        cluster.measure_gray_fault(specification, specification, int(sys.argv[2]))
    sys.exit(cluster.finish_and_report())
