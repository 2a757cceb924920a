"""Drives real rpstore processes on one machine, for benchmarks and tests.

    with Cluster(directory, node_count=5, init_options=["--bucket-capacity", "64KiB"]) as cluster:
        load = cluster.start_bench("--duration", "20s", "--read-back")
        cluster.nodes[0].kill()
        report = load.wait_for_report()
"""

from harness.cluster import BenchRun, Cluster, Json, get_binary_path
from harness.commands import issue_certificates, run_rpstore
from harness.network import CLIENTS, NamespaceNetwork
from harness.node import Node
from harness.process import CommandError, Process, measure_disk_bytes, reserve_port, wait_until

__all__ = [
    "BenchRun", "CLIENTS", "Cluster", "CommandError", "Json", "NamespaceNetwork", "Node", "Process",
    "get_binary_path", "issue_certificates", "measure_disk_bytes", "reserve_port", "run_rpstore",
    "wait_until",
]
