"""Fixtures that run real server processes. RPSTORE_BINARY selects the binary."""

import importlib
import itertools
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest

from harness import Cluster

DIST_DIRECTORY = Path(__file__).resolve().parents[2] / "dist"


@contextmanager
def run_cluster(directory: Path, *arguments: Any, **options: Any) -> Iterator[Cluster]:
    """Deletes the data at exit and keeps the logs."""
    with Cluster(directory, *arguments, **options) as cluster:
        yield cluster
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """A function that starts a cluster. It takes the arguments of Cluster after `directory`."""
    numbers = itertools.count()
    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            run_cluster(tmp_path / f"cluster{next(numbers)}", *arguments, **options))


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Three new nodes with default settings."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three nodes with HTTP and small buckets, for tests that use distinct keys and no faults."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), http=True,
                     init_options=["--bucket-capacity", "64KiB"]) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def deb_path():
    [path] = DIST_DIRECTORY.glob("*.deb")
    return path


@pytest.fixture(scope="session")
def install_root(tmp_path_factory, deb_path):
    """The contents of the packages that `make deb wheel` leaves in dist/."""
    root = tmp_path_factory.mktemp("root")
    [wheel_path] = DIST_DIRECTORY.glob("*.whl")
    subprocess.run(["dpkg", "--extract", deb_path, root], check=True)
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--target",
                    root / "python", wheel_path], check=True)
    return root


@pytest.fixture
def rpstore(install_root, monkeypatch):
    monkeypatch.syspath_prepend(install_root / "python")
    return importlib.import_module("rpstore")
