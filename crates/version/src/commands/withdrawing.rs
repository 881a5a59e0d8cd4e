//! Withdraws the consent to commits from the indexes that a table had before.
//!
//! The consent of a dropped index counts while the table bears a stamp, which `off` may fail to remove.

use itertools::Itertools;
use lakepin_lake::{Catalog, Table};

use crate::error::Result;
use crate::storage::registries::{Reach, RegistrySearch};
use crate::stored::consent::Consent;
use crate::stored::registry::{Registration, Registry};

/// Returns whether `table` has had any index that is now dropped.
pub(super) async fn withdraw_from_dropped(catalog: &Catalog, table: &Table) -> Result<bool> {
    let was_its = |index: &Registration| {
        !index.is_live() && index.binding.is_to(&table.name, catalog.fingerprint())
    };
    let consents = |index: &Registration| {
        was_its(index) && !matches!(index.binding.commits, Consent::Off | Consent::Unasked)
    };
    let withdraw = |registry: &mut Registry| {
        for index in registry.indexes().iter().filter(|it| consents(it)).cloned().collect_vec() {
            let mut index = Registration::clone(&index);
            index.choose(Consent::Off, index.binding.expects_a_stamp);
            registry.put(index);
        }
        Ok(())
    };
    let (mut sources, mut has_had_any) =
        (RegistrySearch::within(Reach::Own, catalog, table), false);
    while let Some(source) = sources.next().await? {
        has_had_any |= source.registry.indexes().iter().any(|index| was_its(index));
        source.file.update(withdraw).await?;
    }
    Ok(has_had_any)
}
