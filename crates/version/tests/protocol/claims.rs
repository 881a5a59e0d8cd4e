//! The snapshots that queries may be reading, whose data files expiry must not free.
//!
//! An expiry may come at any moment, and a user's tag or `main` may go at any moment. So our own tags
//! must keep those files all the time, and not only when the schedule happens to expire.

use lakepin_lake::Table;
use lakepin_version::tags;
use tokio::time::Instant;

use crate::invariants::{HOLD, Verdict, require};
use crate::world::Lake;

#[derive(Default)]
pub struct Claims {
    /// The current version's.
    served: Option<Claim>,
    /// Those of earlier versions, and when they were superseded.
    superseded: Vec<(Claim, Instant)>,
    /// Whether someone has removed our tags since the last version.
    may_be_misled: bool,
}

#[derive(Clone, Copy)]
struct Claim {
    snapshot_id: i64,
    needs_tag: bool,
}

impl Claims {
    /// What is left once someone has removed our tags.
    pub fn forgiven() -> Self {
        Self { may_be_misled: true, ..Self::default() }
    }

    pub fn check(&mut self, lake: &Lake, table: &Table) -> Verdict {
        self.superseded.retain(|(_, since)| since.elapsed() < HOLD);
        // A default query gets a version for a minute after its snapshot was the head.
        let is_fresh = |Claim { snapshot_id, .. }: &Claim| {
            table.metadata.current_snapshot_id() == Some(*snapshot_id)
                || lake.left_head_at[snapshot_id].elapsed() < HOLD
        };
        let superseded = self.superseded.iter().map(|&(claim, _)| claim);
        for Claim { snapshot_id, needs_tag } in superseded.chain(self.served.filter(is_fresh)) {
            let mut retained = table.metadata.snapshots().map(|it| it.snapshot_id());
            let has_files = retained.any(|keeper| lake.has_files_of(keeper, snapshot_id));
            require(has_files, "a snapshot expired under running queries")?;
            let is_safe = !needs_tag || is_tagged(lake, table, snapshot_id);
            require(is_safe, "no tag keeps a snapshot that queries read")?;
        }
        Ok(())
    }

    /// Takes in that a version of the snapshot `new` has replaced one of `old`.
    pub fn supersede(&mut self, lake: &Lake, table: &Table, old: Option<i64>, new: Option<i64>) {
        // Tags that go after a planner's last look, while its write is under way, are not its fault.
        // That excuses one version at most, or a planner that never looked would be excused for ever.
        let is_first = std::mem::take(&mut self.may_be_misled);
        let needs_tag = !is_first || lake.writer_had_seen >= lake.untagged_at;
        let claim = |snapshot_id| Claim { snapshot_id, needs_tag };
        let is_whole =
            |&id: &i64| table.metadata.snapshot_by_id(id).is_some() || is_tagged(lake, table, id);
        self.superseded.extend(old.filter(is_whole).map(|id| (claim(id), Instant::now())));
        self.served = new.map(claim);
    }
}

fn is_tagged(lake: &Lake, table: &Table, id: i64) -> bool {
    tags(table).iter().any(|tag| lake.has_files_of(tag.snapshot_id, id))
}
