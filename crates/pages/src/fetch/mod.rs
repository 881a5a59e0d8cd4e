//! Fetches single rows: from the cache where it can, and the rest in one wave of reads.

mod call;
mod cutter;
mod kept;
mod load;
mod piece;
mod sifts;
mod symbols;
mod tab;
mod want;
mod wave;

use std::sync::Arc;

use arrow::array::ArrayRef;
use lakepin_blocks::{Cache, Joining, ObjectId};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::map::ChunkPages;
use crate::{FileFacts, FileSource, PageMap, Projection};
use call::FetchCall;
use kept::CacheView;
use load::{Flights, LoadedPage};
use sifts::Sifts;
use tab::Tab;
use wave::WaveLimits;
pub use wave::{BackgroundThreads, DecodingTurns};

/// What a sentence or a location takes at most, compressed.
const SHORT_ROW_BYTES: u64 = 64;

/// A data file with all that is needed to fetch its rows.
#[derive(Debug, Clone, Copy)]
pub struct MappedFile<'a> {
    /// Where it lies.
    pub source: &'a FileSource,
    /// Where its rows lie.
    pub map: &'a PageMap,
    /// What its manifest entry says.
    pub facts: &'a FileFacts,
}

/// What a fetch asked of the store. Loads that another fetch started are not counted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FetchCost {
    /// Requests sent.
    pub requests: u64,
    /// Bytes asked for.
    pub bytes: u64,
    /// Dependent waves of reads.
    pub waves: u32,
}

impl std::ops::AddAssign for FetchCost {
    /// Adds the cost of a later step.
    fn add_assign(&mut self, later: Self) {
        self.requests += later.requests;
        self.bytes += later.bytes;
        self.waves += later.waves;
    }
}

/// Fetched rows.
#[derive(Debug)]
pub struct Fetched {
    /// One array a projected field, with one value a position.
    pub columns: Vec<ArrayRef>,
    /// What it took.
    pub cost: FetchCost,
}

/// What warming did.
#[derive(Debug, Default)]
pub struct Warmed {
    /// What it took.
    pub cost: FetchCost,
    /// Each page that it gave to the cache, and its size there. A full disk may have dropped any.
    pub pages: Vec<(ObjectId, u64)>,
}

/// Fetches rows through a node's cache. Clones share its limits and loads.
#[derive(Clone)]
pub struct Fetcher {
    shelf: Arc<CacheView>,
    limits: Arc<WaveLimits>,
    turns: Option<Arc<dyn DecodingTurns>>,
    joining: Joining,
    races: bool,
    /// Columns that store more than this a row are not warmed.
    warmed_row_bytes: u64,
    reads_store: bool,
    keeps_rows: bool,
    page_loads: Arc<Flights<LoadedPage>>,
    /// Those of more urgent work, which it joins too.
    urgent_loads: Option<Arc<Flights<LoadedPage>>>,
    sifts: Arc<Sifts>,
    chunk_maps: Arc<Flights<Arc<ChunkPages>>>,
}

impl MappedFile<'_> {
    /// About what the rows at `positions` take in the file, by the mean of their row groups.
    pub fn stored_bytes(&self, projection: &Projection, positions: &[u64]) -> u64 {
        let layout = &self.map.layout;
        let Ok(plan) = projection.plan(&layout.schema, self.map.schema_id) else { return 0 };
        let group_of = |row: &u64| layout.groups.partition_point(|it| it.positions().end <= *row);
        let of_group = |rows: &[u64]| {
            let group = layout.groups.get(group_of(&rows[0]))?;
            let chunks = plan.leaves.iter().map(|&leaf| &group.chunks[leaf].range);
            let bytes: u64 = chunks.map(|range| range.end - range.start).sum();
            Some(bytes / u64::from(group.rows.max(1)) * rows.len() as u64)
        };
        positions.chunk_by(|a, b| group_of(a) == group_of(b)).filter_map(of_group).sum()
    }
}

