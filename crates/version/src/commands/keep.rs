//! Snapshots that a user keeps under a name: ordinary tags, which every engine's expiry honours, and the
//! notes that say [what they are searched with](crate::index::tags).

use std::sync::Arc;

use iceberg::TableUpdate;
use iceberg::spec::MAIN_BRANCH;
use lakepin_lake::{Catalog, Error as LakeError, Table};

use crate::commands::choosing::finish_choice;
use crate::commands::stamping::{consenting, is_worth_another_try, record_decision};
use crate::commits::{endless_tag, last_pair, reloaded, unmoved, upgrades};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of};
use crate::index::resolution::{Resolution, WantedSnapshot};
use crate::index::resolve::resolve;
use crate::metadata::gaps::SAFE_REMOVAL;
use crate::metadata::seal::TagSeal;
use crate::metadata::tags::{
    OwnTag, guarded_index, is_our_name, last_guard, last_post, may_tag, new_anchor,
    tagged_snapshot, tags,
};
use crate::rules::properties;
use crate::stored::log::versions::Versions;
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;
use crate::witness::{Proof, require_no_clone};

/// Keeps a snapshot that the index serves or will under `name`, and returns its id. That is by default the
/// snapshot of an engine's tag with this name, or else the newest indexed. Asking twice is fine.
///
/// From now on the name has [one definition](first_note). If lakepin may commit, it also sets the tag, with an
/// endless age. If not, an engine must have set it.
pub async fn keep(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    snapshot_id: Option<i64>,
) -> Result<i64> {
    keep_with(catalog, table, name, snapshot_id, false).await
}

/// The same. A user who `needs_no_witness` vouches that the catalog is no clone, whose note would hold for
/// its original.
pub async fn keep_with(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    snapshot_id: Option<i64>,
    needs_no_witness: bool,
) -> Result<i64> {
    if name.is_empty() || name == MAIN_BRANCH || is_our_name(name) {
        return Err(Error::Invalid(format!("{name:?} cannot name a kept snapshot")));
    }
    // A name that has outlived its index can still be given its endless age.
    let named = snapshot_id.filter(|id| tagged_snapshot(table, name) == Some(*id));
    let index = match (Index::load(catalog, &table.name).await, named) {
        (Err(Error::NotIndexed(_)), Some(named)) => {
            let catalog = &require_consent(catalog, table, None).await?;
            return set_tag(catalog, table, None, name, named, None).await.map(|_| named);
        }
        (index, _) => index?,
    };
    require_no_stranger(catalog, &index, needs_no_witness).await?;
    Box::pin(finish_choice(catalog, &index)).await?;
    // The table may have had commits and an expiry while a planner was asked.
    let index = Index::load(catalog, &table.name).await?;
    let tagged = tagged_snapshot(&index.table, name);
    let id = match snapshot_id.or(tagged.filter(|_| index.by_seal(name).is_none())) {
        Some(id) if tagged == Some(id) => id,
        wanted => servable(&index, meant_by(&index, name, wanted)?).await?,
    };
    let committing = check(catalog, &index, name, id).await?;
    let (note, mut record) = write_note(catalog, &index, name, id, committing.is_some()).await?;
    let Some(committing) = committing else { return Ok(id) };
    if let Some(note) = note {
        keep_unless_kept(&mut record, name, note);
    }
    let (recorded, seal) = (index.may_commit().then_some(&record), note.and_then(|it| it.seal));
    match set_tag(&committing, &index.table, recorded, name, id, seal).await {
        // The registry then gets the very decision that the table has recorded.
        Ok(now) if seal_in(&now, name) == seal => {
            confirm(catalog, &index.with_registration(&record), &now, name).await?
        }
        Ok(now) => confirm(catalog, &index, &now, name).await?,
        Err(Error::Lake(error @ LakeError::Denied(_))) if tagged.is_some() && note.is_some() => {
            tracing::warn!(%error, "the name is kept, but its tag stays as the engine has set it");
        }
        Err(Error::Lake(LakeError::Denied(cause))) if tagged.is_none() => {
            return Err(LakeError::Denied(with_an_engine(&cause, &index, name, id)).into());
        }
        Err(error) => return Err(error),
    }
    Ok(id)
}

