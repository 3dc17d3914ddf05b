"""Runs two healthy rounds. Its history is the input of doctor_history.py. Usage: smoke.py PORT"""

import sys

from harness import (
    Cluster,
    format_resources,
    format_summary,
    log_event,
)

with Cluster("smoke", int(sys.argv[1])) as cluster:
    cluster.start_servers()
    cluster.publish_task("--fleet-size 1250 --online-count 1250 --slot-count 4 --round-count 32 --min-roster-size 800")
    cluster.start_fleet("560,461,199,30", 7001)
    for _ in range(2):
        round_id = cluster.start_round()
        cluster.wait_for_phase("upload", predicate=lambda status: status["receipt_count"] > 300)
        cluster.copy_disk(("shard-0", 1), "disk-copy")
        log_event(format_summary(cluster.wait_for_round_end(round_id)))
    log_event(format_resources(cluster))
    sys.exit(cluster.finish_and_check("-verbose"))
