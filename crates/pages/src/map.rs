//! The page map: where the rows of every column of a file lie.

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Weight};
use serde::{Deserialize, Serialize};

use crate::error::{Parsed, ensure};
use crate::format::{Codec, FileSchema, PageHeader, SchemaNode, StoredPage};

/// Where the rows of one file lie. Cheap to clone.
#[derive(Debug, Clone)]
pub struct PageMap {
    pub(crate) id: ObjectId,
    /// The same for all files with the same schema.
    pub(crate) schema_id: ObjectId,
    pub(crate) layout: Arc<FileLayout>,
}

impl PageMap {
    /// Loads the object's header, which is all of it.
    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        let layout: FileLayout = reads.header(object)?;
        if !layout.is_consistent() {
            return Err(lakepin_blocks::Error::corrupt("a page map contradicts itself"));
        }
        let schema_id = ObjectId::derived(&layout.schema);
        Ok(Self { id: object.id, schema_id, layout: Arc::new(layout) })
    }

    /// The rows of the file.
    pub fn rows(&self) -> u64 {
        self.layout.rows()
    }
}

impl Weight for PageMap {
    fn weight(&self) -> usize {
        let chunks = self.layout.groups.iter().flat_map(|group| &group.chunks);
        let chunk = |chunk: &ColumnChunk| {
            size_of::<ColumnChunk>() + chunk.pages.as_ref().map_or(0, |p| p.weight())
        };
        self.layout.schema.leaves.len() * 2 * size_of::<SchemaNode>()
            + chunks.map(chunk).sum::<usize>()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FileLayout {
    pub schema: FileSchema,
    /// The row groups that have rows.
    pub groups: Vec<Group>,
}

impl ObjectKind for FileLayout {
    const NAME: &str = "page map";
    const FORMAT: u32 = 4;
}

impl FileLayout {
    pub fn write(&self) -> (ObjectRef, Bytes) {
        ObjectWriter::default().finish(self)
    }

    pub fn rows(&self) -> u64 {
        self.groups.last().map_or(0, |group| group.positions().end)
    }

    fn is_consistent(&self) -> bool {
        let mut next_row = 0;
        self.schema.is_consistent()
            && self.groups.iter().all(|group| {
                std::mem::replace(&mut next_row, group.positions().end) == group.first_row
                    && group.chunks.len() == self.schema.leaves.len()
                    && group.chunks.iter().all(|chunk| chunk.is_consistent(group.rows))
            })
    }
}

/// A row group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Group {
    pub first_row: u64,
    pub rows: u32,
    /// One for each leaf of the schema.
    pub chunks: Vec<ColumnChunk>,
}

impl Group {
    pub fn positions(&self) -> Range<u64> {
        self.first_row..self.first_row.saturating_add(self.rows.into())
    }
}

/// One leaf column of one row group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ColumnChunk {
    pub range: Range<u64>,
    pub codec: Codec,
    /// Whether its rows are so large, as vectors and pictures are, that only hot ones are cached.
    pub is_wide: bool,
    /// `None` for a large binary column without an offset index, which the indexer does not read.
    pub pages: Option<Arc<ChunkPages>>,
}

impl ColumnChunk {
    /// Whether the indexer has read it, and taken the checksums of its pages.
    pub fn is_summed(&self) -> bool {
        let first = self.pages.as_ref().and_then(|pages| pages.data.first());
        first.is_some_and(|page| page.extent.checksum.is_some())
    }

    fn is_consistent(&self, rows: u32) -> bool {
        let holds = |extent: PageExtent| {
            extent.len > 0
                && self.range.start <= extent.offset
                && extent.range().end <= self.range.end
        };
        let fits = |pages: &Arc<ChunkPages>| pages.cover(rows) && pages.extents().all(holds);
        !self.range.is_empty() && self.pages.as_ref().is_none_or(fits)
    }
}

/// The pages of a chunk.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChunkPages {
    pub dictionary: Option<PageExtent>,
    pub data: Vec<DataPage>,
    /// For each data page of a column of vectors, how to read single rows from it. Otherwise empty.
    pub recipes: Vec<Option<Box<[u8]>>>,
    pub dictionary_recipe: Option<Box<[u8]>>,
}

impl ChunkPages {
    pub fn extents(&self) -> impl Iterator<Item = PageExtent> {
        self.data.iter().map(|page| page.extent).chain(self.dictionary)
    }

    /// The index of the page in which `row` of the group starts.
    pub fn page_of(&self, row: u32) -> usize {
        self.data.partition_point(|page| page.first_row <= row) - 1
    }

    /// The rows that start in page `index`, in a group of `rows`.
    pub fn rows_of(&self, index: usize, rows: u32) -> Range<u32> {
        self.data[index].first_row..self.data.get(index + 1).map_or(rows, |next| next.first_row)
    }

