"""Commands of `rpstore` that belong to no running Cluster."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import get_binary_path
from harness.process import CommandError


def run_rpstore(*arguments: object, check: bool = False) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in (get_binary_path(), *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False,
                            env=os.environ | {"RPSTORE_CLUSTER_FILE": "none"})
    if check and result.returncode != 0:
        raise CommandError(command, result.returncode, result.stderr)
    return result


def issue_certificates(directory: Path,
                       roles: Sequence[str] = ("node", "admin", "writer", "reader")
                       ) -> dict[str, Path]:
    """Creates an authority in `directory`, and returns a TLS directory for each role."""
    run_rpstore("cert", "create-ca", "--ca-dir", directory / "ca", check=True)
    directories = {role: directory / role for role in roles}
    for role, output_directory in directories.items():
        run_rpstore("cert", "issue", "--ca-dir", directory / "ca", "--role", role,
                    "--name", f"test-{role}", "--out", output_directory, check=True)
    return directories
