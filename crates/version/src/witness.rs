//! Keeps a clone at a bound address from deciding about an index that the original is using.
//!
//! No rule can tell such a clone from the original, but a running indexer can: it does not see the
//! clone's commits. So before an alter or a drop, a command commits a *proof* to its own table, and asks
//! the planner whether that shows. Where there is no such commit or no planner, the decision can be
//! undone for seven days, and an indexer whose table may still want a dropped index *objects* to its purge.

use std::time::Duration;

use bytes::Bytes;
use iceberg::TableUpdate;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, FileLook, Table};
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result};
use crate::index::Index;
use crate::rules::properties;
use crate::rules::properties::PROOF;
use crate::storage::store::IndexStore;
use crate::stored::registry::Registration;
use crate::times::{LEASE_LIFE, LONGEST_CATALOG_LAG};

/// A planner is silent if it was asked so often, and never answered within this time.
const ASKINGS: u32 = 5;
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);
const YES: &[u8] = b"yes";

/// Says whether a planner of the index in `store` sees a commit to `table`, and fails if one does not.
/// A silent one is asked until its lease has lapsed.
pub(crate) async fn require_witness(
    catalog: &Catalog,
    table: &Table,
    store: &IndexStore,
) -> Result<bool> {
    if !store.has_planner().await? || !catalog.checks_commits(&table.name).await? {
        return Ok(false);
    }
    let (proof, began, mut doubted_since) = (ObjectId::random(), Instant::now(), None);
    while doubted_since.is_none_or(|since: Instant| since.elapsed() < LONGEST_CATALOG_LAG) {
        match prove(catalog, table, proof).await {
            Err(LakeError::Denied(_)) if doubted_since.is_none() => return Ok(false),
            // The planner's answer tells whether it has to be repeated.
            Ok(()) | Err(LakeError::Conflict(_) | LakeError::CommitUnknown(_)) => {}
            Err(error) => return Err(error.into()),
        }
        match ask(store, proof).await? {
            Some(true) => return Ok(true),
            None if doubted_since.is_none() && !store.has_planner().await? => return Ok(false),
            None if doubted_since.is_none() && began.elapsed() < LEASE_LIFE * 2 => {}
            None if doubted_since.is_none() => return Err(silence(table)),
            _ => _ = doubted_since.get_or_insert_with(Instant::now),
        }
    }
    Err(Error::Invalid(format!(
        "the indexers of {} do not see this catalog's commits, so it may be a clone of theirs: stop them \
         if they work in a clone or an earlier catalog. At another address, `index create` with another --index-location gives \
         a clone an index of its own",
        table.name
    )))
}

/// The reverse, for a command that takes its table for a clone: fails if the planner of `index` works at
/// another address, and yet sees its commits.
pub(crate) async fn require_another_catalog(catalog: &Catalog, index: &Index) -> Result<()> {
    let Index { table, store, state, .. } = index;
    if state.planner.as_deref() == Some(index.address())
        || !catalog.checks_commits(&table.name).await?
    {
        return Ok(());
    }
    let (proof, began) = (ObjectId::random(), Instant::now());
    while store.has_planner().await? {
        if began.elapsed() > LEASE_LIFE * 2 {
            return Err(silence(table));
        }
        match prove(catalog, table, proof).await {
            Err(LakeError::Denied(_)) => break,
            Err(LakeError::Conflict(_) | LakeError::CommitUnknown(_)) => {
                sleep(PATIENCE).await;
                continue;
            }
            outcome => outcome?,
        }
        match ask(store, proof).await? {
            Some(true) => {
                return Err(Error::Invalid(format!(
                    "table {0} already has another index, and is no clone, since that index's indexers \
                     see this catalog's commits: to alter or drop it from this address, run `lakepin \
                     index bind {0} --add`",
                    table.name
                )));
            }
            Some(false) => break,
            None => {}
        }
    }
    Ok(())
}

fn silence(Table { name, .. }: &Table) -> Error {
    Error::Invalid(format!(
        "an indexer works on the index of {name}, but does not say whether it sees this catalog's \
         commits: read its log, or stop it"
    ))
}

async fn prove(catalog: &Catalog, table: &Table, proof: ObjectId) -> lakepin_lake::Result<()> {
    if shows(&catalog.load(&table.name).await?, proof) {
        return Ok(());
    }
    let updates = [(PROOF.to_owned(), proof.to_string())].into();
    catalog.commit(table, Vec::new(), vec![TableUpdate::SetProperties { updates }]).await.map(drop)
}

/// Whether `table` has the commit of a command that asks with this `proof`.
pub(crate) fn shows(table: &Table, proof: ObjectId) -> bool {
    table.metadata.properties().get(PROOF) == Some(&proof.to_string())
}

/// It asks again and again, so that neither a failed request of the planner nor a pause of this process
/// passes for the planner's silence.
async fn ask(store: &IndexStore, proof: ObjectId) -> Result<Option<bool>> {
    let storage = store.storage();
    let (question, answer) = (file(store, proof, "question"), file(store, proof, "answer"));
    for _ in 0..ASKINGS {
        storage.put(&question, Bytes::new()).await?;
        store.ring().await?;
        let until = Instant::now() + PATIENCE;
        while Instant::now() < until {
            sleep(POLL).await;
            if let FileLook::Changed(bytes, _) = storage.get_if_changed(&answer, None).await? {
                storage.delete(&answer).await?;
                return Ok(Some(bytes == YES));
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

/// Tells the command that has asked with `proof` whether it may go on.
pub(crate) async fn answer(store: &IndexStore, proof: ObjectId, agrees: bool) -> Result<()> {
    store.storage().delete(&file(store, proof, "question")).await?;
    let answer = Bytes::from_static(if agrees { YES } else { b"no" });
    Ok(store.storage().put(&file(store, proof, "answer"), answer).await?)
}

/// Renews or withdraws an `indexer`'s objection to the purge of a `dropped` index, and says whether it
/// stands. It does unless the drop has removed the stamp from that indexer's own `table`.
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
        stamp if stamp == Some(dropped.id) || !dropped.binding.is_stamped => true,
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
