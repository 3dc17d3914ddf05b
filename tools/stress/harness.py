"""Starts a blindcohort cluster, runs meters against it, and injects faults.

Importing this module re-executes the script in a new network namespace. Each server gets a further namespace, and the
script's namespace routes between them, so nftables can drop the packets of any single direction of any link."""

import base64
import contextlib
import functools
import gzip
import http.client
import json
import os
import re
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

if os.environ.get("STRESS_NAMESPACE_PID") != str(os.getpid()):
    os.execvpe(
        "unshare",
        ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, *sys.argv],
        {**os.environ, "STRESS_NAMESPACE_PID": str(os.getpid())},
    )
CLIENT_HOST = "10.9.255.1"  # the address of meters and operators
subprocess.run(
    f"ip link set lo up && ip address add {CLIENT_HOST}/32 dev lo && echo 1 > /proc/sys/net/ipv4/ip_forward", shell=True, check=True
)
urllib.request.install_opener(urllib.request.build_opener(urllib.request.ProxyHandler({})))
os.environ["no_proxy"] = "*"  # every address is inside the namespace

ROOT = os.environ["STRESS_DIRECTORY"]
BINARY = os.environ.get("BLINDCOHORT_BINARY", f"{ROOT}/bin/blindcohort")
FAST_SCHEDULE = (
    "--round-interval 300ms --check-in-minimum 1s --check-in-window 30s --upload-window 45s --stall-timeout 1s --round-timeout 120s"
)
SMALL_PLAN = "--parameter-count 500 --round-count 200 --max-participations 200 --epsilon 60"
FAST_DRAWS = "--draw-interval 1s --max-round 86400"  # one draw per second for a day; plan_arguments override it
START_TIME = time.time()
REQUEST_ERRORS = (OSError, ValueError, http.client.HTTPException)

Server = tuple[str, int]  # the group and the replica ID
Host = Server | Literal["clients"]
Record = dict[str, Any]
Process = subprocess.Popen[bytes]
T = TypeVar("T")


def require_value(value: T | None) -> T:
    assert value is not None, "a wait has timed out, or a pattern has no match"
    return value


def read_peak_memory_mib(process: Process) -> int:
    return int(require_value(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text()))[1]) >> 10


def log_event(*parts: object) -> None:
    print(f"[{time.time() - START_TIME:6.1f}]", *parts, flush=True)


def wait_until(predicate: Callable[[], T | None], timeout: float, interval: float = 0.02) -> T | None:
    deadline = time.time() + timeout
    while time.time() < deadline:
        if value := predicate():
            return value
        time.sleep(interval)
    return None


