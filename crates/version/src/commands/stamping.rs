//! The commits by which commands bring a table in line with the registry, and the consent to them.
//!
//! The registry is always written first. If a commit then fails or lands late, the decision holds.

use std::time::Duration;

use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Error as LakeError, Risk, Table};

use crate::commits::{commit_guarded, erase, unmoved};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of};
use crate::index::past::has_had_old_trino;
use crate::metadata::gaps::{SAFE_REMOVAL, leaves_a_gap};
use crate::metadata::tags::{
    OwnTag, guard_post, guarded_index, is_our_name, last_guard, last_post, may_tag, new_anchor,
    new_guard, new_last_guard, tags,
};
use crate::rules::properties;
use crate::storage::registries::registries_of;
use crate::storage::registry_file::RegistryFile;
use crate::stored::registry::{Registration, Registry};

/// How often a commit is tried before its caller hears of the failure.
const MAX_TRIES: u32 = 6;
/// A catalog takes no commits if it refuses so many, with this pause between them. One refusal may
/// be a gateway's.
const DENIALS: u32 = 3;
const DENIAL_PAUSE: Duration = Duration::from_secs(1);

pub(crate) fn is_worth_another_try(error: &LakeError, tries: u32) -> bool {
    matches!(error, LakeError::Conflict(_) | LakeError::CommitUnknown(_)) && tries < MAX_TRIES
}

/// Whether `table` needs no consent to commits, or has it through one of its `indexes`.
pub(crate) fn has_consent<'a>(
    catalog: &Catalog,
    table: &Table,
    indexes: impl IntoIterator<Item = &'a Registration> + Clone,
) -> bool {
    let consents = |it: &Registration| it.binding.has_consent(&table.name, catalog.fingerprint());
    risk_of_commits(table, indexes.clone()).is_none()
        && (!table.deletes_metadata_files() || indexes.into_iter().any(consents))
}

fn risk_of_commits<'a>(
    table: &Table,
    indexes: impl IntoIterator<Item = &'a Registration>,
) -> Option<Risk> {
    indexes.into_iter().find_map(|it| it.risk_of_commits(table)).or(table.risk_of_commits)
}

/// The refusal of a commit that lacks the consent.
pub(crate) fn no_consent<'a>(
    table: &Table,
    indexes: impl IntoIterator<Item = &'a Registration>,
    remedy: impl std::fmt::Display,
) -> Error {
    if let Some(risk) = risk_of_commits(table, indexes) {
        return Error::Invalid(format!("lakepin makes no commits to {}, since {risk}", table.name));
    }
    Error::Invalid(format!(
        "{} has write.metadata.delete-after-commit.enabled, so a commit could cost a table that \
         shares its metadata files one of them: {remedy}",
        table.name
    ))
}

/// The same for a commit that would rid `table` of another index's stamp, which an engine can do too.
pub(crate) fn stamp_stays<'a>(
    table: &Table,
    indexes: impl IntoIterator<Item = &'a Registration>,
    remedy: &str,
) -> Error {
    match risk_of_commits(table, indexes).filter(|_| !table.deletes_metadata_files()) {
        Some(risk) => Error::Invalid(format!(
            "{} names another index: if it is a copy or a clone, first remove its properties and tags \
             whose names start with lakepin, with an engine. lakepin makes no commits to it, since {}. \
             If it has such tags, {SAFE_REMOVAL}",
            table.name,
            risk.cause()
        )),
        None => no_consent(table, [], remedy),
    }
}

/// Whether a commit to `table` would run [`Risk::OldTrino`], by its metadata log, its manifest lists or the
/// notes of its indexes.
pub async fn fears_a_past_writer(catalog: &Catalog, table: &Table) -> Result<bool> {
    if !table.fears_old_trino {
        return Ok(false);
    }
    let indexes = indexes_of(catalog, table).await?;
    let is_own = |index: &Registration| {
        index.binding.has_had(&table.name) && index.binding.has_address(catalog.fingerprint())
    };
    let end_of = |index: &Registration| index.ended_at_ms().unwrap_or(i64::MAX);
    let last_end = indexes.iter().filter(|it| is_own(it)).map(|it| end_of(it)).max();
    for index in indexes.iter().filter(|it| it.notes.has_had_old_trino) {
        // Any other may have been this table's under another name, and have passed its note to none.
        let is_a_copys = match last_end.filter(|_| !is_own(index)) {
            Some(last_end) => {
                end_of(index) < last_end || serves_a_twin(catalog, table, index).await
            }
            None => false,
        };
        if !is_a_copys {
            return Ok(true);
        }
    }
    Ok(has_had_old_trino(table).await?
        || table.shows_old_java(table.metadata.snapshots().cloned().collect()).await?)
}

