//! What nodes ask of each other. Each [`Call`] names the type of its reply. One that `may_decline` is
//! declined by a node that is cold for it, since the caller has other nodes to ask.

pub mod clips;
mod counting;
pub mod mining;
mod ranking;

use std::ops::{AddAssign, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectId, ObjectRef};
use lakepin_cells::CellSearch;
use lakepin_cluster::NodeId;
use lakepin_segment::Address;
use lakepin_segment::filter::bound::KeyRanges;
use lakepin_segment::filter::{Grouping, KeyList, NamedList, Pick, Predicate, Selected};
use lakepin_segment::text::{Statistics, TextQuery};
use lakepin_segment::vector::{Approximate, CellId, Request, ScanRound, Sweep};
use lakepin_serving::residency::Urgency;
use lakepin_version::{Root, WantedSnapshot};
use serde::{Deserialize, Serialize};

use clips::ClipTask;
pub use counting::{Counting, Facet, Tally};
use mining::MineTask;
pub use ranking::{GroupChoice, Order, Place, RankedRow, SortKey, Window};

/// The last node to have read a table in its watchers' place, and the age of that read.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Hint(pub Option<(Duration, NodeId)>);

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// The names of the indexed tables.
    Tables,
    /// Nothing, once it is this node's turn to open tables.
    BeginTurn { node: NodeId },
    /// Nothing. Another node may have its turn.
    EndTurn { node: NodeId },
    /// An optional `Patch` that makes a table's metadata file of the caller's last.
    MetadataFile(lakepin_lake::PatchRequest),
    /// A table's `SharedObservation`, once its newest root is not the `known` one or some time has passed, and
    /// the callee's [`Hint`]. The caller gives its own, and says whether its clients have lately used
    /// the table.
    Observe { table: Arc<str>, known: Option<ObjectRef>, stand_in: Hint, is_used: bool },
    /// A `Resolution` and the table's `SharedObservation`, from a catalog read that starts after this call.
    /// The index's state is read too, unless the node has one of at least this generation.
    Resolve { table: Arc<str>, wanted: WantedSnapshot, generation: u64 },
    /// Nothing, once the node has waited for the owners of a version of at least this generation.
    Warmed { table: Arc<str>, generation: u64 },
    /// A small object that every node needs, [`Relayed`]. For a root, the caller names one that it has.
    Relay { table: Arc<str>, object: ObjectRef, base: Option<ObjectRef> },
    /// What the node has of an object, as a [`Stock`].
    Holds { table: Arc<str>, object: ObjectRef },
    /// Those of some routed `items` that the node can answer for without the store, and all others of
    /// their tables that it can, as a `Vec<ObjectId>`.
    /// The caller's load may call for it as a replica of a table.
    Copies { items: Vec<ObjectId>, replica_of: Option<ObjectId> },
    /// The bytes in a `range` of an object, if the node's disk has them.
    Chunk { object: ObjectId, range: Range<u64>, urgency: Urgency },
    /// The first few of some `pages` of narrow columns as the node's disk has them, as a `Vec<Option<Bytes>>`.
    Pages { pages: Vec<ObjectId>, urgency: Urgency },
    /// Whether the node can read the table's store.
    ReadsStore { table: Arc<str> },
    /// Whether the node could open the table now, if it did not have it yet.
    Opens { table: Arc<str> },
    /// Nothing, once the node holds its share of what the version adds.
    Prepare { version: VersionName, generation: u64 },
    /// A [`Reply`] with the outcome of `step` on some of the version's segments.
    Search { version: VersionName, segments: Vec<u32>, step: Arc<Step>, may_decline: bool },
    /// A [`Reply`] with the stored bytes of `blocks`, each of the version's run at that index. A
    /// caller that can do without them asks only `if_warm`.
    RunBlocks {
        version: VersionName,
        blocks: Vec<(u32, ObjectId, Block)>,
        may_decline: bool,
        if_warm: bool,
    },
    /// A [`Reply`] with the outcome of a step on each of some `runs`. One that has none leaves the work to its segments.
    SearchRuns { version: VersionName, runs: Vec<RunStep>, query: TextQuery, may_decline: bool },
    /// A [`Reply`] with a report from each of some `copies` of stripes. It is of all
    /// segments, or `only` of some.
    ListCells {
        version: VersionName,
        copies: Vec<u32>,
        search: Arc<CellSearch>,
        only: Option<Vec<u32>>,
        may_decline: bool,
    },
    /// A [`Reply`] with the lowest [`Address`] in each of `segments`, if it has one.
    LowestAddresses { version: VersionName, segments: Vec<u32>, may_decline: bool },
    /// A [`Reply`] with `PackedRows`, in the order asked.
    Rows {
        version: VersionName,
        columns: Selection,
        files: Vec<FileRows>,
        most_bytes: usize,
        /// Whether wide values are left out of the memory cache.
        is_read_once: bool,
        /// Whether they are the few hits of a query that has already waited for the store.
        is_late: bool,
        may_decline: bool,
    },
    /// A `KeyPage` of the result of a subquery that the node has run.
    KeyPage { list: ObjectId, number: u32 },
    /// The [`StoreWait`] of the stage that has this `session`.
    StoreWait { session: u64 },
    /// The node's part of the `Activity`.
    Activity,
    /// How many queries with this `id` the node had, which are now cancelled.
    Cancel { id: String },
}

