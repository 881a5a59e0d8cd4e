//! Drops an index. That is a decision in the registry, which `bind` can undo until the index is purged.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError, TableName};
use tokio::time::{Instant, sleep};

use crate::commands::deciding::require_decision;
use crate::commands::keep::noted_snapshot;
use crate::commands::purging::purge_all;
use crate::commands::stamping::{
    Parting, consenting, has_traces, ordered, remove_last_guard, stamp_stays, strip,
};
use crate::commits::reloaded;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of, instance_of};
use crate::index::resolution::{Resolution, WantedSnapshot};
use crate::index::resolve::resolve;
use crate::metadata::locations::parent_of;
use crate::metadata::tags::{kept, last_guard};
use crate::rules::properties;
use crate::stored::registry::{Life, Registration};
use crate::times::{LEASE_LIFE, wall_clock_ms};

/// Running indexers and nodes learn of a drop within this time, and use its files until then.
const DROP_NOTICE: Duration = Duration::from_secs(2);

/// What [`drop_index`] is asked for.
#[derive(Debug, Clone, Copy, Default)]
pub struct DropOptions {
    /// Whether the index's files go too.
    pub purges: bool,
    /// Whether all that is done although no planner can witness the drop.
    pub needs_no_witness: bool,
    /// Whether it is dropped although no later index can search its kept snapshots.
    pub forces: bool,
    /// Whether the catalog's index location was given for this command, so that it means no index elsewhere.
    pub names_location: bool,
    /// Whether the last guard goes too, since the operator knows that no expiry is running.
    pub removes_guard: bool,
}

/// What [`drop_index`] has done.
#[derive(Debug, Clone, Default)]
pub struct Dropped {
    /// The dropped index, if it still has its files.
    pub staying: Vec<Arc<Registration>>,
    /// Whether the table keeps the index's properties and tags, since no commit was possible.
    pub leaves_traces: bool,
}

/// Drops the index of the table `name`, and removes its properties and tags, but for a last guard.
/// If the call is interrupted, another finishes it.
///
/// A purge takes the index that this call drops, or else the one that was dropped last. It leaves one
/// that an indexer holds on to, or whose drop may have been a clone's.
pub async fn drop_index(
    catalog: &Catalog,
    name: &TableName,
    options: DropOptions,
) -> Result<Dropped> {
    let DropOptions { purges, needs_no_witness, removes_guard, .. } = options;
    let table = catalog.load(name).await?;
    let has_leftovers = has_traces(&table) || (removes_guard && last_guard(&table).is_some());
    let standing = Index::find(catalog, table.clone()).await?;
    let mut stamp = properties::stamp(&table);
    let home = catalog.index_location_of(table.metadata.location());
    let is_at_home =
        |it: &Registration| home.as_ref().is_some_and(|home| it.latest().lies_under(home));
    let dropped_ones = async || {
        let mut dropped = indexes_of(catalog, &table).await?;
        dropped.retain(|it| {
            !it.is_live()
                && it.binding.has_name(&table.name)
                && it.binding.has_address(catalog.fingerprint())
        });
        Result::Ok(dropped)
    };
    // The search finds the table's indexes in all locations, but the user may mean only this one.
    let dropped_here = dropped_ones().await?.iter().any(|it| is_at_home(it));
    let is_confined = options.names_location || (dropped_here && catalog.has_index_location());
    let other = match &standing {
        Standing::Owns(index) if !is_at_home(&index.registration) => Some(&index.registration)
            .filter(|it| is_confined || (dropped_here && stamp != Some(it.id))),
        _ => None,
    };
    if let Some(other) = other.filter(|_| !(purges && dropped_here)) {
        let state = if dropped_here { "is dropped already" } else { "does not exist" };
        return Err(Error::Invalid(format!(
            "the index of {name} in this location {state}: to drop the one that serves it, give \
             --index-location {}",
            parent_of(&other.location)
        )));
    }
    let is_another = other.is_some();
    let standing = if is_another { Standing::Unindexed } else { standing };
    if let Standing::Owns(index) = &standing {
        decide_on_drop(catalog, index, options).await?;
        stamp = stamp.or(Some(index.registration.id));
    }
    let mut dropped = dropped_ones().await?;
    let meant = match &standing {
        Standing::Owns(index) => Some(index.registration.id),
        _ => dropped
            .iter()
            .filter(|it| !(is_another || is_confined) || is_at_home(it))
            .max_by_key(|it| it.ended_at_ms())
            .map(|it| it.id),
    };
    dropped.retain(|it| Some(it.id) == meant);
    let is_own = match standing {
        Standing::Owns(_) => true,
        Standing::CopyOf(_) => false,
        // An earlier call has made the decision.
        Standing::Unindexed => !dropped.is_empty() && (purges || has_leftovers),
    };
    if !is_own && !has_leftovers {
        return Err(Error::NotIndexed(table.name.into()));
    } else if !is_own && has_traces(&table) {
        return Err(stamp_stays(&table));
    }
    let consenting = consenting(catalog, &table, &dropped).await.ok();
    let clear = async || {
        if let Some(consenting) = &consenting {
            strip(consenting, &table, stamp, Parting::Tidy).await?;
        }
        if removes_guard {
            remove_last_guard(&ordered(catalog, is_own), &table).await?;
        }
        Ok(consenting.is_some() || !has_traces(&table))
    };
    let unstamp = async || match is_another {
        true => Ok(true),
        false => match clear().await {
            Err(Error::Lake(LakeError::Denied(_))) if is_own => Ok(false),
            outcome => outcome,
        },
    };
    let leaves_traces = !unstamp().await?;
    let may_go =
        |it: &Arc<Registration>| needs_no_witness || !it.is_unwitnessed || it.life.is_over();
    if purges && dropped.iter().any(may_go) {
        let until = Instant::now() + LEASE_LIFE + DROP_NOTICE;
        sleep(DROP_NOTICE).await;
        dropped = purge_all(catalog, &table, dropped).await?;
        while !dropped.is_empty() && Instant::now() < until {
            sleep(DROP_NOTICE / 4).await;
            // An indexer's last commit may have landed after ours.
            if !leaves_traces {
                unstamp().await?;
            }
            dropped = purge_all(catalog, &table, dropped).await?;
        }
    }
    dropped.retain(|index| index.life != Life::Purged);
    Ok(Dropped { staying: dropped, leaves_traces })
}

