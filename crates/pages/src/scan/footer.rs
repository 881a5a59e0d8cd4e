//! Reads a file's layout from its footer and its offset indexes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::PageType;
use parquet::file::metadata::{
    ColumnChunkMetaData, FooterTail, PageIndexPolicy, ParquetMetaData, ParquetMetaDataPushDecoder,
    RowGroupMetaData,
};
use parquet::file::page_index::offset_index::PageLocation;
use parquet::{DecodeResult, file::FOOTER_SIZE};

use crate::FileSource;
use crate::error::{Fault, Parsed, ensure};
use crate::format::{Codec, FileSchema, Leaf, Meaning, decode_footer};
use crate::map::{ChunkPages, ColumnChunk, DataPage, FileLayout, Group, PageExtent};

/// The first read, which holds the whole footer of most files.
const TAIL_BYTES: u64 = 64 << 10;
/// If most of a file of up to this size will be needed, the first read takes all of it.
const SMALL_FILE_BYTES: u64 = 256 << 10;
const MAX_FOOTER_BYTES: u64 = 256 << 20;
const MAGIC_BYTES: u64 = 4;
/// From this size of a row on, a column is wide. Text gets more room, since queries return it by default.
const WIDE_ROW_BYTES: u64 = 256;
const WIDE_TEXT_ROW_BYTES: u64 = 2048;
/// A binary chunk is large if it exceeds both of these. Hashes and ids do not.
const LARGE_BINARY_ROW_BYTES: u64 = 64;
const LARGE_BINARY_CHUNK_BYTES: u64 = 64 << 10;

/// The end of a file, parsed.
pub struct Footer {
    metadata: ParquetMetaData,
    tail: Bytes,
    /// Has no pages yet.
    pub layout: FileLayout,
}

impl Footer {
    pub async fn read(source: &FileSource, needs_most: bool) -> Parsed<Self> {
        let size = source.size;
        ensure!(size >= MAGIC_BYTES + FOOTER_SIZE as u64, "it has only {size} bytes");
        let start = if needs_most && size <= SMALL_FILE_BYTES {
            0
        } else {
            size.saturating_sub(TAIL_BYTES)
        };
        let mut tail = source.read(start..size).await?;
        let end =
            FooterTail::try_from(&tail[tail.len() - FOOTER_SIZE..]).map_err(Fault::malformed)?;
        if end.is_encrypted_footer() {
            return Err(Fault::Unsupported("it is encrypted".to_owned()));
        }
        let len = end.metadata_length() + FOOTER_SIZE;
        ensure!(len as u64 <= size.min(MAX_FOOTER_BYTES), "its footer claims {len} bytes");
        if len > tail.len() {
            tail = source.read(size - len as u64..size).await?;
        }
        let parse = move || {
            let encoded = &tail[tail.len() - len..tail.len() - FOOTER_SIZE];
            let metadata = decode_footer(encoded).map_err(Fault::malformed)?;
            Ok(Self { layout: layout(&metadata, size)?, metadata, tail })
        };
        tokio::task::spawn_blocking(parse).await.map_err(Fault::malformed)?
    }

    /// The whole `source`, if that has been read.
    pub fn whole_file(&self, source: &FileSource) -> Option<Bytes> {
        (self.tail.len() as u64 == source.size).then(|| self.tail.clone())
    }

    /// An estimate of the most that a scan of these `leaves` holds in pages of byte arrays. Only those
    /// can be huge: PyIceberg ends a page after 20,000 values, however long they are.
    pub fn string_page_bytes(&self, leaves: &[usize]) -> u64 {
        let strings =
            leaves.iter().filter(|&&leaf| self.layout.schema.leaves[leaf].width().is_none());
        let of_group = |group: &RowGroupMetaData| {
            let chunks = strings.clone().filter_map(|&leaf| group.columns().get(leaf));
            chunks.map(held_page_bytes).fold(0, u64::saturating_add)
        };
        self.metadata.row_groups().iter().map(of_group).max().unwrap_or(0)
    }

    /// Maps the pages of the `chunks`, given as (group, leaf), for which the file has an offset index.
    pub async fn map_from_offset_index(
        &mut self,
        source: &FileSource,
        chunks: &[(usize, usize)],
    ) -> Parsed<()> {
        if chunks.is_empty() {
            return Ok(());
        }
        let metadata = self.with_offset_index(source).await.or_else(|fault| match fault {
            // The index is only a shortcut, so a bad one costs no more than a missing one.
            Fault::Malformed(_) => Ok(self.metadata.clone()),
            read => Err(read),
        })?;
        let Some(index) = metadata.offset_index() else { return Ok(()) };
        let groups = metadata.row_groups().iter().zip(index);
        let index: Vec<_> = groups.filter(|(group, _)| group.num_rows() > 0).collect();
        for &(group, leaf) in chunks {
            let Some(offsets) = index.get(group).and_then(|(_, leaves)| leaves.get(leaf)) else {
                continue;
            };
            let Group { rows, chunks, .. } = &mut self.layout.groups[group];
            let pages = indexed_pages(&chunks[leaf].range, offsets.page_locations());
            chunks[leaf].pages = pages.filter(|pages| pages.cover(*rows)).map(Arc::new);
        }
        Ok(())
    }

