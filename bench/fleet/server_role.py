"""What a server machine does during a run."""

import http.client
import json
import shutil
import signal
import socket
import ssl
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime, timezone
from pathlib import Path

import psutil  # type: ignore[import]
from fleet.machine import MachineRun, wait_for_exit
from fleet.metric_history import record_history
from fleet.scenario import Fault, format_options
from fleet.timetable import TrafficPhase, sleep_until
from harness import Process, measure_disk_bytes
from harness.cpu_steal import steal_cpu_time
from harness.script import log_failure

_ZONE_COUNT = 3
_LOCATE_SECONDS = 2
_TAIL_LEAD_SECONDS = 5  # The located key is just beyond the insertion point.


def _create_tls_context(tls_directory: Path | None) -> ssl.SSLContext | None:
    if not tls_directory:
        return None
    directory = tls_directory / "admin"
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.check_hostname = False  # All nodes share one certificate.
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    return context


class ServerRole:
    """If started during a run, as after a real power loss, it continues with the node's data."""

    def __init__(self, run: MachineRun) -> None:
        self._run = run
        self._ip_address = socket.gethostbyname(run.host)
        self._address = f"{run.host}:{run.fleet.port}"
        self._zone = run.fleet.servers.index(run.host) % _ZONE_COUNT
        self._runtime_directory = Path(tempfile.mkdtemp(prefix="rpstore-fleet-", dir="/dev/shm"))
        self._tls_context = _create_tls_context(run.fleet.tls_directory)
        self._node = self._start_node()
        run.start_program("floor-server", "tcp_floor", "serve", "--listen", self._ip_address,
                          "--port", run.fleet.floor_port)

    def run_phases(self) -> None:
        with ThreadPoolExecutor(max_workers=1) as history_thread:
            history_thread.map(self._record_history, self._run.timetable.traffic_phases)
            is_lost = not all(map(self._run_phase, self._run.timetable.traffic_phases))
        sleep_until(self._run.timetable.end)
        shutil.rmtree(self._runtime_directory, ignore_errors=True)
        if not is_lost and not self._node.is_running():
            self._node.wait_for_success()

    def _run_phase(self, phase: TrafficPhase) -> bool:
        """Returns False if a fault has removed this server from the run."""
        if time.time() < phase.steady_start:
            sleep_until(phase.steady_start)
            with log_failure("reading the metrics"):
                with self._record_metrics(phase.traffic.name):
                    sleep_until(phase.steady_end)
                self._record_footprint(phase.traffic.name)
        for fault in phase.traffic.faults:
            with log_failure(f"fault {fault.name}"):
                if time.time() < phase.start + fault.at_seconds and self._is_hit(phase, fault):
                    self._inject_fault(phase, fault)
                    if fault.kind == "loss":
                        return False
        return True

    def _start_node(self) -> Process:
        fleet = self._run.fleet
        tls_directory = fleet.tls_directory
        return self._run.start_program(
            "server", "rpstore", "server", "--data-dir", self._run.work_directory / "data",
            "--runtime-dir", self._runtime_directory, "--join", fleet.seeds,
            "--listen", f"{self._ip_address}:{fleet.port}", "--advertise", self._address,
            "--http", f"{self._ip_address}:{fleet.http_port}", "--zone", f"zone{self._zone}",
            f"--tls-dir={tls_directory / 'node'}" if tls_directory else "--insecure",
            *format_options(self._run.scenario.server))

    def _read_metrics(self) -> dict[str, float]:
        fleet, context = self._run.fleet, self._tls_context
        url = f"{'https' if context else 'http'}://{self._ip_address}:{fleet.http_port}/metrics"
        with urllib.request.urlopen(url, timeout=10, context=context) as response:
            lines = response.read().decode().splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        process = psutil.Process(self._node.pid)
        return {"rpstore_process_cpu_seconds": sum(process.cpu_times()[:2]),
                "rpstore_process_read_bytes": process.io_counters().read_bytes,
                **{series: float(value) for series, value in samples}}

    def _record_history(self, phase: TrafficPhase) -> None:
        def try_read_metrics() -> dict[str, float] | None:
            with suppress(OSError, http.client.HTTPException, psutil.NoSuchProcess):
                return self._read_metrics()
            return None

        with log_failure("recording the history of the metrics"):
            if history := record_history(phase, try_read_metrics):
                path = self._run.work_directory / f"{phase.traffic.name}.history.json"
                path.write_text(json.dumps(history, separators=(",", ":")))
                self._run.save_file(path)

    def _record_footprint(self, period_name: str) -> None:
        path = self._run.work_directory / f"{period_name}.footprint.json"
        path.write_text(json.dumps(
            {"disk_mib": measure_disk_bytes(self._run.work_directory / "data") >> 20,
             "resident_mib": self._node.measure_resident_bytes() >> 20}))
        self._run.save_file(path)

    @contextmanager
    def _record_metrics(self, period_name: str) -> Iterator[None]:
        """Saves the change of each series during the `with` block."""
        before = self._read_metrics()
        yield
        changes = {series: value - before.get(series, 0)
                   for series, value in self._read_metrics().items()
                   if value != before.get(series, 0)}
        path = self._run.work_directory / f"{period_name}.metrics.json"
        path.write_text(json.dumps(changes))
        self._run.save_file(path)

    def _is_hit(self, phase: TrafficPhase, fault: Fault) -> bool:
        if fault.route is None:
            return fault.zone == self._zone
        fault_time = phase.start + fault.at_seconds
        sleep_until(fault_time - _LOCATE_SECONDS)
        key_time = datetime.fromtimestamp(
            phase.key_time + fault.at_seconds + _TAIL_LEAD_SECONDS - fault.key_age_seconds,
            timezone.utc)
        locate = self._run.start_program(
            f"{phase.traffic.name}.{fault.name}.locate", "rpstore", "locate", "--json",
            "--seeds", self._address, f"R{fault.route}/{key_time:%Y-%m-%dT%H:%M:%S.%f}Z/0")
        replicas = json.loads(wait_for_exit(locate, fault_time))["replicas"]
        return any(replicas[index].partition("/")[0] == self._address
                   for index in fault.replica_indexes)

    def _inject_fault(self, phase: TrafficPhase, fault: Fault) -> None:
        start = phase.start + fault.at_seconds
        sleep_until(start)
        (self._run.output_directory / f"{phase.traffic.name}.{fault.name}.injected").touch()
        if fault.kind == "pause":
            self._node.send_signal(signal.SIGSTOP)
            sleep_until(start + fault.duration_seconds)
            self._node.send_signal(signal.SIGCONT)
        elif fault.kind == "steal":
            with self._record_metrics(f"{phase.traffic.name}.{fault.name}"):
                steal_cpu_time(fault.steal_percent, start + fault.duration_seconds)
        elif fault.kind == "loss":
            self._node.kill()
        else:
            self._node.kill()
            shutil.rmtree(self._runtime_directory)  # A reboot loses the witness.
            sleep_until(start + fault.duration_seconds)
            self._node = self._start_node()
