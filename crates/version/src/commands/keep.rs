//! Snapshots that a user keeps under a name: ordinary tags, which every engine's expiry honours.

use std::sync::Arc;

use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Table};

use crate::commands::stamping::{has_consent, is_worth_another_try, no_consent, reloaded};
use crate::commits::{ENDLESS, endless_tag, unmoved, upgrades};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::Standing;
use crate::index::resolution::{Resolution, Wanted};
use crate::index::resolve::resolve;
use crate::metadata::milestone::Milestone;
use crate::metadata::tags::{is_our_name, kept, may_tag};
use crate::rules::properties;
use crate::storage::registries::indexes_of;
use crate::stored::log::versions::Versions;
use crate::stored::notes::TagNote;
use crate::stored::registry::Registration;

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
    let index = match (Index::load(catalog, &table.name).await, named(table)) {
        (Err(Error::NotIndexed(_)), Some(named)) => {
            require_consent(catalog, table, None).await?;
            return set_tag(catalog, table, None, name, named).await.map(|_| named);
        }
        (index, _) => index?,
    };
    let table = &index.table;
    require_consent(catalog, table, Some(&index)).await?;
    let snapshot_id = match named(table) {
        Some(named) => named,
        None => servable(&index, snapshot_id).await?,
    };
    require_free(table, name, snapshot_id)?;
    let (mut noted, successor) = note(catalog, &index, name, snapshot_id).await?;
    successor.into_iter().for_each(|note| noted.notes.set_tag(name, note));
    mark(&mut noted, name, Some(snapshot_id));
    let record = index.may_commit().then_some(&noted);
    let tagged = Milestone::of(&set_tag(catalog, table, record, name, snapshot_id).await?);
    let confirm = |stored: &mut Registration| {
        match successor {
            Some(_) => {
                stored.notes.put_removal(name, index.removal(snapshot_id, tagged, successor))
            }
            // A planner may have looked between the note and the tag.
            None => stored.notes.forget_removals(name, snapshot_id, |it| index.is_open_removal(it)),
        }
        // The real table would seem to have lost a tag that only a clone has had.
        if index.is_bound() {
            mark(stored, name, Some(snapshot_id));
        }
        Ok(())
    };
    index.amend(catalog, confirm).await.map(|_| snapshot_id)
}

/// Writes down what the tag is searched with. That comes before the tag, so no alter can get in between.
///
/// An address that is not bound replaces no note. It gets back a successor, which holds only for the tables
/// that descend from the commit of its tag.
async fn note(
    catalog: &Catalog,
    index: &Index,
    name: &str,
    id: i64,
) -> Result<(Registration, Option<TagNote>)> {
    let Index { table, registration, state, store, .. } = index;
    let is_spelling =
        registration.binding.name.as_ref().is_some_and(|it| it.resembles(&table.name));
    if !is_spelling && !index.right(catalog).await?.is_followed() {
        return Err(Error::Invalid(format!(
            "indexers do not follow {0}, which may be a copy: if the index is its own, run `lakepin \
             index bind {0}`",
            table.name
        )));
    }
    let note = index.note_for(id, &Versions::load(state, store).await?);
    let has_its_tag = table.refs.contains_key(name) && index.note_of(name, id).is_some();
    let old = registration.notes.tag(name, id);
    let outdated = old.filter(|old| old.definition.is_none() || (index.is_bound() && !has_its_tag));
    let successor = note.filter(|_| old.is_some() && outdated.is_none() && !has_its_tag);
    let write = |stored: &mut Registration| {
        let present = stored.notes.tag(name, id).map(|it| (it.definition, it.is_kept));
        match note.filter(|_| successor.is_none()) {
            Some(note) if present == outdated.map(|it| (it.definition, it.is_kept)) => {
                index.put_note(&mut stored.notes, name, note);
            }
            Some(note) => stored.notes.add_tag(name, note),
            None => {}
        }
        Ok(())
    };
    Ok((Arc::unwrap_or_clone(index.amend(catalog, write).await?.1), successor))
}

/// Notes which snapshot `name` is owed to the user on, if any.
fn mark(index: &mut Registration, name: &str, id: Option<i64>) {
    let notes = index.notes.tags.get_mut(name).into_iter().flatten();
    notes.for_each(|note| note.is_kept = Some(note.snapshot_id) == id);
}

/// Without an `index`, the consent of a dropped one counts.
async fn require_consent(catalog: &Catalog, table: &Table, index: Option<&Index>) -> Result<()> {
    let (indexes, remedy) = match index {
        Some(index) => (
            vec![index.registration.clone()],
            format!("if none does, run `lakepin index bind {} --allow-commits`", table.name),
        ),
        None => (indexes_of(catalog, table).await?, "change the tag with an engine".to_owned()),
    };
    let is_allowed = has_consent(catalog, table, indexes.iter().map(|index| &**index));
    is_allowed.then_some(()).ok_or_else(|| no_consent(table, remedy))
}

