//! Goes once through all versions of an index, in search of those that an earlier release made wrong.
//!
//! Planners of format 5 could take one outcome twice. The backfill replaces what is found here, and the
//! loader sees to it that no new version inherits the fault.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_version::{Index, Publisher, Versions};
use tokio::time::sleep;

use super::complain;
use super::damage::SpoiledRoots;
use super::load::{VersionLoader, sound_root};
use crate::Result;
use crate::plan::ledger::Ledger;

/// The pause between looks at whether all have been replaced.
const PAUSE: Duration = Duration::from_secs(5);

/// Adds the suspect versions to `spoiled_roots`, unless an earlier planner saw the last of them go.
pub async fn run(
    loader: &VersionLoader,
    publisher: &Publisher,
    spoiled_roots: &SpoiledRoots,
) -> Infallible {
    let mut audit = Audit { loader, publisher, spoiled_roots, seen: HashSet::new() };
    loop {
        complain("check the versions of an earlier release", audit.round().await);
        sleep(PAUSE).await;
    }
}

struct Audit<'a> {
    loader: &'a VersionLoader,
    publisher: &'a Publisher,
    spoiled_roots: &'a SpoiledRoots,
    /// The roots that it has read.
    seen: HashSet<ObjectId>,
}

impl Audit<'_> {
    async fn round(&mut self) -> Result<()> {
        let site = self.loader.site();
        let Index { table, mut state, .. } = site.index();
        if state.is_audited || state.current.is_none() {
            return Ok(());
        }
        let versions = Versions::load_what_is_left(&mut state, &site.store).await?;
        let (mut last, mut is_clean) = (Ledger::default(), true);
        for entry in state.current.into_iter().chain(versions.retained(&table).into_iter().rev()) {
            if !self.seen.contains(&entry.root.id)
                && let Some(root) = sound_root(site, entry.root).await?
            {
                last = self.loader.ledger(&root, &last).await?.unwrap_or_default();
                if root.repeated().next().is_some() || last.may_have_missed_deletes() {
                    self.spoiled_roots.lock().insert(entry.root.id);
                }
            }
            self.seen.insert(entry.root.id);
            is_clean &= !self.spoiled_roots.lock().contains(&entry.root.id);
        }
        if is_clean {
            self.publisher.note_audited().await?;
        }
        Ok(())
    }
}
