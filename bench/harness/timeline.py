"""Quantiles over a part of the timeline of a benchmark report."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate

from harness.cluster import Json

SCAN_CLASSES = ("scan_100", "scan_10000", "scan_40000", "scan_50000")
BUCKET_RATIO = 1.02  # Bucket N of a report ends at this ratio ** N microseconds.


class Histogram:
    """The pooled latencies of the request classes `names` in `timeline`."""

    def __init__(self, timeline: Sequence[Json], *names: str) -> None:
        parts = [second[name] for second in timeline for name in names if name in second]
        self.error_count: int = sum(part["errors"] for part in parts)
        self.success_count: int = sum(part["count"] for part in parts)
        self.max_ms: float = max((part["max_ms"] for part in parts), default=math.nan)
        self._buckets: Counter[int] = Counter()
        for part in parts:
            self._buckets.update(dict(zip(accumulate(part["index_deltas"]), part["counts"])))

    def compute_quantile_ms(self, quantile: float = 0.99) -> float:
        """A failed request counts as infinitely slow."""
        rank = quantile * (self.success_count + self.error_count)
        for index, count in sorted(self._buckets.items()):
            rank -= count
            if rank <= 0:
                return BUCKET_RATIO**index / 1000
        return math.inf if self.error_count else math.nan
