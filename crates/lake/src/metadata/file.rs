//! Makes a table's metadata of a file, or of what a peer has made of that file.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use iceberg::spec::{FormatVersion, MAIN_BRANCH, SnapshotLog};
use itertools::Itertools;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};
use tokio::task::spawn_blocking;

use super::cursor::Cursor;
use super::pieces::{Pieces, SentPiece};
use super::snapshots::Snapshots;
use super::{Refs, Snapshot, TableMetadata, outline};
use crate::{Error, Result};

/// What some writers give as the head of an empty table.
const NO_SNAPSHOT: i64 = -1;
/// These take about 8 MiB. More come from the store, which has the bandwidth.
const MOST_SENT_ITEMS: usize = 50_000;
/// Metadata of this size takes a millisecond to parse, so that leaves the async threads.
const LARGE_METADATA_BYTES: usize = 128 << 10;

type Fields<'a> = BTreeMap<String, &'a RawValue>;

/// Names the pieces that a process has of a table's history.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Held {
    snapshots: Vec<u128>,
    log: Vec<u128>,
}

/// A table's metadata, for a process that has some of its pieces.
#[derive(Debug, Serialize, Deserialize)]
pub struct Patch {
    outline: Bytes,
    snapshots: Vec<SentPiece<Snapshot>>,
    log: Vec<SentPiece<SnapshotLog>>,
}

impl TableMetadata {
    /// Parses the `json` of the file at `location`. Any `other` state of the table only saves time and memory.
    pub fn parse(location: &str, json: &[u8], other: Option<&Self>) -> Result<Self> {
        let none = (Snapshots::default(), Pieces::default());
        let (old, old_log) = other.map_or((&none.0, &none.1), |it| (&it.snapshots, &it.log));
        let (mut fields, mut snapshots, mut log) = Default::default();
        let (mut cursor, mut flaw) = (Cursor(json), None);
        let field = |cursor: &mut Cursor<'_>| -> Option<String> {
            cursor.value().filter(|_| cursor.takes(":"))
        };
        let read = cursor.expect("{").and_then(|()| {
            cursor.members("}", |cursor| {
                let key = field(cursor)?;
                let note = |place| flaw = Some(flaw_in(&key, place));
                match key.as_str() {
                    "snapshots" => snapshots = old.pieces.read_next(cursor).map_err(note).ok()?,
                    "snapshot-log" => log = old_log.read_next(cursor).map_err(note).ok()?,
                    // There may be some for each snapshot, and nobody reads them.
                    "statistics" | "partition-statistics" => _ = cursor.value::<IgnoredAny>()?,
                    _ => _ = Fields::insert(&mut fields, key.clone(), cursor.value()?),
                }
                Some(())
            })
        });
        if read.is_none() || !cursor.rest().is_empty() {
            let syntax = serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(json).err();
            let cause = syntax.map(|it| it.to_string()).or(flaw);
            return Err(Error::unreadable(location, cause.as_deref().unwrap_or("it is not UTF-8")));
        }
        let is_format_1 = fields.get("format-version").is_some_and(|it| it.get() == "1");
        let snapshots = old.next(in_order(snapshots, is_format_1, &old.pieces));
        let outline = serde_json::to_vec(&fields).expect("they were JSON");
        Self::of_parts(location, outline.into(), snapshots, log)
    }

    pub(crate) fn held(&self) -> Held {
        Held { snapshots: self.snapshots.pieces.digests(), log: self.log.digests() }
    }

    /// This state, for one who has what is `held`, unless that is too little.
    pub(crate) fn patch_for(&self, held: &Held) -> Option<Patch> {
        Some(Patch {
            outline: self.outline_json.clone(),
            snapshots: self.snapshots.pieces.sent_to(&held.snapshots, MOST_SENT_ITEMS)?,
            log: self.log.sent_to(&held.log, MOST_SENT_ITEMS)?,
        })
    }

    /// The state of a `patch` that was made for what this one holds.
    pub(crate) fn patched(&self, patch: Patch) -> Option<Self> {
        let snapshots = self.snapshots.next(self.snapshots.pieces.received(patch.snapshots)?);
        Self::of_parts("", patch.outline, snapshots, self.log.received(patch.log)?).ok()
    }

    /// JSON with all of the file that says where the table lies or has lain. It is no metadata file.
    pub(crate) fn sketch(&self) -> Bytes {
        let lists = self.notable_snapshots().map(|it| json!({"manifest-list": it.manifest_list()}));
        let lists = to_raw_value(&lists.collect_vec()).expect("it is JSON");
        let mut fields: Fields = serde_json::from_slice(&self.outline_json).expect("it was parsed");
        fields.insert("snapshots".into(), &lists);
        serde_json::to_vec(&fields).expect("they were JSON").into()
    }

    fn of_parts(
        location: &str,
        outline_json: Bytes,
        snapshots: Snapshots,
        log: Pieces<SnapshotLog>,
    ) -> Result<Self> {
        let unreadable = |cause: serde_json::Error| Error::unreadable(location, cause);
        let mut fields: Fields = serde_json::from_slice(&outline_json).map_err(unreadable)?;
        let [refs, head] =
            ["refs", "current-snapshot-id"].map(|key| fields.remove(key).unwrap_or(RawValue::NULL));
        // The table was not last updated long before its head was set.
        let last_entry = to_raw_value(&Vec::from_iter(log.items().next_back()));
        let last_entry = last_entry.map_err(unreadable)?;
        fields.insert("snapshot-log".into(), &last_entry);
        let outline = outline::parse(location, &serde_json::to_vec(&fields).map_err(unreadable)?)?;
        let invalid = |key| move |_| Error::unreadable(location, flaw_in(key, None));
        let refs: Option<Refs> = serde_json::from_str(refs.get()).map_err(invalid("refs"))?;
        let head: Option<i64> =
            serde_json::from_str(head.get()).map_err(invalid("current-snapshot-id"))?;
        let table = Self {
            outline,
            outline_json,
            refs: Arc::new(refs.unwrap_or_default()),
            head: head.filter(|id| *id != NO_SNAPSHOT),
            snapshots,
            log,
            history: OnceLock::new(),
        };
        table.contradiction().map_or(Ok(table), |flaw| Err(Error::unreadable(location, flaw)))
    }

    fn contradiction(&self) -> Option<String> {
        if let Some(head) = self.head.filter(|id| self.snapshot_by_id(*id).is_none()) {
            return Some(format!("its current snapshot {head} does not exist"));
        }
        if self.format_version() == FormatVersion::V1 {
            return None;
        }
        let mut refs = self.refs.iter();
        if let Some((name, _)) = refs.find(|(_, it)| self.snapshot_by_id(it.snapshot_id).is_none())
        {
            return Some(format!("the snapshot of its ref {name} does not exist"));
        }
        if self.refs.get(MAIN_BRANCH).is_some_and(|main| Some(main.snapshot_id) != self.head) {
            return Some("its current snapshot is not that of `main`".to_owned());
        }
        let mut snapshots = self.notable_snapshots();
        let early = snapshots.find(|it| it.sequence_number() > self.last_sequence_number())?;
        Some(format!("snapshot {} lies beyond its last sequence number", early.snapshot_id()))
    }
}

