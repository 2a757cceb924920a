"""Client for rpstore, a distributed record store that keeps records sorted by key."""

from rpstore.async_client import AsyncClient
from rpstore.client import ChangePage, Client, Location, Mutation, Record, RouteInterval
from rpstore.errors import (
    AlreadyExistsError, DiskFullError, Error, InvalidArgumentError, NotFoundError,
    OutcomeUnknownError, OverloadedError, PermissionDeniedError, RefusedError, UnavailableError,
)
from rpstore.key_codec import DecodedKey, compute_default_id, decode_key, encode_key
from rpstore.query import Condition, Table

__all__ = [
    "AlreadyExistsError", "AsyncClient", "ChangePage", "Client", "Condition", "DecodedKey",
    "DiskFullError", "Error", "InvalidArgumentError", "Location", "Mutation", "NotFoundError",
    "OutcomeUnknownError", "OverloadedError", "PermissionDeniedError", "Record", "RefusedError",
    "RouteInterval", "Table", "UnavailableError", "compute_default_id", "decode_key", "encode_key",
]
