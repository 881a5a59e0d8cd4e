//! Keeps the snapshots that cursors and batches are reading, whenever those were served.
//!
//! Nodes make no commits, so a node leaves a request in the indexers' folder. The planner lists the
//! snapshot in the state, and our next commit gives it a pin of its own. Until then no pin on which it
//! may rest is released. Its entry is *open* until the requests have stopped, and stays for a hold
//! after that. So whoever finds an open entry and its pin can count on the snapshot for a hold.

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::Table;

use crate::error::Result;
use crate::index::Index;
use crate::index::protection::is_kept_by_a_user;
use crate::metadata::snapshots::order_of;
use crate::metadata::tags::tags;
use crate::planner::publish::Publisher;
use crate::rules::lineage::Lineage;
use crate::storage::reports::{generation_in, requested_in};
use crate::stored::holds::ReadSnapshot;
use crate::stored::log::versions::Versions;
use crate::stored::root::{Root, SnapshotInfo};
use crate::stored::state::IndexState;
use crate::witness;

impl Publisher {
    /// Takes in the nodes' requests, if there are new ones. [`Self::tend`] then sets the pins. It also
    /// answers the commands that ask for a witness, and says whether anyone has rung.
    pub async fn hear_readers(&self) -> Result<bool> {
        let store = self.follower.latest().store;
        let (storage, folder) = (store.storage(), store.work_location());
        if !store.has_rung().await? {
            return Ok(false);
        }
        let names = storage.list(&folder).await?.into_iter().map(|file| file.name);
        let proofs = names.clone().filter_map(|name| witness::asked_in(&name)).collect_vec();
        let lost =
            names.clone().filter_map(|name| Some((generation_in(&name)?, name))).collect_vec();
        let requests = names.filter_map(|name| Some((requested_in(&name)?, name))).collect_vec();
        // A node may know of a snapshot, or of the end of a tag, that we have yet to see.
        self.follower.refresh_table().await?;
        for proof in proofs {
            let table = self.follower.latest().table;
            witness::answer(&self.follower.catalog, &table, &store, proof).await?;
        }
        let mut wanted = Vec::new();
        for (id, name) in &requests {
            let index = self.follower.latest();
            let root = storage.get(&format!("{folder}/{name}")).await.ok();
            let root = root.and_then(|json| serde_json::from_slice(&json).ok());
            let log = Versions::load(&index.state, &store).await?;
            if index.table.metadata.snapshot_by_id(*id).is_some() {
                let replaced = root.filter(|root| !log.has_root(*id, *root));
                let is_needed = replaced.is_some() || !is_kept_by_a_user(&index.table, *id);
                wanted.extend(is_needed.then_some((*id, replaced)));
                continue;
            }
            let mut heirs = heirs_of(&index.table, *id, &log);
            if heirs.is_empty()
                && let Some(root) = root
                && let Ok(Root { snapshot: Some(expired), .. }) = store.header(root).await
            {
                heirs.extend(first_tagged_after(&index.table, &expired));
            }
            wanted.extend(heirs.into_iter().map(|heir| (heir, root)));
        }
        self.open_readings(&wanted).await?;
        if let Some(&(generation, _)) = lost.iter().max() {
            self.pass(generation).await?;
        }
        let heard = requests.into_iter().map(|it| it.1).chain(lost.into_iter().map(|it| it.1));
        storage.delete_in(&folder, heard.collect_vec()).await?;
        Ok(true)
    }

    /// Takes the state past a `generation` that a reader knows from before a restore.
    async fn pass(&self, generation: u64) -> Result<()> {
        let _turn = self.fence.lock().await;
        self.follower.update(|state, _| state.generation = state.generation.max(generation)).await
    }

    async fn open_readings(&self, wanted: &[(i64, Option<ObjectRef>)]) -> Result<()> {
        let _turn = self.fence.lock().await;
        let is_prompt = self.recorder.commits_soon();
        let open = |state: &mut IndexState, Index { table, .. }: &Index| {
            let mut readers = self.follower.held.readers.lock();
            for &(id, root) in wanted.iter().filter(|it| readers.renew(it.0, self.timing.hold)) {
                if let Some(new) =
                    ReadSnapshot::new(id, root, is_prompt, &table.metadata, state.generation)
                {
                    state.holds.open(new);
                }
            }
        };
        self.follower.update(open).await
    }
}

/// The snapshots that have the files of an expired one: its nearest descendants that we have tagged.
fn heirs_of(table: &Table, expired: i64, log: &Versions) -> Vec<i64> {
    let tagged: HashSet<_> = tags(table).iter().map(|tag| tag.snapshot_id).collect();
    let lineage = Lineage { table: &table.metadata, log };
    let is_heir = |&id: &i64| {
        let mut ancestors = lineage.line(Some(id)).skip(1);
        ancestors.find(|it| *it == expired || tagged.contains(it)) == Some(expired)
    };
    tagged.iter().copied().filter(is_heir).sorted().collect()
}

/// The likeliest heir of an expired snapshot to which no known line leads.
fn first_tagged_after(table: &Table, expired: &SnapshotInfo) -> Option<i64> {
    let order = |id: &i64| order_of(&table.metadata, *id);
    let is_later = |id: &i64| order(id) >= Some((expired.sequence_number, expired.committed_at_ms));
    tags(table).iter().map(|tag| tag.snapshot_id).filter(is_later).min_by_key(order)
}
