//! Turns commits on or off.

use std::sync::Arc;

use lakepin_lake::{Catalog, Error as LakeError, Table, TableName};

use crate::commands::rights::require_right;
use crate::commands::stamping::{
    Parting, attach, attach_anew, gets_its_stamp, has_traces, ordered, prepare, remove_last_guard,
    strip,
};
use crate::commands::withdrawing::withdraw_from_dropped;
use crate::commits::reloaded;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of, load_as_listed};
use crate::metadata::gaps::SAFE_REMOVAL;
use crate::metadata::tags::{has_two_endless_tags, last_guard};
use crate::rules::properties;
use crate::stored::consent::Consent;
use crate::stored::registry::{Registration, Registry};
use crate::witness::{Proof, require_no_clone};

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
    /// Once the index is upgraded.
    AtTheUpgrade,
    /// Once the address is bound, too.
    AtTheBind,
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
    let has_dropped = !choice.commits && withdraw_from_dropped(catalog, &table).await?;
    let is_traceless = !has_traces(&table) && last_guard(&table).is_none();
    let (chosen, is_own) = match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) => (choose_for(catalog, &index, choice).await?, true),
        _ if is_traceless && has_dropped => return Ok(Chosen::Now),
        _ if choice.commits || is_traceless => {
            return Err(Error::NotIndexed(table.name.into()));
        }
        _ => {
            let is_its = |it: &Registration| it.binding.is_to(&table.name, catalog.fingerprint());
            let is_own = indexes_of(catalog, &table).await?.iter().any(|it| is_its(it));
            end_commits(catalog, &table, is_own, Parting::InPlace).await?;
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
    if index.registration.binding.commits == Consent::Unasked && !index.is_bound() {
        index.store.add_choice(catalog.fingerprint(), consent).await?;
        if !choice.commits {
            // The table may be a clone's, which finds the index by its properties.
            end_commits(catalog, table, false, Parting::GuardOnly).await?;
        }
        return Ok(Chosen::AtTheBind);
    }
    require_right(catalog, index).await?;
    // The operator may be ending the commits because no more are safe.
    require_no_clone(catalog, index, Proof::Forbidden, choice.needs_no_witness).await?;
    // Only this command may stamp a table that has no stamp, so that cannot wait for the upgrade.
    let needs_a_stamp = choice.commits && properties::stamp(table).is_none();
    if index.registration.is_of_format_7 || needs_a_stamp {
        if choice.commits {
            index.store_upgrade(catalog).await?;
        }
        index.store.forget_choices().await?;
        let chosen = match choice.commits {
            true => {
                attach_anew(catalog, table, &*give(catalog, index, consent).await?).await.map(drop)
            }
            false => withdraw(catalog, index).await,
        };
        return chosen.map(|()| Chosen::Now);
    }
    index.store.add_choice(catalog.fingerprint(), consent).await?;
    // The commit comes now, when the operator expects it. It is made again at the upgrade only if earlier
    // indexers have gone on committing, or have no registry and so need the properties.
    if !choice.commits && !index.awaits_migration() {
        withdraw(catalog, index).await?;
    } else if !choice.commits && !has_two_endless_tags(table) {
        end_commits(catalog, table, true, Parting::GuardOnly).await?;
    }
    Ok(Chosen::AtTheUpgrade)
}

/// Upgrades `index` if a choice has waited for that, carries that out, and says whether there was one. It
/// comes before whatever goes by the consent.
pub async fn finish_choice(catalog: &Catalog, index: &Index) -> Result<bool> {
    let binding = &index.registration.binding;
    if !(is_open(index) && binding.is_to(&index.table.name, catalog.fingerprint())) {
        return Ok(false);
    }
    let waiting = index.store.waiting_choice(|it| binding.has_address(it)).await?;
    // A restore can bring back one that a later `off` has overruled.
    let is_due = |it: &Consent| binding.commits == Consent::Unasked || *it == Consent::Off;
    let Some(consent) = waiting.filter(is_due) else { return Ok(false) };
    index.store_upgrade(catalog).await?;
    let upgraded = Index::load(catalog, &index.table.name).await?;
    if upgraded.registration.id != index.registration.id
        || upgraded.registration.binding.commits != binding.commits
    {
        return Ok(true);
    }
    match carry_out(catalog, &upgraded, consent).await {
        // No later try would fare better, and `doctor` names what is left.
        Err(Error::Invalid(cause)) => {
            tracing::warn!(cause, "cannot finish the choice about commits")
        }
        outcome => outcome?,
    }
    index.store.forget_choices().await?;
    Ok(true)
}

