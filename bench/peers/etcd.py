"""etcd: three members, with the clients connected to the leader."""

import json
import subprocess

from harness import measure_disk_bytes
from peers.system import PeerSystem


class Etcd(PeerSystem):
    name = "etcd"
    scan_rate_fraction = 0.25
    large_sample_fraction = 0.2
    writer_counts = {1: [256, 1024], 100: [32, 128]}

    def start(self) -> None:
        client_urls, peer_urls = (
            [f"http://127.0.0.1:{port}" for port in self.reserve_ports()] for _ in range(2))
        members = ",".join(f"member{index}={url}" for index, url in enumerate(peer_urls))
        for index, (client_url, peer_url) in enumerate(zip(client_urls, peer_urls)):
            self.start_replica([
                "etcd", "--name", f"member{index}", "--data-dir", self.get_data_directory(index),
                "--listen-client-urls", client_url, "--advertise-client-urls", client_url,
                "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url,
                "--initial-cluster", members, "--quota-backend-bytes", 8 << 30,
                "--max-txn-ops", 1000, "--experimental-backend-bbolt-freelist-type", "map",
                "--logger", "zap", "--log-level", "error"])
        endpoints = json.loads(subprocess.check_output([
            "etcdctl", "endpoint", "status", "--endpoints", ",".join(client_urls),
            "--write-out", "json", "--dial-timeout", "30s", "--command-timeout", "30s"]))
        [leader_url] = [entry["Endpoint"] for entry in endpoints
                        if entry["Status"]["leader"] == entry["Status"]["header"]["member_id"]]
        self.set_bench_target("etcd", leader_url.removeprefix("http://"))

    def measure_table_bytes(self) -> int:
        return measure_disk_bytes(self.get_data_directory(0) / "member/snap")
