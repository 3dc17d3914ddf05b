"""Runs rounds on three sites with delay between them. Usage: three_sites.py RUN_NAME PROFILE[/ACTION ...] ...

PROFILE is 0 or a key of SITE_ROUND_TRIPS. Each ACTION is one round. Those with PHASE start their fault in that phase,
and "peak" is the moment at which 40% of the meters have a receipt.
  healthy
  blackout:TARGET:PHASE  the site of TARGET loses power: its packets are dropped, and it reboots after the round
  rolling:SIGNAL:PHASE   the rolling restart of docs/repair.md, with TERM or KILL; "reboot" is TERM and erases the witness
  any specification of gray_faults.py, whose fault ends after FAULT_TIMEOUT_SECONDS (default 120)"""

import contextlib
import os
import re
import signal
import sys
from collections.abc import Callable

from harness import log_event
from measured_cluster import MeasuredCluster


def measure_blackout(cluster: MeasuredCluster, label: str, target: str, phase: str) -> None:
    repairs = contextlib.ExitStack()

    def cut_site(start_time: float) -> None:
        site = cluster.resolve_target(target)[0][1]
        servers = [(group, site) for group in cluster.members]
        log_event(label, "site", site, "leaders", [cluster.get_logged_leader(group)[1] for group in cluster.members])
        cluster.wait_for_trigger(phase, start_time)
        for server in servers:
            cluster.signal_server(server, signal.SIGSTOP)  # nft needs tens of milliseconds, and no reset may leave the site
            repairs.callback(cluster.start_server, server)
        repairs.enter_context(cluster.drop_packets(servers, 100))
        cluster.cut_power(servers)

    cluster.measure_round(label, repairs, 180, cut_site)


def measure_rolling_restart(cluster: MeasuredCluster, label: str, signal_name: str, phase: str) -> None:
    def restart_sites(start_time: float) -> None:
        cluster.wait_for_trigger(phase, start_time)
        remaining_sites, phases = [1, 2, 3], list[str]()
        while remaining_sites:
            leader_site = cluster.get_logged_leader("coordinator")[1]
            remaining_sites.remove(site := leader_site if leader_site in remaining_sites else remaining_sites[0])
            servers = [(group, site) for group in cluster.members]
            phases.append(cluster.list_log_records("phase started")[-1]["phase"])
            for server in servers:
                cluster.signal_server(server, signal.SIGKILL if signal_name == "KILL" else signal.SIGTERM)
            for server in servers:
                exit_status = cluster.processes[server].wait(60)
                assert exit_status == 0 or signal_name == "KILL", f"{server} exited with {exit_status} after SIGTERM"
                if signal_name == "reboot":
                    cluster.wipe_witness(server)
                cluster.start_server(server)
                cluster.restart_count += 1
            cluster.run_operator("wait --timeout 120s")
        log_event(label, "restarted the sites in the phases", phases)

    cluster.measure_round(label, fault_timeout=240, during_round=restart_sites)


ACTIONS: dict[str, Callable[[MeasuredCluster, str, str, str], None]] = {"blackout": measure_blackout, "rolling": measure_rolling_restart}
with MeasuredCluster(sys.argv[1]) as cluster:
    cluster.start_all(has_sync_filter="/disk" in str(sys.argv[2:]), has_offload=not re.search("/(loss|rate)", str(sys.argv[2:])))
    for profile, *actions in (argument.split("/") for argument in sys.argv[2:]):
        with cluster.delay_sites(profile):
            for action in actions:
                label, (name, *parameters) = f"{profile}/{action}", action.split(":")
                if measure := ACTIONS.get(name):
                    measure(cluster, label, *parameters)
                else:
                    cluster.measure_gray_fault(label, action, int(os.environ.get("FAULT_TIMEOUT_SECONDS", "120")))
    sys.exit(cluster.finish_and_report())
