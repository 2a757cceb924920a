"""The Python, HTTP and command-line interfaces, behind one protocol."""

import asyncio
import http.client
import json
import random
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from typing import Any, NamedTuple, Protocol
from urllib.parse import urlencode

import rpstore

from audit.history import ALREADY_EXISTS, EXPIRED, OK, OUTCOME_UNKNOWN, UNAVAILABLE, KeyRange

Records = list[tuple[str, str]]


class Mutation(NamedTuple):
    kind: str
    key: str
    value: str | None

    def get_arguments(self) -> list[str]:
        return [self.key] if self.value is None else [self.key, self.value]


def _classify_error(status: str, message: str) -> str:
    return EXPIRED if status == "invalid_argument" and "retention" in message else status


class RequestError(Exception):
    def __init__(self, status: str, message: str) -> None:
        super().__init__(message)
        self.status = _classify_error(status, message)
        self.delivered_records: Records = []  # What a stream returned before it failed.


class Interface(Protocol):
    max_batch_size: int

    def write(self, mutations: Sequence[Mutation]) -> list[str]:
        """Returns the status of each mutation."""

    def erase_range(self, key_range: KeyRange) -> None:
        ...

    def get(self, key: str) -> str:
        ...

    def scan(self, key_range: KeyRange, limit: int | None, reverse: bool, stream: bool) -> Records:
        """Only Python has a separate method for `stream`."""


class BlockingAsyncClient:
    """Has the methods of `rpstore.Client`, and runs those of an `rpstore.AsyncClient`."""

    def __init__(self, seeds: str, timeout: float) -> None:
        self._client = rpstore.AsyncClient(seeds, timeout=timeout)
        self._loop = asyncio.new_event_loop()

    def __del__(self) -> None:
        self._loop.close()

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return lambda *arguments, **options: self._loop.run_until_complete(
            getattr(self._client, name)(*arguments, **options))

    def scan_stream(self, *arguments: Any, **options: Any) -> Iterator[rpstore.Record]:
        records: list[rpstore.Record] = []

        async def collect_records() -> None:
            async for record in self._client.scan_stream(*arguments, **options):
                records.append(record)

        try:
            self._loop.run_until_complete(collect_records())
        finally:
            yield from records  # A failed stream raises its error after these.


class PythonInterface:
    max_batch_size = 20

    def __init__(self, seeds: str, timeout_seconds: float, generator: random.Random,
                 client_class: Callable[..., Any]) -> None:
        self._open_client = lambda: client_class(seeds, timeout=timeout_seconds)
        self._client = self._open_client()
        self._generator = generator

    def write(self, mutations: Sequence[Mutation]) -> list[str]:
        with self._use_client() as client:
            errors = client.write(
                getattr(rpstore.Mutation, mutation.kind)(*mutation.get_arguments())
                for mutation in mutations)
        return [_classify_error(error.code, str(error)) if error else OK for error in errors]

    def erase_range(self, key_range: KeyRange) -> None:
        with self._use_client() as client:
            client.erase_range(*key_range)

    def get(self, key: str) -> str:
        with self._use_client() as client:
            return client.get(key).decode()

    def scan(self, key_range: KeyRange, limit: int | None, reverse: bool, stream: bool) -> Records:
        records: Records = []
        try:
            with self._use_client() as client:
                scan = client.scan_stream if stream else client.scan
                for key, value in scan(*key_range, limit=limit, reverse=reverse):
                    records.append((key.decode(), value.decode()))
        except RequestError as error:
            error.delivered_records = records
            raise
        return records

    def read_changes(self, key_range: KeyRange, cursor: str | None) -> rpstore.ChangePage:
        with self._use_client() as client:
            return client.read_changes(start=key_range.low, end=key_range.high, cursor=cursor)

    @contextmanager
    def _use_client(self) -> Iterator[rpstore.Client]:
        if self._generator.random() < 0.001:
            self._client = self._open_client()  # Starts again with an empty image.
        try:
            yield self._client
        except rpstore.Error as error:
            raise RequestError(error.code, str(error)) from error


