"""Runs one simulated round on three machines with rate-limited links, and fails if it collapses.

Each machine is a network namespace with one replica of the coordinator and one of the shard. It reaches the meters and the other
machines through one link, whose queues are in a further namespace, so that no sender gets local backpressure.
The verdict counts repeated uploads and receipts. The times and elections that it prints depend on the machine's load."""

import argparse
import json
import re
import subprocess
import sys
from pathlib import Path

from harness import BINARY, CLIENT_HOST, Cluster, Host, Process, Record, Server, require_value, wait_until

MACHINE_IDS = (1, 2, 3)
MIN_RECEIPT_FRACTION = 0.98
MAX_VERIFICATIONS_PER_METER = 1.5
DEVICE_OPTIONS = "mtu 1500 gso_max_segs 1 up"


def run_shell(script: str, namespace: Process | None = None) -> str:
    prefix = ["nsenter", "-t", str(namespace.pid), "-n"] if namespace else []
    return subprocess.run([*prefix, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


class ThreeMachineCluster(Cluster):
    """The path from the meters is: router{ID} -- outer [link] inner -- eth0 [machine]."""

    def __init__(self) -> None:
        self.machines: dict[int, Process] = {}
        self.links: dict[int, Process] = {}
        super().__init__("narrow-links", 7400, shard_count=1)

    def get_host(self, server: Host) -> str:
        return CLIENT_HOST if isinstance(server, str) else f"10.9.{server[1]}.2"

    def get_namespace_command(self, server: Server) -> list[str]:
        return ["nsenter", "-t", str(self.machines[server[1]].pid), "-n"]

    def create_namespace(self) -> Process:
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.auxiliary_processes.append(holder)
        require_value(holder.stdout).readline()
        return holder

    def create_network(self) -> None:
        for machine_id in MACHINE_IDS:
            machine = self.machines[machine_id] = self.create_namespace()
            link = self.links[machine_id] = self.create_namespace()
            router, inner, outer = f"router{machine_id}", f"10.9.{machine_id}", f"10.8.{machine_id}"
            run_shell(f"""ip link add {router} type veth peer name outer netns {link.pid}; ip link set {router} {DEVICE_OPTIONS}
                ip address add {outer}.1/24 dev {router}; ip route add {inner}.0/24 via {outer}.2 src {CLIENT_HOST}""")
            run_shell(
                f"""ip link add inner type veth peer name eth0 netns {machine.pid}; echo 1 > /proc/sys/net/ipv4/ip_forward
                ip link set outer {DEVICE_OPTIONS}; ip address add {outer}.2/24 dev outer; ip route add default via {outer}.1
                ip link set inner {DEVICE_OPTIONS}; ip address add {inner}.1/24 dev inner""",
                link,
            )
            run_shell(
                f"""ip link set lo up; ip link set eth0 {DEVICE_OPTIONS}
                ip address add {inner}.2/24 dev eth0; ip route add default via {inner}.1""",
                machine,
            )

    def limit_links(self, arguments: argparse.Namespace) -> None:
        elections = [record for record in self.list_log_records("leader elected") if record["group"] == "coordinator"]
        leader_id = max(elections, key=lambda record: record["term"])["leader"]
        for machine_id, link in self.links.items():
            rate_mbit, queue_ms = arguments.rate_mbit, arguments.queue_ms
            if machine_id == leader_id and arguments.leader_link:
                rate_mbit, queue_ms = arguments.leader_link
            size = int(queue_ms * rate_mbit * 125)
            burst_size, queue_size = (size, 1600) if arguments.policer else (max(int(500 * rate_mbit), 3028), size)
            qdisc = f"root tbf rate {rate_mbit}mbit burst {burst_size} limit {queue_size}"
            run_shell(f"tc qdisc add dev inner {qdisc}; tc qdisc add dev outer {qdisc}", link)

    def measure_drop_fraction(self, device: str) -> float:
        text = "".join(run_shell(f"tc -s qdisc show dev {device}", link) for link in self.links.values())
        sent_count, dropped_count = (sum(map(int, column)) for column in zip(*re.findall(r"(\d+) pkt \(dropped (\d+)", text), strict=True))
        return dropped_count / (sent_count + dropped_count)

    def list_log_records(self, message: str) -> list[Record]:
        texts = [Path(self.get_path(server), "server.log").read_text() for server in self.list_servers()]
        return [json.loads(line) for text in texts for line in text.splitlines(keepends=True) if message in line and line.endswith("\n")]

    def has_reached(self, phase: str) -> bool:
        return any(record["phase"] == phase for record in self.list_log_records("phase started"))

    def count_terms(self) -> int:
        return len({(record["group"], record["term"]) for record in self.list_log_records("leader elected")})

    def count_verifications(self) -> float:
        metrics = [item for server in self.members["shard-0"] for item in self.get_metrics(server, 60).items()]
        return sum(value for name, value in metrics if "replica_verifications_total" in name)


def start_simulator(cluster: Cluster, arguments: argparse.Namespace) -> Process:
    Path(cluster.directory, "scenario.toml").write_text(
        f'name = "narrow_links"\nseed = 12\nonline_count = {arguments.meter_count}\nparameter_count = 4_000\n'
        f'slot_count = 8\nassignment = "fixed"\n{arguments.scenario_suffix}\n'
    )
    # The meters have a lower priority, so that they do not take the servers' processor time.
    command = ["nice", BINARY, "simulate", "scenario.toml", "--cluster", "cluster", "--report", "report.json"]
    simulator = subprocess.Popen(command, cwd=cluster.directory)
    cluster.fleet.append(simulator)
    return simulator


def run_round(cluster: ThreeMachineCluster, arguments: argparse.Namespace) -> None:
    cluster.create_network()
    cluster.start_servers()
    simulator = start_simulator(cluster, arguments)
    wait_until(lambda: cluster.has_reached(arguments.limit_from) or simulator.poll() is not None, float("inf"))
    cluster.limit_links(arguments)
    term_count = cluster.count_terms()
    max_count = MAX_VERIFICATIONS_PER_METER * arguments.meter_count
    wait_until(lambda: simulator.poll() is not None or cluster.count_verifications() > max_count, float("inf"), 2)
    verification_count = cluster.count_verifications()
    print(f"{cluster.count_terms() - term_count} elections, {len(cluster.list_log_records('a member is degraded'))} degraded marks")
    print(f"dropped packets: {cluster.measure_drop_fraction('inner'):.1%} inbound, {cluster.measure_drop_fraction('outer'):.1%} outbound")
    if verification_count > max_count:
        sys.exit(f"the servers have verified {verification_count:.0f} uploads of {arguments.meter_count} meters")
    report = json.loads(Path(cluster.directory, "report.json").read_text())["rounds"][0]
    print(f"{verification_count / arguments.meter_count:.2f} verifications per meter; seconds per phase: {report['phase_s']}")
    assert verification_count >= report["receipt_count"], "the metrics of a replica are missing"
    if simulator.returncode or report["outcome"] != "published" or report["receipt_fraction"] < MIN_RECEIPT_FRACTION:
        sys.exit(
            f"the round is {report['outcome']} with {report['receipt_fraction']:.1%} of its receipts; simulate exited with {simulator.returncode}"
        )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--meter-count", type=int, default=3000)
    parser.add_argument("--rate-mbit", type=float, default=40, help="of each link and direction")
    parser.add_argument("--queue-ms", type=float, default=100, help="size of each drop-tail queue, as time at that rate")
    parser.add_argument("--leader-link", type=float, nargs=2, metavar=("RATE_MBIT", "QUEUE_MS"), help="for the coordinator's leader")
    parser.add_argument("--policer", action="store_true", help="use that size for the token bucket, and queue one packet")
    parser.add_argument("--limit-from", choices=("check_in", "certify"), default="certify", help="first rate-limited phase")
    parser.add_argument("--scenario-suffix", default="", help="TOML to append to the scenario, such as a links array")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    with ThreeMachineCluster() as started:
        run_round(started, parsed)
