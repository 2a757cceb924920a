"""Records what clients send and receive while real processes fail, and checks the record."""

import argparse
import json
import random
import sys
import time
import zipfile
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from audit.checker import Interval, Violation, check_history
from audit.history import ALREADY_EXISTS, END_KEY, OK, Operation, Read, hash_value, load_history
from audit.scenarios import Scenarios, wait_until_verified
from harness import CLIENTS, Cluster, Json, NamespaceNetwork, Process
from harness.script import create_run_directory, log_progress, make_parser

_TESTS_DIRECTORY = Path(__file__).resolve().parents[1]


@dataclass
class AuditResult:
    operations: list[Operation]
    violations: list[Violation]
    scenario_counts: Counter[str]
    scenarios: Scenarios
    status: Json


def parse_options(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--seconds", type=float, default=120, help="time under load")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9),
                        help="seed of the faults and the requests")
    parser.add_argument("--nodes", type=int, default=5, help="server processes, at least 4")
    parser.add_argument("--threads", type=int, default=1, help="event loops per server")
    parser.add_argument("--scenarios", nargs="+", help="names in scenarios.py; None is all")
    parser.add_argument("--max-fault-seconds", type=float, default=8, help="longest fault")
    parser.add_argument("--placement", default="scatter", help="cluster setting")
    parser.add_argument("--addressing", default="index", help="cluster setting")
    parser.add_argument("--bucket-capacity", default="4KiB", help="cluster setting")
    return parser.parse_args(arguments)


def run_audit(options: argparse.Namespace, directory: Path,
              network: NamespaceNetwork | None) -> AuditResult:
    """Raises an error if a node exits or the cluster does not heal. Partitions need `network`."""
    [wheel_path] = _TESTS_DIRECTORY.parent.glob("dist/*.whl")
    with zipfile.ZipFile(wheel_path) as wheel:
        wheel.extractall(directory / "python")
    settings = ["--bucket-capacity", options.bucket_capacity, "--placement", options.placement,
                "--addressing", options.addressing, "--replace-after", "4s"]
    with Cluster(directory, options.nodes, init_options=settings, http=True, network=network,
                 server_options=["--threads", options.threads]) as cluster:
        recorders = [_start_recorder(cluster, network, name, options.seed) for name in "ab"]
        scenarios = Scenarios(cluster, network, random.Random(options.seed),
                              options.max_fault_seconds)
        try:
            scenario_counts = _run_scenarios(cluster, scenarios, options)
        finally:
            (directory / "stop").touch()
            for recorder in recorders:
                recorder.wait_for_success(timeout_seconds=120)
        wait_until_verified(cluster)
        _start_recorder(cluster, network, "final", options.seed, "--read-back").wait_for_success()
        status = cluster.get_status()
    operations = [operation for path in sorted(directory.glob("*.history"))
                  for operation in load_history(path)]
    operations += [_read_backup(*backup) for backup in scenarios.backups.items()]
    log_progress(f"checking {len(operations)} operations")
    violations = check_history(operations, scenarios.outages)
    violations += [Violation("read_back_failed", str(operation)) for operation in operations
                   if "final" in operation.client and operation.status != OK]
    return AuditResult(operations, violations, scenario_counts, scenarios, status)


def _start_recorder(cluster: Cluster, network: NamespaceNetwork | None, name: str, seed: int,
                    *options: str) -> Process:
    return Process(
        ["env", f"PYTHONPATH={cluster.directory / 'python'}:{_TESTS_DIRECTORY}", sys.executable,
         "-m", "audit.recorder", "--name", name, "--seed", seed, "--seeds", cluster.seeds,
         "--http", ",".join(str(node.http_address) for node in cluster.nodes),
         "--binary", cluster.binary_path, "--directory", cluster.directory, *options],
        cluster.directory / f"recorder-{name}.log",
        wrapper=network.get_wrapper(CLIENTS) if network else ())


def _read_backup(path: Path, interval: Interval) -> Read:
    """Restores a backup into a new cluster, and returns it as a scan of all keys."""
    with Cluster(path.with_suffix(".restored")) as cluster:
        cluster.run_command("restore", path)
        output = cluster.run_command("scan", "--format", "jsonl").stdout
    records = list(map(json.loads, output.splitlines()))
    return Read("cli", "backup", *interval, OK, "", END_KEY, [record["key"] for record in records],
                [hash_value(record["value"]) for record in records])


def _run_scenarios(cluster: Cluster, scenarios: Scenarios,
                   options: argparse.Namespace) -> Counter[str]:
    """Runs the scenarios in shuffled rounds for `options.seconds`, and each at least once."""
    functions = scenarios.list_scenarios()
    names = options.scenarios or list(functions)
    generator = random.Random(options.seed)
    counts: Counter[str] = Counter()
    deadline = time.monotonic() + options.seconds
    while True:
        for name in generator.sample(names, len(names)):
            time.sleep(0.5)
            if time.monotonic() > deadline and name in counts:
                return counts
            log_progress(f"{name} at monotonic time {time.monotonic():.3f}")
            functions[name]()
            counts[name] += 1
            cluster.wait_until_healthy()


def format_summary(result: AuditResult) -> str:
    operations, scenarios = result.operations, result.scenarios
    # An HTTP client is tied to one node, so only the native clients can fail over.
    single_failure_statuses = Counter(
        OK if operation.status == ALREADY_EXISTS else operation.status for operation in operations
        if operation.client.startswith(("python-5s", "cli-5s"))
        and any(start < operation.start < end for start, end in scenarios.single_failures))
    rows = {
        "operations": len(operations),
        "by kind": Counter(operation.kind for operation in operations),
        "by interface": Counter(operation.client.partition("-")[0] for operation in operations),
        "by status": Counter(operation.status for operation in operations),
        "without a quorum": Counter(operation.status for operation in operations if any(
            outage.contains(operation) for outage in scenarios.outages)),
        "with one node down and the default timeout": single_failure_statuses,
        "records read": sum(len(read.keys) for read in operations if isinstance(read, Read)),
        "scenarios": result.scenario_counts,
        **{name: result.status[name] for name in ("splits", "merges", "handoffs")},
        "violations": Counter(violation.rule for violation in result.violations) or 0,
    }
    return "\n".join([*map(str, result.violations[:20]), *(
        f"{name}: {dict(value) if isinstance(value, Counter) else value}"
        for name, value in rows.items())])


def main() -> None:
    options = parse_options()
    log_progress(f"seed {options.seed}")
    with create_run_directory(options.directory) as directory:
        result = run_audit(options, directory, NamespaceNetwork())
        print(format_summary(result))
        if result.violations:
            sys.exit(1)


if __name__ == "__main__":
    main()
