//! Finds the version that answers a request for a snapshot.

use iceberg::spec::{MAIN_BRANCH, SnapshotReference};
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};

use crate::lineage::Lineage;
use crate::{Entry, Error, IndexState, IndexStore, Result, Versions};

/// The snapshot that a query asks for.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wanted {
    /// This snapshot or a descendant of it on `main`.
    AtLeast(i64),
    /// Just this snapshot.
    Exact(i64),
    /// The snapshot that this tag or branch points at.
    Ref(String),
}

/// What one state of a table says to a request for a snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    /// This version answers it. For `AtLeast` it is the current one, whose freshness is the
    /// caller's to prove.
    Root(Entry),
    /// No such snapshot or ref is known. A later state of the table may have it.
    Unknown,
    /// Its version is not published yet, or `main` may still take it up from a branch or from
    /// write-audit-publish.
    NotIndexedYet,
    /// `main` has moved to a line that does not hold it.
    Abandoned,
    /// The table no longer retains it. For `AtLeast`: the history between it and the head expired
    /// unseen, so that nothing shows whether the head descends from it.
    Expired,
    /// For `AtLeast`: part of the history has expired, and the indexer has yet to look for it in the
    /// table's earlier metadata files.
    Untraced,
    /// It is older than the index, and will never have a version.
    BeforeIndex,
}

/// Resolves `wanted` against `table`. It reads the log only if the properties do not settle it.
pub async fn resolve(table: &Table, store: &IndexStore, wanted: &Wanted) -> Result<Resolution> {
    let state = IndexState::of(table)?.ok_or_else(|| Error::NotIndexed(table.name.clone()))?;
    let answer = |log: &Versions| {
        let lineage = Lineage { table: &table.metadata, log };
        match wanted {
            Wanted::AtLeast(id) => at_least(table, &state, lineage, *id),
            Wanted::Exact(id) => exact(&state, lineage, *id),
            Wanted::Ref(name) => {
                let implicit = table.metadata.current_snapshot_id().filter(|_| name == MAIN_BRANCH);
                let id = table.refs.get(name).map(|found| found.snapshot_id).or(implicit);
                id.map_or(Resolution::Unknown, |id| exact(&state, lineage, id))
            }
        }
    };
    let recent = Versions::recent(&state);
    let is_on_main = |id| Lineage { table: &table.metadata, log: &recent }.main().contains(id);
    match (answer(&recent), wanted) {
        (found @ Resolution::Root(_), _) => Ok(found),
        (found, Wanted::AtLeast(id)) if is_on_main(id) => Ok(found),
        _ => Ok(answer(&Versions::load(&state, store).await?)),
    }
}

fn exact(state: &IndexState, lineage: Lineage<'_>, id: i64) -> Resolution {
    let Some(snapshot) = lineage.table.snapshot_by_id(id) else {
        let is_known = lineage.link(id).is_some()
            || lineage.log.entry(id).is_some()
            || lineage.table.snapshots().any(|child| child.parent_snapshot_id() == Some(id));
        return if is_known { Resolution::Expired } else { Resolution::Unknown };
    };
    let is_head = lineage.table.current_snapshot_id() == Some(id);
    match lineage.log.entry(id) {
        Some(entry) => Resolution::Root(entry),
        None if is_head || state.definition.covers(snapshot) => Resolution::NotIndexedYet,
        None => Resolution::BeforeIndex,
    }
}

fn at_least(table: &Table, state: &IndexState, lineage: Lineage<'_>, id: i64) -> Resolution {
    let main = lineage.main();
    if let Some(depth) = main.iter().position(|&ancestor| ancestor == id) {
        let is_new_enough =
            |entry: &Entry| entry.snapshot_id.is_some_and(|s| main[..=depth].contains(&s));
        return state
            .current
            .filter(is_new_enough)
            .map_or(Resolution::NotIndexedYet, Resolution::Root);
    }
    let Some(link) = lineage.link(id) else { return Resolution::Unknown };
    let was_on_main = lineage.log.link(id).is_some()
        || table.metadata.history().iter().any(|entry| entry.snapshot_id == id);
    let mut branches = table.refs.values().filter(|found| found.is_branch());
    let snapshot = table.metadata.snapshot_by_id(id);
    let is_staged = snapshot
        .is_some_and(|it| it.summary().additional_properties.contains_key("wap.id"))
        && snapshot.and_then(|it| it.parent_snapshot_id()) == main.first().copied();
    let is_on_branch =
        |branch: &SnapshotReference| lineage.chain(Some(branch.snapshot_id)).contains(&id);
    if !was_on_main && (is_staged || branches.any(is_on_branch)) {
        return Resolution::NotIndexedYet;
    }
    // It is not on the known part of `main`. Could it be further back, beyond a gap?
    let Some(oldest) = main.iter().rev().find_map(|&ancestor| lineage.link(ancestor)) else {
        return Resolution::Abandoned;
    };
    let is_ruled_out = (oldest.parent.is_none() && !oldest.may_be_orphan())
        || link.sequence_number > oldest.sequence_number
        || lineage.chain(Some(id)).last() == main.last();
    match lineage.log.link(oldest.id) {
        _ if is_ruled_out => Resolution::Abandoned,
        Some(_) => Resolution::Expired,
        None => Resolution::Untraced,
    }
}