/// Whether `index` is known to belong to another table that exists beside this one.
async fn serves_a_twin(catalog: &Catalog, table: &Table, index: &Registration) -> bool {
    let Some(name) = index.binding.name.as_ref().filter(|_| !index.binding.has_had(&table.name))
    else {
        return false;
    };
    catalog.load(name).await.is_ok_and(|it| it.metadata.uuid() == table.metadata.uuid())
}

/// Settles whether `index`, which has just been bound to `table`, will be stamped. Fails if it cannot
/// be, and the stamp of another index would then hide it.
pub(crate) async fn prepare(
    catalog: &Catalog,
    table: &Table,
    index: &mut Registration,
    allows_commits: bool,
) -> Result<()> {
    index.notes.homes.insert(table.metadata.location().to_owned());
    index.notes.has_had_old_trino |= fears_a_past_writer(catalog, table).await?;
    index.binding.allows_commits = allows_commits;
    let stamp = properties::stamp(table);
    index.binding.is_stamped = has_consent(catalog, table, [&*index]) || stamp == Some(index.id);
    let Some(stamp) = stamp.filter(|_| !index.binding.is_stamped) else { return Ok(()) };
    let registries = registries_of(catalog, table).await?;
    let counts_in = |registry: &Registry| {
        let stamped = registry.get(stamp).filter(|it| it.is_live());
        stamped.is_some_and(|it| it.binding.has_valid_stamp_at(catalog.fingerprint()))
    };
    if registries.iter().any(|(_, registry)| counts_in(registry)) {
        let remedy = "it names another index, which only a commit can change. Turn that property \
                      off, or give --allow-commits if no table shares them";
        return Err(stamp_stays(table, [&*index], remedy));
    }
    Ok(())
}

/// Stamps `table` for an `index` that was [prepared](prepare) and registered, or else registers that
/// the catalog takes no commits. Says whether the index now serves the table.
pub(crate) async fn attach(catalog: &Catalog, table: &Table, index: &Registration) -> Result<bool> {
    if has_consent(catalog, table, [index])
        && !unless_denied(|| stamp(catalog, table, index)).await?
        && properties::stamp(table) != Some(index.id)
    {
        let unstamp = |registry: &mut Registry| {
            if let Some(stored) = registry.get(index.id).filter(|it| it.binding.is_stamped) {
                let mut unstamped = Registration::clone(stored);
                (unstamped.binding.is_stamped, unstamped.revision) = (false, stored.revision + 1);
                registry.put(unstamped);
            }
            Ok(())
        };
        RegistryFile::beside(table, &index.location).update(unstamp).await?;
    }
    let found = Index::find(catalog, catalog.load(&table.name).await?).await?;
    let Standing::Owns(found) = found else { return Ok(false) };
    if found.registration.id == index.id || !found.registration.binding.is_stamped {
        found.leave_pointer(catalog).await;
    }
    Ok(found.registration.id == index.id)
}

/// Whether the catalog takes a commit to `table` that leaves it as it is. The caller must have the consent.
pub(crate) async fn takes_commits(catalog: &Catalog, table: &Table) -> Result<bool> {
    let key = format!("{}trial", properties::PREFIX);
    let updates = &[
        TableUpdate::SetProperties { updates: [(key.clone(), "true".into())].into() },
        TableUpdate::RemoveProperties { removals: vec![key] },
    ];
    let commit = || async move {
        let mut tries = 0;
        loop {
            tries += 1;
            let base = reloaded(catalog, table).await?;
            match catalog.commit(&base, Vec::new(), updates.to_vec()).await {
                Err(error) if is_worth_another_try(&error, tries) => {}
                outcome => return outcome.map(drop),
            }
        }
    };
    unless_denied(commit).await
}

/// Says whether the `commit` was made.
async fn unless_denied<F: Future<Output = lakepin_lake::Result<()>>>(
    commit: impl Fn() -> F,
) -> Result<bool> {
    for denials in 1..=DENIALS {
        match commit().await {
            Err(LakeError::Denied(cause)) => tracing::debug!(cause, "a commit was refused"),
            outcome => return Ok(outcome.map(|()| true)?),
        }
        tokio::time::sleep(DENIAL_PAUSE * u32::from(denials < DENIALS)).await;
    }
    Ok(false)
}