/// Whether no choice has been carried out to its end.
fn is_open(index: &Index) -> bool {
    let commits = index.registration.binding.commits;
    commits == Consent::Unasked || (commits == Consent::Off && index.has_left_traces())
}

/// A consent that has waited stamps no table that has lost its stamp, since an `off` may have followed it.
async fn carry_out(catalog: &Catalog, index: &Index, consent: Consent) -> Result<()> {
    if consent == Consent::Off {
        return withdraw(catalog, index).await;
    }
    let given = give(catalog, index, consent).await?;
    if properties::stamp(&index.table).is_some() {
        attach(&given.consenting(catalog), &index.table, &given).await?;
    }
    Ok(())
}

/// Registers the `consent`.
async fn give(catalog: &Catalog, index: &Index, consent: Consent) -> Result<Arc<Registration>> {
    let mut planned = Registration::clone(&index.registration);
    planned.binding.name = Some(index.table.name.clone());
    planned.binding.commits = consent;
    prepare(catalog, &index.table, &mut planned).await?;
    let is_stamped = gets_its_stamp(&planned, &index.table, index.address());
    Ok(index.decide(catalog, |stored| choose(stored, index, consent, is_stamped)).await?.1)
}

/// The registry comes first, so that no planner puts back what the last commit removes.
async fn withdraw(catalog: &Catalog, index: &Index) -> Result<()> {
    match index.awaits_upgrade() {
        true => withdraw_in_place(catalog, index).await?,
        false => {
            _ = index.decide(catalog, |stored| choose(stored, index, Consent::Off, false)).await?
        }
    }
    // Once the stamp is gone, only this leads to the index.
    index.leave_pointer(catalog).await;
    let table = reloaded(catalog, &index.table).await?;
    if properties::stamp(&table).is_none_or(|id| id == index.registration.id) {
        end_commits(catalog, &table, true, Parting::InPlace).await?;
    }
    Ok(())
}

/// Tells an earlier release in its own format that the stamp goes. Its indexers then stop committing, and its
/// nodes go by the table's name.
async fn withdraw_in_place(catalog: &Catalog, index: &Index) -> Result<()> {
    let withdraw = |_: &mut Registry, stored: &mut Registration| {
        // Release 0.5.0 would drop the choice, so that waits for the upgrade.
        let consent = if stored.is_of_format_7 { Consent::Off } else { stored.binding.commits };
        choose(stored, index, consent, false)
    };
    index.write_registry(catalog, withdraw).await.map(drop)
}

/// An indexer that was paused must not overwrite a later choice than that of `index` with one that has waited.
fn choose(
    stored: &mut Registration,
    index: &Index,
    consent: Consent,
    expects_a_stamp: bool,
) -> Result<()> {
    if ![index.registration.binding.commits, consent].contains(&stored.binding.commits) {
        return Err(LakeError::Conflict("commits were chosen anew meanwhile".into()).into());
    }
    stored.choose(consent, expects_a_stamp);
    Ok(())
}

async fn end_commits(
    catalog: &Catalog,
    table: &Table,
    is_own: bool,
    parting: Parting,
) -> Result<()> {
    let (ordered, name) = (ordered(catalog, is_own), &table.name);
    let traces = if matches!(parting, Parting::GuardOnly) { "tags" } else { "tags and properties" };
    match strip(&ordered, table, properties::stamp(table), parting).await {
        Err(Error::Lake(LakeError::Denied(cause))) => Err(Error::Invalid(format!(
            "the last commit to {name} is not possible ({cause}). To do without it, use an engine to \
             remove the {traces} whose names start with lakepin, but {SAFE_REMOVAL}. Then run `lakepin \
             index commits {name} off` again"
        ))),
        outcome => outcome,
    }
}
