"""Keys of the form R17/2027-01-08T06:00:00.000000Z/ID.

Those of one route are contiguous and sort by time and id. Routes sort as their name followed by
"/", so "R17-B" precedes "R17". Select several routes with `scan_routes`, not with key bounds.
"""

from datetime import datetime, timedelta, timezone, tzinfo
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


def convert_to_microseconds(time: datetime) -> int:
    """Returns the microseconds from 1970 to `time`, which must have a time zone."""
    if time.utcoffset() is None:
        raise InvalidArgumentError(
            f"time {time.isoformat()} has no time zone; set tzinfo or call astimezone()"
        )
    return (time - _UNIX_EPOCH) // _MICROSECOND


def convert_from_microseconds(time_us: int, zone: tzinfo = timezone.utc) -> datetime:
    """Raises InvalidArgumentError outside the years 1 to 9999, which datetime cannot represent."""
    try:
        return (_UNIX_EPOCH + time_us * _MICROSECOND).astimezone(zone)
    except OverflowError as error:
        raise InvalidArgumentError(
            f"the time {time_us} microseconds after 1970 has no datetime: {error}") from error


def encode_key(route: str, time: datetime, record_id: str) -> bytes:
    """Returns a record's key. An empty `record_id` gives the scan bound for `time`."""
    return call_native(_native.encode_key, route, convert_to_microseconds(time), record_id)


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
