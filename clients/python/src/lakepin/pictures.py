"""A picture to search by, as the service takes it."""

import base64
import io
import os
from pathlib import Path
from typing import Any, Protocol

from .errors import BadRequest

# In Base64, a larger file leaves no room for the query in a request.
LOSSLESS_BYTES = 5 << 20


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
        picture = file_of(as_seen(picture))
    if not isinstance(picture, bytes | bytearray | memoryview):
        kind = type(picture).__name__
        raise BadRequest(f"vector.image: give a path, a file's bytes or a Pillow image, not {kind}")
    return base64.b64encode(picture).decode()


def as_seen(picture: Any) -> Any:
    """A Pillow image as a viewer shows it: upright, on white, and in RGB of eight bits."""
    from PIL import Image as Images
    from PIL import ImageOps

    if picture.mode in ("I", "F"):
        raise BadRequest(
            "vector.image: pixels of 32 bits have no known range: scale them to 8 bits"
        )
    picture = ImageOps.exif_transpose(picture)
    if picture.mode.startswith("I;16"):
        # Pillow's own conversion cuts every value at 255.
        picture = picture.convert("I").point(lambda value: value / 256).convert("L")
    white = Images.new("RGBA", picture.size, "white")
    return Images.alpha_composite(white, picture.convert("RGBA")).convert("RGB")


def file_of(picture: Any) -> bytes:
    picture.save(file := io.BytesIO(), "PNG")
    if file.tell() > LOSSLESS_BYTES:
        picture.save(file := io.BytesIO(), "JPEG", quality=90)
    return file.getvalue()
