//! Keeps the pages of data files' narrow columns on a full disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeCache;

/// A list of files that takes longer to open copies their pages anew, if the disk has dropped them.
const LONGEST_HANDOVER: Duration = Duration::from_secs(5);

/// The claims that lists of files have given up, until other lists with the same files take them over.
/// A merge or a compaction gives most of its files to a new list.
#[derive(Default)]
pub struct Released(HashMap<ObjectId, (Arc<Claim>, Instant)>);

/// For as long as this lasts, the disk evicts none of one file's pages.
pub struct Claim {
    id: ObjectId,
    cache: Arc<NodeCache>,
}

impl Released {
    /// Adds the `claim` of the `file` that is mounted under this name.
    pub fn add(&mut self, file: ObjectId, claim: Arc<Claim>) {
        self.0.insert(file, (claim, Instant::now()));
    }

    pub fn of(&self, file: ObjectId) -> Option<Arc<Claim>> {
        self.0.get(&file).map(|(claim, _)| claim.clone())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ends them, unless some list `is_unopened`, and so neither knows its files nor uses its room.
    pub fn end(&mut self, is_unopened: bool) {
        self.0.retain(|_, (_, at)| is_unopened && at.elapsed() < LONGEST_HANDOVER);
    }
}

impl Claim {
    /// The `pages` need not be written yet. Those of a claim that came later would be the first to go,
    /// since nobody has read them.
    pub fn new(cache: &Arc<NodeCache>, pages: &[ObjectId]) -> Arc<Self> {
        let id = ObjectId::random();
        cache.protect(id, pages.iter().copied());
        Arc::new(Self { id, cache: cache.clone() })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.cache.protect(self.id, []);
    }
}
