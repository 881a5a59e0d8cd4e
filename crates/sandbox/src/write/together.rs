//! One append by several writers, as in a job of Spark: each hands in its manifests, and the first
//! commits them all.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::Result;
use futures::future::try_join_all;
use iceberg::spec::{ManifestFile, Summary};
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::table::wait_for;
use crate::turn::EveryNth;

/// What one writer hands in.
#[derive(Serialize, Deserialize)]
struct WriterShare {
    /// The location, length, files and rows of each.
    manifests: Vec<(String, i64, Option<u32>, Option<u64>)>,
    counts: HashMap<String, String>,
}

/// The append of some `frames` to a `table`, and this writer's `turn` in it.
pub struct Together<'a> {
    pub table: &'a Table,
    pub frames: Range<u64>,
    pub turn: EveryNth,
}

impl Together<'_> {
    /// The frames that this writer writes.
    pub fn own_frames(&self) -> Range<u64> {
        let rows = (self.frames.end - self.frames.start) / self.turn.of;
        let start = self.frames.start + rows * self.turn.number;
        start..start + rows
    }

    /// All writers' manifests must name the same snapshot.
    pub fn snapshot_id(&self) -> i64 {
        (xxh3_64_with_seed(self.table.metadata.uuid().as_bytes(), self.frames.start) >> 1) as i64
    }

    /// Leaves this writer's `manifests` and their `summary` for the first writer.
    pub async fn hand_in(&self, manifests: Vec<ManifestFile>, summary: Summary) -> Result<()> {
        let facts = |it: ManifestFile| {
            (it.manifest_path, it.manifest_length, it.added_files_count, it.added_rows_count)
        };
        let manifests = manifests.into_iter().map(facts).collect();
        let share =
            serde_json::to_vec(&WriterShare { manifests, counts: summary.additional_properties })?;
        let location = format!("{}/{}", self.folder(), self.turn.number);
        Ok(self.table.storage.put(&location, share.into()).await?)
    }

    /// Waits for what all others hand in, and adds it to the first writer's `manifests` and `summary`.
    pub async fn gather(
        &self,
        manifests: &mut Vec<ManifestFile>,
        summary: &mut Summary,
    ) -> Result<()> {
        let read = |name| wait_for::<WriterShare>(self.table, format!("{}/{name}", self.folder()));
        for share in try_join_all(self.others().map(read)).await? {
            for (manifest_path, manifest_length, added_files_count, added_rows_count) in
                share.manifests
            {
                let like = manifests[0].clone();
                manifests.push(ManifestFile {
                    manifest_path,
                    manifest_length,
                    added_files_count,
                    added_rows_count,
                    ..like
                });
            }
            for (name, sum) in &mut summary.additional_properties {
                if name.starts_with("added-") {
                    *sum = (sum.parse::<u64>()? + share.counts[name].parse::<u64>()?).to_string();
                }
            }
        }
        Ok(())
    }

    /// Removes what was handed in, once it is committed.
    pub async fn tidy(&self) -> Result<()> {
        Ok(self.table.storage.delete_in(&self.folder(), self.others()).await?)
    }

    fn others(&self) -> impl Iterator<Item = String> + use<> {
        (1..self.turn.of).map(|number| number.to_string())
    }

    fn folder(&self) -> String {
        let Range { start, end } = self.frames;
        format!("{}/metadata/append-{start}-{end}", self.table.metadata.location())
    }
}