/// Fails unless `name` can be kept on that snapshot. Returns the catalog that takes its tag, if any.
async fn check(catalog: &Catalog, index: &Index, name: &str, id: i64) -> Result<Option<Catalog>> {
    let table = &index.table;
    require_own(catalog, index).await?;
    let consent = require_consent(catalog, table, Some(index)).await;
    if tagged_snapshot(table, name) == Some(id) {
        return Ok(consent.ok().filter(|_| may_tag(table)));
    }
    require_free(table, name, id)?;
    consent.map(Some).map_err(|why| Error::Invalid(with_an_engine(&why, index, name, id)))
}

fn with_an_engine(why: &impl std::fmt::Display, index: &Index, name: &str, id: i64) -> String {
    format!(
        "lakepin cannot set the tag `{name}`, so set it with an engine and keep it again. In Spark that \
         is: ALTER TABLE {} CREATE TAG `{name}` AS OF VERSION {id}. In PyIceberg: \
         table.manage_snapshots().create_tag({id}, {name:?}).commit(). The cause: {why}",
        index.table.name
    )
}

/// A note holds for every table that the index serves, so neither a copy nor a clone may change it.
async fn require_no_stranger(
    catalog: &Catalog,
    index: &Index,
    needs_no_witness: bool,
) -> Result<()> {
    require_own(catalog, index).await?;
    Box::pin(require_no_clone(catalog, index, Proof::LastResort, needs_no_witness)).await.map(drop)
}

/// Fails for a copy, and at an address that is not bound.
async fn require_own(catalog: &Catalog, index: &Index) -> Result<()> {
    let name = &index.table.name;
    let is_spelling = index.registration.binding.name.as_ref().is_some_and(|it| it.resembles(name));
    if !is_spelling && !index.right(catalog).await?.is_followed() {
        return Err(Error::Invalid(format!(
            "indexers do not follow {name}, which may be a copy: if the index is its own, run `lakepin \
             index bind {name}`"
        )));
    }
    if !index.is_bound() {
        return Err(Error::Invalid(format!(
            "the index of {name} is bound to another catalog address: if this is the same catalog, run \
             `lakepin index bind {name}`, with --add to keep the other address"
        )));
    }
    Ok(())
}

/// What `name` goes on being searched with on that snapshot, if it is served or was kept.
fn standing_note(index: &Index, log: &Versions, name: &str, id: i64) -> Option<TagNote> {
    index.served_tag(log, name).or_else(|| index.registration.notes.by_name(name, id))
}

/// What `name` gets if it has none: the definition of its snapshot, or for an engine's tag the one that serves now.
/// Only the table outlasts a restore, and it does not show which definition a snapshot had. In this way, to repeat
/// the lost commands in their order gives each name what it had.
fn first_note(index: &Index, log: &Versions, name: &str, id: i64) -> Option<TagNote> {
    let present = index.present_note(log, id)?;
    let is_an_engines = tagged_snapshot(&index.table, name) == Some(id);
    Some(match is_an_engines {
        true => TagNote { definition: Some(index.definition().id), ..present },
        false => present,
    })
}

fn keep_unless_kept(index: &mut Registration, name: &str, note: TagNote) {
    if !index.notes.kept_note(name).is_some_and(|it| it.is_like(&note)) {
        index.notes.keep(name, note);
        index.notes.decide_on(name);
    }
}

/// Notes what `name` is to be searched with, and returns that with the registration. It comes before a new
/// tag, so that the planner spares its version, but holds by name only once the table has the tag.
async fn write_note(
    catalog: &Catalog,
    index: &Index,
    name: &str,
    id: i64,
    commits: bool,
) -> Result<(Option<TagNote>, Registration)> {
    let log = Versions::load(&index.state, &index.store).await?;
    let present = first_note(index, &log, name, id);
    if !commits && present.or(standing_note(index, &log, name, id)).is_none() {
        let cause = "is older than the index, so it cannot be searched";
        return Err(Error::NoSuchSnapshot(format!("snapshot {id} {cause}")));
    }
    let write = |stored: &mut Registration| {
        // Of two commands that keep one name at once, the first holds.
        let now = index.with_registration(stored);
        let note = standing_note(&now, &log, name, id).or(present).map(|it| it.sealed(name));
        let note = note.map(|it| *stored.notes.add_tag(name, it));
        if let Some(note) = note.filter(|_| index.table.refs.contains_key(name)) {
            stored.notes.keep(name, note);
            stored.notes.decide_on(name);
        }
        Ok(note)
    };
    let (note, written) = index.amend(catalog, write).await?;
    Ok((note, Arc::unwrap_or_clone(written)))
}

