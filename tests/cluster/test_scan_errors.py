"""No status code, at any piece of a scan, reads as an empty or short result in any interface.

tests/faulty_node/faulty_scan_node.cc describes how a key prefix selects the fault.
"""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from harness import Process, get_binary_path, reserve_port, run_rpstore, wait_until
from test_http import send_request
from test_http_faults import open_request

PIECE_COUNT = 4
# Every StatusCode but ok, the first unassigned value, and a value whose low byte is that of ok.
ERROR_CODES = [*range(1, 14), 256]
TIMEOUT_MS = 200
# The statuses with which a read may fail, and their exit status and HTTP status.
EXPECTED_STATUSES = {"unavailable": (3, 503), "overloaded": (3, 429),
                     "permission_denied": (3, 403), "invalid_argument": (2, 400)}
SCAN_VARIANTS = [{}, {"reverse": True}, {"limit": PIECE_COUNT}]


class ReadError(Exception):
    """A read failed in the way that its interface documents, and returned no record."""


@pytest.fixture
def node(tmp_path):
    with reserve_port() as port, reserve_port() as http_port:
        address, http_address = (f"127.0.0.1:{reservation.getsockname()[1]}"
                                 for reservation in (port, http_port))
        process = Process([get_binary_path().with_name("faulty_scan_node"), address, http_address,
                           f"{TIMEOUT_MS}ms"], tmp_path / "node.log")
        wait_until(lambda: "listening" in process.read_log(), "the node listens")
        yield SimpleNamespace(address=address, http_address=http_address)
        process.kill()


def read_until_fault_is_reached(read):
    """Repeats `read` while it times out before the first injected error, as on a busy machine."""
    outcomes = []

    def attempt_read():
        try:
            outcomes.append(read())
        except ReadError as error:
            outcomes.append(error)
            return "injected error" in str(error) or "unknown status code" in str(error)
        return True

    wait_until(attempt_read, "the read reaches the injected error")
    return outcomes[-1]


def check_every_fault(scan_functions, get_value):
    """Each of `scan_functions` takes a prefix and options, and returns the keys."""
    def check_fault(mode, code, index):
        prefix = f"{mode}/{code}/{index}/"
        expected_keys = [f"{prefix}{number}" for number in range(PIECE_COUNT)]
        for scan_keys, options in itertools.product(scan_functions, SCAN_VARIANTS):
            outcome = read_until_fault_is_reached(lambda: scan_keys(prefix, options))
            if not isinstance(outcome, ReadError):
                assert mode == "transient", (prefix, options, outcome)
                assert outcome == sorted(expected_keys, reverse="reverse" in options)
        outcome = read_until_fault_is_reached(lambda: get_value(f"{prefix}{index}"))
        assert isinstance(outcome, ReadError) or (mode, outcome) == ("transient", "value"), prefix

    faults = itertools.product(["piece", "call", "transient"], ERROR_CODES, range(PIECE_COUNT))
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda fault: check_fault(*fault), faults))


def test_command_line_reports_every_error_at_every_piece(node):
    def run_command(*arguments):
        result = run_rpstore(*arguments, "--seeds", node.address, "--timeout", f"{TIMEOUT_MS}ms")
        if result.returncode == 0:
            return result.stdout
        assert result.stdout == ""
        assert any(name in result.stderr and result.returncode == exit_status
                   for name, (exit_status, _) in EXPECTED_STATUSES.items()), result
        raise ReadError(result.stderr)

    def scan_keys(prefix, options):
        flags = [f"--{name}={json.dumps(value)}" for name, value in options.items()]
        output = run_command("scan", "--prefix", prefix, "--format", "jsonl", *flags)
        return [json.loads(line)["key"] for line in output.splitlines()]

    check_every_fault([scan_keys], lambda key: run_command("get", key).strip())


def test_http_reports_every_error_at_every_piece(node):
    def fetch_json(path, parameters):
        status, body = send_request(node, "GET", path, parameters)
        if status == 200:
            return body
        assert body.keys() == {"code", "message"}
        assert status == EXPECTED_STATUSES[body["code"]][1]
        raise ReadError(body["message"])

    def scan_keys(prefix, options):
        body = fetch_json("/v1/records", {"prefix": prefix, **options})
        return [record["key"] for record in body["records"]]

    def group_keys(prefix, options):
        body = fetch_json("/v1/records", {"prefix": prefix, "group_by": "key", **options})
        return sorted((key for key, _ in body["rows"]), reverse="reverse" in options)

    check_every_fault([scan_keys, group_keys],
                      lambda key: fetch_json("/v1/record", {"key": key})["value"])


def test_python_reports_every_error_at_every_piece(node, rpstore):
    client = rpstore.Client(node.address, timeout=TIMEOUT_MS / 1000)

    def call_client(read):
        try:
            return read()
        except rpstore.Error as error:
            assert error.code in EXPECTED_STATUSES
            raise ReadError(str(error)) from error

    def wrap_scan(scan):
        return lambda prefix, options: call_client(
            lambda: [key.decode() for key, _ in scan(prefix=prefix, **options)])

    def query_records(**options):
        return [(row["key"].encode(), row["value"]) for row in client.query(**options).to_pylist()]

    with client:
        check_every_fault(list(map(wrap_scan, [client.scan, client.scan_stream, query_records])),
                          lambda key: call_client(lambda: client.get(key).decode()))


def test_exception_in_an_http_handler_fails_only_its_request(node):
    for method, expected_status in ("GET", 503), ("DELETE", 504):
        status, body = send_request(node, method, "/throw")
        assert status == expected_status and "bad_alloc" in body["message"]


def test_status_requests_do_not_wait_for_each_others_timeouts(node):
    """One after another on eight threads, they would take 15 s."""
    with ExitStack() as stack:
        connections = [stack.enter_context(open_request(node, "GET /v1/status"))
                       for _ in range(600)]
        connections[-1].settimeout(10)
        for connection in reversed(connections):
            assert connection.recv(12) == b"HTTP/1.1 503"
