"""Several scoring processes on one machine, as the alternative to a free-threaded interpreter.

    python -m benchmarks.scoring.rate --directory DIR --fill-only
    python -m experiments.scoring_processes DIR 4
    python -m benchmarks.scoring.rate --directory DIR --node-count 4 --cores-per-node 5

It adds scoring-only nodes to the benchmark's cluster. Each process then has its own port, queue and
interpreter lock, and stations choose among them as among replicas. Each also has its own copy of
the indexes; mapping them would save memory, but no time. See journal/node-interpreter-lock.md.
"""

import sys

from refbank.deployment.topology import NodeSpec
from refbank.testing import LocalCluster

if __name__ == "__main__":
    directory, process_count = sys.argv[1], int(sys.argv[2])
    with LocalCluster(directory) as cluster:
        client = cluster.create_client()
        while cluster.node_count < process_count:
            index = cluster.add_node_bundle(NodeSpec(storage=False))
            client.add_member(cluster.members[index])
