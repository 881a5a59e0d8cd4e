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

    if picture.mode in ("I", "F"):
        raise BadRequest(
            "vector.image: pixels of 32 bits have no known range: scale them to 8 bits"
        )
    picture = upright(picture)
    if picture.mode.startswith("I;16"):
        # Pillow's own conversion cuts every value at 255.
        picture = picture.convert("I").point(lambda value: value / 256).convert("L")
    white = Images.new("RGBA", picture.size, "white")
    return Images.alpha_composite(white, picture.convert("RGBA")).convert("RGB")


def upright(picture: Any) -> Any:
    """Pillow passes a file's orientation on to every image made from it, even to a turned one."""
    from PIL import ExifTags, ImageOps

    exif, tags = picture.getexif(), ExifTags.Base
    orientation = exif.get(tags.Orientation)
    # Only an image that was opened from a file has a format.
    if picture.format is None and orientation in range(2, 9):
        camera = exif.get_ifd(ExifTags.IFD.Exif)
        stored = camera.get(tags.ExifImageWidth), camera.get(tags.ExifImageHeight)
        # Beside a quarter turn, the size shows whether it has been made. It shows no mirroring.
        is_same, is_turned = picture.size == stored, picture.size == stored[::-1]
        if orientation not in (6, 8) or is_same == is_turned:
            raise BadRequest(
                "vector.image: this image was made from a photo with an EXIF orientation, and may "
                "have been turned already: call ImageOps.exif_transpose right after Image.open"
            )
        if is_turned:
            return picture
    return ImageOps.exif_transpose(picture)


def file_of(picture: Any) -> bytes:
    picture.save(file := io.BytesIO(), "PNG")
    if file.tell() > LOSSLESS_BYTES:
        picture.save(file := io.BytesIO(), "JPEG", quality=90)
    return file.getvalue()