fn require_free(table: &Table, name: &str, snapshot_id: i64) -> Result<()> {
    if !may_tag(table) {
        return Err(Error::Invalid("in S3 Tables, a tag would stop all expiry".into()));
    }
    match table.refs.get(name).filter(|it| it.is_branch() || it.snapshot_id != snapshot_id) {
        Some(it) => {
            Err(Error::Invalid(format!("`{name}` already names snapshot {}", it.snapshot_id)))
        }
        None => Ok(()),
    }
}

/// The same commit brings the table's `record` of the index up to date, so that the tag's note outlasts
/// the registry. Returns the table with the tag.
async fn set_tag(
    catalog: &Catalog,
    table: &Table,
    record: Option<&Registration>,
    name: &str,
    snapshot_id: i64,
) -> Result<Table> {
    let mut table = table.clone();
    for tries in 1.. {
        require_free(&table, name, snapshot_id)?;
        if table.refs.get(name).is_some_and(|tag| tag.retention == ENDLESS) {
            break;
        }
        let record = record.filter(|it| properties::stamp(&table) == Some(it.id));
        let record = record.map(|it| properties::stamping(&table, it)).unwrap_or_default();
        // No later commit would make the upgrades, once the record is of today's format.
        let upgrades = upgrades(&table).into_iter().filter(|_| !record.is_empty());
        let (requirements, tags): (_, Vec<_>) =
            upgrades.chain([(unmoved(&table, name), endless_tag(name, snapshot_id))]).unzip();
        match catalog.commit(&table, requirements, [record, tags].concat()).await {
            Ok(tagged) if tagged.refs.contains_key(name) => return Ok(tagged),
            Ok(_) => return Err(Error::Invalid("the catalog does not keep tags".into())),
            // A REST catalog leaves it to its client to repeat a commit that has lost a race.
            Err(error) if is_worth_another_try(&error, tries) => {}
            Err(error) => return Err(error.into()),
        }
        table = reloaded(catalog, &table).await?;
    }
    Ok(table)
}

/// Removes one of the [`kept`] tags, so that its snapshot may expire, or forgets a
/// [lost](Index::lost_tags) one. Returns its snapshot.
pub async fn release(catalog: &Catalog, table: &Table, name: &str) -> Result<i64> {
    let index = match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) => Some(*index),
        _ => None,
    };
    let tagged = kept(table).into_iter().find(|tag| tag.name == name).map(|tag| tag.snapshot_id);
    let notes = index.iter().flat_map(|index| index.registration.notes.tags.get(name)).flatten();
    let noted = notes.filter(|note| note.is_kept).map(|note| note.snapshot_id).next();
    let Some(snapshot_id) = tagged.or(noted) else {
        return Err(Error::NoSuchSnapshot(format!("{} keeps no `{name}`", table.name)));
    };
    if tagged.is_some() {
        require_consent(catalog, table, index.as_ref()).await?;
    }
    if let Some(index) = index.as_ref().filter(|_| noted.is_some()) {
        let unmark = |stored: &mut Registration| {
            mark(stored, name, None);
            Ok(())
        };
        index.amend(catalog, unmark).await?;
    }
    if tagged.is_some() {
        remove_tag(catalog, table, name).await?;
        let has_note = |it: &Index| it.registration.notes.tag(name, snapshot_id).is_some();
        if let Some(index) = index.filter(has_note)
            && let Err(error) = note_removal(catalog, &index, name, snapshot_id).await
        {
            tracing::warn!(%error, "the tag is gone, but only an indexer will note that");
        }
    }
    Ok(snapshot_id)
}

/// An engine may set the tag anew before a planner has missed it.
async fn note_removal(catalog: &Catalog, index: &Index, name: &str, id: i64) -> Result<()> {
    let table = reloaded(catalog, &index.table).await?;
    if table.refs.contains_key(name) {
        return Ok(());
    }
    let change = |stored: &mut Registration| {
        stored.notes.put_removal(name, index.removal(id, Milestone::of(&table), None));
        Ok(())
    };
    index.amend(catalog, change).await.map(drop)
}

async fn remove_tag(catalog: &Catalog, table: &Table, name: &str) -> Result<()> {
    let update = TableUpdate::RemoveSnapshotRef { ref_name: name.to_owned() };
    for tries in 1.. {
        match catalog.commit(table, vec![unmoved(table, name)], vec![update.clone()]).await {
            Ok(_) => break,
            Err(error) if is_worth_another_try(&error, tries) => {}
            Err(error) => return Err(error.into()),
        }
        // The commit may have landed, although its reply did not say so.
        if !catalog.load(&table.name).await?.refs.contains_key(name) {
            break;
        }
    }
    Ok(())
}

async fn servable(index: &Index, snapshot_id: Option<i64>) -> Result<i64> {
    let id = snapshot_id.or(index.current().and_then(|entry| entry.snapshot_id));
    let id = id.ok_or_else(|| Error::NoSuchSnapshot("no snapshot is indexed yet".into()))?;
    let snapshot = index.table.metadata.snapshot_by_id(id);
    let is_covered = snapshot.is_some_and(|it| index.latest().covers(&index.table.metadata)(it));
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
