"""One unreplicated ClickHouse server with the parcel records in typed columns, for queries.py."""

import http.client
import json
import random
import statistics
import time
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from urllib.parse import urlencode

from harness.process import Process, reserve_port, wait_until

_CONFIGURATION = """<yandex>
  <logger><level>warning</level><console>1</console></logger>
  <listen_host>127.0.0.1</listen_host><http_port>{port}</http_port>
  <keep_alive_timeout>600</keep_alive_timeout>
  <path>{directory}/</path><mark_cache_size>1073741824</mark_cache_size>
  <profiles><default><max_threads>{thread_count}</max_threads>
    <use_uncompressed_cache>1</use_uncompressed_cache>
    <merge_tree_max_rows_to_use_cache>100000000</merge_tree_max_rows_to_use_cache>
  </default></profiles>
  <uncompressed_cache_size>1073741824</uncompressed_cache_size>
  <users><default><password/><profile>default</profile><quota>default</quota>
    <networks><ip>127.0.0.1</ip></networks></default></users>
  <quotas><default/></quotas>
</yandex>"""
# Small granules suit rare matches, and large ones counts.
GRANULARITIES = (256, 8192)
_TABLE = """CREATE TABLE parcels{granularity} (
  time_us UInt64, id String, event Enum8({events}),
  depot FixedString(5), scanner FixedString(6), grams UInt16, zip FixedString(5),
  gps Array(Float64), sig FixedString(32))
  ENGINE = MergeTree ORDER BY (time_us, id) SETTINGS index_granularity = {granularity}"""


class ClickHouse:
    def __init__(self, binary_path: Path, directory: Path, cpus: Sequence[int]) -> None:
        directory.mkdir()
        self._reservation = reserve_port()
        port = self._reservation.getsockname()[1]
        configuration_path = directory / "config.xml"
        configuration_path.write_text(
            _CONFIGURATION.format(port=port, directory=directory, thread_count=len(cpus)))
        self._process = Process([binary_path, f"--config-file={configuration_path}"],
                                directory / "server.log", cpus)
        self._connection = http.client.HTTPConnection("127.0.0.1", port)
        self._times_us: list[int] = []
        wait_until(self._is_listening, "ClickHouse listens")
        self.version = self._run_statement("SELECT version()").decode().strip()

    def close(self) -> None:
        self._process.kill()
        self._reservation.close()

    def load_records(self, records: Sequence[tuple[str, str]]) -> None:
        rows = []
        for key, value in records:
            _, time_text, record_id = key.split("/")
            self._times_us.append(round(datetime.fromisoformat(time_text).timestamp() * 1e6))
            rows.append(f'{{"time_us":{self._times_us[-1]},"id":"{record_id}",{value[1:]}')
        events = sorted({json.loads(value)["event"] for _, value in records[:10_000]})
        codes = ", ".join(f"'{event}' = {code}" for code, event in enumerate(events))
        body = "\n".join(rows).encode()
        for granularity in GRANULARITIES:
            self._run_statement(_TABLE.format(granularity=granularity, events=codes))
            self._run_statement(f"INSERT INTO parcels{granularity} FORMAT JSONEachRow", body)
            self._run_statement(f"OPTIMIZE TABLE parcels{granularity} FINAL")

    def time_query(self, statement: str, record_count: int, sample_count: int) -> float:
        """Returns the median in ms on the faster table. `statement` has {table} and {range}."""
        return min(self._time_statement(statement.replace("{table}", f"parcels{granularity}"),
                                        record_count, sample_count)
                   for granularity in GRANULARITIES)

    def _time_statement(self, statement: str, record_count: int, sample_count: int) -> float:
        latencies = []
        for _ in range(sample_count):
            first = random.randrange(len(self._times_us) - record_count)
            condition = (f"time_us >= {self._times_us[first]} "
                         f"AND time_us < {self._times_us[first + record_count]}")
            start_time = time.perf_counter()
            self._run_statement(statement.format(range=condition) + " FORMAT Native")
            latencies.append(1e3 * (time.perf_counter() - start_time))
        return statistics.median(latencies)

    def _is_listening(self) -> bool:
        try:
            self._connection.connect()
        except ConnectionRefusedError:
            if not self._process.is_running():
                self._process.wait_for_success()
            return False
        return True

    def _run_statement(self, statement: str, body: bytes = b"") -> bytes:
        self._connection.request("POST", "/?" + urlencode({"query": statement}), body)
        response = self._connection.getresponse()
        content = response.read()
        if response.status != 200:
            raise RuntimeError(f"ClickHouse refused {statement!r}: {content!r}")
        return content
