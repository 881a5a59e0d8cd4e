//! Changes to rows that are already in the table: relabelling, deletion and compaction.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{DataFile, ManifestFile};
use itertools::Itertools;
use lakepin_lake::Table;

use super::commit::{CommitKind, SnapshotChange};
use super::files::{write_data, write_deletes};
use super::{BATCH_ROWS, TableWriter};
use crate::table::{LiveFile, files_in, holds_data, read_columns};
use crate::world::{FRAME_ID, RandomStream};

/// A routine compaction looks through about so many files. Tens of millions would take it many minutes.
const MOST_REVIEWED_FILES: u64 = 200_000;

impl TableWriter {
    /// Gives a run of live rows in one file new labels and notes, by position deletes and new rows.
    pub(super) async fn relabel(&self, rows: usize) -> Result<()> {
        let table = self.generated.load().await?;
        let revision = table.metadata.next_sequence_number() as u64;
        let mut rng = RandomStream::Relabelling.rng(revision, []);
        let manifests = self.generated.current_manifests(&table).await?;
        let chosen = draw_by_files(&manifests, &mut rng);
        let is_chosen = |it: &ManifestFile| Some(it) == chosen;
        let files = self.generated.files_where(&table, &manifests, is_chosen, |_, _| true).await?;
        let Some(file) = rng.choice(files.into_values()) else { return Ok(()) };
        let deleted = self.generated.deleted(&table, &file.deletes).await?;
        let mut ids: Vec<i64> = Vec::new();
        for batch in read_columns(&table, &file.data, |column| column == FRAME_ID).await? {
            ids.extend(batch?[FRAME_ID].as_primitive::<Int64Type>().values());
        }
        let live: Vec<_> = (0..ids.len() as u64).filter(|at| !deleted.contains(*at)).collect();
        let start = rng.usize(..=live.len().saturating_sub(rows));
        let positions = &live[start..live.len().min(start + rows)];
        if positions.is_empty() {
            return Ok(());
        }
        self.relabelled.lock().insert(file.manifest.clone());
        let ids = positions.iter().map(|position| ids[*position as usize] as u64).collect();
        let (data, deletes) = futures::try_join!(
            self.write_frames(&table, ids, revision),
            write_deletes(&table, &file.data, positions),
        )?;
        self.commit(
            &table,
            SnapshotChange { kind: CommitKind::Relabel(file.into()), added: vec![data, deletes] },
        )
        .await
    }

    /// Deletes each row with the probability `share`.
    pub(super) async fn delete(&self, share: f64) -> Result<()> {
        ensure!((0.0..=1.0).contains(&share), "--delete-share is from 0 to 1, not {share}");
        let table = self.generated.load().await?;
        let mut rng = RandomStream::Deletion.rng(table.metadata.next_sequence_number() as u64, []);
        let files: Vec<_> = self.generated.current_files(&table).await?.into_values().collect();
        let mut added = Vec::new();
        for file in &files {
            let deleted = self.generated.deleted(&table, &file.deletes).await?;
            let is_chosen = |position: &u64| rng.f64() < share && !deleted.contains(*position);
            let positions: Vec<_> = (0..file.data.record_count()).filter(is_chosen).collect();
            if !positions.is_empty() {
                added.push(write_deletes(&table, &file.data, &positions).await?);
            }
        }
        self.commit(&table, SnapshotChange { kind: CommitKind::Delete(files), added }).await
    }

    /// Rewrites small files and files with deletes, or `all` files, into full ones in a new order.
    pub(super) async fn compact(&self, all: bool) -> Result<()> {
        let table = self.generated.load().await?;
        let is_due = |data: &DataFile, deletes: &[DataFile]| {
            all || data.record_count() < self.file_rows / 2 || !deletes.is_empty()
        };
        let manifests = self.generated.current_manifests(&table).await?;
        let relabelled = std::mem::take(&mut *self.relabelled.lock());
        let reviewed = likeliest_due(&manifests, &relabelled);
        let reads = |it: &ManifestFile| all || reviewed.contains(it.manifest_path.as_str());
        let files = self.generated.files_where(&table, &manifests, reads, is_due).await?;
        let mut groups = pack(files.into_values().collect(), self.file_rows);
        groups.retain(|group| all || group.len() > 1 || !group[0].deletes.is_empty());
        if groups.is_empty() {
            return Ok(());
        }
        let merges: Vec<_> = groups.iter().map(|group| self.merge(&table, group)).collect();
        let merged: Vec<_> =
            stream::iter(merges).buffered(self.args.parallel_files.get()).try_collect().await?;
        let added = merged.into_iter().flatten().collect();
        self.commit(&table, SnapshotChange { kind: CommitKind::Compact(groups.concat()), added })
            .await
    }

