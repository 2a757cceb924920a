"""A SeaweedFS server on loopback, and a proxy that injects faults into its requests."""

import hashlib
import http.client
import json
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import wait_until
from harness.process import Process, reserve_port

WEED_PATH = Path(__file__).resolve().parents[2] / "build/seaweedfs/bin/weed"
ACCESS_KEY_ID = "backup-test"
SECRET_ACCESS_KEY = "secret/with+signs:"
BUCKET = "backups"


@contextmanager
def run_seaweedfs(directory: Path) -> Iterator[int]:
    """Yields the port of an S3 server that has BUCKET and checks signatures."""
    config_path = directory / "s3.json"
    config_path.write_text(json.dumps({"identities": [{
        "name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]}]}))
    with ExitStack() as stack:
        ports = {f"-{service}.port{suffix}": stack.enter_context(reserve_port()).getsockname()[1]
                 for service in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")}
        server = Process(
            [WEED_PATH, f"-logdir={directory}", "server", f"-dir={directory}", "-ip=127.0.0.1",
             "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024",
             "-s3", f"-s3.config={config_path}", "-s3.port.iceberg=0",
             "-master.electionTimeout=1s", "-master.heartbeatInterval=100ms",
             f"-s3.localSocket={directory}/s3", f"-filer.localSocket={directory}/filer",
             *(f"{option}={port}" for option, port in ports.items())], directory / "weed.log")
        stack.callback(server.kill)
        wait_until(lambda: _put(ports["-s3.port"], BUCKET, ""), "SeaweedFS has created a bucket")
        wait_until(lambda: _put(ports["-s3.port"], f"{BUCKET}/ready", "x"), "SeaweedFS stores data")
        yield ports["-s3.port"]


def _put(port: int, path: str, body: str) -> bool:
    return subprocess.run(
        ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "10", "--request", "PUT",
         "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}",
         "--header", f"x-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}",
         "--header", "Content-Type: application/octet-stream", "--data", body,
         f"http://127.0.0.1:{port}/{path}"], capture_output=True, check=False).returncode == 0


class FaultProxy(ThreadingHTTPServer):
    """Forwards requests to `target_port`. `choose_fault(method, path)` returns one of:

    None; "refuse", for status 503; "cut_request", which forwards half of the body;
    "cut_response", which forwards the request and half of the response; "corrupt", which changes
    a byte of the request's body; "ExpiredToken" or "OperationAborted", for that error code;
    "forbid", for status 403.
    """

    def __init__(self, target_port: int, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), _ProxyHandler)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.target_port = target_port
        self.choose_fault: Callable[[str, str], str | None] = lambda method, path: None
        self.last_headers: dict[str, str] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: object, client_address: object) -> None:
        """Killed clients reset their connections."""


class _ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: FaultProxy

    def forward_request(self) -> None:
        self.close_connection = True
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.last_headers = {name.lower(): value for name, value in self.headers.items()}
        fault = self.server.choose_fault(self.command, self.path)
        if fault == "refuse":
            self.send_error(503)
            return
        if fault in ("ExpiredToken", "OperationAborted"):
            content = f"<Error><Code>{fault}</Code></Error>".encode()
            self.wfile.write(b"HTTP/1.1 400 -\r\nConnection: close\r\n\r\n" + content)
            return
        if fault == "forbid":
            self.send_error(403)
            return
        if fault == "corrupt" and body:
            body = bytes([body[0] ^ 1]) + body[1:]
        del self.headers["Expect"]
        connection = http.client.HTTPConnection("127.0.0.1", self.server.target_port)
        try:
            connection.request(self.command, self.path, headers=dict(self.headers),
                               body=body[:len(body) // 2] if fault == "cut_request" else body)
            if fault == "cut_request":
                return
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        reply = (f"HTTP/1.1 {response.status} -\r\nConnection: close\r\n"
                 f"Content-Length: {len(content)}\r\n\r\n").encode() + content
        if fault == "cut_response":
            reply = reply[:-len(content) // 2] if content else b""
        self.wfile.write(reply)

    do_GET = do_PUT = do_DELETE = forward_request

    def log_message(self, *arguments: object, **options: object) -> None:
        pass
