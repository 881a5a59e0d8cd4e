//! What the commits of planners and commands have in common.

use iceberg::spec::SnapshotRetention;
use iceberg::{TableRequirement, TableUpdate};
use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError, Properties, Table};

use crate::metadata::seal::TagSeal;
use crate::metadata::snapshots::order_of;
use crate::metadata::tags::{
    KeptTag, OwnTag, guarded_by, is_our_name, kept, last_guard, last_post, new_anchor,
    new_last_guard, tags,
};
use crate::rules::properties;

/// Commits `updates`, and asserts and removes every guard that `table` has. A catalog can assert a
/// tag but not a property, so this is what makes the later of two overlapping commits fail.
/// A table that has a tag of ours [keeps a last guard](crate::metadata::gaps) if `updates` set no other.
pub(crate) async fn commit_guarded(
    catalog: &Catalog,
    table: &Table,
    mut updates: Vec<TableUpdate>,
) -> lakepin_lake::Result<Table> {
    let ours = tags(table);
    if !ours.is_empty() && updates.iter().find_map(guarded_by).is_none() {
        updates.extend(last_post(table, is_our_name).into_iter().flat_map(last_pair));
    }
    let going = ours.into_iter().filter(|tag| tag.is_guard || tag.is_anchor()).collect_vec();
    commit_without(catalog, table, &going, updates).await
}

/// Removes all our properties, and [leaves a last guard](guard_retirement).
pub(crate) async fn retire(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let (going, pair) = guard_retirement(table);
    let updates = [properties::replacing(table, Properties::new()), pair].concat();
    commit_without(catalog, table, &going, updates).await
}

/// Does only the second.
pub(crate) async fn retire_guard(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let (going, pair) = guard_retirement(table);
    let updates = going.iter().map(OwnTag::removal).chain(pair).collect();
    catalog.commit(table, going.iter().map(OwnTag::assertion).collect(), updates).await
}

/// The guards that go, and the last pair that takes their snapshot. Nothing moves and no pin goes, so an
/// expiry that has begun, or begins later, finds every ref that it may count on.
fn guard_retirement(table: &Table) -> (Vec<OwnTag>, Vec<TableUpdate>) {
    let mut ours = tags(table);
    if last_guard(table).is_some() && ours.iter().any(OwnTag::is_anchor) {
        return Default::default();
    }
    let post =
        ours.iter().max_by_key(|it| (it.is_guard, order_of(&table.metadata, it.snapshot_id)));
    let pair = post.into_iter().flat_map(|it| last_pair(it.snapshot_id)).collect();
    ours.retain(|tag| tag.is_guard);
    (ours, pair)
}

async fn commit_without(
    catalog: &Catalog,
    table: &Table,
    going: &[OwnTag],
    mut updates: Vec<TableUpdate>,
) -> lakepin_lake::Result<Table> {
    let (mut requirements, upgrades): (Vec<_>, Vec<_>) = upgrades(table).into_iter().unzip();
    requirements.extend(going.iter().filter(|it| it.is_guard).map(|it| it.assertion()));
    updates.extend(going.iter().map(|it| it.removal()).chain(upgrades));
    catalog.commit(table, requirements, updates).await
}

/// A last guard and its anchor. With both, the table never has a single ref, even if it loses `main`.
pub(crate) fn last_pair(snapshot_id: i64) -> [TableUpdate; 2] {
    [new_last_guard(snapshot_id), new_anchor(snapshot_id)]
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
        (unmoved(table, &tag.name), endless_tag(&tag.name, tag.snapshot_id, TagSeal::PLAIN))
    };
    if !properties::are_before_format_4(table) {
        return Vec::new();
    }
    kept(table).into_iter().filter(is_ageless).map(upgrade).collect()
}

pub(crate) fn endless_tag(name: &str, snapshot_id: i64, seal: TagSeal) -> TableUpdate {
    TableUpdate::SetSnapshotRef { ref_name: name.to_owned(), reference: seal.on(snapshot_id) }
}

pub(crate) fn unmoved(table: &Table, name: &str) -> TableRequirement {
    let snapshot_id = table.refs.get(name).map(|found| found.snapshot_id);
    TableRequirement::RefSnapshotIdMatch { r#ref: name.to_owned(), snapshot_id }
}

pub(crate) async fn reloaded(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let now = catalog.load(&table.name).await?;
    let is_same = now.metadata.uuid() == table.metadata.uuid();
    is_same.then_some(now).ok_or_else(|| LakeError::NoSuchTable(table.name.clone()))
}
