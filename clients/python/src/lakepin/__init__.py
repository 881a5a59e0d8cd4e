"""A client for lakepin, which searches Apache Iceberg tables by vector, text and filter."""

from .batch import Batch
from .client import Client, Table
from .errors import (
    BadRequest,
    Cancelled,
    CatalogUnavailable,
    DeadlineExceeded,
    Error,
    Forbidden,
    IndexBehind,
    NotFound,
    Overloaded,
    RowsLeftOut,
    SnapshotAbandoned,
    SnapshotExpired,
    StoreUnavailable,
    TemporaryError,
    TooLarge,
    Truncated,
    Unauthorized,
    Unreachable,
)
from .export import Export
from .keys import example
from .mined import Mined, Window
from .query import Query
from .result import Result
from .snapshots import Snapshot

__all__ = [
    "BadRequest",
    "Batch",
    "Cancelled",
    "CatalogUnavailable",
    "Client",
    "DeadlineExceeded",
    "Error",
    "Export",
    "Forbidden",
    "IndexBehind",
    "Mined",
    "NotFound",
    "Overloaded",
    "Query",
    "Result",
    "RowsLeftOut",
    "Snapshot",
    "SnapshotAbandoned",
    "SnapshotExpired",
    "StoreUnavailable",
    "Table",
    "TemporaryError",
    "TooLarge",
    "Truncated",
    "Unauthorized",
    "Unreachable",
    "Window",
    "example",
]
