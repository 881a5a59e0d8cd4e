//! Turns written files into a snapshot.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use iceberg::spec::{
    DataContentType, DataFile, MAIN_BRANCH, ManifestContentType, ManifestEntry, ManifestFile,
    ManifestListWriter, ManifestWriter, ManifestWriterBuilder, Operation, Snapshot,
    SnapshotReference, SnapshotRetention, SnapshotSummaryCollector, Summary,
};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::Table;
use serde_json::json;
use uuid::Uuid;

use super::together::Together;
use crate::table::{FRAMES_PROPERTY, GeneratedTable, LiveFile, frames, holds_data, rows_in};

pub const MAX_ATTEMPTS: u32 = 10;
/// Tells the manifest writer that an entry inherits its snapshot's sequence number.
const INHERITED: i64 = -1;
/// About Iceberg's usual 8 MB.
const MANIFEST_FILES: usize = 10_000;

/// What a snapshot changes.
pub struct SnapshotChange {
    pub kind: CommitKind,
    /// Data files and delete files.
    pub added: Vec<DataFile>,
}

pub enum CommitKind {
    /// Adds the frames that arrive at these places.
    Append(Range<u64>),
    /// Deletes rows of this file and adds them again.
    Relabel(Box<LiveFile>),
    /// Deletes rows of these files.
    Delete(Vec<LiveFile>),
    /// Replaces these files.
    Compact(Vec<LiveFile>),
}

impl SnapshotChange {
    fn operation(&self) -> Operation {
        match self.kind {
            CommitKind::Append(_) => Operation::Append,
            CommitKind::Relabel(_) => Operation::Overwrite,
            CommitKind::Delete(_) => Operation::Delete,
            CommitKind::Compact(_) => Operation::Replace,
        }
    }

    fn replaced(&self) -> &[LiveFile] {
        if let CommitKind::Compact(files) = &self.kind { files } else { &[] }
    }

    fn removed(&self) -> impl Iterator<Item = &DataFile> {
        self.replaced().iter().flat_map(|file| file.deletes.iter().chain([&file.data]))
    }

    /// Fails if another writer has changed what this change was made from.
    async fn check_basis(
        &self,
        generated: &GeneratedTable,
        table: &Table,
        manifests: &[ManifestFile],
    ) -> Result<()> {
        let basis = match &self.kind {
            CommitKind::Append(new) if frames(table)? == new.start => return Ok(()),
            CommitKind::Append(_) => bail!("another writer has appended the same frames"),
            CommitKind::Relabel(file) => std::slice::from_ref(&**file),
            CommitKind::Delete(files) | CommitKind::Compact(files) => files,
        };
        let wanted: HashSet<_> = basis.iter().map(|file| file.data.file_path()).collect();
        let is_wanted = |data: &DataFile, _: &[DataFile]| wanted.contains(data.file_path());
        let live =
            generated.files_where(table, manifests, may_list(basis, manifests), is_wanted).await?;
        let is_unchanged = |file: &LiveFile| {
            live.get(file.data.file_path()).is_some_and(|now| now.deletes == file.deletes)
        };
        ensure!(basis.iter().all(is_unchanged), "another writer has changed the same files");
        Ok(())
    }
}

/// Tells which of a snapshot's `manifests` may list `files`. They have stayed where they were, unless
/// another writer has written one of their manifests again.
fn may_list<'a>(
    files: &'a [LiveFile],
    manifests: &[ManifestFile],
) -> impl Fn(&ManifestFile) -> bool + use<'a> {
    let known: HashSet<&str> = files.iter().map(|file| &*file.manifest).collect();
    let remaining = manifests.iter().filter(|it| known.contains(&*it.manifest_path)).count();
    move |manifest| remaining < known.len() || known.contains(&*manifest.manifest_path)
}

/// A change with all that does not depend on the snapshot before it, so that its commit is brief.
pub struct PreparedCommit {
    change: SnapshotChange,
    snapshot_id: i64,
    added: Vec<ManifestFile>,
    summary: Summary,
    /// How long that took.
    took: Duration,
}