    /// The pages that hold the whole of the rows that start in page `index`.
    pub fn spanned_from(&self, index: usize) -> &[DataPage] {
        let next_row = self.data.get(index + 1).map(|next| next.first_row);
        let continues = |page: &&DataPage| page.continues && Some(page.first_row) == next_row;
        &self.data[index..=index + self.data[index + 1..].iter().take_while(continues).count()]
    }

    /// The pages that a reader of `rows`, which are not empty, must go through.
    pub fn stretch(&self, rows: &Range<u32>) -> ScannedRange {
        let starts =
            self.data[..=self.page_of(rows.start)].iter().rposition(|page| !page.continues);
        let last = self.page_of(rows.end - 1);
        let pages = &self.data[starts.unwrap_or(0)..last + self.spanned_from(last).len()];
        let needs_dictionary = pages.iter().any(|page| page.needs_dictionary);
        ScannedRange {
            dictionary: self.dictionary.filter(|_| needs_dictionary).map(PageExtent::range),
            data: pages[0].extent.offset..pages[pages.len() - 1].extent.range().end,
            first_row: pages[0].first_row,
        }
    }

    /// Whether every one of `rows` starts in some page.
    pub fn cover(&self, rows: u32) -> bool {
        self.data.first().is_some_and(|page| page.first_row == 0)
            && self.data.is_sorted_by_key(|page| page.first_row)
            && self.data.last().is_some_and(|page| page.first_row <= rows)
    }
}

/// What a scan reads of a chunk.
pub(crate) struct ScannedRange {
    /// The dictionary, if it is needed and `data` lacks it.
    pub dictionary: Option<Range<u64>>,
    /// Whole pages, the first of which starts with a row.
    pub data: Range<u64>,
    pub first_row: u32,
}

impl ScannedRange {
    pub fn whole(chunk: &ColumnChunk) -> Self {
        Self { dictionary: None, data: chunk.range.clone(), first_row: 0 }
    }

    /// Its bytes, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        self.dictionary.clone().into_iter().chain([self.data.clone()])
    }
}

impl Weight for ChunkPages {
    fn weight(&self) -> usize {
        let recipes = self.recipes.iter().chain([&self.dictionary_recipe]);
        let recipe = |recipe: &Option<Box<[u8]>>| {
            size_of_val(recipe) + recipe.as_deref().map_or(0, <[u8]>::len)
        };
        size_of::<Self>() + self.data.weight() + recipes.map(recipe).sum::<usize>()
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DataPage {
    pub extent: PageExtent,
    /// The number of the group's rows that start in earlier pages.
    pub first_row: u32,
    /// Whether it starts within a row.
    pub continues: bool,
    pub needs_dictionary: bool,
}

/// The stored bytes of a page, with its header.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PageExtent {
    pub offset: u64,
    pub len: u32,
    /// `None` for a page that only the file's offset index told of.
    pub checksum: Option<NonZeroU32>,
}

impl PageExtent {
    pub fn of(offset: u64, bytes: &[u8]) -> Self {
        Self::summed(offset..offset + bytes.len() as u64, crc32fast::hash(bytes))
    }

    /// That of the bytes in `range`, whose CRC is `sum`.
    pub fn summed(range: Range<u64>, sum: u32) -> Self {
        let checksum = Some(NonZeroU32::new(sum).unwrap_or(NonZeroU32::MAX));
        Self { offset: range.start, len: (range.end - range.start) as u32, checksum }
    }

    pub fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.len.into())
    }

    /// The page in `bytes`, unless it fails [`Self::check`].
    pub fn verify(self, bytes: Bytes) -> Parsed<StoredPage> {
        let (found, page) = (Self::of(self.offset, &bytes), StoredPage::parse(bytes));
        self.check(found, page.as_ref().ok().map(|page| &page.header))?;
        page
    }

    /// Fails unless the page that was `found` is the one that the indexer saw. If that saw none, it
    /// goes by the page's `header`.
    pub fn check(self, found: Self, header: Option<&PageHeader>) -> Parsed<()> {
        if self.checksum.is_none() {
            return header.map_or(Ok(()), |header| found.check_as_written(header));
        }
        ensure!(
            self.checksum == found.checksum,
            "the page at byte {} has changed since it was indexed",
            self.offset
        );
        Ok(())
    }

    /// Fails if the writer has put another checksum in the page's `header`.
    pub fn check_as_written(self, header: &PageHeader) -> Parsed<()> {
        let is_ours = |sum| Self::summed(self.range(), sum).checksum == self.checksum;
        ensure!(
            header.written_sum().is_none_or(is_ours),
            "the page at byte {} fails its writer's checksum",
            self.offset
        );
        Ok(())
    }
}
