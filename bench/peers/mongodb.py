"""MongoDB: a replica set with one collection, clustered by key and compressed with zstd."""

import pymongo  # type: ignore[import]

from harness import wait_until
from peers.system import CACHE_GIB, PeerSystem


class Mongodb(PeerSystem):
    name = "mongodb"
    large_sample_fraction = 0.2

    def start(self) -> None:
        ports = self.reserve_ports()
        clients = []
        for index, port in enumerate(ports):
            self.get_data_directory(index).mkdir()
            self.start_replica([
                self.resources.programs_directory / "mongodb/bin/mongod", "--replSet", "bench",
                "--dbpath", self.get_data_directory(index), "--bind_ip", "127.0.0.1",
                "--port", port, "--nounixsocket", "--quiet", "--slowms", 10_000,
                "--wiredTigerCacheSizeGB", CACHE_GIB])
            clients.append(self.enter_context(
                pymongo.MongoClient("127.0.0.1", port, directConnection=True)))
        for client in clients:
            client.admin.command("ping")
        self._primary = clients[0]
        self._primary.admin.command("replSetInitiate", {"_id": "bench", "members": [
            {"_id": index, "host": f"127.0.0.1:{port}", "priority": int(index == 0)}
            for index, port in enumerate(ports)]})
        wait_until(lambda: self._primary.admin.command("hello")["isWritablePrimary"],
                   "MongoDB has a primary")
        self._primary.bench.command(
            "create", "records", clusteredIndex={"key": {"_id": 1}, "unique": True},
            storageEngine={"wiredTiger": {"configString": "block_compressor=zstd"}},
            writeConcern={"w": len(ports)})
        self.set_bench_target("mongodb", f"127.0.0.1:{ports[0]}")

    def finish_preload(self) -> None:
        self._primary.admin.command("fsync")

    def measure_table_bytes(self) -> int:
        self._primary.admin.command("fsync")
        statistics = self._primary.bench.command("collStats", "records")
        return int(statistics["totalSize"] - statistics["freeStorageSize"])
