//! Snapshots that a user keeps under a name: ordinary tags, which every engine's expiry honours.

use std::sync::Arc;

use iceberg::spec::{SnapshotReference, SnapshotRetention};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::{Catalog, Table};

use crate::admin::is_worth_another_try;
use crate::copies::spare_others;
use crate::tags::{is_our_name, may_tag};
use crate::{
    Entry, Error, Follower, Index, IndexState, IndexStore, Resolution, Result, Versions, Wanted,
    properties, resolve,
};

/// The maximum age of the refs that have none of their own.
const DEFAULT_AGE_PROPERTY: &str = "history.expire.max-ref-age-ms";
/// A tag without an age of its own would take on whatever default the table gets later.
const ENDLESS: SnapshotRetention = SnapshotRetention::Tag { max_ref_age_ms: Some(i64::MAX) };

/// A tag that is not an indexer's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Kept {
    /// Its name, which a query gives as `ref`.
    pub name: String,
    /// The snapshot that it keeps from expiry.
    pub snapshot_id: i64,
    /// When that snapshot was committed.
    pub committed_at_ms: i64,
    /// When an engine may remove the tag, if ever.
    pub expires_at_ms: Option<i64>,
}

/// The tags of `table` that users or engines have set, by name.
pub fn kept(table: &Table) -> Vec<Kept> {
    let theirs = |(name, found): (&String, &SnapshotReference)| {
        let SnapshotRetention::Tag { max_ref_age_ms } = found.retention else { return None };
        let committed_at_ms = table.metadata.snapshot_by_id(found.snapshot_id)?.timestamp_ms();
        let age_ms = max_ref_age_ms.or(default_age_ms(table));
        (!is_our_name(name)).then(|| Kept {
            name: name.clone(),
            snapshot_id: found.snapshot_id,
            committed_at_ms,
            expires_at_ms: age_ms.and_then(|age_ms| committed_at_ms.checked_add(age_ms)),
        })
    };
    table.refs.iter().filter_map(theirs).collect()
}

/// Tags a snapshot that the index serves or will, by default the newest indexed, and returns its
/// id. A name never moves to another snapshot, and asking twice is fine. From now on the name also
/// keeps the definition that the snapshot is served with.
pub async fn keep(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    snapshot_id: Option<i64>,
) -> Result<i64> {
    if name.is_empty() || name == iceberg::spec::MAIN_BRANCH || is_our_name(name) {
        return Err(Error::Invalid(format!("{name:?} cannot name a kept snapshot")));
    }
    // A name that has outlived its index can still be given its endless age.
    let named = |table| {
        let tag = kept(table).into_iter().find(|tag| tag.name == name);
        snapshot_id.filter(|id| tag.is_some_and(|tag| tag.snapshot_id == *id))
    };
    let follower = match (Follower::open(catalog, &table.name).await, named(table)) {
        (Err(Error::NotIndexed(_)), Some(named)) => {
            spare_others(catalog, table).await?;
            return set_tag(catalog, table, None, name, named).await.map(|()| named);
        }
        (follower, _) => follower?,
    };
    let index = follower.latest();
    let snapshot_id = match named(&index.table) {
        Some(named) => named,
        None => servable(&index, snapshot_id).await?,
    };
    require_bindable(catalog, &index, name, snapshot_id).await?;
    set_tag(catalog, &index.table, Some(&index), name, snapshot_id).await?;
    bind(&follower, name, snapshot_id, !index.table.refs.contains_key(name)).await?;
    Ok(snapshot_id)
}

/// A REST catalog leaves it to its client to repeat a commit that has lost a race.
async fn set_tag(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
    name: &str,
    snapshot_id: i64,
) -> Result<()> {
    let (mut table, mut index) = (table.clone(), index.cloned());
    for tries in 1.. {
        match try_to_set_tag(catalog, &table, index.as_ref(), name, snapshot_id).await {
            Err(Error::Lake(error)) if is_worth_another_try(&error, tries) => {}
            outcome => return outcome,
        }
        table = match &mut index {
            Some(index) => {
                *index = Index::load(catalog, &table.name).await?;
                index.table.clone()
            }
            None => catalog.load(&table.name).await?,
        };
    }
    unreachable!("the tries are counted")
}

