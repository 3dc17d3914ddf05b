"""Runs one round per silent fault, which sends no FIN or reset. Usage: silent_faults.py SEED FAULT:SECONDS ...

Each fault starts when 75% of the roster has a receipt and the rest is charged. At most 0.5% may end without a receipt.
  power_cut     all servers lose power
  dead_machine  the machine of the shard's leader loses power, with its replica of every group
  uplink        all packets between the meters and the servers are dropped
  shard         all packets between the shard and the other hosts are dropped"""

import contextlib
import sys
import time

from harness import SMALL_PLAN, Cluster, format_summary, log_event, require_value, wait_until

METER_COUNT = 560
EARLY_COUNT = METER_COUNT * 3 // 4  # above the minimum upload fraction, so only the sealing rule keeps the uploads open


def create_fault(cluster: Cluster, name: str) -> contextlib.AbstractContextManager[None]:
    servers = cluster.list_servers()
    if name == "power_cut":
        return cluster.cut_power_silently(servers)
    if name == "dead_machine":
        _, replica_id = require_value(cluster.find_group_leader("shard-0"))
        return cluster.cut_power_silently([server for server in servers if server[1] == replica_id])
    if name in ("uplink", "shard"):
        return cluster.isolate_servers(servers if name == "uplink" else cluster.members["shard-0"])
    sys.exit(f"unknown fault {name}")


def run_round(cluster: Cluster, specification: str) -> None:
    name, seconds = specification.split(":")
    round_id = cluster.start_round()
    # An earlier barrier would block the meters that are still in the previous round.
    require_value(wait_until(lambda: (cluster.get_status() or {}).get("phase") in ("deal", "review", "certify"), 90))
    cluster.set_barrier("ciphertext", EARLY_COUNT)
    status = require_value(
        cluster.wait_for_phase(
            "upload", 180, lambda status: status["receipt_count"] + cluster.count_blocked_meters() >= status["roster_count"]
        )
    )
    with create_fault(cluster, name):
        log_event(f"{name} starts at {status['receipt_count']} of {status['roster_count']} receipts")
        cluster.set_barrier()
        time.sleep(float(seconds))
    repair_time = time.time()
    summary = require_value(cluster.wait_for_round_end(round_id, 300))
    log_event(f"{name}: ended {time.time() - repair_time:.1f} s after the repair:", format_summary(summary))
    assert summary["outcome"] == "published", f"{specification}: unexpected outcome {summary['outcome']}"
    cluster.run_operator("wait --timeout 90s")


with Cluster(f"silent_faults_{sys.argv[1]}", 2000, shard_count=1) as test_cluster:
    test_cluster.start_servers()
    test_cluster.publish_task(
        f"--fleet-size {METER_COUNT} --online-count {METER_COUNT} --slot-count 2 {SMALL_PLAN} --min-roster-size {METER_COUNT}",
        "--round-interval 300ms",
    )
    test_cluster.start_fleet(f"{METER_COUNT - 199},199", int(sys.argv[1]))
    for fault in sys.argv[2:]:
        run_round(test_cluster, fault)
    sys.exit(test_cluster.finish_and_check("-verbose", "-max-unreceipted-fraction", "0.005"))
