"""Checks the files that `audit.recorder` wrote on one machine, against any cluster."""

import argparse
import gc
import json
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from audit.checker import Interval, Violation, check_history
from audit.deadlines import check_deadlines, list_overruns
from audit.expiry import RetentionSetting, check_expired_writes, list_expirations
from audit.history import OK, Operation, Read, load_history


def load_operations(directory: Path, recorder_pattern: str = "") -> list[Operation]:
    """Returns the operations of the recorders that match `recorder_pattern`, or else all."""
    pattern = f"*-{recorder_pattern}-*.history" if recorder_pattern else "*.history"
    return [operation for path in sorted(directory.glob(pattern))
            for operation in load_history(path)]


def check_record(directory: Path, operations: Sequence[Operation], outages: Sequence[Interval] = (),
                 retention_settings: Sequence[RetentionSetting] = ()) -> list[Violation]:
    """The recorder named `final` must have read all keys back."""
    stalls = {path.stem: [Interval(*json.loads(line)) for line in path.read_text().splitlines()]
              for path in directory.glob("*.stalls")}
    violations = [
        *check_history([*operations, *list_expirations(operations, retention_settings)], outages),
        *check_expired_writes(operations, retention_settings),
        *check_deadlines(operations, stalls)]
    statuses = Counter(read.status for read in operations if "-final-" in read.client)
    if set(statuses) != {OK}:
        violations.append(Violation("read_back_failed", str(statuses)))
    return violations


def format_report(operations: Sequence[Operation], violations: Sequence[Violation],
                  further_rows: dict[str, object]) -> str:
    scan_sizes = [len(read.keys) for read in operations if isinstance(read, Read)]
    overruns = [seconds for seconds, _ in list_overruns(operations)]
    rows = {
        "operations": len(operations),
        "by kind": Counter(operation.kind for operation in operations),
        "by interface": Counter(operation.client.partition("-")[0] for operation in operations),
        "by status": Counter(operation.status for operation in operations),
        "records read": sum(scan_sizes),
        "scans of over 10,000 records": sum(size > 10_000 for size in scan_sizes),
        "calls that outlasted their timeout": len(overruns),
        "longest excess in ms, with the recorder's stalls": round(1000 * max(overruns, default=0)),
        **further_rows,
        "violations": Counter(violation.rule for violation in violations) or 0,
    }
    return "\n".join([*map(str, violations[:20]), *(
        f"{name}: {dict(value) if isinstance(value, Counter) else value}"
        for name, value in rows.items())])


def main() -> None:
    gc.disable()  # Each collection would traverse the whole history.
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    operations = load_operations(directory)
    violations = check_record(directory, operations)
    print(format_report(operations, violations, {}))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
