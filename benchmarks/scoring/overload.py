"""Parts scored and their latency when a node's link or CPU is the limit. Needs root and `tc`.

    python -m benchmarks.scoring.overload --megabits 100 loads=0.5/1.5/3/10/0.5
    python -m benchmarks.scoring.overload loads=0.5 loads=1,megabits=8,client_count=1

Each argument is a group of clients on a host of its own; `Group` has the fields. A load is a
multiple of what the scoring nodes' links carry, and lasts --seconds. Samples of the answers are
checked against a float64 scan. To compare releases, set `source` and --node-source.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import psutil

from benchmarks import link_pacing
from benchmarks.scoring import overload_load
from refbank.deployment.topology import NodeSpec
from refbank.protocol.messages import PartTypeSettings
from refbank.testing import LocalCluster
from refbank.testing.faults.sandbox import Network, get_sandbox_prefix, run_command

HEADER_SHARE = 0.05  # of a link's bytes


class Group(msgspec.Struct, forbid_unknown_fields=True):
    loads: str = "0.5"  # one for each phase, or one for all
    client_count: int = 24
    patch_count: int = 800
    timeout_seconds: float = 2.0
    priority: str = "live"
    part_type: str = "door"
    has_stations: bool = False  # Each client has a credential of its own.
    is_connected: bool = True  # before its first part
    uses_http: bool = False
    trigger_seconds: float = 0.0  # between parts that all clients send together
    megabits: float = 0.0  # of the group's own link
    round_trip_ms: float = 0.0
    pause_seconds: float = 0.0  # Its process stops for this long, after each second.
    cores: str = ""  # as for taskset
    source: str = ""  # the directory of the refbank package that it runs


def parse_group(text):
    return msgspec.convert(dict(item.split("=") for item in text.split(",")), Group, strict=False)


def get_affinity_prefix(cores):
    return ["taskset", "-c", cores] if cores else []


def limit_link(prefix, device, megabits, queue_ms):
    bucket = (
        f"tbf rate {megabits}mbit burst {max(int(2500 * megabits), 2**14)} latency {queue_ms}ms"
    )
    run_command(*prefix, "tc", "qdisc", "replace", "dev", device, "root", *bucket.split())


def add_delay(network, name, address, round_trip_ms):
    """Route the host's packets through a pair of TUN devices."""
    own_namespace, remote_address = os.open("/proc/self/ns/net", os.O_RDONLY), "10.9.0." + name[1:]
    near_device = link_pacing.open_tun_device()
    link_pacing.run_commands(f"ip link set dev wan name wan{name}")
    link_pacing.enter_namespace(os.open(f"/run/netns/{name}", os.O_RDONLY))
    far_device = link_pacing.open_tun_device()
    link_pacing.run_commands(
        "ip link set dev eth0 down",
        f"ip address add {remote_address}/32 dev wan",
        "ip link set dev wan txqueuelen 10000 up",
        "ip route add default dev wan",
    )
    link_pacing.enter_namespace(own_namespace)
    link_pacing.run_commands(
        f"ip link set dev wan{name} txqueuelen 10000 up",
        f"ip route add {remote_address} dev wan{name}",
        "sysctl -qw net.ipv4.ip_forward=1",
    )
    options = SimpleNamespace(round_trip_ms=round_trip_ms, stall_ms=0.0)
    link_pacing.start_process(link_pacing.delay_packets, near_device, far_device, options)
    link_pacing.start_process(link_pacing.delay_packets, far_device, near_device, options)


def start_group(index, group, rates, cluster, network, options):
    name, admin = f"g{index + 1}", cluster.create_client()
    address, prefix = network.add_host(name), network.get_command_prefix(name)
    run_command(*prefix, "sysctl", "-qw", f"net.ipv4.tcp_congestion_control={options.tcp}")
    if group.round_trip_ms:
        add_delay(network, name, address, group.round_trip_ms)
    if group.megabits:
        limit_link(prefix, "wan" if group.round_trip_ms else "eth0", group.megabits, 50)
    tokens = [
        admin.create_credential("station", f"{name}-{number}").token
        if group.has_stations
        else cluster.admin_token
        for number in range(group.client_count)
    ]
    job = msgspec.structs.asdict(group) | {
        "endpoints": cluster.endpoints,
        "ca": str(cluster.ca_certificate),
        "tokens": tokens,
        "rates": rates,
        "seconds": options.seconds,
        "row_count": options.row_count,
        "seed": [options.seed, index],
    }
    process = subprocess.Popen(
        [*prefix, *get_affinity_prefix(group.cores), sys.executable, "-P", overload_load.__file__],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | ({"PYTHONPATH": group.source} if group.source else {}),
    )
    print(json.dumps(job), file=process.stdin, flush=True)
    assert process.stdout.readline() == "ready\n"
    return process


def format_percentiles(seconds):
    return (
        "-"
        if len(seconds) == 0
        else "{:.0f}, {:.0f}".format(*np.percentile(1e3 * seconds, [50, 99]))
    )


