"""A program may exit without closing its Station and Client."""

import subprocess
import sys

PROGRAM = """
import atexit, sys, threading

@atexit.register  # first, so it runs last
def print_loop_threads():
    names = {thread.name for thread in threading.enumerate()}
    print(sorted(names & {"refbank-client", "refbank-replica"}))

from refbank import Client, Station

client = Client.from_config(sys.argv[1])
station = Station(client, sys.argv[2], station_id="s1", state_directory="s1", scoring="local")
station.wait_until_ready()
"""


def test_no_event_loop_outlives_the_interpreter(cluster, line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(10))
    command = [sys.executable, "-c", PROGRAM, cluster.client_config_path, line.part_type]
    result = subprocess.run(command, cwd=line.directory, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (0, "[]\n"), result.stderr
