"""The load, faults and phase lengths of one run, as read from a TOML file."""

import tomllib
from collections.abc import Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Options = Mapping[str, Any]  # Options of an `rpstore` command, without the leading dashes.

_FAULT_KINDS = ("crash", "pause", "steal", "loss")
_SCALED_OPTIONS = ("preload", "routes", "insert-rate", "scan-rate", "surge-rate")


@dataclass(frozen=True)
class Fault:
    """Hits replicas of the tail of `route`, or all servers of `zone`."""

    name: str
    kind: str
    at_seconds: int  # From the start of the traffic.
    duration_seconds: int
    route: int | None = None
    zone: int | None = None
    key_age_seconds: int = 0  # Selects a key of the history of `route`, in place of its tail.
    replica_indexes: Sequence[int] = (0,)  # With `route`. The leader is 0.
    steal_percent: int = 60  # With the kind "steal": the CPU time that the server loses.

    def __post_init__(self) -> None:
        if self.kind not in _FAULT_KINDS:
            raise ValueError(f"fault {self.name!r} has kind {self.kind!r}; expected {_FAULT_KINDS}")
        if (self.route is None) == (self.zone is None):
            raise ValueError(f"fault {self.name!r} needs exactly one of route and zone")


@dataclass(frozen=True)
class SideCommand:
    """An `rpstore` command that the first `machine_count` writers run beside the traffic."""

    name: str
    at_seconds: int
    arguments: str  # "{index}" becomes the index of the machine.
    duration_seconds: int = 0  # Of the period that the report shows for it.
    machine_count: int = 1


@dataclass(frozen=True)
class Traffic:
    """One set of new clients: their cold start, the steady load, and a cooldown for faults."""

    name: str
    options: Options
    profile: str = "depots"
    cold_start_seconds: int = 10
    steady_seconds: int = 60
    cooldown_seconds: int = 0
    resend_seconds: int = 15  # For pending requests to end and failed inserts to be repeated.
    warms_up_paths: bool = False  # Before the cold start and each fault. See path_warm_up.py.
    watched_route: int | None = None  # The report shows how many groups own its tail.
    faults: list[Fault] = field(default_factory=list)
    commands: list[SideCommand] = field(default_factory=list)

    @property
    def load_seconds(self) -> int:
        return self.cold_start_seconds + self.steady_seconds + self.cooldown_seconds

    @property
    def is_closed_loop(self) -> bool:
        return "closed-loop" in self.options


@dataclass(frozen=True)
class Scenario:
    dataset: Options
    traffic: list[Traffic]
    init: Options = field(default_factory=dict)
    server: Options = field(default_factory=dict)
    read_back: Options = field(default_factory=dict)
    retention: str | None = None  # A duration. It is set after the preload.
    verifies_replicas: bool = True
    shards_per_writer: int = 2
    start_seconds: int = 15
    preload_seconds: int = 60
    floor_seconds: int = 10
    settle_seconds: int = 0  # Before the first traffic, for compactions and moves to end.
    probe_rate: int = 6  # Samples of `tcp_floor compare` per second, on each dispatcher.
    read_back_seconds: int = 30


def format_options(options: Options) -> list[str]:
    return [f"--{name}" if value is True else f"--{name}={value}"
            for name, value in options.items()]


def _override_fields(fields: dict[str, Any], overrides: Mapping[str, Any]) -> None:
    """Merges tables. A table that overrides a list selects its elements by their `name`."""
    for key, value in overrides.items():
        if not isinstance(value, dict):
            fields[key] = value
        elif isinstance(fields.get(key), list):
            elements = {element["name"]: element for element in fields[key]}
            for name, element_overrides in value.items():
                _override_fields(elements[name], element_overrides)
        else:
            _override_fields(fields.setdefault(key, {}), value)


def _create_scenario(fields: dict[str, Any], overrides: Mapping[str, Any],
                     server_count: int) -> Scenario:
    _override_fields(fields, overrides)
    factor = server_count / fields.pop("scale_from_servers", server_count)
    traffic_tables = fields.get("traffic", [])
    for options in (fields["dataset"], *(table["options"] for table in traffic_tables)):
        options.update({name: round(options[name] * factor)
                        for name in _SCALED_OPTIONS if name in options})
    for table in traffic_tables:
        table["faults"] = [Fault(**fault) for fault in table.get("faults", [])]
        table["commands"] = [SideCommand(**command) for command in table.get("commands", [])]
    fields["traffic"] = [Traffic(**table) for table in traffic_tables]
    return Scenario(**fields)


def read_variants(path: Path, server_count: int) -> dict[str, Scenario]:
    """Returns a scenario for each table `variants.NAME`, or one with an empty name.

    Scales the load to `server_count` if the file has the key `scale_from_servers`.
    """
    try:
        fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        variants = fields.pop("variants", {"": {}})
        return {name: _create_scenario(deepcopy(fields), overrides, server_count)
                for name, overrides in variants.items()}
    except (OSError, KeyError, TypeError, ValueError) as error:
        raise SystemExit(f"cannot read scenario {path}: {error!r}") from error
