"""Marks the expected failures of the bugs in the README's known issues."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


@contextmanager
def known_bug(name: str, intermittent: bool = False) -> Iterator[None]:
    """Ends the test as an expected failure if the block raises AssertionError.

    The block holds only the assertions that the bug `name` violates, so a failed set-up still fails
    the test. If they hold, the test fails, unless the bug is `intermittent`.
    """
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"{name}: {error}")
    if not intermittent:
        pytest.fail(f"the known bug {name} did not occur; remove its mark and its known issue")