impl PreparedCommit {
    pub async fn new(table: &Table, change: SnapshotChange) -> Result<Self> {
        Self::of_snapshot(table, change, fastrand::i64(1..)).await
    }

    /// Commits the `added` files with those that other writers add.
    pub async fn commit_together(
        generated: &GeneratedTable,
        together: Together<'_>,
        added: Vec<DataFile>,
    ) -> Result<()> {
        let change = SnapshotChange { kind: CommitKind::Append(together.own_frames()), added };
        let mut draft = Self::of_snapshot(together.table, change, together.snapshot_id()).await?;
        if together.turn.number > 0 {
            return together.hand_in(draft.added, draft.summary).await;
        }
        together.gather(&mut draft.added, &mut draft.summary).await?;
        draft.change.kind = CommitKind::Append(together.frames.clone());
        draft.commit(generated).await?;
        together.tidy().await
    }

    async fn of_snapshot(table: &Table, change: SnapshotChange, snapshot_id: i64) -> Result<Self> {
        let (start, mut added) = (Instant::now(), Vec::new());
        let first_frame =
            if let CommitKind::Append(frames) = &change.kind { frames.start } else { 0 };
        for (content, kind) in [
            (ManifestContentType::Data, DataContentType::Data),
            (ManifestContentType::Deletes, DataContentType::PositionDeletes),
        ] {
            let files: Vec<_> =
                change.added.iter().filter(|it| it.content_type() == kind).collect();
            for files in files.chunks(MANIFEST_FILES) {
                // The manifests of one append sort as their frames arrived, as those of many would.
                let name = format!("manifest-{first_frame:013}-{:05}", added.len());
                let mut writer = manifest_writer(table, &name, snapshot_id, content)?;
                files.iter().try_for_each(|file| writer.add_file((*file).clone(), INHERITED))?;
                added.push(writer.write_manifest_file().await?);
            }
        }
        let summary = summary_of(table, &change);
        Ok(Self { change, snapshot_id, added, summary, took: start.elapsed() })
    }

