//! Keeps a clone at a bound address from deciding about an index that the original is using, and the
//! original at another address from passing for a clone.
//!
//! No rule can tell such a clone from the original, but a running indexer can: it does not see the
//! clone's commits. So before it changes an index, a command commits a *proof* to its own table, and asks
//! the planner whether that shows. Where it can make no commit, the two compare their catalogs' servers
//! and tables, and without a planner it goes by what the index last saw of both. Unless a commit or a server
//! has shown that they work in one catalog, the decision can be undone for seven days. An indexer whose
//! table may still want a dropped index *objects* to its purge.

use std::time::Duration;

use bytes::Bytes;
use iceberg::TableUpdate;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, FileLook, Instance, Table, TableName};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::commits::reloaded;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::instance_of;
use crate::metadata::lag::{SeenTable, is_older};
use crate::rules::properties;
use crate::rules::properties::PROOF;
use crate::storage::store::{BELL, IndexStore};
use crate::stored::encoding::{WORK_FORMAT, json};
use crate::stored::notes::Notes;
use crate::stored::registry::Registration;
use crate::times::{LEASE_LIFE, LONGEST_CATALOG_LAG};

/// A planner is silent if it was asked so often, and never answered within this time.
const ASKINGS: u32 = 5;
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);
const YES: &[u8] = b"yes";
const FIRST_FORMAT_WITH_ANSWERS: u32 = 5;

/// What the planner says of a command's commit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Testimony {
    /// Its table shows it.
    Seen,
    /// Its table has lacked it for longer than a catalog may lag.
    Unseen,
    /// There is no planner that could answer, or no such commit.
    Absent,
}

/// Whether a command may commit a proof, where the index has the consent.
#[derive(Clone, Copy)]
pub(crate) enum Proof {
    Allowed,
    /// Only to a catalog that shows no [instance](Instance) to compare.
    LastResort,
    Forbidden,
}

/// Fails if our catalog can be told from that of `index`. A command passes this before it changes an index,
/// or upgrades it. Says whether a planner has witnessed that the two are one.
///
/// A user who `needs_no_witness` gets past any doubt, but not past a planner that misses our commit.
pub(crate) async fn require_no_clone(
    catalog: &Catalog,
    index: &Index,
    proof: Proof,
    needs_no_witness: bool,
) -> Result<bool> {
    // The planners of an earlier release cannot answer.
    let can_ask = !index.awaits_upgrade();
    let proves = can_ask
        && index.may_commit()
        && match proof {
            Proof::Allowed => true,
            Proof::LastResort => instance_of(catalog, &index.table).await.is_none(),
            Proof::Forbidden => false,
        };
    if proves && require_witness(&index.registration.consenting(catalog), index).await? {
        return Ok(true);
    }
    match (needs_no_witness, can_ask) {
        (true, _) => Ok(false),
        (false, true) => require_same_catalog(catalog, index).await,
        (false, false) => require_last_seen(catalog, index).await.map(|()| false),
    }
}

/// Says whether a planner of `index` sees a commit to its table, and fails if one does not.
async fn require_witness(catalog: &Catalog, index: &Index) -> Result<bool> {
    match hear(catalog, index, WORK_FORMAT).await? {
        Testimony::Unseen => Err(Error::Invalid(format!(
            "the indexers of {} do not see this catalog's commits, so it may be a clone of theirs: \
             stop them if they work in a clone or an earlier catalog. At another address, `index \
             create` with another --index-location gives a clone an index of its own",
            index.table.name
        ))),
        testimony => Ok(testimony == Testimony::Seen),
    }
}

/// What a planner sees of its catalog. It answers with that if its table shows no proof.
#[derive(Serialize, Deserialize)]
struct Sight {
    instance: Option<Instance>,
    name: TableName,
    table: SeenTable,
    sequence_number: i64,
}

