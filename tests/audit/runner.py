"""Records what clients send and receive while real processes fail, and checks the record."""

import argparse
import gc
import random
import subprocess
import sys
import time
import zipfile
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from audit.checker import Violation, check_failover, select_failover_operations
from audit.history import ALREADY_EXISTS, HOT_ROUTE_PREFIX, OK, Operation
from audit.injector import REPLACE_AFTER, TESTS_DIRECTORY, Injector
from audit.late_writes import check_late_puts
from audit.probes import TRACE_WRAPPER, ProbeCounter
from audit.record_check import check_record, format_report, load_operations
from audit.restoration import read_backup
from audit.scenarios import ALL_SCENARIOS, RELAY_SCENARIOS, SCENARIOS, SPREAD_SCENARIOS
from audit.scenarios.load import ensure_spread_tail
from harness import Cluster, Json, NamespaceNetwork
from harness.script import create_run_directory, log_progress, make_parser


@dataclass
class AuditResult:
    injector: Injector
    operations: list[Operation] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)
    scenario_counts: Counter[str] = field(default_factory=Counter)
    probe_counts: Counter[str] = field(default_factory=Counter)
    missed_probes: set[tuple[str, str]] = field(default_factory=set)  # (scenario, probe)
    status: Json = field(default_factory=dict)


def parse_options(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = make_parser(__doc__)
    parser.add_argument("--seconds", type=float, default=120, help="time under load")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9),
                        help="seed of the faults and the requests")
    parser.add_argument("--nodes", type=int, default=5, help="server processes, at least 4")
    parser.add_argument("--threads", type=int, default=1, help="event loops per server")
    parser.add_argument("--scenarios", nargs="+", choices=ALL_SCENARIOS, metavar="NAME",
                        help="of %(choices)s; None is all that apply and lose no data")
    parser.add_argument("--max-fault-seconds", type=float, default=8, help="longest fault")
    parser.add_argument("--placement", default="scatter", help="cluster setting")
    parser.add_argument("--addressing", default="index", help="cluster setting")
    parser.add_argument("--bucket-capacity", default="4KiB", help="cluster setting")
    parser.add_argument("--buffer-mib", type=int, default=16,
                        help="of each thread; the minimum causes frequent flushes and checkpoints")
    parser.add_argument("--hot-rate", type=int, default=0,
                        help="unrecorded inserts/s into one route's tail; 8000 starts relays")
    parser.add_argument("--bulk-records", type=int, default=0,
                        help="size of a further key range for large scans")
    parser.add_argument("--wide-records", action="store_true",
                        help="add 24 MB of large values, overwritten in bursts and scanned whole")
    parser.add_argument("--spread", action="store_true",
                        help="add spread routes, and fail their groups; needs --placement balanced")
    parser.add_argument("--old-binary", type=Path,
                        help="start with this rpstore, and begin with an upgrade")
    return parser.parse_args(arguments)


def _has_buffer_memory_option(binary_path: Path) -> bool:
    """0.4.0 derives its buffers from --memory-limit instead."""
    help_text = subprocess.check_output([binary_path.resolve(), "server", "--help"])
    return b"--buffer-memory" in help_text


def run_audit(options: argparse.Namespace, directory: Path,
              network: NamespaceNetwork | None) -> AuditResult:
    """Raises an error if a node exits or the cluster does not heal. Partitions need `network`."""
    [wheel_path] = TESTS_DIRECTORY.parent.glob("dist/*.whl")
    with zipfile.ZipFile(wheel_path) as wheel:
        wheel.extractall(directory / "python")
    settings = ["--bucket-capacity", options.bucket_capacity, "--placement", options.placement,
                "--addressing", options.addressing, "--replace-after", REPLACE_AFTER]
    buffer_mib = options.buffer_mib * options.threads
    config = f'buffer-memory = "{buffer_mib}MiB"'
    (directory / "upgraded_server.toml").write_text(config)
    if options.old_binary and not _has_buffer_memory_option(options.old_binary):
        config = f'memory-limit = "{2 * buffer_mib}MiB"'
    (directory / "server.toml").write_text(config)
    server_options = ["--threads", options.threads, "--config", directory / "server.toml"]
    with Cluster(directory, options.nodes, init_options=settings, http=True, network=network,
                 server_options=server_options, server_wrapper=TRACE_WRAPPER,
                 binary_path=options.old_binary and options.old_binary.resolve()) as cluster:
        injector = Injector(cluster, network, random.Random(options.seed),
                            options.max_fault_seconds, has_hot_load=options.hot_rate > 0,
                            has_spread_routes=options.spread)
        result = AuditResult(injector)
        counter = ProbeCounter(cluster.nodes)
        if options.old_binary:
            with injector.run_recorder("without-python", "--binary", cluster.binary_path):
                _run_scenarios(result, ["upgrade"])
        with _run_clients(injector, options):
            _run_scenarios(result, _draw_scenario_names(options))
        injector.wait_until_verified()
        injector.start_recorder("final", "read-back").wait_for_success()
        result.status, result.probe_counts = cluster.get_status(), counter.count_probes()
    result.missed_probes |= {("any", probe) for probe in _list_expected_probes(options)
                             if not result.probe_counts[probe]}
    result.operations = load_operations(directory)
    for path, interval in injector.backups.items():
        result.operations += read_backup(path, interval, injector.generator)
    log_progress(f"checking {len(result.operations)} operations")
    result.violations = check_record(directory, result.operations, injector.outages,
                                     injector.retention_settings)
    result.violations += check_failover(result.operations, injector.single_failures)
    if not options.old_binary:  # Compatibility with 0.6.0: it has no write deadlines.
        result.violations += check_late_puts(result.operations)
    return result


