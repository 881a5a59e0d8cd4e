//! Makes sure that no indexer of an earlier release is at work, before a write that would stop it for good.

use lakepin_lake::{Storage, TableName};

use crate::error::{Error, Result};
use crate::storage::state_file::{StateContents, file_in};
use crate::storage::store::IndexStore;
use crate::stored::registry::Registry;
use crate::times::{IDLE_TAKEOVER, LEASE_LIFE};

/// Fails if one has lately planned for the index in `store`, which is that of `table`.
pub(crate) async fn require_no_planner(store: &IndexStore, table: &TableName) -> Result<()> {
    match store.old_lease_age().await? {
        Some(age) if age < LEASE_LIFE => Err(Error::InUse(table.clone())),
        _ => Ok(()),
    }
}

/// An indexer that does not plan leaves no trace, so only a lease that stays free shows that none is left. One
/// takes it sooner if the index `is_behind`.
pub(crate) async fn outwait(store: &IndexStore, table: &TableName, is_behind: bool) -> Result<()> {
    require_no_planner(store, table).await?;
    let takeover = if is_behind { IDLE_TAKEOVER / 2 } else { IDLE_TAKEOVER };
    let free_for = store.old_lease_age().await?.unwrap_or_default().saturating_sub(LEASE_LIFE);
    if let Some(left) = takeover.checked_sub(free_for) {
        tracing::info!(?left, "making sure that no earlier indexer is left");
        tokio::time::sleep(left).await;
    }
    require_no_planner(store, table).await
}

/// Fails if one has lately planned for any index of `registry`.
pub(crate) async fn require_none_on(storage: &Storage, registry: &Registry) -> Result<()> {
    for (store, table) in open_to_them(storage, registry).await? {
        require_no_planner(&store, table).await?;
    }
    Ok(())
}

/// [Outwaits](outwait) them on all its indexes.
pub(crate) async fn outwait_on(storage: &Storage, registry: &Registry) -> Result<()> {
    let indexes = open_to_them(storage, registry).await?;
    let waits = indexes.iter().map(|(store, table)| outwait(store, table, false));
    futures::future::try_join_all(waits).await.map(drop)
}

/// The live indexes on which they can still work, each with its table.
async fn open_to_them<'a>(
    storage: &Storage,
    registry: &'a Registry,
) -> Result<Vec<(IndexStore, &'a TableName)>> {
    let mut open = Vec::new();
    for index in registry.indexes().iter().filter(|it| it.is_live() && !it.is_of_format_8()) {
        let (contents, _) = StateContents::read(storage, &file_in(&index.location)).await?;
        if contents.state.is_none_or(|it| it.earlier_format.is_some()) {
            let table = index.binding.name.as_ref().unwrap_or(&index.created_in);
            open.push((IndexStore::at(storage.clone(), &index.location), table));
        }
    }
    Ok(open)
}
