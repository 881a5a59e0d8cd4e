"""A class for each of the service's error codes."""

import json


class Error(Exception):
    """A call failed. The message names the cause."""


class RowsLeftOut(UserWarning):
    """Some rows' vectors have another length than most, so no vector finds or counts them."""


class BadRequest(Error):
    """The request is wrong."""


class Unauthorized(Error):
    """The token is missing or wrong."""


class Forbidden(Error):
    """The access policy does not let the token's subject search this table."""


class NotFound(Error):
    """There is no such indexed table, snapshot or tag."""


class TooLarge(Error):
    """The request or its answer is past a limit."""


class Truncated(TooLarge):
    """An export would lack rows, since its ranking ends before all matching rows are in it."""


class Cancelled(Error):
    """An operator cancelled the query."""


class SnapshotAbandoned(Error):
    """A rollback abandoned the snapshot."""


class SnapshotExpired(Error):
    """The lake no longer keeps the snapshot, or the cursor's index version is gone."""


class TemporaryError(Error):
    """Worth a retry. The client raises one only once its own retries have run out of time."""


class Overloaded(TemporaryError):
    """The node has more work than it can finish."""


class IndexBehind(TemporaryError):
    """No index version is new enough."""


class CatalogUnavailable(TemporaryError):
    """The node cannot show that its snapshot is fresh."""


class StoreUnavailable(TemporaryError):
    """A needed file cannot be read."""


class DeadlineExceeded(TemporaryError):
    """The query ran out of time."""


class Unreachable(TemporaryError):
    """The node, a peer, the encoder or the identity provider gave no answer, or a proxy did."""


_BY_CODE: dict[str, type[Error]] = {
    "bad_request": BadRequest,
    "unauthorized": Unauthorized,
    "forbidden": Forbidden,
    "not_found": NotFound,
    "too_large": TooLarge,
    "cancelled": Cancelled,
    "snapshot_abandoned": SnapshotAbandoned,
    "snapshot_expired": SnapshotExpired,
    "overloaded": Overloaded,
    "index_behind": IndexBehind,
    "catalog_unavailable": CatalogUnavailable,
    "store_unavailable": StoreUnavailable,
    "node_unavailable": Unreachable,
    "identity_unavailable": Unreachable,
    "encoder_unavailable": Unreachable,
    "deadline_exceeded": DeadlineExceeded,
}
_TEMPORARY_STATUSES = {429, 502, 503, 504}


def error_of(url: str, error: dict[str, str], otherwise: type[Error] = Error) -> Error:
    """The service's `error`. If its code has no class, the message starts with the code."""
    code, message = error["code"], error["message"]
    if code in _BY_CODE:
        return _BY_CODE[code](message)
    return otherwise(f"{code}: {message} (from {url})")


def error_in(url: str, status: int, body: bytes) -> Error:
    """The error that a failed response holds."""
    kind = Unreachable if status in _TEMPORARY_STATUSES else Error
    try:
        return error_of(url, json.loads(body)["error"], kind)
    except (ValueError, KeyError, TypeError):
        return kind(f"{url} answered {status}: {body[:300].decode(errors='replace')}")