    async fn with_offset_index(&self, source: &FileSource) -> Parsed<ParquetMetaData> {
        let mut decoder =
            ParquetMetaDataPushDecoder::try_new_with_metadata(source.size, self.metadata.clone())
                .map_err(Fault::malformed)?
                .with_column_index_policy(PageIndexPolicy::Skip)
                .with_offset_index_policy(PageIndexPolicy::Optional);
        let tail = source.size - self.tail.len() as u64..source.size;
        decoder.push_range(tail, self.tail.clone()).map_err(Fault::malformed)?;
        loop {
            let ranges = match decoder.try_decode().map_err(Fault::malformed)? {
                DecodeResult::Data(metadata) => return Ok(metadata),
                DecodeResult::NeedsData(ranges) => ranges,
                DecodeResult::Finished => return Err(Fault::malformed("it has no offset index")),
            };
            for range in ranges {
                let is_sane = range.start < range.end && range.end <= source.size;
                ensure!(is_sane && range.end - range.start <= MAX_FOOTER_BYTES, "bad offset index");
                let bytes = source.read(range.clone()).await?;
                decoder.push_range(range, bytes).map_err(Fault::malformed)?;
            }
        }
    }
}

/// Whether only some fields of a file have ids. Engines disagree on how to read such a file.
pub async fn has_partial_ids(source: &FileSource) -> crate::Result<bool> {
    let footer =
        Footer::read(source, false).await.map_err(|fault| fault.in_file(&source.location))?;
    Ok(footer.layout.schema.has_partial_ids())
}

/// Whether a chunk of `rows` rows is too large to download only for its page map.
pub fn is_large_binary(leaf: &Leaf, chunk: &ColumnChunk, rows: u32) -> bool {
    let least = LARGE_BINARY_CHUNK_BYTES.max(LARGE_BINARY_ROW_BYTES * u64::from(rows));
    leaf.is_binary() && chunk.range.end - chunk.range.start > least
}

/// A scan holds a chunk's dictionary, a page and the next, each decompressed and as it is stored.
fn held_page_bytes(column: &ColumnChunkMetaData) -> u64 {
    const HELD_PAGES: u64 = 3;
    let kinds = column.page_encoding_stats().into_iter().flatten();
    let data = kinds.filter(|kind| kind.page_type != PageType::DICTIONARY_PAGE);
    let pages: u64 = data.map(|kind| kind.count.max(0) as u64).sum();
    let bytes = (column.uncompressed_size() as u64).saturating_add(column.compressed_size() as u64);
    bytes / pages.max(HELD_PAGES) * HELD_PAGES
}

fn layout(metadata: &ParquetMetaData, size: u64) -> Parsed<FileLayout> {
    let schema = FileSchema::new(metadata.file_metadata().schema())?;
    let mut groups = Vec::new();
    let mut first_row = 0;
    for group in metadata.row_groups().iter().filter(|group| group.num_rows() != 0) {
        let rows = u32::try_from(group.num_rows())
            .map_err(|_| Fault::malformed(format!("a row group has {} rows", group.num_rows())))?;
        ensure!(group.num_columns() == schema.leaves.len(), "a row group lacks columns");
        let columns = group.columns().iter().zip(&schema.leaves);
        let chunks = columns.map(|(column, leaf)| chunk(column, leaf, rows, size));
        groups.push(Group { first_row, rows, chunks: chunks.collect::<Parsed<_>>()? });
        first_row += u64::from(rows);
    }
    Ok(FileLayout { schema, groups })
}

fn chunk(column: &ColumnChunkMetaData, leaf: &Leaf, rows: u32, size: u64) -> Parsed<ColumnChunk> {
    ensure!(column.file_path().is_none(), "column {} lies in another file", column.column_path());
    let data = column.data_page_offset();
    // Some writers give a chunk without a dictionary the dictionary offset 0.
    let start =
        column.dictionary_page_offset().filter(|&at| at > 0).map_or(data, |at| at.min(data));
    let range = start as u64..(start as u64).saturating_add(column.compressed_size() as u64);
    ensure!(
        range.start >= MAGIC_BYTES && !range.is_empty() && range.end <= size,
        "column {} lies outside the file",
        column.column_path()
    );
    let decoded_bytes = match leaf.width() {
        Some(width) => (column.num_values() as u64).saturating_mul(width as u64),
        None => column.uncompressed_size() as u64,
    };
    let wide = if leaf.meaning == Meaning::Text { WIDE_TEXT_ROW_BYTES } else { WIDE_ROW_BYTES };
    let is_wide = decoded_bytes / u64::from(rows) >= wide;
    Ok(ColumnChunk { range, codec: Codec::new(column.compression())?, is_wide, pages: None })
}

/// The pages that an offset index lists, if they fill the chunk. The format makes each start a row.
fn indexed_pages(chunk: &Range<u64>, locations: &[PageLocation]) -> Option<ChunkPages> {
    let unchecked = |offset, len| PageExtent { offset, len, checksum: None };
    let mut next = u64::try_from(locations.first()?.offset).ok()?;
    let dictionary_len = u32::try_from(next.checked_sub(chunk.start)?).ok()?;
    let dictionary = (dictionary_len > 0).then(|| unchecked(chunk.start, dictionary_len));
    let mut data = Vec::new();
    for location in locations.iter() {
        let extent = unchecked(next, u32::try_from(location.compressed_page_size).ok()?);
        if location.offset as u64 != next {
            return None;
        }
        next = extent.range().end;
        let first_row = u32::try_from(location.first_row_index).ok()?;
        let needs_dictionary = dictionary.is_some();
        data.push(DataPage { extent, first_row, continues: false, needs_dictionary });
    }
    (next == chunk.end).then_some(ChunkPages { dictionary, data, ..ChunkPages::default() })
}