class HttpInterface:
    max_batch_size = 20
    _PAGE_RECORD_COUNT = 20_000
    _MIN_PAGE_RECORD_COUNT = 400  # Of the largest values, these fit into a fifth of 32 MiB.

    def __init__(self, addresses: Sequence[str], generator: random.Random) -> None:
        self._addresses = addresses
        self._generator = generator

    def write(self, mutations: Sequence[Mutation]) -> list[str]:
        body = [dict(zip(["key", "value"], mutation.get_arguments()), operation=mutation.kind)
                for mutation in mutations]
        reply = self._send_request("POST", "records", {}, json.dumps(body))
        codes = {failure["index"]: _classify_error(failure["code"], failure["message"])
                 for failure in reply["failures"]}
        return [codes.get(index, OK) for index in range(len(mutations))]

    def erase_range(self, key_range: KeyRange) -> None:
        self._send_request("DELETE", "records", {"from": key_range.low, "to": key_range.high})

    def get(self, key: str) -> str:
        return str(self._send_request("GET", "record", {"key": key})["value"])

    def scan(self, key_range: KeyRange, limit: int | None, reverse: bool, stream: bool) -> Records:
        """Reads in pages, and in smaller ones if a page exceeds the node's response limit."""
        records: Records = []
        (low, high), page_size = key_range, self._PAGE_RECORD_COUNT
        while True:
            try:
                page = self._send_request("GET", "records", {
                    "from": low, "to": high, "limit": str(limit or page_size),
                    "reverse": json.dumps(reverse)})["records"]
            except RequestError as error:
                if limit or page_size < self._MIN_PAGE_RECORD_COUNT or "exceeds" not in str(error):
                    raise
                page_size //= 8
                continue
            records += [(record["key"], record["value"]) for record in page]
            if limit or len(page) < page_size:
                return records
            low, high = (low, page[-1]["key"]) if reverse else (page[-1]["key"] + "\0", high)

    def _send_request(self, method: str, resource: str, parameters: dict[str, str],
                      body: str | None = None) -> Any:
        address = self._generator.choice(self._addresses)
        try:
            with closing(http.client.HTTPConnection(address, timeout=6)) as connection:
                connection.request(method, f"/v1/{resource}?{urlencode(parameters)}", body)
                response = connection.getresponse()
                reply = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            is_refusal = method == "GET" or isinstance(error, ConnectionRefusedError)
            raise RequestError(UNAVAILABLE if is_refusal else OUTCOME_UNKNOWN,
                               repr(error)) from error
        if response.status != http.HTTPStatus.OK:
            raise RequestError(reply["code"], reply["message"])
        return reply


class CommandLineInterface:
    max_batch_size = 1

    def __init__(self, binary_path: str, seeds: str) -> None:
        self._binary_path = binary_path
        self._seeds = seeds

    def write(self, mutations: Sequence[Mutation]) -> list[str]:
        [mutation] = mutations
        self._run_command(mutation.kind, *mutation.get_arguments())
        return [OK]

    def erase_range(self, key_range: KeyRange) -> None:
        self._run_command("erase-range", "--from", key_range.low, "--to", key_range.high)

    def get(self, key: str) -> str:
        return self._run_command("get", key).removesuffix("\n")

    def scan(self, key_range: KeyRange, limit: int | None, reverse: bool, stream: bool) -> Records:
        output = self._run_command(
            "scan", "--format", "jsonl", "--from", key_range.low, "--to", key_range.high,
            *(["--limit", str(limit)] if limit else []), *(["--reverse"] if reverse else []))
        return [(record["key"], record["value"]) for record in map(json.loads, output.splitlines())]

    def _run_command(self, name: str, *arguments: str) -> str:
        result = subprocess.run([self._binary_path, name, *arguments, "--seeds", self._seeds],
                                capture_output=True, text=True, check=False)
        if result.returncode == 0:
            return result.stdout
        if result.stdout:
            raise RequestError("partial_output", result.stderr)
        statuses = {1: "not_found" if name == "get" else ALREADY_EXISTS,
                    2: "invalid_argument", 3: UNAVAILABLE, 4: OUTCOME_UNKNOWN}
        raise RequestError(statuses.get(result.returncode, str(result.returncode)), result.stderr)
