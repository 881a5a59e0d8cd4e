//! What the commits of planners and commands have in common.

use iceberg::spec::SnapshotRetention;
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::{Catalog, Properties, Table};

use crate::metadata::gaps::leaves_a_gap;
use crate::metadata::mark::TagMark;
use crate::metadata::tags::{
    KeptTag, OwnTag, guard_for_a_gap, is_our_name, kept, sets_a_guard, tags,
};
use crate::rules::properties;

/// Commits `updates`, and asserts and removes every guard that `table` has. A catalog can assert a
/// tag but not a property, so this is what makes the later of two overlapping commits fail.
/// The table is left without a guard only if that [is safe](crate::metadata::gaps).
pub(crate) async fn commit_guarded(
    catalog: &Catalog,
    table: &Table,
    updates: Vec<TableUpdate>,
) -> lakepin_lake::Result<Table> {
    commit_guarded_if(catalog, table, Vec::new(), updates).await
}

/// The same with further `requirements`.
pub(crate) async fn commit_guarded_if(
    catalog: &Catalog,
    table: &Table,
    mut requirements: Vec<TableRequirement>,
    mut updates: Vec<TableUpdate>,
) -> lakepin_lake::Result<Table> {
    let guards: Vec<_> = tags(table).into_iter().filter(|tag| tag.is_guard).collect();
    if !tags(table).is_empty() && !updates.iter().any(sets_a_guard) {
        updates.extend(guard_for_a_gap(table, is_our_name));
        requirements.extend(others_stay(table, is_our_name));
    }
    updates.extend(guards.iter().map(OwnTag::removal));
    let (unchanged, upgrades): (Vec<_>, Vec<_>) = upgrades(table).into_iter().unzip();
    requirements.extend(unchanged.into_iter().chain(guards.iter().map(OwnTag::assertion)));
    catalog.commit(table, requirements, [updates, upgrades].concat()).await
}

/// What a commit must assert if it counts on the tags that are not `going` to cover a gap. Another command
/// may be removing those, and counting on ours.
pub(crate) fn others_stay(table: &Table, going: impl Fn(&str) -> bool) -> Vec<TableRequirement> {
    let is_tag = |name: &str| !table.refs[name].is_branch();
    let has_gap = leaves_a_gap(table, is_tag) || table.metadata.current_snapshot().is_none();
    let staying = table.refs.keys().filter(|name| has_gap && is_tag(name) && !going(name));
    staying.map(|name| unmoved(table, name)).collect()
}

/// Removes all our properties and tags, but for a guard that a gap needs.
pub(crate) async fn erase(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let mut updates = properties::replacing(table, Properties::new());
    updates.extend(tags(table).iter().filter(|tag| !tag.is_guard).map(OwnTag::removal));
    commit_guarded(catalog, table, updates).await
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