async fn try_to_set_tag(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
    name: &str,
    snapshot_id: i64,
) -> Result<()> {
    if !may_tag(table) {
        return Err(Error::Invalid("in S3 Tables, a tag would stop all expiry".into()));
    }
    let existing = table.refs.get(name);
    if let Some(taken) = existing.filter(|it| it.is_branch() || it.snapshot_id != snapshot_id) {
        let id = taken.snapshot_id;
        return Err(Error::Invalid(format!("`{name}` already names snapshot {id}")));
    }
    if existing.is_none_or(|tag| tag.retention != ENDLESS) {
        let record = match index {
            Some(index) => record_for_tag(index, name, snapshot_id).await?,
            None => Vec::new(),
        };
        // No later commit would make the upgrades, once the record is of today's format.
        let upgrades = upgrades(table).into_iter().filter(|_| !record.is_empty());
        let (requirements, tags): (_, Vec<_>) =
            upgrades.chain([(unmoved(table, name), endless_tag(name, snapshot_id))]).unzip();
        let tagged = catalog.commit(table, requirements, [record, tags].concat()).await?;
        if !tagged.refs.contains_key(name) {
            return Err(Error::Invalid("the catalog does not keep tags".into()));
        }
    }
    Ok(())
}

/// The updates that record the state with the new tag, if what that is read with would otherwise be lost
/// with the index's folder. Indexers record it only later, or never where they may not commit.
async fn record_for_tag(index: &Index, name: &str, id: i64) -> Result<Vec<TableUpdate>> {
    let Index { table, state, store, .. } = index;
    let is_its = |record: &IndexState| {
        record.definition.location == state.definition.location && state.seen.is_some()
    };
    let Some(recorded) = properties::recorded(table)?.filter(is_its) else { return Ok(Vec::new()) };
    let log = Versions::load(state, store).await?;
    let irreplaceable = state.irreplaceable(table, Some(id), |id| log.entry(id));
    let is_recorded = |(id, entry): (&i64, &Entry)| {
        recorded.recent.get(id).is_some_and(|it| it.schema_id == entry.schema_id)
    };
    let is_left_behind =
        recorded.current.is_none() || recorded.definition.id != state.definition.id;
    // An alter before the first version retires no definition.
    let is_altered = state.has_several_definitions() || recorded.latest().id != state.latest().id;
    if !(is_altered && is_left_behind) && irreplaceable.iter().all(is_recorded) {
        return Ok(Vec::new());
    }
    // It names no current version, which may never be brought up to date.
    let mut record = IndexState { current: None, error: None, ..state.clone() };
    record.recent.extend(irreplaceable);
    record.note_tags(table, &log);
    if is_altered && !table.refs.contains_key(name) {
        record.note_tag(name.to_owned(), id, table, &log);
    }
    Ok(properties::recording(table, &record, true))
}

/// A planner binds the tags that it sees when it indexes a snapshot again. It reads the table after
/// it learns of an alter, so it can miss a new tag only if the alter came first.
async fn bind(follower: &Follower, name: &str, snapshot_id: i64, is_new: bool) -> Result<()> {
    let stale = follower.latest().state.bound.get(name).copied().filter(|_| is_new);
    let note_in = |state: &IndexState| state.tagged.get(name).copied().filter(|_| is_new);
    let Index { table: before, state, .. } = follower.latest();
    let recorded = properties::recorded(&before)?;
    let stale_notes = [note_in(&state), recorded.as_ref().and_then(note_in)];
    follower.refresh().await?;
    loop {
        let base = follower.latest();
        let mut next = base.state.clone();
        next.bound.retain(|bound, entry| bound != name || Some(*entry) != stale);
        next.tagged.retain(|noted, tagged| noted != name || !stale_notes.contains(&Some(*tagged)));
        let next = with_tags(next, &base.table, &base.store, snapshot_id).await?;
        if next == base.state || follower.replace(&base, next).await? {
            return Ok(());
        }
    }
}

