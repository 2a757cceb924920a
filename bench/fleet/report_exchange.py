"""Completes the check across shards on the fleet, so that their record lists can stay there."""

import shutil
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from fleet.machine import MachineRun
from harness.script import log_failure

_SUFFIXES = (".records", "")  # A report is published after its record lists.
_DOWNLOAD_TIMEOUT_SECONDS = 10
_POLL_SECONDS = 1


class _QuietHandler(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *arguments: object) -> None:
        pass


def get_report_path(run: MachineRun, step_name: str, shard_index: int) -> Path:
    return run.work_directory / f"{step_name}.shard{shard_index}.json"


@contextmanager
def serve_reports(run: MachineRun) -> Iterator[None]:
    """Serves the published reports read-only over HTTP."""
    directory = run.work_directory / "published"
    directory.mkdir()
    handler = partial(_QuietHandler, directory=str(directory))
    with ThreadingHTTPServer((run.host, run.fleet.http_port), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def publish_report(run: MachineRun, path: Path) -> None:
    for suffix in _SUFFIXES:
        with suppress(FileNotFoundError):
            (run.work_directory / "published" / f"{path.name}{suffix}").hardlink_to(
                f"{path}{suffix}")


def _download_file(url: str, path: Path) -> bool:
    """Returns False if the server has no such file."""
    try:
        with (urllib.request.urlopen(url, timeout=_DOWNLOAD_TIMEOUT_SECONDS) as response,
              path.open("wb") as file):
            shutil.copyfileobj(response, file)
    except urllib.error.HTTPError:
        return False
    return True


def _download_report(url: str, path: Path) -> bool:
    """Returns False if the report is not yet published, or its machine is unreachable."""
    with suppress(OSError):
        if _download_file(url, path):
            _download_file(f"{url}.records", Path(f"{path}.records"))
            return True
    return False


def fetch_report(run: MachineRun, host: str, name: str, path: Path, deadline: float) -> bool:
    """Downloads to `path`. Returns False unless `host` publishes `name` by the Unix `deadline`."""
    while not _download_report(f"http://{host}:{run.fleet.http_port}/{name}", path):
        if time.time() > deadline:
            return False
        time.sleep(_POLL_SECONDS)
    return True


class ReportMerger:
    """Merges the steps in their order. A shard that misses a deadline is lost for the whole run."""

    def __init__(self, run: MachineRun, shard_hosts: Sequence[str]) -> None:
        self._run = run
        self._shard_hosts = shard_hosts
        self._live_shards = set(range(len(shard_hosts)))
        self._merged_paths: list[Path] = []

    def merge_step(self, step_name: str, deadline: float) -> None:
        directory = self._run.work_directory / f"{step_name}.downloads"
        directory.mkdir()
        with ThreadPoolExecutor(len(self._shard_hosts)) as pool:
            paths = list(filter(None, pool.map(
                partial(self._fetch_report, step_name, directory, deadline),
                sorted(self._live_shards))))
        merged_path = self._run.work_directory / f"{step_name}.json"
        earlier_paths = self._merged_paths if len(paths) < len(self._shard_hosts) else []
        with log_failure(f"merging the reports of {step_name}"):
            self._run.start_program(
                step_name, "rpstore", "bench", "merge", *paths, "--json", merged_path,
                *(f"--earlier={path}" for path in earlier_paths)).wait_for_success()
        if merged_path.exists():
            self._merged_paths.append(merged_path)
            publish_report(self._run, merged_path)
            self._run.save_file(merged_path)
            self._run.save_file(merged_path.with_suffix(".log"))

    def _fetch_report(self, step_name: str, directory: Path, deadline: float,
                      shard_index: int) -> Path | None:
        path = directory / get_report_path(self._run, step_name, shard_index).name
        if fetch_report(self._run, self._shard_hosts[shard_index], path.name, path, deadline):
            return path
        self._live_shards.remove(shard_index)
        return None
