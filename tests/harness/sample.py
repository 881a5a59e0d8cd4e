"""The order of a sample, from the docs' description of its hash."""

import math
import struct
from datetime import UTC, datetime, timedelta

WORD = (1 << 64) - 1
# Bytes 24 to 56 of XXH3's default secret.
SECRET = struct.unpack(
    "<4Q", bytes.fromhex("7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248e")
)


def hash_of(seed, key):
    """`key` has a row's value of each column."""
    state = split_mix(seed)
    for value in key:
        state = split_mix(state ^ (0 if value is None else xxh3(encoded(value))))
    return state


def split_mix(state):
    bits = (state + 0x9E3779B97F4A7C15) & WORD
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & WORD
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & WORD
    return bits ^ bits >> 31


def encoded(value):
    match value:
        case str():
            return value.encode()
        case datetime():
            value = (value - datetime(1970, 1, 1, tzinfo=UTC)) // timedelta(microseconds=1) * 1000
        case float():
            (bits,) = struct.unpack("<Q", struct.pack("<d", abs(value)))
            value = bits * int(math.copysign(1, value))
    return value.to_bytes(16, "little", signed=True)


def xxh3(data):
    """XXH3-64, for the one class of lengths that the tests' keys have."""
    assert 9 <= len(data) <= 16
    low = int.from_bytes(data[:8], "little") ^ SECRET[0] ^ SECRET[1]
    high = int.from_bytes(data[-8:], "little") ^ SECRET[2] ^ SECRET[3]
    swapped, product = int.from_bytes(low.to_bytes(8, "little"), "big"), low * high
    bits = (len(data) + swapped + high + (product >> 64 ^ product & WORD)) & WORD
    bits = (bits ^ bits >> 37) * 0x165667919E3779F9 & WORD
    return bits ^ bits >> 32
