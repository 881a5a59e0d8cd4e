//! What the one planner of a table does.
//!
//! It keeps no state that it could not read again, so its answer to every surprise (a rollback, a
//! new schema, another planner, a damaged file, an error) is the same: choose a base and start
//! over.

mod alter;
mod backfill;
mod base;
mod burial;
mod chores;
mod comparison;
mod course;
mod coverer;
mod derive;
mod dimensions;
mod first;
mod herald;
mod keys;
mod lists;
mod load;
mod masks;
mod merger;
mod pipeline;
mod publish;
mod registrar;
mod restore;
mod reuse;
mod serve;
mod staged;
mod supplementer;
mod tasks;
mod tidier;
mod training;
mod transition;
mod upkeep;
mod version;
mod way;
mod widener;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_segment::{RowFinder, RowMap};
use lakepin_version::{Progress, Publisher, Root, Vectors};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::tasks::Tasks;
use crate::Result;
use crate::machine::Urgency;
use crate::plan::contents::Contents;
use crate::plan::shape::Shape;
use crate::site::Site;
use crate::work::Exchange;

const PARALLEL_READS: usize = 64;
/// The row finders that are kept name about this many files at most.
const KEPT_FILE_NAMES: usize = 1 << 19;

/// One turn of one indexer as a table's planner.
pub struct Planner {
    site: Arc<Site>,
    exchange: Arc<Exchange>,
    publisher: Publisher,
    /// For the row maps that were used lately, the files that each names and the way to its rows.
    row_finders: Mutex<HashMap<ObjectId, Arc<RowFinder>>>,
    /// The vectors, by column, of the few segments whose headers had to be read.
    vectors: Mutex<HashMap<ObjectId, BTreeMap<i32, Vectors>>>,
    /// The version that was last read or written. The next is read as its difference from this one.
    nearby: Mutex<Arc<Contents>>,
    /// The roots of older versions that name a damaged object or lack a column.
    spoiled_roots: Mutex<HashSet<ObjectId>>,
}

impl Planner {
    /// A planner that has not started.
    pub fn new(site: Arc<Site>) -> Arc<Self> {
        Arc::new(Self {
            exchange: Exchange::new(site.clone()),
            publisher: Publisher::new(site.follower.clone(), site.timing),
            site,
            row_finders: Mutex::default(),
            vectors: Mutex::default(),
            nearby: Mutex::default(),
            spoiled_roots: Mutex::default(),
        })
    }

    /// Plans until failures suggest that another indexer should try.
    pub async fn run(self: Arc<Self>) {
        let (altered, handovers) = mpsc::channel(1);
        let (backfilled, older) = mpsc::channel(1);
        // As one value, their copies would overflow a thread's stack.
        tokio::select! {
            () = Box::pin(self.serve(handovers, older)) => {}
            () = self.give_up_without_scratch() => {}
            never = self.report_stalls() => match never {},
            never = Box::pin(self.alter(altered)) => match never {},
            never = Box::pin(self.backfill(backfilled)) => match never {},
            never = Box::pin(self.upkeep()) => match never {},
        }
    }

    /// How far the work under way has come.
    pub fn progress(&self) -> Progress {
        let (rows_done, rows) = self.exchange.rows(|it| it == Urgency::Fresh);
        let (background_rows_done, background_rows) = self.exchange.rows(|it| it != Urgency::Fresh);
        Progress { rows_done, rows, background_rows_done, background_rows }
    }

    /// Starts the work for the version with this `root`, in a table that is about like `contents`.
    fn tasks(
        self: &Arc<Self>,
        shape: &Arc<Shape>,
        urgency: Urgency,
        root: &Root,
        contents: &Contents,
    ) -> Tasks {
        let order = root.snapshot.map_or(0, |snapshot| snapshot.sequence_number.unsigned_abs());
        Tasks {
            planner: self.clone(),
            batch: self.exchange.batch(urgency, order),
            shape: shape.clone(),
            dimensions: contents.dimensions.clone(),
            table_rows: contents.live_rows(),
            prefers_large: urgency == Urgency::Background,
            finished: Arc::default(),
        }
    }

    async fn row_finder(&self, row_map: ObjectRef) -> Result<Arc<RowFinder>> {
        if let Some(finder) = self.row_finders.lock().get(&row_map.id) {
            return Ok(finder.clone());
        }
        let opened = self.site.read(row_map, |reads| RowMap::open(reads, row_map)).await?;
        let finder = Arc::new(RowFinder::from(opened));
        let (mut finders, mut names) = (self.row_finders.lock(), 0);
        finders.retain(|_, kept| {
            names += kept.files().len();
            names <= KEPT_FILE_NAMES
        });
        finders.insert(row_map.id, finder.clone());
        Ok(finder)
    }

    /// Notes the newest version, and forgets the row maps that it no longer has.
    fn note_sealed(&self, contents: &Arc<Contents>) {
        *self.nearby.lock() = contents.clone();
        let kept: HashSet<ObjectId> = contents.segments.iter().map(|s| s.row_map.id).collect();
        self.row_finders.lock().retain(|row_map, _| kept.contains(row_map));
    }
}

/// Pauses that grow while a failure lasts.
#[derive(Default)]
pub struct Backoff {
    /// The failures in a row so far.
    pub failures: u32,
}

impl Backoff {
    const FIRST_PAUSE: Duration = Duration::from_millis(250);
    const LONGEST_PAUSE: Duration = Duration::from_secs(10);

    /// Counts a failure and pauses.
    pub async fn wait(&mut self) {
        let pause = Self::FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures));
        self.failures = self.failures.saturating_add(1);
        tokio::time::sleep(pause.min(Self::LONGEST_PAUSE)).await;
    }
}