def _list_expected_probes(options: argparse.Namespace) -> list[str]:
    return ["group.term_claim_accepted", "group.read_needs_unsent_entry",
            *(["client.scan_redirected", "handoff.commit_applied"]
              if options.placement == "scatter" else []),
            *(["storage.compaction_finished"] if options.bulk_records else [])]


@contextmanager
def _run_clients(injector: Injector, options: argparse.Namespace) -> Iterator[None]:
    optional_clients = {"bulk": options.bulk_records, "wide": options.wide_records,
                        "tail": options.hot_rate, "spread": options.spread,
                        "followers": not options.old_binary}  # They need `upgrade finalize`.
    with ExitStack() as stack:
        for clients in ["mixed", "mixed", *filter(optional_clients.get, optional_clients)]:
            stack.enter_context(
                injector.run_recorder(clients, "--bulk-records", options.bulk_records))
        if options.hot_rate:
            stack.callback(injector.cluster.start_command(
                "bench", "--routes", 1, "--route-prefix", HOT_ROUTE_PREFIX, "--preload", 0,
                "--insert-rate", options.hot_rate, "--scan-rate", 0, "--duration", "10h").kill)
        yield


def _draw_scenario_names(options: argparse.Namespace) -> Iterator[str]:
    """Yields the scenarios in shuffled rounds for `options.seconds`, and each at least once."""
    names = options.scenarios or [*SCENARIOS, *(RELAY_SCENARIOS if options.hot_rate else ()),
                                  *(SPREAD_SCENARIOS if options.spread else ())]
    generator = random.Random(options.seed)
    deadline = time.monotonic() + options.seconds
    yield from generator.sample(names, len(names))
    while True:
        for name in generator.sample(names, len(names)):
            if time.monotonic() > deadline:
                return
            yield name


def _run_scenarios(result: AuditResult, names: Iterable[str]) -> None:
    cluster = result.injector.cluster
    hit_probes = set()
    for name in names:
        if result.injector.has_spread_routes and name != "upgrade":
            ensure_spread_tail(result.injector)
        time.sleep(0.5)
        log_progress(f"{name} at monotonic time {time.monotonic():.3f}")
        counter = ProbeCounter(cluster.nodes)
        ALL_SCENARIOS[name].run(result.injector)
        cluster.wait_until_healthy()
        cluster.confirm_replaced_disks()
        result.scenario_counts[name] += 1
        hit_probes |= {(name, probe) for probe in counter.count_probes()}
    result.missed_probes = {(name, probe) for name in result.scenario_counts
                            for probe in ALL_SCENARIOS[name].expected_probes} - hit_probes


def format_summary(result: AuditResult) -> str:
    operations, injector = result.operations, result.injector
    single_failure_statuses = Counter(
        OK if operation.status == ALREADY_EXISTS else operation.status
        for operation in select_failover_operations(operations, injector.single_failures))
    return format_report(operations, result.violations, {
        "without a quorum": Counter(operation.status for operation in operations if any(
            outage.contains(operation) for outage in injector.outages)),
        "with one node down and the default timeout": single_failure_statuses,
        "scenarios": result.scenario_counts,
        **{name: result.status[name] for name in ("splits", "merges", "handoffs")},
        "probes": dict(sorted(result.probe_counts.items())),
        "missed probes": sorted(result.missed_probes) or 0,
    })


def main() -> None:
    gc.disable()  # Each collection would traverse the whole history.
    options = parse_options()
    log_progress(f"seed {options.seed}")
    with create_run_directory(options.directory) as directory:
        result = run_audit(options, directory, NamespaceNetwork())
        print(format_summary(result))
        if result.violations or result.missed_probes:
            sys.exit(1)


if __name__ == "__main__":
    main()
