//! The commits by which commands bring a table in line with the registry.
//!
//! The registry is always written first. If a commit then fails or lands late, the decision holds.

use std::sync::Arc;
use std::time::Duration;

use lakepin_lake::{Catalog, Error as LakeError, Table};

use crate::commits::{commit_guarded, erase, last_pair, reloaded, retire, retire_guard, unmoved};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::consenting::Cleared;
use crate::index::find::{Standing, instance_of};
use crate::metadata::gaps::leaves_a_gap;
use crate::metadata::tags::{
    OwnTag, guard_post, guarded_index, has_a_live_guard, is_our_name, last_guard, last_post,
    may_tag, new_guard, tags,
};
use crate::rules::properties;
use crate::storage::registries::registries_of;
use crate::storage::registry_file::RegistryFile;
use crate::stored::consent::Withheld;
use crate::stored::registry::{Registration, Registry};
use crate::witness::note_database;

/// How often a commit is tried before its caller hears of the failure.
const MAX_TRIES: u32 = 6;
/// A catalog takes no commits if it refuses so many, with this pause between them. One refusal may
/// be a gateway's.
const DENIALS: u32 = 3;
const DENIAL_PAUSE: Duration = Duration::from_secs(1);

pub(crate) fn is_worth_another_try(error: &LakeError, tries: u32) -> bool {
    matches!(error, LakeError::Conflict(_) | LakeError::CommitUnknown(_)) && tries < MAX_TRIES
}

/// `catalog`, with the commits to `table` that one of its `indexes` allows. Fails if none does.
pub(crate) async fn consenting(
    catalog: &Catalog,
    table: &Table,
    indexes: &[Arc<Registration>],
) -> Result<Catalog> {
    let mut withheld = Withheld::NoConsent;
    let cleared = Cleared::default();
    for index in indexes {
        withheld = match index.objection_to_commits(table, catalog.fingerprint()) {
            Some(objection) => objection,
            None if index.has_missed_an_old_engine(table, &cleared).await? => Withheld::OldEngine,
            None => return Ok(index.consenting_after(catalog, cleared)),
        };
    }
    Err(Error::Invalid(withheld.explain(table)))
}

pub(crate) fn may_stamp(catalog: &Catalog, table: &Table, index: &Registration) -> bool {
    index.objection_to_a_stamp(table, catalog.fingerprint()).is_none()
}

/// Whether `table` has the stamp of `index`, or a command at `address` may set it.
pub(crate) fn gets_its_stamp(index: &Registration, table: &Table, address: &str) -> bool {
    properties::stamp(table) == Some(index.id)
        || index.objection_to_a_stamp(table, address).is_none()
}

/// `catalog`, for the one commit by which the operator has lakepin take its traces out of a table. Unless
/// the table `is_own`, it may be a copy, whose commits can cost its original a metadata file.
pub(crate) fn ordered(catalog: &Catalog, is_own: bool) -> Catalog {
    catalog.permitting(move |table| async move {
        Ok((table.deletes_metadata_files() && !is_own).then(|| {
            format!(
                "{} has write.metadata.delete-after-commit.enabled, so a commit could cost a table \
                 that shares its metadata files one of them: turn that property off first",
                table.name
            )
        }))
    })
}

/// The refusal of a command that the stamp of another index stands in the way of.
pub(crate) fn stamp_stays(Table { name, .. }: &Table) -> Error {
    Error::Invalid(format!(
        "{name} has the properties or tags of another index, which only a commit can remove. If it is \
         a copy, `lakepin index commits {name} off` makes that commit. In a clone of the catalog, use an \
         engine, or give the clone its index with `index create --commits`"
    ))
}

/// Notes where `table` lies in an `index` that has just been bound to it. Fails if that cannot be
/// stamped, and the stamp of another index would then hide it.
pub(crate) async fn prepare(
    catalog: &Catalog,
    table: &Table,
    index: &mut Registration,
) -> Result<()> {
    index.notes.homes.insert(table.metadata.location().to_owned());
    note_database(&mut index.notes, catalog, instance_of(catalog, table).await);
    let stays = |stamp: &_| *stamp != index.id && !may_stamp(catalog, table, index);
    let Some(stamp) = properties::stamp(table).filter(stays) else { return Ok(()) };
    let registries = registries_of(catalog, table).await?;
    let counts_in = |registry: &Registry| {
        let stamped = registry.get(stamp).filter(|it| it.is_live());
        stamped.is_some_and(|it| it.binding.has_valid_stamp_at(catalog.fingerprint()))
    };
    if registries.iter().any(|(_, registry)| counts_in(registry)) {
        return Err(stamp_stays(table));
    }
    Ok(())
}

/// Stamps `table` for an `index` that was [prepared](prepare) and registered, through a `catalog` that permits
/// that. Says whether the index now serves the table.
pub(crate) async fn attach(catalog: &Catalog, table: &Table, index: &Registration) -> Result<bool> {
    if may_stamp(catalog, table, index) {
        unless_denied(|| stamp(catalog, table, index)).await?;
    }
    is_attached(catalog, table, index).await
}

