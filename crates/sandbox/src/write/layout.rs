//! Parquet settings that give the same pages as other writers' defaults.

use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{
    EnabledStatistics, WriterProperties, WriterPropertiesBuilder, WriterVersion,
};
use parquet::schema::types::ColumnPath;

/// How data files are cut into pages.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum PageLayout {
    /// PyIceberg on pyarrow 27: zstd level 1, 1 MiB v2 pages, 2 MiB dictionaries, no offset index
    Pyiceberg,
    /// The same with v1 pages, as on pyarrow 25
    PyicebergV1,
    /// Spark: zstd level 3, 1 MiB v1 pages, 128 MiB row groups, an offset index
    Spark,
    /// PyIceberg tuned for look-ups: 16 KiB pages and 4 KiB dictionaries
    SmallPages,
}

impl PageLayout {
    pub(super) fn properties(self) -> WriterProperties {
        match self {
            Self::Pyiceberg => pyiceberg(),
            Self::PyicebergV1 => pyiceberg()
                .set_writer_version(WriterVersion::PARQUET_1_0)
                .set_column_encoding("reviewed".into(), Encoding::PLAIN),
            Self::Spark => spark(),
            Self::SmallPages => pyiceberg()
                .set_data_page_size_limit(16 << 10)
                .set_dictionary_page_size_limit(4 << 10)
                .set_write_batch_size(256),
        }
        .build()
    }
}

fn iceberg_defaults(zstd_level: i32) -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(zstd_level).expect("a zstd level")))
        .set_data_page_size_limit(1 << 20)
        .set_data_page_row_count_limit(20_000)
        .set_dictionary_page_size_limit(2 << 20)
}

fn pyiceberg() -> WriterPropertiesBuilder {
    iceberg_defaults(1)
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_encoding(Encoding::PLAIN)
        .set_column_encoding("reviewed".into(), Encoding::RLE)
        .set_max_row_group_row_count(Some(1 << 20))
        .set_write_batch_size(20_000)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true)
}

fn spark() -> WriterPropertiesBuilder {
    let embedding = ColumnPath::new(["embedding", "list", "element"].map(String::from).into());
    // parquet-java drops a dictionary that does not pay off on the first page.
    let unique = ["frame_id", "captured_at", "notes", "video_uri"].map(ColumnPath::from);
    let builder = iceberg_defaults(3).set_max_row_group_bytes(Some(128 << 20));
    let columns = unique.into_iter().chain([embedding]);
    columns.fold(builder, |builder, column| builder.set_column_dictionary_enabled(column, false))
}
