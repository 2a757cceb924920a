"""PostgreSQL: a primary and two streaming standbys with quorum commit."""

import signal
import subprocess
from pathlib import Path

from harness import Process, wait_until
from peers.system import CACHE_GIB, PeerSystem

# PostgreSQL requires a user id other than 0.
_AS_ORDINARY_USER = ["unshare", "--user", "--map-user=nobody"]

_CONFIGURATION = f"""
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 400
shared_buffers = {CACHE_GIB}GB
wal_buffers = 64MB
max_wal_size = 8GB
checkpoint_timeout = 30min
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
# Every scan is one prepared index scan.
plan_cache_mode = force_generic_plan
enable_bitmapscan = off
enable_seqscan = off
max_parallel_workers_per_gather = 0
jit = off
"""


def _shut_down(server: Process) -> None:
    server.send_signal(signal.SIGQUIT)
    wait_until(lambda: not server.is_running(), "PostgreSQL has stopped")


class Postgresql(PeerSystem):
    name = "postgresql"
    primary_key = "PRIMARY KEY (key)"

    def start(self) -> None:
        ports = self.reserve_ports()
        self._uri = f"postgresql://bench@127.0.0.1:{ports[0]}/postgres"
        for index, port in enumerate(ports):
            directory = self.get_data_directory(index)
            if index == 0:
                self._run_program("initdb", "-D", directory, "-U", "bench", "-A", "trust",
                                  "--no-locale")
                (directory / "postgresql.conf").write_text(_CONFIGURATION)
            else:
                self._run_program("pg_basebackup", "-D", directory, "-d", self._uri,
                                  "--write-recovery-conf", "--checkpoint=fast",
                                  "--create-slot", f"--slot=standby{index}")
            server = self.start_replica(
                [self._get_program("postgres"), "-D", directory, "-p", port], _AS_ORDINARY_USER)
            self.callback(_shut_down, server)
            wait_until(lambda: "ready to accept" in server.read_log(), "PostgreSQL has started")
        self._run_sql(f"CREATE TABLE records (key bytea, value bytea, {self.primary_key})")
        self.set_bench_target("postgresql", f"127.0.0.1:{ports[0]}")

    def finish_preload(self) -> None:
        self._run_sql("VACUUM (FREEZE, ANALYZE) records")
        self._run_sql("CHECKPOINT")

    def measure_table_bytes(self) -> int:
        return int(self._run_sql("SELECT pg_total_relation_size('records')"))

    def _get_program(self, name: str) -> Path:
        return self.resources.programs_directory / "postgresql/bin" / name

    def _run_program(self, name: str, *arguments: object) -> str:
        command = [*_AS_ORDINARY_USER, self._get_program(name), *arguments]
        return subprocess.check_output(list(map(str, command)), text=True)

    def _run_sql(self, statement: str) -> str:
        return self._run_program("psql", "-XAt", "-d", self._uri, "-c", statement)


class CoveringPostgresql(Postgresql):
    """Scans read only the index, at the cost of storing every value twice."""

    name = "postgresql-covering"
    primary_key = "PRIMARY KEY (key) INCLUDE (value)"
