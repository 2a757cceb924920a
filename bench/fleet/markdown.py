"""Formats figures as Markdown tables."""

import math
from collections.abc import Iterable, Sequence


def format_number(value: float) -> str:
    if not math.isfinite(value):
        return "failed" if math.isinf(value) else "-"
    return f"{value:.2g}" if abs(value) < 10 else f"{value:,.0f}"


def join_values(values: Iterable[float]) -> str:
    return " / ".join(map(format_number, values))


def print_rows(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print(f"\n| {' | '.join(header)} |\n|{'---|' * len(header)}")
    for row in rows:
        print(f"| {' | '.join(row)} |")
