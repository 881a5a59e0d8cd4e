"""How far does reading single zstd blocks get? Usage: zstd_blocks.py FILE.parquet...

This is the design that lost in journal/partial-pages.md. For the `embedding` column it prints the
share of stored bytes in blocks that decode alone to the right bytes, and what one such block costs.
"""

import statistics
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow.parquet as pq
import zstandard

MAGIC = b"\x28\xb5\x2f\xfd"
# A frame header without a content size, and with a window of 2 MiB.
BARE_HEADER = MAGIC + b"\x00\x58"
SAMPLED_BYTES = 32 << 20


def blocks(chunk: bytes, start: int) -> Iterator[tuple[int, int]]:
    """The ranges of the blocks of the frame at `start`."""
    at = start + zstandard.frame_header_size(chunk[start : start + 18])
    while True:
        header = int.from_bytes(chunk[at : at + 3], "little")
        end = at + 3 + (1 if header >> 1 & 3 == 1 else header >> 3)
        yield at, end
        if header & 1:
            return
        at = end


def measure(path: str) -> None:
    group = pq.ParquetFile(path).metadata.row_group(0)
    columns = (group.column(index) for index in range(group.num_columns))
    column = next(c for c in columns if c.path_in_schema.startswith("embedding"))
    chunk = Path(path).read_bytes()[column.data_page_offset :][: column.total_compressed_size]
    zstd = zstandard.ZstdDecompressor()
    total, sizes, micros = 0, [], []
    end = 0
    while total < SAMPLED_BYTES and (frame := chunk.find(MAGIC, end)) >= 0:
        stream, start = zstandard.ZstdDecompressor().decompressobj(), frame
        for at, end in blocks(chunk, frame):
            expected, start = stream.decompress(chunk[start:end]), end
            total += end - at
            alone = BARE_HEADER + bytes([chunk[at] | 1]) + chunk[at + 1 : end]
            began = time.process_time()
            try:
                found = zstd.decompress(alone, max_output_size=1 << 17)
            except zstandard.ZstdError:
                continue
            if found == expected:
                micros.append((time.process_time() - began) * 1e6)
                sizes.append(end - at)
    # A row falls into a block in proportion to the block's size.
    kilobytes = statistics.fmean(sizes, sizes) / 1000 if sizes else 0
    cost = statistics.fmean(micros, sizes) if sizes else 0
    print(f"{path}: {sum(sizes) / total:.0%} decode alone, {kilobytes:.0f} KB, {cost:.0f} us")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        measure(argument)
