"""Real processes to test against, and a full scan to check their answers with."""

from .frames import FRAME_INDEX, frames, vectors
from .known_bugs import known_bug
from .lake import Lake
from .oracle import Oracle
from .outside import outside_data, program
from .processes import LAKEPIN, eventually, free_ports, kept_on_failure
from .service import Refused, Service
from .tags import kept_tag

__all__ = [
    "FRAME_INDEX",
    "LAKEPIN",
    "Lake",
    "Oracle",
    "Refused",
    "Service",
    "eventually",
    "frames",
    "free_ports",
    "kept_on_failure",
    "kept_tag",
    "known_bug",
    "outside_data",
    "program",
    "vectors",
]
