//! Turns commits on or off.
//!
//! While an earlier release's indexers work on an index, nothing can be decided in its registry. The choice
//! then waits in a file of its own, and the first indexer of this release carries it out.

use lakepin_lake::{Catalog, Error as LakeError, FileLook, Table, TableName};
use serde::{Deserialize, Serialize};

use crate::commands::bind::load_as_listed;
use crate::commands::deciding::require_right;
use crate::commands::stamping::{
    Parting, attach, has_traces, ordered, prepare, reloaded, remove_last_guard, strip,
};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of};
use crate::index::follower::Follower;
use crate::metadata::gaps::SAFE_REMOVAL;
use crate::metadata::tags::last_guard;
use crate::rules::properties;
use crate::stored::consent::Consent;
use crate::stored::encoding::json;
use crate::stored::registry::Registration;
use crate::witness::{require_last_seen, require_same_catalog};

/// What [`choose_commits`] is asked for.
#[derive(Debug, Clone, Copy, Default)]
pub struct CommitChoice {
    /// Whether lakepin may commit to the table from now on.
    pub commits: bool,
    /// Whether all our tags go as commits end, since the operator knows that no expiry is running.
    pub removes_guard: bool,
    /// Whether the choice is made although the catalog seems to be a clone.
    pub needs_no_witness: bool,
}

/// When a choice takes effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Chosen {
    /// It has.
    Now,
    /// Once the indexers are upgraded.
    AtTheUpgrade,
}

#[derive(Serialize, Deserialize)]
struct WaitingChoice {
    consent: Consent,
}

/// Gives or withdraws the consent to commits. To withdraw it takes one last commit, if the table has
/// properties or a guard of ours. That also rids a table of those of an index that is not its own.
///
/// If the call is interrupted, another finishes it.
pub async fn choose_commits(
    catalog: &Catalog,
    name: &TableName,
    choice: CommitChoice,
) -> Result<Chosen> {
    let table = load_as_listed(catalog, name).await?;
    let (chosen, is_own) = match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) => (choose_for(catalog, &index, choice).await?, true),
        _ if choice.commits || !(has_traces(&table) || last_guard(&table).is_some()) => {
            return Err(Error::NotIndexed(table.name.into()));
        }
        _ => {
            let is_its = |it: &Registration| it.binding.is_to(&table.name, catalog.fingerprint());
            let is_own = indexes_of(catalog, &table).await?.iter().any(|it| is_its(it));
            end_commits(catalog, &table, is_own).await?;
            (Chosen::Now, is_own)
        }
    };
    if choice.removes_guard && chosen == Chosen::Now {
        remove_last_guard(&ordered(catalog, is_own), &table).await?;
    }
    Ok(chosen)
}

async fn choose_for(catalog: &Catalog, index: &Index, choice: CommitChoice) -> Result<Chosen> {
    let (table, consent) = (&index.table, Consent::of(choice.commits, &index.table));
    require_right(catalog, index).await?;
    let is_waiting = match index.store_upgrade(catalog).await {
        Err(Error::InUse(_)) => true,
        stored => stored.map(|()| false)?,
    };
    match (choice.needs_no_witness, is_waiting) {
        (true, _) => {}
        (false, true) => require_last_seen(catalog, index).await?,
        (false, false) => _ = require_same_catalog(catalog, index).await?,
    }
    if !is_waiting {
        index.store.storage().delete(&waiting_file(index)).await?;
        return carry_out(catalog, index, consent).await.map(|()| Chosen::Now);
    }
    index
        .store
        .storage()
        .put(&waiting_file(index), json(&WaitingChoice { consent }).into())
        .await?;
    // Earlier indexers may be withholding their commits, and ours must then come while the operator expects
    // it. If they do commit, they set their guard again. Those without a registry need the properties.
    if !choice.commits && !index.awaits_migration() {
        index.leave_pointer(catalog).await;
        end_commits(catalog, table, true).await?;
    }
    Ok(Chosen::AtTheUpgrade)
}

/// Carries out a choice that has waited for the upgrade. An indexer calls it before it claims the index.
pub async fn finish_choice(follower: &Follower) -> Result<()> {
    let (catalog, index) = (&follower.catalog, follower.latest());
    let binding = &index.registration.binding;
    let is_open = binding.commits == Consent::Unasked || index.awaits_a_choice();
    if !(is_open && binding.is_to(&index.table.name, catalog.fingerprint())) {
        return Ok(());
    }
    let (storage, file) = (index.store.storage(), waiting_file(&index));
    let FileLook::Changed(bytes, _) = storage.get_if_changed(&file, None).await? else {
        return Ok(());
    };
    let Ok(WaitingChoice { consent }) = serde_json::from_slice(&bytes) else { return Ok(()) };
    match carry_out(catalog, &index, consent).await {
        Err(Error::Invalid(cause)) => {
            tracing::warn!(cause, "cannot finish the choice about commits")
        }
        outcome => outcome?,
    }
    if follower.refresh().await?.registration.binding.commits != Consent::Unasked {
        storage.delete(&file).await?;
    }
    Ok(())
}

fn waiting_file(index: &Index) -> String {
    format!("{}/commits.json", index.store.location())
}

async fn carry_out(catalog: &Catalog, index: &Index, consent: Consent) -> Result<()> {
    let (table, mut planned) = (&index.table, Registration::clone(&index.registration));
    if consent != Consent::Off {
        planned.binding.name = Some(table.name.clone());
        planned.binding.commits = consent;
        prepare(catalog, table, &mut planned).await?;
        let give = |stored: &mut Registration| {
            stored.binding.commits = consent;
            stored.binding.is_stamped |= planned.binding.is_stamped;
            stored.revision += 1;
            Ok(())
        };
        return attach(catalog, table, &index.decide(catalog, give).await?.1).await.map(drop);
    }
    // The registry comes first, so that no planner puts back what the commit removes.
    let withdraw = |stored: &mut Registration| {
        stored.revision += u64::from(stored.binding.commits != Consent::Off);
        stored.binding.commits = Consent::Off;
        Ok(())
    };
    index.decide(catalog, withdraw).await?;
    // Once the stamp is gone, only this leads to the index.
    index.leave_pointer(catalog).await;
    let table = reloaded(catalog, table).await?;
    if properties::stamp(&table).is_none_or(|id| id == planned.id) {
        end_commits(catalog, &table, true).await?;
    }
    let unstamp = |stored: &mut Registration| {
        if stored.binding.commits == Consent::Off && stored.binding.is_stamped {
            (stored.binding.is_stamped, stored.revision) = (false, stored.revision + 1);
        }
        Ok(())
    };
    index.decide(catalog, unstamp).await.map(drop)
}

async fn end_commits(catalog: &Catalog, table: &Table, is_own: bool) -> Result<()> {
    let (ordered, name) = (ordered(catalog, is_own), &table.name);
    match strip(&ordered, table, properties::stamp(table), Parting::InPlace).await {
        Err(Error::Lake(LakeError::Denied(cause))) => Err(Error::Invalid(format!(
            "{name} keeps lakepin's properties and tags, since no commit is possible ({cause}). To do \
             without one, remove those whose names start with lakepin with an engine, but \
             {SAFE_REMOVAL}. Then run `lakepin index commits {name} off` again"
        ))),
        outcome => outcome,
    }
}
