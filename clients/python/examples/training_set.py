"""Mined clips as a PyTorch dataset that several workers can load."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import torch


class Clips:
    """The clips in an Arrow file of mined rows. Each is a tensor for each of the `columns`."""

    def __init__(self, path: str, columns: Sequence[str]) -> None:
        self.path, self.columns = path, columns
        for name in columns:
            if not is_complete(self.rows[name]):
                raise ValueError(f"a tensor cannot hold the nulls or uneven lists of `{name}`")
        clips = self.rows["_clip"].to_numpy()
        self.starts = np.append(np.flatnonzero(np.diff(clips, prepend=-1)), len(clips))

    @cached_property
    def rows(self) -> pa.Table:
        """The file is mapped, so all workers share its memory."""
        return pa.ipc.open_file(pa.memory_map(self.path)).read_all()

    def __getstate__(self) -> dict[str, Any]:
        return {name: part for name, part in vars(self).items() if name != "rows"}

    def __len__(self) -> int:
        return len(self.starts) - 1

    def __getitem__(self, index: int) -> dict[str, torch.Tensor]:
        clip = self.rows[self.starts[index] : self.starts[index + 1]]
        return {name: torch.from_numpy(np.stack(clip[name].to_numpy())) for name in self.columns}


def is_complete(column: pa.ChunkedArray) -> bool:
    """Whether no value is missing, and all lists have one length."""
    if column.null_count or not isinstance(
        column.type, pa.ListType | pa.LargeListType | pa.FixedSizeListType
    ):
        return not column.null_count
    return len(pc.list_value_length(column).unique()) <= 1 and is_complete(pc.list_flatten(column))


def padded(clips: list[dict[str, torch.Tensor]]) -> dict[str, torch.Tensor]:
    """A batch of clips, filled up with zeros to the longest. `length` has their own lengths."""
    columns = {name: [clip[name] for clip in clips] for name in clips[0]}
    batch = {name: torch.nn.utils.rnn.pad_sequence(it, True) for name, it in columns.items()}
    return batch | {"length": torch.tensor([len(it) for it in next(iter(columns.values()))])}