async fn decide_on_drop(catalog: &Catalog, index: &Index, options: DropOptions) -> Result<()> {
    let DropOptions { needs_no_witness, forces, .. } = options;
    let stamp = properties::stamp(&index.table);
    if stamp != Some(index.registration.id)
        && stamp != properties::stamp(&reloaded(catalog, &index.table).await?)
    {
        return Err(LakeError::Conflict("the table has got another index meanwhile".into()).into());
    }
    if !forces {
        require_none_kept(catalog, index).await?;
    }
    let is_witnessed = require_decision(catalog, index, needs_no_witness).await?;
    // Once the stamp is gone, only this leads `bind` to the index.
    index.leave_pointer(catalog).await;
    // The drops of one table are in order, whatever the clocks of those who made them.
    let earlier = indexes_of(catalog, &index.table).await?;
    let ends = earlier.iter().filter_map(|it| it.ended_at_ms()).map(|it| it.saturating_add(1));
    let life = Life::Dropped { at_ms: ends.fold(wall_clock_ms(), i64::max) };
    let dropped_in = instance_of(catalog, &index.table).await;
    let checked = index.registration.notes.kept_names();
    let end = |stored: &mut Registration| {
        // A `keep` is confirmed in the registry, so either it fails or this does.
        if !forces {
            refuse_to_strand(stored.notes.kept_names().difference(&checked).map(|it| it.0))?;
        }
        // Indexers take a missing stamp for the sign that the drop was made in their own catalog.
        stored.binding.expects_a_stamp = stamp == Some(stored.id);
        stored.end(life);
        stored.is_unwitnessed = !is_witnessed;
        stored.dropped_in.clone_from(&dropped_in);
        Ok(())
    };
    match index.decide(catalog, end).await {
        // The reply to our write was lost, or another call was quicker.
        Ok(_) | Err(Error::NotIndexed(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Fails if a query on a tag is answered, or will be once it has a version or is back on the snapshot that
/// its name is kept for. A later index serves nothing older than itself.
async fn require_none_kept(catalog: &Catalog, index: &Index) -> Result<()> {
    let mut index = index.clone();
    // It must have every tag that the registry had confirmed.
    index.table = reloaded(catalog, &index.table).await?;
    let mut names = Vec::new();
    for tag in kept(&index.table) {
        let found = resolve(&index, &WantedSnapshot::Ref(tag.name.clone())).await;
        let found = found.map_err(|error| match error.is_loss() {
            true => Error::Invalid(format!(
                "cannot tell what it serves: --force drops it anyway: {error}"
            )),
            false => error,
        })?;
        let is_kept = match found {
            Resolution::Root(_) | Resolution::NotIndexedYet(_) => true,
            Resolution::UnknownDefinition => noted_snapshot(&index, &tag.name).is_some(),
            _ => false,
        };
        names.extend(is_kept.then_some(tag.name));
    }
    refuse_to_strand(names.iter().map(String::as_str))
}

fn refuse_to_strand<'a>(names: impl Iterator<Item = &'a str>) -> Result<()> {
    match names.map(str::escape_debug).join(", ") {
        names if names.is_empty() => Ok(()),
        names => Err(Error::WouldStrand(names)),
    }
}
