"""One exception class per status code."""


class Error(Exception):
    """Base class of all rpstore errors. `code` is the status name."""

    code = "unknown"


class NotFoundError(Error, LookupError):
    """The key has no record."""

    code = "not_found"


class AlreadyExistsError(Error):
    """An insert found another value under its key."""

    code = "already_exists"


class InvalidArgumentError(Error, ValueError):
    """An argument is malformed or exceeds a limit."""

    code = "invalid_argument"


class RefusedError(Error):
    """A write was certainly not stored, or a scan is incomplete."""


class UnavailableError(RefusedError):
    """A part of the range was unreachable until the timeout."""

    code = "unavailable"


class OverloadedError(RefusedError):
    """The cluster refused the request to bound its queues."""

    code = "overloaded"


class DiskFullError(RefusedError):
    """The owner of the key has no free disk space."""

    code = "disk_full"


class PermissionDeniedError(RefusedError):
    """The certificate is not trusted, or its role does not allow the request."""

    code = "permission_denied"


class OutcomeUnknownError(Error):
    """A write may have been stored. An insert is safe to repeat."""

    code = "outcome_unknown"


_CLASSES: dict[str, type[Error]] = {
    error_class.code: error_class
    for error_class in (*Error.__subclasses__(), *RefusedError.__subclasses__(), Error)
}


def create_error(code: str, message: bytes) -> Error:
    """Returns the exception for the status name `code`."""
    return _CLASSES.get(code, Error)(message.decode(errors="backslashreplace"))