    /// Commits it, trying again after a conflict, and prints a line of JSON about it.
    pub async fn commit(self, generated: &GeneratedTable) -> Result<()> {
        let (start, mut failed_attempts) = (Instant::now(), 0);
        loop {
            let table = generated.load().await?;
            if table.metadata.snapshot_by_id(self.snapshot_id).is_some() {
                break;
            }
            let manifests = generated.current_manifests(&table).await?;
            self.change.check_basis(generated, &table, &manifests).await?;
            let updates =
                self.updates(&table, self.kept(generated, &table, &manifests).await?).await?;
            let head = TableRequirement::RefSnapshotIdMatch {
                r#ref: MAIN_BRANCH.into(),
                snapshot_id: table.metadata.current_snapshot_id(),
            };
            match generated.catalog.commit(&table, vec![head], updates).await {
                Ok(_) => break,
                Err(error) if error.is_transient() && failed_attempts + 1 < MAX_ATTEMPTS => {
                    failed_attempts += 1;
                    tokio::time::sleep(Duration::from_millis(fastrand::u64(..100))).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
        let line = json!({
            "operation": self.change.operation().as_str(),
            "snapshot": self.snapshot_id.to_string(),
            "rows": self.added.iter().filter(|it| holds_data(it)).map(rows_in).sum::<u64>(),
            "commit_ms": (self.took + start.elapsed()).as_millis(),
            "failed_attempts": failed_attempts,
        });
        println!("{line}");
        Ok(())
    }

    /// One attempt at a snapshot, on top of one state of the table.
    async fn updates(&self, table: &Table, kept: Vec<ManifestFile>) -> Result<Vec<TableUpdate>> {
        let metadata = &table.metadata;
        let (parent, sequence_number) =
            (metadata.current_snapshot_id(), metadata.next_sequence_number());
        let list_location = new_location(table, "snap");
        let output = table.storage.file_io().new_output(&list_location)?.writer().await?;
        let mut list = ManifestListWriter::v2(output, self.snapshot_id, parent, sequence_number);
        list.add_manifests(self.added.iter().cloned().chain(kept))?;
        list.close().await?;
        let snapshot = Snapshot::builder()
            .with_snapshot_id(self.snapshot_id)
            .with_parent_snapshot_id(parent)
            .with_sequence_number(sequence_number)
            .with_timestamp_ms(chrono::Utc::now().timestamp_millis())
            .with_manifest_list(list_location)
            .with_summary(self.summary.clone())
            .with_schema_id(metadata.current_schema_id())
            .build();
        let retention = SnapshotRetention::branch(None, None, None);
        let reference = SnapshotReference::new(self.snapshot_id, retention);
        let mut updates = vec![
            TableUpdate::AddSnapshot { snapshot },
            TableUpdate::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference },
        ];
        if let CommitKind::Append(frames) = &self.change.kind {
            let frames = HashMap::from([(FRAMES_PROPERTY.into(), frames.end.to_string())]);
            updates.push(TableUpdate::SetProperties { updates: frames });
        }
        Ok(updates)
    }

    /// The parent's `manifests`. Those that hold a removed file are written again.
    async fn kept(
        &self,
        generated: &GeneratedTable,
        table: &Table,
        manifests: &[ManifestFile],
    ) -> Result<Vec<ManifestFile>> {
        let removed: HashSet<_> = self.change.removed().map(DataFile::file_path).collect();
        let is_removed = |entry: &ManifestEntry| removed.contains(entry.file_path());
        let lists_data = may_list(self.change.replaced(), manifests);
        let (touched, kept): (Vec<_>, Vec<_>) = (manifests.iter())
            .partition(|it| !removed.is_empty() && (!holds_data(it) || lists_data(it)));
        let mut kept: Vec<_> = kept.into_iter().cloned().collect();
        let (mut read, mut open) = (generated.entries(table, touched), HashMap::new());
        while let Some((manifest, entries)) = read.try_next().await? {
            if !entries.iter().any(is_removed) {
                kept.push(manifest.clone());
                continue;
            }
            let (mut writer, written) = match open.remove(&manifest.content) {
                Some(begun) => begun,
                None => {
                    (manifest_writer(table, "manifest", self.snapshot_id, manifest.content)?, 0)
                }
            };
            for entry in entries.iter() {
                let ManifestEntry { snapshot_id, sequence_number, file_sequence_number, .. } =
                    *entry;
                let (id, number) = snapshot_id.zip(sequence_number).expect("inherited on reading");
                let file = entry.data_file.clone();
                if is_removed(entry) {
                    writer.add_delete_file(file, number, file_sequence_number)?;
                } else {
                    writer.add_existing_file(file, id, number, file_sequence_number)?;
                }
            }
            match written + entries.len() {
                MANIFEST_FILES.. => kept.push(writer.write_manifest_file().await?),
                written => _ = open.insert(manifest.content, (writer, written)),
            }
        }
        kept.extend(
            try_join_all(open.into_values().map(|(it, _)| it.write_manifest_file())).await?,
        );
        Ok(kept)
    }
}

fn summary_of(table: &Table, change: &SnapshotChange) -> Summary {
    let (schema, spec) = (table.metadata.current_schema(), table.metadata.default_partition_spec());
    let mut counts = SnapshotSummaryCollector::default();
    for file in &change.added {
        counts.add_file(file, schema.clone(), spec.clone());
    }
    for file in change.removed() {
        counts.remove_file(file, schema.clone(), spec.clone());
    }
    Summary { operation: change.operation(), additional_properties: counts.build() }
}

fn manifest_writer(
    table: &Table,
    name: &str,
    snapshot_id: i64,
    content: ManifestContentType,
) -> Result<ManifestWriter> {
    let builder = ManifestWriterBuilder::new(
        table.storage.file_io().new_output(new_location(table, name))?,
        Some(snapshot_id),
        table.metadata.current_schema().clone(),
        table.metadata.default_partition_spec().as_ref().clone(),
    );
    Ok(match content {
        ManifestContentType::Data => builder.build_v2_data(),
        ManifestContentType::Deletes => builder.build_v2_deletes(),
    })
}

fn new_location(table: &Table, prefix: &str) -> String {
    format!("{}/metadata/{prefix}-{}.avro", table.metadata.location(), Uuid::new_v4())
}
