"""A coordinator's leader whose link loses 10% of its packets keeps the lead, and key generation takes minutes.

Usage: lossy_coordinator_leader.py RUN_NAME [--control]. With --control, a follower's link has the loss instead.
The exit status is 1 if the round has no result after TIMEOUT_SECONDS. The script then stops that replica."""

import re
import sys
import time

from harness import (
    Record,
    log_event,
    require_value,
    wait_until,
)
from measured_cluster import MeasuredCluster

TIMEOUT_SECONDS, LOSS_PERCENT = 120, 10
with MeasuredCluster(sys.argv[1]) as cluster:
    cluster.start_all(has_offload=False)
    [server] = cluster.resolve_target("coordinator_follower" if "--control" in sys.argv else "coordinator_leader")

    def list_ends() -> list[Record]:
        return [record for record in cluster.list_log_records("round finished") if record["outcome"] == "published"]

    with cluster.drop_packets([server], LOSS_PERCENT):
        log_event(
            f"{server} has {LOSS_PERCENT}% loss; plain TCP sends {cluster.measure_tcp_rate(server, ('shard-0', 1))} Mbit/s over its link"
        )
        start_time = time.time()
        cluster.run_operator("resume --rounds 1")
        if has_bug := not wait_until(list_ends, TIMEOUT_SECONDS, 0.1):
            status = cluster.run_command("status", "--cluster", cluster.cluster_directory, check=False).stdout
            log_event(f"no result after {TIMEOUT_SECONDS} s:", *re.findall(r"\n(?:Round|Waiting for|coordinator) .*", status))
            cluster.kill_server(server)
            start_time = time.time()
        ends = require_value(wait_until(list_ends, TIMEOUT_SECONDS, 0.1))
        log_event(f"published {ends[0]['time'] - start_time:.1f} s after", "the replica was stopped" if has_bug else "`operator resume`")
    assert cluster.finish_and_check("-verbose") == 0, "check_history failed"
    print("BUG: the lossy leader stalled the round" if has_bug else "OK: the round was published under the fault")
    sys.exit(int(has_bug))
