//! Snapshots that a user keeps under a name: ordinary tags, which every engine's expiry honours.

use std::sync::Arc;

use iceberg::TableUpdate;
use iceberg::spec::MAIN_BRANCH;
use lakepin_lake::{Catalog, Table};

use crate::commands::stamping::{consenting, is_worth_another_try, reloaded};
use crate::commits::{endless_tag, last_pair, unmoved, upgrades};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of};
use crate::index::resolution::{Resolution, WantedSnapshot};
use crate::index::resolve::resolve;
use crate::index::tags::TagReader;
use crate::metadata::mark::TagMark;
use crate::metadata::tags::{
    OwnTag, is_our_name, kept, last_guard, last_post, may_tag, new_anchor, tags,
};
use crate::rules::properties;
use crate::stored::log::versions::Versions;
use crate::stored::notes::DoneElsewhere;
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// Tags a snapshot that the index serves or will, by default the newest indexed, and returns its
/// id. A name never moves to another snapshot, and asking twice is fine. From now on the name also
/// keeps the definition that the snapshot is served with.
pub async fn keep(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    snapshot_id: Option<i64>,
) -> Result<i64> {
    if name.is_empty() || name == MAIN_BRANCH || is_our_name(name) {
        return Err(Error::Invalid(format!("{name:?} cannot name a kept snapshot")));
    }
    // A name that has outlived its index can still be given its endless age.
    let named = |table| {
        let tag = kept(table).into_iter().find(|tag| tag.name == name);
        snapshot_id.filter(|id| tag.is_some_and(|tag| tag.snapshot_id == *id))
    };
    let index = match (Index::load(catalog, &table.name).await, named(table)) {
        (Err(Error::NotIndexed(_)), Some(named)) => {
            let catalog = &require_consent(catalog, table, None).await?;
            return set_tag(catalog, table, None, name, named, None).await.map(|_| named);
        }
        (index, _) => index?,
    };
    let table = &index.table;
    let catalog = &require_consent(catalog, table, Some(&index)).await?;
    let snapshot_id = match named(table) {
        Some(named) => named,
        None => servable(&index, meant_by(&index, name, snapshot_id)?).await?,
    };
    require_free(table, name, snapshot_id)?;
    let note = note_for(catalog, &index, name, snapshot_id).await?;
    // The note comes before the tag, so that the planner spares its version.
    let add = |stored: &mut Registration| Ok(note.map(|it| *stored.notes.add_tag(name, it)));
    let mut noted = Arc::unwrap_or_clone(index.amend(catalog, add).await?.1);
    let mark = note.and_then(|it| it.mark);
    owe(&mut noted, name, mark.map(|mark| (snapshot_id, mark)));
    let record = index.may_commit().then_some(&noted);
    let tagged = set_tag(catalog, table, record, name, snapshot_id, mark).await?;
    let is_new = mark_in(table, name) != mark_in(&tagged, name);
    confirm(catalog, &index, &tagged, is_new, name, snapshot_id, mark).await?;
    Ok(snapshot_id)
}

/// Notes that the tag `name`, which the table has had when it was `tagged`, is owed to the user. Unless
/// the tag `is_new`, a clone may share that state of the table with its original.
async fn confirm(
    catalog: &Catalog,
    index: &Index,
    tagged: &Table,
    is_new: bool,
    name: &str,
    snapshot_id: i64,
    mark: Option<TagMark>,
) -> Result<()> {
    let note = |stored: &mut Registration| {
        let is_its = |it: &DoneElsewhere| {
            it.is_of(name, snapshot_id) && it.holds_for(tagged, index.address())
        };
        let is_repeated = !is_new
            && !index.is_bound()
            && stored
                .notes
                .kept_elsewhere
                .iter()
                .any(|it| is_its(it) && it.addresses.iter().eq([index.address()]));
        if !is_repeated {
            forget_elsewhere(stored, index, name);
        }
        stored.notes.released_elsewhere.retain(|it| !is_its(it));
        if index.is_bound() {
            owe(stored, name, mark_in(tagged, name).or(mark).map(|mark| (snapshot_id, mark)));
        } else if !is_repeated {
            // The real table would seem to have lost a tag that only a clone has had.
            let kept =
                DoneElsewhere::new(name, snapshot_id, is_new.then_some(tagged), index.address());
            stored.notes.kept_elsewhere.push(kept);
        }
        stored.notes.forget_idle_releases();
        Ok(())
    };
    index.amend(catalog, note).await.map(drop)
}

