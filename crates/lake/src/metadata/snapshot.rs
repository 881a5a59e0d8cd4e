//! What is kept of each of a table's snapshots, which may be hundreds of thousands.

use std::borrow::Cow;

use itertools::Itertools;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::cursor::Cursor;
use super::pieces::Item;

/// One commit to a table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    id: i64,
    parent: Option<i64>,
    pub(super) sequence_number: i64,
    timestamp_ms: i64,
    schema_id: Option<i32>,
    manifest_list: Box<str>,
    is_encrypted: bool,
    summary: Summary,
}

/// What its writer says of a snapshot. In format 1 it may say nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Whether its operation is `append`.
    pub is_append: bool,
    /// Whether it was written for an audit, under a `wap.id`.
    pub is_staged: bool,
    /// Whether it names a query of Trino.
    pub is_by_trino: bool,
    /// The major and minor number of Iceberg's Java library, if it names that.
    pub java_release: Option<(u32, u32)>,
    /// The snapshot of which it is a cherry-pick.
    pub picked_from: Option<i64>,
    /// How many data files it adds.
    pub added_files: Option<u64>,
    /// How many it removes.
    pub deleted_files: Option<u64>,
    /// How many it has.
    pub total_files: Option<u64>,
}

/// One from before an upgrade has no sequence number, and may name its manifests itself.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SnapshotJson<'a> {
    snapshot_id: i64,
    parent_snapshot_id: Option<i64>,
    #[serde(default)]
    sequence_number: i64,
    timestamp_ms: i64,
    schema_id: Option<i32>,
    manifest_list: Option<Box<str>>,
    manifests: Option<Vec<String>>,
    key_id: Option<IgnoredAny>,
    #[serde(borrow)]
    summary: Option<SummaryJson<'a>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SummaryJson<'a> {
    #[serde(borrow)]
    operation: Option<Text<'a>>,
    #[serde(rename = "wap.id")]
    staged_as: Option<IgnoredAny>,
    #[serde(rename = "trino_query_id")]
    trino_query: Option<IgnoredAny>,
    iceberg_version: Option<Text<'a>>,
    source_snapshot_id: Option<Text<'a>>,
    added_data_files: Option<Text<'a>>,
    deleted_data_files: Option<Text<'a>>,
    total_data_files: Option<Text<'a>>,
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Snapshot {
    /// Its id.
    pub fn snapshot_id(&self) -> i64 {
        self.id
    }

    /// That of its parent, unless it has none or an expiry has erased it.
    pub fn parent_snapshot_id(&self) -> Option<i64> {
        self.parent
    }

    /// It is 0 for those of format 1.
    pub fn sequence_number(&self) -> i64 {
        self.sequence_number
    }

    /// When it was made, by its writer's clock.
    pub fn timestamp_ms(&self) -> i64 {
        self.timestamp_ms
    }

    /// The schema that it was written with, if it says.
    pub fn schema_id(&self) -> Option<i32> {
        self.schema_id
    }

    /// The location of its manifest list, or else the JSON of the manifests that it names itself.
    pub fn manifest_list(&self) -> &str {
        &self.manifest_list
    }

    /// What its writer says of it.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.is_encrypted
    }

    /// The manifests of a format 1 snapshot that names them itself.
    pub(crate) fn manifests_without_list(&self) -> Option<Vec<String>> {
        serde_json::from_str(&self.manifest_list).ok()
    }
}

impl Item for Snapshot {
    fn read(cursor: &mut Cursor) -> Option<Self> {
        let json: SnapshotJson = cursor.value()?;
        let own_list = || Some(serde_json::to_string(&json.manifests?).ok()?.into());
        Some(Self {
            id: json.snapshot_id,
            parent: json.parent_snapshot_id,
            sequence_number: json.sequence_number,
            timestamp_ms: json.timestamp_ms,
            schema_id: json.schema_id,
            manifest_list: json.manifest_list.or_else(own_list)?,
            is_encrypted: json.key_id.is_some(),
            summary: json.summary.map(Summary::from).unwrap_or_default(),
        })
    }

    fn snapshot_id(&self) -> i64 {
        self.id
    }

    fn notable(all: &[Self]) -> Vec<usize> {
        let kind_of = |at: &usize| {
            let Self { manifest_list, schema_id, summary, .. } = &all[*at];
            let folder = manifest_list.rsplit_once('/').map(|(folder, _)| folder);
            (folder, *schema_id, summary.java_release, summary.is_by_trino)
        };
        let latest = all.iter().position_max_by_key(|it| it.timestamp_ms);
        let last = all.iter().position_max_by_key(|it| it.sequence_number);
        (0..all.len()).rev().unique_by(kind_of).chain(latest).chain(last).unique().collect()
    }
}

impl From<SummaryJson<'_>> for Summary {
    fn from(json: SummaryJson) -> Self {
        let count = |text: Option<Text>| text?.0.parse().ok();
        Self {
            is_append: json.operation.is_some_and(|it| it.0 == "append"),
            is_staged: json.staged_as.is_some(),
            is_by_trino: json.trino_query.is_some(),
            java_release: json.iceberg_version.and_then(|it| java_release_in(&it.0)),
            picked_from: json.source_snapshot_id.and_then(|it| it.0.parse().ok()),
            added_files: count(json.added_data_files),
            deleted_files: count(json.deleted_data_files),
            total_files: count(json.total_data_files),
        }
    }
}

/// Java writes `Apache Iceberg 1.10.0 (commit …)`. A build that lacks its number counts as the earliest.
fn java_release_in(text: &str) -> Option<(u32, u32)> {
    let release = text.strip_prefix("Apache Iceberg ")?.split_whitespace().next()?;
    if ["unspecified", "unknown"].contains(&release) {
        return Some((0, 0));
    }
    let mut numbers = release.split(['.', '-']).map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}