/// As [`TableMetadata::parse`].
pub(crate) async fn parsed(
    location: &str,
    json: Bytes,
    other: Option<Arc<TableMetadata>>,
) -> Result<Arc<TableMetadata>> {
    let (is_small, file) = (json.len() < LARGE_METADATA_BYTES, location.to_owned());
    let parse = move || TableMetadata::parse(&file, &json, other.as_deref()).map(Arc::new);
    match is_small {
        true => parse(),
        false => spawn_blocking(parse).await.map_err(|lost| Error::unreadable(location, lost))?,
    }
}

fn flaw_in(key: &str, place: Option<usize>) -> String {
    match place {
        Some(place) => format!("{key}[{place}] is not valid"),
        None => format!("its field {key} is not valid"),
    }
}

/// Some writers shuffle the `snapshots` in each file, which would leave no piece as it was in the `old`.
/// Format 1 has no sequence numbers, whatever its file says.
fn in_order(
    snapshots: Pieces<Snapshot>,
    is_format_1: bool,
    old: &Pieces<Snapshot>,
) -> Pieces<Snapshot> {
    let number_of = |it: &Snapshot| if is_format_1 { 0 } else { it.sequence_number };
    if snapshots.items().map(number_of).is_sorted()
        && snapshots.notable().all(|it| it.sequence_number == number_of(it))
    {
        return snapshots;
    }
    let mut all = snapshots.items().cloned().collect_vec();
    all.iter_mut().for_each(|it| it.sequence_number = number_of(it));
    all.sort_unstable_by_key(|it| (it.sequence_number, it.timestamp_ms(), it.snapshot_id()));
    old.next_of(&all)
}