class Cluster:
    """Replica r of group g listens on first_port + 20 g + 3 r (public), + 1 (peer) and + 2 (operations)."""

    def __init__(self, name: str, first_port: int, shard_count: int = 2, replica_count: int = 3, extra_config: str = "") -> None:
        self.server_overrides: dict[Server, tuple[str, dict[str, str]]] = {}
        self.directory = f"{ROOT}/runs/{name}"
        self.first_port, self.extra_config, self.replica_count = first_port, extra_config, replica_count
        self.cluster_directory, self.history_directory = f"{self.directory}/cluster", f"{self.directory}/history"
        self.processes: dict[Server, Process] = {}
        self.namespaces: dict[Server, Process] = {}
        self.members: dict[str, list[Server]] = {}
        self.fleet: list[Process] = []
        self.auxiliary_processes: list[Process] = []
        self.router_devices: dict[Server, str] = {}
        self.command_prefixes: dict[Server, list[str]] = {}
        self.last_leader: Server | None = None
        self.witness_directory = tempfile.TemporaryDirectory(prefix="stress-witnesses-", dir="/dev/shm")  # a witness counts only in a tmpfs
        shutil.rmtree(self.directory, ignore_errors=True)
        os.makedirs(self.cluster_directory)
        self.run_authority("init")
        self.run_authority("operator", "operator", "--output", f"{self.cluster_directory}/operator.pem")
        shutil.copy(f"{self.cluster_directory}/authority/trust.pem", self.cluster_directory)
        for group in ["coordinator"] + [f"shard-{index}" for index in range(shard_count)]:
            self.add_group(group)

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        return self

    def __exit__(self, *_: object) -> None:
        for process in [*self.processes.values(), *self.fleet, *self.auxiliary_processes, *self.namespaces.values()]:
            if process.poll() is None:
                process.kill()
                process.wait()
        for server in self.list_servers():
            self.wipe_data(server)
        for name in os.listdir(self.directory):
            if name.startswith("disk"):
                shutil.rmtree(f"{self.directory}/{name}")

    def run_command(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, cwd=self.directory, check=False)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def run_authority(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.run_command("authority", "--directory", f"{self.cluster_directory}/authority", *arguments)

    def run_operator(self, text: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs an operator command, and appends it with its result to operator.jsonl."""
        start_time = time.time()
        result = self.run_command("operator", *text.split(), "--cluster", self.cluster_directory, check=check)
        self.record_event(command=text, start_time=start_time, exit_status=result.returncode, output=result.stdout + result.stderr)
        return result

    def record_event(self, **fields: object) -> None:
        with open(f"{self.directory}/operator.jsonl", "a") as file:
            file.write(json.dumps({**fields, "end_time": time.time()}) + "\n")

    def get_host(self, server: Host) -> str:
        if isinstance(server, str):
            return CLIENT_HOST
        return f"10.9.{0 if server[0] == 'coordinator' else int(server[0][6:]) + 1}.{server[1]}"

    def get_namespace_command(self, server: Server) -> list[str]:
        """Returns the command prefix that enters the server's network namespace, which it creates on first use."""
        if server not in self.namespaces:
            holder = self.namespaces[server] = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            require_value(holder.stdout).readline()
            host, device = self.get_host(server), f"veth{len(self.namespaces)}"
            self.router_devices[server] = device
            subprocess.run(
                f"""set -e; ip link add {device} type veth peer name eth0 netns {holder.pid}; ip link set {device} up
                ip address add {CLIENT_HOST} peer {host} dev {device}
                nsenter -t {holder.pid} -n sh -ec 'ip link set lo up; ip link set eth0 up; ip address add {host} peer {CLIENT_HOST} dev eth0; ip route add default via {CLIENT_HOST}'""",
                shell=True,
                check=True,
            )
        return ["nsenter", "-t", str(self.namespaces[server].pid), "-n"]

    def set_dropped_links(self, links: Iterable[tuple[Host, Host]]) -> None:
        """Drops all packets of each (source, destination) pair, and no others. An end is a server or "clients"."""
        rules = "".join(f"ip saddr {self.get_host(source)} ip daddr {self.get_host(destination)} drop\n" for source, destination in links)
        chains = "".join(
            f"chain {hook}_rules {{\ntype filter hook {hook} priority 0\n{rules}}}\n" for hook in ("input", "output", "forward")
        )
        subprocess.run(
            ["nft", "-f", "-"], input=f"table ip faults\ndelete table ip faults\ntable ip faults {{\n{chains}}}\n", text=True, check=True
        )

    def get_port(self, server: Server) -> int:
        group, replica_id = server
        return self.first_port + 20 * (0 if group == "coordinator" else int(group[6:]) + 1) + 3 * (replica_id - 1)

    def get_path(self, server: Server) -> str:
        return f"{self.cluster_directory}/{server[0]}/{server[1]}"

    def get_witness_path(self, server: Server) -> str:
        return f"{self.witness_directory.name}/{server[0]}.{server[1]}"

    def write_config(self, server: Server) -> None:
        os.makedirs(self.get_path(server), exist_ok=True)
        text = (
            f'group = "{server[0]}"\nid = {server[1]}\ndata_directory = "data"\nwitness_directory = "{self.get_witness_path(server)}"\n'
            f'trust_file = "../../trust.pem"\ncertificate_file = "server.pem"\noperations_address = "{self.get_host(server)}:{self.get_port(server) + 2}"\n{self.extra_config}\n'
        )
        for member in self.members[server[0]]:
            port = self.get_port(member)
            text += f'[[members]]\nid = {member[1]}\npublic_address = "{self.get_host(member)}:{port}"\npeer_address = "{self.get_host(member)}:{port + 1}"\n'
        with open(f"{self.get_path(server)}/server.toml", "w") as file:
            file.write(text)
        if not os.path.exists(f"{self.get_path(server)}/server.pem"):
            self.run_authority("server", f"{server[0]}.{server[1]}", "--output", f"{self.get_path(server)}/server.pem")

    def add_group(self, group: str) -> None:
        self.members[group] = [(group, replica_id) for replica_id in range(1, self.replica_count + 1)]
        for server in self.members[group]:
            self.write_config(server)
            self.run_command("server", "--config", f"{self.get_path(server)}/server.toml", "--bootstrap")

    def list_servers(self) -> list[Server]:
        return [server for group in self.members.values() for server in group]

    def start_server(self, server: Server) -> None:
        assert server not in self.processes or self.processes[server].poll() is not None, f"{server} is still running"
        binary, environment = self.server_overrides.get(server, (BINARY, {}))
        config_path = f"{self.get_path(server)}/server.toml"
        command = [binary, "server", "--config", config_path]
        with open(f"{self.get_path(server)}/server.log", "a") as output:
            self.processes[server] = subprocess.Popen(
                self.get_namespace_command(server) + self.command_prefixes.get(server, []) + command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=output,
                bufsize=0,
                env={**os.environ, **environment},
            )

    def cut_power(self, servers: Collection[Server]) -> None:
        for server in servers:
            self.processes[server].kill()
        for server in servers:
            self.kill_server(server)
            self.wipe_witness(server)

    @contextlib.contextmanager
    def isolate_servers(self, servers: Collection[Server]) -> Iterator[None]:
        """Drops all packets between servers and every other host, so that no FIN or reset arrives."""
        others: list[Host] = [*(server for server in self.list_servers() if server not in servers), "clients"]
        self.set_dropped_links(link for server in servers for other in others for link in ((server, other), (other, server)))
        yield
        self.set_dropped_links([])

    @contextlib.contextmanager
    def cut_power_silently(self, servers: Collection[Server]) -> Iterator[None]:
        """Unlike after cut_power, the machines answer no packet until the context exits. It then starts the servers."""
        with self.isolate_servers(servers):
            self.cut_power(servers)
            yield
        for server in servers:
            self.start_server(server)

    def restore_disk(self, server: Server, name: str) -> None:
        self.wipe_data(server)
        shutil.copytree(f"{self.directory}/{name}", f"{self.get_path(server)}/data")

    def set_barrier(self, step: str = "", min_meter_id: int = 0) -> None:
        """Blocks that upload step for the honest meters from min_meter_id on. Without a step, releases them."""
        with open(f"{self.history_directory}/barrier.new", "w") as file:
            file.write(f"{step} {min_meter_id}")
        os.rename(f"{self.history_directory}/barrier.new", f"{self.history_directory}/barrier")

    def count_blocked_meters(self) -> int:
        return sum(int(Path(f"{self.history_directory}/blocked_count.{index}").read_text() or 0) for index in range(len(self.fleet)))

    def start_round(self) -> int:
        """Returns the idle version, for wait_for_round_end. The round may open under a higher ID."""
        round_id: int = require_value(wait_until(self.get_status, 60))["round_id"]
        self.run_operator("resume --rounds 1")
        return round_id

    def kill_server(self, server: Server) -> None:
        self.processes[server].kill()
        self.processes[server].wait()

    def signal_server(self, server: Server, number: int) -> None:
        self.processes[server].send_signal(number)

    def limit_file_size(self, server: Server, byte_count: int) -> None:
        resource.prlimit(self.processes[server].pid, resource.RLIMIT_FSIZE, (byte_count, byte_count))

    def wipe_witness(self, server: Server) -> None:
        shutil.rmtree(self.get_witness_path(server), ignore_errors=True)

    def wipe_data(self, server: Server) -> None:
        shutil.rmtree(f"{self.get_path(server)}/data", ignore_errors=True)

    def get_metrics(self, server: Server, timeout: float = 0.5) -> dict[str, float]:
        try:
            text = (
                urllib.request.urlopen(f"http://{self.get_host(server)}:{self.get_port(server) + 2}/metrics", timeout=timeout)
                .read()
                .decode()
            )
        except OSError:
            return {}
        return {match[1]: float(match[2]) for match in re.finditer(r"^([a-z]\S*) (\S+)$", text, re.MULTILINE)}

    @functools.cached_property
    def tls_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=f"{self.cluster_directory}/trust.pem")
        context.check_hostname = False
        context.load_cert_chain(f"{self.cluster_directory}/operator.pem")
        return context

    def get_status(self, history_count: int = 1) -> Record | None:
        """Returns the coordinator leader's status from the peer listener, or None."""
        for server in sorted(self.members["coordinator"], key=lambda server: server != self.last_leader):
            try:
                url = f"https://{self.get_host(server)}:{self.get_port(server) + 1}/v5/status/{history_count}"
                status: Record = json.load(urllib.request.urlopen(url, timeout=0.7, context=self.tls_context))
                self.last_leader = server
                return status
            except REQUEST_ERRORS:
                continue
        return None

    def record_status(self, server: Server) -> None:
        """Appends one coordinator replica's answer to a status request to operator.jsonl."""
        start_time = time.time()
        try:
            status = json.load(
                urllib.request.urlopen(
                    f"https://{self.get_host(server)}:{self.get_port(server) + 1}/v5/status/3", timeout=3, context=self.tls_context
                )
            )
        except REQUEST_ERRORS:
            return
        window = next(value for key, value in status["schedule"].items() if key.lower().replace("_", "").startswith("uploadwindow"))
        self.record_event(
            server=server,
            start_time=start_time,
            status={
                **{key: status[key] for key in ("round_id", "phase", "allowance", "waiting_for")},
                "history": status["history"] or [],
                "upload_window_ms": round(window / 1e6 if window > 1e6 else window * 1e3),
            },
        )

    def verify_receipts(self) -> None:
        """Runs `receipt verify` on the last receipt of each round, and appends the results to operator.jsonl."""
        records = (
            json.loads(line)
            for line in gzip.decompress(Path(f"{self.history_directory}/load-0.jsonl.gz").read_bytes()).splitlines()
            if b'"outcome"' in line
        )
        server = self.members["coordinator"][0]
        for round_id, receipt in {record["round"]: record["outcome"]["receipt"] for record in records}.items():
            with open(f"{self.directory}/sample.receipt", "wb") as file:
                file.write(b"\1" + base64.b64decode(receipt))
            result = self.run_command(
                "receipt",
                "verify",
                "sample.receipt",
                "--trust",
                "cluster/trust.pem",
                "--server",
                f"{self.get_host(server)}:{self.get_port(server)}",
                check=False,
            )
            self.record_event(receipt_round_id=round_id, exit_status=result.returncode, output=result.stdout + result.stderr)

    def find_group_leader(self, group: str) -> Server | None:
        for entry in (self.get_status() or {"groups": []})["groups"]:
            for replica in entry["replicas"]:
                if entry["name"] == group and replica["is_leader"] and replica["is_serving"]:
                    return group, replica["id"]
        return None

    def wait_for_phase(self, phase: str, timeout: float = 90, predicate: Callable[[Record], bool] = lambda status: True) -> Record | None:
        return wait_until(
            lambda: status if (status := self.get_status()) and status["phase"] == phase and predicate(status) else None, timeout, 0.005
        )

    def wait_for_round_end(self, min_round_id: int, timeout: float = 150) -> Record | None:
        """Returns the summary of the first round whose ID is at least min_round_id, or None. IDs are not consecutive."""

        def find_summary() -> Record | None:
            history: list[Record] = (self.get_status(64) or {}).get("history") or []
            return min(
                (summary for summary in history if summary["round_id"] >= min_round_id),
                key=lambda summary: summary["round_id"],
                default=None,
            )

        return wait_until(find_summary, timeout, 0.1)

    def start_servers(self) -> None:
        for server in self.list_servers():
            self.start_server(server)
        self.run_operator("pause")
        self.run_operator("add-shard")

    def publish_task(self, plan_arguments: str, schedule: str = FAST_SCHEDULE) -> None:
        self.run_command("plan", *FAST_DRAWS.split(), *plan_arguments.split(), "--output", "policy.toml")
        # The lease also allows one replacement replica per group, and shard-1.
        addresses = ",".join(
            f"{self.get_host((group, replica_id))}:{self.get_port((group, replica_id))}"
            for group in {*self.members, "shard-1"}
            for replica_id in range(1, self.replica_count + 2)
        )
        self.run_authority("task", "policy.toml", "--add-address", addresses)
        self.run_operator(f"task {self.cluster_directory}/authority/task.bin")
        if schedule:
            self.run_operator(f"schedule {schedule}")

    def start_fleet(self, groups: str, seed: int, *arguments: str, part_count: int = 1) -> None:
        peers = ",".join(
            f"{self.get_host(('coordinator', replica_id))}:{self.get_port(('coordinator', replica_id)) + 1}"
            for replica_id in range(1, self.replica_count + 2)
        )
        with open(f"{self.directory}/fleet.log", "w") as output:
            self.fleet = [
                subprocess.Popen(
                    [
                        f"{ROOT}/bin/stressfleet",
                        "-cluster",
                        self.cluster_directory,
                        "-history",
                        self.history_directory,
                        "-groups",
                        groups,
                        "-seed",
                        str(seed),
                        "-coordinator",
                        peers,
                        "-part-index",
                        str(index),
                        "-part-count",
                        str(part_count),
                        *arguments,
                    ],
                    stderr=output,
                )
                for index in range(part_count)
            ]
        time.sleep(2)

    def copy_disk(self, server: Server, name: str) -> None:
        subprocess.run(["cp", "-r", f"{self.get_path(server)}/data", f"{self.directory}/{name}"], stderr=subprocess.DEVNULL, check=False)

    def finish_and_check(self, *checker_arguments: str) -> int:
        self.run_operator("pause", check=False)
        self.wait_for_phase("idle", 130)
        time.sleep(1.5)
        status = wait_until(self.get_status, 10) or {}
        with open(f"{self.history_directory}/status.json", "w") as file:
            json.dump(status, file)
        log_event("state losses:", status.get("state_losses"))
        for process in self.fleet:
            process.terminate()
        for process in self.fleet:
            process.wait()
        self.verify_receipts()
        return self.run_checker(*checker_arguments)

    def run_checker(self, *checker_arguments: str) -> int:
        for server in self.processes:
            self.kill_server(server)
        directories = [f"{self.cluster_directory}/{group}" for group in self.members]
        directories += [f"{self.directory}/{name}" for name in os.listdir(self.directory) if name.startswith("disk")]
        result = subprocess.run(
            [f"{ROOT}/bin/check_history", *checker_arguments, self.history_directory, *directories],
            stdout=subprocess.PIPE,
            check=False,
            text=True,
        )
        self.checker_output = result.stdout
        print(result.stdout, end="", flush=True)
        return result.returncode


def format_summary(summary: Record | None) -> str:
    if not summary:
        return "NO RESULT WITHIN THE TIMEOUT"
    phases = " ".join(f"{phase['phase']}={phase['seconds']:.1f}" for phase in summary["phases"] or [] if phase["seconds"] >= 1)
    sizes = [round(slot["noised_size"]) for slot in summary["slots"]]
    return f"{summary['round_id'] >> 32}.{summary['round_id'] & 0xFFFFFFFF} {summary['outcome']} {summary['receipt_count']}/{summary['roster_count']} {sizes} {phases} {summary.get('reason', '')}"


def format_resources(cluster: Cluster) -> str:
    """Returns the largest RSS, peak RSS, goroutine count, descriptor count and data size of the coordinator and the shards."""
    text = ""
    for kind in ("coordinator", "shard"):
        rows = []
        for server in cluster.list_servers():
            if server[0].startswith(kind) and (metrics := cluster.get_metrics(server, 3)):
                peak = read_peak_memory_mib(cluster.processes[server])
                size = int(
                    (
                        subprocess.run(["du", "-sm", f"{cluster.get_path(server)}/data"], capture_output=True, check=False).stdout.split()
                        or [b"0"]
                    )[0]
                )
                rows.append(
                    (
                        int(metrics["process_resident_memory_bytes"]) >> 20,
                        peak,
                        int(metrics["go_goroutines"]),
                        int(metrics["process_open_fds"]),
                        size,
                    )
                )
        if rows:
            text += "{}: rss={}MiB peak={}MiB goroutines={} fds={} disk={}MiB; ".format(kind, *map(max, zip(*rows)))
    return text
