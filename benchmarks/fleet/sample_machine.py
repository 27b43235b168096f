"""Prints what this machine does as one JSON line a second, until it is terminated. Linux only.

Run it on every machine of a fleet's run; `benchmarks.fleet.report` reads the output.
"""

import argparse
import contextlib
import json
import re
import shutil
import time
from collections import Counter
from pathlib import Path

import psutil

PROCESS_KINDS = {
    "refbank.server.main": "node",
    "refbank.server.workers.main": "worker",
    "refbank simulate": "simulator",
    "multiprocessing": "simulator",
    "sample_machine": "sampler",
}


def classify_process(directory):
    command = (directory / "cmdline").read_text().replace("\0", " ")
    kinds = [kind for text, kind in PROCESS_KINDS.items() if text in command]
    return kinds[0] if kinds else (directory / "comm").read_text().strip() if command else "kernel"


def read_threads():
    """Return each thread's group, and its seconds on a core and in the run queue, by thread ID."""
    threads = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            kind = classify_process(directory)
            for task in (directory / "task").iterdir():
                with contextlib.suppress(OSError):
                    group = kind
                    if kind == "node":
                        name = re.sub(r"[-_\d\s]+$", "", (task / "comm").read_text())
                        group += "/loop" if task.name == directory.name else f"/{name}"
                    running, waiting, _ = (task / "schedstat").read_text().split()
                    threads[task.name] = group, int(running) / 1e9, int(waiting) / 1e9
    return threads


def read_counters():
    interfaces = [c for name, c in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    disks = psutil.disk_io_counters(perdisk=True).values()
    names, values = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    # A tunnel and its carrier both count each byte, as do a disk and its partition.
    return psutil.cpu_times()._asdict() | {
        "received_bytes": max(c.bytes_recv for c in interfaces),
        "sent_bytes": max(c.bytes_sent for c in interfaces),
        "retransmissions": int(values.split()[names.split().index("RetransSegs")]),
        "read_bytes": max(c.read_bytes for c in disks),
        "written_bytes": max(c.write_bytes for c in disks),
        "disk_busy": max(c.busy_time for c in disks) / 1000,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="on the disk whose free space counts")
    data_directory = parser.parse_args().data_directory
    model = re.findall(
        r"^(?:model name|cpu family)\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.M
    )
    print(json.dumps({"core_count": psutil.cpu_count(), "processor": " ".join(model[:2])}))
    counters, threads = read_counters(), read_threads()
    while True:
        time.sleep(1 - time.time() % 1)
        old_counters, old_threads = counters, threads
        counters, threads = read_counters(), read_threads()
        sample = Counter({name: value - old_counters[name] for name, value in counters.items()})
        for thread_id, (group, running, waiting) in threads.items():
            _, old_running, old_waiting = old_threads.get(thread_id, (group, 0, 0))
            sample[f"running:{group}"] += running - old_running
            sample[f"waiting:{group}"] += waiting - old_waiting
        sample["time"] = time.time()
        sample["available_gb"] = psutil.virtual_memory().available / 1e9
        sample["free_disk_gb"] = shutil.disk_usage(data_directory).free / 1e9
        rounded = {name: round(value, 3) for name, value in sample.items() if value >= 0.001}
        print(json.dumps(rounded), flush=True)


if __name__ == "__main__":
    main()
