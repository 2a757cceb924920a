"""Completes the check across shards on the fleet, so that their record lists can stay there."""

import shutil
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from fleet.machine import MachineRun
from harness import wait_until
from harness.script import log_failure

_SUFFIXES = (".records", "")  # A report is published after its record lists.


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
        with urllib.request.urlopen(url, timeout=30) as response, path.open("wb") as file:
            shutil.copyfileobj(response, file)
    except urllib.error.HTTPError:
        return False
    return True


def merge_reports(run: MachineRun, step_name: str, shard_hosts: Sequence[str],
                  deadline: float) -> None:
    """Saves the merged report of a step, whose shards must publish theirs by `deadline`."""
    directory = run.work_directory / f"{step_name}.downloads"
    directory.mkdir()
    merged_path = run.work_directory / f"{step_name}.json"
    with log_failure(f"merging the reports of {step_name}"):
        for index, host in enumerate(shard_hosts):
            name = get_report_path(run, step_name, index).name
            url = f"http://{host}:{run.fleet.http_port}/{name}"
            wait_until(partial(_download_file, url, directory / name), f"{url} exists",
                       deadline - time.time())
            _download_file(f"{url}.records", directory / f"{name}.records")
        run.start_program(step_name, "rpstore", "bench", "merge", *directory.glob("*.json"),
                          "--json", merged_path).wait_for_success()
    if merged_path.exists():
        run.save_file(merged_path)
        run.save_file(merged_path.with_suffix(".log"))