/// How long a node's part in a stage has been waiting for the store.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreWait {
    /// The wait of the node's oldest read, which may be another query's. Zero if the stage only computes.
    pub oldest_read: Duration,
    /// For so long, each of the stage's searches has waited for reads and got none.
    pub idle: Duration,
}

/// The stored bytes of an object.
#[derive(Debug, Serialize, Deserialize)]
pub enum Relayed {
    Whole(Bytes),
    /// From the caller's base.
    Difference(Bytes),
}

/// What a node's disk has of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stock {
    Whole,
    /// The node is about to copy it, or has yet to plan its disk.
    Coming,
    Lacking,
}

/// Names an index version. A node reads its root only from that table's own index folder.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct VersionName {
    pub table: Arc<str>,
    /// Differs for another table or index of that name.
    pub identity: ObjectId,
    pub root: ObjectRef,
}

/// Columns to fetch.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    pub fields: Vec<i32>,
    /// Whether the snapshot's own schema types them, and not the table's current one.
    pub as_written: bool,
}

/// Rows of one data file, by ascending position.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FileRows {
    /// A segment that lists the file.
    pub segment: u32,
    pub file: Arc<str>,
    pub positions: Vec<u64>,
}

/// One round of a query on the segments.
#[derive(Debug, Serialize, Deserialize)]
pub struct Step {
    /// Steps with one session share what they read, and the matching rows.
    pub session: u64,
    pub matching: Matching,
    pub task: SegmentTask,
    /// The column that this step or the next will group by. It is read along with the postings.
    pub grouped: Option<i32>,
    /// Whether its filter and its words are quick to match.
    pub light: bool,
}

impl Step {
    /// Whether it takes about a millisecond. One node's part of it may, even if the whole does not.
    pub fn is_light(&self) -> bool {
        self.light && self.task.is_light()
    }

    /// The lists of keys that it needs.
    pub fn lists(&self) -> Vec<&NamedList> {
        let mut lists = self.matching.filter.as_ref().map(Predicate::lists).unwrap_or_default();
        match &self.task {
            SegmentTask::Example { filters, .. } => {
                lists.extend(filters.iter().filter_map(Pick::filter).flat_map(Predicate::lists));
            }
            SegmentTask::Tally(it) => lists.extend(it.grouping.iter().flat_map(Grouping::lists)),
            SegmentTask::Select(Selecting::Sought(_, SoughtKeys::Listed(list))) => lists.push(list),
            _ => {}
        }
        lists
    }

