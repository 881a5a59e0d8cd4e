"""A picture to search by, as the service takes it."""

import base64
import io
import os
from pathlib import Path
from typing import Any, Protocol

from .errors import BadRequest


class Image(Protocol):
    """A picture of Pillow's."""

    def convert(self, mode: str) -> Any: ...


Picture = bytes | str | os.PathLike[str] | Image


def in_base64(picture: Any) -> str:
    """A string is a path, or the `data:` address that the web page copies."""
    if isinstance(picture, str) and picture.startswith("data:"):
        return picture
    if isinstance(picture, str | os.PathLike):
        picture = Path(picture).expanduser().read_bytes()
    elif hasattr(picture, "convert"):
        picture.convert("RGB").save(file := io.BytesIO(), "PNG")
        picture = file.getvalue()
    if not isinstance(picture, bytes | bytearray | memoryview):
        kind = type(picture).__name__
        raise BadRequest(f"vector.image: give a path, a file's bytes or a Pillow image, not {kind}")
    return base64.b64encode(picture).decode()