/// `state` with the tags of `table` noted, and with those of one snapshot bound if they need it.
async fn with_tags(
    mut state: IndexState,
    table: &Table,
    store: &IndexStore,
    snapshot_id: i64,
) -> Result<IndexState> {
    let latest = state.latest().id;
    let log = Versions::load(&state, store).await?;
    // The planner that upgrades an earlier format notes all tags.
    if state.seen.is_some() {
        state.note_tags(table, &log);
    }
    if let Some(entry) = log.entry(snapshot_id).filter(|entry| entry.definition != latest) {
        state.bind_tags(entry, table);
    }
    Ok(state)
}

/// Fails before the tag is set if [`bind`] would have to take the index from another planner.
async fn require_bindable(catalog: &Catalog, index: &Index, name: &str, id: i64) -> Result<()> {
    let (mut table, mut next) = (index.table.clone(), index.state.clone());
    if !table.refs.contains_key(name) {
        next.bound.remove(name);
        next.tagged.remove(name);
        Arc::make_mut(&mut table.refs).insert(name.to_owned(), SnapshotReference::new(id, ENDLESS));
    }
    if with_tags(next, &table, &index.store, id).await? != index.state {
        index.require_free_hand(catalog).await?;
    }
    Ok(())
}

/// Removes one of the [`kept`] tags, so that its snapshot may expire.
pub async fn release(catalog: &Catalog, table: &Table, tag: &Kept) -> Result<()> {
    spare_others(catalog, table).await?;
    let update = TableUpdate::RemoveSnapshotRef { ref_name: tag.name.clone() };
    for tries in 1.. {
        match catalog.commit(table, vec![unmoved(table, &tag.name)], vec![update.clone()]).await {
            Ok(_) => break,
            Err(error) if is_worth_another_try(&error, tries) => {}
            Err(error) => return Err(error.into()),
        }
        // The commit may have landed, although its reply did not say so.
        if !catalog.load(&table.name).await?.refs.contains_key(&tag.name) {
            break;
        }
    }
    Ok(())
}

/// The changes that keep the tags of releases up to 0.3.0 from ageing out. Those had no age of their
/// own, and look like an engine's. There are none once a later release has recorded the index.
pub(crate) fn upgrades(table: &Table) -> Vec<(TableRequirement, TableUpdate)> {
    let is_ageless = |tag: &Kept| {
        table.refs[&tag.name].retention == SnapshotRetention::Tag { max_ref_age_ms: None }
    };
    let upgrade = |tag: Kept| (unmoved(table, &tag.name), endless_tag(&tag.name, tag.snapshot_id));
    if !properties::are_before_format_4(table) {
        return Vec::new();
    }
    kept(table).into_iter().filter(is_ageless).map(upgrade).collect()
}

fn endless_tag(name: &str, snapshot_id: i64) -> TableUpdate {
    let reference = SnapshotReference::new(snapshot_id, ENDLESS);
    TableUpdate::SetSnapshotRef { ref_name: name.to_owned(), reference }
}

async fn servable(index: &Index, snapshot_id: Option<i64>) -> Result<i64> {
    let id = snapshot_id.or(index.state.current.and_then(|entry| entry.snapshot_id));
    let id = id.ok_or_else(|| Error::NoSuchSnapshot("no snapshot is indexed yet".into()))?;
    let snapshot = index.table.metadata.snapshot_by_id(id);
    let is_covered =
        snapshot.is_some_and(|it| index.state.definition.covers(&index.table.metadata)(it));
    let cause = match resolve(index, &Wanted::Exact(id)).await? {
        // It gets a version only if it is still the head when an indexer looks.
        Resolution::NotIndexedYet(_) if !is_covered => {
            "is older than the index, so it can be kept only once an indexer has made it searchable"
        }
        Resolution::Root(_) | Resolution::NotIndexedYet(_) => return Ok(id),
        Resolution::BeforeIndex => "is older than the index, so it cannot be searched",
        Resolution::Expired => "has expired",
        _ => "is not one of the table's",
    };
    Err(Error::NoSuchSnapshot(format!("snapshot {id} {cause}")))
}

fn unmoved(table: &Table, name: &str) -> TableRequirement {
    let snapshot_id = table.refs.get(name).map(|found| found.snapshot_id);
    TableRequirement::RefSnapshotIdMatch { r#ref: name.to_owned(), snapshot_id }
}

fn default_age_ms(table: &Table) -> Option<i64> {
    table.metadata.properties().get(DEFAULT_AGE_PROPERTY)?.trim().parse().ok()
}