    /// The part of it that concerns `segments`.
    pub fn for_segments(self: &Arc<Self>, segments: &[u32]) -> Arc<Self> {
        if let (SegmentTask::Tally(_) | SegmentTask::Clips(_), Some(among)) =
            (&self.task, &self.matching.among)
        {
            let (matching, task) = (self.matching.among(among, segments), self.task.clone());
            return Arc::new(Self { matching, task, ..**self });
        }
        let SegmentTask::Nearest {
            field,
            ref request,
            round:
                ref whole @ (ScanRound::Scan { .. }
                | ScanRound::Look { .. }
                | ScanRound::ScanHidden { .. }),
            ref distinct_by,
            if_warm,
            ref ahead,
        } = self.task
        else {
            return self.clone();
        };
        let (request, distinct_by) = (request.clone(), distinct_by.clone());
        let round = whole.for_segments(segments);
        let sorted = segments.iter().take_while(|_| !ahead.is_empty()).sorted_unstable();
        let ahead = sorted.flat_map(|it| CellId::of_segment(ahead, *it)).copied().collect();
        let task = SegmentTask::Nearest { field, request, round, distinct_by, if_warm, ahead };
        Arc::new(Self { matching: self.matching.clone(), task, ..**self })
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SegmentTask {
    /// For each of the `filters`, up to two [`Example`]s that it picks. Without `reads_store`, there
    /// is no answer unless all that it needs is at hand.
    Example { filters: Vec<Pick>, vectors: UsableVectors, reads_store: bool },
    /// Nothing, once the session has the matching rows for a search of this vector column.
    Prefetch { field: i32 },
    /// For each segment, its index and the live [`Statistics`] of the matching text's columns. If it
    /// `looks_ahead`, the session gets the matching rows in the same wave.
    Statistics { looks_ahead: bool },
    /// What one `round` of a vector search finds in the column `field`. If it reads the store, the
    /// session also gets the ascending cells `ahead`.
    Nearest {
        field: i32,
        request: Request,
        round: ScanRound,
        /// The columns whose values together make a group, if only each group's best row counts.
        distinct_by: Vec<i32>,
        if_warm: bool,
        ahead: Vec<CellId>,
    },
    /// The rows [`Nearby`] that a `sweep` finds. More than `most_listed` are only counted.
    Within { field: i32, sweep: Sweep, most_listed: usize },
    /// What that task says.
    Mine(Arc<MineTask>),
    /// The [`RankedRow`] rows in a `window` of the ranking.
    First { order: Order, window: Window, if_warm: bool },
    /// Each matching row, with its group.
    Test { distinct_by: Option<i32> },
    /// What that task says.
    Clips(ClipTask),
    /// A [`Tally`] of the matching rows.
    Tally(Counting),
    /// The [`SelectedKeys`] of the matching rows.
    Select(Selecting),
    /// For each segment that has a matching row, their number, and the `Extent` of all its rows in each of
    /// these columns.
    Extents(Arc<[i32]>),
}

/// What each row gives as its key.
#[derive(Debug, Clone, Hash, Serialize, Deserialize)]
pub enum Selecting {
    Values(Selected),
    /// Its value in a column, if that is one of those sought.
    Sought(i32, SoughtKeys),
    /// Its values in these columns together, nulls included.
    Tuples(Arc<[i32]>),
}

/// The keys that a [`Selecting`] is limited to.
#[derive(Debug, Clone, Hash, Serialize, Deserialize)]
pub enum SoughtKeys {
    Within(KeyRanges),
    Listed(NamedList),
}

impl SegmentTask {
    /// Whether it takes about a millisecond, given a short filter and few words.
    pub fn is_light(&self) -> bool {
        const LIGHT_DEPTH: usize = 128;
        const LIGHT_EXAMPLES: usize = 16;
        match self {
            Self::Example { filters, .. } => {
                filters.len() <= LIGHT_EXAMPLES
                    && !filters.iter().filter_map(Pick::filter).any(Predicate::scans_keys)
            }
            Self::Prefetch { .. } | Self::Statistics { .. } | Self::Extents(_) => true,
            Self::Nearest { request, round, distinct_by, .. } => {
                request.limit <= LIGHT_DEPTH && distinct_by.is_empty() && round.is_short()
            }
            Self::Within { .. } | Self::Mine(_) | Self::Clips(_) | Self::Select(_) => false,
            Self::First { window: Window { depth, distinct_by, .. }, .. } => {
                *depth <= LIGHT_DEPTH && distinct_by.is_none()
            }
            Self::Test { distinct_by } => distinct_by.is_none(),
            Self::Tally(Counting { facets, distinct_by, grouping, .. }) => {
                facets.is_empty() && distinct_by.is_none() && grouping.is_none()
            }
        }
    }

    /// Whether what some segments give is still right when others are left out.
    pub fn may_be_partial(&self) -> bool {
        match self {
            Self::Nearest { .. } => true,
            Self::Test { .. } => true,
            Self::First { window, .. } => !matches!(window.groups, GroupChoice::Only(_)),
            _ => false,
        }
    }

    /// Whether a node that lacks a copy, and could well afford a larger wave, is to say so instead.
    pub fn is_only_if_warm(&self) -> bool {
        matches!(self, Self::Nearest { if_warm: true, .. } | Self::First { if_warm: true, .. })
    }

    /// How many listed cells it scans.
    pub fn cells(&self) -> usize {
        if let Self::Nearest { round: ScanRound::Scan { cells, .. }, .. } = self {
            cells.len()
        } else {
            0
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Example { .. } => "example",
            Self::Prefetch { .. } => "prefetch",
            Self::Statistics { .. } => "statistics",
            Self::Nearest {
                round: ScanRound::Scan { .. } | ScanRound::ScanHidden { .. } | ScanRound::ScanAll,
                ..
            } => "scan",
            Self::Nearest { .. } | Self::First { .. } => "rank",
            Self::Within { .. } => "within",
            Self::Mine(_) => "mine",
            Self::Clips(ClipTask::List(_)) => "list",
            Self::Clips(ClipTask::Addresses) => "locate",
            Self::Clips(ClipTask::Gaps { .. }) => "align",
            Self::Clips(ClipTask::Sweep(_)) => "sweep",
            Self::Test { .. } => "test",
            Self::Tally(_) => "tally",
            Self::Select(_) => "subquery",
            Self::Extents(_) => "since",
        }
    }
}

/// What a text query asks of one run's postings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunStep {
    pub run: u32,
    /// Those of its segments that count.
    pub segments: Arc<[u32]>,
    pub task: RunTask,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum RunTask {
    /// The same as [`SegmentTask::Statistics`] gives.
    Statistics,
    /// The first `depth` [`RankedRow`] rows by BM25 beyond `after`, whatever the order of their words. A node
    /// that has no copy of the run reads the store only if there is a `cold_depth`, and then gives so many.
    First { statistics: Statistics, after: Option<Place>, depth: usize, cold_depth: Option<usize> },
}

impl RunTask {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Statistics => "statistics",
            Self::First { .. } => "words",
        }
    }
}