def report_group(name, records, link_rate, options):
    arrivals, latencies, is_scored = np.array(records).T
    for phase in np.unique(arrivals // options.seconds):
        is_own = arrivals // options.seconds == phase
        is_answered = is_own & (is_scored > 0)
        is_settled = is_answered & (arrivals > phase * options.seconds + 5)
        print(
            f"{name} phase {phase:.0f}: {is_answered.sum()} of {is_own.sum()} scored, "
            f"{is_answered.sum() / options.seconds / link_rate:.0%} of the link; p50, p99 "
            f"{format_percentiles(latencies[is_answered])} ms, after 5 s "
            f"{format_percentiles(latencies[is_settled])}; refused after "
            f"{format_percentiles(latencies[is_own & ~is_answered])}"
        )


def run_groups(cluster, network, options):
    groups, names = options.groups, [f"n{i + 1}" for i in range(options.node_count)]
    loads = [[float(load) for load in group.loads.split("/")] for group in groups]
    phase_count = max(map(len, loads))
    link_bytes = options.node_count * options.megabits * 1e6 / 8 / (1 + HEADER_SHARE)
    link_rates = [link_bytes / group.patch_count / 4 / overload_load.DIMENSION for group in groups]
    processes = []
    for index, group in enumerate(groups):
        rates = [link_rates[index] * load for load in np.resize(loads[index], phase_count)]
        processes.append(start_group(index, group, rates, cluster, network, options))
    for name in names if options.is_link_limited else ():
        limit_link([], name, options.megabits, options.queue_ms)
    nodes = [psutil.Process(cluster.get_process_id(i + 1)) for i in range(options.node_count)]
    cpu_seconds, started_at = -sum(sum(n.cpu_times()[:2]) for n in nodes), time.monotonic() + 0.5
    for process in processes:
        print(started_at, file=process.stdin, flush=True)
    while (seconds := time.monotonic() - started_at) < phase_count * options.seconds:
        for group, process in zip(groups, processes, strict=True):
            if group.pause_seconds:
                is_paused = seconds % (1 + group.pause_seconds) > 1
                process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
        time.sleep(0.1)
    for process in processes:
        process.send_signal(signal.SIGCONT)
    results = [json.loads(process.stdout.readline()) for process in processes]
    records, client_seconds, connection_counts = zip(*results, strict=True)
    cpu_seconds += sum(sum(node.cpu_times()[:2]) for node in nodes)
    for index, link_rate in enumerate(link_rates):
        report_group(f"group {index}", records[index], link_rate, options)
    if len(groups) > 1 and len(set(link_rates)) == 1:
        report_group("all", [record for group in records for record in group], link_rate, options)
    scored_count = sum(is_scored for group in records for _, _, is_scored in group)
    print(
        f"CPU for a scored part: nodes {1e3 * cpu_seconds / max(scored_count, 1):.2f} ms, clients "
        f"{1e3 * sum(client_seconds) / max(scored_count, 1):.2f} ms; "
        f"{sum(connection_counts)} new connections"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("groups", nargs="+", type=parse_group)
    for name, default in {
        "megabits": 100.0,
        "queue-ms": 50,
        "node-count": 1,
        "row-count": 500,
        "seconds": 15.0,
        "tcp": "bbr",
        "node-source": "",
        "node-cores": "",  # for each scoring node, separated by slashes
        "thread-count": 1,
        "seed": 1,
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--unlimited", action="store_false", dest="is_link_limited")
    options = parser.parse_args()
    if os.getppid() != 1:
        command = [*get_sandbox_prefix(), sys.executable, "-m", __spec__.name, *sys.argv[1:]]
        sys.exit(subprocess.run(command).returncode)
    network, names = Network(), [f"n{index}" for index in range(1 + options.node_count)]
    specs = [
        NodeSpec(host=network.add_host(n), storage=n == "n0", scoring=n != "n0") for n in names
    ]
    for name in names:
        route = "ip route add default via 192.168.251.254"
        run_command(*network.get_command_prefix(name), *route.split())
    cores = ["", *np.resize(options.node_cores.split("/"), options.node_count)]
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            Path(directory),
            nodes=specs,
            metadata="etcd",
            tls=True,
            config_overrides={"scoring_thread_count": options.thread_count},
            environment={"PYTHONPATH": options.node_source} if options.node_source else None,
            command_prefix=lambda i: (
                network.get_command_prefix(names[i]) + get_affinity_prefix(cores[i])
            ),
        ) as cluster,
    ):
        admin, bank = cluster.create_client(), overload_load.create_bank(options.row_count)
        for name in {group.part_type for group in options.groups}:
            admin.create_part_type(name, overload_load.DIMENSION, options.row_count)
            admin.configure_part_type(
                name, PartTypeSettings(replica_count=max(options.node_count, 2))
            )
            admin.wait_until_published(
                admin.submit_contribution(name, bank, station_id="s", sequence=1, skip_review=True)
            )
            while sum(name in n.loaded_shards for n in admin.get_status().nodes) < len(names) - 1:
                time.sleep(0.2)
        run_groups(cluster, network, options)


if __name__ == "__main__":
    main()
