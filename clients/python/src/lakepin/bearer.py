"""A bearer token that may be renewed."""

from collections.abc import Callable

from .per_process import PerProcess, new_lock


class Token:
    """A fixed token, or the last that a function gave. Threads may share it."""

    def __init__(self, source: str | Callable[[], str] | None) -> None:
        self._fetch = source if callable(source) else None
        self._value = None if callable(source) else source and source.strip()
        self._lock = PerProcess(new_lock)

    def current(self) -> str | None:
        return self._value or self.renewed(None)

    def renewed(self, refused: str | None) -> str | None:
        """The token to use in place of `refused`. Another thread may have fetched it already."""
        with self._lock.get():
            if self._fetch and self._value == refused:
                self._value = self._fetch().strip()
            return self._value
