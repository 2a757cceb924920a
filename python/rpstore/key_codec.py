"""Keys of the form R17/2027-01-08T06:00:00.000000Z/ID.

Those of one route are contiguous and sort by time and id. Routes sort as their name followed by
"/", so "R17-B" precedes "R17".
"""

from datetime import datetime, timedelta, timezone
from typing import NamedTuple

from rpstore import _native
from rpstore._arguments import call_native
from rpstore.errors import InvalidArgumentError

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MICROSECOND = timedelta(microseconds=1)


class DecodedKey(NamedTuple):
    route: str
    time: datetime
    record_id: str


def encode_key(route: str, time: datetime, record_id: str) -> bytes:
    """Returns a record's key. An empty `record_id` gives the scan bound for `time`."""
    if time.utcoffset() is None:
        raise InvalidArgumentError(
            f"time {time.isoformat()} has no time zone; set tzinfo or call astimezone()"
        )
    return call_native(_native.encode_key, route, (time - _UNIX_EPOCH) // _MICROSECOND, record_id)


def encode_route_bounds(
    route: str, since: datetime | None, until: datetime | None
) -> tuple[bytes, bytes]:
    """Returns the scan bounds of the times [since, until) on `route`. None is unbounded."""
    route_bytes = encode_key(route, _UNIX_EPOCH, "").partition(b"/")[0]
    if since is None and until is None:
        return route_bytes + b"/", route_bytes + b"0"  # "0" follows "/".
    # A time starts with a digit, so an open bound excludes keys such as "R17/description".
    start = route_bytes + b"/0" if since is None else encode_key(route, since, "")
    end = route_bytes + b"/:" if until is None else encode_key(route, until, "")
    if start > end:
        raise InvalidArgumentError(f"since ({since}) is after until ({until})")
    return start, end


def compute_default_id(value: bytes | str) -> str:
    """Returns the id of a record that has none: a hash of `value`."""
    return call_native(_native.compute_default_id, value)


def decode_key(key: bytes | str) -> DecodedKey:
    """Returns the parts of a key from `encode_key`, with the time in UTC."""
    try:
        if parts := call_native(_native.decode_key, key):
            route, time_us, record_id = parts
            return DecodedKey(route, _UNIX_EPOCH + time_us * _MICROSECOND, record_id)
    except (OverflowError, UnicodeDecodeError) as error:
        raise InvalidArgumentError(f"key {key!r} has no DecodedKey: {error}") from error
    raise InvalidArgumentError(f"key {key!r} does not have the form ROUTE/TIME/ID")