impl Sight {
    /// Whether it can be of a catalog that showed the table as it was `before`, and later as it was `after`.
    fn lies_between(&self, before: &Table, after: &Table) -> bool {
        let is_behind = self.sequence_number < before.metadata.last_sequence_number()
            || (self.table.is_logged_by(before) && self.table != SeenTable::of(before));
        !is_behind
            && !is_older(after, self.sequence_number, Some(&self.table))
            && !self.table.is_passed_by(after)
    }
}

/// Where no commit is a proof: fails if our catalog can be told from that of the planner of `index`, or without
/// one from what the index last saw. Says whether a planner reaches the very [instance](Instance) that we do.
async fn require_same_catalog(catalog: &Catalog, index: &Index) -> Result<bool> {
    let (Index { table, store, .. }, began, mut doubted_since) = (index, Instant::now(), None);
    while store.has_planner().await? {
        let Some(sight) = sight_of(store).await? else {
            if began.elapsed() >= LEASE_LIFE * 2 {
                return Err(silence(table));
            }
            continue;
        };
        let instances = sight.instance.as_ref().zip(instance_of(catalog, table).await);
        if let Some((theirs, ours)) = instances {
            let doubt = || clone_refusal("the indexers reach another server or file");
            return (*theirs == ours).then_some(true).ok_or_else(doubt);
        }
        if sight.lies_between(table, &catalog.load(&table.name).await?) {
            return Ok(false);
        }
        if doubted_since.get_or_insert_with(Instant::now).elapsed() >= LONGEST_CATALOG_LAG {
            return Err(clone_refusal("the indexers see other commits"));
        }
        sleep(PATIENCE).await;
    }
    require_last_seen(catalog, index).await.map(|()| false)
}

/// What the planner says, unless it is silent.
async fn sight_of(store: &IndexStore) -> Result<Option<Sight>> {
    let answer = ask(store, WORK_FORMAT, ObjectId::random()).await?;
    Ok(answer.and_then(|it| serde_json::from_slice(&it).ok()))
}

/// Whether no planner follows the table of `index` under another name than ours, as it would if the rename were a
/// clone's. One at an address that is not bound cannot record the name, so it is asked.
pub(crate) async fn is_rename_seen(catalog: &Catalog, index: &Index) -> Result<bool> {
    let (name, began) = (&index.table.name, Instant::now());
    while index.store.has_planner().await?
        && !Index::load(catalog, name).await?.registration.binding.has_name(name)
        && (index.awaits_upgrade()
            || sight_of(&index.store).await?.is_none_or(|it| it.name != *name))
    {
        if began.elapsed() > LEASE_LIFE + PATIENCE * 2 {
            return Ok(false);
        }
        sleep(PATIENCE / 2).await;
    }
    Ok(true)
}

/// Fails if our catalog can be told from the one that `index` last saw at this address.
async fn require_last_seen(catalog: &Catalog, index: &Index) -> Result<()> {
    let Index { table, state, registration, .. } = index;
    let is_waived = state.generation <= registration.binding.waived_generation;
    // The state was read after the table, so a planner may have written it for a later one.
    if !(is_waived
        || index.changes_catalog()
        || state.is_continued_by(table)
        || state.is_continued_by(&catalog.load(&table.name).await?))
    {
        return Err(clone_refusal("the index has seen a commit that it lacks"));
    }
    let last = registration.notes.databases.get(catalog.fingerprint());
    match last.zip(instance_of(catalog, table).await) {
        Some((last, ours)) if *last != ours.database => {
            Err(clone_refusal("the index was last used with another database"))
        }
        _ => Ok(()),
    }
}

fn clone_refusal(doubt: &str) -> Error {
    Error::Invalid(format!(
        "this catalog may be a clone, since {doubt}: if you know that it is none, give --unwitnessed"
    ))
}

/// Notes the `instance` that `catalog` has shown, for [`require_last_seen`].
pub(crate) fn note_database(notes: &mut Notes, catalog: &Catalog, instance: Option<Instance>) {
    notes.databases.extend(instance.map(|it| (catalog.fingerprint().to_owned(), it.database)));
}