/// The same for the command that has just given `index` its consent, and so may stamp a table that has no stamp.
/// If the catalog refuses that, the index expects none.
pub(crate) async fn attach_anew(
    catalog: &Catalog,
    table: &Table,
    index: &Registration,
) -> Result<bool> {
    let stamping = index.stamping(catalog);
    if may_stamp(catalog, table, index)
        && !unless_denied(|| stamp(&stamping, table, index)).await?
        && properties::stamp(table) != Some(index.id)
    {
        let end = |registry: &mut Registry| {
            let is_ours = |it: &&Arc<Registration>| it.binding.commits == index.binding.commits;
            if let Some(stored) = registry.get(index.id).filter(is_ours) {
                let mut refused = Registration::clone(stored);
                refused.choose(index.binding.commits, false);
                registry.put(refused);
            }
            Ok(())
        };
        RegistryFile::beside(table, &index.location).update(end).await?;
    }
    is_attached(catalog, table, index).await
}

async fn is_attached(catalog: &Catalog, table: &Table, index: &Registration) -> Result<bool> {
    let found = Index::find(catalog, catalog.load(&table.name).await?).await?;
    let Standing::Owns(found) = found else { return Ok(false) };
    if found.registration.id == index.id || !found.registration.binding.expects_a_stamp {
        found.leave_pointer(catalog).await;
    }
    Ok(found.registration.id == index.id)
}

/// Has the table of `index` record what was just `decided`, if it gets commits. A planner makes up for a failure.
pub(crate) async fn record_decision(catalog: &Catalog, index: &Index, decided: &Registration) {
    if index.may_commit()
        && let Err(error) = stamp(&decided.consenting(catalog), &index.table, decided).await
    {
        tracing::warn!(%error, "the change holds, but the table does not record it yet");
    }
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

/// Gives `table` the stamp and the record of `index`, through a `catalog` that permits that.
async fn stamp(catalog: &Catalog, table: &Table, index: &Registration) -> lakepin_lake::Result<()> {
    let mut tries = 0;
    loop {
        tries += 1;
        let base = base_of_try(catalog, table, tries).await?;
        if guarded_index(&base).is_some_and(|id| id != index.id) && has_ended(&base, index).await? {
            return Ok(());
        }
        match try_to_stamp(catalog, &base, index).await {
            Err(error) if is_worth_another_try(&error, tries) => {}
            outcome => return outcome,
        }
    }
}

/// Whether `index` was dropped or has lost its table while the command was held up. Its stamp would then take
/// the guard from its successor, whose served snapshots may rest on that.
async fn has_ended(table: &Table, index: &Registration) -> lakepin_lake::Result<bool> {
    let registry = RegistryFile::beside(table, &index.location).read().await;
    let registry = registry.map_err(|error| match error {
        Error::Lake(error) => error,
        other => LakeError::Catalog(other.to_string()),
    })?;
    Ok(registry.get(index.id).is_some_and(|it| !it.is_live() || it.binding.name.is_none()))
}

async fn try_to_stamp(
    catalog: &Catalog,
    table: &Table,
    index: &Registration,
) -> lakepin_lake::Result<()> {
    // Another command may have recorded a later decision while this one was held up.
    let record = properties::record(table).ok().flatten();
    let later = record.filter(|it| it.id == index.id && it.has_news_for(index));
    let updates = properties::stamping(
        table,
        &later.map_or_else(|| index.clone(), |it| index.with_copy(&it)),
    );
    if updates.is_empty() {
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

/// What becomes of our tags when commits end.
#[derive(Clone, Copy)]
pub(crate) enum Parting {
    /// The pins go, and the last guard takes the head. That is safe only with the consent.
    Tidy,
    /// Nothing moves or goes, which is safe beside any expiry.
    InPlace,
    /// The same, but the properties stay.
    GuardOnly,
}

/// Removes those, unless `table` has got the stamp of another index than `of` by now.
pub(crate) async fn strip(
    catalog: &Catalog,
    table: &Table,
    of: Option<lakepin_blocks::ObjectId>,
    parting: Parting,
) -> Result<()> {
    for tries in 1..=MAX_TRIES {
        let table = base_of_try(catalog, table, tries).await?;
        let is_due = match parting {
            Parting::GuardOnly => has_a_live_guard(&table),
            Parting::Tidy | Parting::InPlace => has_traces(&table),
        };
        if !is_due || properties::stamp(&table).is_some_and(|it| Some(it) != of) {
            return Ok(());
        }
        let outcome = match parting {
            Parting::Tidy => erase(catalog, &table).await,
            Parting::InPlace => retire(catalog, &table).await,
            Parting::GuardOnly => retire_guard(catalog, &table).await,
        };
        match outcome {
            Err(error) if !is_worth_another_try(&error, tries) => return Err(error.into()),
            _ => {}
        }
    }
    Err(LakeError::Conflict("the index's properties keep coming back".into()).into())
}

/// Removes the [last guard](last_guard) and our other tags, while no expiry is running. One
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
        let moved = post.filter(|_| has_gap).map(last_pair);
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
