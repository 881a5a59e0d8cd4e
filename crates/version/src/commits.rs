//! What the commits of planners and commands have in common.

use iceberg::spec::{MAIN_BRANCH, SnapshotRetention};
use iceberg::{TableRequirement, TableUpdate};
use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError, Properties, Table};

use crate::metadata::gaps::is_a_new_head;
use crate::metadata::mark::TagMark;
use crate::metadata::tags::{
    KeptTag, OwnTag, guarded_by, has_an_endless_tag, is_our_name, kept, last_post, new_anchor,
    new_last_guard, tags,
};
use crate::rules::properties;

/// Commits `updates`, and asserts and removes every guard that `table` has. A catalog can assert a
/// tag but not a property, so this is what makes the later of two overlapping commits fail.
/// A table that has a tag of ours [keeps a guard](crate::metadata::gaps).
///
/// A server applies an expiry whatever was tagged since that chose its victims. So one of our tags always
/// stays on a snapshot that has never been without a ref. That is the new guard if it lands on
/// [a new head](is_a_new_head). Otherwise it is an anchor where the last such guard was.
///
/// A guard must not be the only ref either. So it has an anchor beside it where `main` has gone, or could
/// go with no planner to see that.
pub(crate) async fn commit_guarded(
    catalog: &Catalog,
    table: &Table,
    mut updates: Vec<TableUpdate>,
) -> lakepin_lake::Result<Table> {
    let ours = tags(table);
    let mut post = updates.iter().find_map(guarded_by);
    let is_last = post.is_none();
    if is_last && !ours.is_empty() {
        post = last_post(table, is_our_name);
        updates.extend(post.map(new_last_guard));
    }
    let guards = ours.iter().filter(|tag| tag.is_guard).collect_vec();
    let anchors = ours.iter().filter(|tag| tag.is_anchor()).map(OwnTag::removal).collect_vec();
    let (mut requirements, upgrades): (Vec<_>, Vec<_>) = upgrades(table).into_iter().unzip();
    requirements.extend(guards.iter().map(|it| it.assertion()));
    updates.extend(guards.iter().map(|it| it.removal()).chain(upgrades));
    let commit = |more: &[TableRequirement], anchoring: &[TableUpdate]| {
        catalog.commit(table, [&requirements, more].concat(), [&updates, anchoring].concat())
    };
    let is_lone =
        (is_last || table.metadata.current_snapshot().is_none()) && !has_an_endless_tag(table);
    let beside = post.filter(|_| is_lone).map(new_anchor);
    let renewing = [&anchors, beside.as_slice()].concat();
    let lacking = beside.filter(|_| anchors.is_empty());
    if catalog.has_races() || (is_last && ours.is_empty()) {
        return commit(&[], &renewing).await;
    }
    // Without `main`, the last guard goes only together with the other ref on its snapshot.
    let is_safe = post.is_none_or(|id| is_a_new_head(table, id))
        || (is_last && table.metadata.current_snapshot().is_none());
    if guards.iter().any(|it| Some(it.snapshot_id) == post) {
        return commit(&[], if is_safe { &renewing } else { lacking.as_slice() }).await;
    }
    if is_safe {
        match commit(&[unmoved(table, MAIN_BRANCH)], &renewing).await {
            Err(LakeError::Conflict(_)) if post.is_some() => {}
            outcome => return outcome,
        }
    }
    let last = ours.iter().filter(|tag| anchors.is_empty() && (tag.is_guard || guards.is_empty()));
    let anchoring = last.map(|tag| tag.snapshot_id).unique().map(new_anchor).collect_vec();
    commit(&[], if anchoring.is_empty() { lacking.as_slice() } else { &anchoring }).await
}

/// Removes all our properties and tags, but for a last guard.
pub(crate) async fn erase(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let updates = [properties::replacing(table, Properties::new()), unpinning(table)].concat();
    commit_guarded(catalog, table, updates).await
}

pub(crate) fn unpinning(table: &Table) -> Vec<TableUpdate> {
    tags(table)
        .iter()
        .filter(|tag| !tag.is_guard && !tag.is_anchor())
        .map(OwnTag::removal)
        .collect()
}

/// The changes that keep the tags of releases up to 0.3.0 from ageing out. Those had no age of their
/// own, and look like an engine's. There are none once a later release has recorded the index.
pub(crate) fn upgrades(table: &Table) -> Vec<(TableRequirement, TableUpdate)> {
    let is_ageless = |tag: &KeptTag| {
        table.refs[&tag.name].retention == SnapshotRetention::Tag { max_ref_age_ms: None }
    };
    let upgrade = |tag: KeptTag| {
        (unmoved(table, &tag.name), endless_tag(&tag.name, tag.snapshot_id, TagMark::PLAIN))
    };
    if !properties::are_before_format_4(table) {
        return Vec::new();
    }
    kept(table).into_iter().filter(is_ageless).map(upgrade).collect()
}

pub(crate) fn endless_tag(name: &str, snapshot_id: i64, mark: TagMark) -> TableUpdate {
    TableUpdate::SetSnapshotRef { ref_name: name.to_owned(), reference: mark.on(snapshot_id) }
}

pub(crate) fn unmoved(table: &Table, name: &str) -> TableRequirement {
    let snapshot_id = table.refs.get(name).map(|found| found.snapshot_id);
    TableRequirement::RefSnapshotIdMatch { r#ref: name.to_owned(), snapshot_id }
}
