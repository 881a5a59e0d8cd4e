"""What an Iceberg manifest may say about a Parquet file. This module needs PyIceberg."""

from dataclasses import replace

from pyarrow.parquet import ColumnChunkMetaData, FileMetaData
from pyiceberg.io.pyarrow import (
    DataFileStatistics,
    MetricModeTypes,
    MetricsMode,
    StatisticsCollector,
    data_file_statistics_from_parquet_metadata,
)


def true_statistics(
    parquet_metadata: FileMetaData,
    stats_columns: dict[int, StatisticsCollector],
    parquet_column_mapping: dict[str, int],
) -> DataFileStatistics:
    """As PyIceberg's, but a column has bounds only if all its row groups do. PyIceberg passes over
    a group without any, such as one with a text of over 4 kB, so engines would skip its rows.

    Floats get none. Theirs leave out NaN, which a footer does not count, so a `DELETE` that all
    other values match would drop the whole file.
    """
    plan = dict(stats_columns)
    for group in map(parquet_metadata.row_group, range(parquet_metadata.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            field = parquet_column_mapping[chunk.path_in_schema]
            if plan[field].mode.type != MetricModeTypes.NONE and not _is_bounded(chunk):
                plan[field] = replace(plan[field], mode=MetricsMode(MetricModeTypes.COUNTS))
    return data_file_statistics_from_parquet_metadata(
        parquet_metadata, plan, parquet_column_mapping
    )


def _is_bounded(chunk: ColumnChunkMetaData) -> bool:
    if (known := chunk.statistics) is None or chunk.physical_type in ("FLOAT", "DOUBLE"):
        return False
    if known.null_count == chunk.num_values:
        return True
    try:
        return known.min is not None and known.max is not None
    # Python's times lie in the years 1 to 9999.
    except (OverflowError, ValueError):
        return False