/// What the tag is to be searched with. One that the table has, or has lost, goes on as it was.
async fn note_for(
    catalog: &Catalog,
    index: &Index,
    name: &str,
    id: i64,
) -> Result<Option<TagNote>> {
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
    let log = Versions::load(state, store).await?;
    let reader = TagReader::new(index, &log);
    let fresh = reader.fresh(id);
    let present = match table.refs.contains_key(name) {
        true => reader.tag(name).note(),
        false => lost_note(index, name, id, fresh)?,
    };
    Ok(present.or(fresh).map(|note| note.marked(name)))
}

/// What `name` was searched with, if its tag was [lost](Index::lost_tags). Fails if that is in doubt.
fn lost_note(
    index: &Index,
    name: &str,
    id: i64,
    fresh: Option<TagNote>,
) -> Result<Option<TagNote>> {
    if !index.lost_tags().contains(&(name, id)) {
        return Ok(None);
    }
    let notes = &index.registration.notes;
    let is_among = |deeds: &[DoneElsewhere]| deeds.iter().any(|it| it.is_of(name, id));
    // Only a bound address notes which of a name's tags was kept last.
    let is_known = index.is_bound() && !is_among(&notes.kept_elsewhere);
    let mut own =
        notes.tags_on(name, id).filter(|it| it.is_kept || (!is_known && it.mark.is_some()));
    // A release elsewhere may have been this table's, and the name would then get the `fresh` note.
    let fresh = fresh.filter(|_| is_among(&notes.released_elsewhere));
    match own.next().filter(|first| own.chain(&fresh).all(|it| it.definition == first.definition)) {
        Some(&note) => {
            // The mark that earlier releases gave all their tags would not say which note is meant.
            let mark = note.mark.filter(|it| *it != TagMark::PLAIN);
            Ok(note.definition.map(|_| TagNote { mark, ..note }))
        }
        None => Err(Error::Invalid(format!(
            "`{name}` was lost, and it is not known which of the index's definitions is its own: to \
             keep it with its snapshot's present one, first give --release"
        ))),
    }
}

/// Notes which tag of this `name` is owed to the user, if any, by its snapshot and its mark.
fn owe(index: &mut Registration, name: &str, tag: Option<(i64, TagMark)>) {
    for note in index.notes.tags.get_mut(name).into_iter().flatten() {
        note.is_kept =
            tag.is_some_and(|(id, mark)| (id, Some(mark)) == (note.snapshot_id, note.mark));
    }
}

/// An address that is not bound may be a clone's, so it forgets only what is owed to no other.
fn forget_elsewhere(stored: &mut Registration, index: &Index, name: &str) {
    let is_its = |it: &DoneElsewhere| match index.is_bound() {
        true => it.holds_for(&index.table, index.address()),
        false => it.addresses.iter().eq([index.address()]),
    };
    stored.notes.kept_elsewhere.retain(|it| !(it.name == name && is_its(it)));
}

fn mark_in(table: &Table, name: &str) -> Option<TagMark> {
    table.refs.get(name).and_then(TagMark::of)
}

/// Without an `index`, the consent of a dropped one counts.
async fn require_consent(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
) -> Result<Catalog> {
    let indexes = match index {
        Some(index) => vec![index.registration.clone()],
        None => indexes_of(catalog, table).await?,
    };
    consenting(catalog, table, indexes.iter().map(|index| &**index))
}

/// Fails if [`keep`] would find that `name` is taken, or that it may not commit. It changes nothing.
pub async fn require_keepable(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    snapshot_id: i64,
) -> Result<()> {
    let index = match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) => Some(index),
        Standing::Unindexed | Standing::CopyOf(_) => None,
    };
    require_consent(catalog, table, index.as_deref()).await?;
    index.map(|index| meant_by(&index, name, Some(snapshot_id))).transpose()?;
    require_free(table, name, snapshot_id)
}

/// The `wanted` snapshot. A `name` whose tag was [lost](Index::lost_tags) can get only its own back.
fn meant_by(index: &Index, name: &str, wanted: Option<i64>) -> Result<Option<i64>> {
    let lost = index.lost_tags().into_iter().filter(|it| it.0 == name).map(|it| it.1);
    let Some(own) = lost.max_by_key(|&id| Some(id) == wanted) else { return Ok(wanted) };
    let is_retained = index.table.metadata.snapshot_by_id(own).is_some();
    if is_retained && wanted.is_none_or(|id| id == own) {
        return Ok(Some(own));
    }
    Err(Error::Invalid(format!(
        "`{name}` was kept for snapshot {own}{}: to use the name for another, first give --release",
        if is_retained { "" } else { ", which the table no longer has" }
    )))
}

