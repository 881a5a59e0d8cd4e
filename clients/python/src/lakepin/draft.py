"""A file that appears only when it is whole."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO
from uuid import uuid4

DESCRIPTORS = "/proc/self/fd"


@contextmanager
def draft_of(path: Path) -> Iterator[IO[bytes]]:
    """Where to write what `path` is to hold. It gets there unless the block fails."""
    if _is_stream(path):
        with path.open("ab") as stream, TemporaryFile() as whole:
            yield whole
            whole.seek(0)
            shutil.copyfileobj(whole, stream)
        return
    destination = path.resolve()
    unfinished = destination.with_name(f".lakepin-{uuid4().hex}")
    # The rows are no more open while they are written than in the file that they replace.
    mode = 0o600 if destination.exists() else 0o666
    with ExitStack() as cleanup:
        cleanup.callback(unfinished.unlink, missing_ok=True)
        nameless = _nameless_in(destination.parent, mode)
        if nameless is None:
            cleanup.enter_context(_sweeper_of(unfinished))
            unfinished.touch(mode)
        with open(unfinished if nameless is None else nameless, "wb") as draft:
            yield draft
            draft.flush()
            os.fsync(draft)
            if nameless is not None:
                # Only with a `src_dir_fd` does Python follow the link. An absolute path ignores it.
                os.link(f"{DESCRIPTORS}/{nameless}", unfinished, src_dir_fd=nameless)
        # There may be no such file, and some file systems have no permissions.
        with suppress(OSError):
            shutil.copymode(destination, unfinished)
        unfinished.replace(destination)


def _nameless_in(folder: Path, mode: int) -> int | None:
    """A new file that goes however the process ends, unless it is given a name."""
    if hasattr(os, "O_TMPFILE") and os.path.isdir(DESCRIPTORS):
        with suppress(OSError):
            return os.open(folder, os.O_TMPFILE | os.O_WRONLY, mode)
    return None


@contextmanager
def _sweeper_of(file: Path) -> Iterator[None]:
    """Has a shell, if there is one, remove `file` should this process end within the block."""
    with ExitStack() as cleanup:
        with suppress(OSError):
            sweeper = subprocess.Popen(
                ["/bin/sh", "-c", 'read line; rm -f -- "$0"', file],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
            # A fork of this process may keep the pipe open, so closing it is not enough.
            cleanup.callback(sweeper.communicate, b"\n")
        yield


def _is_stream(path: Path) -> bool:
    """Whether it is a pipe, a device, or a link such as `/dev/stdout` to a file that is held open.

    A new file of the same name would not reach their readers.
    """
    if not path.exists():
        return False
    while path.is_symlink():
        if path.parent.resolve().is_relative_to("/proc"):
            return True
        path = path.parent / path.readlink()
    return not path.is_file()