/// The reverse, for a command that takes its table for a clone's. That needs a planner at a bound address
/// that does not see its commits, or else a user who `needs_no_witness` and no planner that does.
pub(crate) async fn require_another_catalog(
    catalog: &Catalog,
    index: &Index,
    needs_no_witness: bool,
) -> Result<()> {
    let (name, format) = (&index.table.name, index.state.earlier_format.unwrap_or(WORK_FORMAT));
    let testimony = match hear(catalog, index, format).await {
        // A clone may have no right to write a question into the original's folder.
        Err(Error::Lake(error @ (LakeError::Denied(_) | LakeError::Store(_)))) => {
            tracing::warn!(%error, "cannot ask the indexers");
            Testimony::Absent
        }
        heard => heard?,
    };
    let Index { state, registration, .. } = Index::load(catalog, name).await?;
    let is_bound = state.planner.is_some_and(|it| registration.binding.has_address(&it));
    let doubt = match testimony {
        Testimony::Seen if is_bound => {
            "this catalog is no clone, since its indexers see our commits"
        }
        Testimony::Seen => "its indexers work in this catalog. If that is a clone, stop them first",
        Testimony::Unseen if is_bound => return Ok(()),
        _ if needs_no_witness => return Ok(()),
        _ => {
            "no indexer at a bound address has confirmed that this catalog is a clone. If you know \
             that it is one, give --unwitnessed"
        }
    };
    Err(Error::Invalid(format!(
        "table {name} already has another index, and {doubt}. To alter or drop the index from another \
         address of its own catalog, run `lakepin index bind {name} --add`"
    )))
}

/// Asks the planner that works in this `format`. A silent one is asked until its lease has lapsed.
async fn hear(catalog: &Catalog, index: &Index, format: u32) -> Result<Testimony> {
    let Index { table, store, .. } = index;
    if format < FIRST_FORMAT_WITH_ANSWERS
        || !store.has_planner().await?
        || !catalog.checks_commits(&table.name).await?
    {
        return Ok(Testimony::Absent);
    }
    let (proof, began, mut doubted_since) = (ObjectId::random(), Instant::now(), None);
    while doubted_since.is_none_or(|since: Instant| since.elapsed() < LONGEST_CATALOG_LAG) {
        let has_landed = match prove(catalog, table, proof).await {
            Err(LakeError::Denied(_)) if doubted_since.is_none() => return Ok(Testimony::Absent),
            // The planner's answer tells whether it has to be repeated.
            Err(LakeError::Conflict(_) | LakeError::CommitUnknown(_))
                if began.elapsed() < LEASE_LIFE * 2 =>
            {
                false
            }
            outcome => outcome.map(|()| true)?,
        };
        match ask(store, format, proof).await?.map(|answer| answer == YES) {
            Some(true) => return Ok(Testimony::Seen),
            None if doubted_since.is_some() => {}
            None if !store.has_planner().await? => return Ok(Testimony::Absent),
            None if began.elapsed() >= LEASE_LIFE * 2 => return Err(silence(table)),
            Some(false) if has_landed => _ = doubted_since.get_or_insert_with(Instant::now),
            _ => {}
        }
    }
    Ok(Testimony::Unseen)
}

fn silence(Table { name, .. }: &Table) -> Error {
    Error::Invalid(format!(
        "an indexer works on the index of {name}, but does not say whether it sees this catalog's \
         commits: read its log, or stop it"
    ))
}

async fn prove(catalog: &Catalog, table: &Table, proof: ObjectId) -> lakepin_lake::Result<()> {
    let table = &reloaded(catalog, table).await?;
    if shows(table, proof) {
        return Ok(());
    }
    let updates = [(PROOF.to_owned(), proof.to_string())].into();
    catalog.commit(table, Vec::new(), vec![TableUpdate::SetProperties { updates }]).await.map(drop)
}

fn shows(table: &Table, proof: ObjectId) -> bool {
    table.metadata.properties().get(PROOF) == Some(&proof.to_string())
}