impl Fetcher {
    /// A fetcher that keeps narrow columns on the disk of `cache`, and hot wide values in its memory.
    pub fn new(cache: Arc<dyn Cache>) -> Self {
        Self {
            shelf: Arc::new(CacheView::new(cache)),
            limits: Arc::new(WaveLimits::new(None)),
            turns: None,
            joining: Joining::PROMPT,
            races: false,
            warmed_row_bytes: u64::MAX,
            reads_store: true,
            keeps_rows: true,
            page_loads: Arc::default(),
            urgent_loads: None,
            sifts: Arc::default(),
            chunk_maps: Arc::default(),
        }
    }

    /// A fetcher for less urgent work, which loads its pages in the `background`. It has
    /// limits and loads of its own, so no fetch here waits for one there.
    pub fn in_background(&self, background: &'static dyn BackgroundThreads) -> Self {
        Self {
            limits: Arc::new(WaveLimits::new(Some(background))),
            page_loads: Arc::default(),
            urgent_loads: Some(self.page_loads.clone()),
            sifts: Arc::default(),
            ..self.clone()
        }
    }

    /// The same fetcher, whose loads decode in these `turns` and not in any of their own.
    pub fn decoding_in(self, turns: Arc<dyn DecodingTurns>) -> Self {
        Self { turns: Some(turns), ..self }
    }

    /// The same fetcher, with another rule for which ranges share a request.
    pub fn joining(self, joining: Joining) -> Self {
        Self { joining, ..self }
    }

    /// The same fetcher, which [races](crate::racing) its small waves.
    pub fn racing(self) -> Self {
        Self { races: true, ..self }
    }

    /// The same fetcher, which leaves long texts out of the narrow columns that it warms. Each would
    /// take the room of many short columns, and spare a query no more reads than one of those.
    pub fn short_of_room(self) -> Self {
        Self { warmed_row_bytes: SHORT_ROW_BYTES, ..self }
    }

    /// The same fetcher, whose fetches fail where they would have to read the store.
    pub fn without_store(self) -> Self {
        Self { reads_store: false, ..self }
    }

    /// The same fetcher, which puts no wide values into the cache's memory.
    pub fn reading_once(self) -> Self {
        Self { keeps_rows: false, ..self }
    }

    /// Reads the rows at `positions`, which are sorted and distinct.
    pub async fn fetch(
        &self,
        file: MappedFile<'_>,
        projection: &Projection,
        positions: &[u64],
    ) -> Result<Fetched> {
        self.fetch_metered(file, projection, positions, |_| Ok(())).await
    }

    /// Like [`Self::fetch`], but `meter` hears of the decoded bytes as they grow, and may end the
    /// fetch.
    pub async fn fetch_metered<E: From<Error> + Send>(
        &self,
        file: MappedFile<'_>,
        projection: &Projection,
        positions: &[u64],
        meter: impl Fn(usize) -> std::result::Result<(), E> + Sync,
    ) -> std::result::Result<Fetched, E> {
        let (rows, location) = (file.map.rows(), &file.source.location);
        if !positions.is_sorted_by(|a, b| a < b) || positions.last() >= Some(&rows) {
            let cause = format!("positions in {location} must ascend and be under {rows}");
            return Err(Error::Invalid(cause).into());
        }
        let refusal = Mutex::new(None);
        let meter = |bytes| {
            meter(bytes).map_err(|error| {
                *refusal.lock() = Some(error);
                file.source.abandoned().into()
            })
        };
        let fetched =
            FetchCall::new(self, file).fetch(projection, positions, Tab::new(&meter)).await;
        fetched.map_err(|fault| refusal.into_inner().unwrap_or(fault.in_file(location).into()))
    }

    /// The names under which the cache keeps the pages of the narrow columns of `projection`.
    pub fn narrow_pages(&self, file: MappedFile<'_>, projection: &Projection) -> Vec<ObjectId> {
        let columns = FetchCall::new(self, file).narrow_columns(projection).unwrap_or_default();
        columns.iter().flat_map(|column| column.row_pages().map(|at| column.page_id(at))).collect()
    }

    /// Loads the pages of the narrow columns of `projection` that the cache lacks.
    pub async fn warm(&self, file: MappedFile<'_>, projection: &Projection) -> Result<Warmed> {
        let warmed = FetchCall::new(self, file).warm(projection).await;
        warmed.map_err(|fault| fault.in_file(&file.source.location))
    }
}
