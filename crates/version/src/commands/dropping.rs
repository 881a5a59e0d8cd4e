//! Drops an index. That is a decision in the registry, which `bind` can undo until the index is purged.

use std::sync::Arc;
use std::time::Duration;

use lakepin_lake::{Catalog, Error as LakeError, TableName};
use tokio::time::{Instant, sleep};

use crate::commands::deciding::require_decision;
use crate::commands::purging::purge_all;
use crate::commands::stamping::{has_consent, has_traces, no_consent, reloaded, strip};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::Standing;
use crate::rules::properties;
use crate::storage::registries::indexes_of;
use crate::stored::registry::{Life, Registration};
use crate::times::{LEASE_LIFE, wall_clock_ms};

/// Running indexers and nodes learn of a drop within this time, and use its files until then.
const DROP_NOTICE: Duration = Duration::from_secs(2);

/// What [`drop_index`] has done.
#[derive(Debug, Clone, Default)]
pub struct Dropped {
    /// The dropped indexes of the table that still have their files.
    pub staying: Vec<Arc<Registration>>,
    /// Whether the table keeps the index's properties and tags, since no commit was possible.
    pub leaves_traces: bool,
}

/// Drops the index of the table `name`, and removes its properties and tags. A copy of a table loses
/// only those that it has inherited. If the call is interrupted, another finishes it.
///
/// If it `purges`, it also removes the files of the table's dropped indexes, but for those that an
/// indexer holds on to.
pub async fn drop_index(catalog: &Catalog, name: &TableName, purges: bool) -> Result<Dropped> {
    let table = catalog.load(name).await?;
    let standing = Index::find(catalog, table.clone()).await?;
    let mut stamp = properties::stamp(&table);
    if let Standing::Owns(index) = &standing {
        decide_on_drop(catalog, index).await?;
        stamp = stamp.or(Some(index.registration.id));
    }
    let mut dropped = indexes_of(catalog, &table).await?;
    dropped.retain(|it| {
        !it.is_live()
            && it.binding.has_name(&table.name)
            && it.binding.has_address(catalog.fingerprint())
    });
    let is_own = match standing {
        Standing::Owns(_) => true,
        Standing::CopyOf(_) => false,
        // An earlier call has made the decision.
        Standing::Unindexed => !dropped.is_empty() && (purges || has_traces(&table)),
    };
    let may_commit =
        has_consent(catalog, &table, dropped.iter().filter(|_| is_own).map(|it| &**it));
    if !is_own && !has_traces(&table) {
        return Err(Error::NotIndexed(table.name.into()));
    } else if !is_own && !may_commit {
        return Err(no_consent(&table, "turn that property off first"));
    }
    let unstamp = async || match may_commit {
        true => match strip(catalog, &table, stamp).await {
            Err(Error::Lake(LakeError::Denied(_))) if is_own => Ok(false),
            outcome => outcome.map(|()| true),
        },
        false => Ok(!has_traces(&table)),
    };
    let leaves_traces = !unstamp().await?;
    if purges && !dropped.is_empty() {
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

async fn decide_on_drop(catalog: &Catalog, index: &Index) -> Result<()> {
    let stamp = properties::stamp(&index.table);
    if stamp != Some(index.registration.id)
        && stamp != properties::stamp(&reloaded(catalog, &index.table).await?)
    {
        return Err(LakeError::Conflict("the table has got another index meanwhile".into()).into());
    }
    let is_witnessed = require_decision(catalog, index).await?;
    let life = Life::Dropped { at_ms: wall_clock_ms() };
    let end = |stored: &mut Registration| {
        // Indexers take a missing stamp for the sign that the drop was made in their own catalog.
        stored.binding.is_stamped &= stamp == Some(stored.id);
        stored.end(life);
        stored.is_unwitnessed = !is_witnessed;
        Ok(())
    };
    match index.decide(catalog, end).await {
        // The reply to our write was lost, or another call was quicker.
        Ok(_) | Err(Error::NotIndexed(_)) => Ok(()),
        Err(error) => Err(error),
    }
}
