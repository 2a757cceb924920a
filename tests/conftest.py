"""Keeps the logs of a failed test's processes."""

import re
import shutil
from pathlib import Path

import pytest

FAILURE_DIRECTORY = Path(__file__).resolve().parents[1] / "build/logs/failed-tests"
MAX_PRINTED_LOGS = 8
PRINTED_LOG_BYTES = 3000


def list_logs(item):
    values = getattr(item, "funcargs", {}).values()
    directories = {getattr(value, "directory", value) for value in values
                   if isinstance(getattr(value, "directory", value), Path)}
    if "tmp_path_factory" not in getattr(item, "funcargs", {}):
        return []
    root = item.funcargs["tmp_path_factory"].getbasetemp()
    return sorted({path.relative_to(root): path for directory in directories
                   if directory.is_relative_to(root)
                   for pattern in ("*.log", "*/*.log") for path in directory.glob(pattern)}.items())


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if not report.failed:
        return
    output_directory = FAILURE_DIRECTORY / re.sub(r"[^\w.-]+", "_", item.name)[:200]
    for index, (name, path) in enumerate(list_logs(item)):
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, output_directory / name)
        if index < MAX_PRINTED_LOGS:
            text = path.read_bytes()[-PRINTED_LOG_BYTES:].decode(errors="replace")
            report.sections.append((f"End of {output_directory / name}", text))
