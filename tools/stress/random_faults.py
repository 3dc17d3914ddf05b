"""Injects random faults that docs/spec/replication.md says are tolerated. Usage: random_faults.py PORT SEED SECONDS [REPLICA_COUNT]

Eight meters are dishonest, and 40 have a flapping link. No round may be refused for lost state.
SHARD_COUNT is 2 by default. GROUP_SIZES overrides the meters per slot, and MAX_GAP_SECONDS the longest time between faults."""

import collections
import os
import random
import shutil
import signal
import sys
import threading
import time

import check_operator
from harness import (
    SMALL_PLAN,
    Cluster,
    Host,
    Server,
    format_resources,
    format_summary,
    log_event,
)

port, seed, duration = map(int, sys.argv[1:4])
random.seed(seed)
with Cluster(
    f"random_{seed}", port, replica_count=int((sys.argv[4:] or ["3"])[0]), shard_count=int(os.environ.get("SHARD_COUNT", "2"))
) as cluster:
    cluster.start_servers()
    groups = os.environ.get("GROUP_SIZES", "361,199")
    size = sum(map(int, groups.split(",")))
    plan = (
        f"--fleet-size {size} --online-count {size} --slot-count {len(groups.split(','))} {SMALL_PLAN} --min-roster-size {size * 8 // 10}"
    )
    cluster.publish_task(plan)
    cluster.start_fleet(
        groups,
        seed,
        "-reboot-interval",
        "900s",
        "-flap-count",
        "40",
        "-flap-probability",
        "0.15",
        "-dishonest",
        os.environ.get("DISHONEST", "garbage=1,bit_flip=1,scaled_update=1,inflated_count=1,at_bound=2,bad_deal=1,false_complaint=1"),
    )
    cluster.run_operator("resume")
    fault_counts: collections.Counter[str] = collections.Counter()
    end_time = time.time() + duration

    def run_commands() -> None:
        generator, window_ms = random.Random(seed), 45000
        while time.time() < end_time:
            window_ms += 1
            cluster.run_operator(
                generator.choice(
                    [f"schedule --upload-window {window_ms}ms"] * 50
                    + ["resume", "resume --rounds 1", "resume --rounds 2", "pause"] * 8
                    + ["abandon"]
                ),
                check=False,
            )
            time.sleep(generator.uniform(0, 1.5))

    def read_statuses(server: Server) -> None:
        while time.time() < end_time:
            cluster.record_status(server)
            time.sleep(0.4)

    threads = [threading.Thread(target=run_commands, daemon=True)] + [
        threading.Thread(target=read_statuses, args=[server], daemon=True) for server in cluster.members["coordinator"]
    ]
    for thread in threads:
        thread.start()
    while time.time() < end_time:
        links: list[tuple[Host, Host]] = []
        for server in random.sample(cluster.list_servers(), 1):
            old_path = f"{cluster.directory}/disk-old-{server[0]}.{server[1]}"
            if not os.path.exists(old_path) or random.random() < 0.3:
                shutil.rmtree(old_path, ignore_errors=True)
                cluster.copy_disk(server, os.path.basename(old_path))
        time.sleep(random.uniform(0, float(os.environ.get("MAX_GAP_SECONDS", "6"))))
        plans: dict[Server, str] = {}
        for group in random.sample(list(cluster.members), random.randint(1, len(cluster.members))):
            leader = cluster.find_group_leader(group)
            servers = random.sample(cluster.members[group], len(cluster.members[group]))
            if leader and random.random() < 0.6:
                servers.sort(key=lambda server: server != leader)
            for index, server in enumerate(servers[: random.choice([1, 1, 2, 2, len(servers)])]):
                may_lose_state = index < len(servers) // 2
                plans[server] = random.choice(
                    ["kill", "stop", "reboot", "terminate", "disk_full", "partition", "partition", "links", "links"]
                    + ["empty_disk", "old_disk", "old_disk_and_reboot", "corrupt_disk", "truncate_log"] * may_lose_state
                )
        if random.random() < 0.1:
            plans = {server: "reboot" for server in cluster.list_servers()}
            fault_counts["power loss of all servers"] += 1
            cluster.cut_power(plans)
        phase = (cluster.get_status() or {"phase": "unknown"})["phase"]
        for server, fault in plans.items():
            fault_counts[fault] += 1
            if fault == "stop":
                cluster.signal_server(server, signal.SIGSTOP)
            elif fault == "terminate":
                cluster.signal_server(server, signal.SIGTERM)
            elif fault == "disk_full":
                cluster.limit_file_size(server, random.randint(1, 3_000_000))
            elif fault in ("partition", "links"):
                peers: list[Host] = [peer for peer in cluster.list_servers() if peer != server]
                partitions: list[list[Host]] = [peers, [*peers, "clients"], ["clients"], [peer for peer in peers if peer[0] == server[0]]]
                peers = random.sample(peers, random.randint(1, 3)) if fault == "links" else random.choice(partitions)
                directions = random.choice([[1], [-1], [1, -1]])
                links += [(server, peer) if direction == 1 else (peer, server) for peer in peers for direction in directions]
                cluster.set_dropped_links(links)
            else:
                cluster.kill_server(server)
            time.sleep(random.uniform(0, 0.2))
        time.sleep(random.uniform(0.2, 6))
        cluster.set_dropped_links([])
        for server, fault in random.sample(list(plans.items()), len(plans)):
            if fault == "stop":
                cluster.signal_server(server, signal.SIGCONT)
                continue
            if fault in ("partition", "links"):
                continue
            cluster.kill_server(server)
            data_path, old_path = f"{cluster.get_path(server)}/data", f"{cluster.directory}/disk-old-{server[0]}.{server[1]}"
            if fault.endswith("reboot"):
                cluster.wipe_witness(server)
            if fault.startswith(("empty_disk", "old_disk")):
                cluster.wipe_data(server)
            if fault.startswith("old_disk") and os.path.exists(old_path):
                shutil.copytree(old_path, data_path)
            if fault in ("corrupt_disk", "truncate_log"):
                path = random.choice([entry.path for entry in os.scandir(data_path) if entry.stat().st_size > 0])
                with open(path, "r+b") as file:
                    file.seek(random.randrange(os.path.getsize(path)))
                    file.write(os.urandom(64)) if fault == "corrupt_disk" else file.truncate()
            cluster.start_server(server)
            time.sleep(random.uniform(0, 0.3))
        command = random.choice([None] * 8 + ["task", "backup"])
        if command:
            fault_counts["operator " + command] += 1
        if command == "task":
            cluster.run_authority("task", "policy.toml")
            cluster.run_operator(f"task {cluster.cluster_directory}/authority/task.bin --timeout 3s", check=False)
        if command == "backup":
            cluster.run_operator(f"backup models-{time.time()}.backup", check=False)
        start = time.time()
        result = cluster.run_operator("wait --timeout 90s", check=False)
        status = cluster.get_status() or {"history": []}
        log_event(
            phase,
            {f"{server[0]}.{server[1]}": fault for server, fault in plans.items()},
            command,
            f"recovered in {time.time() - start:.1f} s;",
            format_summary(status["history"][-1]) if status["history"] else "no round has ended",
            status.get("halt_reason", ""),
        )
        exited = [server for server, process in cluster.processes.items() if process.poll() is not None]
        if result.returncode or exited:
            log_event(
                "NOT RECOVERED",
                exited,
                result.stderr,
                cluster.run_command("status", "--cluster", cluster.cluster_directory, check=False).stdout,
            )
            break
    log_event(dict(fault_counts), format_resources(cluster))
    end_time = 0
    for thread in threads:
        thread.join()
    cluster.run_operator("pause")
    cluster.wait_for_phase("idle", 130)
    time.sleep(1)
    log_event("after all faults:", format_summary(cluster.wait_for_round_end(cluster.start_round())))
    cluster.record_status(cluster.members["coordinator"][0])
    sys.exit(cluster.finish_and_check("-verbose") | check_operator.check_file(f"{cluster.directory}/operator.jsonl"))
