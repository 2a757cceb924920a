"""A recording client for timestamped keys: those of spread routes, old ones and bulk loads."""

import time

from audit.history import (
    AGED_ROUTE, DAY_SECONDS, LAST_KEY_SECONDS, LOADER_ROUTE, SPREAD_ROUTES, KeyRange,
    format_route_key, format_time,
)
from audit.interfaces import Mutation
from audit.recording_client import RecordingClient

_KEY_AGES_SECONDS = (40 * DAY_SECONDS, 2 * DAY_SECONDS, DAY_SECONDS / 2, 0)
_SHORT_PADDING_BYTES = 40


class RouteClient(RecordingClient):
    def send_spread_request(self) -> None:
        """Uses a route's history, its insertion point and the keys after it, which gathers move."""
        generator = self._generator
        route = generator.choice(SPREAD_ROUTES)
        seconds = generator.choice([LAST_KEY_SECONDS, time.time() + generator.uniform(-2, 2),
                                    time.time() - 300 * generator.random() ** 2])
        choice = generator.random()
        if choice < 0.0003:
            self._record_scan(KeyRange.for_route(route), None, reverse=generator.random() < 0.5)
        elif choice < 0.15:
            self.append_to_route(route, self._draw_batch_size())
        else:
            self._send_route_request(route, int(seconds))

    def send_aged_request(self) -> None:
        """Uses old keys, and keys without a timestamp that sort among them."""
        generator = self._generator
        seconds = int(time.time() - generator.choice(_KEY_AGES_SECONDS) - 30 * generator.random())
        if generator.random() < 0.1:
            self._write_keys([f"{AGED_ROUTE}/{format_time(seconds)[:19]}-note"])
        else:
            self._send_route_request(AGED_ROUTE, seconds, max_padding_bytes=600)

    def send_loader_batch(self) -> None:
        self.append_to_route(LOADER_ROUTE, 250, max_padding_bytes=400)

    def append_to_route(self, route: str, record_count: int,
                        max_padding_bytes: int = _SHORT_PADDING_BYTES) -> None:
        prefix = format_route_key(route, time.time(), self._name)
        self._write_batch([
            Mutation("insert", f"{prefix}-{index}", self._draw_value(max_padding_bytes))
            for index in range(record_count)])

    def _send_route_request(self, route: str, seconds: int,
                            max_padding_bytes: int = _SHORT_PADDING_BYTES) -> None:
        """All clients share 40 keys at each whole second."""
        generator = self._generator
        keys = [format_route_key(route, seconds, f"k{index:02}")
                for index in generator.sample(range(40), 8)]
        choice, reverse = generator.random(), generator.random() < 0.5
        if choice < 0.5:
            self._write_keys(keys[:self._draw_batch_size()], max_padding_bytes)
        elif choice < 0.6:
            self._get_key(keys[0])
        elif choice < 0.64:
            self._erase_range(KeyRange(*sorted(keys[:2])))
        elif choice < 0.65:
            self._erase_range(KeyRange(keys[0], format_route_key(route, seconds + 0.05)))
        elif choice < 0.8:
            high = format_route_key(route, seconds + 0.001 + 2 * generator.random() ** 16)
            self._record_scan(KeyRange(min(keys), high), None, reverse)
        else:
            low, high = KeyRange.for_route(route)
            self._record_scan(KeyRange(low, keys[0]) if reverse else KeyRange(keys[0], high),
                              int(3000 ** generator.random() ** 2), reverse)