/// Which live rows match.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Matching {
    pub filter: Option<Predicate>,
    pub text: Option<TextQuery>,
    /// The rows must have a vector here that can be ranked.
    pub vector: Option<UsableVectors>,
    /// Whether it is enough that either `text` or `vector` holds, as under fusion.
    pub either: bool,
    /// The example rows.
    pub except: Vec<RowId>,
    /// The only rows that may match, in ascending order.
    pub among: Option<Vec<RowId>>,
    /// The data files whose rows are left out, since they cannot be read.
    pub unread: Vec<Arc<str>>,
}

impl Matching {
    /// The same, among those of `rows` that lie in `segments`.
    fn among(&self, rows: &[RowId], segments: &[u32]) -> Self {
        let own = segments.iter().sorted_unstable().flat_map(|&segment| {
            let from = &rows[rows.partition_point(|row| row.segment < segment)..];
            from.iter().take_while(move |row| row.segment == segment)
        });
        let (filter, text, except) = (self.filter.clone(), self.text.clone(), self.except.clone());
        let (among, unread) = (Some(own.copied().collect()), self.unread.clone());
        Self { filter, text, except, among, unread, ..*self }
    }

    /// The text, if no row matches without it.
    pub fn required_text(&self) -> Option<&TextQuery> {
        self.text.as_ref().filter(|_| !self.either)
    }
}

/// The vectors of a column that can hit: those of the length that most have in a version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsableVectors {
    pub field: i32,
    pub dimensions: Option<usize>,
}

impl UsableVectors {
    pub fn of(root: &Root, field: i32) -> Self {
        Self { field, dimensions: root.dimensions.get(&field).copied() }
    }
}

/// A row of one index version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowId {
    pub segment: u32,
    pub number: u32,
}

impl From<RowId> for u64 {
    fn from(row: RowId) -> Self {
        u64::from(row.segment) << 32 | u64::from(row.number)
    }
}

/// A row that `like` or `unlike` picked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Example {
    pub row: RowId,
    pub address: Address,
    pub vector: Option<Approximate>,
    /// What its cell would be without the things in it.
    pub background: Option<Vec<f32>>,
}

/// The rows that may lie within a distance.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Nearby {
    pub rows: usize,
    pub by_file: foldhash::HashMap<Arc<str>, Vec<Near>>,
}

/// A row that may lie within a distance.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Near {
    pub row: RowId,
    pub position: u64,
    pub group: Option<u64>,
    /// Its least and greatest score, for certain.
    pub bounds: (f64, f64),
}

/// What a subquery has found in some segments.
#[derive(Debug, Serialize, Deserialize)]
pub struct SelectedKeys {
    /// How many rows passed its filter.
    pub rows: u64,
    /// Whether one of those has null.
    pub has_null: bool,
    pub keys: KeyList,
}

/// An outcome, and what it took.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reply<T> {
    pub value: T,
    pub cost: Cost,
}

/// What some work asked of the store and the cores.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    pub waves: u32,
    pub requests: u64,
    pub bytes: u64,
    pub search_us: u64,
}

/// Adds work that ran side by side.
impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.waves = self.waves.max(other.waves);
        self.requests += other.requests;
        self.bytes += other.bytes;
        self.search_us += other.search_us;
    }
}
