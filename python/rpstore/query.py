"""The conditions of a scan, and the result of a query."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

from rpstore import _native
from rpstore._arguments import call_native
from rpstore.errors import InvalidArgumentError
from rpstore.key_codec import convert_from_microseconds, convert_to_microseconds

Constant = str | bytes | bool | int | float | Decimal | datetime

_BYTE_TYPES = (bytes, bytearray, memoryview)
_NUMBER_TYPES = (int, float, Decimal)
_OPERATORS = ["=", "!=", "<", "<=", ">", ">="]  # In the order of the C++ enum Comparison.


@dataclass(frozen=True)
class Condition:
    """A condition whose parts need no quoting: `Condition("event", "=", ["damaged", "lost"])`."""

    column: str
    operator: str
    values: Constant | Iterable[Constant]


Where = str | Condition | Iterable[str | Condition]


def _format_time(column: str, time: datetime) -> str:
    if column != "time":
        raise InvalidArgumentError(
            f"only the column time compares with a datetime; {column!r} compares as text, so pass "
            "a str in the format of its cells")
    time_us = convert_to_microseconds(time)
    offset = time.utcoffset() or timedelta()
    # RFC 3339 has no seconds in an offset.
    zone = timezone(offset - offset % timedelta(minutes=1))
    return convert_from_microseconds(time_us, zone).isoformat()


def _format_constant(column: str, constant: object) -> str | bytes:
    """Ignores how a subclass, such as an enum, formats itself."""
    if isinstance(constant, str):
        return constant
    if isinstance(constant, _BYTE_TYPES):
        return bytes(constant)
    if isinstance(constant, datetime):
        return _format_time(column, constant)
    if isinstance(constant, bool):
        return "true" if constant else "false"
    if not isinstance(constant, _NUMBER_TYPES):
        raise TypeError(f"a condition cannot compare with {constant!r}")
    if not Decimal(constant).is_finite():
        raise InvalidArgumentError(f"a condition cannot compare with {constant!r}")
    if isinstance(constant, Decimal):
        return Decimal.__str__(constant).lower()
    return int.__repr__(constant) if isinstance(constant, int) else float.__repr__(constant)


def _convert_condition(condition: str | Condition) -> _native.Condition:
    if not isinstance(condition, Condition):
        return call_native(_native.Condition.parse, condition)
    operator = "=" if condition.operator == "==" else condition.operator
    if operator not in _OPERATORS:
        raise InvalidArgumentError(f"operator {operator!r} is not one of {' '.join(_OPERATORS)}")
    values = condition.values
    # A combination of flags is an iterable int.
    if isinstance(values, (str, *_BYTE_TYPES, *_NUMBER_TYPES)) or not isinstance(values, Iterable):
        values = [values]
    return call_native(_native.Condition, condition.column, _OPERATORS.index(operator),
                       [_format_constant(condition.column, value) for value in values])


def convert_conditions(where: Where) -> list[_native.Condition]:
    return list(map(_convert_condition, [where] if isinstance(where, (str, Condition)) else where))


class Table:
    """The result of `Client.query`: immutable typed columns.

    It has the Arrow PyCapsule interface, so pyarrow, Polars and DuckDB read it directly, any number
    of times.
    """

    def __init__(self, result: _native.QueryResult, time_zone: str) -> None:
        self._result = result
        self._time_zone = time_zone

    def __len__(self) -> int:
        return self._result.count_rows()

    def __repr__(self) -> str:
        return f"<rpstore.Table of {len(self)} rows: {self.column_types}>"

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """The interface lets a producer ignore `requested_schema`."""
        return self._result.export_stream(self._time_zone)

    @property
    def column_types(self) -> dict[str, str]:
        """The columns in order, each with bool, int64, float64, timestamp, string or binary."""
        return self._result.get_schema()

    def to_pydict(self) -> dict[str, list[Any]]:
        """Returns the cells of each column as Python objects, with None for null."""
        columns = {}
        for index, (name, column_type) in enumerate(self.column_types.items()):
            cells = self._result.list_cells(index)
            if column_type == "timestamp":
                zone = ZoneInfo(self._time_zone)
                cells = [None if cell is None else convert_from_microseconds(cell, zone)
                         for cell in cells]
            columns[name] = cells
        return columns

    def to_pylist(self) -> list[dict[str, Any]]:
        """Returns each row as a dict."""
        columns = self.to_pydict()
        return [dict(zip(columns, row)) for row in zip(*columns.values())]
