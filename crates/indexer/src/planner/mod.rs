//! What the one planner of a table does.
//!
//! It keeps no state that it could not read again, so its answer to every surprise (a rollback, a
//! new schema, another planner, a damaged file, an error) is the same: choose a base and start
//! over.
//!
//! Its stages run side by side, and each holds only what it uses: `serve` follows the head, `alter` builds
//! a new definition, `backfill` builds older versions, `damage` and `audit` find those that need repair,
//! `cleaner` deletes what none needs, and `upkeep` keeps the records.

mod alter;
mod announcer;
mod audit;
mod backfill;
mod base;
mod burial;
mod chores;
mod cleaner;
mod comparison;
mod course;
mod coverer;
mod damage;
mod derive;
mod dimensions;
mod dispatcher;
mod draft;
mod first;
mod keys;
mod left_out;
mod lists;
mod load;
mod masks;
mod merger;
mod pipeline;
mod publish;
mod registrar;
mod removed_columns;
mod restore;
mod reuse;
mod segment_reader;
mod serve;
mod staged;
mod supplementer;
mod tasks;
#[cfg(test)]
pub mod testing;
mod tidier;
mod training;
mod transition;
mod unfinished;
mod upkeep;
mod version;
mod way;
mod widener;

use std::sync::Arc;
use std::time::Duration;

use lakepin_version::{Progress, Publisher};
use tokio::sync::mpsc;

use self::alter::Alterer;
use self::backfill::Backfiller;
use self::cleaner::{Cleaner, Deletions};
use self::damage::SpoiledRoots;
use self::dispatcher::Dispatcher;
use self::load::VersionLoader;
use self::serve::HeadFollower;
pub use self::unfinished::Unfinished;
use crate::Result;
use crate::demand::Urgency;
use crate::site::Site;
use crate::work::Exchange;

const PARALLEL_READS: usize = 64;
/// The pause between looks at whether a chore is due.
const CHORE_PAUSE: Duration = Duration::from_secs(1);

/// One turn of one indexer as a table's planner.
pub struct Planner {
    site: Arc<Site>,
    exchange: Arc<Exchange>,
    deletions: Deletions,
    unfinished: Unfinished,
}

impl Planner {
    /// A planner that has not started. It goes on with what the last has left `unfinished`.
    pub fn new(site: Arc<Site>, unfinished: Unfinished) -> Arc<Self> {
        let exchange = Exchange::new(site.clone());
        unfinished.entrust_to(&exchange);
        Arc::new(Self { site, exchange, deletions: Deletions::default(), unfinished })
    }

    /// Plans until failures suggest that another indexer should try.
    pub async fn run(self: Arc<Self>) {
        let Self { site, exchange, deletions, unfinished } = &*self;
        let publisher = &Publisher::new(site.follower.clone(), site.timing);
        let loader = &VersionLoader::new(Dispatcher::new(site.clone(), exchange.clone()));
        let spoiled = &SpoiledRoots::default();
        let (altered, handovers) = mpsc::channel(1);
        let (backfilled, older) = mpsc::channel(1);
        let cleaner = Cleaner { site, exchange, deletions };
        // As one value, their copies would overflow a thread's stack.
        tokio::select! {
            () = Box::pin(HeadFollower { loader, publisher, older, unfinished, spoiled }.run(handovers)) => {}
            () = serve::give_up_without_scratch(site, exchange, publisher) => {}
            never = Box::pin(Alterer { loader, publisher, handovers: altered }.run()) => match never {},
            never = Box::pin(Backfiller::new(loader, spoiled, backfilled).run()) => match never {},
            never = Box::pin(damage::run(site, publisher, spoiled)) => match never {},
            never = Box::pin(audit::run(loader, publisher, spoiled)) => match never {},
            never = Box::pin(cleaner.run(publisher.clone())) => match never {},
            never = Box::pin(upkeep::run(site, publisher)) => match never {},
            never = exchange.keep_tidy() => match never {},
        }
    }

    /// How far the work under way has come.
    pub fn progress(&self) -> Progress {
        let (rows_done, rows) = self.exchange.rows(|it| it == Urgency::Fresh);
        let (background_rows_done, background_rows) = self.exchange.rows(|it| it != Urgency::Fresh);
        let [objects_deleted, objects_to_delete] = *self.deletions.lock();
        Progress {
            rows_done,
            rows,
            background_rows_done,
            background_rows,
            objects_deleted,
            objects_to_delete,
        }
    }
}

fn complain(chore: &str, result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot {chore}");
    }
}