/// It asks again and again, so that neither a failed request of the planner nor a pause of this process
/// passes for the planner's silence.
async fn ask(store: &IndexStore, format: u32, proof: ObjectId) -> Result<Option<Bytes>> {
    let (storage, folder) = (store.storage(), store.work_location_of(format));
    let [question, answer] = ["question", "answer"].map(|it| format!("{folder}/{proof}.{it}"));
    for _ in 0..ASKINGS {
        storage.put(&question, Bytes::new()).await?;
        storage.put_shared(&format!("{folder}/{BELL}"), Bytes::new()).await?;
        let until = Instant::now() + PATIENCE;
        while Instant::now() < until {
            sleep(POLL).await;
            if let FileLook::Changed(bytes, _) = storage.get_if_changed(&answer, None).await? {
                storage.delete(&answer).await?;
                return Ok(Some(bytes));
            }
        }
    }
    storage.delete(&question).await?;
    Ok(None)
}

/// The proof that a file of the indexers' folder asks about, if it is a question.
pub(crate) fn asked_in(name: &str) -> Option<ObjectId> {
    name.strip_suffix(".question")?.parse().ok()
}

/// Tells the command that has asked with `proof` what we see. `table` was read after the question.
pub(crate) async fn answer(
    catalog: &Catalog,
    table: &Table,
    store: &IndexStore,
    proof: ObjectId,
) -> Result<()> {
    let answer = match shows(table, proof) {
        true => Bytes::from_static(YES),
        false => Bytes::from(json(&Sight {
            instance: instance_of(catalog, table).await,
            name: table.name.clone(),
            table: SeenTable::of(table),
            sequence_number: table.metadata.last_sequence_number(),
        })),
    };
    store.storage().delete(&file(store, proof, "question")).await?;
    Ok(store.storage().put(&file(store, proof, "answer"), answer).await?)
}

/// Renews or withdraws an `indexer`'s objection to the purge of a `dropped` index, and says whether it
/// stands. It does unless the drop has removed the stamp from that indexer's own `table`, or if there was
/// none, was made in that indexer's own instance of the catalog.
pub(crate) async fn object(
    catalog: &Catalog,
    table: &Table,
    dropped: &Registration,
    indexer: ObjectId,
) -> Result<bool> {
    if !was_its_table(catalog, table, dropped).await? {
        return Ok(false);
    }
    let store = IndexStore::new(table, dropped.latest());
    let objection = file(&store, indexer, "objection");
    let stands = match properties::stamp(table) {
        stamp if stamp == Some(dropped.id) => true,
        _ if !dropped.binding.expects_a_stamp => {
            dropped.dropped_in.is_none() || dropped.dropped_in != instance_of(catalog, table).await
        }
        // The clone may have gone on to declare an index, which our planner has stamped.
        Some(_) => dropped.is_unwitnessed && store.storage().size(&objection).await?.is_some(),
        None => false,
    };
    match stands {
        true => store.storage().put(&objection, Bytes::new()).await?,
        false => withdraw(table, dropped, indexer).await?,
    }
    Ok(stands)
}

pub(crate) async fn withdraw(
    table: &Table,
    dropped: &Registration,
    indexer: ObjectId,
) -> Result<()> {
    let store = IndexStore::new(table, dropped.latest());
    Ok(store.storage().delete(&file(&store, indexer, "objection")).await?)
}

/// The clone may have given the index another name first, which no table has in this catalog.
async fn was_its_table(catalog: &Catalog, table: &Table, index: &Registration) -> Result<bool> {
    let binding = &index.binding;
    match &binding.name {
        Some(bound) if *bound == table.name => Ok(true),
        Some(bound) if binding.earlier_names.contains(&table.name) => {
            match catalog.load(bound).await {
                Err(LakeError::NoSuchTable(_)) => Ok(true),
                holder => Ok(holder?.metadata.uuid() != table.metadata.uuid()),
            }
        }
        _ => Ok(false),
    }
}

fn file(store: &IndexStore, id: ObjectId, extension: &str) -> String {
    format!("{}/{id}.{extension}", store.work_location())
}
