"""The conditions of a scan, and the result of a query."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

from rpstore import _native
from rpstore._arguments import call_native
from rpstore.errors import InvalidArgumentError
from rpstore.key_codec import convert_from_microseconds, convert_to_microseconds

Constant = str | bytes | bool | int | float | Decimal | datetime

_OPERATORS = ["=", "!=", "<", "<=", ">", ">="]  # In the order of the C++ enum Comparison.


@dataclass(frozen=True)
class Condition:
    """A condition whose parts need no quoting: `Condition("event", "=", ["damaged", "lost"])`."""

    column: str
    operator: str
    values: Constant | Iterable[Constant]


Where = str | Condition | Iterable[str | Condition]


def _format_constant(constant: Constant) -> str | bytes:
    if isinstance(constant, (str, bytes)):
        return constant
    if isinstance(constant, datetime):
        return convert_from_microseconds(convert_to_microseconds(constant)).isoformat()
    if not isinstance(constant, (int, float, Decimal)):
        raise TypeError(f"a condition cannot compare with {constant!r}")
    if not Decimal(constant).is_finite():
        raise InvalidArgumentError(f"a condition cannot compare with {constant!r}")
    return str(constant).lower()


def _convert_condition(condition: str | Condition) -> _native.Condition:
    if not isinstance(condition, Condition):
        return call_native(_native.Condition.parse, condition)
    operator = "=" if condition.operator == "==" else condition.operator
    if operator not in _OPERATORS:
        raise InvalidArgumentError(f"operator {operator!r} is not one of {' '.join(_OPERATORS)}")
    values = condition.values
    if isinstance(values, (str, bytes)) or not isinstance(values, Iterable):
        values = [values]
    return call_native(_native.Condition, condition.column, _OPERATORS.index(operator),
                       list(map(_format_constant, values)))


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
