"""Runs one round per fault during the uploads, with absent key holders. Usage: upload_faults.py SEED FAULT ...

No meter presents its receipt, so only the key holders can reveal old disks. ABSENT_PERCENT of them (default 30) stop when uploads open.
  kill_leaders       SIGKILL for every group's leader, while the last 60% of the meters upload
  power_cut          all servers reboot, while the last 60% of the meters upload
  old_disks:THIRD    all servers reboot. Two replicas of each group lack 30 receipts, and the third disk is old, empty or current"""

import os
import random
import shutil
import sys
import time

from harness import SMALL_PLAN, Cluster, format_summary, log_event, require_value, wait_until

METER_COUNT = 560
FIRST_RELEASE_COUNT = METER_COUNT * 65 // 100  # below the minimum upload fraction, so the uploads cannot close before the fault
LOST_RECEIPT_COUNT = 30  # few enough that the other uploads reach the minimum fraction


def wait_for_receipts(cluster: Cluster, receipt_count: int) -> None:
    min_count = receipt_count - 5  # a few meters may have missed the check-in
    status = require_value(cluster.wait_for_phase("upload", predicate=lambda status: status["receipt_count"] >= min_count))
    log_event(f"{status['receipt_count']} of {status['roster_count']} receipts")


def release_uploads(cluster: Cluster, receipt_count: int) -> None:
    """Returns once some further meters have receipts, and just after the release of the last ones."""
    cluster.set_barrier("commitment", FIRST_RELEASE_COUNT)
    min_count = receipt_count + random.randrange(1, (FIRST_RELEASE_COUNT - receipt_count) // 2)
    status = require_value(cluster.wait_for_phase("upload", predicate=lambda status: status["receipt_count"] >= min_count))
    cluster.set_barrier()
    log_event(f"the fault starts at {status['receipt_count']} of {status['roster_count']} receipts")


def restore_old_disks(cluster: Cluster, third_disk: str, copied_receipt_count: int) -> None:
    time.sleep(3)  # for the coordinator's snapshot
    for server in cluster.list_servers():
        shutil.rmtree(f"{cluster.directory}/disk-{server[0]}.{server[1]}", ignore_errors=True)
        cluster.copy_disk(server, f"disk-{server[0]}.{server[1]}")
    cluster.set_barrier("commitment", copied_receipt_count + LOST_RECEIPT_COUNT)
    wait_for_receipts(cluster, copied_receipt_count + LOST_RECEIPT_COUNT)
    time.sleep(1)
    cluster.cut_power(cluster.list_servers())
    for servers in cluster.members.values():
        for server, disk in zip(random.sample(servers, 3), ["old", "old", third_disk]):
            if disk == "old":
                cluster.restore_disk(server, f"disk-{server[0]}.{server[1]}")
            elif disk == "empty":
                cluster.wipe_data(server)


def run_round(cluster: Cluster, fault: str) -> None:
    name, _, third_disk = fault.partition(":")
    receipt_count = random.randrange(20, 200) if name == "old_disks" else METER_COUNT * 4 // 10
    round_id, servers = cluster.start_round(), cluster.list_servers()
    # An earlier barrier would block the meters that are still in the previous round.
    require_value(wait_until(lambda: (cluster.get_status() or {}).get("phase") in ("deal", "review", "certify"), 90))
    cluster.set_barrier("commitment", receipt_count)
    wait_for_receipts(cluster, receipt_count)
    if name == "old_disks":
        restore_old_disks(cluster, third_disk, receipt_count)
    elif name == "power_cut":
        release_uploads(cluster, receipt_count)
        cluster.cut_power(servers)
    elif name == "kill_leaders":
        servers = [require_value(cluster.find_group_leader(group)) for group in cluster.members]
        release_uploads(cluster, receipt_count)
        for server in servers:
            cluster.kill_server(server)
        time.sleep(5)
    else:
        sys.exit(f"unknown fault {fault}")
    for server in servers:
        cluster.start_server(server)
    cluster.set_barrier()
    start_time = time.time()
    summary = require_value(cluster.wait_for_round_end(round_id))
    log_event(f"{fault}: ended {time.time() - start_time:.1f} s after the restart:", format_summary(summary))
    has_lost_receipts = third_disk in ("old", "empty")
    assert (summary["outcome"] == "published") != has_lost_receipts, f"{fault}: unexpected outcome {summary['outcome']}"
    cluster.run_operator("wait --timeout 90s")


seed = int(sys.argv[1])
random.seed(seed)
with Cluster(f"upload_faults_{seed}", 2000) as test_cluster:
    test_cluster.start_servers()
    test_cluster.publish_task(f"--fleet-size {METER_COUNT} --online-count {METER_COUNT} --slot-count 2 {SMALL_PLAN} --min-roster-size 448")
    test_cluster.start_fleet(f"{METER_COUNT - 199},199", seed, "-omit-receipts", "-absent-percent", os.environ.get("ABSENT_PERCENT", "30"))
    for specification in sys.argv[2:]:
        run_round(test_cluster, specification)
    sys.exit(test_cluster.finish_and_check("-verbose"))