/// Fails unless `table` can get a tag of this `name` on that snapshot, or has it.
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
    mark: Option<TagMark>,
) -> Result<Table> {
    let (mut table, found) = (table.clone(), mark_in(table, name));
    let mark = mark.or(found).unwrap_or(TagMark::PLAIN);
    for tries in 1.. {
        if table.refs.contains_key(name) {
            table = catalog.settled(&table).await?;
        }
        require_free(&table, name, snapshot_id)?;
        // Of two commands that keep one name at once, the first holds.
        if mark_in(&table, name).is_some_and(|it| it == mark || Some(it) != found) {
            break;
        }
        let record = record.filter(|it| properties::stamp(&table) == Some(it.id));
        let record = record.map(|it| properties::stamping(&table, it)).unwrap_or_default();
        // No later commit would make the upgrades, once the record is of today's format.
        let upgrades = upgrades(&table).into_iter().filter(|_| !record.is_empty());
        let (requirements, tags): (_, Vec<_>) =
            upgrades.chain([(unmoved(&table, name), endless_tag(name, snapshot_id, mark))]).unzip();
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
    let noted = index.iter().flat_map(Index::owed_tags).find(|it| it.0 == name).map(|it| it.1);
    let Some(snapshot_id) = tagged.or(noted) else {
        return Err(Error::NoSuchSnapshot(format!("{} keeps no `{name}`", table.name)));
    };
    let mut after = None;
    if tagged.is_some() {
        let catalog = &require_consent(catalog, table, index.as_ref()).await?;
        if let Some(index) = index.as_ref().filter(|_| noted.is_some()) {
            // Earlier indexers can make this fail, and a release that is refused must leave the tag.
            index.store_upgrade(catalog).await?;
        }
        // The name is owed for as long as its tag may be there.
        after = Some(remove_tag(catalog, table, name).await?);
    }
    if let Some(index) = index.as_ref().filter(|_| noted.is_some()) {
        let forgive = |stored: &mut Registration| {
            forget_elsewhere(stored, index, name);
            if index.is_bound() {
                owe(stored, name, None);
            } else {
                let owed = index.owed_tags().into_iter().filter(|it| it.0 == name);
                let release =
                    |(_, id)| DoneElsewhere::new(name, id, after.as_ref(), index.address());
                stored.notes.released_elsewhere.extend(owed.map(release));
                stored.notes.released_elsewhere.dedup();
            }
            stored.notes.forget_idle_releases();
            Ok(())
        };
        match index.amend(catalog, forgive).await {
            // The tag has gone, and an index that was dropped meanwhile owes nothing.
            Err(Error::NotIndexed(_)) if after.is_some() => return Ok(snapshot_id),
            outcome => outcome?,
        };
        // Another command may have kept the name again in between.
        let now = reloaded(catalog, table).await?;
        if let Some(tag) = now.refs.get(name).filter(|it| !it.is_branch()) {
            confirm(catalog, index, &now, true, name, tag.snapshot_id, None).await?;
        }
    }
    Ok(snapshot_id)
}

/// Returns the table without the tag.
async fn remove_tag(catalog: &Catalog, table: &Table, name: &str) -> Result<Table> {
    let (mut now, mut tries) = (table.clone(), 0);
    loop {
        tries += 1;
        let mut updates = vec![TableUpdate::RemoveSnapshotRef { ref_name: name.to_owned() }];
        let mut requirements = vec![unmoved(table, name)];
        let anchor = |id| (!tags(&now).iter().any(OwnTag::is_anchor)).then(|| new_anchor(id));
        if let Some(guard) = last_guard(&now) {
            requirements.push(guard.assertion());
            updates.extend(anchor(guard.snapshot_id));
        } else if tags(&now).iter().all(|tag| tag.expires_at_ms.is_some())
            && let Some(post) = last_post(&now, |it| it == name || is_our_name(it))
        {
            updates.extend(last_pair(post));
        }
        match catalog.commit(table, requirements, updates).await {
            Err(error) if is_worth_another_try(&error, tries) => {}
            outcome => return Ok(outcome?),
        }
        // The commit may have landed, although its reply did not say so.
        now = catalog.settled(&catalog.load(&table.name).await?).await?;
        if !now.refs.contains_key(name) {
            return Ok(now);
        }
    }
}

async fn servable(index: &Index, snapshot_id: Option<i64>) -> Result<i64> {
    let id = snapshot_id.or(index.current().and_then(|entry| entry.snapshot_id));
    let id = id.ok_or_else(|| Error::NoSuchSnapshot("no snapshot is indexed yet".into()))?;
    let snapshot = index.table.metadata.snapshot_by_id(id);
    let is_covered = snapshot.is_some_and(|it| index.latest().covers(&index.table.metadata)(it));
    let cause = match resolve(index, &WantedSnapshot::Exact(id)).await? {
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
