//! Reads and writes the chunks of the log.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Error as LakeError, Table};

use crate::error::{Result, unless_lost};
use crate::storage::reports::report_damage;
use crate::storage::store::{IndexStore, in_parallel};
use crate::stored::entry::VersionEntry;
use crate::stored::log::versions::Versions;
use crate::stored::log::{LogChunk, StoredChunk};
use crate::stored::state::IndexState;

impl Versions {
    /// Reads the log, in one wave. `store` remembers it. A chunk that is lost or corrupt is reported to
    /// the indexers, and counts as a failure of the store until they have mended the log.
    pub async fn load(state: &IndexState, store: &IndexStore) -> Result<Self> {
        let attempt = |chunk: ObjectRef| async move {
            if let Some(found) = unless_lost(read(store, chunk).await)? {
                return Ok(found);
            }
            if !store.is_dropped().await?
                && let Err(error) = report_damage(store, state, chunk.id).await
            {
                tracing::warn!(%error, "cannot report a damaged index file");
            }
            let file = store.location_of(chunk.id);
            Err(LakeError::Store(format!("{file} is lost or corrupt, and awaits its repair"))
                .into())
        };
        Ok(remembered(state, store, in_parallel(state.log.chunks().map(attempt).collect()).await?))
    }

    /// The chunks of the log that are lost or corrupt.
    pub async fn lost_chunks(state: &IndexState, store: &IndexStore) -> Result<Vec<ObjectRef>> {
        let mut left = state.clone();
        Self::load_what_is_left(&mut left, store).await?;
        Ok(state.log.chunks().filter(|chunk| !left.log.chunks().contains(chunk)).collect())
    }

    /// Reads the log, and takes the chunks that are lost out of `state`. The snapshots whose versions
    /// they held then lack one, until the indexer builds it again.
    pub async fn load_what_is_left(state: &mut IndexState, store: &IndexStore) -> Result<Self> {
        let attempt =
            |chunk| async move { Ok(unless_lost(read(store, chunk).await)?.ok_or(chunk)) };
        let attempts = in_parallel(state.log.chunks().map(attempt).collect()).await?;
        let (chunks, lost): (_, Vec<_>) = attempts.into_iter().partition_result();
        lost.into_iter().for_each(|chunk| state.log.forget_chunk(chunk));
        Ok(remembered(state, store, chunks))
    }

    /// Stores a chunk of the versions of `state` that are [in doubt](Self::in_doubt), unless clean-up has
    /// taken them all.
    pub(crate) async fn store_doubtful(
        state: &IndexState,
        table: &Table,
        store: &IndexStore,
        are_all: bool,
    ) -> Result<Option<ObjectRef>> {
        let log = Self::load_what_is_left(&mut state.clone(), store).await?;
        let condemned = HashSet::<_>::from_iter(store.condemned(state).await?);
        let mut entries = log.in_doubt(&state.log, table, are_all);
        entries.retain(|entry| !condemned.contains(&entry.root.id));
        let if_stored = async |it: VersionEntry| Ok(store.exists(it.root.id).await?.then_some(it));
        let stored = in_parallel(entries.into_iter().map(if_stored).collect()).await?;
        let stored = stored.into_iter().flatten().collect_vec();
        if stored.is_empty() {
            return Ok(None);
        }
        store.keep_header(&StoredChunk::of(stored)).await.map(Some)
    }

    /// Moves what `state` holds itself to the log, if it has grown too much. `state` must have
    /// the log that this value was loaded from.
    pub(crate) async fn spill(
        &self,
        state: &mut IndexState,
        table: &Table,
        store: &IndexStore,
    ) -> Result<()> {
        if let Some((stored, staying)) =
            self.overflow(&state.log, table, |id| state.has_lately_served(id))
        {
            let chunk = store.keep_header(&stored).await?;
            store.log_chunks.lock().insert(chunk.id, LogChunk::new(stored));
            state.log.spill_to(chunk, staying, state.current);
        }
        Ok(())
    }
}

fn remembered(state: &IndexState, store: &IndexStore, chunks: Vec<Arc<LogChunk>>) -> Versions {
    let ids = state.log.chunks().map(|chunk| chunk.id);
    *store.log_chunks.lock() = ids.zip(chunks.iter().cloned()).collect();
    Versions::of(&state.log, chunks)
}

async fn read(store: &IndexStore, chunk: ObjectRef) -> Result<Arc<LogChunk>> {
    let cached = store.log_chunks.lock().get(&chunk.id).cloned();
    match cached {
        Some(cached) => Ok(cached),
        None => store.header(chunk).await.map(LogChunk::new),
    }
}
