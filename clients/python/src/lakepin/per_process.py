"""What two processes must never share, such as a socket or a lock."""

import os
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    """A value that is made anew in a forked process, and in a copy that was pickled."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._by_process: dict[int, T] = {}

    def get(self) -> T:
        if (process := os.getpid()) not in self._by_process:
            # Threads that race here all get the first one's value.
            self._by_process.setdefault(process, self._make())
        return self._by_process[process]

    def __reduce__(self) -> tuple[Any, ...]:
        return PerProcess, (self._make,)


def new_lock() -> threading.Lock:
    """Unlike `threading.Lock`, this can be pickled in every version of Python."""
    return threading.Lock()
