//! Keeps a version that has holes for the next try, so that it reads only what is still lacking.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use parking_lot::Mutex;

use super::version::Base;
use crate::site::Site;
use crate::work::Exchange;

/// The last such version of one indexer. It outlasts a turn as the planner, and clones share it.
#[derive(Clone, Default)]
pub struct Unfinished {
    kept: Arc<Mutex<Option<Kept>>>,
    /// How many objects were known to be damaged when this try began.
    damage: usize,
}

struct Kept {
    base: Base,
    damage: usize,
}

impl Unfinished {
    /// The handle of a try that begins now, and any version that it can start from. No version is taken
    /// that may name an object which was found damaged since.
    pub fn begin_try(&self, site: &Site) -> (Self, Option<Base>) {
        let (damage, mut kept) = (site.damaged.borrow().len(), self.kept.lock());
        kept.take_if(|kept| kept.damage != damage);
        (Self { kept: self.kept.clone(), damage }, kept.as_ref().map(|kept| kept.base.fork()))
    }

    /// Keeps the version of this try.
    pub fn keep(&self, base: &Base) {
        let base = base.fork();
        // Later transitions may have added runs of keys, and their batches end with this try.
        let key_runs = base.version.keys.stored().0.into_iter().flatten();
        base.batches.last().expect("every version has a batch").spare(key_runs);
        *self.kept.lock() = Some(Kept { base, damage: self.damage });
    }

    /// How many holes that has.
    pub fn holes(&self) -> usize {
        self.kept.lock().as_ref().map_or(0, |kept| kept.base.version.contents.holes.len())
    }

    /// Lets go of it.
    pub fn clear(&self) {
        self.kept.lock().take();
    }

    /// Has the `exchange` of a new turn spare its work.
    pub fn entrust_to(&self, exchange: &Exchange) {
        self.kept.lock().iter().for_each(|kept| exchange.adopt(&kept.base.batches));
    }

    /// Lets go of it once another planner has served another snapshot.
    pub async fn lapse(&self, site: &Site) -> Infallible {
        let served = || site.state().current.map(|entry| entry.snapshot_id);
        let before = served();
        site.table.subscribe().wait_for(|_| served() != before).await.ok();
        self.clear();
        pending().await
    }
}