/// Gives `table` the stamp and the record of `index`.
pub(crate) async fn stamp(
    catalog: &Catalog,
    table: &Table,
    index: &Registration,
) -> lakepin_lake::Result<()> {
    let mut tries = 0;
    loop {
        tries += 1;
        let base = base_of_try(catalog, table, tries).await?;
        match try_to_stamp(catalog, &base, index).await {
            Err(error) if is_worth_another_try(&error, tries) => {}
            outcome => return outcome,
        }
    }
}

async fn try_to_stamp(
    catalog: &Catalog,
    table: &Table,
    index: &Registration,
) -> lakepin_lake::Result<()> {
    let record = properties::record(table).ok().flatten();
    let updates = properties::stamping(table, index);
    if updates.is_empty()
        || record.is_some_and(|it| it.id == index.id && it.revision > index.revision)
    {
        return Ok(());
    }
    // Only the planner may move its guard, which protects the snapshots that are being served.
    if guarded_index(table) == Some(index.id) {
        let guards = tags(table).iter().filter(|tag| tag.is_guard).map(OwnTag::assertion).collect();
        return catalog.commit(table, guards, updates).await.map(drop);
    }
    // Where indexers make no commits, a guard would never move, and would keep its snapshot for ever.
    if let Some(post) = guard_post(table).filter(|_| may_tag(table))
        && catalog.checks_commits(&table.name).await?
    {
        let guard = new_guard(index.id, 1, post);
        match commit_guarded(catalog, table, [updates.clone(), vec![guard]].concat()).await {
            Err(LakeError::Denied(cause)) => tracing::debug!(cause, "a tag was refused"),
            outcome => return outcome.map(drop),
        }
    }
    commit_guarded(catalog, table, updates).await.map(drop)
}

/// Whether `table` has any property or tag of an index.
pub(crate) fn has_traces(table: &Table) -> bool {
    has_properties(table) || (!tags(table).is_empty() && last_guard(table).is_none())
}

fn has_properties(table: &Table) -> bool {
    table.metadata.properties().keys().any(|key| key.starts_with(properties::PREFIX))
}

/// Removes those, unless `table` has got the stamp of another index than `of` by now.
pub(crate) async fn strip(
    catalog: &Catalog,
    table: &Table,
    of: Option<lakepin_blocks::ObjectId>,
) -> Result<()> {
    for tries in 1..=MAX_TRIES {
        let table = base_of_try(catalog, table, tries).await?;
        if !has_traces(&table) || properties::stamp(&table).is_some_and(|it| Some(it) != of) {
            return Ok(());
        }
        match erase(catalog, &table).await {
            Err(error) if !is_worth_another_try(&error, tries) => return Err(error.into()),
            _ => {}
        }
    }
    Err(LakeError::Conflict("the index's properties keep coming back".into()).into())
}

/// Removes the [last guard](last_guard) of a table without an index, on which no expiry may be running. One
/// that a gap needs moves to the head instead, so that the next expiry can close the gap.
pub(crate) async fn remove_last_guard(catalog: &Catalog, table: &Table) -> Result<()> {
    let mut tries = 0;
    loop {
        tries += 1;
        let table = &base_of_try(catalog, table, tries).await?;
        let (ours, post) = (tags(table), last_post(table, is_our_name));
        let has_gap = leaves_a_gap(table, is_our_name);
        if has_traces(table) || ours.iter().all(|it| has_gap && Some(it.snapshot_id) == post) {
            return Ok(());
        }
        // The other tags may cover a gap, and a release of one may count on this guard.
        let tags = table.refs.iter().filter(|(_, it)| !it.is_branch());
        let requirements = tags.map(|(name, _)| unmoved(table, name)).collect();
        let moved = post.filter(|_| has_gap).map(|id| [new_last_guard(id), new_anchor(id)]);
        let updates = moved.into_iter().flatten().chain(ours.iter().map(OwnTag::removal)).collect();
        match catalog.commit(table, requirements, updates).await {
            Err(error) if is_worth_another_try(&error, tries) => {}
            outcome => return Ok(outcome.map(drop)?),
        }
    }
}

/// A try after the first may find an earlier one's commit, which counts only once it is settled.
async fn base_of_try(catalog: &Catalog, table: &Table, tries: u32) -> lakepin_lake::Result<Table> {
    let now = reloaded(catalog, table).await?;
    if tries > 1 { catalog.settled(&now).await } else { Ok(now) }
}

pub(crate) async fn reloaded(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let now = catalog.load(&table.name).await?;
    let is_same = now.metadata.uuid() == table.metadata.uuid();
    is_same.then_some(now).ok_or_else(|| LakeError::NoSuchTable(table.name.clone()))
}
