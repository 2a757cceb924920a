"""Moves records in and out of a cluster as JSON Lines."""

import json
import random

from harness import Cluster

Records = list[dict[str, str]]


def make_records(prefix: str, record_count: int, value_bytes: int = 100) -> Records:
    """Returns records in key order, with values that compress to about half."""
    generator = random.Random(prefix)
    return [{"key": f"{prefix}{index:06}", "value": generator.randbytes(value_bytes // 2).hex()}
            for index in range(record_count)]


def format_json_lines(records: Records) -> str:
    return "".join(json.dumps(record) + "\n" for record in records)


def import_records(cluster: Cluster, records: Records) -> None:
    cluster.run_command("import", "-", input_text=format_json_lines(records))


def scan_records(cluster: Cluster, *options: object) -> Records:
    output = cluster.run_command("scan", "--format", "jsonl", *options).stdout
    return [json.loads(line) for line in output.split("\n")[:-1]]
