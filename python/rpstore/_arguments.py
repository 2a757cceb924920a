"""Errors in the conversion of arguments for the extension module."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from rpstore.errors import InvalidArgumentError

_Result = TypeVar("_Result")


def call_native(function: Callable[..., _Result], *arguments: object) -> _Result:
    """Calls `function`, which raises TypeError both for a wrong type and for a lone surrogate."""
    try:
        return function(*arguments)
    except TypeError:
        _check_encoding(arguments)
        raise
    finally:
        del function, arguments  # A stored traceback must not keep a closed client's connections.


def _check_encoding(values: Iterable[object]) -> None:
    for value in values:
        if isinstance(value, (list, tuple)):
            _check_encoding(value)
        elif isinstance(value, str):
            try:
                value.encode()
            except UnicodeEncodeError as error:
                raise InvalidArgumentError(f"a str argument is invalid: {error}") from None
