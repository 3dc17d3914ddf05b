"""When commits are slow, retries append the same key holders' messages to the coordinator's log again, which slows the commits further.

Usage: duplicate_proposals.py RUN_NAME SPECIFICATION@PHASE TIMEOUT_SECONDS, with a specification of gray_faults.py.
  trigger  MODEL=standard ... rate:coordinator_leader:10000@seal 900, or loss:coordinator_leader:15@seal 900
  control  MODEL=standard ... rate:coordinator_leader:50000@seal 900, or loss:coordinator_follower:15@seal 900
The exit status is 1 if the leader's log has over twice as many large entries as distinct payloads, or if no replica logs `round finished`."""

import contextlib
import re
import sys
import time

from count_log_entries import Entry, list_large_entries
from harness import (
    log_event,
    require_value,
)
from measured_cluster import MeasuredCluster

MIN_ENTRY_SIZE, MAX_AMPLIFICATION = 20000, 2
specification, phase = sys.argv[2].split("@")
with MeasuredCluster(sys.argv[1]) as cluster:
    cluster.start_all(has_sync_filter=specification.startswith("disk"), has_offload=False)
    data_directory = f"{cluster.get_path(cluster.get_logged_leader('coordinator'))}/data"
    cluster.run_operator("resume --rounds 1")
    cluster.wait_for_trigger(phase, 0)
    start_time, byte_count = time.time(), cluster.count_coordinator_bytes()
    entries: dict[int, Entry] = {}
    with cluster.create_fault(specification):
        first_index = max(list_large_entries(data_directory, MIN_ENTRY_SIZE), default=0) + 1
        while not (
            ends := cluster.wait_for_phase_record("idle", start_time, 0.3 + (time.time() - start_time) / 20)
        ) and time.time() < start_time + int(sys.argv[3]):
            with contextlib.suppress(FileNotFoundError):  # a snapshot has deleted the segment
                entries |= {
                    index: entry for index, entry in list_large_entries(data_directory, MIN_ENTRY_SIZE).items() if index >= first_index
                }
        if not ends:
            log_event(
                "no result:",
                *re.findall(
                    r"\n(?:Round|Waiting for|gate shares|release shares|coordinator) .*",
                    cluster.run_command("status", "--cluster", cluster.cluster_directory, check=False).stdout,
                ),
            )
    ends = require_value(cluster.wait_for_phase_record("idle", start_time))
    request_count, payload_count = (len({entry[field] for entry in entries.values()}) for field in (0, 2))
    log_event(
        f"the round ended {ends[0]['time'] - start_time:.1f} s after the start of {phase}; the coordinator sent {(cluster.count_coordinator_bytes() - byte_count) // 10**6} MB"
    )
    log_event(
        f"the leader's log got {len(entries)} large entries ({sum(entry[1] for entry in entries.values()) // 10**6} MB), with {request_count} request IDs and {payload_count} payloads"
    )
    time.sleep(3)
    assert cluster.finish_and_check("-verbose") == 0, "check_history failed"
    is_amplified, line_count = len(entries) > MAX_AMPLIFICATION * payload_count, len(cluster.list_log_records("round finished"))
    print("BUG:" if is_amplified else "OK:", f"{len(entries) / payload_count:.1f} entries per payload")
    print("OK:" if line_count else "BUG:", f"the logs have {line_count} `round finished` lines, expected 1")
    sys.exit(int(is_amplified or not line_count))