/// Notes that `name` is kept with the seal that its tag has in `table`.
async fn confirm(catalog: &Catalog, index: &Index, table: &Table, name: &str) -> Result<()> {
    let Some((id, seal)) = tagged_snapshot(table, name).zip(seal_in(table, name)) else {
        return Ok(());
    };
    let write = |stored: &mut Registration| {
        let sealed = stored.notes.tags_on(name, id).filter(|it| it.seal == Some(seal));
        if let Some(&note) = sealed.max_by_key(|it| it.holds_by_name) {
            keep_unless_kept(stored, name, note);
        }
        Ok(())
    };
    index.amend(catalog, write).await.map(drop)
}

fn seal_in(table: &Table, name: &str) -> Option<TagSeal> {
    table.refs.get(name).and_then(TagSeal::of)
}

/// The catalog that takes our commits to `table`. Without an `index`, the consent of a dropped one counts.
async fn require_consent(
    catalog: &Catalog,
    table: &Table,
    index: Option<&Index>,
) -> Result<Catalog> {
    let indexes = match index {
        Some(index) => vec![index.registration.clone()],
        None => indexes_of(catalog, table).await?,
    };
    consenting(catalog, table, &indexes).await
}

/// Whether the tag `name` is served already. If not, [`keep`] will give it the snapshot's present definition.
/// Fails if it would not, or would find that the name is taken or its tag cannot be set. It changes nothing.
pub async fn require_keepable(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    snapshot_id: i64,
) -> Result<bool> {
    let Standing::Owns(index) = Index::find(catalog, table.clone()).await? else {
        return Err(Error::NotIndexed(table.name.clone().into()));
    };
    meant_by(&index, name, Some(snapshot_id))?;
    check(catalog, &index, name, snapshot_id).await?;
    let log = Versions::load(&index.state, &index.store).await?;
    let is_served = index.served_tag(&log, name).is_some();
    let notes = index.registration.notes.tags_on(name, snapshot_id);
    let present = index.present_note(&log, snapshot_id).and_then(|it| it.definition);
    if !is_served
        && notes.filter(|it| it.holds_by_name || it.is_kept).any(|it| it.definition != present)
    {
        return Err(Error::Invalid(format!(
            "`{name}` was kept with an earlier definition, and its tag was lost: `lakepin keep` brings it \
             back for --ref, and its --release frees the name"
        )));
    }
    let first = first_note(&index, &log, name, snapshot_id).and_then(|it| it.definition);
    if !is_served && first != present {
        return Err(Error::Invalid(format!(
            "the index was altered after the snapshot of the tag `{name}`, which would get today's definition: \
             run `lakepin keep` with that name, and then search it with --ref"
        )));
    }
    Ok(is_served)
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
    seal: Option<TagSeal>,
) -> Result<Table> {
    let (mut table, found) = (table.clone(), seal_in(table, name));
    let seal = seal.or(found).unwrap_or(TagSeal::PLAIN);
    for tries in 1.. {
        if table.refs.contains_key(name) {
            table = catalog.settled(&table).await?;
        }
        require_free(&table, name, snapshot_id)?;
        // Of two commands that keep one name at once, the first holds.
        if seal_in(&table, name).is_some_and(|it| it == seal || Some(it) != found) {
            break;
        }
        let record = record.filter(|it| properties::stamp(&table) == Some(it.id));
        let record = record.map(|it| properties::stamping(&table, it)).unwrap_or_default();
        // No later commit would make the upgrades, once the record is of today's format.
        let upgrades = upgrades(&table).into_iter().filter(|_| !record.is_empty());
        let (requirements, tags): (_, Vec<_>) =
            upgrades.chain([(unmoved(&table, name), endless_tag(name, snapshot_id, seal))]).unzip();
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

/// Ends the notes of a name, and returns its snapshot. If lakepin may commit, it also removes the tag, so that
/// the snapshot may expire.
pub async fn release(catalog: &Catalog, table: &Table, name: &str) -> Result<i64> {
    release_with(catalog, table, name, false).await
}

/// The same. A user who `needs_no_witness` vouches that the catalog is no clone, whose release would end its
/// original's note.
pub async fn release_with(
    catalog: &Catalog,
    table: &Table,
    name: &str,
    needs_no_witness: bool,
) -> Result<i64> {
    let (mut table, mut index) = (table.clone(), own_index(catalog, table).await?);
    // The upgrade gives a note to a tag that has had none.
    let has_note = |it: &Index| {
        noted_snapshot(it, name).is_some()
            || it.by_seal(name).is_some()
            || !it.registration.is_of_format_7
    };
    let ends_a_note = index.as_ref().is_some_and(has_note);
    if let Some(found) = &index {
        if ends_a_note {
            require_no_stranger(catalog, found, needs_no_witness).await?;
        }
        if Box::pin(finish_choice(catalog, found)).await? || ends_a_note {
            table = reloaded(catalog, &table).await?;
            index = own_index(catalog, &table).await?;
        }
    }
    let table = &table;
    let tagged = tagged_snapshot(table, name).filter(|_| !is_our_name(name));
    let Some(snapshot_id) = tagged.or_else(|| noted_snapshot(index.as_ref()?, name)) else {
        return Err(Error::NoSuchSnapshot(format!("{} keeps no `{name}`", table.name)));
    };
    let noting = index.as_ref().filter(|it| ends_a_note && has_note(it));
    if let Some(index) = noting {
        // Earlier indexers can make this fail, and a release that is refused must leave the tag.
        index.store_upgrade(catalog).await?;
    }
    let committing = match require_consent(catalog, table, index.as_ref()).await {
        Err(why) if noting.is_none() => {
            return Err(Error::Invalid(format!(
                "lakepin cannot remove the tag `{name}`, so use an engine, but {SAFE_REMOVAL}. The \
                 cause: {why}"
            )));
        }
        consent => consent.ok().filter(|_| tagged.is_some()),
    };
    let mut is_gone = tagged.is_none();
    if let Some(committing) = &committing {
        // The name is kept for as long as its tag may be there, unless the catalog never takes our commits.
        match remove_tag(committing, table, name).await {
            Err(Error::Lake(LakeError::Denied(_))) if noting.is_some_and(|it| !it.may_commit()) => {
            }
            outcome => is_gone = outcome.map(|_| true)?,
        }
    }
    let Some(index) = noting else { return Ok(snapshot_id) };
    let end = |stored: &mut Registration| {
        stored.notes.release(name);
        // If the tag stays, not even its seal may lead to its note.
        if let Some(sealed) = index.by_seal(name) {
            stored.notes.add_tag(name, sealed.undecided()).is_void |= !is_gone;
        }
        stored.notes.decide_on(name);
        Ok(())
    };
    let ((), released) = match index.amend(catalog, end).await {
        // The tag has gone, and an index that was dropped meanwhile keeps nothing.
        Err(Error::NotIndexed(_)) if is_gone => return Ok(snapshot_id),
        outcome => outcome?,
    };
    // Without our guard the table has just got a last pair, which that commit would replace by a lone tag.
    if guarded_index(table) == Some(released.id) {
        record_decision(catalog, index, &released).await;
    }
    if is_gone {
        // Another command may have kept the name again in between.
        confirm(catalog, index, &reloaded(catalog, table).await?, name).await?;
    }
    Ok(snapshot_id)
}

async fn own_index(catalog: &Catalog, table: &Table) -> Result<Option<Index>> {
    Ok(match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) => Some(*index),
        _ => None,
    })
}

/// The snapshot of a note of `name` that has not been released.
pub(super) fn noted_snapshot(index: &Index, name: &str) -> Option<i64> {
    let notes = index.registration.notes.tags.get(name)?.iter();
    let noted = notes.filter(|it| it.holds_by_name || it.is_kept).max_by_key(|it| it.is_kept);
    noted.map(|it| it.snapshot_id)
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
        match catalog.commit(&now, requirements, updates).await {
            Err(error) if is_worth_another_try(&error, tries) => {}
            outcome => return Ok(outcome?),
        }
        // The commit may have landed, although its reply did not say so.
        now = catalog.settled(&reloaded(catalog, table).await?).await?;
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
