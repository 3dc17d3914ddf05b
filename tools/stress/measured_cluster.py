"""A cluster of one shard on the default schedule, with gray faults and a table of round times and privacy charges.

Site N is the machine that runs replica N of every group. Times come from the servers' logs, so no fault delays them.
GROUP_SIZES sets the meters per slot. MODEL=standard selects the default model with 8 slots instead of 500 parameters.
DROPOUT_PERCENT of the meters check in and never upload, so that the closing rules end the uploads."""

import contextlib
import datetime
import functools
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path

from harness import (
    ROOT,
    Cluster,
    Record,
    Server,
    log_event,
    read_peak_memory_mib,
    require_value,
    wait_until,
)

SITE_ROUND_TRIPS = {"mixed": (20, 50, 80), "20": (20, 20, 20), "80": (80, 80, 80)}  # milliseconds between sites 1-2, 1-3 and 2-3
REPLACEMENT_REASON = "its key holders were replaced"
NO_FAULT = contextlib.nullcontext()

Fault = contextlib.AbstractContextManager[object]


def run_shell(script: str, prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


@contextlib.contextmanager
def repeat_in_thread(run_cycle: Callable[[threading.Event], None]) -> Iterator[None]:
    """Calls run_cycle(stop_event) repeatedly until the context exits."""
    stop_event = threading.Event()

    def run_cycles() -> None:
        while not stop_event.is_set():
            run_cycle(stop_event)

    thread = threading.Thread(target=run_cycles, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class MeasuredCluster(Cluster):
    def __init__(
        self,
        name: str,
        plan_arguments: str = "--round-count 200 --max-participations 200 --epsilon 60",
        schedule: str = "--round-interval 300ms",
    ) -> None:
        super().__init__(name, 2000, shard_count=1)
        self.plan_arguments, self.schedule = plan_arguments, schedule
        self.log_offsets: dict[Server, int] = {}
        self.log_records: list[Record] = []
        self.measurements: list[Record] = []
        self.restart_count = 0

    def start_all(self, has_sync_filter: bool = False, has_offload: bool = True) -> None:
        """has_sync_filter enables delay_syncs. Without has_offload, every packet has at most 1,500 bytes, which drop_packets needs."""
        for server in self.list_servers():
            prefix = self.get_namespace_command(server)
            if has_sync_filter:
                self.command_prefixes[server] = [f"{ROOT}/bin/delay_sync", f"{self.get_path(server)}/sync_delay_ms"]
            if not has_offload:
                run_shell("ip link set eth0 gso_max_segs 1", prefix)
                run_shell(f"ip link set {self.router_devices[server]} gso_max_segs 1")
        self.start_servers()
        groups = os.environ.get("GROUP_SIZES", "301,199")
        self.meter_count = sum(map(int, groups.split(",")))
        model = "" if os.environ.get("MODEL") == "standard" else f"--parameter-count 500 --slot-count {groups.count(',') + 1}"
        self.publish_task(
            f"--fleet-size {self.meter_count} --online-count {self.meter_count} --min-roster-size {max(300, self.meter_count * 8 // 10)} {model} {self.plan_arguments}",
            self.schedule,
        )
        self.start_fleet(groups, 9801, "-dropout-percent", os.environ.get("DROPOUT_PERCENT", "0"))
        time.sleep(2)

    def list_log_records(self, message: str, since: float = 0) -> list[Record]:
        for server in self.list_servers():
            with open(f"{self.get_path(server)}/server.log", "rb") as file:
                file.seek(self.log_offsets.get(server, 0))
                for line in file:
                    if not line.endswith(b"\n"):
                        break
                    self.log_offsets[server] = self.log_offsets.get(server, 0) + len(line)
                    if line.startswith(b"{"):
                        record = json.loads(line)
                        self.log_records.append({**record, "time": datetime.datetime.fromisoformat(record["time"]).timestamp()})
        return sorted(
            (record for record in self.log_records if record["msg"] == message and record["time"] >= since),
            key=lambda record: record["time"],
        )

    def list_round_ends(self, since: float) -> list[Record]:
        """Returns the `round finished` records. The status supplies one that the leader omits; see duplicate_proposals.py."""
        if ends := self.list_log_records("round finished", since):
            return ends
        phases = self.list_log_records("phase started", since)
        last_open = next((record for record in reversed(phases) if record["phase"] != "idle"), None)
        end = next((record for record in phases if last_open and record["time"] > last_open["time"]), None)
        if not end or time.time() < end["time"] + 2 or not (status := self.get_status()):
            return []
        return [{"reason": "", **status["history"][-1], "round": end["round"], "time": end["time"]}]

    def get_logged_leader(self, group: str) -> Server:
        return group, max(
            (record for record in self.list_log_records("leader elected") if record["group"] == group), key=lambda record: record["term"]
        )["leader"]

    def resolve_target(self, target: str) -> list[Server]:
        """Returns the servers of KIND_ROLE. KIND is coordinator, shard or site, and ROLE is leader or follower.

        site_leader has the coordinator's leader, and site_follower has no leader."""
        kind, role = target.split("_")
        leader_ids = [self.get_logged_leader(group)[1] for group in self.members]
        replica_id = leader_ids[kind == "shard"] if role == "leader" else min({1, 2, 3} - set(leader_ids))
        return [(group, replica_id) for group in self.members if kind == "site" or group.startswith(kind)]

    def wait_for_phase_record(self, phase: str, since: float, timeout: float = 300) -> list[Record] | None:
        return wait_until(lambda: [record for record in self.list_log_records("phase started", since) if record["phase"] == phase], timeout)

    @contextlib.contextmanager
    def delay_syncs(self, servers: Collection[Server], delay_ms: int) -> Iterator[None]:
        for server in servers:
            with open(f"{self.get_path(server)}/sync_delay_ms", "w") as file:
                file.write(str(delay_ms))
        yield
        for server in servers:
            os.remove(f"{self.get_path(server)}/sync_delay_ms")

    def starve_cpu(self, servers: Collection[Server], stopped_ms: int, running_ms: int) -> Fault:
        def run_cycle(stop_event: threading.Event) -> None:
            for number, duration_ms in ((signal.SIGSTOP, stopped_ms), (signal.SIGCONT, running_ms)):
                for server in servers:
                    self.signal_server(server, number)
                stop_event.wait(duration_ms / 1000)

        return repeat_in_thread(run_cycle)

    def repeat_crashes(self, servers: Collection[Server], down_ms: int, up_ms: int, is_reboot: bool = False) -> Fault:
        def run_cycle(stop_event: threading.Event) -> None:
            for server in servers:
                self.kill_server(server)
                if is_reboot:
                    self.wipe_witness(server)
            stop_event.wait(down_ms / 1000)
            for server in servers:
                self.start_server(server)
                self.restart_count += 1
            stop_event.wait(up_ms / 1000)

        return repeat_in_thread(run_cycle)

    def flap_links(self, servers: Collection[Server], down_ms: int, up_ms: int) -> Fault:
        def run_cycle(stop_event: threading.Event) -> None:
            with self.drop_packets(servers, 100):
                stop_event.wait(down_ms / 1000)
            stop_event.wait(up_ms / 1000)

        return repeat_in_thread(run_cycle)

    @contextlib.contextmanager
    def drop_packets(self, servers: Collection[Server], percent: int, size_threshold: int = 0) -> Iterator[None]:
        """Drops percent of the packets above size_threshold bytes between servers and all other hosts.

        They are dropped in each direction, after the sender's stack has sent them, and without an ICMP message."""
        hosts = "{" + ",".join(map(self.get_host, servers)) + "}"
        prefixes = [[], *map(self.get_namespace_command, servers)]
        for prefix in prefixes:
            match = f"iifname eth0 ip saddr != {hosts}" if prefix else f"ip saddr {hosts} ip daddr != {hosts}"
            rules = f"table ip loss {{\nchain inbound {{\ntype filter hook prerouting priority 0\n{match} ip length > {size_threshold} numgen random mod 100 <= {percent - 1} drop\n}}\n}}\n"
            subprocess.run([*prefix, "nft", "-f", "-"], input=rules, text=True, check=True)
        yield
        for prefix in prefixes:
            run_shell("nft delete table ip loss", prefix)

    def drop_large_packets(self, servers: Collection[Server], max_size: int) -> Fault:
        return self.drop_packets(servers, 100, max_size)

    @contextlib.contextmanager
    def stop_machines(self, servers: Collection[Server]) -> Iterator[None]:
        """Kills servers and drops their packets, so that their connections end without a FIN or reset."""
        with self.drop_packets(servers, 100):
            for server in servers:
                self.kill_server(server)
            yield
        for server in servers:
            self.start_server(server)
            self.restart_count += 1

    @contextlib.contextmanager
    def limit_rate(self, servers: Collection[Server], kbit_per_second: int) -> Iterator[None]:
        """Limits each direction of each server's link, with a queue of 100 ms."""
        devices = [
            device for server in servers for device in (([], self.router_devices[server]), (self.get_namespace_command(server), "eth0"))
        ]
        for prefix, device in devices:
            run_shell(
                f"tc qdisc add dev {device} root tbf rate {kbit_per_second}kbit burst {max(16000, kbit_per_second)} latency 100ms", prefix
            )
        yield
        for prefix, device in devices:
            run_shell(f"tc qdisc delete dev {device} root", prefix)

    @contextlib.contextmanager
    def drop_meter_packets(self, servers: Collection[Server], percent: int) -> Iterator[None]:
        """Is drop_packets for the public ports alone."""
        chains: list[tuple[list[str], str]]
        chains = [([], f"ip saddr {self.get_host(server)} tcp sport {self.get_port(server)}") for server in servers]
        chains += [(self.get_namespace_command(server), f"tcp dport {self.get_port(server)}") for server in servers]
        for index, (prefix, match) in enumerate(chains):
            rules = f"table ip loss{index} {{\nchain inbound {{\ntype filter hook prerouting priority 0\n{match} numgen random mod 100 <= {percent - 1} drop\n}}\n}}\n"
            subprocess.run([*prefix, "nft", "-f", "-"], input=rules, text=True, check=True)
        yield
        for index, (prefix, _) in enumerate(chains):
            run_shell(f"nft delete table ip loss{index}", prefix)

    @contextlib.contextmanager
    def limit_meter_rate(self, servers: Collection[Server], kbit_per_second: int) -> Iterator[None]:
        """Is limit_rate for the public ports alone."""
        devices = [
            (prefix, device, f"{direction} {self.get_port(server)}")
            for server in servers
            for prefix, device, direction in (
                ([], self.router_devices[server], "dport"),
                (self.get_namespace_command(server), "eth0", "sport"),
            )
        ]
        for prefix, device, match in devices:
            run_shell(
                f"tc qdisc add dev {device} root handle 1: htb; tc class add dev {device} parent 1: classid 1:1 htb rate {kbit_per_second}kbit quantum 1514;"
                f"tc qdisc add dev {device} parent 1:1 bfifo limit {max(16000, kbit_per_second * 100 // 8)};"
                f"tc filter add dev {device} parent 1: protocol ip u32 match ip {match} 0xffff flowid 1:1",
                prefix,
            )
        yield
        for prefix, device, _ in devices:
            run_shell(f"tc qdisc delete dev {device} root", prefix)

    @contextlib.contextmanager
    def delay_sites(self, profile: str) -> Iterator[None]:
        """Adds SITE_ROUND_TRIPS[profile] between servers of different sites. Meters get no delay. The profile "0" adds nothing."""
        if profile == "0":
            yield
            return
        arguments = [f"{sites}={round_trip}" for sites, round_trip in zip(("1-2", "1-3", "2-3"), SITE_ROUND_TRIPS[profile])]
        process = subprocess.Popen([f"{ROOT}/bin/delay_packets", "delay0", *arguments], stdout=subprocess.PIPE)
        self.auxiliary_processes.append(process)
        require_value(process.stdout).readline()
        rules = [
            f"iif {self.router_devices[source]} to {self.get_host(target)} table 7"
            for source in self.list_servers()
            for target in self.list_servers()
            if source[1] != target[1]
        ]
        run_shell(
            "for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $path; done; ip link set delay0 up txqueuelen 20000; ip route add default dev delay0 table 7;"
            + ";".join(f"ip rule add {rule}" for rule in rules)
        )
        log_event("measured round trips, ms:", [self.measure_round_trip(*sites) for sites in ((1, 2), (1, 3), (2, 3))])
        yield
        run_shell(";".join(f"ip rule delete {rule}" for rule in rules))
        process.kill()
        process.wait()

    def measure_round_trip(self, source_site: int, target_site: int) -> int:
        target = ("coordinator", target_site)
        program = f"import socket, time; s = socket.socket(); t = time.time(); s.connect(('{self.get_host(target)}', {self.get_port(target) + 2})); print(round((time.time() - t) * 1000))"
        return int(
            subprocess.check_output([*self.get_namespace_command(("shard-0", source_site)), sys.executable, "-c", program], timeout=20)
        )

    def measure_tcp_rate(self, source: Server, target: Server, seconds: int = 10) -> float:
        """Returns the Mbit/s of one plain TCP connection between the namespaces of two servers."""
        address = (self.get_host(source), self.first_port - 1)
        sender = subprocess.Popen(
            [
                *self.get_namespace_command(source),
                sys.executable,
                "-uc",
                (
                    f"import socket; s = socket.create_server({address}); print(); "
                    "c = s.accept()[0]\nfor _ in range(10**5): c.sendall(bytes(1 << 20))"
                ),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.auxiliary_processes.append(sender)
        require_value(sender.stdout).readline()
        receiver = (
            f"import socket, time; c = socket.create_connection({address}); start_time = time.time(); size = 0\n"
            f"while time.time() < start_time + {seconds}: size += len(c.recv(1 << 20))\nprint(size * 8e-6 / (time.time() - start_time))"
        )
        rate = float(subprocess.check_output([*self.get_namespace_command(target), sys.executable, "-c", receiver], timeout=seconds + 120))
        sender.kill()
        sender.wait()
        return round(rate, 1)

    def count_coordinator_bytes(self) -> int:
        """Returns the bytes that the coordinator's replicas have sent so far."""
        counters = {
            line.split(":")[0].strip(): int(line.split(":")[1].split()[0])
            for line in Path("/proc/net/dev").read_text().splitlines()
            if ":" in line
        }
        return sum(counters[self.router_devices[server]] for server in self.members["coordinator"])

    def reset_peak_memory(self) -> int:
        """Returns the largest peak RSS of a coordinator replica since the last call or its restart, in MiB."""
        peaks = []
        for server in self.members["coordinator"]:
            peaks.append(read_peak_memory_mib(self.processes[server]))
            with open(f"/proc/{self.processes[server].pid}/clear_refs", "w") as file:
                file.write("5")
        return max(peaks)

    def create_fault(self, specification: str) -> Fault:
        """Returns the context manager of "healthy" or of FAULT:TARGET:NUMBER[:NUMBER]."""
        if specification == "healthy":
            return contextlib.nullcontext()
        name, target, *numbers = specification.split(":")
        faults: dict[str, Callable[..., Fault]] = {
            "disk": self.delay_syncs,
            "cpu": self.starve_cpu,
            "loss": self.drop_packets,
            "rate": self.limit_rate,
            "meter_loss": self.drop_meter_packets,
            "meter_rate": self.limit_meter_rate,
            "crash": self.repeat_crashes,
            "flap": self.flap_links,
            "mtu": self.drop_large_packets,
            "dead": self.stop_machines,
            "reboot": functools.partial(self.repeat_crashes, is_reboot=True),
        }
        log_event(
            "start",
            specification,
            servers := self.resolve_target(target),
            "leaders",
            [self.get_logged_leader(group)[1] for group in self.members],
        )
        return faults[name](servers, *map(int, numbers))

    def measure_round(
        self,
        label: str,
        fault: Fault = NO_FAULT,
        fault_timeout: float = 120,
        during_round: Callable[[float], None] = lambda start_time: None,
    ) -> Record:
        """Runs one round, and any that replace its committee, under fault. The fault ends with the round or after fault_timeout seconds."""

        def list_ends() -> list[Record]:
            # A slow replica can log the end of the previous round after start_time.
            earlier_rounds = {record["round"] for record in self.list_log_records("round finished") if record["time"] < start_time}
            ends = [record for record in self.list_round_ends(start_time) if record["round"] not in earlier_rounds]
            return [record for record in ends if not record["reason"].startswith(REPLACEMENT_REASON)]

        start_time, restart_count, byte_count, phase_at_repair = time.time(), self.restart_count, self.count_coordinator_bytes(), None
        with fault:
            time.sleep(1)
            resume = self.run_operator("resume --rounds 1", check=False)
            during_round(start_time)
            if not wait_until(list_ends, fault_timeout, 0.1):
                status = self.run_command("status", "--cluster", self.cluster_directory, "--timeout", "8s", check=False)
                log_event(f"{label}: no result after {fault_timeout} s; status:\n{status.stdout}{status.stderr}")
                phase_at_repair = (self.list_log_records("phase started", start_time) or [{"phase": "idle"}])[-1]["phase"]
        if resume.returncode and not self.wait_for_phase_record("check_in", start_time, 10):
            self.run_operator("resume --rounds 1")
        ends = wait_until(list_ends, 300, 0.1)
        assert ends, f"{label}: no round finished within 300 s after the end of the fault"
        exited_servers = [server for server, process in self.processes.items() if process.poll() is not None]
        assert not exited_servers, f"{label}: the servers {exited_servers} have exited"
        phases = [
            record
            for record in self.list_log_records("phase started", start_time)
            if record["phase"] != "idle" and record["time"] <= ends[0]["time"]
        ]
        phase_seconds: dict[str, float] = {}
        for record, successor in zip(phases, phases[1:] + ends):
            phase_seconds[record["phase"]] = round(phase_seconds.get(record["phase"], 0) + successor["time"] - record["time"], 1)
        measurement = {
            "label": label,
            "seconds": round(ends[0]["time"] - phases[0]["time"], 1),
            "rounds": sorted({record["round"] for record in phases}),
            **{key: ends[0][key] for key in ("outcome", "reason", "roster_count", "receipt_count")},
            "phase_at_repair": phase_at_repair,
            "coordinator_sent_mb": (self.count_coordinator_bytes() - byte_count) // 10**6,
            "coordinator_peak_mib": self.reset_peak_memory(),
            "election_count": len(
                {(record["group"], record["term"]) for record in self.list_log_records("leader elected", start_time)}
                - {(record["group"], record["term"]) for record in self.list_log_records("leader elected") if record["time"] < start_time}
            ),
            "restart_count": self.restart_count - restart_count,
            "degradations": sorted(
                {
                    f"{record['group']}.{record['member']} after {record['time'] - phases[0]['time']:.0f} s"
                    for record in self.list_log_records("a member is degraded", start_time)
                }
            ),
            "resume_exit_status": resume.returncode,
            "phase_seconds": {phase: seconds for phase, seconds in phase_seconds.items() if seconds >= 1},
        }
        self.measurements.append(measurement)
        log_event(json.dumps({key: value for key, value in measurement.items() if value}))
        self.run_operator("wait --timeout 120s")
        return measurement

    def wait_for_trigger(self, phase: str, start_time: float) -> None:
        """Waits for the start of phase. "peak" is the moment at which 40% of the meters have a receipt."""
        assert self.wait_for_phase_record("upload" if phase == "peak" else phase, start_time), f"the phase {phase} did not start"
        if phase == "peak":
            status = require_value(
                wait_until(
                    lambda: (
                        current
                        if (current := self.get_status())
                        and (current["phase"] != "upload" or current["receipt_count"] >= 0.4 * self.meter_count)
                        else None
                    ),
                    120,
                )
            )
            log_event(f"peak: phase {status['phase']}, {status['receipt_count']} of {status['roster_count']} receipts")

    def measure_gray_fault(self, label: str, specification: str, fault_timeout: float) -> Record:
        """With the suffix @PHASE, the fault of specification starts in that phase instead of before the round."""
        specification, _, phase = specification.partition("@")
        if not phase:
            return self.measure_round(label, self.create_fault(specification), fault_timeout)
        repairs = contextlib.ExitStack()

        def start_fault(start_time: float) -> None:
            self.wait_for_trigger(phase, start_time)
            repairs.enter_context(self.create_fault(specification))

        return self.measure_round(label, repairs, fault_timeout, start_fault)

    def finish_and_report(self) -> int:
        """Checks the history, prints one table row per measurement, writes measurements.json, and returns the checker's exit status."""
        time.sleep(3)
        exit_status = self.finish_and_check("-verbose")
        counts = {
            match[1]: (match[2], int(match[3]), int(match[4]))
            for match in re.finditer(r"^round (\S+) (\w+) roster=\d+ encrypted=(\d+) receipts=(\d+)", self.checker_output, re.MULTILINE)
        }
        print("| Fault | Round, s | Outcome | Roster | Charged | Charged, not counted | Elections | Phase at repair |\n" + "|---" * 8 + "|")
        for row in self.measurements:
            rounds = [counts[name] for name in row["rounds"] if name in counts]
            row["charge_count"] = sum(charge_count for _, charge_count, _ in rounds)
            row["uncounted_charge_count"] = row["charge_count"] - sum(
                receipt_count for outcome, _, receipt_count in rounds if outcome == "published"
            )
            print(
                "|",
                " | ".join(
                    str(row[key])
                    for key in (
                        "label",
                        "seconds",
                        "outcome",
                        "roster_count",
                        "charge_count",
                        "uncounted_charge_count",
                        "election_count",
                        "phase_at_repair",
                    )
                ),
                "|",
            )
        with open(f"{self.directory}/measurements.json", "w") as file:
            json.dump(self.measurements, file)
        return exit_status