    /// Writes the live rows of some files as one, if there are any.
    async fn merge(&self, table: &Table, files: &[LiveFile]) -> Result<Option<DataFile>> {
        let (mut batches, mut rows) = (Vec::new(), Vec::new());
        let read = async |file: &LiveFile| {
            let deleted = self.generated.deleted(table, &file.deletes).await?;
            let batches = read_columns(table, &file.data, |_| true).await?;
            let batches = tokio::task::spawn_blocking(|| batches.collect::<Result<Vec<_>, _>>());
            anyhow::Ok((batches.await??, deleted))
        };
        for (file_batches, deleted) in futures::future::try_join_all(files.iter().map(read)).await?
        {
            let mut positions = 0..;
            for batch in file_batches {
                let numbered = (0..batch.num_rows()).zip(&mut positions);
                let live = numbered.filter(|(_, position)| !deleted.contains(*position));
                rows.extend(live.map(|(row, _)| (batches.len(), row)));
                batches.push(batch);
            }
        }
        if rows.is_empty() {
            return Ok(None);
        }
        reorder(&batches, &mut rows, table.metadata.next_sequence_number() as u64);
        let reordered = (0..rows.len()).step_by(BATCH_ROWS).map(move |start| {
            let rows = &rows[start..rows.len().min(start + BATCH_ROWS)];
            Ok(interleave_record_batch(&Vec::from_iter(&batches), rows)?)
        });
        write_data(table, self.args.layout, reordered).await.map(Some)
    }
}

/// The manifests that a routine compaction looks through: those with `relabelled` files, and then the newest.
fn likeliest_due<'a>(
    manifests: &'a [ManifestFile],
    relabelled: &HashSet<Arc<str>>,
) -> HashSet<&'a str> {
    let ranked = manifests.iter().filter(|it| holds_data(it)).sorted_by_key(|it| {
        Reverse((relabelled.contains(it.manifest_path.as_str()), it.sequence_number))
    });
    let mut files = 0;
    let has_room = |it: &&ManifestFile| {
        let has_room = files < MOST_REVIEWED_FILES;
        files += files_in(it);
        has_room
    };
    ranked.take_while(has_room).map(|it| it.manifest_path.as_str()).collect()
}

/// The manifest of a data file that is drawn at random.
fn draw_by_files<'a>(
    manifests: &'a [ManifestFile],
    rng: &mut fastrand::Rng,
) -> Option<&'a ManifestFile> {
    let mut of_data = manifests.iter().filter(|it| holds_data(it));
    let (drawn, mut passed) = (rng.u64(..of_data.clone().map(files_in).sum::<u64>().max(1)), 0);
    of_data.find(|manifest| {
        passed += files_in(manifest);
        passed > drawn
    })
}

/// Keeps each episode's frames together, and puts the episodes in an order that `seed` gives.
fn reorder(batches: &[RecordBatch], rows: &mut [(usize, usize)], seed: u64) {
    let value = |column, (batch, row): (usize, usize)| {
        batches[batch][column].as_primitive::<Int64Type>().value(row)
    };
    rows.sort_by_cached_key(|&row| {
        let episode = value("episode_id", row) as u64;
        (RandomStream::Order.rng(seed, [episode]).u64(..), value(FRAME_ID, row))
    });
}

/// Groups files, largest first, so that no group of several has more than `max_rows`.
fn pack(mut files: Vec<LiveFile>, max_rows: u64) -> Vec<Vec<LiveFile>> {
    files.sort_by_key(|file| Reverse(file.data.record_count()));
    let mut groups: Vec<(u64, Vec<LiveFile>)> = Vec::new();
    for file in files {
        let deleted: u64 = file.deletes.iter().map(DataFile::record_count).sum();
        let rows = file.data.record_count().saturating_sub(deleted);
        match groups.iter_mut().find(|(held, _)| held + rows <= max_rows) {
            Some((held, group)) => {
                *held += rows;
                group.push(file);
            }
            None => groups.push((rows, vec![file])),
        }
    }
    groups.into_iter().map(|(_, group)| group).collect()
}
